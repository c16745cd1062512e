#!/usr/bin/python3
"""The fault-free capacity of many volumes whose disks share one device, alternately with other builds."""

import argparse
import copy
from pathlib import Path
from typing import Optional, Sequence

from harness import SIDEWINDER_EXECUTABLE
from harness.benchmark import create_argument_parser, log_progress
from harness.capacity import BacklogController
from harness.phase_meter import PhaseMeter
from harness.reference_scenario import add_scenario_arguments, start_reference_scenario
from harness.result_table import ResultTable


def parse_arguments(command_line: Optional[Sequence[str]] = None) -> argparse.Namespace:
    parser = create_argument_parser("device_capacity", __doc__)
    add_scenario_arguments(parser)
    # With 15 volumes per host, the hosts leave enough CPU time for the device to be the limit.
    parser.set_defaults(data_directory=Path("/var/tmp"), hosts=27, load_threads=4)
    parser.add_argument("--compare", nargs=2, action="append", default=[], metavar=("NAME", "EXECUTABLE"),
                        help="another build's `sidewinder`; may be repeated")
    parser.add_argument("--segment-size", default="2M", help="32K gives each segment a checksum page")
    parser.add_argument("--rounds", type=int, default=3, help="runs of each build")
    parser.add_argument("--seconds", type=float, default=20, help="length of a run, after its warm-up")
    parser.add_argument("--warm-up-seconds", type=float, default=5, help="the rate starts from --rate")
    return parser.parse_args(command_line)


def measure_build(executable: Path, arguments: argparse.Namespace) -> dict[str, float]:
    """Returns the figures by name."""
    with start_reference_scenario(arguments, executable, segment_size=arguments.segment_size) as scenario:
        meter = PhaseMeter(scenario.cluster, [scenario.load])
        controller = BacklogController(scenario.load, arguments.rate)
        controller.run(arguments.warm_up_seconds)
        meter.start_phase("capacity")
        controller.run(arguments.seconds)
        meter.start_phase("end")
        scenario.load.stop().check(max_latency_ms=None)
        ejection_count = len(scenario.cluster.list_ejections())
    usage = meter.phases["capacity"]
    figures = {"IOPS": usage.goodput_iops, "ejections": ejection_count,
               "daemon cores": sum(usage.get_per_second("process")[role] for role in ("host", "server"))}
    if operations := usage.get_per_request("operations"):
        log_progress(f"device operations per request: {usage.describe_operations()}")
        figures["device operations"] = sum(operations.values())
    return figures


def run_benchmark(arguments: argparse.Namespace) -> ResultTable:
    executables = {name: Path(path).resolve() for name, path in arguments.compare}
    executables["current"] = SIDEWINDER_EXECUTABLE
    table = ResultTable(list(executables))
    for round_index in range(arguments.rounds):
        for name, executable in executables.items():
            run_arguments = copy.copy(arguments)
            run_arguments.seed += round_index
            for figure_name, value in measure_build(executable, run_arguments).items():
                table.add_sample(figure_name, name, value)
    return table


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    run_benchmark(parsed_arguments).save_and_print(parsed_arguments.output_directory)
