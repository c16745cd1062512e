"""Snapshots and reverts of a volume with a block that no disk can read."""

import os
import re

import pytest

from control_helpers import list_check_codes, wait_until_settled
from harness import CommandError, wait_until
from restore_helpers import check_content, create_written_volume, wait_for_check, write_volume

BLOCK_SIZE = 4096
SERVERS = ("server0", "server1")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=2, hosts=2, disks_per_server=1, disk_size="128M")


def fail_block_reads(cluster, block):
    """Makes each stored instance of `block` unreadable."""
    for server in SERVERS:
        image = (cluster.directory / server / "data/disk0.img").read_bytes()
        offsets = [match.start() for match in re.finditer(re.escape(block), image)]
        assert offsets
        for offset in offsets:
            cluster.run("fault", "bad-range", server, "--offset", offset, "--ops", "reads")


def test_unreadable_block_in_the_intent_blocks_no_snapshot_and_no_revert(cluster):
    old_data = os.urandom(1 << 20)
    uri = create_written_volume(cluster, old_data)
    cluster.run("snapshot", "create", "first", "vol0", "--wait")
    data = os.urandom(1 << 20)
    write_volume(uri, data)
    cluster.run("cluster", "power-loss", "host0")
    cluster.run("cluster", "stop", *SERVERS)  # The stop writes the cache back.
    cluster.run("cluster", "start", *SERVERS)
    wait_until(lambda: cluster.run_json("status")["up_disk_count"] == 2, "the disks are mounted")
    fail_block_reads(cluster, data[2 * BLOCK_SIZE:3 * BLOCK_SIZE])
    cluster.run("volume", "attach", "vol0", "--host", "host1", "--takeover")
    cluster.run("snapshot", "create", "second", "vol0")
    cluster.run("volume", "detach", "vol0")
    cluster.run("snapshot", "revert", "vol0@first", "--yes", "--wait", "--timeout", "45s")
    check_content(cluster, old_data, host="host1")


def test_revert_that_read_errors_stop_can_be_repeated_or_abandoned(cluster):
    old_data = os.urandom(1 << 20)
    uri = create_written_volume(cluster, old_data)
    cluster.run("snapshot", "create", "first", "vol0", "--wait")
    data = os.urandom(1 << 20)
    write_volume(uri, data)
    cluster.run("volume", "detach", "vol0")
    cluster.run("cluster", "stop", *SERVERS)
    cluster.run("cluster", "start", *SERVERS)
    wait_until_settled(cluster)
    fail_block_reads(cluster, old_data[:BLOCK_SIZE])
    for arguments in (("snapshot", "revert", "vol0@first", "--yes", "--wait"), ("volume", "wait", "vol0"),
                      ("volume", "attach", "vol0", "--host", "host0")):
        with pytest.raises(CommandError, match="is partly reverted"):
            cluster.run(*arguments)
    wait_for_check(cluster, "REVERT_FAILED")

    cluster.run("snapshot", "revert", "vol0@first", "--abandon", "--yes", "--wait")
    check_content(cluster, data[:BLOCK_SIZE])
    wait_until(lambda: "REVERT_FAILED" not in list_check_codes(cluster), "the check has cleared")
    cluster.run("volume", "detach", "vol0")
    for server in SERVERS:
        cluster.run("fault", "clear", server)
    cluster.run("snapshot", "revert", "vol0@first", "--yes", "--wait")
    check_content(cluster, old_data)
