#!/usr/bin/python3
"""A server with a replica of every volume freezes at peak load, thaws and is resynced."""

import argparse
import time
from contextlib import ExitStack
from dataclasses import dataclass
from typing import NamedTuple, Optional, Sequence

from harness import LoadReport
from harness.background_limit import add_limit_requirements, sample_servers
from harness.benchmark import Summary, create_argument_parser, log_progress
from harness.cluster import JsonObject
from harness.metrics import scrape_metrics
from harness.phase_meter import PhaseMeter
from harness.reference_scenario import (REFERENCE_BURST_DELAYS, SHARED_SERVER, ReferenceScenario,
                                        add_scenario_arguments, describe_scenario, start_reference_scenario)
from harness.snapshot_rotation import SnapshotRotation
from harness.saturation_report import add_ejections
from harness.saturation_run import select_false_ejections
from harness.time_breakdown import add_event_times, add_phase_usage, read_event_times
from harness.timeline import save_timeline

VOLUMES_PER_IDLE_VOLUME = 20  # Equally many are read-only.
STATE_CHECK_FRACTIONS = (0.3, 0.6, 0.9)  # Of --freeze-seconds.


class StateViolations(NamedTuple):
    degraded_unwritten_volume_count: int
    volume_without_replica_count: int  # Volumes without an in-sync replica that can serve them.


@dataclass(frozen=True)
class ResyncResult:
    is_healthy: bool
    seconds: float
    burst_seconds: float


def parse_arguments(command_line: Optional[Sequence[str]] = None) -> argparse.Namespace:
    parser = create_argument_parser("mass_freeze", __doc__)
    add_scenario_arguments(parser)
    parser.add_argument("--freeze-seconds", type=float, default=60, help="length of the freeze")
    parser.add_argument("--steady-seconds", type=float, default=10, help="load at the start and at the end")
    parser.add_argument("--heal-timeout-seconds", type=float, default=900, help="ends a resync, as a failure")
    parser.add_argument("--survivor-burst", action="store_true",
                        help="a burst with slow survivors lasts through the freeze and the resync")
    parser.add_argument("--burst-factor", type=float, default=10, help="multiplies --rate in that burst")
    parser.add_argument("--max-resync-burst-seconds", type=float, default=60,
                        help="a resync that takes longer ends at --rate, still with slow survivors")
    parser.add_argument("--control-plane-down", action="store_true",
                        help="the controller and etcd are down from the freeze until the thaw")
    parser.add_argument("--snapshots", type=int, default=0,
                        help="snapshots per volume, which are replaced in turn during the run")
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
    for server in scenario.peer_servers:
        scenario.cluster.run("fault", "slow", server, *REFERENCE_BURST_DELAYS)
    scenario.load.set_rate(arguments.rate * arguments.burst_factor)
    time.sleep(arguments.steady_seconds)


def freeze_shared_server(scenario: ReferenceScenario, meter: PhaseMeter,
                         arguments: argparse.Namespace) -> list[StateViolations]:
    """Returns at the thaw, with the results of the state checks during the freeze."""
    cluster = scenario.cluster
    if arguments.control_plane_down:
        cluster.run("cluster", "kill", "etcd0")
    meter.start_phase("freeze")
    scenario.freeze_shared_server(arguments.freeze_seconds)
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


def wait_for_resync(scenario: ReferenceScenario, meter: PhaseMeter,
                    arguments: argparse.Namespace) -> ResyncResult:
    cluster = scenario.cluster
    thaw_time = time.monotonic()
    log_progress("waiting for the resync")
    meter.start_phase("resync")
    if arguments.control_plane_down:
        cluster.run("cluster", "start", "etcd0", "controller0")
    if arguments.survivor_burst:
        cluster.try_wait_until_healthy(arguments.max_resync_burst_seconds, interval=1)
        meter.start_phase("resync-after-burst")
        scenario.load.set_rate(arguments.rate)
    burst_seconds = time.monotonic() - thaw_time
    is_healthy = cluster.try_wait_until_healthy(arguments.heal_timeout_seconds, interval=0.1)
    return ResyncResult(is_healthy, time.monotonic() - thaw_time, burst_seconds)


def read_back_from_shared_server(scenario: ReferenceScenario) -> None:
    log_progress(f"reading back from {SHARED_SERVER} alone")
    scenario.cluster.run("cluster", "kill", *scenario.peer_servers)
    scenario.load.read_back()


