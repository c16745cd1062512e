#!/usr/bin/python3
"""Sweeps the stall detector's settings and alternatives in virtual time; see journal/stall-detector.md."""

import argparse
import concurrent.futures
import itertools
import json
import os
import subprocess
from pathlib import Path

import matplotlib.figure

from planted_bugs import PLANTED_BUGS
from variant_builder import REPOSITORY_ROOT, Substitution, open_variant_builder

STALL_TIMEOUTS_MS = [325, 350, 375, 400, 450, 500, 600, 800, 950]
HEALTHY_CONDITIONS = {
    "burst on both, busy": "--burst-servers 2 --rate 1000",
    "burst on one, busy": "--burst-servers 1 --rate 1000",
    "burst on both, nearly idle": "--burst-servers 2",
    "burst on one, nearly idle": "--burst-servers 1",
    "constant 300 ms": "--constant-delay",
    "300 ms pauses": "--pauses",
    "burst and 300 ms pauses": "--burst-servers 1 --pauses",
}
FREEZE_CONDITIONS = {
    "freeze": "--freeze --rate 100",
    "freeze during a burst": "--freeze --rate 100 --burst-servers 2",
}
IGNORE_POLLS = Substitution("mirror/io/replica_link.cc", "progress.write_idle_microseconds()", "UINT64_MAX")
# Each is (source substitutions, options).
DESIGNS = {
    "plain deadline": ([PLANTED_BUGS["plain_deadline"]], ""),
    "per-volume timer": ([IGNORE_POLLS], ""),
    "disk progress, 200 ms probes": ([], "--probe-interval-ms 200"),
    "disk progress, 100 ms probes": ([], "--probe-interval-ms 100"),
    "disk progress, 50 ms probes": ([], "--probe-interval-ms 50"),
    "disk progress, 25 ms probes": ([], "--probe-interval-ms 25"),
}


def measure_design(executable, options, job_count):
    """Returns the totals by (condition, stall timeout)."""
    conditions = HEALTHY_CONDITIONS | FREEZE_CONDITIONS

    def measure_point(point):
        arguments = f"{options} {conditions[point[0]]} --stall-timeout-ms {point[1]}".split()
        return json.loads(subprocess.check_output([executable, *arguments]))

    points = list(itertools.product(conditions, STALL_TIMEOUTS_MS))
    with concurrent.futures.ThreadPoolExecutor(job_count) as pool:
        return dict(zip(points, pool.map(measure_point, points)))


def get_ejections_per_million(totals):
    return 1e6 * totals["ejection_count"] / totals["write_count"]


def print_table(design, results):
    print(f"\n| {design} | {' | '.join(map(str, STALL_TIMEOUTS_MS))} |")
    for condition in HEALTHY_CONDITIONS | FREEZE_CONDITIONS:
        row = [results[condition, timeout] for timeout in STALL_TIMEOUTS_MS]
        if condition in HEALTHY_CONDITIONS:
            cells = [f"{get_ejections_per_million(totals):.0f}" for totals in row]
        else:
            cells = [f"{totals['max_latency_ms']:.0f} ms" for totals in row]
        print(f"| {condition} | {' | '.join(cells)} |", flush=True)


def draw_plot(results_by_design, path):
    figure = matplotlib.figure.Figure(figsize=(11, 4.5), layout="constrained")
    *single_conditions, combined_condition = HEALTHY_CONDITIONS
    panels = {"Worst single condition": single_conditions, "Burst and pauses": [combined_condition]}
    for axes, (title, conditions) in zip(figure.subplots(1, 2, sharey=True), panels.items()):
        for (design, results), marker in zip(results_by_design.items(), "sDv^o+"):
            waits = [results["freeze", timeout]["max_latency_ms"] for timeout in STALL_TIMEOUTS_MS]
            rates = [
                max(get_ejections_per_million(results[condition, timeout]) for condition in conditions)
                for timeout in STALL_TIMEOUTS_MS
            ]
            axes.plot(waits, rates, marker=marker, label=design)
        axes.set_yscale("symlog", linthresh=10)
        axes.set(title=title, xlabel="Longest wait in a freeze (ms)")
        axes.grid(alpha=0.3)
    figure.axes[0].set_ylabel("False ejections per million writes")
    figure.axes[0].legend(loc=(0.3, 0.1), fontsize="small")
    figure.savefig(path, dpi=100)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--writes", type=int, default=60000, help="per point")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--plot", type=Path, default=REPOSITORY_ROOT / "docs/images/stall-detector.png")
    arguments = parser.parse_args()
    results_by_design = {}
    with open_variant_builder(arguments.jobs) as builder:
        for design, (substitutions, options) in DESIGNS.items():
            executable = builder.build_variant("sidewinder-measure-detector", substitutions)
            options += f" --max-writes {arguments.writes}"
            results_by_design[design] = measure_design(executable, options, arguments.jobs)
            print_table(design, results_by_design[design])
    draw_plot(results_by_design, arguments.plot)


if __name__ == "__main__":
    main()
