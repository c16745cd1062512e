#!/usr/bin/python3
"""Times each operation on small and large inputs, through the command line, gRPC and the NBD tools."""

import argparse
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Iterator, Optional, Sequence

from harness import Cluster, connect_nbd
from harness.benchmark import create_argument_parser, start_benchmark_cluster
from harness.control_interfaces import CommandLineInterface, GrpcInterface
from harness.result_table import ResultTable

SECTOR_SIZE = 512
MIB = 1 << 20
GIB = 1 << 30
INTERFACES = {"cli": CommandLineInterface, "grpc": GrpcInterface}


@dataclass(frozen=True)
class Input:
    volume_size: int
    write_count: int  # Scattered writes of 0.5 to 20 KiB.
    snapshot_count: int = 0
    other_volume_count: int = 0


INPUTS = {
    "1M": Input(MIB, 20),
    "fragmented": Input(37 * GIB + 3 * 4096, 10000),
    "8T": Input(8190 * GIB, 500),
    "200-snapshots": Input(5 * GIB + 7 * 4096, 2000, snapshot_count=200),
    "3000-volumes": Input(11 * GIB, 100, other_volume_count=3000),
}


def parse_arguments(command_line: Optional[Sequence[str]] = None) -> argparse.Namespace:
    parser = create_argument_parser("interface_times", __doc__)
    parser.set_defaults(data_directory=Path("/dev/shm"))
    parser.add_argument("--rounds", type=int, default=3, help="runs of each operation and interface")
    parser.add_argument("--inputs", nargs="+", choices=INPUTS, default=list(INPUTS), help="the columns")
    parser.add_argument("--interfaces", nargs="+", choices=INTERFACES, default=list(INTERFACES),
                        help="grpc needs python3-grpcio and python3-protobuf")
    return parser.parse_args(command_line)