def add_state_requirements(summary: Summary, scenario: ReferenceScenario, violations: list[StateViolations],
                           ejections: list[JsonObject], freeze_unix_seconds: float) -> None:
    unwritten_volumes = list_unwritten_volumes(scenario)
    summary.add_requirement("freeze: unwritten volumes not intact",
                            max(check.degraded_unwritten_volume_count for check in violations))
    summary.add_requirement("freeze: volumes without an in-sync replica",
                            max(check.volume_without_replica_count for check in violations))
    summary.add_requirement("ejections", len(ejections), len(scenario.volumes) - len(unwritten_volumes))
    add_ejections(summary, "ejections of good replicas",
                  [ejection for ejection in ejections if ejection["server"] != SHARED_SERVER])
    add_ejections(summary, "false or repeated ejections",
                  select_false_ejections(ejections, freeze_unix_seconds))
    summary.add_requirement("ejections in idle or read-only volumes",
                            sum(ejection["volume"] in unwritten_volumes for ejection in ejections))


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
        rotation = SnapshotRotation(cluster, list(scenario.volumes), arguments.snapshots)
        meter = PhaseMeter(cluster, [load])
        meter.start_phase("initial")
        time.sleep(arguments.steady_seconds)
        if arguments.survivor_burst:
            meter.start_phase("burst")
            start_survivor_burst(scenario, arguments)
        violations = freeze_shared_server(scenario, meter, arguments)
        with ExitStack() as stack:
            samples = stack.enter_context(sample_servers(scenario)) if arguments.snapshots else {}
            resync = wait_for_resync(scenario, meter, arguments)
            rotation.stop_and_wait(arguments.heal_timeout_seconds)
        for server in scenario.peer_servers:
            cluster.run("fault", "clear", server)
        meter.start_phase("healthy")
        time.sleep(arguments.steady_seconds)
        meter.start_phase("read-back")
        load.drain_requests(timeout=60 if resync.is_healthy else 600)
        ejections = cluster.list_ejections()
        event_times = {kind: read_event_times(cluster, kind, meter.phases[phase].start_unix_seconds)
                       for kind, phase in (("replica_ejected", "freeze"), ("replica_rejoined", "resync"))}
        shared_server = cluster.list_servers()[SHARED_SERVER]
        move_count = cluster.count_moves()
        if resync.is_healthy and move_count == 0:
            read_back_from_shared_server(scenario)
        else:
            load.read_back()
        report = load.stop()

    title = (f"Mass freeze: {describe_scenario(arguments)}"
             + f", survivors in a {arguments.burst_factor:g}x burst" * arguments.survivor_burst
             + ", control plane down" * arguments.control_plane_down)
    save_timeline(report, title, arguments.output_directory)
    summary = Summary(title)
    summary.add_load_correctness(report)
    for phase, usage in meter.phases.items():
        add_phase_usage(summary, phase, usage, report)
    add_event_times(summary, "from the freeze to the last ejection", event_times["replica_ejected"])
    add_event_times(summary, "from the thaw to the last rejoin", event_times["replica_rejoined"])
    add_latencies(summary, report, has_targets=not arguments.survivor_burst)
    for phase in ("freeze", "resync"):
        summary.add_rate_target(phase, meter.phases[phase].goodput_iops,
                                arguments.rate * (arguments.burst_factor if arguments.survivor_burst else 1))
    add_state_requirements(summary, scenario, violations, ejections,
                           meter.phases["freeze"].start_unix_seconds)
    if arguments.snapshots:
        rotation.add_results(summary)
        add_limit_requirements(summary, samples, shared_server["bandwidth_bytes_per_second"])
    summary.add_requirement("automatic moves", move_count)
    if arguments.survivor_burst:
        summary.add_figure("from the thaw until the burst ends, s", resync.burst_seconds)
    summary.add_requirement("resyncs that reached --heal-timeout-seconds", int(not resync.is_healthy))
    summary.add_figure("from the thaw until all are healthy, s", resync.seconds,
                       f"{shared_server['resync_bytes_total'] >> 20} MiB at a bandwidth of "
                       f"{shared_server['bandwidth_bytes_per_second'] >> 20} MiB/s")
    return summary


if __name__ == "__main__":
    run_benchmark(parse_arguments()).print_and_exit()
