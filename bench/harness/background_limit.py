"""Samples the servers' counters of background traffic, and bounds their busiest second."""

import bisect
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Callable, Iterator

from .benchmark import Summary
from .metrics import scrape_metrics
from .reference_scenario import SHARED_SERVER, ReferenceScenario

LIMIT_PERCENT = 20
# For a server that carries the whole resync. The upper bound of a second adds two intervals to it.
SAMPLE_INTERVAL_SECONDS = 0.01


@dataclass(frozen=True)
class Sample:
    """One server's background byte counters, read between `start_time` and `end_time`."""

    start_time: float
    end_time: float
    request_bytes: float
    device_bytes: float


def sample_server(address: str, interval: float, stop_event: threading.Event) -> list[Sample]:
    samples: list[Sample] = []
    while not stop_event.wait(samples[-1].start_time + interval - time.monotonic() if samples else 0):
        start_time = time.monotonic()
        metrics = scrape_metrics(address).items()
        samples.append(Sample(start_time, time.monotonic(),
                              sum(value for series, value in metrics if "resync_bytes_total" in series),
                              sum(value for series, value in metrics if 'class="background"' in series)))
    return samples


@contextmanager
def sample_servers(scenario: ReferenceScenario) -> Iterator[dict[str, list[Sample]]]:
    """Yields a dictionary that holds each server's samples once the context has ended."""
    samples: dict[str, list[Sample]] = {}
    stop_event = threading.Event()
    nodes = scenario.cluster.list_nodes()
    intervals = dict.fromkeys(scenario.peer_servers, SAMPLE_INTERVAL_SECONDS * len(scenario.peer_servers))
    intervals[SHARED_SERVER] = SAMPLE_INTERVAL_SECONDS
    with ThreadPoolExecutor(len(intervals)) as executor:
        futures = {name: executor.submit(sample_server, nodes[name]["metrics_address"], interval, stop_event)
                   for name, interval in intervals.items()}
        try:
            yield samples
        finally:
            stop_event.set()
    samples.update({name: future.result() for name, future in futures.items()})


def bound_busiest_second(samples: list[Sample], get_bytes: Callable[[Sample], float]) -> tuple[float, float]:
    """Returns a lower and an upper bound of the most bytes in any one second."""
    start_times = [sample.start_time for sample in samples]
    end_times = [sample.end_time for sample in samples]
    lower_bound = upper_bound = 0.0
    for index, (first, second) in enumerate(zip(samples, samples[1:])):
        # The last sample that is certainly at most one second after `first`.
        inner = samples[max(index, bisect.bisect_right(end_times, first.start_time + 1) - 1)]
        # The first one that certainly follows every second which starts between `first` and `second`.
        outer = samples[bisect.bisect_left(start_times, second.end_time + 1, hi=len(samples) - 1)]
        lower_bound = max(lower_bound, get_bytes(inner) - get_bytes(first))
        upper_bound = max(upper_bound, get_bytes(outer) - get_bytes(first))
    return lower_bound, upper_bound


def add_limit_requirements(summary: Summary, samples: dict[str, list[Sample]], bandwidth: int) -> None:
    counters: dict[str, Callable[[Sample], float]] = {"requests": lambda sample: sample.request_bytes,
                                                      "disk layer": lambda sample: sample.device_bytes}
    for role, names in (("target", {SHARED_SERVER}), ("sources", samples.keys() - {SHARED_SERVER})):
        for counter_name, get_bytes in counters.items():
            lower_bounds, upper_bounds = zip(*(bound_busiest_second(samples[name], get_bytes)
                                               for name in names))
            label = f"{role}, {counter_name}: busiest second, %"
            summary.add_requirement(f"{label}, at least", 100 * max(lower_bounds) / bandwidth, LIMIT_PERCENT)
            # A late sample raises this bound, so it needs an idle machine.
            summary.add_target(f"{label}, at most", 100 * max(upper_bounds) / bandwidth, LIMIT_PERCENT)
