"""A host refuses a VM that another host's guest has replaced, and no other VM."""

import os
import shutil
import signal
import subprocess
import sys
import time

import pytest

from case_helpers import check_promise, get_released_executable, known_bug, wait_for_promise
from control_helpers import list_check_codes
from harness import SIDEWINDER_EXECUTABLE, wait_until
from restore_helpers import restore_etcd, retry_command, save_snapshot, wait_for_recovery
from scripted_clients import (NEW_DATA, OLD_DATA, RawNbdClient, ScriptedGuest, attach_volume, measure_wait,
                              pause_proxy, restart_node, start_wrapped_host)


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(servers=2, hosts=2)
    cluster.create_volume("vol0", "1G")
    return cluster


def start_writing_guest(exit_stack, attachment, frontend="vhost-user"):
    guest = ScriptedGuest(exit_stack, attachment, frontend)
    guest.write_data(0, OLD_DATA)
    return guest


def reattach_volume(cluster, host):
    cluster.run("volume", "detach", "vol0")
    return attach_volume(cluster, host)


def check_guest_is_admitted(guest):
    check_promise(measure_wait(lambda: guest.write_data(0, NEW_DATA, timeout=15)) < 15, "the only VM hangs")


def check_new_data_remains(client, duration):
    for _ in range(duration):
        time.sleep(1)
        check_promise(client.read_data() == NEW_DATA, "the replaced VM overwrote an acknowledged write")


@pytest.mark.parametrize("is_read", [False, True])
def test_vm_continues_after_unused_attach_to_another_host(cluster, exit_stack, is_read):
    guest = start_writing_guest(exit_stack, attach_volume(cluster, "host0"))
    attachment = reattach_volume(cluster, "host1")
    if is_read:
        with RawNbdClient(attachment) as client:
            assert client.read_data() == OLD_DATA
        cluster.run("volume", "detach", "vol0")
        cluster.run("volume", "scrub", "vol0")
    reattach_volume(cluster, "host0")
    check_guest_is_admitted(guest)


def start_guest_with_standby(cluster, exit_stack):
    guest = start_writing_guest(exit_stack, attach_volume(cluster, "host0"))
    return guest, attach_volume(cluster, "host1", "--standby")


@pytest.mark.parametrize("command", ["detach owner", "detach both", "takeover"])
def test_vm_continues_after_its_unused_standby_has_been_the_owner(cluster, exit_stack, command):
    guest, _ = start_guest_with_standby(cluster, exit_stack)
    if command == "detach owner":
        assert "attach with --takeover" in cluster.run("volume", "detach", "vol0", "--host", "host0").stderr
    elif command == "detach both":
        reattach_volume(cluster, "host1")
    else:
        attach_volume(cluster, "host1", "--takeover")
    attach_volume(cluster, "host0", "--takeover")
    check_guest_is_admitted(guest)


@pytest.mark.parametrize("is_written_before_detach", [False, True])
def test_write_on_the_former_standby_refuses_the_vm(cluster, exit_stack, is_written_before_detach):
    old_guest, standby = start_guest_with_standby(cluster, exit_stack)
    if not is_written_before_detach:
        cluster.run("volume", "detach", "vol0", "--host", "host0")
    with RawNbdClient(standby) as client:
        client.write_data(0, NEW_DATA)
    if is_written_before_detach:
        cluster.run("volume", "detach", "vol0", "--host", "host0")
    old_guest.submit_request(0, old_guest.WRITE, 0, data=OLD_DATA)
    reattach_volume(cluster, "host1")
    with RawNbdClient(reattach_volume(cluster, "host0")) as client:
        wait_for_promise(lambda: cluster.get_volume("vol0")["refused_process_ids"], "a refusal", 15)
        check_new_data_remains(client, duration=1)


@known_bug("only a detach report proves that a host has not written", "the only VM hangs")
def test_vm_continues_on_the_standby_of_an_unused_host(cluster, exit_stack):
    guest, _ = start_guest_with_standby(cluster, exit_stack)
    cluster.run("volume", "detach", "vol0", "--host", "host0")
    attach_volume(cluster, "host0", "--standby")
    check_promise(measure_wait(lambda: guest.write_data(0, NEW_DATA, timeout=5)) < 5, "the only VM hangs")


