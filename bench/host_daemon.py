#!/usr/bin/python3
"""Idle cost and restart time of a host with 15 volumes, and the duration of a live migration's handover."""

import argparse
import statistics
import time

from harness import Cluster, Load, connect_nbd
from harness.benchmark import Summary, create_argument_parser, start_benchmark_cluster
from harness.cpu_usage import read_cpu_seconds, read_resident_bytes
from harness.load import RateMeter
from harness.reference_scenario import REFERENCE_BURST_DELAYS
from harness.timeline import save_timeline

IDLE_SECONDS = 20
REPEAT_COUNT = 10
BURST_RATE = 5000
BURST_SECONDS = 10


def measure_idle_host(cluster: Cluster, summary: Summary, label: str) -> None:
    pid = cluster.list_nodes()["host0"]["pid"]
    start_cpu_seconds = read_cpu_seconds(pid)
    time.sleep(IDLE_SECONDS)
    cpu_percent = 100 * (read_cpu_seconds(pid) - start_cpu_seconds) / IDLE_SECONDS
    summary.add_target(f"idle {label}: CPU, % of a core", cpu_percent, 1)
    summary.add_target(f"idle {label}: resident memory, MB", read_resident_bytes(pid) / 1e6, 64)


def measure_handovers(cluster: Cluster, summary: Summary) -> None:
    cluster.create_volume("migrated")
    owner_uri = cluster.attach_volume("migrated")
    standby_uri = cluster.run_json("volume", "attach", "migrated", "--host", "host1", "--standby")["nbd_uri"]
    durations_ms = []
    wrong_read_count = 0
    with connect_nbd(owner_uri) as owner, connect_nbd(standby_uri) as standby:
        for index in range(REPEAT_COUNT):
            data = bytes([index + 1]) * 4096
            start_time = time.monotonic()
            standby.pwrite(data, 0)
            durations_ms.append(1000 * (time.monotonic() - start_time))
            owner, standby = standby, owner
            wrong_read_count += standby.pread(len(data), 0) != data
    cluster.run("volume", "detach", "migrated")
    summary.add_requirement("wrong forwarded reads", wrong_read_count)
    summary.add_figure("write with a handover: median, ms", statistics.median(durations_ms))
    summary.add_figure("write with a handover: longest, ms", max(durations_ms))


def restart_host(cluster: Cluster, load: Load) -> None:
    cluster.run("cluster", "kill", "controller0", "etcd0")
    for _ in range(REPEAT_COUNT):
        load.wait_for_writes(300)
        cluster.run("cluster", "kill", "host0")
        cluster.run("cluster", "start", "host0")
    cluster.run("cluster", "start", "etcd0", "controller0")
    load.wait_for_writes(3000)


def run_burst(cluster: Cluster, load: Load, summary: Summary) -> None:
    servers = cluster.get_node_names("server")
    for server in servers:
        cluster.run("fault", "slow", server, *REFERENCE_BURST_DELAYS)
    load.start_phase("burst")
    load.set_rate(BURST_RATE)
    rate_meter = RateMeter(load)
    time.sleep(BURST_SECONDS)
    summary.add_rate_target("burst", rate_meter.measure_completed_iops(), BURST_RATE)
    load.drain_requests()
    for server in servers:
        cluster.run("fault", "clear", server)


def run_benchmark(arguments: argparse.Namespace) -> Summary:
    title = "Host daemon with 15 volumes"
    summary = Summary(title)
    with start_benchmark_cluster(arguments, hosts=2) as cluster:
        volumes = {}
        for name in (f"vol{index}" for index in range(15)):
            cluster.create_volume(name, "500G")
            volumes[name] = cluster.attach_volume(name)
        measure_idle_host(cluster, summary, "before load")
        measure_handovers(cluster, summary)
        with Load(volumes, rate=500, seed=arguments.seed) as load:
            restart_host(cluster, load)
            load.read_back()
            load.drain_requests()
            measure_idle_host(cluster, summary, "after a restart")
            run_burst(cluster, load, summary)
            measure_idle_host(cluster, summary, "after a burst")
            load.read_back()
            report = load.stop()
        summary.add_requirement("ejections", len(cluster.list_ejections()))
    save_timeline(report, title, arguments.output_directory)
    summary.add_load_correctness(report)
    summary.add_wait_requirement(report, "burst")
    summary.add_target("SIGKILL without control plane: longest wait, ms",
                       report.get_latency("all", "initial")["max_ms"], 1000)
    return summary


if __name__ == "__main__":
    run_benchmark(create_argument_parser("host_daemon", __doc__).parse_args()).print_and_exit()
