#!/usr/bin/python3
"""A server returns with a stale replica of every volume, and all resync while the guests run."""

import argparse
import csv
import statistics
import time
from pathlib import Path
from typing import Optional, Sequence

from harness import Cluster, wait_until
from harness.background_limit import LIMIT_PERCENT, add_limit_requirements, sample_servers
from harness.benchmark import Summary, create_argument_parser, log_progress
from harness.cpu_usage import read_stolen_seconds
from harness.metrics import scrape_metrics
from harness.reference_scenario import (SHARED_SERVER, ReferenceScenario, add_scenario_arguments,
                                        describe_scenario, start_reference_scenario)
from harness.timeline import save_timeline

BLOCK_SIZE = 4096
MIB = 1 << 20


def parse_arguments(command_line: Optional[Sequence[str]] = None) -> argparse.Namespace:
    parser = create_argument_parser("resync_storm", __doc__)
    add_scenario_arguments(parser)
    parser.add_argument("--freeze-seconds", type=float, default=60, help="length of the freeze")
    parser.add_argument("--steady-seconds", type=float, default=15, help="load at the start and at the end")
    parser.add_argument("--disk-delay", nargs=2, metavar=("MEDIAN", "P99"),
                        help="log-normal delay on every disk, to give memory-backed disks a device's latency")
    parser.add_argument("--disk-bandwidth", metavar="RATE",
                        help="bytes per second of every disk, such as 128M; requests then queue")
    return parser.parse_args(command_line)


def configure_disks(scenario: ReferenceScenario, arguments: argparse.Namespace) -> None:
    for server in (SHARED_SERVER, *scenario.peer_servers):
        if arguments.disk_delay:
            median, p99 = arguments.disk_delay
            scenario.cluster.run("fault", "slow", server, "--median", median, "--p99", p99)
        if arguments.disk_bandwidth:
            for disk in range(arguments.disks_per_server):
                scenario.cluster.run("fault", "limit", server, "--disk", disk,
                                     "--bandwidth", arguments.disk_bandwidth)


def read_steal_clock() -> tuple[float, float]:
    return time.monotonic(), read_stolen_seconds()