@pytest.mark.parametrize("is_written", [False, True])
def test_client_that_precedes_the_vm_after_an_unused_attach(cluster, exit_stack, is_written):
    guest = start_writing_guest(exit_stack, attach_volume(cluster, "host0"))
    reattach_volume(cluster, "host1")
    guest.process.send_signal(signal.SIGSTOP)
    with pause_proxy(cluster), RawNbdClient(reattach_volume(cluster, "host0")) as client:
        assert client.read_data() == OLD_DATA
        if is_written:
            client.write_data(0, NEW_DATA)
    attach_volume(cluster, "host1", "--standby")
    restart_node(cluster, "host0")
    cluster.wait_until_healthy()
    with RawNbdClient(cluster.get_volume("vol0")):
        guest.process.send_signal(signal.SIGCONT)
        if is_written:
            wait_for_promise(lambda: cluster.get_volume("vol0")["refused_process_ids"], "a refusal", 15)
        else:
            check_guest_is_admitted(guest)


@pytest.mark.parametrize("fault", ["stop", "power-loss"])
def test_write_before_a_restart_of_the_other_host_refuses_the_vm(cluster, exit_stack, fault):
    old_guest = start_writing_guest(exit_stack, attach_volume(cluster, "host0"))
    with RawNbdClient(reattach_volume(cluster, "host1")) as client:
        client.write_data(0, NEW_DATA)
    old_guest.submit_request(0, old_guest.WRITE, 0, data=OLD_DATA)
    cluster.run("cluster", fault, "host1")
    cluster.run("cluster", "start", "host1")
    cluster.wait_until_healthy()
    with RawNbdClient(reattach_volume(cluster, "host0")) as client:
        wait_for_promise(lambda: "CLIENT_REFUSED" in list_check_codes(cluster), "status shows the VM", 15)
        assert cluster.get_volume("vol0")["refused_process_ids"] == [old_guest.process.pid]
        check_new_data_remains(client, duration=1)
    old_guest.kill()
    wait_until(lambda: "CLIENT_REFUSED" not in list_check_codes(cluster), "the check is cleared")


def test_status_shows_a_vm_that_the_standby_refuses(cluster, exit_stack):
    old_guest = start_writing_guest(exit_stack, attach_volume(cluster, "host0"))
    with RawNbdClient(reattach_volume(cluster, "host1")) as client:
        client.write_data(0, NEW_DATA)
    attach_volume(cluster, "host0", "--standby")
    wait_for_promise(lambda: "CLIENT_REFUSED" in list_check_codes(cluster), "status shows the VM", 15)
    assert cluster.get_volume("vol0")["standby_refused_process_ids"] == [old_guest.process.pid]
    assert f" {old_guest.process.pid}\n" in cluster.run("volume", "show", "vol0").stdout
    old_guest.kill()
    wait_until(lambda: "CLIENT_REFUSED" not in list_check_codes(cluster), "the check is cleared")


def test_status_shows_a_write_that_waits_on_the_standby(cluster, exit_stack):
    source = start_writing_guest(exit_stack, attach_volume(cluster, "host0"), "nbd")
    destination = ScriptedGuest(exit_stack, attach_volume(cluster, "host1", "--standby"), "nbd",
                                "-incoming", "defer")
    source.write_data(0, OLD_DATA)
    cluster.run("cluster", "kill", "host1")
    time.sleep(0.8)
    source.write_data(0, OLD_DATA)
    cluster.run("cluster", "start", "host1")
    source.migrate_to(destination, cluster.directory)
    destination.submit_request(0, destination.WRITE, 0, data=NEW_DATA)
    wait_for_promise(lambda: "GUEST_IO_DELAYED" in list_check_codes(cluster), "status shows the wait", 20)
    volume = cluster.get_volume("vol0")
    assert volume["wait_reason"].startswith("standby host1: ")
    assert volume["activity"]["oldest_wait_microseconds"] > 2e6
    cluster.run("volume", "detach", "vol0", "--host", "host0")
    destination.wait_for_request(0)
    wait_until(lambda: "GUEST_IO_DELAYED" not in list_check_codes(cluster), "the check is cleared")


