#!/usr/bin/python3
"""CPU time per request and median latency of this build, alternately with other builds and the floor."""

import argparse
import tempfile
import time
from contextlib import ExitStack
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Mapping, Optional, Sequence

from harness import BUILD_DIRECTORY, SIDEWINDER_EXECUTABLE, Load, wait_until
from harness.benchmark import create_argument_parser
from harness.cpu_usage import read_cpu_seconds
from harness.result_table import ResultTable
from harness.storage_systems import (BackingFiles, check_no_ejection, create_backing_files, create_cluster,
                                     get_cluster_target, start_daemon)
from harness.throughput import Target


@dataclass(frozen=True)
class Topology:
    """Always has two servers."""

    host_count: int
    volume_count: int
    volume_mib: int
    disks_per_server: int
    disk_mib: int


ONE_VOLUME = Topology(1, 1, 256, 1, 2048)
ONE_HOST = Topology(1, 15, 16, 4, 512)
FULL_SERVER = Topology(27, 400, 2, 24, 128)
QUARTER_SERVER = Topology(7, 100, 4, 6, 512)
EIGHTH_SERVER = Topology(4, 50, 4, 3, 512)


def create_closed_loop(queue_depth: int, write_fraction: int, request_size: str = "4K") -> dict[str, object]:
    return {"closed_loop": True, "queue_depth": queue_depth, "write_fraction": write_fraction,
            "request_size": request_size, "hot_block_fraction": 0}


# The options are those of sidewinder-load. A server receives 0.825 requests per reference guest request.
CASES: dict[str, tuple[Topology, Mapping[str, object]]] = {
    "host-500": (ONE_HOST, {"rate": 500}),
    "host-5000": (ONE_HOST, {"rate": 5000}),
    "many-1": (ONE_HOST, create_closed_loop(1, 1)),
    "many-8": (ONE_HOST, create_closed_loop(8, 1)),
    "server-peak": (FULL_SERVER, {"rate": 13_333, "threads": 4}),
    "server-burst": (QUARTER_SERVER, {"rate": 33_333, "threads": 4}),
    "server-small-burst": (EIGHTH_SERVER, {"rate": 16_667, "threads": 2}),
    "read-1": (ONE_VOLUME, create_closed_loop(1, 0)),
    "read-128": (ONE_VOLUME, create_closed_loop(128, 0)),
    "write-1": (ONE_VOLUME, create_closed_loop(1, 1)),
    "write-128": (ONE_VOLUME, create_closed_loop(128, 1)),
    "write-large": (ONE_VOLUME, create_closed_loop(8, 1, "1M")),
}
INTERFACES = ["nbd", "vhost-user"]


def parse_arguments(command_line: Optional[Sequence[str]] = None) -> argparse.Namespace:
    parser = create_argument_parser("cpu_cost", __doc__)
    parser.add_argument("--compare", nargs=2, action="append", default=[], metavar=("NAME", "EXECUTABLE"),
                        help="another build's `sidewinder`; may be repeated")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES), help="workloads")
    parser.add_argument("--interfaces", nargs="+", choices=INTERFACES, default=INTERFACES,
                        help="guest protocols; the floor has only nbd")
    parser.add_argument("--floor-threads", type=int, default=2, help="per floor server; 0 omits the floor")
    parser.add_argument("--disk-mib", type=int, help="size of each disk; None is 128 to 2048, by case")
    parser.add_argument("--hosts", type=int, help="fewer hosts need fewer cores; None is 1 to 27, by case")
    parser.add_argument("--rounds", type=int, default=3, help="runs of each build and case")
    parser.add_argument("--seconds", type=float, default=4, help="length of a run, after its warm-up")
    parser.add_argument("--warm-up-seconds", type=float, default=1.5, help="unmeasured start of a run")
    return parser.parse_args(command_line)


def start_build(stack: ExitStack, executable: Path, topology: Topology, files: BackingFiles,
                settings: Sequence[str]) -> Target:
    cluster = stack.enter_context(create_cluster(files, "tls", settings, executable, topology.host_count))
    names = list(cluster.create_attached_volumes(topology.volume_count, f"{topology.volume_mib}M"))
    stack.callback(check_no_ejection, cluster)
    return get_cluster_target(cluster, names, topology.volume_mib << 20)


