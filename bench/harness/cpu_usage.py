"""CPU use of a cluster's daemons and of the load generator."""

import os
import time
from collections import defaultdict
from pathlib import Path

from .cluster import Cluster
from .load import Load


def read_cpu_seconds(pid: int) -> float:
    """Returns the user and system time of all threads of a process, io_uring workers included."""
    return time.clock_gettime(~pid << 3 | 2)  # The clock of clock_getcpuclockid(pid), in nanoseconds.


def read_resident_bytes(pid: int) -> int:
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")


def read_peak_resident_bytes(pid: int) -> int:
    return 1024 * int(Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split()[0])


def read_stolen_seconds() -> float:
    """Returns the CPU time that the hypervisor has withheld from this machine."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


class CpuMeter:
    """Measures from its construction. Every node must keep running. Stolen time counts as a role."""

    def __init__(self, cluster: Cluster, load: Load) -> None:
        self._nodes = list(cluster.list_nodes().values())
        self._load = load
        self._start_time = time.monotonic()
        self._start_seconds = self._read_seconds_by_role()

    def _read_seconds_by_role(self) -> dict[str, float]:
        seconds: dict[str, float] = defaultdict(float, generator=self._load.get_status()["cpu_seconds"],
                                                stolen=read_stolen_seconds())
        for node in self._nodes:
            seconds[node["role"]] += read_cpu_seconds(node["pid"])
        return seconds

    def measure_cores_by_role(self) -> dict[str, float]:
        seconds_by_role = self._read_seconds_by_role()
        elapsed_seconds = time.monotonic() - self._start_time
        return {role: (seconds - self._start_seconds[role]) / elapsed_seconds
                for role, seconds in seconds_by_role.items()}