@pytest.mark.parametrize("is_running", [True, False])
def test_detach_warns_of_an_idle_nbd_guest_after_a_restart(cluster, exit_stack, is_running):
    guest = start_writing_guest(exit_stack, attach_volume(cluster, "host0"), "nbd")
    restart_node(cluster, "host0")
    wait_until(lambda: cluster.get_volume("vol0")["refreshed"], "host0 answers")
    if not is_running:
        guest.kill()
    attachment = cluster.get_volume("vol0")["attachment"]
    assert ("warning" in cluster.run("volume", "detach", "vol0").stderr) == is_running
    assert (attachment["has_client"], attachment["has_lost_client"]) == (False, is_running)


def test_daemon_in_a_pid_namespace_refuses_the_replaced_vm(cluster, exit_stack):
    prefix = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc"]
    if subprocess.run([*prefix, "true"]).returncode != 0:
        pytest.skip("this user cannot create a PID namespace")
    cluster.run("cluster", "stop", "host0")
    start_wrapped_host(cluster, exit_stack, prefix)
    retry_command(cluster, "volume", "attach", "vol0", "--host", "host0")
    old_guest = start_writing_guest(exit_stack, cluster.get_volume("vol0")["attachment"])
    with RawNbdClient(reattach_volume(cluster, "host1")) as client:
        client.write_data(0, NEW_DATA)
    old_guest.submit_request(0, old_guest.WRITE, 0, data=OLD_DATA)
    reattach_volume(cluster, "host0")
    wait_for_promise(lambda: cluster.get_volume("vol0")["refused_process_ids"], "the VM is refused", 15)
    with RawNbdClient(reattach_volume(cluster, "host1")) as client:
        check_new_data_remains(client, duration=1)


def run_previous_release(cluster, commit="bb4060c"):
    cluster.executable = get_released_executable(commit)
    cluster.run("cluster", "stop", "host0")
    if commit == "da9f91e":  # No later release has run since the boot.
        shutil.rmtree(cluster.directory / "host0/run")
    cluster.run("cluster", "start", "host0")
    cluster.executable = SIDEWINDER_EXECUTABLE


def attach_to_restarted_host(cluster):
    retry_command(cluster, "volume", "attach", "vol0", "--host", "host0")
    volume = cluster.get_volume("vol0")
    return volume | volume["attachment"]


@pytest.mark.parametrize("frontend", ["nbd", "vhost-user"])
@pytest.mark.parametrize("has_state_file", [False, True])
@pytest.mark.parametrize("commit", ["da9f91e", "bb4060c"])
def test_vm_that_was_replaced_before_the_upgrade_cannot_write(cluster, exit_stack, frontend, has_state_file,
                                                              commit):
    run_previous_release(cluster, commit)
    old_guest = start_writing_guest(exit_stack, attach_to_restarted_host(cluster), frontend)
    if not has_state_file:
        cluster.run("volume", "detach", "vol0")
    cluster.run("cluster", "stop", "host0")
    old_guest.submit_request(0, old_guest.WRITE, 0, data=OLD_DATA)
    with RawNbdClient(attach_volume(cluster, "host1", "--takeover")) as client:
        client.write_data(0, NEW_DATA)
    cluster.run("cluster", "start", "host0")
    time.sleep(3)
    with RawNbdClient(reattach_volume(cluster, "host0")) as client:
        wait_for_promise(lambda: cluster.get_volume("vol0")["refused_process_ids"], "the VM is refused", 30)
        check_new_data_remains(client, duration=1)


def test_host_drops_a_deleted_volume_whose_servers_are_down(cluster):
    socket_path = attach_volume(cluster, "host0")["vhost_user_socket_path"]
    cluster.run("cluster", "kill", "host0", "host1", "server0", "server1")
    cluster.run("volume", "detach", "vol0", "--force")
    cluster.run("volume", "delete", "vol0", "--yes")
    cluster.run("cluster", "start", "host0")
    wait_for_promise(lambda: not os.path.exists(socket_path), "host0 has closed the socket", 15)


