"""The verdicts and the plot of the saturation benchmark."""

import math
import re
from collections import Counter
from pathlib import Path
from typing import Mapping, Optional, Sequence

from matplotlib.figure import Figure  # type: ignore[import]

from .benchmark import Summary
from .cluster import JsonObject
from .load import MAX_GUEST_WAIT_MS
from .saturation_run import CYCLE_PHASES, LIGHT_LOAD_FACTOR, FreezeCycle, Phase, SaturationResult

MIN_GOODPUT_PERCENT = 90
# Latency is normal within twice that of the same load before the overload, plus this.
LATENCY_TOLERANCES_MS = {"p50_ms": 5, "p99_ms": 50}
WAIT_SERIES = ((False, "C0o-", "all volumes"), (True, "C1.--", "quiet volumes"))


def list_cycle_phases(result: SaturationResult, cycle: FreezeCycle) -> list[Phase]:
    return [result.phases[cycle.get_phase_name(name)] for name in CYCLE_PHASES]


def get_max_wait_ms(phases: Sequence[Phase], is_quiet_only: bool = False) -> float:
    return max(max(phase.quiet_latency["max_ms"], 0 if is_quiet_only else phase.latency["max_ms"])
               for phase in phases)


def get_min_goodput_ratio(phases: Sequence[Phase]) -> float:
    return min(phase.usage.goodput_iops / phase.capacity_iops for phase in phases)


def add_ejections(summary: Summary, name: str, ejections: Sequence[JsonObject]) -> None:
    summary.add_requirement(name, len(ejections))
    for cause, count in Counter(re.sub(r"\d+", "N", event["detail"].partition(";")[0])
                                for event in ejections).items():
        summary.add_figure("  with one cause", count, cause)


def add_duration(summary: Summary, name: str, seconds: Optional[float], timeout_seconds: float) -> None:
    if seconds is None:
        summary.add_requirement(name, math.inf, timeout_seconds)
    else:
        summary.add_figure(name, seconds, "ok")


def add_cycle_verdicts(summary: Summary, result: SaturationResult, cycle: FreezeCycle,
                       timeout_seconds: float) -> None:
    label = f"{cycle.load_factor:g} C"
    phases = list_cycle_phases(result, cycle)
    add_ejections(summary, f"{label}: false or repeated ejections", cycle.false_ejections)
    add_duration(summary, f"{label}: from the thaw until all are healthy, s", cycle.heal_seconds,
                 timeout_seconds)
    if cycle.load_factor <= 1:
        summary.add_requirement(f"{label}: longest wait, ms", get_max_wait_ms(phases), MAX_GUEST_WAIT_MS)
        return
    summary.add_requirement(f"{label}: longest wait of a quiet volume, ms",
                            get_max_wait_ms(phases, is_quiet_only=True), MAX_GUEST_WAIT_MS)
    summary.add_minimum_requirement(f"{label}: goodput of the worst phase, % of C",
                                    100 * get_min_goodput_ratio(phases), MIN_GOODPUT_PERCENT)
    label = f"{LIGHT_LOAD_FACTOR:g} C after {label}"
    add_duration(summary, f"{label}: drain, s", cycle.drain_seconds, timeout_seconds)
    for statistic, tolerance_ms in LATENCY_TOLERANCES_MS.items():
        summary.add_requirement(f"{label}: {statistic.replace('_', ', ')}",
                                result.phases[cycle.get_phase_name("recovered")].latency[statistic],
                                round(2 * result.phases["light"].latency[statistic] + tolerance_ms))


def add_result(summary: Summary, title: str, result: SaturationResult, timeout_seconds: float) -> None:
    summary.add_heading(title)
    for name, phase in result.phases.items():
        summary.add_figure(f"{name}: completed IOPS", round(phase.usage.goodput_iops),
                           f"of {phase.offered_iops:,.0f} " * bool(phase.offered_iops)
                           + f"in {phase.usage.seconds:.0f} s; p50 {phase.latency['p50_ms']:.1f}, "
                           f"p99 {phase.latency['p99_ms']:.0f}, longest {phase.latency['max_ms']:.0f} ms")
        summary.add_device_operations(name, phase.usage)
    summary.add_requirement("wrong reads, errors and unanswered requests", result.failure_count)
    add_ejections(summary, "ejections while C is measured", result.fault_free_ejections)
    for cycle in result.cycles:
        add_cycle_verdicts(summary, result, cycle, timeout_seconds)
    if result.abort_reason:
        summary.add_requirement(f"aborted: {result.abort_reason}", 1)


def save_plot(results: Mapping[str, Sequence[SaturationResult]], path: Path) -> None:
    """Draws one line per run, in one column per resource."""
    figure = Figure(figsize=(1 + 2.6 * len(results), 5.5), layout="constrained")
    wait_row, goodput_row = figure.subplots(2, len(results), sharex=True, sharey="row", squeeze=False)
    for wait_axes, goodput_axes, (resource, runs) in zip(wait_row, goodput_row, results.items()):
        for index, result in enumerate(run for run in runs if "light" in run.phases):
            phases_by_factor = {LIGHT_LOAD_FACTOR: [result.phases["light"]]}
            phases_by_factor |= {cycle.load_factor: list_cycle_phases(result, cycle)
                                 for cycle in result.cycles}
            factors, phase_lists = zip(*sorted(phases_by_factor.items()))
            for is_quiet_only, style, label in WAIT_SERIES:
                waits_ms = [get_max_wait_ms(phases, is_quiet_only) for phases in phase_lists]
                wait_axes.plot(factors, waits_ms, style, label=label if index == 0 else None)
            goodput_axes.plot(factors, list(map(get_min_goodput_ratio, phase_lists)), "C0o-")
        wait_axes.axhline(MAX_GUEST_WAIT_MS, color="black", linestyle=":", label="requirement")
        wait_axes.set(title=resource, yscale="log")
        goodput_axes.axhline(MIN_GOODPUT_PERCENT / 100, color="black", linestyle=":")
        goodput_axes.set(xlabel="offered load / C")
    wait_row[0].set(ylabel="longest wait, ms")
    wait_row[0].legend(frameon=False)
    goodput_row[0].set(ylabel="goodput of the worst phase / C", ylim=(0, None))
    figure.savefig(path, dpi=110)
