#!/usr/bin/python3
"""What quorum mode costs reads. Each case keeps its load running, and switches the mode in every round."""

import argparse
import statistics
import time

from harness import Cluster, Load
from harness.benchmark import Summary, create_argument_parser, log_progress, start_benchmark_cluster
from harness.cpu_usage import CpuMeter

MAX_COST_PERCENT = 10
READS = {"write_fraction": 0, "closed_loop": True}
# The options of sidewinder-load.
CASES: dict[str, dict[str, object]] = {
    "4K, depth 1": {**READS, "request_size": "4K", "queue_depth": 1},
    "4K, depth 32": {**READS, "request_size": "4K", "queue_depth": 32},
    "128K, depth 8": {**READS, "request_size": "128K", "queue_depth": 8},
    "reference mix, 500 IOPS": {"rate": 500},
}


def measure_case(cluster: Cluster, name: str, case: str, arguments: argparse.Namespace,
                 summary: Summary) -> None:
    cluster.run("volume", "create", name, "--size", "50G", "--replicas", arguments.replicas)
    cores: dict[str, float] = {}
    with Load({name: cluster.attach_volume(name)}, prefill=True, working_set="64M", seed=arguments.seed,
              **CASES[case]) as load:
        for round_index in range(arguments.rounds):
            for mode in ("all", "quorum"):
                load.start_phase("switch")
                cluster.run("volume", "fencing", name, mode)
                load.start_phase(f"{mode}{round_index}")
                meter = CpuMeter(cluster, load)
                time.sleep(arguments.round_seconds)
                cores_by_role = meter.measure_cores_by_role()
                cores[f"{mode}{round_index}"] = cores_by_role["host"] + cores_by_role["server"]
        load.start_phase("switch")
        report = load.stop()

    # In a closed loop, the mean latency is the inverse of the throughput.
    latency_key = "mean_ms" if "closed_loop" in CASES[case] else "p50_ms"
    latencies = {phase: report.get_latency("read", phase)[latency_key] for phase in cores}
    cpu_costs = {phase: cores[phase] / report.get_latency("all", phase)["count"] for phase in cores}

    def list_increases(figures: dict[str, float]) -> list[float]:
        return [100 * (figures[f"quorum{index}"] / figures[f"all{index}"] - 1)
                for index in range(arguments.rounds)]

    summary.add_heading(case)
    summary.add_requirement("wrong reads and errors", sum(report.get_failure_counts().values()))
    default_latencies = [latencies[f"all{index}"] for index in range(arguments.rounds)]
    summary.add_figure("read latency in the default mode, us", 1000 * statistics.median(default_latencies))
    summary.add_target("median increase of the latency, %", statistics.median(list_increases(latencies)),
                       MAX_COST_PERCENT)
    lower_quartile, _, upper_quartile = statistics.quantiles(list_increases(latencies))
    summary.add_figure("in the worst round, %", max(list_increases(latencies)),
                       f"quartiles {lower_quartile:.0f} and {upper_quartile:.0f}")
    summary.add_figure("median increase of CPU time per request, %",
                       statistics.median(list_increases(cpu_costs)))


def run_benchmark(arguments: argparse.Namespace) -> Summary:
    summary = Summary(f"Reads in quorum mode with {arguments.replicas} replicas")
    with start_benchmark_cluster(arguments, servers=arguments.replicas, disks_per_server=1) as cluster:
        if latency := arguments.device_latency:
            for server in cluster.get_node_names("server"):
                cluster.run("fault", "slow", server, "--median", latency, "--p99", latency)
        for index, case in enumerate(CASES):
            log_progress(case)
            measure_case(cluster, f"vol{index}", case, arguments, summary)
    return summary


if __name__ == "__main__":
    parser = create_argument_parser("quorum_reads", __doc__)
    parser.add_argument("--replicas", type=int, choices=(2, 3), default=2)
    parser.add_argument("--device-latency", help="added to each disk operation, such as 0.2ms")
    parser.add_argument("--rounds", type=int, default=15)
    parser.add_argument("--round-seconds", type=float, default=0.5, help="in each mode")
    run_benchmark(parser.parse_args()).print_and_exit()
