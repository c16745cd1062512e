#!/usr/bin/python3
"""Throughput and device work on prefilled volumes of 4.6 TB disks, alternately with the raw disk."""

import argparse
import itertools
import json
import subprocess
import tempfile
import time
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path
from typing import Mapping, Optional, Protocol, Sequence

from harness.benchmark import create_argument_parser, log_progress
from harness.cluster import Cluster
from harness.load import Load
from harness.paths import SIDEWINDER_EXECUTABLE
from harness.phase_meter import PhaseMeter
from harness.result_table import ResultTable
from harness.storage_systems import check_no_ejection, create_backing_files, start_ceph
from harness.throughput import Target, build_fio_command, fill_volumes, run_fio, verify_random_writes

KIB, MIB = 1 << 10, 1 << 20
# A `spread` volume has data only at the start of each stride. So it needs the checksum pages of a large
# volume, but little space.
SPREAD_SEGMENT_SIZE, SPREAD_STRIDE = 32 * KIB, 2 * MIB
FIO_REFERENCE_MIX: dict[str, object] = {"bssplit": "4k/58:8k/21:16k/13:32k/8",
                                        "random_distribution": "zoned:20/1:80/99"}

Figures = dict[str, float]


@dataclass(frozen=True)
class Case:
    layout: str  # "dense" or "spread".
    write_fraction: float
    request_size: int = 4 * KIB  # 0 is the reference mix.
    queue_depth: int = 128  # Over all volumes, but at least 1 for each.
    alignment: int = 0  # 0 is a block.
    is_sequential: bool = False
    rate: Optional[int] = None  # Selects an open loop.


CASES = {
    "cold-write": Case("spread", 1),
    "cold-read": Case("spread", 0),
    "cold-mix": Case("spread", 0.65, 0),
    "cold-mix-light": Case("spread", 0.65, 0, queue_depth=8192, rate=4600),
    "write": Case("dense", 1),
    "read": Case("dense", 0),
    "mix": Case("dense", 0.65, 0),
    "misaligned-write": Case("dense", 1, alignment=512),
    "write-depth-1": Case("dense", 1, queue_depth=1),
    "write-256k": Case("dense", 1, 256 * KIB, 32, alignment=256 * KIB),
    "write-1m": Case("dense", 1, MIB, 8, alignment=MIB),
    "write-1m-depth-1": Case("dense", 1, MIB, 1, alignment=MIB),
    "write-1m-sequential": Case("dense", 1, MIB, 8, is_sequential=True),
}


class System(Protocol):
    def measure_case(self, case: Case) -> Figures:
        """Returns figures by name, including IOPS: the guest requests per second."""


def parse_arguments(command_line: Optional[Sequence[str]] = None) -> argparse.Namespace:
    parser = create_argument_parser("full_volumes", __doc__)
    parser.add_argument("--executable", type=Path, default=SIDEWINDER_EXECUTABLE, help="`sidewinder` program")
    parser.add_argument("--compare", nargs=2, action="append", default=[], metavar=("NAME", "EXECUTABLE"),
                        help="also measure another build")
    parser.add_argument("--ceph", action="store_true", help="also measure Ceph, with one disk per server")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES), help="workloads")
    parser.add_argument("--rounds", type=int, default=3, help="runs of each system and case")
    parser.add_argument("--seconds", type=float, default=6, help="length of a run")
    parser.add_argument("--warm-up-seconds", type=float, default=1, help="load before each run")
    parser.add_argument("--raw-seconds", type=float, default=6, help="length of a run of the raw disk")
    parser.add_argument("--dense-mib", type=int, default=2048, help="total size of the fully written volumes")
    parser.add_argument("--spread-gib", type=int, default=160, help="total size of those with a 64th written")
    parser.add_argument("--disks-per-server", type=int, default=1, help="of each of the two servers")
    parser.add_argument("--volumes", type=int, help="of each layout; None is one per disk of a server")
    arguments = parser.parse_args(command_line)
    arguments.volumes = arguments.volumes or arguments.disks_per_server
    return arguments


def get_layout_sizes(arguments: argparse.Namespace) -> dict[str, int]:
    """Returns the total volume size of each layout that the selected cases use."""
    sizes = {"dense": arguments.dense_mib * MIB, "spread": arguments.spread_gib << 30}
    return {CASES[name].layout: sizes[CASES[name].layout] for name in arguments.cases}


def read_written_bytes(pids: Sequence[int]) -> int:
    """Returns the bytes sent to devices, which excludes tmpfs."""
    return sum(int(Path(f"/proc/{pid}/io").read_text().partition("\nwrite_bytes:")[2].split()[0])
               for pid in pids)


