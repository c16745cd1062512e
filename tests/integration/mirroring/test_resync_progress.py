"""Resync converges under any write load, and keeps its progress when a node is interrupted."""

import os
import time

import pytest

from harness import connect_nbd, wait_until

MIB = 1 << 20
BACKGROUND_FRACTION = 0.2
# The host has about 1 MiB of copies in flight. They may be repeated, or stored without being counted.
IN_FLIGHT_TOLERANCE = 2 * MIB
# A restarted host also compares the copies of the last 500 ms, at 6 MiB/s.
PROGRESS_TOLERANCE = 3 * MIB + IN_FLIGHT_TOLERANCE


def get_copied_bytes(cluster):
    return cluster.read_metrics("host0")["sidewinder_host_resync_copied_bytes_total"]


def get_guest_bytes(cluster):
    return cluster.read_metrics("server1")["sidewinder_server_guest_bytes_total"]


def write_while_server0_is_down(cluster, uri, data, offset):
    cluster.run("cluster", "kill", "server0")
    with connect_nbd(uri) as handle:
        handle.pwrite(data, offset)


def check_data_on_server0(cluster, uri, data, offset):
    cluster.run("cluster", "kill", "server1")
    with connect_nbd(uri) as handle:
        assert handle.pread(len(data), offset) == data


def test_converges_when_guests_write_faster_than_the_limit(start_cluster, start_load, record_property):
    bandwidth = 10 * MIB
    allowance = BACKGROUND_FRACTION * bandwidth
    cluster = start_cluster(servers=2, server_bandwidth=bandwidth)
    volumes = cluster.create_attached_volumes(1)
    uri = volumes["vol0"]
    # The guest cannot finish the resync by overwriting: its working set ends before this data.
    data = os.urandom(8 * MIB)
    with connect_nbd(uri) as handle:
        offset = handle.get_size() - len(data)
    write_while_server0_is_down(cluster, uri, data, offset)
    # 8 MiB/s, spread so widely that almost every write is to blocks that need no copy so far.
    load = start_load(volumes, rate=128, write_fraction=1, zero_fraction=0, hot_block_fraction=0,
                      request_size="64K", working_set="512M")
    load.wait_for_writes(16)
    cluster.run("cluster", "start", "server0")

    wait_until(lambda: get_copied_bytes(cluster) > 0, "the resync has started")
    metrics = cluster.read_metrics("host0")
    start_time, start_guest_bytes = time.monotonic(), get_guest_bytes(cluster)
    dirty_bytes = (metrics["sidewinder_host_resync_copied_bytes_total"]
                   + metrics["sidewinder_host_resync_remaining_bytes"])
    cluster.wait_until_healthy()
    duration = time.monotonic() - start_time
    guest_rate = (get_guest_bytes(cluster) - start_guest_bytes) / duration
    copied_bytes = get_copied_bytes(cluster)
    record_property("figures", f"{dirty_bytes=} {copied_bytes=} {guest_rate=:.0f} {duration=:.1f}")

    assert guest_rate > 2 * allowance
    assert len(data) <= copied_bytes <= dirty_bytes + IN_FLIGHT_TOLERANCE
    assert duration <= 1.5 * dirty_bytes / allowance + 5
    assert cluster.get_volume("vol0")["ejection_count"] == 1
    check_data_on_server0(cluster, uri, data, offset)
    load.read_back()
    load.stop().check()


def test_two_volumes_converge_while_guests_overwrite_the_copied_blocks(start_cluster, start_load):
    cluster = start_cluster(servers=2, server_bandwidth="5M")
    volumes = cluster.create_attached_volumes(2)
    # 4 MiB/s of writes, against 1 MiB/s for resync.
    load = start_load(volumes, rate=256, write_fraction=1, request_size="16K", working_set="2M")
    cluster.run("fault", "freeze", "server0")
    cluster.wait_until_ejected(volumes, "server0")
    load.wait_for_writes(500)
    cluster.run("fault", "clear", "server0")
    cluster.wait_until_healthy()
    cluster.run("cluster", "kill", "server1")
    load.read_back()
    load.stop().check()


@pytest.mark.parametrize("interruption", ["kill", "power-loss"])
@pytest.mark.parametrize("node", ["server0", "server1", "host0"], ids=["target", "source", "host"])
def test_interrupted_resync_keeps_its_progress(start_cluster, node, interruption, record_property):
    cluster = start_cluster(servers=2, server_bandwidth="30M", enable_power_loss=True)
    uri = cluster.create_attached_volumes(1)["vol0"]
    data = os.urandom(32 * MIB)
    with connect_nbd(uri) as handle:
        handle.pwrite(os.urandom(len(data)), 0)  # Allocation alone then does not show which blocks differ.
    write_while_server0_is_down(cluster, uri, data, 0)
    cluster.run("cluster", "start", "server0")

    wait_until(lambda: get_copied_bytes(cluster) >= 16 * MIB, "16 MiB are copied")
    if node == "host0":
        # The host's counter restarts with the host, so the copies must stop before it is read.
        cluster.run("fault", "freeze", "server1")
    interrupted_bytes = get_copied_bytes(cluster)
    cluster.run("cluster", interruption, node)
    if node == "host0":
        cluster.run("fault", "clear", "server1")
    else:
        interrupted_bytes = get_copied_bytes(cluster)
    assert interrupted_bytes <= len(data) - 8 * MIB, "the interruption came too late"
    cluster.run("cluster", "start", node)
    cluster.wait_until_healthy()

    copied_bytes = get_copied_bytes(cluster) + (interrupted_bytes if node == "host0" else 0)
    compared_bytes = cluster.read_metrics("host0")["sidewinder_host_compared_bytes_total"]
    record_property("figures", f"{interrupted_bytes=} {copied_bytes=} {compared_bytes=}")
    assert copied_bytes == pytest.approx(len(data), abs=IN_FLIGHT_TOLERANCE)
    # Only a host that has lost its dirty map compares hashes.
    assert compared_bytes <= (len(data) - interrupted_bytes + PROGRESS_TOLERANCE if node == "host0" else 0)
    check_data_on_server0(cluster, uri, data, 0)
