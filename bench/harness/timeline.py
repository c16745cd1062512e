"""Saves a load report with a plot of its latency timeline."""

import json
import math
from pathlib import Path

from matplotlib.figure import Figure  # type: ignore[import]

from .load import MAX_GUEST_WAIT_MS, LoadReport

SERIES = (("write", "max_ms", "longest write"), ("overlapping_read", "max_ms", "longest overlapping read"),
          ("read", "max_ms", "longest other read"), ("all", "p50_ms", "median"))


def save_timeline(report: LoadReport, title: str, output_directory: Path) -> None:
    """Writes report.json and timeline.png to `output_directory`."""
    output_directory.mkdir(parents=True, exist_ok=True)
    (output_directory / "report.json").write_text(json.dumps(report.document))
    intervals = report.document["timeline"][:-1]  # The last one covers only the shutdown.
    end_times = [interval["end_seconds"] for interval in intervals]
    figure = Figure(figsize=(11, 5.5), layout="constrained")
    latency_axes, rate_axes = figure.subplots(2, sharex=True, height_ratios=(3, 1))
    for request_class, statistic, label in SERIES:
        values = [interval[request_class][statistic] or math.nan for interval in intervals]
        latency_axes.plot(end_times, values, ".", markersize=3, label=label)
    latency_axes.axhline(MAX_GUEST_WAIT_MS, color="black", linestyle="--", linewidth=1, label="2 s bound")
    latency_axes.set(yscale="log", ylabel="latency from due time, ms", title=title)
    latency_axes.set_ylim(top=max(report.max_latency_ms, MAX_GUEST_WAIT_MS) * 30)
    latency_axes.legend(loc="upper center", bbox_to_anchor=(0.5, 0), ncols=5, frameon=False, markerscale=3)
    for name, phase in report.document["phases"].items():
        latency_axes.axvline(phase["start_seconds"], color="gray", linewidth=0.5)
        latency_axes.text(phase["start_seconds"], 0.99, name, rotation=90, va="top", fontsize=8,
                          transform=latency_axes.get_xaxis_transform())
    rates = [interval["all"]["count"] / (end - start)
             for interval, start, end in zip(intervals, [0, *end_times], end_times)]
    rate_axes.plot(end_times, rates, linewidth=0.7)
    rate_axes.set(xlabel="completion time, s", ylabel="IOPS", ylim=(0, None))
    figure.savefig(output_directory / "timeline.png", dpi=110)
