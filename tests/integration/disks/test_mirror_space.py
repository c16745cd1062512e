"""Resyncs and reads on full disks."""

import random
import time
from contextlib import suppress

import nbd
import pytest

from case_helpers import KIB, MIB, check_promise, wait_for_promise, wait_for_request
from harness import connect_nbd, wait_until

EXTENT_SIZE = 256 * KIB


def add_volume(cluster, name, size, servers=("server0", "server1")):
    cluster.create_volume(name, size, servers)
    return cluster.attach_volume(name)


def write_range(client, offset, length, byte=b"a"):
    for position in range(offset, offset + length, EXTENT_SIZE):
        client.pwrite(byte * EXTENT_SIZE, position)


def fill_disks(client):
    """Returns the offset of the first write that fails."""
    for offset in range(0, client.get_size(), EXTENT_SIZE):
        try:
            write_range(client, offset, EXTENT_SIZE)
        except nbd.Error:
            return offset
    raise AssertionError("the disks are not full")


def restart_host(cluster):
    cluster.run("cluster", "kill", "host0")
    cluster.run("cluster", "start", "host0")


def is_in_sync(cluster, server):
    return cluster.get_replica_states("vol0").get(server) == "in_sync"


@pytest.fixture
def small_cluster(start_cluster):
    """Its bandwidth makes the comparison of a full disk last 10 s."""
    cluster = start_cluster(servers=3, hosts=1, disks_per_server=1, disk_size="64M", server_bandwidth="25M")
    cluster.run("server", "pause-moves")  # Full disks must stay full.
    return cluster


@pytest.mark.parametrize("restarts_host", [False, True])
def test_resync_applies_discards_before_it_needs_their_space(small_cluster, restarts_host):
    with connect_nbd(add_volume(small_cluster, "vol0", "80M")) as client:
        write_range(client, 40 * MIB, 30 * MIB)
        small_cluster.run("cluster", "stop", "server1")
        client.trim(30 * MIB, 40 * MIB)
        write_range(client, 0, 30 * MIB)
    small_cluster.wait_until_ejected(["vol0"], "server1")
    if restarts_host:
        restart_host(small_cluster)
    small_cluster.run("cluster", "start", "server1")
    wait_for_promise(lambda: is_in_sync(small_cluster, "server1"), "server1 rejoins")


def test_discard_frees_the_full_disk_of_an_ejected_replica(small_cluster):
    with connect_nbd(add_volume(small_cluster, "neighbor", "24M", ("server0", "server2"))) as client:
        write_range(client, 0, 24 * MIB)
    with connect_nbd(add_volume(small_cluster, "vol0", "64M")) as client:
        write_range(client, 32 * MIB, 20 * MIB)
        write_range(client, 0, 18 * MIB)
        small_cluster.wait_until_ejected(["vol0"], "server0")
        time.sleep(2)  # The resync fills the disk.
        client.trim(20 * MIB, 32 * MIB)
    wait_for_promise(lambda: is_in_sync(small_cluster, "server0"), "server0 rejoins")


def test_read_across_a_hole_needs_no_space(small_cluster):
    uri = add_volume(small_cluster, "vol0", "80M")
    with connect_nbd(uri) as client:
        end_offset = fill_disks(client)
        write_range(client, 0, end_offset)
    restart_host(small_cluster)
    with connect_nbd(uri, timeout=30) as client:
        cookie = client.aio_pread(nbd.Buffer(8 * KIB), end_offset - 4 * KIB)
        check_promise(wait_for_request(client, cookie, 5), "the read waits for the reconciliation")


def test_read_across_a_hole_ejects_no_full_disk(small_cluster):
    uri = add_volume(small_cluster, "vol0", "48M")
    with connect_nbd(uri) as client:
        write_range(client, 0, 32 * MIB)
        with connect_nbd(add_volume(small_cluster, "neighbor", "32M", ("server0", "server2"))) as neighbor:
            write_range(neighbor, 0, 32 * MIB)
        small_cluster.wait_until_ejected(["neighbor"], "server0")
        time.sleep(3)
        write_range(client, 0, 32 * MIB)
    restart_host(small_cluster)
    with connect_nbd(uri, timeout=30) as client:
        assert client.pread(8 * KIB, 32 * MIB - 4 * KIB) == b"a" * 4 * KIB + bytes(4 * KIB)
    details = [event["detail"] for event in small_cluster.list_ejections() if event["volume"] == "vol0"]
    check_promise(not any("a write failed" in detail for detail in details), f"the read caused {details}")


def test_move_ends_while_the_guest_runs_out_of_space(small_cluster):
    with connect_nbd(add_volume(small_cluster, "vol0", "24M")) as client:
        write_range(client, 0, 4 * MIB)
        with connect_nbd(add_volume(small_cluster, "neighbor", "64M")) as neighbor:
            fill_disks(neighbor)
        for server in ("server0", "server1", "server2"):
            small_cluster.run("fault", "slow", server, "--median", "60ms", "--p99", "60ms", "--max", "60ms")
        small_cluster.run("volume", "move", "vol0", "--from", "server0", "--to", "server2")
        deadline = time.monotonic() + 40
        while time.monotonic() < deadline:
            with suppress(nbd.Error):
                client.pwrite(b"b" * 4 * KIB, random.randrange(8 * MIB, 24 * MIB, 4 * KIB))
                return
            time.sleep(0.01)
        check_promise(False, "writes still fail 40 s after the start of the move")


@pytest.mark.parametrize("is_early", [False, True])
def test_read_keeps_written_zeroes_allocated(small_cluster, is_early):
    uri = add_volume(small_cluster, "vol0", "16M")
    with connect_nbd(uri) as client:
        write_range(client, 0, 16 * MIB, b"\0")
    restart_host(small_cluster)
    with connect_nbd(uri, timeout=30) as client:
        if not is_early:
            client.pwrite(bytes(512), 0)
            time.sleep(1)
        client.pread(16 * MIB, 0)
        with connect_nbd(add_volume(small_cluster, "neighbor", "64M")) as neighbor:
            fill_disks(neighbor)
        try:
            write_range(client, 0, 16 * MIB)
        except nbd.Error as error:
            check_promise(False, f"an overwrite failed: {error}")


def test_resync_keeps_written_zeroes_allocated(small_cluster):
    with connect_nbd(add_volume(small_cluster, "vol0", "8M")) as client:
        small_cluster.run("cluster", "kill", "server1")
        write_range(client, 0, 4 * MIB, b"\0")
        small_cluster.run("cluster", "start", "server1")
        wait_until(lambda: is_in_sync(small_cluster, "server1"), "server1 rejoins")
        small_cluster.run("cluster", "kill", "server0")
        with connect_nbd(add_volume(small_cluster, "neighbor", "64M", ("server1", "server2"))) as neighbor:
            fill_disks(neighbor)
        try:
            write_range(client, 0, 4 * MIB)
        except nbd.Error as error:
            check_promise(False, f"an overwrite failed: {error}")
