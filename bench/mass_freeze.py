#!/usr/bin/python3
"""A server with a replica of every volume freezes at peak load, thaws and is resynced."""

import argparse
import time
from typing import Optional, Sequence

from harness import LoadReport
from harness.benchmark import Summary, create_argument_parser, log_progress
from harness.cpu_usage import CpuMeter
from harness.reference_scenario import (REFERENCE_BURST_DELAYS, SHARED_SERVER, ReferenceScenario,
                                        add_scenario_arguments, describe_scenario, start_reference_scenario)
from harness.timeline import save_timeline

BURST_SECONDS_AFTER_FREEZE = 10


def parse_arguments(command_line: Optional[Sequence[str]] = None) -> argparse.Namespace:
    parser = create_argument_parser("mass_freeze", __doc__)
    add_scenario_arguments(parser)
    parser.add_argument("--freeze-seconds", type=float, default=60, help="length of the freeze")
    parser.add_argument("--steady-seconds", type=float, default=10, help="load at the start and at the end")
    parser.add_argument("--survivor-burst", action="store_true",
                        help="the freeze starts in a burst, and the survivors are slow until the thaw")
    parser.add_argument("--burst-factor", type=float, default=10, help="multiplies --rate in that burst")
    parser.add_argument("--control-plane-down", action="store_true",
                        help="the controller and etcd are down from the freeze until the thaw")
    return parser.parse_args(command_line)


def freeze_shared_server(scenario: ReferenceScenario, arguments: argparse.Namespace) -> None:
    """Returns at the thaw."""
    cluster, load = scenario.cluster, scenario.load
    if arguments.survivor_burst:
        load.start_phase("burst")
        for server in scenario.peer_servers:
            cluster.run("fault", "slow", server, *REFERENCE_BURST_DELAYS,
                        "--duration", f"{arguments.steady_seconds + arguments.freeze_seconds}s")
        load.set_rate(arguments.rate * arguments.burst_factor)
        time.sleep(arguments.steady_seconds)
    if arguments.control_plane_down:
        cluster.run("cluster", "kill", "etcd0")
    log_progress(f"freezing {SHARED_SERVER}")
    load.start_phase("freeze")
    cluster.run("fault", "freeze", SHARED_SERVER, "--duration", f"{arguments.freeze_seconds}s")
    thaw_time = time.monotonic() + arguments.freeze_seconds
    if arguments.control_plane_down:
        cluster.run("cluster", "kill", "controller0")  # Was needed to deliver the fault.
    time.sleep(min(BURST_SECONDS_AFTER_FREEZE, arguments.freeze_seconds))
    load.set_rate(arguments.rate)
    time.sleep(max(0, thaw_time - time.monotonic()))


def add_latencies(summary: Summary, report: LoadReport, has_targets: bool) -> None:
    summary.add_wait_requirement(report)
    for request_class, target_ms in (("write", 750), ("read", 50), ("overlapping_read", None)):
        name = f"longest {request_class.replace('_', ' ')}, ms"
        max_ms = report.get_latency(request_class)["max_ms"]
        if has_targets and target_ms:
            summary.add_target(name, max_ms, target_ms)
        else:
            summary.add_figure(name, max_ms)
    for phase in ("initial", "freeze", "resync", "healthy"):
        summary.add_figure(f"{phase}: p99, ms", report.get_latency("all", phase)["p99_ms"],
                           f"longest write {report.get_latency('write', phase)['max_ms']:.0f}, "
                           f"longest read {report.get_latency('read', phase)['max_ms']:.0f}")


def run_benchmark(arguments: argparse.Namespace) -> Summary:
    idle_count = read_only_count = arguments.volumes // 20
    with start_reference_scenario(arguments, idle_volumes=idle_count,
                                  read_only_volumes=read_only_count) as scenario:
        cluster, load = scenario.cluster, scenario.load
        cpu_meter = CpuMeter(cluster, load)
        time.sleep(arguments.steady_seconds)
        cores_by_role = cpu_meter.measure_cores_by_role()
        freeze_shared_server(scenario, arguments)
        thaw_time = time.monotonic()
        log_progress("waiting for the resync")
        load.start_phase("resync")
        if arguments.control_plane_down:
            cluster.run("cluster", "start", "etcd0", "controller0")
        cluster.wait_until_healthy(timeout=900)
        resync_seconds = time.monotonic() - thaw_time
        load.start_phase("healthy")
        time.sleep(arguments.steady_seconds)
        load.drain_requests()
        ejections = cluster.list_ejections()
        shared_server = cluster.list_servers()[SHARED_SERVER]
        log_progress(f"reading back from {SHARED_SERVER} alone")
        cluster.run("cluster", "kill", *scenario.peer_servers)
        load.read_back()
        report = load.stop()

    title = (f"Mass freeze: {describe_scenario(arguments)}"
             + f", survivors in a {arguments.burst_factor:g}x burst" * arguments.survivor_burst
             + ", control plane down" * arguments.control_plane_down)
    save_timeline(report, title, arguments.output_directory)
    unwritten_volumes = list(scenario.volumes)[arguments.volumes - idle_count - read_only_count:]
    summary = Summary(title)
    summary.add_load_correctness(report)
    summary.add_cpu_usage("initial", cores_by_role)
    add_latencies(summary, report, has_targets=not arguments.survivor_burst)
    summary.add_requirement("ejections", len(ejections), arguments.volumes - len(unwritten_volumes))
    summary.add_requirement("ejections of good replicas",
                            sum(ejection["server"] != SHARED_SERVER for ejection in ejections))
    summary.add_requirement("ejections in idle or read-only volumes",
                            sum(ejection["volume"] in unwritten_volumes for ejection in ejections))
    summary.add_figure("from the thaw until all are healthy, s", resync_seconds,
                       f"{shared_server['resync_bytes_total'] >> 20} MiB at a bandwidth of "
                       f"{shared_server['bandwidth_bytes_per_second'] >> 20} MiB/s")
    return summary


if __name__ == "__main__":
    run_benchmark(parse_arguments()).print_and_exit()
