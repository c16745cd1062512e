"""A revocation outlives a restart of a node and a restore of etcd."""

import re
import shutil
import subprocess

import pytest

from case_helpers import check_promise, known_bug, wait_for_promise
from control_helpers import run_etcdctl
from harness import wait_until
from harness.loop_file_system import LoopFileSystem, can_mount_loop_devices
from restore_helpers import (OLD_DATA, create_written_volume, restore_etcd, retry_command, save_snapshot,
                             stop_control_plane)
from wire_clients import OK, DataConnection, call_method, read_attachment

UNAUTHENTICATED = 16


def is_host_accepted(cluster, host, attachment):
    try:
        return DataConnection(cluster.directory / host, attachment).present_grant()[0] == OK
    except OSError:
        return False


def revoke_host0(cluster):
    """Returns the attachment of its volume, once server0 refuses it."""
    create_written_volume(cluster, OLD_DATA)
    attachment = read_attachment(cluster, "host0")
    cluster.run("certificate", "revoke", cluster.directory / "host0/host.crt")
    wait_until(lambda: not is_host_accepted(cluster, "host0", attachment), "server0 refuses host0")
    return attachment


def test_restarted_server_refuses_a_revoked_host_without_a_controller(start_cluster):
    cluster = start_cluster(servers=2, hosts=2)
    create_written_volume(cluster, OLD_DATA, name="vol1", host="host1")
    attachment = revoke_host0(cluster)
    stop_control_plane(cluster)
    cluster.run("cluster", "kill", "server0")
    cluster.run("cluster", "start", "server0")
    wait_until(lambda: is_host_accepted(cluster, "host1", read_attachment(cluster, "host1")), "server0 runs")
    check_promise(not is_host_accepted(cluster, "host0", attachment), "server0 accepts the revoked host")


def test_restored_etcd_gets_the_revocations_back(start_cluster):
    def is_refused():
        code, _ = call_method(cluster, "host0", "controller0", "NodeService/FetchRecord", {})
        return code == UNAUTHENTICATED

    cluster = start_cluster(servers=2)
    save_snapshot(cluster)
    revoke_host0(cluster)
    restore_etcd(cluster)
    wait_for_promise(is_refused, "the controller refuses the revoked host", 20)


def list_revoked_subjects(cluster):
    return cluster.run("certificate", "list-revoked").stdout


def test_changes_before_and_after_a_restore_are_merged(start_cluster):
    """No node can return its list before the operator has changed the restored one."""
    def remove_host(name):
        cluster.run("cluster", "stop", name)
        cluster.run("host", "remove", name)

    cluster = start_cluster(servers=2, hosts=5)
    remove_host("host1")
    save_snapshot(cluster)
    cluster.run("host", "allow", "host1")
    remove_host("host2")
    remove_host("host3")
    revoke_host0(cluster)
    (first_key_id,) = re.findall("[0-9a-f]{64}", list_revoked_subjects(cluster))
    nodes = ("server0", "server1", "host0", "host4")
    cluster.run("cluster", "pause", *nodes)
    restore_etcd(cluster)
    retry_command(cluster, "certificate", "revoke", cluster.directory / "host4/host.crt")
    cluster.run("host", "allow", "host3")
    (second_key_id,) = re.findall("[0-9a-f]{64}", list_revoked_subjects(cluster))
    cluster.run("cluster", "resume", *nodes)
    wait_for_promise(lambda: first_key_id in list_revoked_subjects(cluster), "the first key is revoked", 20)
    subjects = re.findall(r"[0-9a-f]{64}|host\d", list_revoked_subjects(cluster))
    assert set(subjects) == {first_key_id, second_key_id, "host2"}


@pytest.mark.parametrize("kept_bytes", [None, 0, 7], ids=["removed", "empty", "only_version"])
def test_rebooted_servers_return_the_revocations(start_cluster, tmp_path, monkeypatch, kept_bytes):
    monkeypatch.setenv("STATE_DIRECTORY", str(tmp_path))  # As systemd does for sidewinder-server.
    cluster = start_cluster(servers=2, hosts=1)
    save_snapshot(cluster)
    revoke_host0(cluster)
    subjects = list_revoked_subjects(cluster)
    wait_for_promise(lambda: len(list(tmp_path.glob("*.revocations"))) >= 2, "the servers store the list", 20)
    cluster.run("cluster", "stop", "server0", "server1", "host0")
    if kept_bytes is not None:  # A power loss can truncate the file if `run_directory` is on a disk.
        for path in cluster.directory.glob("*/run/*.revocations"):
            path.write_bytes(path.read_bytes()[:kept_bytes])
    else:
        for run_directory in cluster.directory.glob("*/run"):
            shutil.rmtree(run_directory)
    restore_etcd(cluster)
    cluster.run("cluster", "start", "server0", "server1", check=False)
    wait_for_promise(lambda: list_revoked_subjects(cluster) == subjects, "the key is revoked again", 20)


@pytest.mark.skipif(not can_mount_loop_devices(), reason="this user cannot mount a loop device")
def test_server_with_a_frozen_state_directory_learns_each_revocation(start_cluster, monkeypatch):
    def is_list_stored():
        (path,) = cluster.directory.glob("server0/run/*.revocations")
        stored_path = file_system.mount_point / path.name
        return stored_path.exists() and stored_path.read_bytes() == path.read_bytes()

    with LoopFileSystem() as file_system:
        monkeypatch.setenv("STATE_DIRECTORY", str(file_system.mount_point))
        cluster = start_cluster(servers=2, hosts=2)
        create_written_volume(cluster, OLD_DATA, name="vol1", host="host1")
        attachment = read_attachment(cluster, "host1")
        file_system.freeze()
        revoke_host0(cluster)
        cluster.run("certificate", "revoke", cluster.directory / "host1/host.crt")
        wait_for_promise(lambda: not is_host_accepted(cluster, "host1", attachment), "host1 is refused", 10)
        file_system.thaw()
        wait_for_promise(is_list_stored, "server0 stores the last list", 10)


def test_revocations_are_signed_again_with_a_new_certificate(start_cluster):
    def read_stored_lists():
        return [path.read_bytes() for path in cluster.directory.glob("*/run/*.revocations")]

    cluster = start_cluster(servers=2)
    revoke_host0(cluster)
    cluster.run("certificate", "issue", "controller0", "--role", "controller", "--ca-directory",
                cluster.directory / "ca", "--output-directory", cluster.directory / "renewed")
    cluster.run("cluster", "stop", "controller0")
    for name in ("controller.key", "controller.crt"):
        (cluster.directory / "renewed" / name).replace(cluster.directory / "controller0" / name)
    cluster.run("cluster", "start", "controller0")
    certificate = (cluster.directory / "controller0/controller.crt").read_bytes()
    wait_for_promise(lambda: sum(certificate in stored for stored in read_stored_lists()) >= 2,
                     "both servers keep a list that the new certificate has signed", 20)


@known_bug("etcd checks no revocation by key", "etcd accepts the revoked key")
def test_etcd_refuses_the_revoked_key_of_a_controller(start_cluster):
    cluster = start_cluster(servers=2, controllers=2)
    run_etcdctl(cluster, "get", "probe")  # It uses the key of controller0.
    cluster.run("cluster", "stop", "controller0")
    cluster.run("certificate", "revoke", cluster.directory / "controller0/controller.crt")
    try:
        run_etcdctl(cluster, "get", "probe")
    except subprocess.CalledProcessError:
        return
    check_promise(False, "etcd accepts the revoked key")
