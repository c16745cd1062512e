"""Loss of both replicas, and failures that users of other mirrored storage systems have reported."""

import itertools
import math
import time

import pytest

from harness import connect_nbd, wait_until

SERVERS = ("server0", "server1")
SERVER_ORDERS = [SERVERS, SERVERS[::-1]]
BLOCK_SIZE = 4096
OLD_DATA = b"o" * BLOCK_SIZE
NEW_DATA = b"n" * BLOCK_SIZE
OUTAGE_SECONDS = 3  # Longer than every timeout that ejects a replica.


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=2)


@pytest.fixture
def volumes(cluster):
    return cluster.create_attached_volumes(1)


def assert_no_request_completes(load):
    load.start_phase("unavailable")
    load.set_rate(200)
    time.sleep(OUTAGE_SECONDS)
    status = load.get_status()
    assert status["phases"]["unavailable"]["all"]["count"] == 0
    assert status["outstanding_count"] > 0 and status["error_count"] == 0


def read_back_without_server(cluster, load, server):
    """Waits for the resync, then returns the report after a read-back with `server` killed."""
    load.drain_requests()
    cluster.wait_until_healthy()
    cluster.run("cluster", "kill", server)
    load.read_back()
    return load.stop()


def test_frozen_disks_behind_live_network(cluster, volumes, start_load):
    """gluster/glusterfs#1500"""
    load = start_load(volumes, rate=300)
    load.wait_for_writes(100)
    cluster.run("fault", "freeze", "server0")
    time.sleep(OUTAGE_SECONDS)
    assert cluster.get_replica_states("vol0") == {"server0": "stale", "server1": "in_sync"}
    cluster.run("fault", "clear", "server0")
    read_back_without_server(cluster, load, "server1").check()
    assert cluster.get_volume("vol0")["ejection_count"] == 1


def test_equally_limited_bandwidth_ejects_nothing(cluster, volumes, start_load):
    """longhorn/longhorn#2882"""
    for server in SERVERS:
        cluster.run("fault", "limit", server, "--bandwidth", "6M")
    load = start_load(volumes, closed_loop=True, queue_depth=64, request_size="1M", write_fraction=1,
                      zero_fraction=0, hot_block_fraction=0, working_set="1G")
    load.wait_for_writes(16)
    report = load.stop()
    report.check(max_latency_ms=None)
    assert report.max_latency_ms > 5000
    assert cluster.list_ejections() == []


def test_writes_during_clean_stop_are_resynced(cluster, volumes, start_load):
    """LINBIT/drbd#145"""
    cluster.run("cluster", "stop", "server0")
    load = start_load(volumes, rate=20, zero_fraction=0)
    load.wait_for_writes(5)
    load.drain_requests()
    cluster.run("cluster", "start", "server0")
    read_back_without_server(cluster, load, "server1").check()


@pytest.mark.parametrize("host_fault", ["kill", "power-loss"])
def test_stale_replica_that_returns_first_serves_nothing(start_cluster, start_load, host_fault):
    """md-raid-utilities/mdadm#179"""
    cluster = start_cluster(servers=2, enable_power_loss=True)
    load = start_load(cluster.create_attached_volumes(1), rate=300)
    load.wait_for_writes(100)
    cluster.run("cluster", "kill", "server0")
    load.wait_for_writes(200)
    cluster.run("cluster", "kill", "server1")
    cluster.run("cluster", host_fault, "host0")
    cluster.run("cluster", "start", "host0", "server0")
    wait_until(lambda: load.get_status()["reconnect_count"], "the guest reconnects")
    assert_no_request_completes(load)
    assert cluster.get_volume("vol0")["state"] == "stalled"
    cluster.run("cluster", "start", "server1")
    read_back_without_server(cluster, load, "server1").check(max_latency_ms=None)


