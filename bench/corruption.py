#!/usr/bin/python3
"""Flips stored bits under verified load, with freezes, resyncs and moves. No guest may notice."""

import argparse
import os
import random
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Optional, Sequence

from harness import Cluster, Load
from harness.benchmark import Summary, create_argument_parser, log_progress, start_benchmark_cluster

SERVER_COUNT = 3
BLOCK_SIZE = 4096
DISK_SIZE = "64G"
METADATA_SIZE = 1 << 30  # Between the used part of the journal and the extents.


def parse_arguments(command_line: Optional[Sequence[str]] = None) -> argparse.Namespace:
    parser = create_argument_parser("corruption", __doc__)
    parser.add_argument("--corruptions", type=int, default=10000, help="bits to flip, each in its own block")
    parser.add_argument("--rounds", type=int, default=10, help="each damages one server, then repairs it")
    parser.add_argument("--volumes", type=int, default=6, help="number of volumes")
    parser.add_argument("--volume-size", default="64M", help="each is filled with data")
    parser.add_argument("--rate", type=float, default=1000, help="requests per second")
    return parser.parse_args(command_line)


def find_data_blocks(image_path: Path) -> list[int]:
    """Returns the offsets of the blocks in extents that start with a sector of the load generator."""
    offsets: list[int] = []
    with open(image_path, "rb", buffering=0) as image:
        end = METADATA_SIZE
        while True:
            try:
                start = image.seek(end, os.SEEK_DATA)
            except OSError:
                return offsets
            end = image.seek(start, os.SEEK_HOLE)
            for offset in range(start, end, BLOCK_SIZE):
                checksum, first_word = struct.unpack("<24xQQ", os.pread(image.fileno(), 40, offset))
                if checksum and first_word == 2 * checksum % 2**64:
                    offsets.append(offset)


def flip_bits(cluster: Cluster, server: str, count: int, generator: random.Random) -> None:
    blocks = generator.sample(find_data_blocks(cluster.directory / server / "data" / "disk0.img"), count)
    cluster.run("fault", "flip", server,
                *(f"--offset={block + generator.randrange(BLOCK_SIZE)}" for block in blocks))


def move_intact_replica(cluster: Cluster, damaged_server: str) -> None:
    """Moves the replica beside a damaged one, which deletes the only intact copy of some sectors."""
    for name in cluster.list_volumes():
        servers = set(cluster.get_replica_states(name))
        if damaged_server in servers:
            cluster.run("volume", "move", name, "--from", min(servers - {damaged_server}), "--wait")
            return


def scrub_volumes(cluster: Cluster) -> list[Any]:
    """Raises CommandError if a sector is unreadable or the replicas differ."""
    with ThreadPoolExecutor() as executor:
        scrubs = [executor.submit(cluster.run_json, "volume", "scrub", name)
                  for name in cluster.list_volumes()]
    return [scrub.result() for scrub in scrubs]


def run_benchmark(arguments: argparse.Namespace) -> Summary:
    generator = random.Random(arguments.seed)
    round_corruption_count = -(-arguments.corruptions // arguments.rounds)
    with start_benchmark_cluster(arguments, servers=SERVER_COUNT, disks_per_server=1,
                                 disk_size=DISK_SIZE) as cluster:
        volumes = cluster.create_attached_volumes(arguments.volumes, arguments.volume_size)
        with Load(volumes, rate=arguments.rate, seed=arguments.seed, prefill=True, write_fraction=0.1,
                  zero_fraction=0, working_set=arguments.volume_size) as load:
            load.wait_for_writes(int(arguments.rate / 2))
            for round_index in range(arguments.rounds):
                server = generator.choice(sorted(cluster.get_replica_states(generator.choice(list(volumes)))))
                log_progress(f"round {round_index}: damaging {server}")
                flip_bits(cluster, server, round_corruption_count, generator)
                # Ejecting the other replica would leave the damaged sectors without an in-sync copy.
                cluster.run("fault", "freeze", server, "--duration", "2s")
                time.sleep(2)
                move_intact_replica(cluster, server)
                cluster.wait_until_healthy(timeout=600)
                scrub_volumes(cluster)
            load.drain_requests()
            remaining_bytes = sum(scrub["repaired_bytes"] for scrub in scrub_volumes(cluster))
            load.read_back()
            report = load.stop()
        metrics = cluster.sum_metrics("host")
        ejections = cluster.list_ejections()

    summary = Summary("Corruption at rest")
    summary.add_figure("bits flipped", round_corruption_count * arguments.rounds)
    repaired_bytes = sum(value for name, value in metrics.items() if "repaired_bytes" in name)
    summary.add_minimum_requirement("sectors repaired (writes replaced the others)",
                                    int(repaired_bytes) // 512, arguments.corruptions // 4)
    summary.add_requirement("bytes still damaged", remaining_bytes)
    summary.add_figure("ejections", len(ejections))
    summary.add_load_correctness(report)
    summary.add_wait_requirement(report)
    return summary


if __name__ == "__main__":
    run_benchmark(parse_arguments()).print_and_exit()
