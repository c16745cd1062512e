"""Reads and resyncs of shared data on full disks, and a bad block on a full file system."""

import subprocess
from contextlib import suppress
from pathlib import Path

import nbd
import pytest

from case_helpers import KIB, MIB, check_promise, known_bug, wait_for_promise, wait_for_request
from harness import MAX_GUEST_WAIT_MS, connect_nbd, wait_until

BLOCK_SIZE = 4 * KIB
EXTENT_SIZE = 256 * KIB
SERVERS = ("server0", "server1")


def start_full_cluster(start_cluster):
    """Returns the cluster and the NBD URI of vol0. A snapshot shares all of vol0 but its first extent."""
    cluster = start_cluster(servers=3, hosts=1, disks_per_server=1, disk_size="128M", server_bandwidth="5M")
    cluster.run("server", "pause-moves")
    cluster.create_volume("vol0", "8M", SERVERS)
    uri = cluster.attach_volume("vol0")
    with connect_nbd(uri) as client:
        client.pwrite(b"a" * 8 * MIB, 0)
        cluster.run("snapshot", "create", "snapshot0", "vol0", "--wait")
        client.pwrite(b"a" * BLOCK_SIZE, 0)
    cluster.create_volume("filler", "128M", SERVERS)
    with connect_nbd(cluster.attach_volume("filler")) as filler, pytest.raises(nbd.Error, match="ENOSPC"):
        for offset in range(0, 128 * MIB, EXTENT_SIZE):
            filler.pwrite(b"f" * BLOCK_SIZE, offset)
    return cluster, uri


@known_bug("the resync copies the shared data of a refused write", r".*server1 has rejoined.*")
def test_refused_write_to_shared_data_blocks_no_resync(start_cluster, exit_stack):
    cluster, uri = start_full_cluster(start_cluster)
    client = exit_stack.enter_context(connect_nbd(uri))
    cluster.run("cluster", "stop", "server1")
    client.pwrite(b"b" * BLOCK_SIZE, 0)  # Needs no space, and ejects server1.
    with pytest.raises(nbd.Error, match="ENOSPC"):
        client.pwrite(b"b" * BLOCK_SIZE, MIB)
    cluster.wait_until_ejected(["vol0"], "server1")
    cluster.run("cluster", "start", "server1")
    wait_for_promise(lambda: cluster.get_replica_states("vol0")["server1"] == "in_sync",
                     "server1 has rejoined", timeout=10)


@pytest.mark.isolated
@pytest.mark.parametrize("trigger", ["move", "host_restart"])
@known_bug("the write-back of a read needs space, and interrupts the comparison", r"a read waits over 2 s")
def test_read_of_shared_data_on_full_disks_needs_no_space(start_cluster, exit_stack, trigger):
    cluster, uri = start_full_cluster(start_cluster)
    client = exit_stack.enter_context(connect_nbd(uri))
    for server in SERVERS:
        cluster.run("fault", "slow", server, "--median", "30ms", "--p99", "30ms")

    offsets = range(EXTENT_SIZE, 8 * MIB, EXTENT_SIZE)
    if trigger == "move":
        cluster.run("volume", "move", "vol0", "--from", "server0")
        wait_until(lambda: cluster.get_replica_states("vol0").get("server2") == "resyncing", "the move runs")
        offsets = offsets[-1:]
    for offset in offsets:
        with pytest.raises(nbd.Error, match="ENOSPC"):
            client.pwrite(b"b" * BLOCK_SIZE, offset)
    if trigger == "host_restart":
        cluster.run("cluster", "kill", "host0")
        cluster.run("cluster", "start", "host0")
        client = exit_stack.enter_context(connect_nbd(uri))

    data = nbd.Buffer(BLOCK_SIZE)
    check_promise(wait_for_request(client, client.aio_pread(data, offsets[-1]), MAX_GUEST_WAIT_MS / 1000),
                  "a read waits over 2 s")
    assert data.to_bytearray() == b"a" * BLOCK_SIZE


def test_bad_block_on_a_full_file_system_takes_one_spare_block(start_cluster, exit_stack, tmp_path):
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64M", "tmpfs", tmp_path]).returncode != 0:
        pytest.skip("mounting a tmpfs is not permitted")
    exit_stack.callback(subprocess.run, ["umount", "--lazy", tmp_path], check=True)
    cluster = start_cluster(servers=2, hosts=1, disks_per_server=1, disk_size="256M")

    def get_report():
        return cluster.list_servers()["server0"]["disks"][0]["report"]

    disk_path = Path(get_report()["path"])
    cluster.run("cluster", "stop", "server0")
    subprocess.run(["mv", disk_path, tmp_path / "disk"], check=True)
    disk_path.symlink_to(tmp_path / "disk")
    cluster.run("cluster", "start", "server0")
    client = exit_stack.enter_context(connect_nbd(cluster.create_attached_volumes(1, "8M")["vol0"]))
    client.pwrite(b"a" * EXTENT_SIZE, 0)  # Goes directly to its extent.
    for _ in range(300):  # Allocates the first journal segments in the file.
        client.pwrite(b"b" * BLOCK_SIZE, MIB)
    cluster.run("cluster", "stop", "server0")  # The next mount reuses those segments.
    cluster.run("cluster", "start", "server0")
    client.pwrite(b"b" * BLOCK_SIZE, MIB)
    cluster.wait_until_healthy()
    initial_count = get_report()["spare_block_count"]

    extent_offset = disk_path.read_bytes().index(b"a" * EXTENT_SIZE)
    cluster.run("fault", "bad-range", "server0", "--ops", "writes", "--offset", extent_offset)
    with pytest.raises(OSError):
        (tmp_path / "other_data").write_bytes(bytes(64 * MIB))
    client.pwrite(b"c" * BLOCK_SIZE, 0)
    wait_until(lambda: get_report()["state"] == "failed", "write-back has met the full file system")
    with suppress(TimeoutError):
        wait_until(lambda: get_report()["spare_block_count"] == 0, "no spare block is left", timeout=3)
    spare_block_count = get_report()["spare_block_count"]
    check_promise(spare_block_count >= initial_count - 1, f"spare_block_count={spare_block_count}")
