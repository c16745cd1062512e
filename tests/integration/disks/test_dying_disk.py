"""Repairs that must end although a disk is dead, full, worn out or damaged."""

import time

import nbd
import pytest

from control_helpers import BLOCK_SIZE, list_check_codes, list_events, wait_until_settled
from harness import connect_nbd, wait_until

DATA_SIZE = 256 << 10
MARKER = b"marker  " * (BLOCK_SIZE // 8)
# The block at BLOCK_SIZE can be found on a disk.
DATA = b"d" * BLOCK_SIZE + MARKER + b"d" * (DATA_SIZE - 2 * BLOCK_SIZE)
SMALL_WRITE_SIZE = 32 << 10  # Such a write passes through the journal, and then overwrites its blocks.
CHECKPOINT_SECONDS = 6


@pytest.fixture(name="cluster")
def start_small_cluster(start_cluster):
    return start_cluster(servers=3, disks_per_server=1, disk_size="256M", enable_partitions=True, set=[
        "controller.rebuild_delay=3s", "controller.failed_disk_rebuild_delay=1s"])


@pytest.fixture(name="client")
def connect_to_written_volume(cluster):
    """A volume on server0 and server1 that starts with DATA."""
    cluster.create_volume("vol0", "200M", ("server0", "server1"))
    with connect_nbd(cluster.attach_volume("vol0")) as client:
        client.pwrite(DATA, 0)
        yield client


def find_disk_offset(cluster, block):
    """Returns the offset of the last copy of `block` on server0, which is in an extent if one has it."""
    return (cluster.directory / "server0/data/disk0.img").read_bytes().rindex(block)


def wait_until_moved_from(cluster, server, expects_damage=False):
    wait_until_settled(cluster, lambda replica: replica["server"] != server, expects_damage)


def try_write(client, data, offset):
    try:
        client.pwrite(data, offset)
    except nbd.Error:
        return False
    return True


def assert_only_marker_is_unreadable(client):
    with pytest.raises(nbd.Error):
        client.pread(BLOCK_SIZE, BLOCK_SIZE)
    assert client.pread(BLOCK_SIZE, 0) + MARKER + client.pread(DATA_SIZE - 8192, 8192) == DATA


def test_idle_volume_leaves_a_dead_disk(cluster, client):
    cluster.run("fault", "fail", "server0", "--disk", 0)
    wait_until_moved_from(cluster, "server0")
    cluster.run("cluster", "kill", "server1")
    assert client.pread(DATA_SIZE, 0) == DATA


def test_rebuild_passes_an_unreadable_block(cluster, client):
    offset = find_disk_offset(cluster, MARKER)
    cluster.run("fault", "bad-range", "server0", "--offset", offset, "--ops", "reads")
    cluster.run("cluster", "kill", "server1")
    client.pwrite(DATA[:BLOCK_SIZE], 0)  # Ejects server1.
    wait_until_moved_from(cluster, "server1", expects_damage=True)
    wait_until(lambda: "DATA_UNREADABLE" in list_check_codes(cluster))
    assert "4096+4096" in cluster.run("volume", "show", "vol0").stdout
    cluster.run("cluster", "kill", "server0")
    client.pwrite(DATA[:BLOCK_SIZE], 0)
    assert_only_marker_is_unreadable(client)
    client.pwrite(MARKER, BLOCK_SIZE)
    assert client.pread(DATA_SIZE, 0) == DATA


def test_disk_with_an_unwritable_block_can_hold_the_last_replica(cluster, client):
    offset = find_disk_offset(cluster, MARKER)
    cluster.run("fault", "bad-range", "server0", "--offset", offset, "--ops", "writes")
    for _ in range(2000):  # Exceeds the journal.
        client.pwrite(b"n" * SMALL_WRITE_SIZE, 0)
    wait_until(lambda: "DISK_BAD_BLOCKS" in list_check_codes(cluster))
    cluster.run("server", "ok-to-stop", "server1")
    cluster.run("cluster", "kill", "server0", "server1")
    cluster.run("cluster", "start", "server0")
    assert client.pread(DATA_SIZE, 0) == b"n" * SMALL_WRITE_SIZE + DATA[SMALL_WRITE_SIZE:]


def test_worn_out_disk_blocks_ok_to_stop_and_is_emptied(cluster, client):
    cluster.run("cluster", "kill", "server2")
    spare_count = cluster.list_servers()["server0"]["disks"][0]["report"]["spare_block_count"]
    data = b"n" * (spare_count * 3 // 4 * BLOCK_SIZE)
    cluster.run("fault", "bad-range", "server0", "--offset", find_disk_offset(cluster, MARKER) - BLOCK_SIZE,
                "--length", len(data), "--ops", "writes")
    for offset in range(0, len(data), SMALL_WRITE_SIZE):
        client.pwrite(data[offset:offset + SMALL_WRITE_SIZE], offset)
    wait_until(lambda: cluster.run("server", "ok-to-stop", "server1", check=False).returncode != 0)
    assert cluster.get_replica_states("vol0") == {"server0": "in_sync", "server1": "in_sync"}
    cluster.run("cluster", "start", "server2")
    wait_until_moved_from(cluster, "server0")
    assert "bad blocks" in list_events(cluster, "replica_move_started")[-1]["detail"]
    assert client.pread(len(data), 0) == data


def test_last_copy_with_a_damaged_journal_payload_serves_the_rest(cluster, client):
    cluster.run("cluster", "kill", "server1", "server2")
    block = b"journal " * (BLOCK_SIZE // 8)
    client.pwrite(block, BLOCK_SIZE)
    time.sleep(0.3)  # The store confirms its last record.
    cluster.run("cluster", "kill", "server0")
    with open(cluster.directory / "server0/data/disk0.img", "r+b") as disk:
        disk.seek(disk.read().index(block))
        disk.write(b"x")
    cluster.run("cluster", "start", "server0")
    assert_only_marker_is_unreadable(client)


def test_salvage_passes_a_damaged_sector(cluster, client):
    time.sleep(CHECKPOINT_SECONDS)
    cluster.run("fault", "flip", "server0", "--offset", find_disk_offset(cluster, MARKER))
    cluster.run("cluster", "kill", "server0", "server2")
    client.pwrite(b"n" * BLOCK_SIZE, 0)
    cluster.run("volume", "detach", "vol0", "--force")
    cluster.run("cluster", "kill", "server1")
    wait_until(lambda: cluster.run_json("status")["down_server_count"] == 3)
    cluster.run("cluster", "start", "server0")
    wait_until(lambda: cluster.run_json("status")["up_disk_count"] == 1)
    cluster.run("volume", "salvage", "vol0", "--new-name", "copy", "--allow-data-loss")
    with connect_nbd(cluster.attach_volume("copy")) as copy_client:
        assert_only_marker_is_unreadable(copy_client)


def test_returning_replica_takes_over_from_a_disk_that_fails_writes(cluster, client):
    cluster.run("cluster", "kill", "server1", "server2")
    client.pwrite(b"n" * BLOCK_SIZE, 0)
    cluster.run("fault", "fail", "server0", "--ops", "writes")
    assert not try_write(client, b"f" * BLOCK_SIZE, DATA_SIZE)
    assert not try_write(client, b"f" * BLOCK_SIZE, 0)
    expected = b"n" * BLOCK_SIZE + DATA[BLOCK_SIZE:]
    assert client.pread(DATA_SIZE, 0) == expected
    cluster.run("cluster", "start", "server1")
    wait_until(lambda: try_write(client, b"a" * BLOCK_SIZE, DATA_SIZE), "vol0 accepts a write")
    cluster.run("cluster", "start", "server2")
    wait_until_moved_from(cluster, "server0")
    assert client.pread(DATA_SIZE + BLOCK_SIZE, 0) == expected + b"a" * BLOCK_SIZE


@pytest.mark.parametrize("restarts_host", [False, True])
def test_last_copy_on_a_read_only_disk_gets_a_new_replica(cluster, client, restarts_host):
    cluster.run("cluster", "kill", "server1")
    client.pwrite(b"n" * BLOCK_SIZE, 0)
    cluster.run("fault", "read-only", "server0")
    assert not try_write(client, b"f" * BLOCK_SIZE, DATA_SIZE)
    if restarts_host:
        cluster.run("cluster", "kill", "host0")
        cluster.run("cluster", "start", "host0")
    wait_until(lambda: cluster.get_replica_states("vol0").get("server2") == "in_sync")
    with connect_nbd(cluster.get_volume("vol0")["attachment"]["nbd_uri"]) as new_client:
        new_client.pwrite(b"a" * BLOCK_SIZE, DATA_SIZE)
        cluster.run("cluster", "start", "server1")
        wait_until_moved_from(cluster, "server0")
        cluster.run("cluster", "kill", "server2")
        expected = b"n" * BLOCK_SIZE + DATA[BLOCK_SIZE:] + b"a" * BLOCK_SIZE
        assert new_client.pread(len(expected), 0) == expected


def test_replica_that_only_its_host_cannot_reach_is_replaced(cluster, client):
    cluster.run("cluster", "partition", "host0", "server0")
    client.pwrite(DATA, 0)
    wait_until_moved_from(cluster, "server0")
    assert client.pread(DATA_SIZE, 0) == DATA


def test_replica_on_a_full_disk_is_replaced(start_cluster):
    cluster = start_cluster(servers=4, disks_per_server=1, disk_size="64M",
                            set=["controller.rebuild_delay=3s"])
    cluster.run("server", "pause-moves")  # Moving "first" would free the space before the repair.
    data = b"d" * (32 << 20)
    for name, peer in (("first", "server1"), ("second", "server2")):
        cluster.create_volume(name, "32M", ("server0", peer))
        with connect_nbd(cluster.attach_volume(name)) as client:
            client.pwrite(data, 0)
    assert cluster.get_replica_states("second")["server0"] != "in_sync"
    wait_until_settled(cluster)
    assert "server0" not in cluster.get_replica_states("second")
