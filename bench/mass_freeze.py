#!/usr/bin/python3
"""A server with a replica of every volume freezes at peak load, thaws and is resynced."""

import argparse
import time
from contextlib import suppress
from typing import NamedTuple, Optional, Sequence

from harness import LoadReport
from harness.benchmark import Summary, create_argument_parser, log_progress
from harness.cluster import JsonObject
from harness.cpu_usage import CpuMeter
from harness.load import RateMeter
from harness.metrics import scrape_metrics
from harness.reference_scenario import (REFERENCE_BURST_DELAYS, SHARED_SERVER, ReferenceScenario,
                                        add_scenario_arguments, describe_scenario, start_reference_scenario)
from harness.timeline import save_timeline

VOLUMES_PER_IDLE_VOLUME = 20  # Equally many are read-only.
STATE_CHECK_FRACTIONS = (0.3, 0.6, 0.9)  # Of --freeze-seconds.


class StateViolations(NamedTuple):
    degraded_unwritten_volume_count: int
    volume_without_replica_count: int  # Volumes without an in-sync replica that can serve them.


def parse_arguments(command_line: Optional[Sequence[str]] = None) -> argparse.Namespace:
    parser = create_argument_parser("mass_freeze", __doc__)
    add_scenario_arguments(parser)
    parser.add_argument("--freeze-seconds", type=float, default=60, help="length of the freeze")
    parser.add_argument("--steady-seconds", type=float, default=10, help="load at the start and at the end")
    parser.add_argument("--survivor-burst", action="store_true",
                        help="a burst with slow survivors lasts through the freeze and the resync")
    parser.add_argument("--burst-factor", type=float, default=10, help="multiplies --rate in that burst")
    parser.add_argument("--max-resync-burst-seconds", type=float, default=60,
                        help="a resync that takes longer ends at --rate, still with slow survivors")
    parser.add_argument("--control-plane-down", action="store_true",
                        help="the controller and etcd are down from the freeze until the thaw")
    return parser.parse_args(command_line)


