"""One machine's report of a run on several machines, and the summary of all reports."""

import os
import re
import statistics
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Iterable, Sequence

from .load import MAX_GUEST_WAIT_MS, LoadReport

MachineReport = dict[str, Any]
CPU_COLUMNS = {"idle": (4, 5), "stolen": (8,)}  # Of the first line of /proc/stat.


@dataclass(frozen=True)
class Step:
    """A period of constant load. `start_time` is a Unix time, and `rate` is per host machine."""

    name: str
    start_time: float
    seconds: float
    rate: float
    frozen_server: str

    @property
    def end_time(self) -> float:
        return self.start_time + self.seconds


def parse_steps(descriptions: Sequence[str], start_time: float) -> list[Step]:
    steps = []
    for index, description in enumerate(descriptions):
        match = re.fullmatch(r"(\d+)x(\d+)(?::(server\d+))?", description)
        if not match:
            raise SystemExit(f"step {description!r} is not IOPSxSECONDS or IOPSxSECONDS:SERVER")
        steps.append(Step(f"{index}:{description}", start_time, float(match[2]), float(match[1]), match[3]))
        start_time = steps[-1].end_time
    return steps


def read_machine_seconds() -> dict[str, float]:
    """Returns this machine's idle CPU time, and the time that the hypervisor has withheld from it."""
    fields = Path("/proc/stat").read_text().split()
    return {name: sum(int(fields[column]) for column in columns) / os.sysconf("SC_CLK_TCK")
            for name, columns in CPU_COLUMNS.items()}


def format_median_and_maximum(values: Iterable[float], precision: int) -> str:
    values = list(values)
    return f"{statistics.median(values):.{precision}f} / {max(values):.{precision}f}"


def get_quiet_wait_ms(report: MachineReport, step_name: str) -> float:
    """Returns the longest wait among the less busy half of a host machine's volumes."""
    waits = report["load"]["phases"][step_name].get("max_ms_by_volume", {})
    return max(float(waits.get(name, 0)) for name in report["volumes"][len(report["volumes"]) // 2:])


def list_false_ejections(ejections: Iterable[dict[str, Any]], steps: Sequence[Step]) -> list[dict[str, Any]]:
    """Omits the ejections from a frozen server, up to the longest permitted wait after its thaw."""
    def is_expected(ejection: dict[str, Any], step: Step) -> bool:
        return bool(step.frozen_server == ejection["server"]
                    and step.start_time <= ejection["time"] <= step.end_time + MAX_GUEST_WAIT_MS / 1000)

    return [ejection for ejection in ejections if not any(is_expected(ejection, step) for step in steps)]


def print_step_summary(step: Step, reports: Sequence[MachineReport]) -> None:
    hosts = [report for report in reports if "load" in report]
    latencies = [LoadReport(report["load"]).get_latency("all", step.name) for report in hosts]
    print(f"step {step.name}: {sum(latency['count'] for latency in latencies) / step.seconds:,.0f} IOPS")
    print("  latency:", *(f"{name} {format_median_and_maximum((row[name] for row in latencies), 0)};"
                          for name in ("p50_ms", "p99_ms", "max_ms")), "quiet volumes' max_ms",
          format_median_and_maximum((get_quiet_wait_ms(report, step.name) for report in hosts), 0))
    for role in ("host", "server"):
        cores = [report["cores"][step.name] for report in reports if role in report["roles"]]
        print(f"  {role} machines:", *(
            f"{name} cores {format_median_and_maximum((row[name] for row in cores), 2)};"
            for name in CPU_COLUMNS), f"fewest idle {min(row['idle'] for row in cores):.2f}")
    for report, latency in zip(hosts, latencies):
        if latency["max_ms"] > MAX_GUEST_WAIT_MS:
            waits = report["load"]["phases"][step.name].get("max_ms_by_volume", {}).values()
            print(f"  {report['machine']} waited {latency['max_ms']:.0f} ms: "
                  f"{sum(wait > MAX_GUEST_WAIT_MS for wait in waits)} volumes over the limit, "
                  f"quiet volumes {get_quiet_wait_ms(report, step.name):.0f} ms,",
                  *(f"{name} {value:.2f}" for name, value in report["cores"][step.name].items()))


def print_summary(reports: Sequence[MachineReport]) -> None:
    control = next(report for report in reports if "ejections" in report)
    steps = parse_steps(control["steps"], control["start_time"])
    false_ejections = list_false_ejections(control["ejections"], steps)
    print("Pairs of figures are those of the median machine and the maximum.")
    for step in steps:
        print_step_summary(step, reports)
        total_count, false_count = (sum(step.start_time <= row["time"] < step.end_time for row in rows)
                                    for rows in (control["ejections"], false_ejections))
        print(f"  ejections: {total_count - false_count} of the frozen server, {false_count} others")
    print(f"{len(false_ejections)} ejections without a fault")
    for evidence, count in Counter(re.sub(r"\d+", "N", row["detail"]) for row in false_ejections).items():
        print(f"  {count}: {evidence}")
    print(f"The last rejoin was {control['last_rejoin_time'] - steps[0].start_time:.1f} s after the start; "
          f"{control['unhealthy_count']} volumes are not healthy.")
