"""`server ok-to-stop` does not count on a peer that could not serve alone."""

import time

import pytest

from case_helpers import MIB, check_promise, wait_for_promise
from harness import connect_nbd
from restore_helpers import wait_for_check
from disks.test_mirror_space import add_volume, fill_disks


def is_ok_to_stop(cluster, server):
    return cluster.run("server", "ok-to-stop", server, check=False).returncode == 0


@pytest.mark.parametrize("awaits_heartbeat", [True, False])
def test_peer_on_a_full_disk_does_not_count(start_cluster, awaits_heartbeat):
    cluster = start_cluster(servers=3, hosts=1, disks_per_server=1, disk_size="64M")
    cluster.run("server", "pause-moves")  # vol0 must stay on the full disk.
    add_volume(cluster, "vol0", "16M")
    with connect_nbd(add_volume(cluster, "neighbor", "80M", ("server1", "server2"))) as client:
        fill_disks(client)
        wait_for_check(cluster, "DISK_FULL")  # It may be server2's.
        if awaits_heartbeat:
            wait_for_promise(lambda: not is_ok_to_stop(cluster, "server0"), "server1 is reported as full", 15)
        check_promise(not is_ok_to_stop(cluster, "server0"), "the writes of vol0 would fail on server1")
        client.trim(32 * MIB, 0)
    wait_for_promise(lambda: is_ok_to_stop(cluster, "server0"), "server1 counts again")


def test_peer_with_an_expired_certificate_does_not_count(start_cluster):
    def renew_certificate(validity):
        return cluster.run_json("certificate", "renew", cluster.directory / "server1/server.crt",
                                "--ca-directory", cluster.directory / "ca",
                                "--validity", validity)["expiry_unix_seconds"]

    cluster = start_cluster(servers=2, hosts=1, disks_per_server=1)
    add_volume(cluster, "vol0", "16M")
    cluster.run("server", "ok-to-stop", "server0", "--wait")
    time.sleep(max(renew_certificate("3s") + 1 - time.time(), 0))
    check_promise(not is_ok_to_stop(cluster, "server0"), "no host could connect to server1 again")
    renew_certificate("365d")
    wait_for_promise(lambda: is_ok_to_stop(cluster, "server0"), "server1 counts again")
