#!/usr/bin/python3
"""Upgrades a cluster of an older release under verified load: controllers, hosts, servers, one at a time."""

import argparse
import os
from contextlib import ExitStack
from pathlib import Path

from harness import (MAX_GUEST_WAIT_MS, SIDEWINDER_EXECUTABLE, Cluster, Guest, Load, build_nbd_arguments,
                     build_vhost_user_arguments, connect_nbd)
from harness.benchmark import Summary, create_argument_parser, log_progress, start_benchmark_cluster
from harness.guest_writer import GuestWriter

UPGRADE_ORDER = ("controller", "host", "server")


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser("rolling_upgrade", __doc__)
    parser.add_argument("old_binary_directory", type=Path, help="holds the older release's `sidewinder`")
    parser.add_argument("--volumes", type=int, default=12, help="number of volumes")
    parser.add_argument("--rate", type=int, default=600, help="requests per second")
    parser.add_argument("--guests", action="store_true", help="also run a Linux guest on NBD and vhost-user")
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


def start_guest_writer(stack: ExitStack, cluster: Cluster, interface: str) -> GuestWriter:
    name = f"guest-{interface}"
    cluster.create_volume(name, "1G")
    uri = cluster.attach_volume(name)
    socket_path = cluster.get_volume(name)["attachment"]["vhost_user_socket_path"]
    arguments = build_nbd_arguments(uri) if interface == "nbd" else build_vhost_user_arguments(socket_path)
    return GuestWriter(stack.enter_context(Guest(arguments)))


def run_benchmark(arguments: argparse.Namespace) -> Summary:
    old_executable = arguments.old_binary_directory / "sidewinder"
    with (start_benchmark_cluster(arguments, old_executable, controllers=2, hosts=3, servers=3) as cluster,
          ExitStack() as stack):
        volumes = cluster.create_attached_volumes(arguments.volumes)
        writers = {interface: start_guest_writer(stack, cluster, interface)
                   for interface in ("nbd", "vhost-user") if arguments.guests}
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
                    for writer in writers.values():
                        writer.wait_for_writes(5)
                    cluster.wait_until_healthy()
                    check_volume_life_cycle(cluster, f"after-{node}")
            load.drain_requests()
            load.read_back()
            report = load.stop()
        guest_waits_ms = {interface: writer.stop_and_verify() for interface, writer in writers.items()}
        mismatch_bytes = sum(cluster.run_json("volume", "scrub", name)["mismatch_bytes"]
                             for name in cluster.list_volumes())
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
    for interface, wait_ms in guest_waits_ms.items():
        summary.add_target(f"{interface} guest: longest wait, ms", wait_ms, MAX_GUEST_WAIT_MS)
    summary.add_figure("ejections", sum(volume["ejection_count"] for volume in final_volumes))
    return summary


if __name__ == "__main__":
    run_benchmark(parse_arguments()).print_and_exit()
