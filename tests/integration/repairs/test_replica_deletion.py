"""A replica that may be needed is never deleted, and no command reports it as dispensable."""

import fcntl
import os
import signal
import threading
import time
from pathlib import Path

import nbd
import pytest

from case_helpers import MIB, check_promise, wait_for_promise, wait_for_request
from control_helpers import list_check_codes, list_events, wait_until_settled
from harness import connect_nbd, wait_until
from wire_clients import CLEAR_INTENT, OK, WRITE, DataConnection, encode_message, read_attachment


def attach_new_volume(cluster, exit_stack, size="64M"):
    """Creates vol0 on server0 and server1, and returns a client of it."""
    cluster.create_volume("vol0", size, ["server0", "server1"])
    return exit_stack.enter_context(connect_nbd(cluster.attach_volume("vol0")))


def get_disk_index(cluster, replica_index):
    return cluster.get_volume("vol0")["replicas"][replica_index]["disk"]


def count_stored_replicas(cluster, server):
    return sum(disk["report"]["replica_count"] for disk in cluster.list_servers()[server]["disks"])


def test_drain_keeps_a_briefly_ejected_replica(start_cluster, exit_stack):
    cluster = start_cluster(servers=4, disks_per_server=1, disk_size="512M", server_bandwidth="20M")
    client = attach_new_volume(cluster, exit_stack, "128M")
    for index in range(128):
        client.pwrite(b"a" * MIB, index * MIB)
    cluster.run("server", "drain", "server0")
    wait_until(lambda: len(cluster.get_volume("vol0")["replicas"]) == 3, "the move starts")
    cluster.run("server", "drain", "server1")
    cluster.run("fault", "freeze", "server1", "--duration", "1s")
    client.pwrite(b"b" * 4096, 0)
    time.sleep(3)
    wait_for_promise(lambda: cluster.get_replica_states("vol0").get("server1") == "in_sync",
                     "the replica on server1 rejoins", 20)
    cluster.run("cluster", "kill", "server0")
    buffer = nbd.Buffer(MIB)
    check_promise(wait_for_request(client, client.aio_pread(buffer, 127 * MIB), 10)
                  and buffer.to_bytearray() == b"a" * MIB, "the loss of server0 lost the volume")


@pytest.mark.parametrize("move_command", [("server", "drain", "server1"),
                                          ("volume", "move", "vol0", "--from", "server1")])
def test_move_waits_until_a_mismatch_is_resolved(start_cluster, exit_stack, move_command):
    cluster = start_cluster(servers=3, disks_per_server=1, disk_size="256M")
    client = attach_new_volume(cluster, exit_stack)
    client.pwrite(b"o" * 4096, 0)
    write_to_one_replica(cluster, replica_index=1, data=b"n" * 4096)
    assert "replicas differ" in cluster.run("volume", "scrub", "vol0", check=False).stderr

    result = cluster.run(*move_command, "--wait", "--timeout", "8s", check=False)
    check_promise(result.returncode != 0, "the move ended during the mismatch")
    result = cluster.run("volume", "scrub", "vol0", "--keep", "server1", check=False)
    check_promise(result.returncode == 0, result.stderr)
    wait_until_settled(cluster, lambda replica: replica["server"] != "server1")
    with connect_nbd(cluster.get_volume("vol0")["nbd_uri"]) as client:
        check_promise(all(client.pread(4096, 0) == b"n" * 4096 for _ in range(20)), "a read was stale")


def write_to_one_replica(cluster, replica_index, data):
    """Leaves what a disk leaves that loses a write together with all of its metadata."""
    cluster.run("volume", "detach", "vol0")
    cluster.attach_volume("vol0")
    cluster.run("cluster", "kill", "host0")
    connection = DataConnection(cluster.directory / "host0", read_attachment(cluster, "host0", replica_index))
    assert connection.open_stream()[0] == OK
    assert connection.send_request(WRITE, data, length=len(data), sequence=1 << 40)[0] == OK
    assert connection.send_request(CLEAR_INTENT, encode_message({1: 1 << 40}))[0] == OK
    cluster.run("volume", "detach", "vol0", "--force")
    cluster.run("cluster", "start", "host0")
    cluster.attach_volume("vol0")


def check_declaration_lists_volume(cluster):
    result = cluster.run("server", "declare-lost", "server0", check=False)
    check_promise(result.returncode == 1 and "vol0" in result.stdout and "of 1 volumes" in result.stdout,
                  result.stdout)


