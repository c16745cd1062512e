"""Upgraded hosts beside servers of release 2.0.1, whose replies have no time account."""

import time

import pytest

from case_helpers import check_promise, get_released_executable, known_bug
from harness import MAX_GUEST_WAIT_MS, SIDEWINDER_EXECUTABLE

pytestmark = pytest.mark.isolated


@pytest.fixture(name="cluster")
def start_half_upgraded_cluster(start_cluster):
    cluster = start_cluster(executable=get_released_executable("bb4060c"), servers=2, hosts=1,
                            disks_per_server=1)
    cluster.executable = SIDEWINDER_EXECUTABLE
    for node in ("controller0", "host0"):
        cluster.run("cluster", "stop", node)
        cluster.run("cluster", "start", node)
    return cluster


@pytest.mark.parametrize("fault", [("freeze",), ("hang", "--probability", 0.01)], ids=["freeze", "hang"])
def test_faulty_released_server_is_ejected_in_time(cluster, start_load, fault):
    load = start_load(cluster.create_attached_volumes(1), rate=500, prefill=True)
    load.start_phase("fault")
    cluster.run("fault", fault[0], "server1", *fault[1:])
    time.sleep(4)
    load.drain_requests()
    status = load.get_status()
    assert (status["wrong_read_count"], status["error_count"]) == (0, 0), status["failures"]
    assert {event["server"] for event in cluster.list_ejections()} == {"server1"}
    assert status["phases"]["fault"]["all"]["max_ms"] <= MAX_GUEST_WAIT_MS


def test_overloaded_released_servers_stay(cluster, start_load):
    load = start_load(cluster.create_attached_volumes(2), rate=0, prefill=True, closed_loop=True,
                      queue_depth=256, request_size="64K", write_fraction=1, zero_fraction=0)
    cluster.run("fault", "limit", "server0", "--bandwidth", "15M")
    cluster.run("fault", "limit", "server1", "--bandwidth", "10M")
    load.start_phase("overload")
    load.set_rate(1)
    time.sleep(6)
    assert load.get_status()["phases"]["overload"]["all"]["max_ms"] > MAX_GUEST_WAIT_MS
    assert cluster.list_ejections() == []


@known_bug("the capacity of an upgraded server is not compared with that of a server of release 2.0.1",
           r"max_wait_ms=(?P<max_wait_ms>\d+)", max_wait_ms=(2000, 4500), is_race=True)
def test_slowed_disk_beside_a_released_server_is_ejected_in_time(cluster, start_load):
    cluster.run("cluster", "stop", "server0")
    cluster.run("cluster", "start", "server0")
    load = start_load(cluster.create_attached_volumes(4), rate=0, prefill=True, closed_loop=True,
                      queue_depth=32, request_size="16K")
    for server in ("server0", "server1"):
        cluster.run("fault", "limit", server, "--iops", 1000)
    load.set_rate(1)
    time.sleep(2)
    load.start_phase("slow")
    cluster.run("fault", "limit", "server0", "--iops", 30)
    time.sleep(5)
    status = load.get_status()
    assert (status["wrong_read_count"], status["error_count"]) == (0, 0), status["failures"]
    max_wait_ms = max(status["max_outstanding_age_ms"], status["phases"]["slow"]["all"]["max_ms"])
    check_promise(max_wait_ms <= MAX_GUEST_WAIT_MS, f"max_wait_ms={max_wait_ms:.0f}")
