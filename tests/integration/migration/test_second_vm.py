"""A second QEMU connects to a volume that a VM uses."""

import os
import platform
import re
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest

from case_helpers import check_promise, known_bug, run_disabled_test
from harness import wait_until
from harness.debian_programs import unpack_qemu
from scripted_clients import (BLOCK_SIZE, NEW_DATA, OLD_DATA, RawNbdClient, ScriptedGuest, attach_volume,
                              restart_node, start_wrapped_host, wait_for_nbd_socket)
from test_old_client_writes import check_new_data, get_wait_reason, queue_write_on_destination

RENAME_OPTIONS = ("-name", "guest,process=guest")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=2, hosts=2)


def get_nbd_address(attachment):
    return {"type": "unix", "path": attachment["nbd_uri"].split("socket=")[1]}


def check_second_vm_does_not_start(exit_stack, attachment, frontend="nbd", **options):
    with pytest.raises((RuntimeError, ConnectionError)):
        ScriptedGuest(exit_stack, attachment, frontend, *RENAME_OPTIONS, **options)


@pytest.mark.parametrize("frontend, second_frontend", [
    ("nbd", "nbd"), ("nbd", "vhost-user"), ("vhost-user", "nbd")])
def test_second_vm_starts_only_after_the_first_has_exited(cluster, exit_stack, attachment, frontend,
                                                          second_frontend):
    guest = ScriptedGuest(exit_stack, attachment, frontend)
    check_second_vm_does_not_start(exit_stack, attachment, second_frontend)
    guest.write_data(0, OLD_DATA)
    restart_node(cluster, "host0")
    guest.write_data(0, NEW_DATA)
    check_second_vm_does_not_start(exit_stack, attachment, second_frontend)
    log = "".join(path.read_text() for path in cluster.directory.glob("host0/*.log"))
    assert f"the VM with pid={guest.process.pid} uses the volume" in log
    guest.kill()
    assert ScriptedGuest(exit_stack, attachment, second_frontend).read_data() == NEW_DATA


@pytest.mark.parametrize("frontend", ["nbd", "vhost-user"])
def test_second_vm_does_not_boot_on_the_other_host_of_a_migration(cluster, exit_stack, attachment, frontend):
    source = ScriptedGuest(exit_stack, attachment, frontend)
    standby = attach_volume(cluster, "host1", "--standby")
    check_second_vm_does_not_start(exit_stack, standby, frontend)
    source.write_data(0, OLD_DATA)
    (cluster.directory / "nbd").symlink_to(get_nbd_address(standby)["path"])
    (cluster.directory / "vhost").symlink_to(standby["vhost_user_socket_path"])
    links = {"nbd_uri": f"socket={cluster.directory}/nbd",
             "vhost_user_socket_path": cluster.directory / "vhost"}
    destination = ScriptedGuest(exit_stack, links, frontend, "-incoming", "defer")
    source.migrate_to(destination, cluster.directory)
    source.kill()
    check_second_vm_does_not_start(exit_stack, attachment, frontend)
    destination.write_data(0, NEW_DATA)
    destination.kill()
    assert ScriptedGuest(exit_stack, attachment, frontend).read_data() == NEW_DATA


@pytest.mark.parametrize("silent_host", ["host0", "host1"])
def test_vm_does_not_boot_while_the_other_host_is_silent(cluster, exit_stack, attachment, silent_host):
    standby = attach_volume(cluster, "host1", "--standby")
    endpoint = standby if silent_host == "host0" else attachment
    cluster.run("cluster", "pause", silent_host)
    check_second_vm_does_not_start(exit_stack, endpoint)
    cluster.run("cluster", "resume", silent_host)
    ScriptedGuest(exit_stack, endpoint, "nbd").write_data(0, NEW_DATA)


def test_unrelated_incoming_vm_does_not_plug_a_volume_that_the_other_host_uses(cluster, exit_stack,
                                                                               attachment):
    ScriptedGuest(exit_stack, attachment, "nbd")
    standby = attach_volume(cluster, "host1", "--standby")
    cluster.create_volume("vol1", "1G")
    guest = ScriptedGuest(exit_stack, attach_volume(cluster, "host1", name="vol1"), "nbd",
                          "-incoming", "defer")
    with pytest.raises(AssertionError, match="blockdev-add failed"):
        guest.run_qmp("blockdev-add", driver="nbd", server=get_nbd_address(standby),
                      **{"node-name": "second"})


