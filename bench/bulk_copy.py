#!/usr/bin/python3
"""Throughput of an import, and of a move without a background limit, alternately with the raw disk."""

import argparse
import json
import subprocess
import tempfile
import time
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Callable, Mapping, Optional, Sequence

from harness import SIDEWINDER_EXECUTABLE, Cluster, wait_until
from harness.benchmark import create_argument_parser
from harness.cpu_usage import read_cpu_seconds
from harness.result_table import ResultTable
from harness.storage_systems import BackingFiles, check_no_ejection, create_backing_files, create_cluster
from harness.throughput import Target, build_fio_command, fill_volumes

MIB = 1 << 20
# Each imports into the volume of its name.
IMPORT_COMMANDS = {"nbdcopy": ["nbdcopy"],
                   "qemu-img": ["qemu-img", "convert", "-n", "-f", "raw", "-O", "raw"]}
RAW_PATTERNS = {"import": ["write", "write"], "move": ["read", "write"]}
UNLIMITED_SETTINGS = ["server.disk_bandwidth=64G", "server.background_fraction=1"]


def parse_arguments(command_line: Optional[Sequence[str]] = None) -> argparse.Namespace:
    parser = create_argument_parser("bulk_copy", __doc__)
    parser.add_argument("--compare", nargs=2, action="append", default=[], metavar=("NAME", "EXECUTABLE"),
                        help="another build's `sidewinder`; may be repeated")
    parser.add_argument("--rounds", type=int, default=3, help="runs of each build")
    parser.add_argument("--data-mib", type=int, default=2048, help="size of the image and of the volume")
    parser.add_argument("--sparse", action="store_true",
                        help="use sparse disk files of 4.6 TB, and not fully written ones")
    return parser.parse_args(command_line)


def measure_raw_disk(files: BackingFiles, patterns: Sequence[str], arguments: argparse.Namespace) -> float:
    """Returns the MiB/s of one sequential pass per pattern, all at once and each in its own file."""
    jobs = [{"ioengine": "io_uring", "sync": "dsync", "rw": pattern, "fallocate": "truncate",
             "filename": path.with_suffix(".sparse") if arguments.sparse and pattern == "write" else path}
            for pattern, path in zip(patterns, files.list_paths())]
    command = build_fio_command(Target(jobs, arguments.data_mib * MIB), bs="1m", iodepth=8)
    result = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)["jobs"][0]
    for path in files.directory.glob("*.sparse"):
        path.unlink()
    return float(1000 * arguments.data_mib / max(1, *(result[pattern]["runtime"] for pattern in patterns)))


def read_cpu_seconds_by_role(cluster: Cluster) -> dict[str, float]:
    nodes = cluster.list_nodes().values()
    return {role: sum(read_cpu_seconds(node["pid"]) for node in nodes if node["role"] == role)
            for role in ("host", "server")}


def time_import(cluster: Cluster, volume: str, image_path: Path) -> float:
    uri = cluster.get_volume(volume)["nbd_uri"]
    start_time = time.monotonic()
    subprocess.run([*IMPORT_COMMANDS[volume], str(image_path), uri], check=True)
    return time.monotonic() - start_time


def time_move(cluster: Cluster, volume: str) -> float:
    """Returns the seconds from the controller's decision until the new replica is in sync."""
    def get_event_seconds(kind: str) -> float:
        events = cluster.run_json("events", "--kind", kind)
        return int(events[-1]["unix_microseconds"]) / 1e6 if events else 0

    cluster.run("volume", "move", volume, "--from", "server1", "--to", "server2", "--wait")
    wait_until(lambda: get_event_seconds("replica_rejoined") > 0, "the rejoin is logged")
    return get_event_seconds("replica_rejoined") - get_event_seconds("replica_move_started")


def start_cluster(stack: ExitStack, executable: Path, files: BackingFiles,
                  arguments: argparse.Namespace) -> Cluster:
    settings = [*UNLIMITED_SETTINGS, "controller.scrub_interval=0s", *arguments.set]
    cluster = stack.enter_context(
        Cluster(files.directory, executable, servers=3, disks_per_server=1, disk_size="4284G",
                set=["server.fault_injection=false", *settings])
        if arguments.sparse else create_cluster(files, "tls", settings, executable))
    stack.callback(check_no_ejection, cluster)
    for volume in IMPORT_COMMANDS:
        cluster.create_volume(volume, f"{arguments.data_mib}M", ["server0", "server1"])
        cluster.attach_volume(volume)
    cluster.wait_until_healthy()
    return cluster


def measure_build(name: str, cluster: Cluster, image_path: Path, raw_rates: Mapping[str, float],
                  table: ResultTable) -> None:
    size = image_path.stat().st_size

    def measure_case(case: str, volume: str, time_operation: Callable[[], float]) -> None:
        start_seconds = read_cpu_seconds_by_role(cluster)
        rate = size / MIB / time_operation()
        for role, seconds in read_cpu_seconds_by_role(cluster).items():
            table.add_sample(f"{case}, {role} CPU s per GiB", name,
                             (seconds - start_seconds[role]) / (size / (1 << 30)))
        table.add_sample(f"{case}, MiB/s", name, rate)
        table.add_sample(f"{case}, share of raw", name, rate / raw_rates[case.split()[0]])
        subprocess.run(["qemu-img", "compare", "-q", "-f", "raw", "-F", "raw", image_path,
                        cluster.get_volume(volume)["nbd_uri"]], check=True)

    for volume in IMPORT_COMMANDS:
        measure_case(f"import with {volume}", volume, partial(time_import, cluster, volume, image_path))
    measure_case("move", volume, partial(time_move, cluster, volume))


def run_benchmark(arguments: argparse.Namespace) -> ResultTable:
    executables = {name: Path(path).resolve() for name, path in arguments.compare}
    executables["current"] = SIDEWINDER_EXECUTABLE
    table = ResultTable(["raw", *executables])
    size = arguments.data_mib * MIB
    disk_size = size if arguments.sparse else size * 5 // 2 + 64 * MIB
    with ExitStack() as stack:
        files = stack.enter_context(create_backing_files(arguments.data_directory, disk_size, server_count=3))
        # On tmpfs, so that reading it takes no time of the disk.
        image_path = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")), "image.raw")
        fill_volumes(Target([{"filename": image_path, "direct": 0, "refill_buffers": True}], size))
        for name in list(executables) * arguments.rounds:
            raw_rates = {case: measure_raw_disk(files, patterns, arguments)
                         for case, patterns in RAW_PATTERNS.items()}
            for case, rate in raw_rates.items():
                table.add_sample(f"{case}, MiB/s", "raw", rate)
            with ExitStack() as cluster_stack:
                cluster = start_cluster(cluster_stack, executables[name], files, arguments)
                measure_build(name, cluster, image_path, raw_rates, table)
    return table


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    run_benchmark(parsed_arguments).save_and_print(parsed_arguments.output_directory)
