"""The reference deployment of the scale benchmarks: one server's replicas, their peers and their hosts."""

import argparse
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Iterable, Iterator, Optional

from .benchmark import log_progress, start_benchmark_cluster
from .cluster import Cluster
from .load import Load
from .paths import SIDEWINDER_EXECUTABLE

SHARED_SERVER = "server0"  # Holds one replica of every volume.
REFERENCE_BURST_DELAYS = ("--median", "20ms", "--p99", "300ms", "--max", "900ms")


@dataclass(frozen=True)
class ReferenceScenario:
    cluster: Cluster
    load: Load
    volumes: dict[str, str]
    peer_servers: list[str]

    def freeze_shared_server(self, duration_seconds: float) -> None:
        """Returns at the start of the freeze."""
        log_progress(f"freezing {SHARED_SERVER}")
        self.cluster.run("fault", "freeze", SHARED_SERVER, "--duration", f"{duration_seconds}s")


def add_scenario_arguments(parser: argparse.ArgumentParser, has_fixed_load: bool = True) -> None:
    parser.add_argument("--volumes", type=int, default=400, help="number of volumes")
    parser.add_argument("--hosts", type=int, default=400, help="number of host processes")
    parser.add_argument("--peer-servers", type=int, default=4, help="servers that hold the second replicas")
    parser.add_argument("--disks-per-server", type=int, default=24, help="number of disks")
    parser.add_argument("--server-bandwidth", default="3G", help="bytes per second of each server")
    parser.add_argument("--load-threads", type=int, default=12, help="threads of the load generator")
    parser.add_argument("--interface", choices=("nbd", "vhost-user"), default="nbd",
                        help="front end that receives the load")
    parser.add_argument("--connections", type=int, default=16, help="NBD connections of the busiest volume")
    if has_fixed_load:
        parser.add_argument("--rate", type=float, default=13000,
                            help="requests per second at the normal peak")
        parser.add_argument("--working-set", default="8M", help="mean bytes per volume that requests touch")


def describe_scenario(arguments: argparse.Namespace) -> str:
    suffix = "" if arguments.interface == "nbd" else f" through {arguments.interface}"
    return f"{arguments.volumes} volumes on {arguments.hosts} hosts{suffix}, {arguments.rate:,.0f} IOPS"


def get_vhost_user_sockets(cluster: Cluster, names: Iterable[str]) -> dict[str, str]:
    """Returns the socket paths of the attached volumes `names`, in that order."""
    volumes = cluster.list_volumes()
    return {name: volumes[name]["attachment"]["vhost_user_socket_path"] for name in names}


@contextmanager
def start_reference_scenario(arguments: argparse.Namespace, executable: Path = SIDEWINDER_EXECUTABLE,
                             enable_partitions: bool = False, volume_size: Optional[str] = None,
                             **load_options: object) -> Iterator[ReferenceScenario]:
    peers = [f"server{index + 1}" for index in range(arguments.peer_servers)]
    arguments.set = [f"server.bandwidth={arguments.server_bandwidth}", *arguments.set]
    with start_benchmark_cluster(arguments, executable, servers=1 + len(peers), hosts=arguments.hosts,
                                 disks_per_server=arguments.disks_per_server, disk_size="8T",
                                 enable_partitions=enable_partitions) as cluster:
        volumes = cluster.create_attached_volumes(
            arguments.volumes, volume_size,
            get_servers=lambda index: (SHARED_SERVER, peers[index % len(peers)]))
        log_progress(f"attached {len(volumes)} volumes")
        addresses = volumes if arguments.interface == "nbd" else get_vhost_user_sockets(cluster, volumes)
        with Load(addresses, interface=arguments.interface, rate=arguments.rate, seed=arguments.seed,
                  threads=arguments.load_threads, working_set=arguments.working_set, prefill=True,
                  connections=arguments.connections, **load_options) as load:
            yield ReferenceScenario(cluster, load, volumes, peers)
