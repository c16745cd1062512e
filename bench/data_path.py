#!/usr/bin/python3
"""Throughput, latency and CPU cost of Sidewinder, alternately with the raw disk and with its peers."""

import argparse
from contextlib import ExitStack
from typing import Optional, Sequence

from harness.benchmark import create_argument_parser
from harness.result_table import ResultTable
from harness.storage_systems import (BackingFiles, check_no_ejection, create_backing_files, create_cluster,
                                     get_cluster_target, start_ceph, start_qemu_quorum)
from harness.throughput import (Measurement, Target, Workload, fill_volumes, measure_with_fio,
                                measure_with_vhost_driver, verify_random_writes)

SYSTEMS = ["raw", "nbd-tls", "nbd-plaintext", "vhost-tls", "vhost-plaintext", "ceph", "qemu"]
PEERS = {"ceph": start_ceph, "qemu": start_qemu_quorum}
CASES = {
    "first-write": Workload("randwrite", 4096, 128, fio_options={}),  # Each block once per pass.
    "read": Workload("randread", 4096, 128),
    "read-latency": Workload("randread", 4096, 1),
    "sequential-read": Workload("read", 1 << 20, 8),
    "sequential-write": Workload("write", 1 << 20, 8),
    "write-latency": Workload("randwrite", 4096, 1),
    "write": Workload("randwrite", 4096, 128),
}


def parse_arguments(command_line: Optional[Sequence[str]] = None) -> argparse.Namespace:
    parser = create_argument_parser("data_path", __doc__)
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS, help="what to measure")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES), help="workloads")
    parser.add_argument("--rounds", type=int, default=3, help="runs of each system and case")
    parser.add_argument("--seconds", type=int, default=5, help="length of a run, after its warm-up")
    parser.add_argument("--volume-mib", type=int, default=2048, help="a disk has twice this size")
    parser.add_argument("--volumes", type=int, default=1, help="also the number of disks per server")
    parser.add_argument("--connections", type=int, default=1, help="fio jobs per Sidewinder volume")
    arguments = parser.parse_args(command_line)
    if arguments.volumes != 1 and PEERS.keys() & arguments.systems:
        parser.error(f"--volumes={arguments.volumes} requires --systems without {' and '.join(PEERS)}")
    return arguments


def start_system(stack: ExitStack, system: str, files: BackingFiles, arguments: argparse.Namespace) -> Target:
    volume_size = arguments.volume_mib << 20
    if system == "raw":
        return files.get_raw_target(volume_size)
    if system in PEERS:
        return PEERS[system](stack, files, volume_size)
    cluster = stack.enter_context(create_cluster(files, system.partition("-")[2], arguments.set))
    stack.callback(cluster.save_logs, arguments.output_directory / "logs")
    names = list(cluster.create_attached_volumes(arguments.volumes, str(volume_size)))
    stack.callback(check_no_ejection, cluster)
    return get_cluster_target(cluster, names, volume_size, arguments.connections)


def compute_figures(system: str, case: str, measurement: Measurement) -> dict[str, float]:
    """Returns the figures by unit."""
    workload = CASES[case]
    # A guest write takes two writes of the raw disk.
    iops = measurement.iops / (2 if system == "raw" and workload.is_write() else 1)
    if workload.queue_depth == 1:
        return {"us": measurement.mean_latency_us}
    if case.startswith("sequential"):
        return {"MiB/s": iops * workload.request_size / (1 << 20)}
    figures = {"k IOPS": iops / 1000}
    if case != "first-write":
        figures["k/core"] = iops / 1000 / sum(measurement.cores_by_role.values())
        for role in ("host", "server"):
            if cores := measurement.cores_by_role.get(role):
                figures[f"k/{role} core"] = iops / 1000 / cores
    return figures


def measure_system(system: str, target: Target, arguments: argparse.Namespace, table: ResultTable) -> None:
    uses_vhost_user = system.startswith("vhost")
    measure = measure_with_vhost_driver if uses_vhost_user else measure_with_fio
    for case, workload in CASES.items():
        needs_fio = case == "first-write" or case.startswith("sequential")
        if case in arguments.cases and not (uses_vhost_user and needs_fio):
            measurement = measure(target, workload, arguments.seconds)
            for unit, value in compute_figures(system, case, measurement).items():
                table.add_sample(f"{case}, {unit}", system, value)
        if case == "first-write":
            fill_volumes(target)
    verify_random_writes(target)


def run_benchmark(arguments: argparse.Namespace) -> ResultTable:
    table = ResultTable(arguments.systems)
    with create_backing_files(arguments.data_directory, 2 * arguments.volume_mib << 20,
                              disks_per_server=arguments.volumes) as files:
        for system in arguments.systems * arguments.rounds:
            with ExitStack() as stack:
                measure_system(system, start_system(stack, system, files, arguments), arguments, table)
    return table


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    run_benchmark(parsed_arguments).save_and_print(parsed_arguments.output_directory)
