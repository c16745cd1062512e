#!/usr/bin/python3
"""Times imports, small, unaligned and degraded writes, reconciliation, a rebuild and a discard of 500 GiB."""

import argparse
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path
from typing import Iterator, Optional, Sequence

from harness import Cluster, connect_nbd, wait_until
from harness.benchmark import create_argument_parser
from harness.result_table import ResultTable
from harness.storage_systems import create_backing_files, create_cluster, get_cluster_target
from harness.throughput import Target, Workload, fill_volumes, measure_with_fio, run_fio

VOLUME = "volume"
VOLUME_SIZE = 500 << 30
COLUMN = "sidewinder"
ALIGNED_WRITES = Workload("randwrite", 4096, 128)
WRITE_CASES = {
    "4 KiB writes": ALIGNED_WRITES,
    "512 B writes": Workload("randwrite", 512, 128),
    "unaligned 4 KiB writes": Workload("randwrite", 4096, 128, {"blockalign": 512, "norandommap": True}),
}


def parse_arguments(command_line: Optional[Sequence[str]] = None) -> argparse.Namespace:
    parser = create_argument_parser("volume_operations", __doc__)
    parser.add_argument("--rounds", type=int, default=3, help="runs of each operation")
    parser.add_argument("--seconds", type=int, default=5, help="length of each run of writes")
    parser.add_argument("--data-mib", type=int, default=2048, help="data at the start of the volume")
    return parser.parse_args(command_line)


class Round:
    """Runs each operation once, on a new volume of `cluster`."""

    def __init__(self, arguments: argparse.Namespace, cluster: Cluster, table: ResultTable) -> None:
        self._arguments = arguments
        self._cluster = cluster
        self._table = table
        cluster.create_volume(VOLUME, str(VOLUME_SIZE), ["server0", "server1"])
        self._uri = cluster.attach_volume(VOLUME)
        cluster.wait_until_healthy()

    def _get_target(self) -> Target:
        return get_cluster_target(self._cluster, [VOLUME], self._arguments.data_mib << 20)

    @contextmanager
    def _record_duration(self, operation: str) -> Iterator[None]:
        start_time = time.monotonic()
        yield
        self._table.add_sample(f"{operation}, s", COLUMN, time.monotonic() - start_time)

    def _compare_with_image(self, image: str) -> None:
        """Raises CalledProcessError unless the volume holds `image`, followed by zeroes."""
        subprocess.run(["qemu-img", "compare", "-q", "-f", "raw", "-F", "raw", image, self._uri], check=True)

    def measure_imports(self, image_path: Path) -> None:
        for command in ("qemu-img convert -n -f raw -O raw", "nbdcopy"):
            with self._record_duration(f"import with {command.split()[0]}"):
                subprocess.run([*command.split(), str(image_path), self._uri], check=True)
            self._compare_with_image(str(image_path))

    def measure_rebuild(self, image_path: Path) -> None:
        with self._record_duration("rebuild"):
            self._cluster.run("volume", "move", VOLUME, "--from", "server1", "--to", "server2", "--wait")
        self._compare_with_image(str(image_path))

    def measure_writes(self, case: str, workload: Workload) -> None:
        measurement = measure_with_fio(self._get_target(), workload, self._arguments.seconds)
        self._table.add_sample(f"{case}, k IOPS", COLUMN, measurement.iops / 1000)

    def measure_reconciliation(self) -> None:
        """The random writes before the crash leave write intent on nearly all of the data."""
        run_fio(self._get_target(), rw="randwrite", bs="4k", iodepth=128, io_size="20%")
        self._cluster.run("cluster", "power-loss", "host0")
        with self._record_duration("host crash: reconciliation"):
            with self._record_duration("host crash: first read"):
                self._cluster.run("cluster", "start", "host0")
                with connect_nbd(self._uri, timeout=60) as client:
                    client.pread(4096, 0)
            self._cluster.wait_until_healthy()
            wait_until(lambda: not self._cluster.get_volume(VOLUME)["unreconciled_bytes"],
                       "the volume is reconciled", timeout=600)

    def measure_discard(self) -> None:
        with connect_nbd(self._uri) as client, self._record_duration("discard of 500 GiB"):
            for offset in range(0, VOLUME_SIZE, 2 << 30):
                client.trim(2 << 30, offset)
        self._compare_with_image("/dev/null")

    def measure_degraded_writes(self) -> None:
        self._cluster.run("cluster", "kill", "server0")
        self.measure_writes("degraded 4 KiB writes", ALIGNED_WRITES)
        with self._record_duration("resync after those writes"):
            self._cluster.run("cluster", "start", "server0")
            self._cluster.wait_until_healthy(timeout=600)


def run_benchmark(arguments: argparse.Namespace) -> ResultTable:
    table = ResultTable([COLUMN])
    data_size = arguments.data_mib << 20
    settings = [f"controller.overcommit_ratio={VOLUME_SIZE // data_size}", *arguments.set]
    with create_backing_files(arguments.data_directory, 2 * data_size, server_count=3) as files:
        image_path = files.directory / "image.raw"
        fill_volumes(Target([{"filename": image_path, "ioengine": "io_uring", "sync": "dsync"}], data_size))
        for _ in range(arguments.rounds):
            with create_cluster(files, "tls", settings) as cluster:
                current_round = Round(arguments, cluster, table)
                subprocess.run(["cat", image_path], stdout=subprocess.DEVNULL, check=True)  # Caches it.
                current_round.measure_imports(image_path)
                current_round.measure_rebuild(image_path)
                for case, workload in WRITE_CASES.items():
                    current_round.measure_writes(case, workload)
                current_round.measure_degraded_writes()
                current_round.measure_reconciliation()
                current_round.measure_discard()
    return table


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    run_benchmark(parsed_arguments).save_and_print(parsed_arguments.output_directory)