def test_vms_that_connect_to_both_hosts_at_once_are_not_both_admitted(cluster, exit_stack, attachment):
    def try_hot_plug(guest, endpoint):
        barrier.wait()
        with suppress(AssertionError):
            guest.run_qmp("blockdev-add", driver="nbd", server=get_nbd_address(endpoint), **node)
            return guest

    endpoints, guests = [attachment, attach_volume(cluster, "host1", "--standby")], []
    for host in ("host0", "host1"):
        cluster.create_volume(host, "1G")
        guests.append(ScriptedGuest(exit_stack, attach_volume(cluster, host, name=host), "nbd"))
    barrier, node = threading.Barrier(2), {"node-name": "second"}
    with ThreadPoolExecutor(2) as pool:
        for _ in range(50):
            admitted_guests = list(filter(None, pool.map(try_hot_plug, guests, endpoints)))
            check_promise(len(admitted_guests) < 2, "both VMs were admitted")
            for guest in admitted_guests:
                guest.run_qmp("blockdev-del", **node)
    guests[0].run_qmp("blockdev-add", driver="nbd", server=get_nbd_address(attachment), **node)


def test_destination_may_name_its_socket_by_a_relative_link(cluster, exit_stack, attachment):
    source = ScriptedGuest(exit_stack, attachment, "nbd")
    standby = attach_volume(cluster, "host1", "--standby")
    (directory := cluster.directory / "destination").mkdir()
    (directory / "disk.sock").symlink_to(get_nbd_address(standby)["path"])
    destination = ScriptedGuest(exit_stack, {"nbd_uri": "socket=disk.sock"}, "nbd", "-incoming", "defer",
                                command=("env", "-C", directory, "qemu-system-x86_64"))
    source.migrate_to(destination, cluster.directory)
    destination.write_data(0, NEW_DATA)


def test_vm_boots_once_a_terminated_destination_with_a_held_write_is_killed(cluster, exit_stack):
    source, destination = queue_write_on_destination(cluster, exit_stack, "stop", "host1")
    destination.process.terminate()
    source.run_qmp("cont")
    source.write_data(0, NEW_DATA)
    source.kill()
    cluster.run("cluster", "start", "host1")  # The write arrives while the owner has no client.
    wait_until(lambda: destination.process.poll() is not None
               or "Detach the host" in get_wait_reason(cluster), "the destination has sent its write", 60)
    owner = cluster.get_volume("vol0")
    with RawNbdClient(owner) as client:
        check_new_data(client)
    destination.kill()
    guest = ScriptedGuest(exit_stack, owner, "nbd")
    guest.write_data(BLOCK_SIZE, OLD_DATA)
    check_new_data(guest)


@pytest.mark.parametrize("program", ["renamed", "trixie", "trixie-backports"])
def test_qemu_with_another_name_counts_as_a_vm(cluster, exit_stack, attachment, program):
    if program == "renamed":
        (cluster.directory / "emulator").symlink_to(shutil.which("qemu-system-x86_64"))
    command = [cluster.directory / "emulator"] if program == "renamed" else unpack_qemu(program)
    guest = ScriptedGuest(exit_stack, attachment, "nbd", *RENAME_OPTIONS, command=command)
    with RawNbdClient(attachment) as client, pytest.raises(PermissionError):
        client.write_data(0, OLD_DATA)
    check_second_vm_does_not_start(exit_stack, attachment, command=command)
    guest.write_data(0, NEW_DATA)


def test_migrated_vm_hot_plugs_a_volume_only_after_its_user_has_unplugged_it(cluster, exit_stack, attachment):
    cluster.create_volume("vol1", "1G")
    other_attachment = attach_volume(cluster, "host0", name="vol1")
    source = ScriptedGuest(exit_stack, other_attachment, "nbd")
    migrated_guest = ScriptedGuest(exit_stack, other_attachment, "nbd", "-incoming", "defer")
    source.migrate_to(migrated_guest, cluster.directory)
    disk = {"driver": "nbd", "node-name": "second", "server": get_nbd_address(attachment)}
    for user, next_user in [(source, migrated_guest), (migrated_guest, source)] * 5:
        user.run_qmp("blockdev-add", **disk)
        with pytest.raises(AssertionError, match="blockdev-add failed"):
            next_user.run_qmp("blockdev-add", **disk)
        user.run_qmp("blockdev-del", **{"node-name": "second"})


@pytest.mark.parametrize("frontend", ["nbd", "vhost-user"])
def test_vm_migrates_within_its_host_after_a_cancelled_attempt(cluster, exit_stack, attachment, frontend):
    source = ScriptedGuest(exit_stack, attachment, "nbd")
    cancelled_destination = ScriptedGuest(exit_stack, attachment, frontend, "-incoming", "defer")
    source.write_data(0, OLD_DATA)
    cancelled_destination.kill()
    for _ in range(2):
        destination = ScriptedGuest(exit_stack, attachment, "nbd", "-incoming", "defer")
        restart_node(cluster, "host0")
        source.write_data(0, OLD_DATA)
        source.migrate_to(destination, cluster.directory)
        destination.write_data(0, NEW_DATA)
        source = destination
    assert source.read_data() == NEW_DATA


