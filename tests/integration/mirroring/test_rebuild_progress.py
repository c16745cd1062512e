"""Resyncs under a low background limit."""

import time

from case_helpers import MIB, check_promise, wait_for_promise
from control_helpers import list_check_codes
from harness import connect_nbd, wait_until


def test_steady_rebuild_is_not_stuck(start_cluster):
    cluster = start_cluster(servers=4, hosts=1, disks_per_server=1, server_bandwidth="20M",
                            set="controller.rebuild_delay=20s")
    cluster.create_volume("vol0", "256M", ("server0", "server1"))
    with connect_nbd(cluster.attach_volume("vol0")) as client:
        for index in range(240):  # The copy takes about 70 s.
            client.pwrite(b"a" * MIB, index * MIB)
    cluster.run("cluster", "kill", "server1")
    cluster.run("server", "declare-lost", "server1")

    def is_rebuilt():
        check_promise("RESYNC_STUCK" not in list_check_codes(cluster), "the rebuild counts as stuck")
        return cluster.get_volume("vol0")["state"] == "healthy"

    wait_for_promise(is_rebuilt, "the rebuild ends", 170)


def test_resync_ends_after_its_disk_was_removed_repeatedly(start_cluster):
    cluster = start_cluster(servers=2, hosts=1, disks_per_server=1, disk_size="1G", server_bandwidth="4M")
    with connect_nbd(cluster.create_attached_volumes(1, "64M")["vol0"]) as client:
        cluster.run("cluster", "kill", "server0")
        client.pwrite(b"a" * 12 * MIB, 0)
    cluster.run("cluster", "start", "server0")

    def get_report():
        return cluster.run_json("server", "show", "server0")["disks"][0]["report"]

    for _ in range(3):
        if cluster.get_volume("vol0")["state"] == "healthy":
            break
        initial_bytes = get_report()["resync_bytes_total"]
        wait_for_promise(lambda: get_report()["resync_bytes_total"] > initial_bytes
                         or cluster.get_volume("vol0")["state"] == "healthy", "the resync copies data")
        cluster.run("fault", "freeze", "server0")
        time.sleep(1.5)
        cluster.run("fault", "remove", "server0")
        time.sleep(6)
        cluster.run("fault", "clear", "server0")
        wait_until(lambda: get_report()["state"] == "up", "the disk is mounted")
    wait_for_promise(lambda: cluster.get_volume("vol0")["state"] == "healthy", "the resync ends", 65)
