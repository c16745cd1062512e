#!/usr/bin/python3
"""Measures the capacity C of one limited resource, and freezes, thaws and resyncs a server at shares of C."""

import argparse
import copy
import dataclasses
import json
import secrets
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Optional, Sequence

from harness import SIDEWINDER_EXECUTABLE
from harness.benchmark import Summary, create_argument_parser, log_progress
from harness.limited_resources import LIMITED_RESOURCES
from harness.loop_file_system import LoopFileSystem
from harness.reference_scenario import add_scenario_arguments, start_reference_scenario
from harness.saturation_report import add_result, save_plot
from harness.saturation_run import SaturationResult, SaturationRun, start_quiet_load

# Each segment has an extent of 2 MiB, and so a checksum page, of its own.
SEGMENT_SIZE = 32 << 10
CACHED_CHECKSUM_PAGE_COUNT = 8192  # Of a disk with under 1.3 TiB of data.
# Disk format 4 updates its checksum pages after about this many reference writes. Format 5 does so steadily.
WRITES_PER_CHECKSUM_PASS = 40_000


def parse_arguments(command_line: Optional[Sequence[str]] = None) -> argparse.Namespace:
    parser = create_argument_parser("saturation", __doc__)
    add_scenario_arguments(parser, has_fixed_load=False)
    parser.set_defaults(volumes=48, hosts=4, peer_servers=None, disks_per_server=None, server_bandwidth=None,
                        load_threads=2, connections=4, seed=secrets.randbelow(10**6))
    parser.add_argument("--resources", nargs="+", choices=LIMITED_RESOURCES, default=list(LIMITED_RESOURCES),
                        help="each has its own defaults for the options whose default is None")
    parser.add_argument("--limit", type=float, help="of the resource, in the unit that the summary names")
    parser.add_argument("--real-disk-directory", type=Path, default=Path("/var/tmp"),
                        help="replaces --data-directory for the resource real-disk")
    parser.add_argument("--executable", type=Path, default=SIDEWINDER_EXECUTABLE, help="program under test")
    parser.add_argument("--runs", type=int, default=1, help="of each resource, with consecutive seeds")
    parser.add_argument("--load-factors", type=float, nargs="+", default=[0.85, 2], help="shares of C")
    parser.add_argument("--metadata-factor", type=float, default=2,
                        help="checksum pages of the frozen server's disks, relative to their caches")
    parser.add_argument("--pass-count", type=float, default=2,
                        help="C is measured over this many format 4 passes of that server's mean disk")
    parser.add_argument("--max-capacity-seconds", type=float, default=120, help="bounds that measurement")
    parser.add_argument("--steady-seconds", type=float, default=10, help="of the other fault-free phases")
    parser.add_argument("--freeze-seconds", type=float, default=4, help="length of each freeze")
    parser.add_argument("--heal-timeout-seconds", type=float, default=120, help="of a resync or a drain")
    return parser.parse_args(command_line)


def build_run_arguments(common: argparse.Namespace, resource_name: str, run_index: int) -> argparse.Namespace:
    resource = LIMITED_RESOURCES[resource_name]
    arguments = copy.copy(common)
    arguments.seed += run_index
    arguments.output_directory /= f"{resource_name}-{run_index}"
    arguments.limit = common.limit or resource.default_limit
    arguments.peer_servers = common.peer_servers or resource.peer_server_count
    arguments.disks_per_server = common.disks_per_server or resource.disks_per_server
    arguments.server_bandwidth = common.server_bandwidth or (
        round(arguments.limit) if resource_name == "link" else f"{128 * arguments.disks_per_server}M")
    segment_count = common.metadata_factor * CACHED_CHECKSUM_PAGE_COUNT * arguments.disks_per_server
    arguments.working_set = round(segment_count / common.volumes) * SEGMENT_SIZE
    arguments.rate = 0
    if resource_name == "real-disk":
        arguments.data_directory = common.real_disk_directory
    return arguments


def run_resource(arguments: argparse.Namespace, resource_name: str) -> SaturationResult:
    with ExitStack() as stack:
        if resource_name == "loop-device":
            arguments.data_directory = stack.enter_context(LoopFileSystem(size="64G")).mount_point
        scenario = stack.enter_context(start_reference_scenario(
            arguments, arguments.executable, enable_partitions=resource_name == "link", volume_size="500G",
            segment_size=SEGMENT_SIZE))
        quiet_load = stack.enter_context(start_quiet_load(scenario, arguments.seed))
        apply_limit = partial(LIMITED_RESOURCES[resource_name].apply_limit, scenario.cluster, arguments.limit)
        run = SaturationRun(arguments, scenario, quiet_load, apply_limit)
        writes_per_pass = WRITES_PER_CHECKSUM_PASS * arguments.disks_per_server
        try:
            run.measure_capacities(arguments.pass_count * writes_per_pass)
            # A load below C must hold through the passes too, so it lasts as long as the measurement of C.
            for factor in arguments.load_factors:
                run.run_freeze_cycle(factor, arguments.steady_seconds if factor > 1 else run.capacity_seconds)
        except TimeoutError as error:
            log_progress(str(error))
            run.result.abort_reason = "the cluster did not recover without load"
        result = run.finish()
    return result


def run_benchmark(common: argparse.Namespace) -> Summary:
    summary = Summary(f"Saturation: {common.volumes} volumes on {common.hosts} hosts, {common.executable}")
    results: dict[str, list[SaturationResult]] = {}
    for run_index in range(common.runs):
        for name in common.resources:
            arguments = build_run_arguments(common, name, run_index)
            result = run_resource(arguments, name)
            results.setdefault(name, []).append(result)
            (arguments.output_directory / "report.json").write_text(json.dumps(dataclasses.asdict(result)))
            title = f"{name}: {arguments.limit:,.10g} {LIMITED_RESOURCES[name].unit}, seed {arguments.seed}"
            add_result(summary, title, result, common.heal_timeout_seconds)
    save_plot(results, common.output_directory / "saturation.png")
    return summary


if __name__ == "__main__":
    run_benchmark(parse_arguments()).print_and_exit()
