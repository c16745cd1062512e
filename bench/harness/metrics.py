"""Reads the HTTP endpoints of one node."""

import urllib.request


def fetch_url(url: str) -> str:
    """Returns the body. Ignores the environment's proxy settings."""
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=60) as response:
        return str(response.read().decode())


def scrape_metrics(address: str) -> dict[str, float]:
    """Returns the samples by series, such as 'name{label="value"}'."""
    lines = fetch_url(f"http://{address}/metrics").splitlines()
    samples = (line.rsplit(" ", 1) for line in lines if line and not line.startswith("#"))
    return {series: float(value) for series, value in samples}
