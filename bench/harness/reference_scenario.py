"""The reference deployment of the scale benchmarks: one server's replicas, their peers and their hosts."""

import argparse
import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Iterator

from .benchmark import log_progress, start_benchmark_cluster
from .cluster import Cluster
from .load import Load
from .polling import wait_until

SHARED_SERVER = "server0"  # Holds one replica of every volume.
REFERENCE_BURST_DELAYS = ("--median", "20ms", "--p99", "300ms", "--max", "900ms")
BUSY_HOST_COUNT = 8  # The hosts of the busiest volumes, which keep their weight.
HOST_NICE_VALUE = 10  # A ninth of the default weight.
JOURNAL_BYTES_PER_REQUEST_RATE = 64_000  # A request adds 8 KB to a journal, which holds up to 8 s of them.


@dataclass(frozen=True)
class ReferenceScenario:
    cluster: Cluster
    load: Load
    volumes: dict[str, str]
    peer_servers: list[str]


def add_scenario_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--volumes", type=int, default=400, help="number of volumes")
    parser.add_argument("--hosts", type=int, default=400, help="number of host processes")
    parser.add_argument("--peer-servers", type=int, default=4, help="servers that hold the second replicas")
    parser.add_argument("--disks-per-server", type=int, default=24, help="number of disks")
    parser.add_argument("--server-bandwidth", default="3G", help="bytes per second of each server")
    parser.add_argument("--rate", type=float, default=13000, help="requests per second at the normal peak")
    parser.add_argument("--load-threads", type=int, default=12, help="threads of the load generator")
    parser.add_argument("--working-set", default="8M", help="mean bytes per volume that requests touch")


def describe_scenario(arguments: argparse.Namespace) -> str:
    return f"{arguments.volumes} volumes on {arguments.hosts} hosts, {arguments.rate:,.0f} IOPS"


def lower_host_weights(cluster: Cluster) -> None:
    """Keeps hundreds of hosts from starving the servers and the load generator on their shared machine.

    Linux shares CPU time equally between sessions ("The autogroup feature" in sched(7)), and each node has
    its own. All disk threads of a server would thus weigh as much as one nearly idle host.
    """
    def set_nice_value(path: Path) -> bool:
        with suppress(BlockingIOError):  # The kernel accepts ten changes a second from unprivileged users.
            return path.write_text(str(HOST_NICE_VALUE)) > 0
        return False

    hosts = [node for node in cluster.list_nodes().values() if node["role"] == "host"]
    for host in hosts[BUSY_HOST_COUNT:]:
        for path in Path(f"/proc/{host['pid']}").glob("autogroup"):
            wait_until(partial(set_nice_value, path), f"{path} is written")


def preallocate_journals(scenario: ReferenceScenario, burst_rate: float) -> None:
    """Allocates the part of each disk file that the journal uses at `burst_rate` requests a second.

    A device needs no allocation. On tmpfs it would take several cores in the first seconds of the burst.
    """
    def allocate_file(path: Path, byte_count: int) -> None:
        with path.open("r+b") as disk_file:
            os.posix_fallocate(disk_file.fileno(), 0, byte_count)

    with ThreadPoolExecutor(max_workers=4) as executor:
        for servers in ([SHARED_SERVER], scenario.peer_servers):
            paths = [path for server in servers
                     for path in (scenario.cluster.directory / server).glob("data/disk*.img")]
            byte_count = int(burst_rate * JOURNAL_BYTES_PER_REQUEST_RATE / len(paths))
            list(executor.map(allocate_file, paths, [byte_count] * len(paths)))


def prepare_burst(scenario: ReferenceScenario, arguments: argparse.Namespace) -> None:
    preallocate_journals(scenario, arguments.rate * arguments.burst_factor)
    lower_host_weights(scenario.cluster)


@contextmanager
def start_reference_scenario(arguments: argparse.Namespace,
                             **load_options: object) -> Iterator[ReferenceScenario]:
    peers = [f"server{index + 1}" for index in range(arguments.peer_servers)]
    arguments.set = [f"server.bandwidth={arguments.server_bandwidth}", *arguments.set]
    with start_benchmark_cluster(arguments, servers=1 + len(peers), hosts=arguments.hosts,
                                 disks_per_server=arguments.disks_per_server, disk_size="8T") as cluster:
        volumes = cluster.create_attached_volumes(
            arguments.volumes, get_servers=lambda index: (SHARED_SERVER, peers[index % len(peers)]))
        log_progress(f"attached {len(volumes)} volumes")
        with Load(volumes, rate=arguments.rate, seed=arguments.seed, threads=arguments.load_threads,
                  working_set=arguments.working_set, prefill=True, connections=16, **load_options) as load:
            yield ReferenceScenario(cluster, load, volumes, peers)
