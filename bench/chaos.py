#!/usr/bin/python3
"""Seeded kills, pauses, power losses, partitions, disk faults and takeovers under verified load.

Every read must be linearizable, no request may fail, the 2 s bound must hold while each volume has a healthy
replica, the cluster must heal unaided after each round, and each replica must end with every write.
"""

import argparse
import subprocess
import time
from contextlib import suppress
from typing import Optional, Sequence

from harness import MAX_GUEST_WAIT_MS, Cluster, CommandError, Load, wait_until
from harness.benchmark import Summary, create_argument_parser, log_progress, start_benchmark_cluster
from harness.fault_schedule import (CONTROLLERS, ETCD_MEMBERS, HOSTS, NODES, SERVERS, VOLUME_COUNT,
                                    FaultSchedule, Round)
from harness.timeline import save_timeline

# For commands that need a node which another fault may have disabled.
REMOTE_COMMAND_TIMEOUT_SECONDS = 3


def parse_arguments(command_line: Optional[Sequence[str]] = None) -> argparse.Namespace:
    parser = create_argument_parser("chaos", __doc__)
    parser.add_argument("--seconds", type=float, default=1800, help="minimum length of the run")
    parser.add_argument("--rounds", type=int, default=2, help="minimum number of rounds")
    parser.add_argument("--rate", type=float, default=1000, help="requests per second")
    return parser.parse_args(command_line)


class ChaosRun:
    def __init__(self, cluster: Cluster, load: Load) -> None:
        self._cluster = cluster
        self._load = load
        self._pending_takeovers: dict[str, list[str]] = {}  # Commands with an unknown outcome, by volume.
        self._stopped_nodes: set[str] = set()
        self.command_count = 0  # Those that succeeded.

    def run_round(self, fault_round: Round) -> None:
        self._load.start_phase("bounded" if fault_round.is_bounded else "unbounded")
        self._load.wait_for_writes(100)
        for step in fault_round.steps:
            log_progress(f"  {step.command}")
            self._check_for_crashes(step.command.split())
            if self._try_command(step.command.split()):
                self.command_count += 1
            else:
                log_progress("    refused or timed out")
            time.sleep(step.delay_seconds)
        self._end_faults()
        self._cluster.wait_until_healthy(timeout=300)
        self._load.drain_requests()
        self._cluster.wait_until_healthy(timeout=300)
        self._load.read_back()

    def has_violation(self) -> bool:
        status = self._load.get_status()
        phase = status["phases"].get("bounded")
        return bool(status["failures"] or (phase and phase["all"]["max_ms"] > MAX_GUEST_WAIT_MS))

    def read_back_from_each_replica(self) -> None:
        for server in SERVERS:
            self._cluster.run("cluster", "pause", server)
            self._load.read_back()
            self._cluster.run("cluster", "resume", server)

    def _check_for_crashes(self, next_command: list[str]) -> None:
        """Raises if a node has exited by itself, then records which nodes `next_command` stops or starts."""
        nodes = self._cluster.list_nodes()
        crashed_nodes = {name for name in NODES if not nodes[name]["running"]} - self._stopped_nodes
        if crashed_nodes:
            raise AssertionError(f"{sorted(crashed_nodes)} exited without a command")
        if next_command[1] in ("kill", "stop", "power-loss"):
            self._stopped_nodes.update(next_command[2:])
        elif next_command[1] == "start":
            self._stopped_nodes.difference_update(next_command[2:])

    def _try_command(self, words: list[str]) -> bool:
        timeout = 120 if words[0] == "cluster" else REMOTE_COMMAND_TIMEOUT_SECONDS
        with suppress(CommandError, subprocess.TimeoutExpired):
            if "--takeover" in words:
                self._take_over_volume(words[2], words, timeout)
            else:
                self._cluster.run(*words, timeout=timeout)
            return True
        return False

    def _take_over_volume(self, volume: str, words: list[str], timeout: float) -> None:
        self._pending_takeovers[volume] = words
        self._load.expect_takeover(volume)
        uri = self._cluster.attach_volume(volume, words[4], takeover=True, timeout=timeout)
        self._load.redirect_volume(volume, uri)
        del self._pending_takeovers[volume]

    def _end_faults(self) -> None:
        self._cluster.run("cluster", "heal")
        start_command = ["cluster", "start", *NODES]
        self._check_for_crashes(start_command)
        self._cluster.run(*start_command)
        self._cluster.run("cluster", "resume", *NODES)
        commands = [["fault", "clear", server] for server in SERVERS] + list(self._pending_takeovers.values())
        for words in commands:
            wait_until(lambda: self._try_command(words), f"`{' '.join(words)}` succeeds", timeout=120)


def run_benchmark(arguments: argparse.Namespace) -> Summary:
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    schedule = FaultSchedule(arguments.seed)
    with start_benchmark_cluster(arguments, servers=len(SERVERS), hosts=len(HOSTS),
                                 controllers=len(CONTROLLERS), etcd_members=len(ETCD_MEMBERS),
                                 enable_partitions=True, enable_power_loss=True) as cluster:
        volumes = cluster.create_attached_volumes(VOLUME_COUNT, size="50G")
        with Load(volumes, rate=0, seed=arguments.seed, queue_depth=128,
                  history_file=arguments.output_directory / "history.csv") as load:
            run = ChaosRun(cluster, load)
            end_time = time.monotonic() + arguments.seconds
            round_count = 0
            while (round_count < arguments.rounds or time.monotonic() < end_time) and not run.has_violation():
                fault_round = schedule.draw_round(round_count)
                log_progress(f"round {round_count}, is_bounded={fault_round.is_bounded}")
                load.set_rate(arguments.rate)
                run.run_round(fault_round)
                round_count += 1
            run.read_back_from_each_replica()
            report = load.stop()
        mismatch_bytes = sum(cluster.run_json("volume", "scrub", name)["mismatch_bytes"] for name in volumes)
        ejection_count = sum(volume["ejection_count"] for volume in cluster.list_volumes().values())

    title = f"Chaos: seed {arguments.seed}, {round_count} rounds, {report.document['elapsed_seconds']:.0f} s"
    save_timeline(report, title, arguments.output_directory)
    summary = Summary(title)
    summary.add_figure("fault commands", run.command_count)
    summary.add_figure("ejections", ejection_count)
    summary.add_load_correctness(report)
    if "bounded" in report.document["phases"]:
        summary.add_wait_requirement(report, "bounded")
    summary.add_requirement("bytes that differ between replicas", mismatch_bytes)
    return summary


if __name__ == "__main__":
    run_benchmark(parse_arguments()).print_and_exit()
