#!/usr/bin/python3
"""Idle cost and restart time of a host with 15 volumes, and the duration of a live migration's handover."""

import argparse
import os
import statistics
import time
from pathlib import Path

from harness import Cluster, Load, connect_nbd
from harness.benchmark import Summary, create_argument_parser, start_benchmark_cluster

IDLE_SECONDS = 20
REPEAT_COUNT = 10


def read_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure_idle_host(cluster: Cluster, summary: Summary, label: str) -> None:
    pid = cluster.list_nodes()["host0"]["pid"]
    start_cpu_seconds = read_cpu_seconds(pid)
    time.sleep(IDLE_SECONDS)
    cpu_percent = 100 * (read_cpu_seconds(pid) - start_cpu_seconds) / IDLE_SECONDS
    resident_bytes = int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")
    summary.add_target(f"idle {label}: CPU, % of a core", cpu_percent, 1)
    summary.add_target(f"idle {label}: resident memory, MB", resident_bytes / 1e6, 64)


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


def run_benchmark(arguments: argparse.Namespace) -> Summary:
    summary = Summary("Host daemon with 15 volumes")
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
            report = load.stop()
        measure_idle_host(cluster, summary, "after load")
        summary.add_requirement("ejections", len(cluster.list_ejections()))
    summary.add_load_correctness(report)
    summary.add_target("SIGKILL without control plane: longest wait, ms", report.max_latency_ms, 1000)
    return summary


if __name__ == "__main__":
    run_benchmark(create_argument_parser("host_daemon", __doc__).parse_args()).print_and_exit()
