"""A clone that starts with one replica, on a disk with a damaged sector of its source."""

import os

import nbd
import pytest

from case_helpers import MIB, PromiseViolation, check_promise, known_bug
from control_helpers import wait_for_control_plane
from harness import connect_nbd, wait_until
from restore_helpers import create_written_volume

EXTENT_AREA_OFFSET = 36 * MIB  # On a disk of 256 MiB; see docs/disk-format.md.


def read_volume(uri, length):
    try:
        with connect_nbd(uri) as client:
            return client.pread(length, 0)
    except nbd.Error:
        return None


@pytest.mark.parametrize("deletes_snapshot", [False, pytest.param(True, marks=known_bug(
    "the deletion removes the only intact copy of the sector", "the clone is unreadable"))])
def test_clone_gets_a_sector_that_only_the_absent_copy_has(start_cluster, deletes_snapshot):
    cluster = start_cluster(servers=2, disks_per_server=1, disk_size="256M")
    data = os.urandom(MIB)
    create_written_volume(cluster, data)
    cluster.run("snapshot", "create", "image", "vol0", "--wait")
    cluster.run("volume", "detach", "vol0")
    cluster.run("cluster", "stop", "server0", "server1")  # The stop writes the cache back.
    offset = (cluster.directory / "server0/data/disk0.img").read_bytes().index(data[:512], EXTENT_AREA_OFFSET)
    with open(cluster.directory / "server0/data/disk0.img", "r+b") as disk_file:
        disk_file.seek(offset)
        disk_file.write(os.urandom(512))
    cluster.run("cluster", "start", "server0")
    wait_for_control_plane(lambda: cluster.run("volume", "create", "clone", "--from-snapshot", "vol0@image"),
                           "the clone is created")
    if deletes_snapshot:
        cluster.run("volume", "delete", "vol0", "--yes", "--delete-snapshots")
    cluster.run("cluster", "start", "server1")
    uri = cluster.attach_volume("clone")
    try:
        result = wait_until(lambda: read_volume(uri, len(data)), "the clone is readable", timeout=15)
    except TimeoutError:
        raise PromiseViolation("the clone is unreadable") from None
    check_promise(result == data, "the clone has other data")