def count_written_bytes(history_file: Path, start_time: float, end_time: float) -> int:
    """Returns the size of the distinct blocks with a write outstanding between the two monotonic times."""
    blocks: dict[str, set[int]] = {}
    with history_file.open() as history:
        for row in csv.DictReader(history):
            if (not row["operation"].startswith("read") and float(row["end_time"]) >= start_time
                    and float(row["send_time"]) <= end_time):
                offset = int(row["offset"])
                blocks.setdefault(row["volume"], set()).update(
                    range(offset // BLOCK_SIZE, (offset + int(row["length"]) - 1) // BLOCK_SIZE + 1))
    return BLOCK_SIZE * sum(map(len, blocks.values()))


def compute_p99_ms(history_file: Path, periods: dict[str, tuple[float, float]]) -> dict[str, float]:
    """Returns the p99 of the guest requests that became due in each period of monotonic time."""
    latencies: dict[str, list[float]] = {name: [] for name in periods}
    with history_file.open() as history:
        for row in csv.DictReader(history):
            due_time = float(row["due_time"])
            for name, (start_time, end_time) in periods.items():
                if start_time <= due_time < end_time:
                    latencies[name].append(1000 * (float(row["end_time"]) - due_time))
    return {name: statistics.quantiles(values, n=100, method="inclusive")[-1]
            for name, values in latencies.items()}


def list_rejoin_times(cluster: Cluster) -> list[float]:
    """Returns the Unix time of each volume's last rejoin."""
    events = cluster.run_json("events", "--kind", "replica_rejoined", "--limit", 0)
    return list({event["volume"]: event["unix_microseconds"] / 1e6 for event in events}.values())


def compute_busiest_disk_seconds(cluster: Cluster, server: str) -> float:
    """Returns the longest time that one disk of `server` needs for its background bytes at its own limit."""
    metrics = scrape_metrics(cluster.list_nodes()[server]["metrics_address"])
    prefix = "sidewinder_server_resync_bytes_total"
    return max(byte_count / (metrics["sidewinder_server_disk_bandwidth_bytes_per_second"
                                     + series.removeprefix(prefix)] * LIMIT_PERCENT / 100)
               for series, byte_count in metrics.items() if series.startswith(prefix))


def add_guest_latency(summary: Summary, p99_ms: dict[str, float]) -> None:
    for baseline in ("initial", "healthy"):
        summary.add_target(f"guest p99, ms ({baseline}: {p99_ms[baseline]:.2f})", p99_ms["resync"],
                           round(max(1.5 * p99_ms[baseline], p99_ms[baseline] + 10), 1))


def add_stolen_cores(summary: Summary, readings: list[tuple[float, float]]) -> None:
    """Stolen CPU time raises the p99, so a difference between the phases distorts their ratio."""
    resync_cores, healthy_cores = ((end[1] - start[1]) / (end[0] - start[0])
                                   for start, end in zip(readings, readings[1:]))
    summary.add_figure("CPU cores lost to the hypervisor in the resync", resync_cores,
                       f"{healthy_cores:.1f} when healthy")


def run_benchmark(arguments: argparse.Namespace) -> Summary:
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    history_file = arguments.output_directory / "history.csv"
    if arguments.disk_bandwidth:  # A server measures that of a real disk when it formats it.
        arguments.set = [f"server.disk_bandwidth={arguments.disk_bandwidth}", *arguments.set]
    with start_reference_scenario(arguments, history_file=history_file) as scenario:
        cluster, load = scenario.cluster, scenario.load
        configure_disks(scenario, arguments)
        # Sampling costs the servers CPU time, so it covers the baselines too.
        with sample_servers(scenario) as samples:
            initial_time = time.monotonic()
            time.sleep(arguments.steady_seconds)
            periods = {"initial": (initial_time, time.monotonic())}
            log_progress(f"freezing {SHARED_SERVER}")
            load.start_phase("freeze")
            cluster.run("fault", "freeze", SHARED_SERVER)
            freeze_time = time.monotonic()
            time.sleep(arguments.freeze_seconds)
            cluster.wait_until_ejected(scenario.volumes, SHARED_SERVER)
            log_progress("waiting for the resync")
            load.start_phase("resync")
            steal_readings = [read_steal_clock()]
            thaw_time, thaw_unix_time = time.monotonic(), time.time()
            # Replaces the freeze. `fault clear` would also remove the faults of configure_disks.
            cluster.run("fault", "freeze", SHARED_SERVER, "--duration", "1ms")
            # Polling the volume list would query every host, and so disturb the guests' latency.
            wait_until(lambda: len(list_rejoin_times(cluster)) == len(scenario.volumes),
                       "all replicas rejoin", timeout=900, interval=1)
            load.start_phase("healthy")
            steal_readings.append(read_steal_clock())
            healthy_time = time.monotonic()
            time.sleep(arguments.steady_seconds)
            periods["healthy"] = (healthy_time, time.monotonic())
            steal_readings.append(read_steal_clock())
        load.drain_requests()
        cluster.wait_until_healthy()
        target = cluster.list_servers()[SHARED_SERVER]
        target_disk_seconds, *source_disk_seconds = (compute_busiest_disk_seconds(cluster, server)
                                                     for server in (SHARED_SERVER, *scenario.peer_servers))
        rejoin_seconds = [rejoin_time - thaw_unix_time for rejoin_time in list_rejoin_times(cluster)]
        # The generator's phase also has the healthy time until the next poll.
        periods["resync"] = (thaw_time, thaw_time + max(rejoin_seconds))
        ejections = cluster.list_ejections()
        if not (move_count := cluster.count_moves()):
            log_progress(f"reading back from {SHARED_SERVER} alone")
            cluster.run("cluster", "kill", *scenario.peer_servers)
        load.read_back()
        report = load.stop()

    written_bytes = count_written_bytes(history_file, freeze_time, thaw_time)
    p99_ms = compute_p99_ms(history_file, periods)
    history_file.unlink()
    bandwidth = target["bandwidth_bytes_per_second"]
    shortest_seconds = written_bytes / (bandwidth * LIMIT_PERCENT / 100)
    title = f"Resync storm: {describe_scenario(arguments)}, servers of {bandwidth // MIB} MiB/s"
    save_timeline(report, title, arguments.output_directory)
    summary = Summary(title)
    summary.add_load_correctness(report)
    summary.add_requirement("automatic moves", move_count)
    summary.add_wait_requirement(report)
    summary.add_requirement("ejections of good replicas",
                            sum(ejection["server"] != SHARED_SERVER for ejection in ejections))
    summary.add_requirement("ejections after the thaw",
                            sum(event["unix_microseconds"] / 1e6 > thaw_unix_time for event in ejections))
    add_guest_latency(summary, p99_ms)
    add_stolen_cores(summary, steal_readings)
    add_limit_requirements(summary, samples, bandwidth)
    summary.add_figure("distinct blocks written in the freeze, MiB", written_bytes / MIB,
                       f"{shortest_seconds:.1f} s at the limit")
    summary.add_target("bytes copied, % of those", 100 * target["resync_bytes_total"] / written_bytes, 125)
    summary.add_figure("the target's busiest disk at its own limit, s", target_disk_seconds,
                       f"{max(source_disk_seconds):.1f} for the sources")
    summary.add_target("from the thaw until all are healthy, s", max(rejoin_seconds),
                       round(1.25 * shortest_seconds + 1, 1))
    summary.add_figure("mean time degraded after the thaw, s", statistics.mean(rejoin_seconds),
                       f"median {statistics.median(rejoin_seconds):.1f}")
    return summary


if __name__ == "__main__":
    run_benchmark(parse_arguments()).print_and_exit()
