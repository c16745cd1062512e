"""A disk of format 2 has reverted a checksum page before the upgrade, and no page version exposes that."""

import os
import time
from contextlib import suppress

import nbd

from case_helpers import KIB, MIB, check_promise, get_released_executable, known_bug
from harness import SIDEWINDER_EXECUTABLE, connect_nbd, wait_until

BLOCK_SIZE = 4 * KIB
CHECKSUM_SIZE = 32  # Per block.
EXTENT_AREA_OFFSET = 36 * MIB  # On a disk of 256 MiB; see docs/disk-format.md.
OLD_DATA = os.urandom(BLOCK_SIZE)
NEW_DATA = os.urandom(BLOCK_SIZE)


def revert_block_and_upgrade(start_cluster, is_peer_stale, reverts_data):
    """Overwrites block 0, and gives it its old checksums on server0. Leaves server1 down if it is stale."""
    cluster = start_cluster(servers=3, hosts=1, disks_per_server=1, disk_size="256M",
                            executable=get_released_executable("da9f91e"))
    cluster.run("volume", "create", "vol0", "--size", "160M", "--servers", "server0,server1")
    uri = cluster.attach_volume("vol0")
    report = cluster.run_json("server", "show", "server0")["disks"][0]["report"]
    page_offset = EXTENT_AREA_OFFSET + report["capacity_bytes"]
    with open(report["path"], "r+b") as disk_file, connect_nbd(uri) as client:
        disk = disk_file.fileno()
        client.pwrite(OLD_DATA * 2, 0)  # Block 1 keeps the old data and checksums.
        if is_peer_stale:
            cluster.run("cluster", "kill", "server1")
        client.pwrite(NEW_DATA, 0)
        for offset in range(8 * MIB, 148 * MIB, MIB):  # Moves the logged checksums to their pages.
            client.pwrite(b"\2" * MIB, offset)
        client.trim(140 * MIB, 8 * MIB)  # Shortens the resyncs.
        time.sleep(7)  # A checkpoint starts 5 s after a write.
        cluster.run("cluster", "stop", "host0", "server0", "server1", "server2", "controller0")
        old_checksums = os.pread(disk, CHECKSUM_SIZE, page_offset + CHECKSUM_SIZE)
        assert any(old_checksums) and os.pread(disk, BLOCK_SIZE, EXTENT_AREA_OFFSET) == NEW_DATA
        os.pwrite(disk, old_checksums, page_offset)
        if reverts_data:
            os.pwrite(disk, OLD_DATA, EXTENT_AREA_OFFSET)
    cluster.executable = SIDEWINDER_EXECUTABLE
    for name in ["controller0", "server0", "server2", "host0"] + ([] if is_peer_stale else ["server1"]):
        cluster.run("cluster", "start", name)
    return cluster, uri


def get_replica(cluster, server):
    return {entry["server"]: entry for entry in cluster.get_volume("vol0")["replicas"]}.get(server, {})


def check_first_block(uri):
    with suppress(nbd.Error), connect_nbd(uri, timeout=30) as client:
        check_promise(all(client.pread(BLOCK_SIZE, 0) == NEW_DATA for _ in range(20)),
                      "a read returned the old data")


@known_bug("reads of formats 2 and 3 are not compared with the peer", "a read returned the old data",
           is_race=True)
def test_peer_exposes_a_block_that_reverted_with_its_unversioned_page(start_cluster):
    cluster, uri = revert_block_and_upgrade(start_cluster, is_peer_stale=False, reverts_data=True)
    cluster.run("volume", "wait", "vol0")
    cluster.run("fault", "slow", "server1", "--median", "10ms", "--p99", "20ms")
    check_first_block(uri)


def test_outdated_checksum_does_not_prove_a_sector_of_a_retiring_replica(start_cluster):
    """The intent is cleared while the stale replica is surplus, and its successor then fails."""
    cluster, uri = revert_block_and_upgrade(start_cluster, is_peer_stale=True, reverts_data=False)
    wait_until(lambda: get_replica(cluster, "server0").get("state") == "in_sync")
    host_log = cluster.directory / "host0" / "host.log"
    cluster.run("volume", "move", "vol0", "--from", "server1", "--to", "server2")
    wait_until(lambda: "event=replica_rejoined server=server2" in host_log.read_text(), interval=0.001)
    cluster.run("cluster", "pause", "controller0")  # It would remove the stale replica.
    with connect_nbd(uri) as client:
        client.pwrite(NEW_DATA, MIB)
        time.sleep(6)  # The host clears the intent within 5 s.
        cluster.run("cluster", "kill", "server2")
        client.pwrite(NEW_DATA, MIB)
    cluster.run("cluster", "start", "server1")
    time.sleep(2)  # The resync compares the block.
    cluster.run("cluster", "resume", "controller0")
    time.sleep(2)  # For a wrong rejoin.
    check_first_block(uri)
