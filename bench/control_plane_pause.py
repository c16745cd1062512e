#!/usr/bin/python3
"""Longest guest wait when a server freezes together with a part of the control plane.

Compare the default with --set controller.default_fencing=quorum.
"""

import argparse
import time

from harness import Load
from harness.benchmark import Summary, create_argument_parser, log_progress, start_benchmark_cluster

OUTAGE_SECONDS = 8
# The nodes that each phase pauses. One of the three etcd members is the leader in its phase.
PAUSED_NODES: dict[str, list[str]] = {
    "nothing": [],
    "controller0": ["controller0"],
    "etcd0": ["etcd0"],
    "etcd1": ["etcd1"],
    "etcd2": ["etcd2"],
    "all_etcd": ["etcd0", "etcd1", "etcd2"],
}


def run_benchmark(arguments: argparse.Namespace) -> Summary:
    with start_benchmark_cluster(arguments, servers=2, hosts=10, controllers=3, etcd_members=3) as cluster:
        volumes = cluster.create_attached_volumes(50)
        with Load(volumes, rate=1650, seed=arguments.seed) as load:
            for phase, nodes in PAUSED_NODES.items():
                log_progress(f"pausing {phase}")
                load.start_phase(phase)
                cluster.run("fault", "freeze", "server0", "--duration", f"{2 * OUTAGE_SECONDS}s")
                if nodes:
                    cluster.run("cluster", "pause", *nodes)
                time.sleep(OUTAGE_SECONDS)
                if nodes:
                    cluster.run("cluster", "resume", *nodes)
                time.sleep(OUTAGE_SECONDS)
                cluster.wait_until_healthy()
            load.read_back()
            report = load.stop()

    summary = Summary(f"Server freeze under 50 volumes, control plane nodes paused for {OUTAGE_SECONDS} s")
    summary.add_load_correctness(report)
    for phase in PAUSED_NODES:
        summary.add_figure(f"{phase} paused: longest wait, ms", report.get_latency("all", phase)["max_ms"])
    return summary


if __name__ == "__main__":
    run_benchmark(create_argument_parser("control_plane_pause", __doc__).parse_args()).print_and_exit()
