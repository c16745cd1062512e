"""A client process that has lost its connection still runs, and a new one uses the volume."""

import signal
import socket
import subprocess
import time
from contextlib import ExitStack

import pytest

from case_helpers import MIB, check_promise, wait_for_promise
from harness import wait_until
from scripted_clients import (BLOCK_SIZE, MAX_WAIT, NEW_DATA, OLD_DATA, RawNbdClient, ScriptedGuest,
                              attach_volume, attach_with_standby, kill_proxies, measure_wait, restart_node)

QUEUED_WRITE_COUNT = 40  # QEMU sends 16 at a time.
LAST_OFFSET = (QUEUED_WRITE_COUNT - 1) * BLOCK_SIZE


@pytest.fixture
def idle_guest(cluster, exit_stack, attachment):
    """An NBD guest that has not reconnected since a restart of the daemon."""
    guest = ScriptedGuest(exit_stack, attachment, "nbd")
    guest.write_data(0, OLD_DATA)
    restart_node(cluster, "host0")
    cluster.wait_until_healthy()
    return guest


def release_absent_vm(cluster, exit_stack, attachment, frontend="nbd"):
    """Checks that the absent VM excludes another one, and then lifts that by a detach and an attach."""
    with pytest.raises((RuntimeError, ConnectionError)):
        ScriptedGuest(exit_stack, attachment, frontend)
    cluster.run("volume", "detach", "vol0")
    attach_volume(cluster, "host0")


def read_host_log(cluster):
    return "".join(path.read_text() for path in cluster.directory.glob("host0/*.log"))


@pytest.mark.parametrize("kills_proxy", [False, True])
def test_stopped_source_does_not_replay_after_a_partition_and_a_detach(start_cluster, exit_stack,
                                                                       kills_proxy):
    cluster = start_cluster(servers=2, hosts=2, enable_partitions=True)
    owner, standby = attach_with_standby(cluster)
    source = ScriptedGuest(exit_stack, owner, "vhost-user")
    source.write_data(0, bytes(BLOCK_SIZE))
    destination = ScriptedGuest(exit_stack, standby, "vhost-user", "-incoming", "defer")
    cluster.run("cluster", "kill", "host0")
    if kills_proxy:
        kill_proxies(cluster)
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


def terminate_vm_with_queued_writes(cluster, guest, is_paused=False):
    """Returns while host0 runs again, and 4 s before QEMU's next attempt to reconnect."""
    guest.write_data(0, bytes(BLOCK_SIZE))
    cluster.run("cluster", "kill", "host0")
    for slot in range(QUEUED_WRITE_COUNT):
        guest.submit_request(slot, guest.WRITE, slot * BLOCK_SIZE, data=OLD_DATA)
    time.sleep(3.3)  # QEMU retries 1, 3 and 7 s after the first request.
    guest.process.terminate()
    if is_paused:
        guest.process.send_signal(signal.SIGSTOP)
    cluster.run("cluster", "start", "host0")
    cluster.wait_until_healthy()


def delay_writes(cluster, cause):
    if cause == "limit":
        cluster.run("volume", "limit", "vol0", "--iops", 10)
    for server in ("server0", "server1") if cause == "slow disks" else ():
        cluster.run("fault", "slow", server, "--median", "250ms", "--p99", "251ms", "--max", "251ms")


def wait_until_exited_or_refused(cluster, guest):
    def is_refused():
        return guest.process.pid in cluster.get_volume("vol0")["refused_process_ids"]

    wait_until(lambda: guest.process.poll() is not None or is_refused(), "the old VM cannot write", 60)


@pytest.mark.parametrize("cause", ["limit", "slow disks"])
def test_terminated_vm_does_not_overwrite_a_tool(cluster, exit_stack, attachment, cause):
    old_guest = ScriptedGuest(exit_stack, attachment, "nbd")
    delay_writes(cluster, cause)
    terminate_vm_with_queued_writes(cluster, old_guest)
    with RawNbdClient(attachment) as client:
        expected_data = NEW_DATA
        try:
            client.write_data(LAST_OFFSET, NEW_DATA)
        except PermissionError:
            expected_data = OLD_DATA
        old_guest.process.wait(timeout=60)
        actual_data = client.read_data(LAST_OFFSET)
        check_promise(actual_data == expected_data, f"the last block holds {actual_data[:8]}")
        client.write_data(LAST_OFFSET, NEW_DATA)


@pytest.mark.parametrize("frontend, cause", [
    ("nbd", "limit"), ("nbd", "slow disks"), ("vhost-user", "limit"), ("vhost-user", "slow disks"),
    ("nbd", "standby"), ("nbd", "second restart")])