def list_unwritten_volumes(scenario: ReferenceScenario) -> list[str]:
    """Returns the read-only and the idle volumes, which are the last ones."""
    volume_count = len(scenario.volumes)
    return list(scenario.volumes)[volume_count - 2 * (volume_count // VOLUMES_PER_IDLE_VOLUME):]


def is_intact(volume: JsonObject) -> bool:
    """True if the volume is healthy, or degraded by nothing but the frozen server's unavailability."""
    replicas = volume["replicas"]
    unavailable_servers = [replica["server"] for replica in replicas if replica["unavailable"]]
    return ((volume["state"], unavailable_servers) in (("healthy", []), ("degraded", [SHARED_SERVER]))
            and [replica["state"] for replica in replicas] == ["in_sync"] * 2
            and not any(replica[flag] for replica in replicas for flag in ("missing", "rolled_back", "lost"))
            and not any(volume[damage]["total_bytes"] for damage in ("unreadable", "mismatched")))


def check_states_at_controller(scenario: ReferenceScenario) -> StateViolations:
    volumes = scenario.cluster.list_volumes()
    return StateViolations(
        sum(not is_intact(volumes[name]) for name in list_unwritten_volumes(scenario)),
        sum(not any(replica["state"] == "in_sync" and replica["server"] != SHARED_SERVER
                    for replica in volume["replicas"]) for volume in volumes.values()))


def check_states_at_hosts(scenario: ReferenceScenario) -> StateViolations:
    """Needs no control plane. Hosts export only counts by state, so this is exact with one volume each."""
    hosts = [node for node in scenario.cluster.list_nodes().values() if node["role"] == "host"]
    unwritten_volumes = list_unwritten_volumes(scenario)
    degraded_count = serving_count = 0
    for index, host in enumerate(hosts):
        metrics = scrape_metrics(host["metrics_address"])
        counts = {state: int(metrics[f'sidewinder_host_volumes{{state="{state}"}}'])
                  for state in ("healthy", "degraded", "resyncing")}
        unwritten_count = sum(name in unwritten_volumes for name in list(scenario.volumes)[index::len(hosts)])
        degraded_count += max(0, unwritten_count - counts["healthy"])
        serving_count += sum(counts.values())
    return StateViolations(degraded_count, len(scenario.volumes) - serving_count)


def start_survivor_burst(scenario: ReferenceScenario, arguments: argparse.Namespace) -> None:
    scenario.load.start_phase("burst")
    for server in scenario.peer_servers:
        scenario.cluster.run("fault", "slow", server, *REFERENCE_BURST_DELAYS)
    scenario.load.set_rate(arguments.rate * arguments.burst_factor)
    time.sleep(arguments.steady_seconds)


def freeze_shared_server(scenario: ReferenceScenario, arguments: argparse.Namespace) -> list[StateViolations]:
    """Returns at the thaw, with the results of the state checks during the freeze."""
    cluster = scenario.cluster
    if arguments.control_plane_down:
        cluster.run("cluster", "kill", "etcd0")
    log_progress(f"freezing {SHARED_SERVER}")
    scenario.load.start_phase("freeze")
    cluster.run("fault", "freeze", SHARED_SERVER, "--duration", f"{arguments.freeze_seconds}s")
    freeze_time = time.monotonic()
    if arguments.control_plane_down:
        cluster.run("cluster", "kill", "controller0")  # Was needed to deliver the fault.

    def sleep_until(freeze_fraction: float) -> None:
        time.sleep(max(0, freeze_time + freeze_fraction * arguments.freeze_seconds - time.monotonic()))

    check_states = check_states_at_hosts if arguments.control_plane_down else check_states_at_controller
    violations = []
    for fraction in STATE_CHECK_FRACTIONS:
        sleep_until(fraction)
        violations.append(check_states(scenario))
    sleep_until(1)
    return violations


def continue_burst_in_resync(scenario: ReferenceScenario, arguments: argparse.Namespace) -> None:
    """Returns when all volumes are healthy, or after --max-resync-burst-seconds."""
    with suppress(TimeoutError):
        scenario.cluster.wait_until_healthy(timeout=arguments.max_resync_burst_seconds, interval=1)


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
    idle_count = read_only_count = arguments.volumes // VOLUMES_PER_IDLE_VOLUME
    with start_reference_scenario(arguments, idle_volumes=idle_count,
                                  read_only_volumes=read_only_count) as scenario:
        cluster, load = scenario.cluster, scenario.load
        cpu_meter = CpuMeter(cluster, load)
        time.sleep(arguments.steady_seconds)
        cores_by_role = cpu_meter.measure_cores_by_role()
        if arguments.survivor_burst:
            start_survivor_burst(scenario, arguments)
        rate_meter = RateMeter(load)
        violations = freeze_shared_server(scenario, arguments)
        thaw_time = time.monotonic()
        completed_iops = {"freeze": rate_meter.measure_completed_iops()}
        log_progress("waiting for the resync")
        load.start_phase("resync")
        rate_meter = RateMeter(load)
        if arguments.control_plane_down:
            cluster.run("cluster", "start", "etcd0", "controller0")
        if arguments.survivor_burst:
            continue_burst_in_resync(scenario, arguments)
        else:
            cluster.wait_until_healthy(timeout=900)
        completed_iops["resync"] = rate_meter.measure_completed_iops()
        resync_burst_seconds = time.monotonic() - thaw_time
        if arguments.survivor_burst:
            load.set_rate(arguments.rate)
            cluster.wait_until_healthy(timeout=900)
        resync_seconds = time.monotonic() - thaw_time
        for server in scenario.peer_servers:
            cluster.run("fault", "clear", server)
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
    unwritten_volumes = list_unwritten_volumes(scenario)
    summary = Summary(title)
    summary.add_load_correctness(report)
    summary.add_cpu_usage("initial", cores_by_role)
    add_latencies(summary, report, has_targets=not arguments.survivor_burst)
    for phase, iops in completed_iops.items():
        summary.add_rate_target(phase, iops,
                                arguments.rate * (arguments.burst_factor if arguments.survivor_burst else 1))
    summary.add_requirement("freeze: unwritten volumes not intact",
                            max(check.degraded_unwritten_volume_count for check in violations))
    summary.add_requirement("freeze: volumes without an in-sync replica",
                            max(check.volume_without_replica_count for check in violations))
    summary.add_requirement("ejections", len(ejections), arguments.volumes - len(unwritten_volumes))
    summary.add_requirement("ejections of good replicas",
                            sum(ejection["server"] != SHARED_SERVER for ejection in ejections))
    summary.add_requirement("ejections in idle or read-only volumes",
                            sum(ejection["volume"] in unwritten_volumes for ejection in ejections))
    if arguments.survivor_burst:
        summary.add_figure("from the thaw until the burst ends, s", resync_burst_seconds)
    summary.add_figure("from the thaw until all are healthy, s", resync_seconds,
                       f"{shared_server['resync_bytes_total'] >> 20} MiB at a bandwidth of "
                       f"{shared_server['bandwidth_bytes_per_second'] >> 20} MiB/s")
    return summary


if __name__ == "__main__":
    run_benchmark(parse_arguments()).print_and_exit()