class SidewinderSystem:
    """A cluster with prefilled volumes. One state file per layout lets each run check all earlier writes."""

    def __init__(self, stack: ExitStack, name: str, executable: Path, arguments: argparse.Namespace) -> None:
        self._arguments = arguments
        self._seeds = itertools.count(1000 * arguments.seed)
        settings = ["server.fault_injection=false", "controller.scrub_interval=0s", *arguments.set]
        self._cluster = stack.enter_context(Cluster(
            arguments.data_directory, executable, servers=2, disks_per_server=arguments.disks_per_server,
            disk_size="4284G", set=settings))
        stack.callback(self._cluster.save_logs, arguments.output_directory / "logs" / name)
        self._state_directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="sw-")))
        self._uris: dict[str, dict[str, str]] = {}
        self._volume_sizes = {layout: max(1, size // arguments.volumes // SPREAD_STRIDE) * SPREAD_STRIDE
                              for layout, size in get_layout_sizes(arguments).items()}
        for layout, size in self._volume_sizes.items():
            log_progress(f"{name}: filling the {layout} volumes")
            names = [f"{layout}{index}" for index in range(arguments.volumes)]
            for volume_name in names:
                self._cluster.create_volume(volume_name, str(size))
            self._uris[layout] = {volume_name: self._cluster.attach_volume(volume_name)
                                  for volume_name in names}
            self._cluster.wait_until_healthy()
            with self._start_load(layout, rate=0, prefill=True) as load:
                if failures := load.stop().get_failure_counts():
                    raise RuntimeError(f"the prefill of layout={layout} failed: {failures}")

    def _start_load(self, layout: str, **options: object) -> Load:
        segment_size = SPREAD_SEGMENT_SIZE if layout == "spread" else SPREAD_STRIDE
        return Load(self._uris[layout], segment_size=segment_size, volume_skew=0, zero_fraction=0,
                    working_set=self._volume_sizes[layout] // SPREAD_STRIDE * segment_size,
                    state_file=self._state_directory / layout, seed=next(self._seeds), **options)

    def measure_case(self, case: Case) -> Figures:
        nodes = self._cluster.list_nodes().values()
        server_pids = [node["pid"] for node in nodes if node["role"] == "server"]
        with self._start_load(
                case.layout, closed_loop=case.rate is None, rate=case.rate, request_size=case.request_size,
                queue_depth=max(1, case.queue_depth // self._arguments.volumes), alignment=case.alignment,
                write_fraction=case.write_fraction, sequential=case.is_sequential,
                hot_block_fraction=0 if case.request_size else None) as load:
            meter = PhaseMeter(self._cluster, [load])
            # The warm-up leaves deferred work to the run, as the run leaves some behind.
            time.sleep(self._arguments.warm_up_seconds)
            meter.start_phase("run")
            written_bytes = -read_written_bytes(server_pids)
            time.sleep(self._arguments.seconds)
            meter.start_phase("end")
            written_bytes += read_written_bytes(server_pids)
            report = load.stop()
        report.check(max_latency_ms=None)
        check_no_ejection(self._cluster)
        usage = meter.phases["run"]
        latency = report.get_latency("write" if case.write_fraction else "read", "run")
        figures = {"IOPS": usage.goodput_iops, "p50 ms": latency["p50_ms"], "p99 ms": latency["p99_ms"],
                   "server us": 1e6 * usage.get_per_request("process")["server"],
                   "written KiB": written_bytes / KIB / usage.counters["load"]["requests"]}
        if operations := usage.get_per_request("operations"):
            log_progress(f"device operations per request: {usage.describe_operations()}")
            figures["device operations"] = sum(operations.values())
        return figures

    def check_contents(self) -> None:
        for layout in self._uris:
            with self._start_load(layout, rate=0) as load:
                load.read_back()
                load.stop().check(max_latency_ms=None)


def run_fio_case(target: Target, case: Case, write_fraction: float, **options: object) -> Figures:
    pattern: Mapping[str, object] = ({"rw": "write" if write_fraction else "read"} if case.is_sequential
                                     else {"rw": "randrw", "rwmixwrite": round(100 * write_fraction)})
    options.setdefault("blockalign", case.alignment or case.request_size or 4 * KIB)
    options.update({"bs": case.request_size} if case.request_size else FIO_REFERENCE_MIX)
    command = build_fio_command(target, time_based=True, norandommap=True, **pattern, **options)
    job = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)["jobs"][0]
    percentiles = job["write" if write_fraction else "read"]["clat_ns"]["percentile"]
    return {"IOPS": job["read"]["iops"] + job["write"]["iops"], "p50 ms": percentiles["50.000000"] / 1e6,
            "p99 ms": percentiles["99.000000"] / 1e6}


@dataclass(frozen=True)
class RawDisk:
    """Two written files. A guest's write takes one durable write to each, and its read takes one read."""

    target: Target
    arguments: argparse.Namespace

    def measure_case(self, case: Case) -> Figures:
        operation_count = 1 + case.write_fraction
        queue_depth = max(case.queue_depth, self.arguments.volumes)
        figures = run_fio_case(self.target, case, 2 * case.write_fraction / operation_count,
                               iodepth=max(1, round(queue_depth * operation_count / 2)),
                               runtime=f"{round(1000 * self.arguments.raw_seconds)}ms")
        return {"IOPS": figures["IOPS"] / operation_count}


@dataclass
class CephSystem:
    """One image per layout. fio checks only a sample of the data."""

    arguments: argparse.Namespace
    _targets: dict[str, Target] = field(default_factory=dict)

    def start(self, stack: ExitStack) -> None:
        sizes = get_layout_sizes(self.arguments)
        data_size = sizes.get("dense", 0) + sizes.get("spread", 0) // SPREAD_STRIDE * SPREAD_SEGMENT_SIZE
        files = stack.enter_context(
            create_backing_files(self.arguments.data_directory, data_size * 3 // 2 + 2048 * MIB))
        first_target = start_ceph(stack, files, 64 * MIB)
        verify_random_writes(first_target)
        for layout, size in sizes.items():
            log_progress(f"ceph: filling the {layout} volume")
            subprocess.run(["rbd", "create", layout, "--size", f"{size // MIB}M"], check=True)
            target = self._targets[layout] = Target([{**first_target.fio_jobs[0], "rbdname": layout}], size)
            if layout == "dense":
                fill_volumes(target)
            else:
                run_fio(target, rw=f"write:{SPREAD_STRIDE - SPREAD_SEGMENT_SIZE}", bs=SPREAD_SEGMENT_SIZE,
                        iodepth=32, io_size=size // SPREAD_STRIDE * SPREAD_SEGMENT_SIZE)

    def measure_case(self, case: Case) -> Figures:
        options = {"blockalign": SPREAD_STRIDE} if case.layout == "spread" else {}
        return run_fio_case(self._targets[case.layout], case, case.write_fraction, iodepth=case.queue_depth,
                            ramp_time=f"{round(1000 * self.arguments.warm_up_seconds)}ms",
                            runtime=f"{round(1000 * self.arguments.seconds)}ms", **options)


def measure_round(name: str, raw_disk: RawDisk, systems: Mapping[str, System], table: ResultTable) -> None:
    case = CASES[name]
    raw_iops = None if case.rate else raw_disk.measure_case(case)["IOPS"]
    if raw_iops:
        table.add_sample(f"{name}, IOPS", "raw", raw_iops)
    for system_name, system in systems.items():
        if case.rate and isinstance(system, CephSystem):
            continue  # fio counts latency from the submission, and not from the due time.
        figures = system.measure_case(case)
        if raw_iops:
            figures["share of raw"] = figures["IOPS"] / raw_iops
        for figure_name, value in figures.items():
            table.add_sample(f"{name}, {figure_name}", system_name, value)


def run_benchmark(arguments: argparse.Namespace) -> ResultTable:
    with ExitStack() as stack:
        files = stack.enter_context(create_backing_files(arguments.data_directory, arguments.dense_mib * MIB))
        raw_disk = RawDisk(files.get_raw_target(arguments.dense_mib * MIB), arguments)
        builds = {name: SidewinderSystem(stack, name, Path(executable).resolve(), arguments)
                  for name, executable in [("sidewinder", arguments.executable), *arguments.compare]}
        systems: dict[str, System] = dict(builds)
        if arguments.ceph:
            systems["ceph"] = ceph = CephSystem(arguments)
            ceph.start(stack)
        table = ResultTable(["raw", *systems])
        for name in arguments.cases:
            for _ in range(arguments.rounds):
                measure_round(name, raw_disk, systems, table)
                # The first system after the raw disk meets the write-back that it has left in the device.
                first_name = next(iter(systems))
                systems[first_name] = systems.pop(first_name)
        for build in builds.values():
            build.check_contents()
    return table


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    run_benchmark(parsed_arguments).save_and_print(parsed_arguments.output_directory)
