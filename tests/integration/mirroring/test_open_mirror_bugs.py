"""Decisions of the mirror and its servers on incomplete evidence."""

import time

import nbd
import pytest

from case_helpers import KIB, check_promise, known_bug, wait_for_request
from harness import connect_nbd
from disks.test_old_server_disk import copy_disks, replace_disks


def restart_server(cluster):
    cluster.run("cluster", "kill", "server0")
    cluster.run("cluster", "start", "server0")


@pytest.mark.parametrize("lost_mount_count", [1, 2])
def test_old_mark_spares_a_last_copy_that_has_every_write(start_cluster, lost_mount_count):
    cluster = start_cluster(servers=2, hosts=1, disks_per_server=1, disk_size="64M")
    with connect_nbd(cluster.create_attached_volumes(1, "8M")["vol0"]) as client:
        cluster.run("cluster", "kill", "server1")
        client.pwrite(b"a" * 4 * KIB, 0)
        copy_disks(cluster)
        for _ in range(lost_mount_count):
            restart_server(cluster)
            time.sleep(3)  # A heartbeat reports the mount.
        cluster.run("cluster", "kill", "controller0", "server0")
        replace_disks(cluster, "old_copy")
        cluster.run("cluster", "start", "server0")
        assert wait_for_request(client, client.aio_pwrite(b"b" * 4 * KIB, 0), 30)
        restart_server(cluster)
        cluster.run("cluster", "start", "controller0")
        time.sleep(6)  # The server checks the controller's mark.
        check_promise(wait_for_request(client, client.aio_pread(nbd.Buffer(4 * KIB), 0), 5),
                      "the last copy does not serve")


@known_bug("a disk that has failed no write yet looks healthy",
           "the intact replica was ejected", is_race=True)
def test_paused_replica_is_not_ejected_before_the_first_write_error_of_its_peer(start_cluster):
    cluster = start_cluster(servers=2, hosts=1, disks_per_server=1, disk_size="64M")
    with connect_nbd(cluster.create_attached_volumes(1, "8M")["vol0"]) as client:
        client.pwrite(b"a" * 4 * KIB, 0)
        cluster.run("cluster", "pause", "server1")
        cluster.run("fault", "fail", "server0", "--ops", "writes", "--probability", 0.05)
        wait_for_request(client, client.aio_pwrite(b"b" * 4 * KIB, 0), 2)
        cluster.run("cluster", "resume", "server1")
        time.sleep(1)
        check_promise(all(event["server"] != "server1" for event in cluster.list_ejections()),
                      "the intact replica was ejected")
