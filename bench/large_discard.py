#!/usr/bin/python3
"""Discards a whole volume at once, beside verified load on the same disks."""

import argparse
import time
from pathlib import Path
from typing import Optional, Sequence

from harness import Load, connect_nbd
from harness.benchmark import Summary, create_argument_parser, start_benchmark_cluster
from harness.storage_systems import get_cluster_target
from harness.throughput import run_fio

EXTENT_SIZE = 256 << 10
BLOCK_SIZE = 4096
DISCARD_SIZE = 2 << 30


def parse_arguments(command_line: Optional[Sequence[str]] = None) -> argparse.Namespace:
    parser = create_argument_parser("large_discard", __doc__)
    parser.set_defaults(data_directory=Path("/dev/shm"))
    parser.add_argument("--volume-gib", type=int, default=500, help="takes a 32nd of this in space")
    parser.add_argument("--empty", action="store_true", help="allocates no extent instead of every one")
    parser.add_argument("--disk-delay", help="constant delay on every disk, such as 10ms")
    parser.add_argument("--rate", type=int, default=1000, help="requests per second of the other volume")
    return parser.parse_args(command_line)


def discard_volume(uri: str, volume_size: int) -> None:
    with connect_nbd(uri) as client:
        cookies = [client.aio_trim(min(DISCARD_SIZE, volume_size - offset), offset)
                   for offset in range(0, volume_size, DISCARD_SIZE)]
        for cookie in cookies:
            while not client.aio_command_completed(cookie):
                client.poll(-1)


def count_non_zero_samples(uri: str, volume_size: int) -> int:
    with connect_nbd(uri) as client:
        return sum(any(client.pread(BLOCK_SIZE, offset)) for offset in range(0, volume_size, 256 << 20))


def run_benchmark(arguments: argparse.Namespace) -> Summary:
    summary = Summary(f"Discard of {arguments.volume_gib} GiB with "
                      f"{'no' if arguments.empty else 'every'} extent allocated")
    volume_size = arguments.volume_gib << 30
    with start_benchmark_cluster(arguments, servers=2, disks_per_server=1) as cluster:
        uris = cluster.create_attached_volumes(2, str(volume_size))
        if not arguments.empty:
            run_fio(get_cluster_target(cluster, ["vol0"], volume_size), bs=BLOCK_SIZE, iodepth=128,
                    rw=f"write:{EXTENT_SIZE - BLOCK_SIZE}", number_ios=volume_size // EXTENT_SIZE)
        for server in cluster.get_node_names("server") if arguments.disk_delay else ():
            cluster.run("fault", "slow", server,
                        "--median", arguments.disk_delay, "--p99", arguments.disk_delay)
        with Load({"vol1": uris["vol1"]}, rate=arguments.rate) as load:
            load.wait_for_writes(2 * arguments.rate)  # The servers adapt to the disks' latency.
            start_time = time.monotonic()
            discard_volume(uris["vol0"], volume_size)
            summary.add_figure("discard, ms", 1000 * (time.monotonic() - start_time))
            load.wait_for_writes(4 * arguments.rate)  # Includes the next checkpoint.
            report = load.stop()
        summary.add_wait_requirement(report)
        summary.add_load_correctness(report)
        summary.add_requirement("ejections", len(cluster.list_ejections()))
        summary.add_requirement("blocks not zeroed", count_non_zero_samples(uris["vol0"], volume_size))
    return summary


if __name__ == "__main__":
    run_benchmark(parse_arguments()).print_and_exit()
