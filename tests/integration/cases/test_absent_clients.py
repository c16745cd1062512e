"""A client process that has lost its connection still runs, and a new one uses the volume."""

import socket
import time

import pytest

from case_helpers import check_promise, known_bug
from scripted_clients import (BLOCK_SIZE, MAX_WAIT, NEW_DATA, OLD_DATA, RawNbdClient, ScriptedGuest,
                              attach_volume, attach_with_standby, restart_node)


@pytest.fixture
def attachment(cluster, exit_stack):
    """A volume whose idle NBD guest has not reconnected since a restart of the daemon."""
    cluster.create_volume("vol0", "1G")
    attachment = attach_volume(cluster, "host0")
    ScriptedGuest(exit_stack, attachment, "nbd").write_data(0, OLD_DATA)
    restart_node(cluster, "host0")
    cluster.wait_until_healthy()
    return attachment


@known_bug("a standby's guest is recorded as outdated only after a report of the peer")
def test_stopped_source_does_not_replay_after_a_partition_and_a_detach(start_cluster, exit_stack):
    cluster = start_cluster(servers=2, hosts=2, enable_partitions=True)
    owner, standby = attach_with_standby(cluster)
    source = ScriptedGuest(exit_stack, owner, "vhost-user")
    source.write_data(0, bytes(BLOCK_SIZE))
    destination = ScriptedGuest(exit_stack, standby, "vhost-user", "-incoming", "defer")
    cluster.run("cluster", "kill", "host0")
    source.submit_request(0, source.WRITE, 0, data=OLD_DATA)
    source.migrate_to(destination, cluster.directory)
    cluster.run("cluster", "partition", "host0", "host1")
    cluster.run("cluster", "start", "host0")
    destination.wait_for_request(0, timeout=60)
    destination.write_data(0, NEW_DATA)
    destination.kill()
    cluster.run("volume", "detach", "vol0")
    cluster.run("cluster", "heal")
    attachment = attach_volume(cluster, "host0")
    time.sleep(4)  # QEMU reconnects every second.
    with RawNbdClient(attachment) as client:
        check_promise(client.read_data() == NEW_DATA, "the source has repeated its write")


@known_bug("a new client does not wait for an absent one while a standby is attached")
def test_write_of_terminated_vm_precedes_its_successor_beside_a_standby(start_cluster, exit_stack):
    cluster = start_cluster(servers=2, hosts=2)
    owner, _ = attach_with_standby(cluster)
    old_guest = ScriptedGuest(exit_stack, owner, "nbd")
    old_guest.write_data(0, bytes(BLOCK_SIZE))
    cluster.run("cluster", "kill", "host0")
    old_guest.submit_request(0, old_guest.WRITE, 0, data=OLD_DATA)
    time.sleep(0.5)
    old_guest.process.terminate()
    time.sleep(7.5)  # QEMU retries 7 and 15 s after the request.
    cluster.run("cluster", "start", "host0")
    cluster.wait_until_healthy()
    guest = ScriptedGuest(exit_stack, owner, "nbd")
    guest.write_data(0, NEW_DATA)
    old_guest.process.wait(timeout=60)
    check_promise(guest.read_data() == NEW_DATA, "the terminated VM has overwritten its successor's data")


@known_bug("the write waits before any tracker sees it")
def test_write_that_waits_for_an_absent_client_is_shown(cluster, attachment):
    with RawNbdClient(attachment) as client:
        client.send_request(client.WRITE, data=NEW_DATA)
        time.sleep(7)
        status = cluster.run("status", check=False).stdout
    check_promise("GUEST_IO_DELAYED" in status, status)


@known_bug("a session that holds a write does not read the NBD_CMD_DISC behind it")
def test_final_write_that_waits_for_an_absent_client_survives_a_detach(cluster, attachment):
    with RawNbdClient(attachment) as client:
        client.send_request(client.WRITE, data=NEW_DATA)
        client.send_request(client.DISCONNECT)
        client._socket.shutdown(socket.SHUT_WR)
        time.sleep(1)
        cluster.run("volume", "detach", "vol0")
    with RawNbdClient(attach_volume(cluster, "host0")) as client:
        check_promise(client.read_data() == NEW_DATA, "the final write was dropped")


@known_bug("the whole vhost-user session waits for the absent client, and QEMU's main loop with it")
def test_hot_plug_beside_an_absent_client_does_not_block_qemu(cluster, exit_stack, attachment):
    cluster.create_volume("vol1", "1G")
    guest = ScriptedGuest(exit_stack, attach_volume(cluster, "host0", name="vol1"), "vhost-user")
    address = {"type": "unix", "data": {"path": attachment["vhost_user_socket_path"]}}
    guest.run_qmp("chardev-add", id="second",
                  backend={"type": "socket", "data": {"addr": address, "server": False}})
    start_time = time.monotonic()
    guest.run_qmp("device_add", driver="vhost-user-blk-pci", chardev="second", addr="5")
    wait = time.monotonic() - start_time
    check_promise(wait <= MAX_WAIT, f"QEMU was blocked for {wait:.1f} s")
