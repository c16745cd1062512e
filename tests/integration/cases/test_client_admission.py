"""A host refuses a VM that another host's guest has replaced, and no other VM."""

import os
import time

import pytest

from case_helpers import check_promise, get_released_executable, known_bug
from harness import SIDEWINDER_EXECUTABLE, wait_until
from restore_helpers import restore_etcd, save_snapshot, wait_for_recovery
from scripted_clients import (NEW_DATA, OLD_DATA, RawNbdClient, ScriptedGuest, attach_volume, measure_wait,
                              restart_node)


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


@known_bug("any assignment of another host counts as a replacement of the VM")
def test_vm_continues_after_unused_attach_to_another_host(cluster, exit_stack):
    guest = start_writing_guest(exit_stack, attach_volume(cluster, "host0"))
    reattach_volume(cluster, "host1")
    reattach_volume(cluster, "host0")
    check_guest_is_admitted(guest)


@known_bug("an older release keeps no record of its clients")
def test_vm_that_was_replaced_before_the_upgrade_cannot_write(cluster, exit_stack):
    cluster.executable = get_released_executable("da9f91e")
    restart_node(cluster, "host0")
    cluster.executable = SIDEWINDER_EXECUTABLE
    time.sleep(3)
    old_guest = start_writing_guest(exit_stack, attach_volume(cluster, "host0"))
    cluster.run("cluster", "stop", "host0")
    old_guest.submit_request(0, old_guest.WRITE, 0, data=OLD_DATA)
    with RawNbdClient(attach_volume(cluster, "host1", "--takeover")) as client:
        client.write_data(0, NEW_DATA)
    cluster.run("cluster", "start", "host0")
    time.sleep(3)
    with RawNbdClient(reattach_volume(cluster, "host0")) as client:
        check_new_data_remains(client, duration=5)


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


@known_bug("a restore of etcd brings back outdated guest_hosts")
def test_current_vm_continues_after_a_restore_during_its_detach(cluster, exit_stack):
    attach_volume(cluster, "host0")
    save_snapshot(cluster)
    guest = start_writing_guest(exit_stack, reattach_volume(cluster, "host1"))
    cluster.run("volume", "detach", "vol0")
    restore_etcd(cluster)
    wait_for_recovery(cluster)
    attach_volume(cluster, "host1")
    check_guest_is_admitted(guest)