class Round:
    """Runs each operation once that `interface` has, and checks the data after each that copies any."""

    def __init__(self, cluster: Cluster, interface: Any, input_name: str, table: ResultTable,
                 seed: int) -> None:
        self._cluster = cluster
        self._interface = interface
        self._input = INPUTS[input_name]
        self._column = input_name
        self._table = table
        self._random = random.Random(seed)
        self._sectors: dict[int, bytes] = {}  # The expected data, by offset.
        self._ranges: list[range] = []

    @contextmanager
    def _record_duration(self, row: str) -> Iterator[None]:
        start_time = time.monotonic()
        yield
        self._table.add_sample(f"{row}, ms", self._column, 1000 * (time.monotonic() - start_time))

    def _time_operation(self, operation: str, *arguments: object, note: str = "") -> None:
        with self._record_duration(f"{operation}{note}, {self._interface.name}"):
            getattr(self._interface, operation)(*arguments)

    def _time_tool(self, row: str, *command: object) -> None:
        with self._record_duration(f"{row}, NBD"):
            subprocess.run(list(map(str, command)), stdout=subprocess.PIPE, check=True, timeout=600)

    def _get_uri(self, volume: str) -> str:
        return str(self._cluster.get_volume(volume)["nbd_uri"])

    def _write_data(self, write_count: int) -> None:
        with connect_nbd(self._get_uri("volume")) as client:
            for _ in range(write_count):
                data = self._random.randbytes(SECTOR_SIZE * self._random.randint(1, 40))
                offset = self._random.randrange(0, self._input.volume_size - len(data), SECTOR_SIZE)
                client.pwrite(data, offset)
                self._ranges.append(range(offset, offset + len(data), SECTOR_SIZE))
                for position in self._ranges[-1]:
                    self._sectors[position] = data[position - offset:][:SECTOR_SIZE]

    def _check_data(self, volume: str) -> None:
        with connect_nbd(self._get_uri(volume)) as client:
            for offsets in self._ranges:
                expected = b"".join(self._sectors.get(offset, bytes(SECTOR_SIZE)) for offset in offsets)
                if client.pread(len(expected), offsets.start) != expected:
                    raise AssertionError(f"volume={volume} has wrong data at offset={offsets.start}")

    def _create_volume(self) -> None:
        self._time_operation("create_volume", "volume", self._input.volume_size)
        self._time_operation("attach_volume", "volume")
        for index in range(self._input.snapshot_count):
            self._write_data(self._input.write_count // self._input.snapshot_count)
            self._interface.create_snapshot("volume", f"old{index}")
        self._write_data(0 if self._input.snapshot_count else self._input.write_count)
        for operation in ("list_volumes", "get_status", "list_snapshots"):
            self._time_operation(operation)

    def _back_up_and_restore(self) -> None:
        def get_export() -> Any:
            return self._cluster.run_json("snapshot", "show", "volume@second")["exports"][0]

        full_path, incremental_path = (self._cluster.directory / name for name in ("full", "incremental"))
        convert = ("qemu-img", "convert", "-f", "raw", "-O", "qcow2")
        self._time_tool("block status", "nbdinfo", "--map", self._get_uri("volume"))
        self._time_operation("create_snapshot", "volume", "first")
        self._time_tool("copy of the volume", *convert, self._get_uri("volume"), full_path)
        uri = self._cluster.run_json("snapshot", "export", "volume@first", "--host", "host0")["nbd_uri"]
        self._time_tool("full backup", *convert, uri, full_path)
        self._interface.unexport_snapshot("volume", "first")
        self._write_data(self._input.write_count // 10)
        self._interface.create_snapshot("volume", "second")
        self._time_operation("export_snapshot", "volume", "second", "first")
        self._time_tool("incremental backup", *convert, "-B", full_path, "-F", "qcow2",
                        get_export()["changes_nbd_uri"], incremental_path)
        self._time_operation("unexport_snapshot", "volume", "second")
        self._interface.create_volume("restored", self._input.volume_size)
        self._interface.attach_volume("restored")
        self._time_tool("import", "qemu-img", "convert", "-n", "--target-is-zero", "-f", "qcow2", "-O", "raw",
                        incremental_path, self._get_uri("restored"))
        self._check_data("restored")
        self._time_operation("create_snapshot_group", ["volume", "restored"], "group")

    def _clone_and_revert(self) -> None:
        self._time_operation("clone_snapshot", "volume", "second", "clone")
        self._time_operation("clone_volume", "volume", "copy")
        self._time_operation("attach_volume", "clone", note=" of a clone")
        self._check_data("clone")
        with connect_nbd(self._get_uri("clone")) as client, self._record_duration("discard of all, NBD"):
            for offset in range(0, self._input.volume_size, 2 * GIB):
                client.trim(min(2 * GIB, self._input.volume_size - offset), offset)
        sectors = dict(self._sectors)
        self._write_data(self._input.write_count // 10)
        self._time_operation("detach_volume", "volume")
        self._time_operation("revert_volume", "volume", "second")
        self._sectors = sectors
        self._interface.attach_volume("volume")
        self._check_data("volume")

    def _change_layout(self) -> None:
        self._time_operation("resize_volume", "volume", self._input.volume_size + 777 * MIB)
        self._time_operation("move_replica", "volume", min(self._cluster.get_replica_states("volume")))
        self._time_operation("set_replica_count", "volume", 3, note=" to 3")
        self._time_operation("set_replica_count", "volume", 2, note=" to 2")
        self._check_data("volume")

    def run_operations(self) -> None:
        self._create_volume()
        self._back_up_and_restore()
        self._clone_and_revert()
        self._change_layout()
        self._time_operation("delete_snapshot", "volume", "first")
        for volume in ("volume", "restored", "clone"):
            self._interface.detach_volume(volume)
        self._time_operation("delete_volume", "volume")
        for volume in ("restored", "clone", "copy"):
            self._interface.delete_volume(volume)


def create_other_volumes(interface: Any, volume_count: int) -> None:
    """Attaches every tenth."""
    def create_volume(index: int) -> None:
        interface.create_volume(f"other{index}", (1 + index % 97) * GIB)
        if index % 10 == 0:
            interface.attach_volume(f"other{index}")

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(create_volume, range(volume_count)))


def run_benchmark(arguments: argparse.Namespace) -> ResultTable:
    table = ResultTable(arguments.inputs)
    for input_name in arguments.inputs:
        with start_benchmark_cluster(arguments, servers=4, disks_per_server=2) as cluster:
            interfaces = [INTERFACES[name](cluster) for name in arguments.interfaces]
            create_other_volumes(interfaces[-1], INPUTS[input_name].other_volume_count)
            for index, interface in enumerate(arguments.rounds * interfaces):
                Round(cluster, interface, input_name, table, 1000 * arguments.seed + index).run_operations()
    table.samples = dict(sorted(table.samples.items()))
    return table


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    run_benchmark(parsed_arguments).save_and_print(parsed_arguments.output_directory)
