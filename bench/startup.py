#!/usr/bin/python3
"""Time and disk space to start a local cluster of 20 servers, and time to create and attach 500 GiB."""

import argparse
import time
from typing import Optional, Sequence

from harness import connect_nbd
from harness.benchmark import Summary, create_argument_parser, start_benchmark_cluster

VOLUME_SIZE = 500 << 30
SECTOR = b"s" * 512


def parse_arguments(command_line: Optional[Sequence[str]] = None) -> argparse.Namespace:
    return create_argument_parser("startup", __doc__).parse_args(command_line)


def is_last_sector_usable(uri: str) -> bool:
    offset = VOLUME_SIZE - len(SECTOR)
    with connect_nbd(uri) as client:
        initial_data = client.pread(len(SECTOR), offset)
        client.pwrite(SECTOR, offset)
        return bool(initial_data == bytes(len(SECTOR)) and client.pread(len(SECTOR), offset) == SECTOR)


def run_benchmark(arguments: argparse.Namespace) -> Summary:
    summary = Summary("Start-up: 20 servers, 10 volumes of 500 GiB")
    start_time = time.monotonic()
    with start_benchmark_cluster(arguments, servers=20) as cluster:
        summary.add_target("cluster up, s", time.monotonic() - start_time, 10)
        uris, durations = [], []
        for index in range(10):
            start_time = time.monotonic()
            cluster.create_volume(f"vol{index}", str(VOLUME_SIZE))
            uris.append(cluster.attach_volume(f"vol{index}"))
            durations.append(time.monotonic() - start_time)
        summary.add_target("slowest create and attach, ms", 1000 * max(durations), 1000)
        summary.add_requirement("volumes with a wrong last sector",
                                sum(not is_last_sector_usable(uri) for uri in uris))
        allocated_bytes = sum(path.stat().st_blocks * 512 for path in cluster.directory.glob("*/data/**/*"))
        summary.add_requirement("disk space, MiB", allocated_bytes >> 20, 1024)
    return summary


if __name__ == "__main__":
    run_benchmark(parse_arguments()).print_and_exit()
