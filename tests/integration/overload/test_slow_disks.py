"""One disk's share of the 10x burst, on disks that answer within 300 ms and have no throughput limit."""

import os
import signal
import time

import pytest

from case_helpers import check_promise
from harness import MAX_GUEST_WAIT_MS

pytestmark = pytest.mark.isolated
SERVERS = ("server0", "server1")


def check_burst_is_served(cluster, load):
    max_latency_ms = load.get_status()["total"]["all"]["max_ms"]  # A backlog would delay stop() for minutes.
    check_promise(max_latency_ms <= MAX_GUEST_WAIT_MS, f"max_latency_ms={max_latency_ms:.0f}")
    load.stop().check()
    ejections = [event["detail"] for event in cluster.list_ejections()]
    check_promise(not ejections, f"ejections={ejections}")


def test_random_latency_with_a_high_median(start_cluster, start_load):
    cluster = start_cluster(servers=2, disks_per_server=1, hosts=1)
    load = start_load(cluster.create_attached_volumes(16, "100G"), rate=5400, request_size="12K",
                      working_set="32M", volume_skew=0, hot_block_fraction=0, zero_fraction=0)
    time.sleep(2)
    for server in SERVERS:
        cluster.run("fault", "slow", server, "--median", "130ms", "--p99", "300ms", "--max", "300ms")
    time.sleep(45)
    check_burst_is_served(cluster, load)


def test_constant_latency_after_short_pauses(start_cluster, start_load):
    cluster = start_cluster(servers=2, disks_per_server=1, hosts=1, disk_size="8T")
    load = start_load(cluster.create_attached_volumes(16, "100G"), rate=540, working_set="16M", prefill=True)
    process_ids = [cluster.list_nodes()[server]["pid"] for server in SERVERS]
    time.sleep(2)
    load.set_rate(5400)
    for server in SERVERS:
        cluster.run("fault", "slow", server, "--median", "300ms", "--p99", "300ms")
    for signal_number, seconds in [(signal.SIGSTOP, 0.07), (signal.SIGCONT, 0.13)] * 8:
        for process_id in process_ids:
            os.kill(process_id, signal_number)
        time.sleep(seconds)
    time.sleep(16)
    check_burst_is_served(cluster, load)


def test_checkpoints_keep_up_with_the_busiest_volume_at_a_constant_latency(start_cluster, start_load):
    cluster = start_cluster(servers=2, disks_per_server=1, hosts=1, disk_size="8T")
    load = start_load(cluster.create_attached_volumes(1, "100G"), rate=1050, working_set="256M", prefill=True,
                      connections=16)
    time.sleep(2)
    load.set_rate(10500)
    for server in SERVERS:
        cluster.run("fault", "slow", server, "--median", "300ms", "--p99", "300ms")
    time.sleep(25)
    check_burst_is_served(cluster, load)
