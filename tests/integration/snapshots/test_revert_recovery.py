"""Reverts that meet an upgrade, a restore of etcd, a lost server or read-only disks."""

import os
from contextlib import suppress

import pytest

from case_helpers import MIB, check_promise, get_released_executable, wait_for_promise
from control_helpers import wait_for_control_plane, wait_until_settled
from harness import SIDEWINDER_EXECUTABLE, CommandError, connect_nbd, wait_until
from restore_helpers import (check_content, create_written_volume, restore_etcd, save_snapshot,
                             wait_for_check, write_volume)
from scripted_clients import BLOCK_SIZE, ScriptedGuest, attach_volume

REVERT = ("snapshot", "revert", "vol0@first", "--yes")
SERVERS = ("server0", "server1")


def create_changed_volume(cluster):
    """Leaves vol0 detached, and returns the contents of its snapshot."""
    old_data = os.urandom(MIB)
    uri = create_written_volume(cluster, old_data)
    cluster.run("snapshot", "create", "first", "vol0", "--wait")
    write_volume(uri, os.urandom(MIB))
    cluster.run("volume", "detach", "vol0")
    return old_data


def wait_for_revert_result(cluster):
    def has_result():
        volume = cluster.get_volume("vol0")
        return not volume["revert_snapshot"] or volume["revert_error"]
    wait_for_promise(has_result, "the revert has ended or failed", timeout=8)


def test_revert_that_release_3_0_0_has_started_revokes_earlier_clients(start_cluster, exit_stack):
    cluster = start_cluster(executable=get_released_executable("b5a58bc9"), servers=2, hosts=1,
                            disks_per_server=1)
    old_data = os.urandom(BLOCK_SIZE)
    cluster.create_volume("vol0", "64M")
    guest = ScriptedGuest(exit_stack, attach_volume(cluster, "host0"), "vhost-user")
    guest.write_data(0, old_data)
    cluster.run("snapshot", "create", "first", "vol0", "--wait")
    guest.write_data(0, os.urandom(BLOCK_SIZE))
    cluster.run("volume", "detach", "vol0")
    cluster.run("cluster", "pause", "host0")
    cluster.run(*REVERT)
    cluster.run("cluster", "stop", "controller0")
    cluster.run("cluster", "resume", "host0")
    cluster.executable = SIDEWINDER_EXECUTABLE
    cluster.run("cluster", "start", "controller0")
    wait_for_control_plane(lambda: cluster.attach_volume("vol0", "host0"), "the revert has ended")
    with suppress(OSError, TimeoutError):
        guest.write_data(0, os.urandom(BLOCK_SIZE), timeout=4)
    check_content(cluster, old_data)


def test_failed_revert_is_abandoned_after_a_restore_has_lost_its_target(start_cluster):
    cluster = start_cluster(servers=3, hosts=1, disks_per_server=1, server_bandwidth="20M")
    uri = create_written_volume(cluster, os.urandom(24 * MIB))
    save_snapshot(cluster)
    cluster.run("cluster", "stop", "server1")
    data = os.urandom(BLOCK_SIZE)
    write_volume(uri, data)
    cluster.run("snapshot", "create", "first", "vol0")
    with connect_nbd(uri) as client:
        client.trim(24 * MIB - BLOCK_SIZE, BLOCK_SIZE)  # The rejoin then precedes a backfill of 6 s.
    cluster.run("cluster", "start", "server1")
    wait_until(lambda: {entry["state"] for entry in cluster.get_volume("vol0")["replicas"]} == {"in_sync"},
               "server1 has rejoined")
    cluster.run("volume", "detach", "vol0")
    cluster.run("cluster", "pause", "host0")
    cluster.run(*REVERT)
    cluster.run("cluster", "kill", "server0")
    cluster.run("cluster", "resume", "host0")
    declare_lost = ("server", "declare-lost", "server0", "--allow-data-loss")
    cluster.run(*declare_lost)
    wait_for_check(cluster, "REVERT_FAILED")
    restore_etcd(cluster)
    wait_for_control_plane(lambda: cluster.run(*declare_lost) and cluster.get_volume("vol0")["revert_error"],
                           "the revert has failed again")
    assert cluster.run_json("snapshot", "list") == []
    cluster.run(*REVERT, "--abandon", "--wait")
    cluster.attach_volume("vol0", "host0")
    check_content(cluster, data)
    with pytest.raises(CommandError, match="does not exist"):
        cluster.run(*REVERT, "--abandon")


def test_revert_past_a_damaged_sector_does_not_wait_for_a_lost_server(start_cluster):
    cluster = start_cluster(servers=2, hosts=1, disks_per_server=1, disk_size="128M")
    old_data = create_changed_volume(cluster)
    cluster.run("cluster", "stop", *SERVERS)
    path = cluster.directory / "server0/data/disk0.img"
    path.write_bytes(path.read_bytes().replace(old_data[:512], bytes(512)))
    cluster.run("cluster", "start", *SERVERS)
    wait_until_settled(cluster)
    cluster.run("cluster", "kill", "server1")
    wait_for_check(cluster, "SERVER_DOWN")
    cluster.run("server", "declare-lost", "server1", "--allow-data-loss")
    cluster.run(*REVERT)
    wait_for_revert_result(cluster)
    check_content(cluster, old_data[512:], offset=512)


def test_revert_on_read_only_disks_is_refused_or_fails(start_cluster):
    cluster = start_cluster(servers=2, hosts=1, disks_per_server=1, disk_size="128M")
    create_changed_volume(cluster)
    for server in SERVERS:
        cluster.run("fault", "read-only", server)
    result = cluster.run(*REVERT, check=False)
    check_promise(result.returncode != 0, "no server has stored the revert, but the command has succeeded")
    wait_for_revert_result(cluster)
    if cluster.get_volume("vol0")["revert_error"]:
        cluster.run(*REVERT, "--abandon", "--wait", "--timeout", "20s")
    with connect_nbd(cluster.attach_volume("vol0"), timeout=30) as client:
        assert len(client.pread(4096, 0)) == 4096