def test_disk_that_was_unplugged_before_the_upgrade_can_return(cluster, exit_stack):
    run_previous_release(cluster)
    attach_to_restarted_host(cluster)
    script = "import sys, nbd\nfor _ in sys.stdin: h = nbd.NBD(); h.connect_uri(sys.argv[1]); h.shutdown()"
    client = exit_stack.enter_context(subprocess.Popen(
        [sys.executable, "-c", script, cluster.get_volume("vol0")["nbd_uri"]], stdin=subprocess.PIPE))
    client.stdin.write(b"\n")
    client.stdin.flush()
    time.sleep(1)
    restart_node(cluster, "host0")
    with RawNbdClient(attach_volume(cluster, "host1", "--takeover")) as other_client:
        other_client.write_data(0, NEW_DATA)
    reattach_volume(cluster, "host0")
    client.communicate(b"\n", timeout=30)
    check_promise(client.returncode == 0, "the client is refused")


@pytest.mark.parametrize("frontend", ["nbd", "vhost-user"])
def test_current_vm_continues_after_the_upgrade_and_downgrade_of_its_host(cluster, exit_stack, frontend):
    attach_volume(cluster, "host1")
    run_previous_release(cluster)
    cluster.run("volume", "detach", "vol0")
    guest = start_writing_guest(exit_stack, attach_to_restarted_host(cluster), frontend)
    restart_node(cluster, "host0")
    check_guest_is_admitted(guest)
    run_previous_release(cluster)
    check_guest_is_admitted(guest)


def test_current_vm_of_a_release_without_client_records_continues(cluster, exit_stack):
    run_previous_release(cluster, "da9f91e")
    guest = start_writing_guest(exit_stack, attach_to_restarted_host(cluster), "nbd")
    restart_node(cluster, "host0")
    check_guest_is_admitted(guest)


def test_revoked_paused_vm_does_not_keep_a_new_vm_out(cluster, exit_stack):
    start_writing_guest(exit_stack, attach_volume(cluster, "host0")).run_qmp("stop")
    with pause_proxy(cluster):
        reattach_volume(cluster, "host1")
        attachment = reattach_volume(cluster, "host0")
        with RawNbdClient(attachment) as client:
            client.write_data(0, NEW_DATA)
    wait_for_promise(lambda: not cluster.get_volume("vol0")["attachment"]["has_client"], "no client", 10)
    assert ScriptedGuest(exit_stack, attachment, "vhost-user").read_data() == NEW_DATA


def test_vm_that_was_replaced_after_the_snapshot_cannot_write(cluster, exit_stack):
    old_guest = start_writing_guest(exit_stack, attach_volume(cluster, "host0"))
    cluster.run("volume", "detach", "vol0")
    save_snapshot(cluster)
    old_guest.submit_request(0, old_guest.WRITE, 0, data=OLD_DATA)
    with RawNbdClient(attach_volume(cluster, "host1")) as client:
        client.write_data(0, NEW_DATA)
    cluster.run("volume", "detach", "vol0")
    restore_etcd(cluster)
    wait_for_recovery(cluster)
    with RawNbdClient(attach_volume(cluster, "host0")) as client:
        check_new_data_remains(client, duration=4)


def test_replaced_vm_cannot_write_after_a_restore(cluster, exit_stack):
    old_attachment = attach_volume(cluster, "host0")
    old_guest = start_writing_guest(exit_stack, old_attachment, "nbd")
    save_snapshot(cluster)
    attach_volume(cluster, "host1", "--takeover")
    wait_until(lambda: not os.path.exists(old_attachment["vhost_user_socket_path"]), "host0 is fenced")
    old_guest.submit_request(0, old_guest.WRITE, 0, data=OLD_DATA)
    with RawNbdClient(reattach_volume(cluster, "host0")) as client:
        client.write_data(0, NEW_DATA)
        time.sleep(3)
        assert client.read_data() == NEW_DATA
        restore_etcd(cluster)
        wait_for_recovery(cluster)
        check_new_data_remains(client, duration=20)


def test_current_vm_continues_after_a_restore_during_its_detach(cluster, exit_stack):
    attach_volume(cluster, "host0")
    save_snapshot(cluster)
    guest = start_writing_guest(exit_stack, reattach_volume(cluster, "host1"))
    cluster.run("volume", "detach", "vol0")
    restore_etcd(cluster)
    wait_for_recovery(cluster)
    attach_volume(cluster, "host1")
    check_guest_is_admitted(guest)
