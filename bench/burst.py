#!/usr/bin/python3
"""Healthy disks become slow, at ten times the peak load and when nearly idle. Nothing may be ejected."""

import argparse
import random
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Optional, Sequence

from harness.benchmark import Summary, create_argument_parser, log_progress
from harness.cpu_usage import CpuMeter
from harness.reference_scenario import (REFERENCE_BURST_DELAYS, SHARED_SERVER, ReferenceScenario,
                                        add_scenario_arguments, describe_scenario, start_reference_scenario)
from harness.timeline import save_timeline

IDLE_RATE_PER_DISK = 2
WRITE_FRACTION = 0.65  # Of the reference traffic.
TARGET_WRITE_COUNT = 10_000_000
ABORT_WAIT_MS = 5000  # A longer wait shows that the machine cannot sustain the rate.


@dataclass(frozen=True)
class Variant:
    delays: Sequence[str] = REFERENCE_BURST_DELAYS
    is_one_sided: bool = False
    is_idle: bool = False
    has_pauses: bool = False  # About once a second, one whole server freezes for 300 ms.


VARIANTS = {
    "both-sides": Variant(),
    "one-side": Variant(is_one_sided=True),
    "constant": Variant(delays=("--median", "300ms", "--p99", "300ms")),
    "pauses": Variant(has_pauses=True),
    "idle-both-sides": Variant(is_idle=True),
    "idle-one-side": Variant(is_idle=True, is_one_sided=True),
}


@dataclass(frozen=True)
class VariantResult:
    write_count: int  # Completed before the variant ended.
    completed_iops: int
    ejection_count: int
    hedged_read_percent: float
    cores_by_role: dict[str, float]


def parse_arguments(command_line: Optional[Sequence[str]] = None) -> argparse.Namespace:
    parser = create_argument_parser("burst", __doc__)
    add_scenario_arguments(parser)
    parser.add_argument("--variants", nargs="+", choices=VARIANTS, default=list(VARIANTS), help="in order")
    parser.add_argument("--burst-factor", type=float, default=10, help="multiplies --rate")
    parser.add_argument("--writes", type=int, default=2_500_000, help="writes in each busy variant")
    parser.add_argument("--idle-writes", type=int, default=750, help="writes in each idle variant")
    parser.add_argument("--overloaded", action="store_true",
                        help="for too few cores: offer all --writes, however long requests wait")
    # The fault layer supplies the latency; one physical disk could not serve the burst of all 48. With one
    # peer, both servers hold 400 replicas and take a whole server's burst.
    parser.set_defaults(data_directory=Path("/dev/shm"), peer_servers=1)
    return parser.parse_args(command_line)


def get_required_write_count(variant: Variant, arguments: argparse.Namespace) -> int:
    return int(arguments.idle_writes if variant.is_idle else arguments.writes)


def run_variant(scenario: ReferenceScenario, name: str, arguments: argparse.Namespace) -> VariantResult:
    log_progress(f"running {name}")
    cluster, load, variant = scenario.cluster, scenario.load, VARIANTS[name]
    servers = [SHARED_SERVER] + ([] if variant.is_one_sided else scenario.peer_servers)
    generator = random.Random(arguments.seed)
    rate = (IDLE_RATE_PER_DISK * arguments.disks_per_server if variant.is_idle
            else arguments.rate * arguments.burst_factor)
    if variant.is_idle:
        load.set_rate(0)  # The reads during the scrape would outnumber those of the variant.
    initial_metrics = cluster.sum_metrics("host")
    cpu_meter = CpuMeter(cluster, load)
    load.start_phase(name)
    start_time = time.monotonic()
    load.set_rate(rate)
    for server in servers:
        cluster.run("fault", "slow", server, *variant.delays)
    while True:
        status = load.get_status()
        write_count = status["phases"][name]["write"]["count"]
        if write_count >= get_required_write_count(variant, arguments):
            break
        if arguments.overloaded:
            if (time.monotonic() - start_time) * rate * WRITE_FRACTION >= get_required_write_count(
                    variant, arguments):
                break
        elif status["max_outstanding_age_ms"] > ABORT_WAIT_MS:
            log_progress(f"aborting {name}: a request has waited over {ABORT_WAIT_MS} ms")
            break  # Fails the requirement on write_count.
        time.sleep(generator.uniform(0.8, 1.2))
        if variant.has_pauses:
            cluster.run("fault", "freeze", generator.choice(servers), "--duration", "300ms")
    completed_iops = round(status["phases"][name]["all"]["count"] / (time.monotonic() - start_time))
    cores_by_role = cpu_meter.measure_cores_by_role()
    log_progress(f"completed {completed_iops:,} IOPS on {sum(cores_by_role.values()):.1f} cores")
    load.drain_requests(timeout=300)
    for server in servers:
        cluster.run("fault", "clear", server)
    cluster.wait_until_healthy(timeout=600)
    metrics = cluster.sum_metrics("host")

    def get_increase(counter: str) -> int:
        metric = f"sidewinder_host_{counter}_total"
        return int(metrics[metric] - initial_metrics[metric])

    hedged_read_percent = 100 * get_increase("hedged_reads") / max(1, get_increase("replica_reads"))
    return VariantResult(write_count, completed_iops, get_increase("ejections"), hedged_read_percent,
                         cores_by_role)


def run_benchmark(arguments: argparse.Namespace) -> Summary:
    with start_reference_scenario(arguments) as scenario:
        results = {}
        for name in arguments.variants:
            # Each burst starts from latency estimates that reflect fast disks.
            scenario.load.start_phase("initial")
            scenario.load.set_rate(arguments.rate)
            time.sleep(2)
            results[name] = run_variant(scenario, name, arguments)
        scenario.load.read_back()
        report = scenario.load.stop()
        ejections = scenario.cluster.list_ejections()

    title = f"Burst: {describe_scenario(arguments)} x {arguments.burst_factor:g}"
    save_timeline(report, title, arguments.output_directory)
    summary = Summary(title)
    summary.add_load_correctness(report)
    summary.add_requirement("whole run: ejections", len(ejections))
    if arguments.overloaded:
        summary.add_figure("longest wait, ms", report.max_latency_ms)
        summary.add_figure("completed writes", report.get_latency("write")["count"])
        return summary
    summary.add_wait_requirement(report)
    summary.add_minimum_target("burst writes", sum(result.write_count for result in results.values()),
                               TARGET_WRITE_COUNT)
    for name, result in results.items():
        latency = report.get_latency("all", name)
        summary.add_minimum_requirement(f"{name}: writes", result.write_count,
                                        get_required_write_count(VARIANTS[name], arguments))
        if VARIANTS[name].is_idle:  # The count of so few Poisson arrivals varies by over 5%.
            summary.add_figure(f"{name}: completed IOPS", result.completed_iops)
        else:
            summary.add_rate_target(name, result.completed_iops, arguments.rate * arguments.burst_factor)
        summary.add_figure(f"{name}: p99, ms", latency["p99_ms"], f"p50 {latency['p50_ms']:.0f} ms")
        summary.add_cpu_usage(name, result.cores_by_role)
        summary.add_requirement(f"{name}: ejections", result.ejection_count)
        summary.add_wait_requirement(report, name)
        summary.add_target(f"{name}: hedged reads, %", result.hedged_read_percent, 10)
    return summary


if __name__ == "__main__":
    run_benchmark(parse_arguments()).print_and_exit()