def test_declare_lost_lists_a_volume_with_both_replicas_on_the_server(start_cluster, exit_stack):
    cluster = start_cluster(servers=2, disk_size="256M")
    client = attach_new_volume(cluster, exit_stack)
    cluster.run("cluster", "stop", "server1")
    client.pwrite(b"b" * MIB, 0)
    cluster.run("server", "drain", "server0", "--disk", get_disk_index(cluster, 0))
    wait_until(lambda: list_events(cluster, "replica_rejoined"), "the second replica on server0 is in sync")
    wait_until(lambda: "SERVER_DOWN" in list_check_codes(cluster), "server1 is down")
    check_promise("VOLUME_DEGRADED" in list_check_codes(cluster), "one server holds every in-sync replica")
    cluster.run("cluster", "kill", "server0")
    cluster.run("cluster", "start", "server1")
    check_declaration_lists_volume(cluster)


def test_declare_lost_lists_a_volume_whose_other_disk_has_failed(start_cluster, exit_stack):
    cluster = start_cluster(servers=3, disk_size="256M")
    attach_new_volume(cluster, exit_stack).pwrite(b"a" * MIB, 0)
    cluster.run("volume", "detach", "vol0")
    cluster.run("cluster", "kill", "server0")
    cluster.run("fault", "fail", "server1", "--disk", get_disk_index(cluster, 1))
    wait_until(lambda: "DISK_FAILED" in list_check_codes(cluster), "the disk has failed")
    check_declaration_lists_volume(cluster)


@pytest.mark.parametrize("command", ["declare-lost", "remove"])
def test_server_that_misses_one_probe_is_not_down(start_cluster, command):
    cluster = start_cluster(servers=2, disks_per_server=1, disk_size="256M")
    process_id = cluster.list_nodes()["server0"]["pid"]
    resume_timer = threading.Timer(1.5, os.kill, [process_id, signal.SIGCONT])
    os.kill(process_id, signal.SIGSTOP)
    resume_timer.start()
    result = cluster.run("server", command, "server0", check=False)
    resume_timer.join()
    check_promise("is up" in result.stderr, result.stdout)


def test_server_with_a_kept_lost_replica_is_removed_only_as_lost(start_cluster, exit_stack):
    cluster = start_cluster(servers=3, hosts=2, disks_per_server=1, disk_size="256M")
    attach_new_volume(cluster, exit_stack).pwrite(b"a" * MIB, 0)
    cluster.run("cluster", "kill", "server0", "host0")
    cluster.run("server", "declare-lost", "server0", "--allow-data-loss")
    cluster.attach_volume("vol0", "host1", takeover=True)
    wait_until_settled(cluster)
    cluster.run("server", "drain", "server0", "--cancel")
    result = cluster.run("server", "remove", "server0", check=False)
    check_promise("lost replica of volume vol0" in result.stderr, result.stdout)
    cluster.run("server", "declare-lost", "server0")
    cluster.run("server", "remove", "server0")


def test_replaced_replica_survives_if_it_returns_as_the_last_copy(start_cluster, exit_stack):
    cluster = start_cluster(servers=3, disks_per_server=1, disk_size="256M")
    client = attach_new_volume(cluster, exit_stack)
    client.pwrite(b"a" * MIB, 0)
    cluster.run("cluster", "kill", "server0")
    client.pwrite(b"b" * MIB, MIB)
    cluster.run("server", "declare-lost", "server0")
    wait_until_settled(cluster)
    cluster.run("cluster", "kill", "server1", "server2")
    cluster.run("cluster", "start", "server0")
    time.sleep(5)
    check_promise(count_stored_replicas(cluster, "server0") == 1, "the only available copy was deleted")
    cluster.run("cluster", "start", "server1", "server2")
    wait_until(lambda: count_stored_replicas(cluster, "server0") == 0, "the replaced replica is deleted")


def test_ok_to_stop_refuses_while_the_owner_does_not_answer(start_cluster, exit_stack):
    cluster = start_cluster(servers=2, disks_per_server=1, disk_size="1G", enable_partitions=True)
    client = attach_new_volume(cluster, exit_stack)
    cluster.run("cluster", "partition", "host0", "controller0")
    cluster.run("cluster", "stop", "server0")
    client.pwrite(b"b" * 4096, 0)
    cluster.run("cluster", "start", "server0")
    time.sleep(3)
    result = cluster.run("server", "ok-to-stop", "server1", check=False)
    check_promise(result.returncode == 1 and "vol0" in result.stdout, result.stdout)


