#!/usr/bin/python3
"""Busy volumes overload a disk, a CPU or a link beside a quiet volume. Each case gets a new cluster."""

import argparse
import itertools
import json
import math
import re
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from pathlib import Path
from typing import Callable, Optional, Sequence

from matplotlib.figure import Figure  # type: ignore[import]

from harness import MAX_GUEST_WAIT_MS
from harness.benchmark import Summary, create_argument_parser, log_progress
from harness.bottlenecks import BOTTLENECKS
from harness.overload_case import (FROZEN_SERVERS, QUIET_VOLUME, SLOW_SERVER, WARM_UP_SECONDS, Case, Result,
                                   measure_capacity, run_case)

DEFAULT_MATRIX = {"percents": [85], "loads": ["0.5x", "10x", "depth128"], "freezes": ["none"]}
FULL_MATRIX = {"percents": [100, 85, 50, 10], "freezes": list(FROZEN_SERVERS),
               "loads": ["0.5x", "1x", "2x", "10x", "depth16", "depth128", "depth1024"]}

MAX_QUIET_P99_MS = 300
MAX_EJECTION_MS = 1700
MAX_FREEZE_COST_MS = 1500
MAX_MEMORY_MIB = 1024

FIGURES: dict[str, Callable[[Result], float]] = {
    "goodput, % of capacity": lambda result: 100 * result.burst.goodput_iops / result.capacity_iops,
    "busy: longest wait, ms": lambda result: result.busy_report.max_latency_ms,
    "quiet: p99, ms": lambda result: result.quiet_report.get_latency("all", "burst")["p99_ms"],
    "ejections": lambda result: len(result.ejections),
    "false ejections": Result.count_false_ejections,
}


def parse_load(text: str) -> str:
    if not re.fullmatch(r"depth[1-9]\d*|(?=.*[1-9])\d+(\.\d+)?x", text):
        raise argparse.ArgumentTypeError(f"expected a load such as 2x or depth16, got {text}")
    return text


def parse_arguments(command_line: Optional[Sequence[str]] = None) -> argparse.Namespace:
    parser = create_argument_parser("overload", __doc__)
    parser.set_defaults(data_directory=Path("/dev/shm"))
    parser.epilog = f"Without --full, the matrix is {DEFAULT_MATRIX}."
    parser.add_argument("--full", action="store_true", help=f"changes the default matrix to {FULL_MATRIX}")
    parser.add_argument("--bottlenecks", nargs="+", choices=BOTTLENECKS, default=list(BOTTLENECKS),
                        help="limited resources")
    parser.add_argument("--percents", nargs="+", type=int, choices=range(1, 101), metavar="PERCENT",
                        help="the slow server's limit, relative to the fast one's; 100 if a host is limited")
    parser.add_argument("--loads", nargs="+", type=parse_load,
                        help="2x is an open loop at twice the capacity; depth16 is a closed loop")
    parser.add_argument("--freezes", nargs="+", choices=FROZEN_SERVERS, help="the server that freezes")
    parser.add_argument("--seconds", type=float, default=8, help="time for which each case is under load")
    parser.add_argument("--busy-volumes", type=int, default=4, help="number of busy volumes")
    parser.add_argument("--hosts", type=int, default=1, help="number of host processes")
    parser.add_argument("--write-fraction", type=float, default=1, help="of the busy volumes' requests")
    parser.add_argument("--request-size", help="of the busy volumes; None is 4K or 64K, by the bottleneck")
    parser.add_argument("--jobs", type=int, default=1, help="cases that run at the same time")
    arguments = parser.parse_args(command_line)
    if arguments.seconds <= WARM_UP_SECONDS:
        parser.error(f"--seconds {arguments.seconds} must exceed the warm-up of {WARM_UP_SECONDS} s")
    for name, values in (FULL_MATRIX if arguments.full else DEFAULT_MATRIX).items():
        setattr(arguments, name, getattr(arguments, name) or values)
    return arguments


def list_cases(arguments: argparse.Namespace) -> list[Case]:
    cases = [Case(bottleneck, *values) for bottleneck in arguments.bottlenecks
             for values in itertools.product(
                 arguments.percents if BOTTLENECKS[bottleneck].role == "server" else [100],
                 arguments.loads, arguments.freezes)]
    # After a required ejection, the fast server has the only copy.
    return [case for case in cases if not (case.expects_ejection and case.freeze == "fast")]


def get_last_ejection_ms(result: Result, busy_volume_count: int) -> float:
    """Returns the time from the start of the burst until every busy volume has ejected the slow server."""
    seconds = {ejection["volume"]: float(ejection["seconds"]) for ejection in reversed(result.ejections)
               if ejection["server"] == SLOW_SERVER and ejection["volume"] != QUIET_VOLUME}
    return 1000 * max(seconds.values()) if len(seconds) == busy_volume_count else math.inf


def get_ejection_deadline_ms(case: Case) -> int:
    """Returns when a write has first waited MAX_EJECTION_MS. An open loop builds up its backlog gradually."""
    if case.queue_depth:
        return MAX_EJECTION_MS
    return round(MAX_EJECTION_MS / max(1 - case.percent / 100 / case.load_factor, 0.01))


