#!/usr/bin/python3
"""A host daemon with many volumes receives SIGKILL while every guest writes, and starts again."""

import argparse
import time
from collections import Counter
from typing import Optional, Sequence

from harness import Cluster, Load
from harness.benchmark import Summary, create_argument_parser, log_progress, start_benchmark_cluster
from harness.cpu_usage import read_cpu_seconds

HOST = "host0"


def parse_arguments(command_line: Optional[Sequence[str]] = None) -> argparse.Namespace:
    parser = create_argument_parser("host_restart", __doc__)
    parser.add_argument("--volumes", type=int, default=300, help="volume count")
    parser.add_argument("--rate", type=float, default=1000, help="requests per second of all guests")
    parser.add_argument("--rounds", type=int, default=3, help="restart count")
    return parser.parse_args(command_line)


def read_cpu_seconds_by_role(cluster: Cluster) -> Counter[str]:
    seconds: Counter[str] = Counter()
    for node in cluster.list_nodes().values():
        seconds[node["role"]] += read_cpu_seconds(node["pid"])  # type: ignore[assignment]
    return seconds


def restart_host(cluster: Cluster, load: Load) -> Counter[str]:
    """Returns the CPU seconds of each role until the guests have no backlog."""
    start_seconds = read_cpu_seconds_by_role(cluster)
    del start_seconds["host"]
    cluster.run("cluster", "kill", HOST)
    cluster.run("cluster", "start", HOST)
    while load.get_status()["max_outstanding_age_ms"] > 100:
        time.sleep(0.05)
    return read_cpu_seconds_by_role(cluster) - start_seconds


def run_benchmark(arguments: argparse.Namespace) -> Summary:
    summary = Summary(f"Restart of a host with {arguments.volumes} volumes")
    with start_benchmark_cluster(arguments, servers=2, hosts=1, disk_size="8T") as cluster:
        volumes = cluster.create_attached_volumes(arguments.volumes, "1G")
        with Load(volumes, rate=arguments.rate, seed=arguments.seed, working_set="1M", volume_skew=0,
                  threads=1) as load:
            for index in range(1, arguments.rounds + 1):
                cluster.wait_until_healthy()
                time.sleep(2)
                log_progress(phase := f"restart-{index}")
                load.start_phase(phase)
                seconds = restart_host(cluster, load)
                time.sleep(1)
                max_wait_ms = load.get_status()["phases"][phase]["all"]["max_ms"]
                summary.add_target(f"{phase}: longest wait, ms", max_wait_ms, 1000)
                summary.add_figure(f"{phase}: CPU time, ms", 1000 * sum(seconds.values()),
                                   ", ".join(f"{role} {1000 * value:.0f}" for role, value in seconds.items()))
            report = load.stop()
        summary.add_requirement("ejections", len(cluster.list_ejections()))
    summary.add_load_correctness(report)
    return summary


if __name__ == "__main__":
    run_benchmark(parse_arguments()).print_and_exit()