def test_drain_of_an_unmounted_disk_waits_for_its_last_copy(start_cluster, exit_stack):
    cluster = start_cluster(servers=3, disk_size="1G")
    client = attach_new_volume(cluster, exit_stack)
    disk_index = get_disk_index(cluster, 0)
    cluster.run("cluster", "stop", "server1")
    client.pwrite(b"a" * MIB, 0)
    cluster.run("fault", "remove", "server0", "--disk", disk_index)
    wait_until(lambda: not cluster.list_servers()["server0"]["disks"][disk_index]["report"]["capacity_bytes"],
               "the disk is unmounted")
    cluster.run("cluster", "start", "server1")
    result = cluster.run("server", "drain", "server0", "--disk", disk_index, "--wait", "--timeout", "3s",
                         check=False)
    check_promise("1 replicas remaining" in result.stderr, result.stdout)


def test_disk_that_mounts_late_at_another_index_keeps_its_replicas(start_cluster):
    cluster = start_cluster(servers=3, disks_per_server=3, disk_size="256M")
    cluster.run("server", "drain", "server0", "--disk", 0, "--wait")
    cluster.create_attached_volumes(6, "16M", lambda index: ["server0", "server1"])
    cluster.run("cluster", "stop", "server0")
    server = cluster.list_nodes()["server0"]
    config_path = Path(server["config_file"])
    assert "'data/disk0.img'," in config_path.read_text()
    config_path.write_text(config_path.read_text().replace("'data/disk0.img',", ""))
    with open(Path(server["data_directory"]) / "disk2.img", "rb") as disk_file:
        fcntl.flock(disk_file, fcntl.LOCK_EX)
        cluster.run("cluster", "start", "server0")
        time.sleep(2)
    time.sleep(4)
    wait_until_settled(cluster)
    check_promise(not list_events(cluster, "replica_move_started"), "intact replicas were replaced")


@pytest.mark.parametrize("fault", ["freeze", "fail", "read-only"])
def test_ok_to_stop_notices_a_new_fault_of_an_idle_peer(start_cluster, fault):
    cluster = start_cluster(servers=2, disks_per_server=1, disk_size="256M")
    cluster.create_attached_volumes(1, "64M")
    cluster.run("server", "ok-to-stop", "server0", "--wait")
    cluster.run("fault", fault, "server1")
    result = cluster.run("server", "ok-to-stop", "server0", check=False)
    check_promise(result.returncode == 1, result.stdout)


def test_damage_that_a_restarted_host_forgot_keeps_the_replaced_replica(start_cluster, exit_stack):
    cluster = start_cluster(servers=3, disks_per_server=1, disk_size="128M", server_bandwidth="10M")
    client = attach_new_volume(cluster, exit_stack, "32M")
    sector = os.urandom(512)
    client.pwrite(sector + b"d" * 3584, 8 * MIB)
    for index in range(68):  # Several times the journal's size.
        if index % 17 != 8:
            client.pwrite(b"f" * MIB, index % 17 * MIB)
    offset = (cluster.directory / "server1/data/disk0.img").read_bytes().rindex(sector)
    cluster.run("fault", "flip", "server1", "--offset", offset)
    cluster.run("cluster", "stop", "server0")
    client.pwrite(b"f" * 4096, 0)
    cluster.run("volume", "move", "vol0", "--from", "server0")
    wait_until(lambda: cluster.get_volume("vol0")["state"] == "resyncing", "the rebuild starts")
    cluster.run("cluster", "kill", "controller0")
    wait_until(lambda: cluster.read_metrics("host0")["sidewinder_host_resync_copied_bytes_total"] >= 15 * MIB,
               "the rebuild has passed the sector")
    cluster.run("cluster", "stop", "host0")
    cluster.run("cluster", "start", "host0", "controller0")
    wait_until_settled(cluster)
    cluster.run("cluster", "start", "server0")
    wait_for_promise(lambda: "DATA_UNREADABLE" in list_check_codes(cluster), "the damage is reported", 60)
    time.sleep(3)
    check_promise(count_stored_replicas(cluster, "server0") == 1, "the only intact copy was deleted")