def check_result(result: Result, busy_volume_count: int) -> Summary:
    case, burst, quiet_report = result.case, result.burst, result.quiet_report
    summary = Summary(f"{case}: capacity {result.capacity_iops:,.0f} IOPS")
    summary.add_load_correctness(result.busy_report)
    summary.add_load_correctness(quiet_report)
    summary.add_requirement("false ejections", result.count_false_ejections())
    summary.add_requirement("unhealthy after the limits have ended", int(not result.is_healthy_afterwards))
    summary.add_requirement("quiet: longest wait, ms", quiet_report.max_latency_ms, MAX_GUEST_WAIT_MS)
    max_busy_wait_ms = max(MAX_GUEST_WAIT_MS, round(1250 * burst.queue_seconds))
    pause_ms = BOTTLENECKS[case.bottleneck].pause_ms
    if case.expects_ejection:
        # Only a closed loop whose whole queue the slow server serves in time delays no write.
        is_queue_short = case.queue_depth and 100_000 * burst.queue_seconds / case.percent < MAX_EJECTION_MS
        if not is_queue_short or result.ejections or result.busy_report.max_latency_ms > MAX_EJECTION_MS:
            summary.add_target("slow server ejected after, ms",
                               get_last_ejection_ms(result, busy_volume_count),
                               get_ejection_deadline_ms(case))
        max_busy_wait_ms = max(MAX_GUEST_WAIT_MS, round(1250 * burst.queue_seconds) + MAX_EJECTION_MS)
    elif FROZEN_SERVERS[case.freeze]:
        max_busy_wait_ms += MAX_FREEZE_COST_MS
    else:
        summary.add_minimum_target("goodput, % of the ideal", 100 * burst.goodput_iops / burst.ideal_iops, 90)
        summary.add_target("quiet: p99, ms", FIGURES["quiet: p99, ms"](result), MAX_QUIET_P99_MS + pause_ms)
    summary.add_target("busy: longest wait, ms", result.busy_report.max_latency_ms, max_busy_wait_ms)
    baseline_ms, recovered_ms = (quiet_report.get_latency("all", phase)["mean_ms"]
                                 for phase in ("baseline", "recovered"))
    summary.add_target("quiet: mean 2 s after the backlog, ms", recovered_ms,
                       round(1.5 * baseline_ms + 10 + pause_ms))
    summary.add_target("peak memory of one node, MiB", result.peak_memory_mib, MAX_MEMORY_MIB)
    return summary


def save_plot(results: list[Result], arguments: argparse.Namespace) -> None:
    figure = Figure(figsize=(2 + 3 * len(arguments.bottlenecks), 11), layout="constrained")
    grid = figure.subplots(len(FIGURES), len(arguments.bottlenecks), sharex=True, sharey="row", squeeze=False)
    series: dict[tuple[str, int, str, bool], list[Result]] = {}
    for result in results:
        case = result.case
        key = (case.bottleneck, case.percent, case.freeze, case.queue_depth is None)
        series.setdefault(key, []).append(result)
    percents = sorted({result.case.percent for result in results}, reverse=True)
    line_styles = dict(zip(FROZEN_SERVERS, ("o-", "^--", "v:")))
    lines = {}
    for row, (name, get_value) in zip(grid, FIGURES.items()):
        for (bottleneck, percent, freeze, _), points in series.items():
            label = f"replica at {percent}%" + ("" if freeze == "none" else f", {freeze} server freezes")
            lines[label], = row[arguments.bottlenecks.index(bottleneck)].plot(
                [arguments.loads.index(point.case.load) for point in points], list(map(get_value, points)),
                line_styles[freeze], color=f"C{percents.index(percent)}", markersize=4, linewidth=1)
        row[0].set(ylabel=name, yscale="log" if name.endswith("ms") else "linear")
    for bottleneck, top_axes, bottom_axes in zip(arguments.bottlenecks, grid[0], grid[-1]):
        top_axes.set_title(bottleneck)
        bottom_axes.set_xticks(range(len(arguments.loads)), arguments.loads, rotation=60)
    figure.supxlabel("offered load: multiple of the capacity (open loop), or queue depth (closed loop)")
    grid[0][-1].legend(lines.values(), lines.keys(), loc="upper left", bbox_to_anchor=(1, 1), fontsize=7)
    figure.savefig(arguments.output_directory / "overload.png", dpi=90)


def print_table(results: list[Result], summaries: list[Summary]) -> None:
    print(f"{'':<42}", *FIGURES, sep="  ")
    for result, summary in zip(results, summaries):
        outcome = "FAILED" if summary.failure_count else "MISSED" if summary.miss_count else "ok"
        cells = (f"{get_value(result):>{len(name)},.0f}" for name, get_value in FIGURES.items())
        print(f"{result.case!s:<42}", *cells, outcome, sep="  ")


def run_benchmark(arguments: argparse.Namespace) -> Summary:
    def run_and_log_case(case: Case) -> Result:
        result = run_case(arguments, case, capacities[case.bottleneck].result())
        log_progress(str(check_result(result, arguments.busy_volumes)))
        return result

    with ThreadPoolExecutor(arguments.jobs) as executor:
        capacities = {bottleneck: executor.submit(measure_capacity, arguments, bottleneck)
                      for bottleneck in arguments.bottlenecks}
        results = list(executor.map(run_and_log_case, list_cases(arguments)))
    (arguments.output_directory / "report.json").write_text(json.dumps(list(map(asdict, results))))
    save_plot(results, arguments)
    summaries = [check_result(result, arguments.busy_volumes) for result in results]
    print_table(results, summaries)
    summary = Summary(f"Overload: {len(results)} cases")
    summary.add_requirement("cases that broke a requirement",
                            sum(case_summary.failure_count > 0 for case_summary in summaries))
    summary.add_target("cases that missed a target",
                       sum(case_summary.miss_count > 0 for case_summary in summaries), 0)
    return summary


if __name__ == "__main__":
    run_benchmark(parse_arguments()).print_and_exit()
