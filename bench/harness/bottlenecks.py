"""Limits on the disks, the CPU time or the network link of a local cluster's nodes."""

import os
import signal
import threading
import time
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Callable, ContextManager, Iterator

from .cluster import Cluster

KIB = 1 << 10
MIB = 1 << 20
CPU_PERIOD_SECONDS = 0.05
MAX_PAUSE_SECONDS = 0.3  # A longer one may count as a stall.


@contextmanager
def limit_disk_iops(cluster: Cluster, node: str, iops: float) -> Iterator[None]:
    cluster.run("fault", "limit", node, "--iops", round(iops))
    yield
    cluster.run("fault", "clear", node)


@contextmanager
def limit_disk_bandwidth(cluster: Cluster, node: str, bytes_per_second: float) -> Iterator[None]:
    cluster.run("fault", "limit", node, "--bandwidth", round(bytes_per_second))
    yield
    cluster.run("fault", "clear", node)


@contextmanager
def limit_link(cluster: Cluster, node: str, bytes_per_second: float) -> Iterator[None]:
    cluster.run("cluster", "limit-link", node, "--bandwidth", round(bytes_per_second))
    yield
    cluster.run("cluster", "heal")


@contextmanager
def limit_cpu(cluster: Cluster, node: str, running_fraction: float,
              period_seconds: float = CPU_PERIOD_SECONDS) -> Iterator[None]:
    """Lets the process run for `running_fraction` of each period, as a cgroup's CPU quota does."""
    pid = cluster.list_nodes()[node]["pid"]
    stop_event = threading.Event()

    def throttle_process() -> None:
        # A busy machine stops the process late. The next pauses make up for that.
        resume_time = due_time = time.monotonic()
        while not stop_event.wait(running_fraction * period_seconds):
            os.kill(pid, signal.SIGSTOP)
            due_time += (time.monotonic() - resume_time) / running_fraction
            stop_event.wait(min(due_time - time.monotonic(), max(period_seconds, MAX_PAUSE_SECONDS)))
            resume_time = time.monotonic()
            os.kill(pid, signal.SIGCONT)

    thread = threading.Thread(target=throttle_process)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


@dataclass(frozen=True)
class Bottleneck:
    role: str
    apply_limit: Callable[[Cluster, str, float], ContextManager[None]]
    limit: float  # Of a node at full speed, in the unit of `apply_limit`.
    request_size: int
    # The writes per second that `limit` allows by arithmetic. A write reaches a disk twice, in the journal
    # and in place, and leaves a host twice. Batches and overwrites can raise a disk's capacity above this.
    nominal_iops: float = 0
    pause_ms: float = 0  # The longest time for which the limit stops a node.


BOTTLENECKS = {
    "disk-iops": Bottleneck("server", limit_disk_iops, 1000, 4 * KIB, nominal_iops=500),
    "disk-bandwidth": Bottleneck("server", limit_disk_bandwidth, 100 * MIB, 64 * KIB, nominal_iops=775),
    "server-cpu": Bottleneck("server", limit_cpu, 0.2, 4 * KIB, pause_ms=1000 * CPU_PERIOD_SECONDS),
    "host-cpu": Bottleneck("host", limit_cpu, 0.2, 4 * KIB, pause_ms=1000 * CPU_PERIOD_SECONDS),
    "server-link": Bottleneck("server", limit_link, 50 * MIB, 64 * KIB, nominal_iops=800),
    "host-link": Bottleneck("host", limit_link, 100 * MIB, 64 * KIB, nominal_iops=800),
}
