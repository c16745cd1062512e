"""What each phase of a benchmark completes, and the device operations and CPU time that it takes."""

import os
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Mapping, Optional, Sequence

from .cluster import Cluster
from .cpu_usage import read_cpu_seconds
from .load import Load
from .metrics import scrape_metrics, select_series

# Release 2.0.1 lacks these metrics, and so gives no figures by purpose.
DEVICE_METRICS = {"operations": "sidewinder_server_device_operations_total",
                  "bytes": "sidewinder_server_device_operation_bytes_total",
                  "latency": "sidewinder_server_device_operation_seconds_total"}
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")  # As in /proc/stat.

# By group and name. The groups are those of DEVICE_METRICS, by purpose; "process", CPU seconds by role;
# "cpu", seconds by CPU_STATES; and "load".
Counters = dict[str, dict[str, float]]


def read_cpu_state_seconds() -> dict[str, float]:
    """Sums over the CPUs that this process may use."""
    names = {f"cpu{cpu}" for cpu in os.sched_getaffinity(0)}
    rows = [row for row in map(str.split, Path("/proc/stat").read_text().splitlines()) if row[0] in names]
    return {state: sum(int(row[1 + index]) for row in rows) / os.sysconf("SC_CLK_TCK")
            for index, state in enumerate(CPU_STATES)}


def format_largest(values: Mapping[str, float], minimum: float, digit_count: int) -> str:
    return ", ".join(f"{name} {value:.{digit_count}f}"
                     for name, value in sorted(values.items(), key=lambda item: -item[1]) if value >= minimum)


@dataclass(frozen=True)
class PhaseUsage:
    start_unix_seconds: float
    counters: Counters

    @property
    def seconds(self) -> float:
        return self.counters["load"]["seconds"]

    @property
    def goodput_iops(self) -> float:
        return self.counters["load"]["requests"] / self.seconds

    def get_per_request(self, group: str) -> dict[str, float]:
        request_count = max(self.counters["load"]["requests"], 1)
        return {name: value / request_count for name, value in self.counters.get(group, {}).items()}

    def get_per_second(self, group: str) -> dict[str, float]:
        return {name: value / self.seconds for name, value in self.counters.get(group, {}).items()}

    def get_mean_device_latency_ms(self, purpose: str) -> float:
        operation_count = self.counters.get("operations", {}).get(purpose)
        return 1000 * self.counters["latency"][purpose] / operation_count if operation_count else 0

    def describe_operations(self) -> str:
        """Lists the device operations per completed request."""
        return format_largest(self.get_per_request("operations"), 0.005, 2)

    def describe_cores(self) -> str:
        return (f"{format_largest(self.get_per_second('process'), 0.05, 1)}; "
                f"{format_largest(self.get_per_second('cpu'), 0.05, 1)}")


class PhaseMeter:
    """Divides the run of `loads` into phases with distinct names. Hosts and servers must keep running."""

    def __init__(self, cluster: Cluster, loads: Sequence[Load]) -> None:
        self._nodes = [node for node in cluster.list_nodes().values() if node["role"] in ("host", "server")]
        self._loads = loads
        self._current_phase: Optional[tuple[str, float, Counters]] = None
        self.phases: dict[str, PhaseUsage] = {}  # The finished ones.

    def _read_counters(self) -> Counters:
        counters: Counters = defaultdict(lambda: defaultdict(float), cpu=read_cpu_state_seconds())
        for load in self._loads:
            status = load.get_status()
            counters["load"]["requests"] += status["total"]["all"]["count"]
            counters["process"]["generator"] += status["cpu_seconds"]
        counters["load"]["seconds"] = time.monotonic()
        for node in self._nodes:
            counters["process"][node["role"]] += read_cpu_seconds(node["pid"])
            samples = scrape_metrics(node["metrics_address"]) if node["role"] == "server" else {}
            for group, metric_name in DEVICE_METRICS.items():
                for purpose, value in select_series(samples, metric_name, "purpose").items():
                    counters[group][purpose] += value
        return counters

    def start_phase(self, name: str) -> None:
        """Finishes the current phase."""
        counters = self._read_counters()
        if self._current_phase:
            previous_name, start_unix_seconds, start_counters = self._current_phase
            self.phases[previous_name] = PhaseUsage(start_unix_seconds, {
                group: {key: value - start_counters[group][key] for key, value in values.items()}
                for group, values in counters.items()})
        for load in self._loads:
            load.start_phase(name)
        self._current_phase = (name, time.time(), counters)