@pytest.mark.parametrize("lost_server", SERVERS)
@pytest.mark.parametrize("drops_held_write", [False, True])
def test_write_on_one_replica_reads_consistently(cluster, volumes, lost_server, drops_held_write):
    """longhorn/longhorn#6290"""
    with connect_nbd(volumes["vol0"]) as client:
        client.pwrite(OLD_DATA, 0)
        cluster.run("fault", "freeze", "server0")
        client.aio_pwrite(NEW_DATA, 0)
        time.sleep(0.05)
        cluster.run("cluster", "kill", "host0")
    if drops_held_write:
        cluster.run("cluster", "kill", "server0")
        cluster.run("cluster", "start", "server0")
        wait_until(lambda: cluster.list_servers()["server0"]["state"] == "up", "server0 is up")
    cluster.run("cluster", "start", "host0")
    cluster.run("fault", "clear", "server0")
    with connect_nbd(volumes["vol0"], timeout=60) as client:
        first_data = client.pread(BLOCK_SIZE, 0)
        assert first_data in (OLD_DATA, NEW_DATA)
        cluster.wait_until_healthy()
        cluster.run("cluster", "kill", lost_server)
        assert client.pread(BLOCK_SIZE, 0) == first_data


def test_many_resyncs_stay_within_limit(start_cluster, start_load):
    """longhorn/longhorn#2460"""
    bandwidth = 100 << 20
    cluster = start_cluster(servers=2, hosts=4, server_bandwidth=bandwidth)
    volumes = cluster.create_attached_volumes(200, size="1G")
    load = start_load(volumes, rate=1000, volume_skew=0)
    cluster.run("cluster", "kill", "server0")
    load.wait_for_writes(4000)
    cluster.wait_until_ejected(volumes, "server0")
    samples = [(time.monotonic(), 0, 0)]  # Time before the query, resync bytes, time after it.
    cluster.run("cluster", "start", "server0")

    def sample_until_healthy():
        samples.append((time.monotonic(), cluster.list_servers()["server0"]["resync_bytes_total"],
                        time.monotonic()))
        return all(volume["state"] == "healthy" for volume in cluster.list_volumes().values())

    wait_until(sample_until_healthy, "the volumes are healthy", timeout=180)
    assert samples[-1][1] > 0.2 * bandwidth
    for (start_time, start_bytes, _), (_, end_bytes, end_time) in itertools.combinations(samples, 2):
        assert end_bytes - start_bytes <= 0.2 * bandwidth * math.ceil(end_time - start_time)
    assert [ejection["server"] for ejection in cluster.list_ejections()] == ["server0"] * len(volumes)
    read_back_without_server(cluster, load, "server1").check()


@pytest.mark.parametrize("start_order", SERVER_ORDERS, ids="-".join)
def test_both_servers_restart(cluster, volumes, start_load, start_order):
    """longhorn/longhorn#1035"""
    load = start_load(volumes, rate=300)
    load.wait_for_writes(100)
    cluster.run("cluster", "kill", *SERVERS)
    for server in start_order:
        time.sleep(OUTAGE_SECONDS)
        cluster.run("cluster", "start", server)
        assert "in_sync" in cluster.get_replica_states("vol0").values()
    load.wait_for_writes(100)
    read_back_without_server(cluster, load, start_order[0]).check(max_latency_ms=None)


@pytest.mark.parametrize("thaw_order", SERVER_ORDERS, ids="-".join)
def test_io_waits_while_both_servers_are_frozen(cluster, volumes, start_load, thaw_order):
    load = start_load(volumes, rate=200, write_fraction=1)  # A read of unwritten space needs no disk.
    load.wait_for_writes(100)
    load.drain_requests()
    for server in SERVERS:
        cluster.run("fault", "freeze", server)
    assert_no_request_completes(load)
    assert cluster.get_volume("vol0")["state"] == "stalled"
    assert cluster.list_ejections() == []
    cluster.run("fault", "clear", thaw_order[0])
    load.drain_requests()
    assert [ejection["server"] for ejection in cluster.list_ejections()] == [thaw_order[1]]
    cluster.run("fault", "clear", thaw_order[1])
    read_back_without_server(cluster, load, thaw_order[0]).check(max_latency_ms=None)