def test_terminated_vm_does_not_overwrite_its_successor(start_cluster, exit_stack, frontend, cause):
    cluster = start_cluster(servers=2, hosts=2)
    cluster.create_volume("vol0", "1G")
    attachment = attach_volume(cluster, "host0")
    if cause == "standby":
        attach_volume(cluster, "host1", "--standby")
    old_guest = ScriptedGuest(exit_stack, attachment, "nbd")
    delay_writes(cluster, cause)
    terminate_vm_with_queued_writes(cluster, old_guest, is_paused=True)
    release_absent_vm(cluster, exit_stack, attachment, frontend)
    if cause == "standby":
        attach_volume(cluster, "host1", "--standby")
    guest = ScriptedGuest(exit_stack, attachment, frontend)
    old_guest.process.send_signal(signal.SIGCONT)  # An earlier reconnect would have kept the successor out.
    guest.write_data(LAST_OFFSET, NEW_DATA)
    if cause == "second restart":  # The next daemon knows of the revocation.
        restart_node(cluster, "host0")
    wait_until_exited_or_refused(cluster, old_guest)
    check_promise(guest.read_data(LAST_OFFSET) == NEW_DATA, "the VM has overwritten its successor's data")


@pytest.mark.parametrize("frontend", ["nbd", "vhost-user"])
def test_absent_vm_does_not_reconnect_beside_its_successor(cluster, exit_stack, idle_guest, attachment,
                                                           frontend):
    release_absent_vm(cluster, exit_stack, attachment, frontend)
    guest = ScriptedGuest(exit_stack, attachment, frontend)
    idle_guest.submit_request(0, idle_guest.WRITE, 0, data=NEW_DATA)
    wait_until_exited_or_refused(cluster, idle_guest)
    check_promise(guest.read_data() == OLD_DATA, "the VM has written beside its successor")
    guest.kill()  # It has not written, so the first VM continues.
    idle_guest.wait_for_request(0)


def test_absent_vm_keeps_its_disk_if_a_second_vm_boots(start_cluster, exit_stack):
    cluster = start_cluster(servers=2, hosts=2)
    owner, standby = attach_with_standby(cluster)
    idle_guest = ScriptedGuest(exit_stack, owner, "nbd")
    restart_node(cluster, "host0")
    wait_until(lambda: cluster.get_volume("vol0")["refreshed"], "host0 answers")
    for endpoint in (owner, standby):
        with pytest.raises((RuntimeError, ConnectionError)):
            ScriptedGuest(exit_stack, endpoint, "nbd")
    idle_guest.write_data(0, NEW_DATA)


def test_successor_of_an_absent_vm_does_not_wait(cluster, exit_stack, idle_guest, attachment):
    release_absent_vm(cluster, exit_stack, attachment)
    guest = ScriptedGuest(exit_stack, attachment, "nbd")
    check_promise(measure_wait(lambda: guest.write_data(0, NEW_DATA)) <= MAX_WAIT, "the write has waited")
    idle_guest.submit_request(0, idle_guest.WRITE, 0, data=OLD_DATA)
    wait_until_exited_or_refused(cluster, idle_guest)
    assert guest.read_data() == NEW_DATA


def test_tool_cannot_write_beside_a_vm(cluster, idle_guest, attachment):
    with RawNbdClient(attachment, timeout=MAX_WAIT) as client:
        for expected_data in (OLD_DATA, NEW_DATA):  # The VM is absent, and then connected.
            with pytest.raises(PermissionError):
                client.write_data(0, bytes(BLOCK_SIZE))
            assert client.read_data() == expected_data
            idle_guest.write_data(0, NEW_DATA)
        idle_guest.kill()
        client.write_data(0, OLD_DATA)
    assert f"the VM with pid={idle_guest.process.pid} uses the volume" in read_host_log(cluster)


def test_tool_write_after_a_detach_revokes_the_absent_vm(cluster, idle_guest):
    cluster.run("volume", "detach", "vol0")
    with RawNbdClient(attach_volume(cluster, "host0")) as client:
        client.write_data(0, NEW_DATA)
        idle_guest.submit_request(0, idle_guest.WRITE, 0, data=OLD_DATA)
        wait_for_promise(lambda: cluster.get_volume("vol0")["refused_process_ids"], "a refusal", 15)
        assert client.read_data() == NEW_DATA


def test_final_write_of_a_half_closed_connection_is_answered_before_a_detach(cluster, idle_guest, attachment):
    with RawNbdClient(attachment, timeout=MAX_WAIT) as client:
        client.send_request(client.WRITE, data=NEW_DATA)
        client.send_request(client.DISCONNECT)
        client._socket.shutdown(socket.SHUT_WR)
        with pytest.raises(PermissionError):
            client.receive_reply()


