"""Options, result tables and exit statuses that the benchmarks share."""

import argparse
import time
from contextlib import contextmanager
from pathlib import Path
from typing import Iterator, Optional

from .cluster import Cluster
from .load import MAX_GUEST_WAIT_MS, LoadReport
from .paths import BUILD_DIRECTORY, SIDEWINDER_EXECUTABLE
from .phase_meter import PhaseUsage

FAILED_REQUIREMENT_EXIT_STATUS = 1
MISSED_TARGET_EXIT_STATUS = 3  # argparse uses 2.


def create_argument_parser(name: str, description: Optional[str]) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--data-directory", type=Path, help="parent of the cluster directory; None is TMPDIR")
    parser.add_argument("--output-directory", type=Path, default=BUILD_DIRECTORY / "bench-results" / name,
                        help="receives the report, the plot and the node logs")
    parser.add_argument("--seed", type=int, default=1, help="random seed")
    parser.add_argument("--set", action="append", default=[], metavar="ROLE.KEY=VALUE",
                        help="overrides a configuration key, as in `cluster up`")
    return parser


@contextmanager
def start_benchmark_cluster(arguments: argparse.Namespace, executable: Path = SIDEWINDER_EXECUTABLE,
                            **up_options: object) -> Iterator[Cluster]:
    """Yields a running cluster, and saves its logs in the output directory at the end."""
    log_progress(f"starting a cluster with {up_options}")
    with Cluster(arguments.data_directory, executable, set=arguments.set, **up_options) as cluster:
        log_progress(f"the cluster runs in {cluster.directory}")
        try:
            yield cluster
        finally:
            cluster.save_logs(arguments.output_directory / "logs")


def log_progress(message: str) -> None:
    print(f"{time.strftime('%H:%M:%S')} [{time.monotonic():.3f}] {message}", flush=True)


class Summary:
    """The last lines of a benchmark. A requirement holds at every size; a target needs an idle machine."""

    def __init__(self, title: str) -> None:
        self._lines = [title]
        self.failure_count = 0
        self.miss_count = 0

    def __str__(self) -> str:
        return "\n".join(self._lines)

    def add_heading(self, text: str) -> None:
        self._lines.append(text)

    def add_figure(self, name: str, value: float, note: str = "") -> None:
        text = f"{value:,}" if isinstance(value, int) else f"{value:,.1f}"
        self._lines.append(f"  {name:<52}{text:>12}  {note}".rstrip())

    def add_target(self, name: str, value: float, maximum: float) -> None:
        self.add_figure(name, value, f"{'met' if value <= maximum else 'MISSED'} (target <= {maximum})")
        self.miss_count += value > maximum

    def add_minimum_target(self, name: str, value: float, minimum: int) -> None:
        self.add_figure(name, value, f"{'met' if value >= minimum else 'MISSED'} (target >= {minimum:,})")
        self.miss_count += value < minimum

    def add_rate_target(self, phase: str, completed_iops: float, offered_iops: float) -> None:
        self.add_minimum_target(f"{phase}: completed IOPS", round(completed_iops), round(0.95 * offered_iops))

    def add_requirement(self, name: str, value: float, maximum: float = 0) -> None:
        self.add_figure(name, value, f"{'ok' if value <= maximum else 'FAILED'} (required <= {maximum})")
        self.failure_count += value > maximum

    def add_minimum_requirement(self, name: str, value: float, minimum: int) -> None:
        self.add_figure(name, value, f"{'ok' if value >= minimum else 'FAILED'} (required >= {minimum:,})")
        self.failure_count += value < minimum

    def add_cpu_usage(self, phase: str, cores_by_role: dict[str, float]) -> None:
        self.add_figure(f"{phase}: CPU cores", sum(cores_by_role.values()),
                        ", ".join(f"{role} {cores:.1f}" for role, cores in cores_by_role.items()))

    def add_device_operations(self, phase: str, usage: PhaseUsage) -> None:
        if operations := usage.get_per_request("operations"):
            self.add_figure(f"{phase}: device operations per request", sum(operations.values()),
                            usage.describe_operations())

    def add_wait_requirement(self, report: LoadReport, phase: Optional[str] = None) -> None:
        self.add_requirement(f"{phase or 'whole run'}: longest wait, ms",
                             report.get_latency("all", phase)["max_ms"], MAX_GUEST_WAIT_MS)

    def add_load_correctness(self, report: LoadReport) -> None:
        self.add_figure("requests checked", report.get_latency("all")["count"],
                        f"generator at most {report.document['max_generator_delay_ms']:.0f} ms late")
        self.add_requirement("wrong reads, errors and unanswered requests",
                             sum(report.get_failure_counts().values()))
        self._lines += [f"    {failure}" for failure in report.document["failures"]]

    def print_and_exit(self) -> None:
        print(self)
        if self.failure_count:
            raise SystemExit(FAILED_REQUIREMENT_EXIT_STATUS)
        raise SystemExit(MISSED_TARGET_EXIT_STATUS if self.miss_count else 0)
