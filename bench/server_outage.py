#!/usr/bin/python3
"""One of three servers is frozen, paused, killed or returns EIO under 50 volumes on 10 hosts."""

import argparse
import time
from typing import Optional, Sequence

from harness import Load, read_back
from harness.benchmark import Summary, create_argument_parser, log_progress, start_benchmark_cluster
from harness.timeline import save_timeline

# The commands that start and end each outage of server0.
OUTAGES = {
    "freeze": ("fault freeze", "fault clear"),
    "pause": ("cluster pause", "cluster resume"),
    "kill": ("cluster kill", "cluster start"),
    "eio": ("fault fail", "fault clear"),
}
SERVER_PAIRS = [("server0", "server1"), ("server2", "server0")] * 2 + [("server1", "server2")]


def parse_arguments(command_line: Optional[Sequence[str]] = None) -> argparse.Namespace:
    parser = create_argument_parser("server_outage", __doc__)
    parser.add_argument("--outage", choices=OUTAGES, default="freeze", help="what happens to server0")
    parser.add_argument("--outage-seconds", type=float, default=60, help="minimum length of the outage")
    parser.add_argument("--rate", type=float, default=1650, help="requests per second")
    return parser.parse_args(command_line)


def get_server_pair(volume_index: int) -> Sequence[str]:
    return SERVER_PAIRS[volume_index % len(SERVER_PAIRS)]


def run_benchmark(arguments: argparse.Namespace) -> Summary:
    start_command, end_command = OUTAGES[arguments.outage]
    with start_benchmark_cluster(arguments, servers=3, hosts=10) as cluster:
        volumes = cluster.create_attached_volumes(50, get_servers=get_server_pair)
        affected_volumes = {name: uri for index, (name, uri) in enumerate(volumes.items())
                            if "server0" in get_server_pair(index)}
        state_file = cluster.directory / "load-state"
        with Load(volumes, rate=arguments.rate, seed=arguments.seed, state_file=state_file) as load:
            load.wait_for_writes(int(2 * arguments.rate))
            log_progress(f"{start_command} server0")
            load.start_phase("outage")
            cluster.run(*start_command.split(), "server0")
            time.sleep(arguments.outage_seconds)
            cluster.wait_until_ejected(affected_volumes, "server0")
            load.start_phase("resync")
            return_time = time.monotonic()
            cluster.run(*end_command.split(), "server0")
            cluster.wait_until_healthy(timeout=600)
            resync_seconds = time.monotonic() - return_time
            report = load.stop()
        ejections = cluster.list_ejections()
        read_back(volumes, state_file)
        if not (move_count := cluster.count_moves()):
            log_progress("reading back from server0 alone")
            cluster.run("cluster", "kill", "server1", "server2")
            read_back(affected_volumes, state_file)

    title = f"Server outage ({arguments.outage}, {arguments.outage_seconds:g} s): 50 volumes on 10 hosts"
    save_timeline(report, title, arguments.output_directory)
    summary = Summary(title)
    summary.add_load_correctness(report)
    summary.add_requirement("automatic moves", move_count)
    summary.add_wait_requirement(report)
    summary.add_requirement("ejections", len(ejections), len(affected_volumes))
    summary.add_requirement("ejections on other servers",
                            sum(ejection["server"] != "server0" for ejection in ejections))
    summary.add_figure("from the return until all are healthy, s", resync_seconds)
    return summary


if __name__ == "__main__":
    run_benchmark(parse_arguments()).print_and_exit()