def test_client_whose_stalled_connection_was_closed_keeps_its_record(cluster, attachment):
    with ExitStack() as stack:
        for _ in range(6):
            client = stack.enter_context(RawNbdClient(attachment))
            client.send_request(client.READ, 0, 32 * MIB)
        wait_until(lambda: "closing a stalled NBD" in read_host_log(cluster), "the host closes a connection")
    cluster.run("volume", "detach", "vol0")
    attach_volume(cluster, "host0")
    subprocess.run(["qemu-io", "-f", "raw", "-c", "write 0 4k", attachment["nbd_uri"]], check=True)
    with pytest.raises(ConnectionError):
        RawNbdClient(attachment).close()


def test_vhost_user_vm_that_was_refused_as_a_second_client_keeps_its_record(cluster, exit_stack, attachment):
    socket_link = cluster.directory / "link"  # Selects the time of the reconnect.
    socket_link.symlink_to(attachment["vhost_user_socket_path"])
    old_guest = ScriptedGuest(exit_stack, {"vhost_user_socket_path": socket_link}, "vhost-user")
    old_guest.write_data(0, bytes(BLOCK_SIZE))
    socket_link.unlink()
    cluster.run("volume", "detach", "vol0")
    kill_proxies(cluster)
    old_guest.submit_request(0, old_guest.WRITE, 0, data=OLD_DATA)
    destination = ScriptedGuest(exit_stack, attach_volume(cluster, "host0"), "vhost-user",
                                "-incoming", "defer")
    socket_link.symlink_to(attachment["vhost_user_socket_path"])
    wait_until(lambda: "refused a second front end" in read_host_log(cluster), "the old VM reconnects")
    check_promise(cluster.get_volume("vol0")["attachment"]["has_lost_client"], "the old VM has no record")
    socket_link.unlink()
    destination.kill()
    with RawNbdClient(attachment) as client, pytest.raises(PermissionError):
        client.write_data(0, NEW_DATA)  # The old VM has reconnected since the attach.
    cluster.run("volume", "detach", "vol0")
    guest = ScriptedGuest(exit_stack, attach_volume(cluster, "host0"), "vhost-user")
    socket_link.symlink_to(attachment["vhost_user_socket_path"])
    guest.write_data(0, NEW_DATA)
    guest.kill()
    time.sleep(2.5)  # QEMU reconnects every second.
    with RawNbdClient(attachment) as client:
        check_promise(client.read_data() == NEW_DATA, "the replaced VM has repeated its write")


def test_hot_plug_beside_an_absent_client_does_not_block_qemu(cluster, exit_stack, idle_guest, attachment):
    release_absent_vm(cluster, exit_stack, attachment)
    cluster.create_volume("vol1", "1G")
    guest = ScriptedGuest(exit_stack, attach_volume(cluster, "host0", name="vol1"), "vhost-user")
    address = {"type": "unix", "data": {"path": attachment["vhost_user_socket_path"]}}
    guest.run_qmp("chardev-add", id="second",
                  backend={"type": "socket", "data": {"addr": address, "server": False}})
    start_time = time.monotonic()
    guest.run_qmp("device_add", driver="vhost-user-blk-pci", chardev="second", addr="5")
    wait = time.monotonic() - start_time
    check_promise(wait <= MAX_WAIT, f"QEMU was blocked for {wait:.1f} s")


def test_terminated_storage_daemon_does_not_overwrite_its_successor(cluster, exit_stack, attachment):
    path = cluster.directory / "export"
    process = subprocess.Popen([
        "qemu-storage-daemon", "--blockdev",
        "driver=nbd,node-name=disk,server.type=unix,reconnect-delay=86400,"
        f"server.path={attachment['nbd_uri'].split('socket=')[1]}", "--nbd-server",
        f"addr.type=unix,addr.path={path}", "--export", "type=nbd,id=export,node-name=disk,name=,writable=on",
        "--pidfile", f"{path}.pid"])
    exit_stack.callback(process.wait)
    exit_stack.callback(process.kill)
    wait_until(path.with_suffix(".pid").exists, "qemu-storage-daemon listens")
    old_client = exit_stack.enter_context(RawNbdClient({"nbd_uri": f"socket={path}"}))
    cluster.run("cluster", "kill", "host0")
    old_client.send_request(old_client.WRITE, data=OLD_DATA)
    time.sleep(0.3)  # It reads the request.
    process.terminate()
    process.send_signal(signal.SIGSTOP)  # Selects the time of the reconnect.
    cluster.run("cluster", "start", "host0")
    cluster.wait_until_healthy()
    with RawNbdClient(attachment) as client:
        client.write_data(0, NEW_DATA)
        process.send_signal(signal.SIGCONT)
        wait_until(lambda: process.poll() is not None or cluster.get_volume("vol0")["refused_process_ids"],
                   "it has reconnected")
        check_promise(client.read_data() == NEW_DATA, "it has overwritten its successor's data")