def test_saved_vm_is_restored_beside_its_stopped_source(cluster, exit_stack, attachment):
    source = ScriptedGuest(exit_stack, attachment, "nbd")
    source.write_data(0, OLD_DATA)
    source.run_qmp("migrate", uri=f"exec:cat > {cluster.directory}/part && mv {cluster.directory}/part "
                                  f"{cluster.directory}/saved")
    wait_until((cluster.directory / "saved").exists, "the VM is saved")
    guest = ScriptedGuest(exit_stack, attachment, "nbd", "-incoming", f"exec:cat {cluster.directory}/saved")
    wait_until(lambda: guest.run_qmp("query-status")["running"], "the restored VM runs")
    guest.write_data(0, NEW_DATA)
    source.run_qmp("cont")
    with pytest.raises(OSError, match="failed with status"):
        source.write_data(0, OLD_DATA)
    assert guest.read_data() == NEW_DATA


def test_vm_writes_through_two_devices_of_one_volume(cluster, exit_stack, attachment):
    guest = ScriptedGuest(
        exit_stack, attachment, "vhost-user", "-device", "virtio-blk-pci,drive=second,addr=5,queue-size=128",
        "-blockdev", "driver=nbd,node-name=second,reconnect-delay=86400,server.type=unix,"
        f"server.path={get_nbd_address(attachment)['path']}")
    disks = [guest, guest.start_second_driver()]
    for _ in range(3):
        disks[0].write_data(0, OLD_DATA)
        disks[1].write_data(0, NEW_DATA)
        assert disks[0].read_data() == NEW_DATA
        disks.reverse()
        restart_node(cluster, "host0")


def test_hidden_terminated_vm_does_not_overwrite_its_successor(cluster, exit_stack, attachment):
    # Without CAP_SYS_PTRACE, hidepid hides the processes that have more capabilities.
    script = 'mount -t proc -o hidepid=2,gid=65534 proc /proc && exec "$@"'
    prefix = ["unshare", "--mount", "sh", "-c", script, "sh", "setpriv", "--bounding-set=-sys_ptrace"]
    if subprocess.run([*prefix, "true"]).returncode != 0:
        pytest.skip("this user cannot mount /proc")

    cluster.run("cluster", "stop", "host0")
    daemon = start_wrapped_host(cluster, exit_stack, prefix)
    wait_for_nbd_socket(attachment)
    old_guest = ScriptedGuest(exit_stack, attachment, "nbd")
    old_guest.write_data(0, bytes(BLOCK_SIZE))
    daemon.kill()
    daemon.wait()
    start_wrapped_host(cluster, exit_stack, prefix)
    wait_for_nbd_socket(attachment)
    guest = ScriptedGuest(exit_stack, attachment, "nbd")
    old_guest.read_data()
    cluster.run("volume", "limit", "vol0", "--iops", 10)
    for slot in range(40):
        old_guest.submit_request(slot, old_guest.WRITE, slot * BLOCK_SIZE, data=OLD_DATA)
    time.sleep(0.3)  # QEMU reads its queue.
    old_guest.process.send_signal(signal.SIGTERM)
    try:
        guest.write_data(39 * BLOCK_SIZE, NEW_DATA)
    except OSError:
        old_guest.process.wait(timeout=60)
        guest.write_data(39 * BLOCK_SIZE, NEW_DATA)
    old_guest.process.wait(timeout=60)
    check_promise(guest.read_data(39 * BLOCK_SIZE) == NEW_DATA, "the VM has overwritten its successor's data")


def test_vm_in_another_pid_namespace_does_not_overwrite_its_successor(cluster, exit_stack, attachment):
    prefix = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc"]
    if subprocess.run([*prefix, "true"]).returncode != 0:
        pytest.skip("this user cannot create a PID namespace")
    if tuple(map(int, re.findall(r"\d+", platform.release())[:2])) < (6, 9):
        pytest.skip("this kernel gives such processes no identity")

    cluster.run("cluster", "stop", "host0")
    daemon = start_wrapped_host(cluster, exit_stack, prefix)
    wait_for_nbd_socket(attachment)
    old_guest = ScriptedGuest(exit_stack, attachment, "nbd")
    child_id = Path(f"/proc/{daemon.pid}/task/{daemon.pid}/children").read_text()
    os.kill(int(child_id), signal.SIGKILL)
    daemon.wait()
    start_wrapped_host(cluster, exit_stack, prefix)
    wait_for_nbd_socket(attachment)
    guest = ScriptedGuest(exit_stack, attachment, "nbd")
    guest.write_data(0, NEW_DATA)
    old_guest.submit_request(0, old_guest.WRITE, 0, data=OLD_DATA)
    wait_until(lambda: cluster.get_volume("vol0")["refused_process_ids"] or guest.read_data() != NEW_DATA,
               "the old VM has reconnected")
    check_new_data(guest)


@known_bug("before Linux 6.9, the clients in another PID namespace share one identity",
           r"Value of: has_successor_written && .*")
def test_client_without_an_identity_does_not_write_after_its_successor():
    run_disabled_test("host_test", "*.DISABLED_ClientWithoutAnIdentityDoesNotWriteAfterItsSuccessor")
