#!/usr/bin/python3
"""A server whose replicas are fully allocated receives SIGKILL under load, and starts again.

The disks are sparse files: the extent tables and the journals are real, and only the working set holds data.
The other server dies at the same time and stays down, so the restarted one answers every read.
"""

import argparse
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Optional, Sequence

from harness import BUILD_DIRECTORY, Cluster, Load
from harness.benchmark import Summary, create_argument_parser, log_progress, start_benchmark_cluster
from harness.cluster import get_volume_size_gib
from harness.cpu_usage import read_peak_resident_bytes, read_resident_bytes
from harness.metrics import scrape_metrics
from harness.reference_scenario import REFERENCE_BURST_DELAYS
from harness.timeline import save_timeline

SERVER = "server0"
PEER_SERVER = "server1"
DISK_SIZE = "4880G"  # About the largest disk with extents of 1 MiB, so it has the largest extent table.


def parse_arguments(command_line: Optional[Sequence[str]] = None) -> argparse.Namespace:
    parser = create_argument_parser("server_restart", __doc__)
    parser.add_argument("--volumes", type=int, default=400, help="volume count; sizes are 50 to 500 GiB")
    parser.add_argument("--hosts", type=int, default=400, help="host count")
    parser.add_argument("--disks", type=int, default=24, help="disk count of each server")
    parser.add_argument("--rate", type=float, default=13_000, help="requests per second before the kill")
    parser.add_argument("--load-seconds", type=float, default=3, help="load before each kill")
    parser.add_argument("--load-threads", type=int, help="threads of the load generator")
    parser.add_argument("--working-set", default="1M", help="mean bytes per volume that requests touch")
    parser.add_argument("--slow-disks", action="store_true",
                        help="the reference tails delay checkpoints until the kill, so the journals grow")
    parser.add_argument("--full-logs", action="store_true",
                        help="first fill the checksum logs: a core-minute and 0.5 GiB per disk")
    parser.add_argument("--rounds", type=int, default=3, help="restart count")
    return parser.parse_args(command_line)


def create_volumes(cluster: Cluster, volume_count: int) -> None:
    """Largest first, which fills the disks evenly."""
    for index in sorted(range(volume_count), key=get_volume_size_gib, reverse=True):
        cluster.create_volume(f"vol{index}", f"{get_volume_size_gib(index)}G")


def allocate_replicas(cluster: Cluster, disk_count: int, fills_logs: bool) -> int:
    """Returns the bytes allocated on SERVER."""
    volumes = cluster.list_volumes().values()

    def allocate_disk(disk_index: int) -> None:
        options = [f"--replica={replica['replica_id']}={volume['size_bytes']}"
                   for volume in volumes for replica in volume["replicas"]
                   if (replica["server"], replica["disk"]) == (SERVER, disk_index)]
        options += ["--full-log"] if fills_logs else []
        subprocess.run([BUILD_DIRECTORY / "bin/sidewinder-store-benchmark", "allocate", *options,
                        "--directory", data_directory, "--disk", f"disk{disk_index}.img"], check=True)

    data_directory = Path(cluster.list_nodes()[SERVER]["data_directory"])
    cluster.run("cluster", "stop", SERVER)
    with ThreadPoolExecutor(max_workers=len(os.sched_getaffinity(0))) as executor:
        list(executor.map(allocate_disk, range(disk_count)))
    cluster.run("cluster", "start", SERVER)
    cluster.wait_until_healthy()
    return sum(volume["size_bytes"] for volume in volumes)


def attach_volumes(cluster: Cluster, volume_count: int, host_count: int) -> dict[str, str]:
    def attach(index: int) -> tuple[str, str]:
        return f"vol{index}", cluster.attach_volume(f"vol{index}", f"host{index % host_count}")

    with ThreadPoolExecutor(max_workers=8) as executor:
        return dict(executor.map(attach, range(volume_count)))


def kill_servers_under_load(cluster: Cluster, load: Load, arguments: argparse.Namespace) -> int:
    """Returns the most memory that SERVER has had since its start."""
    cluster.wait_until_healthy()
    log_progress("the volumes are healthy")
    if arguments.slow_disks:
        cluster.run("fault", "slow", SERVER, *REFERENCE_BURST_DELAYS)
    load.set_rate(arguments.rate)
    time.sleep(arguments.load_seconds)
    peak_bytes = read_peak_resident_bytes(cluster.list_nodes()[SERVER]["pid"])
    cluster.run("cluster", "kill", PEER_SERVER, SERVER)
    load.set_rate(0)
    log_progress(f"killed the servers with outstanding_count={load.get_status()['outstanding_count']}")
    return peak_bytes


def measure_restart(cluster: Cluster, load: Load) -> float:
    """Returns the seconds from the start command until every range ever written has been read and checked."""
    start_time = time.monotonic()
    cluster.run("cluster", "start", SERVER)
    load.read_back()
    return time.monotonic() - start_time


def read_metadata_bytes(cluster: Cluster) -> float:
    """Returns SERVER's metadata traffic since its start: mostly its extent tables and the journal replay."""
    metrics = scrape_metrics(cluster.list_nodes()[SERVER]["metrics_address"])
    return sum(value for series, value in metrics.items() if 'class="metadata"' in series)


def run_benchmark(arguments: argparse.Namespace) -> Summary:
    title = ("Restart of a server with {disks} disks and {volumes} fully allocated replicas"
             .format(**vars(arguments)))
    summary = Summary(title)
    with start_benchmark_cluster(arguments, servers=2, hosts=arguments.hosts, disk_size=DISK_SIZE,
                                 disks_per_server=arguments.disks) as cluster:
        create_volumes(cluster, arguments.volumes)
        volume_bytes = allocate_replicas(cluster, arguments.disks, arguments.full_logs)
        volumes = attach_volumes(cluster, arguments.volumes, arguments.hosts)
        with Load(volumes, rate=0, seed=arguments.seed, working_set=arguments.working_set, prefill=True,
                  zero_fraction=0, threads=arguments.load_threads) as load:
            for index in range(1, arguments.rounds + 1):
                log_progress(f"restart {index}")
                load.start_phase(f"restart-{index}")
                peak_bytes = kill_servers_under_load(cluster, load, arguments)
                summary.add_target(f"before restart {index}: peak memory, MB per TB",
                                   1e6 * peak_bytes / volume_bytes, 100)
                seconds = measure_restart(cluster, load)
                resident_bytes = read_resident_bytes(cluster.list_nodes()[SERVER]["pid"])
                summary.add_target(f"restart {index}: until all replicas are read, s", seconds, 10)
                summary.add_figure(f"restart {index}: metadata read and written, MiB",
                                   read_metadata_bytes(cluster) / 2**20)
                summary.add_figure(f"restart {index}: server memory, MiB per TB",
                                   resident_bytes / 2**20 / (volume_bytes / 1e12),
                                   f"{resident_bytes / 2**20:,.0f} MiB in all")
                cluster.run("cluster", "start", PEER_SERVER)
            report = load.stop()
        allocated_bytes = cluster.list_servers()[SERVER]["allocated_bytes"]
    save_timeline(report, title, arguments.output_directory)
    summary.add_figure("allocated, TB", allocated_bytes / 1e12)
    summary.add_requirement("bytes of the replicas not allocated", volume_bytes - allocated_bytes)
    summary.add_figure("read back per restart, MiB",
                       report.document["read_back_bytes"] / 2**20 / arguments.rounds)
    summary.add_load_correctness(report)
    return summary


if __name__ == "__main__":
    run_benchmark(parse_arguments()).print_and_exit()
