#!/usr/bin/python3
"""A server's disks keep completing some operations while others wait. No guest may wait over 2 s."""

import argparse
import time
from typing import Optional, Sequence

from harness.benchmark import Summary, create_argument_parser, log_progress
from harness.reference_scenario import (SHARED_SERVER, add_scenario_arguments, describe_scenario,
                                        start_reference_scenario)
from harness.timeline import save_timeline

FAULT_COMMANDS = {
    "trickle": ("limit", SHARED_SERVER, "--disk", "0", "--iops", "10"),
    "hang": ("hang", SHARED_SERVER, "--probability", "0.001"),
    "write-freeze": ("freeze", SHARED_SERVER, "--ops", "writes"),
    "read-freeze": ("freeze", SHARED_SERVER, "--ops", "reads"),
}


def parse_arguments(command_line: Optional[Sequence[str]] = None) -> argparse.Namespace:
    parser = create_argument_parser("partial_stall", __doc__)
    add_scenario_arguments(parser)
    parser.add_argument("--variants", nargs="+", choices=FAULT_COMMANDS, default=list(FAULT_COMMANDS),
                        help="run in order")
    parser.add_argument("--fault-seconds", type=float, default=20, help="length of each variant")
    return parser.parse_args(command_line)


def run_benchmark(arguments: argparse.Namespace) -> Summary:
    with start_reference_scenario(arguments) as scenario:
        cluster, load = scenario.cluster, scenario.load
        load.wait_for_writes(int(arguments.rate))
        for name in arguments.variants:
            log_progress(f"running {name}")
            load.start_phase(name)
            cluster.run("fault", *FAULT_COMMANDS[name])
            time.sleep(arguments.fault_seconds)
            cluster.run("fault", "clear", SHARED_SERVER)
            cluster.wait_until_healthy(timeout=600)
        load.drain_requests()
        load.read_back()
        report = load.stop()
        ejections = cluster.list_ejections()

    title = f"Partial stalls: {describe_scenario(arguments)}"
    save_timeline(report, title, arguments.output_directory)
    summary = Summary(title)
    summary.add_load_correctness(report)
    for name in arguments.variants:
        summary.add_wait_requirement(report, name)
    summary.add_figure("ejections", len(ejections))
    summary.add_requirement("ejections of good replicas",
                            sum(ejection["server"] != SHARED_SERVER for ejection in ejections))
    return summary


if __name__ == "__main__":
    run_benchmark(parse_arguments()).print_and_exit()
