"""The bandwidth that a server learns from a saturated disk, which sets the limit of its repairs."""

import re
import time

import pytest

from harness import wait_until

LIMITED_BANDWIDTH = 8 << 20


@pytest.fixture(name="cluster")
def start_learning_cluster(start_cluster):
    cluster = start_cluster(servers=2, disks_per_server=1)
    config_path = cluster.directory / "server0/server.toml"
    config_path.write_text(re.sub("disk_bandwidth = .*", "", config_path.read_text()))
    cluster.run("cluster", "kill", "server0")
    cluster.run("cluster", "start", "server0")
    return cluster


def get_bandwidth(cluster):
    return cluster.list_servers()["server0"]["bandwidth_bytes_per_second"]


def saturate_disks(cluster, start_load, fault, *fault_options):
    volumes = cluster.create_attached_volumes(4)
    for server in ("server0", "server1"):
        cluster.run("fault", fault, server, *fault_options)
    load = start_load(volumes, closed_loop=True, queue_depth=8)
    wait_until(lambda: get_bandwidth(cluster) < 4 * LIMITED_BANDWIDTH, "server0 learns a low bandwidth")
    load.stop().check()


def test_bandwidth_recovers_after_a_slow_fault(cluster, start_load):
    initial_bandwidth = get_bandwidth(cluster)
    saturate_disks(cluster, start_load, "slow", "--median", "50ms", "--p99", "100ms")
    cluster.run("fault", "clear", "server0")
    wait_until(lambda: get_bandwidth(cluster) == initial_bandwidth, "the bandwidth recovers")


def test_bandwidth_of_a_limited_disk_stays_low(cluster, start_load):
    saturate_disks(cluster, start_load, "limit", "--bandwidth", LIMITED_BANDWIDTH)
    time.sleep(8)
    assert get_bandwidth(cluster) <= 1.1 * LIMITED_BANDWIDTH
