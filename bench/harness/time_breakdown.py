"""Where the time of a freeze and a resync goes."""

import math
from typing import Mapping

from .benchmark import Summary
from .cluster import Cluster
from .load import LoadReport
from .phase_meter import PhaseUsage

LISTED_VOLUME_COUNT = 4


def read_event_times(cluster: Cluster, kind: str, start_unix_seconds: float) -> dict[str, float]:
    """Returns the seconds from `start_unix_seconds` to each volume's first `kind` event, in order."""
    seconds_by_volume: dict[str, float] = {}
    events = cluster.run_json("events", "--kind", kind, "--limit", 0)
    for event in sorted(events, key=lambda event: int(event["unix_microseconds"])):
        if (seconds := event["unix_microseconds"] / 1e6 - start_unix_seconds) >= 0:
            seconds_by_volume.setdefault(event["volume"], seconds)
    return seconds_by_volume


def add_event_times(summary: Summary, name: str, seconds_by_volume: Mapping[str, float]) -> None:
    if times := list(seconds_by_volume.values()):
        median, ninetieth = (times[math.ceil(fraction * len(times)) - 1] for fraction in (0.5, 0.9))
        summary.add_figure(f"{name}, s", times[-1], f"50% at {median:.2f}, 90% at {ninetieth:.2f}; last: "
                           + " ".join(list(seconds_by_volume)[-LISTED_VOLUME_COUNT:]))


def add_phase_usage(summary: Summary, name: str, usage: PhaseUsage, report: LoadReport) -> None:
    write_latency = report.get_latency("write", name)
    summary.add_figure(f"{name}: mean write, ms", write_latency["mean_ms"],
                       f"median {write_latency['p50_ms']:.1f}, journal batch at the device "
                       f"{usage.get_mean_device_latency_ms('guest_journal'):.1f}")
    summary.add_figure(f"{name}: CPU cores", sum(usage.get_per_second("process").values()),
                       usage.describe_cores())
    summary.add_device_operations(name, usage)
    if byte_rates := usage.get_per_second("bytes"):
        summary.add_figure(f"{name}: device MiB/s", round(sum(byte_rates.values())) >> 20)
