#!/usr/bin/python3
"""NBD tools list the extents of a fragmented volume, beside verified load on the same threads and disks."""

import argparse
import json
import subprocess
import time
from pathlib import Path
from typing import Optional, Sequence

from harness import Load, connect_nbd
from harness.benchmark import Summary, create_argument_parser, start_benchmark_cluster

BLOCK = b"\x01" * 4096
MAX_NEIGHBOUR_WAIT_MS = 300


def parse_arguments(command_line: Optional[Sequence[str]] = None) -> argparse.Namespace:
    parser = create_argument_parser("block_status", __doc__)
    parser.set_defaults(data_directory=Path("/dev/shm"))
    parser.add_argument("--volume-mib", type=int, default=2048, help="size of the fragmented volume")
    parser.add_argument("--extents", type=int, default=50000, help="evenly spaced blocks that hold data")
    return parser.parse_args(command_line)


def write_blocks(uri: str, image_file: Path, volume_size: int, block_count: int) -> None:
    """Writes the same blocks to the volume and to a new `image_file`."""
    stride = volume_size // len(BLOCK) // block_count * len(BLOCK)
    with connect_nbd(uri) as client, image_file.open("wb") as image:
        image.truncate(volume_size)
        for offset in range(0, block_count * stride, stride):
            client.pwrite(BLOCK, offset)
            image.seek(offset)
            image.write(BLOCK)


def run_tool(summary: Summary, load: Load, *command: str) -> str:
    load.start_phase(command[0])
    start_time = time.monotonic()
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, timeout=600).stdout
    summary.add_figure(f"{command[0]} {command[1]}, s", time.monotonic() - start_time)
    return output


def run_benchmark(arguments: argparse.Namespace) -> Summary:
    summary = Summary(f"Block status of {arguments.volume_mib:,} MiB with {arguments.extents:,} extents")
    volume_size = arguments.volume_mib << 20
    arguments.set = ["host.data_threads=1", *arguments.set]
    with start_benchmark_cluster(arguments, servers=2, disks_per_server=1) as cluster:
        uris = cluster.create_attached_volumes(2, str(volume_size))
        image_file = cluster.directory / "expected.img"
        write_blocks(uris["vol0"], image_file, volume_size, arguments.extents)
        with Load({"vol1": uris["vol1"]}, rate=500) as load:
            extents = json.loads(run_tool(summary, load, "nbdinfo", "--map", "--json", uris["vol0"]))
            run_tool(summary, load, "qemu-img", "compare", "-f", "raw", str(image_file), uris["vol0"])
            report = load.stop()
        summary.add_requirement("missing or extra extents with data",
                                abs(sum(extent["type"] == 0 for extent in extents) - arguments.extents))
        summary.add_wait_requirement(report)
        for tool in ("nbdinfo", "qemu-img"):
            summary.add_target(f"{tool}: the other volume's longest wait, ms",
                               report.get_latency("all", tool)["max_ms"], MAX_NEIGHBOUR_WAIT_MS)
        summary.add_load_correctness(report)
        summary.add_requirement("ejections", len(cluster.list_ejections()))
    return summary


if __name__ == "__main__":
    run_benchmark(parse_arguments()).print_and_exit()
