#!/usr/bin/python3
"""Runs the mass freeze on one cluster, once for each set of switches. Needs overload_causes.patch."""

import argparse
import os
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "bench"))

from harness.benchmark import create_argument_parser  # noqa: E402
from harness.capacity import BacklogController  # noqa: E402
from harness.phase_meter import PhaseMeter, PhaseUsage  # noqa: E402
from harness.reference_scenario import (ReferenceScenario, add_scenario_arguments,  # noqa: E402
                                        start_reference_scenario)
from harness.saturation_run import select_false_ejections  # noqa: E402

SWITCHES = {"c": "no_capacity_probes", "p": "slow_progress_probes", "g": "group_commit", "m": "single_marker",
            "k": "rare_marks", "b": "fixed_base_latency", "s": "no_silent_growth", "d": "no_drains",
            "e": "no_slowness_ejection", "w": "late_write_back", "h": "no_write_pacer", "-": ""}
PURPOSES = ("guest_journal", "write_back", "journal_marker", "progress_probe", "capacity_probe",
            "metadata_journal")


def describe_phase(usage: PhaseUsage) -> str:
    """Thousands of requests per second, device latency, and PURPOSES and all operations per 100 requests."""
    operations = usage.get_per_request("operations")
    counts = [*(operations[purpose] for purpose in PURPOSES), sum(operations.values())]
    return (f"{usage.goodput_iops / 1000:.1f}k {usage.get_mean_device_latency_ms('guest_journal'):.0f}ms "
            f"{sum(usage.get_per_second('bytes').values()) / 2**20:.0f}M "
            + "/".join(f"{100 * count:.0f}" for count in counts))


def restore_cluster(scenario: ReferenceScenario) -> None:
    scenario.load.set_rate(0)
    scenario.load.discard_backlog()
    scenario.load.drain_requests(120)
    scenario.cluster.wait_until_healthy(timeout=120, interval=0.5)


def run_variant(scenario: ReferenceScenario, arguments: argparse.Namespace, name: str, rate: float) -> str:
    cluster, load = scenario.cluster, scenario.load
    earlier_count = len(cluster.list_ejections())
    meter = PhaseMeter(cluster, [load])
    meter.start_phase(f"{name}-steady")
    load.set_rate(rate)
    time.sleep(arguments.steady_seconds)
    meter.start_phase(f"{name}-freeze")
    freeze_unix_seconds = time.time()
    scenario.freeze_shared_server(arguments.freeze_seconds)
    time.sleep(arguments.freeze_seconds)
    meter.start_phase(f"{name}-resync")
    is_healthy = cluster.try_wait_until_healthy(arguments.heal_timeout_seconds, interval=1)
    meter.start_phase("restore")
    backlog_age_ms = load.get_status()["max_outstanding_age_ms"]
    restore_cluster(scenario)
    status = load.get_status()
    assert status["wrong_read_count"] == status["error_count"] == 0, status["failures"]
    steady_wait_ms, *waits_ms = (status["phases"][phase]["all"]["max_ms"] for phase in meter.phases)
    false_count = len(select_false_ejections(cluster.list_ejections()[earlier_count:], freeze_unix_seconds))
    steady, _, resync = meter.phases.values()
    return (f"wait {steady_wait_ms / 1000:.1f},{max(backlog_age_ms, *waits_ms) / 1000:.1f} "
            f"false {false_count} heal {'>' * (not is_healthy)}{resync.seconds:.0f} "
            f"S {describe_phase(steady)} R {describe_phase(resync)}")


def main() -> None:
    parser = create_argument_parser("overload_causes", __doc__)
    add_scenario_arguments(parser)
    parser.set_defaults(peer_servers=8, rate=0, data_directory=Path("/var/tmp"))
    parser.add_argument("variants", nargs="+", help=f"each consists of keys of {SWITCHES}")
    parser.add_argument("--load-factor", type=float, default=1, help="share of the capacity without switches")
    parser.add_argument("--steady-seconds", type=float, default=8)
    parser.add_argument("--freeze-seconds", type=float, default=8)
    parser.add_argument("--heal-timeout-seconds", type=float, default=25)
    arguments = parser.parse_args()
    with tempfile.NamedTemporaryFile() as switch_file:
        switch_file.truncate(4096)
        os.environ["SIDEWINDER_EXPERIMENTS"] = switch_file.name
        with start_reference_scenario(arguments) as scenario:
            controller = BacklogController(scenario.load)
            capacities = [round(controller.run(seconds)) for seconds in (5, 10, 15)]
            print(f"RESULT capacity in the first 5 s, the next 10 s and the next 15 s: {capacities}")
            for index, variant in enumerate(arguments.variants):
                restore_cluster(scenario)
                names = ",".join(SWITCHES[key] for key in variant)
                os.pwrite(switch_file.fileno(), names.encode().ljust(4096, b"\0"), 0)
                result = run_variant(scenario, arguments, str(index), arguments.load_factor * capacities[-1])
                print(f"RESULT {variant}: {result}", flush=True)


if __name__ == "__main__":
    main()
