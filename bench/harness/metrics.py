"""Reads the Prometheus endpoint of one node."""

from contextlib import closing
from http.client import HTTPConnection


def scrape_metrics(address: str) -> dict[str, float]:
    """Returns the samples by series, such as 'name{label="value"}'."""
    with closing(HTTPConnection(address, timeout=60)) as connection:
        connection.request("GET", "/metrics")
        lines = connection.getresponse().read().decode().splitlines()
    samples = (line.rsplit(" ", 1) for line in lines if line and not line.startswith("#"))
    return {series: float(value) for series, value in samples}
