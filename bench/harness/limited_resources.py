"""The resources that the saturation benchmark limits, one at a time and equally on all nodes."""

from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from functools import partial
from typing import Callable, ContextManager, Iterator

from .bottlenecks import MIB, limit_link
from .cgroup import Cgroup
from .cluster import Cluster

# Short, so that a quota resembles a slower CPU instead of pauses.
CPU_QUOTA_PERIOD_SECONDS = 0.01


@contextmanager
def limit_each_disk(cluster: Cluster, iops: float) -> Iterator[None]:
    with ExitStack() as stack:
        for name in cluster.get_node_names("server"):
            stack.callback(cluster.run, "fault", "clear", name)
            for disk_index in range(len(cluster.run_json("server", "show", name)["disks"])):
                cluster.run("fault", "limit", name, "--disk", disk_index, "--iops", round(iops))
        yield


@contextmanager
def limit_shared_device(cluster: Cluster, write_iops: float) -> Iterator[None]:
    """Gives all servers one limit on the device that holds the cluster's directory."""
    with Cgroup("blkio") as cgroup:
        for node in cluster.list_nodes().values():
            if node["role"] == "server":
                cgroup.add_process(node["pid"])
        cgroup.set_write_iops_limit(cluster.directory, round(write_iops))
        try:
            yield
        finally:
            cgroup.set_write_iops_limit(cluster.directory, 0)


@contextmanager
def limit_cpu_quota(cluster: Cluster, node: str, core_count: float,
                    period_seconds: float = CPU_QUOTA_PERIOD_SECONDS) -> Iterator[None]:
    with Cgroup("cpu") as cgroup:
        cgroup.set_cpu_limit(core_count, period_seconds)
        cgroup.add_process(cluster.list_nodes()[node]["pid"])
        yield


@contextmanager
def limit_each_node(role: str, limit_node: Callable[[Cluster, str, float], ContextManager[None]],
                    cluster: Cluster, limit: float) -> Iterator[None]:
    with ExitStack() as stack:
        for node in cluster.get_node_names(role):
            stack.enter_context(limit_node(cluster, node, limit))
        yield


@contextmanager
def limit_nothing(cluster: Cluster, limit: float) -> Iterator[None]:
    yield


@dataclass(frozen=True)
class LimitedResource:
    apply_limit: Callable[[Cluster, float], ContextManager[None]]
    default_limit: float
    unit: str
    peer_server_count: int = 1
    disks_per_server: int = 4


LIMITED_RESOURCES = {
    "disk": LimitedResource(limit_each_disk, 5000, "IOPS per disk"),
    "loop-device": LimitedResource(limit_shared_device, 15000, "write IOPS of all disks", 3, 6),
    "real-disk": LimitedResource(limit_nothing, 0, "(no limit)", 3, 6),
    "server-cpu": LimitedResource(partial(limit_each_node, "server", limit_cpu_quota), 0.4,
                                  "cores per server"),
    "host-cpu": LimitedResource(partial(limit_each_node, "host", limit_cpu_quota), 0.15, "cores per host"),
    "link": LimitedResource(partial(limit_each_node, "server", limit_link), 60 * MIB, "bytes/s per server"),
}