def start_floor(stack: ExitStack, directory: Path, topology: Topology, files: BackingFiles,
                thread_count: int) -> Target:
    command = [BUILD_DIRECTORY / "bin/sidewinder-floor", f"--volume-size={topology.volume_mib << 20}"]
    port_paths = [directory / f"server{index}.port" for index in range(len(files.paths_by_server))]
    server_pids = [start_daemon(stack, *command, "server", f"--threads={thread_count}", port_path, *paths)
                   for port_path, paths in zip(port_paths, files.paths_by_server)]
    wait_until(lambda: all(map(Path.exists, port_paths)), "the floor's servers listen")
    sockets = [directory / f"{index}.nbd" for index in range(topology.volume_count)]
    host_pids = [start_daemon(stack, *command, "host", directory,
                              *range(index, topology.volume_count, topology.host_count))
                 for index in range(topology.host_count)]
    wait_until(lambda: all(map(Path.exists, sockets)), "the floor's hosts listen")
    return Target([{"uri": f"nbd+unix:///?socket={path}"} for path in sockets], topology.volume_mib << 20,
                  {"host": host_pids, "server": server_pids})


def start_load(target: Target, interface: str, state_file: Path, **options: object) -> Load:
    addresses = [job["uri"] for job in target.fio_jobs] if interface == "nbd" else target.vhost_user_sockets
    return Load({f"vol{index}": str(address) for index, address in enumerate(addresses)}, interface=interface,
                state_file=state_file, working_set=target.volume_size, zero_fraction=0, **options)


def measure_load(load: Load, target: Target, arguments: argparse.Namespace,
                 checks_reads: bool) -> dict[str, float]:
    """Returns the figures by unit. CPU time is per guest request on hosts, per replica request on servers."""
    def start_phase(name: str, delay: float) -> tuple[float, ...]:
        time.sleep(delay)
        load.start_phase(name)
        return time.monotonic(), *(sum(map(read_cpu_seconds, target.pids_by_role[role]))
                                   for role in ("host", "server"))

    start_times = start_phase("measured", arguments.warm_up_seconds)
    end_times = start_phase("end", arguments.seconds)
    seconds, host_seconds, server_seconds = (end - start for start, end in zip(start_times, end_times))
    report = load.stop()
    if checks_reads:
        report.check(max_latency_ms=None)
    latency = report.get_latency("all", "measured")
    replica_request_count = latency["count"] + report.get_latency("write", "measured")["count"]
    return {"k IOPS": latency["count"] / seconds / 1000, "median us": 1000 * latency["p50_ms"],
            "k IOPS per core": latency["count"] / (host_seconds + server_seconds) / 1000,
            "host CPU us": 1e6 * host_seconds / latency["count"],
            "server CPU us": 1e6 * server_seconds / replica_request_count}


def measure_system(name: str, executable: Optional[Path], cases: Sequence[str], files: BackingFiles,
                   arguments: argparse.Namespace, table: ResultTable) -> None:
    """`cases` share a topology. Without `executable`, measures the floor, which does not order requests."""
    topology = CASES[cases[0]][0]
    topology = replace(topology, host_count=arguments.hosts or topology.host_count)
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=files.directory)))
        target = (start_build(stack, executable, topology, files, arguments.set) if executable
                  else start_floor(stack, directory, topology, files, arguments.floor_threads))
        state_file = directory / "load.state"
        with start_load(target, "nbd", state_file, rate=0, volume_skew=0, prefill=True) as load:
            load.stop()
        for case in cases:
            for interface in arguments.interfaces if executable else ["nbd"]:
                with start_load(target, interface, state_file, **CASES[case][1]) as load:
                    figures = measure_load(load, target, arguments, checks_reads=executable is not None)
                for unit, value in figures.items():
                    table.add_sample(f"{case}, {interface}, {unit}", name, value)


def run_benchmark(arguments: argparse.Namespace) -> ResultTable:
    executables: dict[str, Optional[Path]] = {name: Path(path).resolve() for name, path in arguments.compare}
    executables["current"] = SIDEWINDER_EXECUTABLE
    if arguments.floor_threads:
        executables["floor"] = None
    table = ResultTable(list(executables))
    for topology in dict.fromkeys(CASES[case][0] for case in arguments.cases):
        cases = [case for case in arguments.cases if CASES[case][0] == topology]
        with create_backing_files(arguments.data_directory, (arguments.disk_mib or topology.disk_mib) << 20,
                                  disks_per_server=topology.disks_per_server) as files:
            for name in list(executables) * arguments.rounds:
                measure_system(name, executables[name], cases, files, arguments, table)
    return table


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    run_benchmark(parsed_arguments).save_and_print(parsed_arguments.output_directory)
