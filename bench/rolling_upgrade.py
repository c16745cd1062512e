#!/usr/bin/python3
"""Upgrades a cluster of an older release under verified load: controllers, hosts, servers, one at a time."""

import argparse
import os
from pathlib import Path

from harness import MAX_GUEST_WAIT_MS, SIDEWINDER_EXECUTABLE, Cluster, Load, connect_nbd
from harness.benchmark import Summary, create_argument_parser, log_progress, start_benchmark_cluster

UPGRADE_ORDER = ("controller", "host", "server")


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser("rolling_upgrade", __doc__)
    parser.add_argument("old_binary_directory", type=Path, help="holds the older release's `sidewinder`")
    parser.add_argument("--volumes", type=int, default=12, help="number of volumes")
    parser.add_argument("--rate", type=int, default=600, help="requests per second")
    return parser.parse_args()


def check_executable(cluster: Cluster, node: str, expected_path: Path) -> None:
    actual_path = os.readlink(f"/proc/{cluster.list_nodes()[node]['pid']}/exe")
    if actual_path != str(expected_path.resolve()):
        raise AssertionError(f"{node} runs {actual_path}, expected {expected_path}")


def check_volume_life_cycle(cluster: Cluster, name: str) -> None:
    """Creates a volume, and passes data from each host to the next."""
    cluster.create_volume(name, "1G")
    expected_data = bytes(4096)
    for host in cluster.get_node_names("host"):
        uri = cluster.attach_volume(name, host)
        cluster.wait_until_healthy([name])
        with connect_nbd(uri) as handle:
            if handle.pread(len(expected_data), 0) != expected_data:
                raise AssertionError(f"{host} read wrong data from {name}")
            expected_data = os.urandom(len(expected_data))
            handle.pwrite(expected_data, 0)
        cluster.run("volume", "detach", name)


def run_benchmark(arguments: argparse.Namespace) -> Summary:
    old_executable = arguments.old_binary_directory / "sidewinder"
    with start_benchmark_cluster(arguments, old_executable, controllers=2, hosts=3, servers=3) as cluster:
        volumes = cluster.create_attached_volumes(arguments.volumes)
        with Load(volumes, rate=arguments.rate, seed=arguments.seed) as load:
            load.wait_for_writes(arguments.rate)
            cluster.executable = SIDEWINDER_EXECUTABLE
            for role in UPGRADE_ORDER:
                load.start_phase(role)
                for node in cluster.get_node_names(role):
                    log_progress(f"upgrading {node}")
                    check_executable(cluster, node, old_executable)
                    if role == "server":
                        cluster.run("server", "ok-to-stop", node, "--wait")
                    cluster.run("cluster", "stop", node)
                    cluster.run("cluster", "up")
                    check_executable(cluster, node, SIDEWINDER_EXECUTABLE)
                    load.wait_for_writes(arguments.rate)
                    cluster.wait_until_healthy()
                    check_volume_life_cycle(cluster, f"after-{node}")
            load.drain_requests()
            load.read_back()
            report = load.stop()
        mismatch_bytes = sum(cluster.run_json("volume", "scrub", name)["mismatch_bytes"] for name in volumes)
        final_volumes = cluster.list_volumes().values()
        refusals = cluster.run_json("events", "--kind", "access_refused")

    summary = Summary(f"Rolling upgrade of 8 nodes under {arguments.volumes} volumes")
    summary.add_load_correctness(report)
    summary.add_requirement("volumes that are not healthy",
                            sum(volume["state"] != "healthy" for volume in final_volumes))
    summary.add_requirement("bytes that differ between replicas", mismatch_bytes)
    summary.add_requirement("refused hosts", len(refusals))
    for role in UPGRADE_ORDER:
        summary.add_target(f"{role}s: longest wait, ms", report.get_latency("all", role)["max_ms"],
                           MAX_GUEST_WAIT_MS)
    summary.add_figure("ejections", sum(volume["ejection_count"] for volume in final_volumes))
    return summary


if __name__ == "__main__":
    run_benchmark(parse_arguments()).print_and_exit()
