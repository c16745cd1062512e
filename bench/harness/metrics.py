"""Reads the HTTP endpoints of one node."""

import urllib.request
from typing import Mapping


def fetch_url(url: str) -> str:
    """Returns the body. Ignores the environment's proxy settings."""
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=60) as response:
        return str(response.read().decode())


def scrape_metrics(address: str) -> dict[str, float]:
    """Returns the samples by series, such as 'name{label="value"}'."""
    lines = fetch_url(f"http://{address}/metrics").splitlines()
    samples = (line.rsplit(" ", 1) for line in lines if line and not line.startswith("#"))
    return {series: float(value) for series, value in samples}


def select_series(samples: Mapping[str, float], name: str, label: str) -> dict[str, float]:
    """Returns the samples of the metric `name` by the value of its only label, `label`."""
    prefix = f'{name}{{{label}="'
    return {series.removeprefix(prefix).removesuffix('"}'): value
            for series, value in samples.items() if series.startswith(prefix)}
