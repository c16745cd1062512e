"""A disk counts as a copy only while a restart of its server would find it again."""

import ctypes
import os
import shutil
import subprocess

import pytest

from case_helpers import MIB, check_promise, wait_for_promise
from harness import connect_nbd, wait_until
from test_disk_space import get_disk_path, move_disk_file
from repairs.test_ok_to_stop import is_ok_to_stop


def list_check_codes(cluster):
    return {check["code"] for check in cluster.run_json("status")["checks"]}


def start_small_cluster(start_cluster, servers):
    cluster = start_cluster(servers=servers, hosts=1, disks_per_server=1, disk_size="64M")
    cluster.create_volume("vol0", "16M", ["server0", "server1"])
    return cluster, cluster.attach_volume("vol0")


def check_disk_does_not_count(cluster):
    """The path of server0's disk has just been lost."""
    check_promise(not is_ok_to_stop(cluster, "server1"), "ok-to-stop counts on server0")
    wait_for_promise(lambda: "DISK_PATH_LOST" in list_check_codes(cluster), "status reports the disk", 15)
    check_promise(cluster.get_volume("vol0")["state"] == "degraded", "the volume counts as healthy")
    assert is_ok_to_stop(cluster, "server0")


def check_disk_counts(cluster):
    wait_for_promise(lambda: is_ok_to_stop(cluster, "server1"), "ok-to-stop counts on server0", 15)
    wait_for_promise(lambda: "DISK_PATH_LOST" not in list_check_codes(cluster), "the check has cleared", 15)


def test_disk_file_counts_only_while_it_is_at_its_path(start_cluster, tmp_path):
    cluster, _ = start_small_cluster(start_cluster, servers=2)
    move_disk_file(cluster, "server0", tmp_path)
    link_path, file_path = get_disk_path(cluster), tmp_path / "server0"
    check_disk_counts(cluster)

    file_path.rename(tmp_path / "renamed")
    check_disk_does_not_count(cluster)
    shutil.copy(tmp_path / "renamed", file_path)  # An older copy takes the name.
    check_disk_does_not_count(cluster)

    link_path.unlink()
    link_path.symlink_to(tmp_path / "renamed")
    check_disk_counts(cluster)
    link_path.unlink()
    link_path.symlink_to(file_path)
    check_disk_does_not_count(cluster)


def test_disk_file_below_a_mount_does_not_count(start_cluster, tmp_path):
    cluster, _ = start_small_cluster(start_cluster, servers=2)
    move_disk_file(cluster, "server0", tmp_path)
    check_disk_counts(cluster)
    if subprocess.run(["mount", "-t", "tmpfs", "tmpfs", tmp_path]).returncode != 0:
        pytest.skip("mounting a tmpfs is not permitted")
    try:
        check_disk_does_not_count(cluster)
    finally:
        subprocess.run(["umount", tmp_path], check=True)
    check_disk_counts(cluster)


def test_hung_path_is_reported_and_does_not_block_a_stop(start_cluster, exit_stack, tmp_path):
    """Every lookup in a FUSE mount without a daemon blocks."""
    cluster, uri = start_small_cluster(start_cluster, servers=2)
    move_disk_file(cluster, "server0", tmp_path)
    check_disk_counts(cluster)
    if not os.access("/dev/fuse", os.W_OK):
        pytest.skip("FUSE is not available")
    with open("/dev/fuse", "r+b", buffering=0) as device:
        options = f"fd={device.fileno()},rootmode=40000,user_id=0,group_id=0"
        if ctypes.CDLL(None).mount(b"hung", bytes(tmp_path), b"fuse", 0, options.encode()) != 0:
            pytest.skip("mounting with FUSE is not permitted")
        exit_stack.callback(subprocess.run, ["umount", "--no-canonicalize", "--lazy", tmp_path], check=True)
        check_disk_does_not_count(cluster)
        with connect_nbd(uri) as client:
            client.pwrite(b"n" * 512, 0)
        assert cluster.get_replica_states("vol0")["server0"] == "in_sync"
        result = cluster.run("cluster", "stop", "server0", check=False)
        check_promise(result.returncode == 0, result.stderr)


def test_block_device_counts_through_any_of_its_nodes(start_cluster, exit_stack, tmp_path):
    cluster, _ = start_small_cluster(start_cluster, servers=2)
    path = get_disk_path(cluster)
    cluster.run("cluster", "stop", "server0")
    shutil.move(path, tmp_path / "image")
    result = subprocess.run(["losetup", "--find", "--show", tmp_path / "image"],
                            capture_output=True, text=True)
    if result.returncode != 0:
        pytest.skip("creating a loop device is not permitted")
    device = result.stdout.strip()
    exit_stack.callback(subprocess.run, ["losetup", "--detach", device], check=True)
    path.symlink_to(device)
    cluster.run("cluster", "start", "server0")
    check_disk_counts(cluster)

    path.unlink()
    check_disk_does_not_count(cluster)
    os.mknod(path, os.stat(device).st_mode, os.stat(device).st_rdev)
    check_disk_counts(cluster)


@pytest.mark.parametrize("peer_fault", ["deleted", "stale"])
def test_last_copy_moves_off_a_deleted_disk_file(start_cluster, peer_fault):
    data = os.urandom(4 * MIB)
    cluster, uri = start_small_cluster(start_cluster, servers=4)
    if peer_fault == "stale":
        cluster.run("cluster", "kill", "server1")
    with connect_nbd(uri) as client:
        client.pwrite(data, 0)
    get_disk_path(cluster, "server0").unlink()
    if peer_fault == "deleted":
        get_disk_path(cluster, "server1").unlink()

    def list_new_copies():
        states = cluster.get_replica_states("vol0")
        return [server for server in ("server2", "server3") if states.get(server) == "in_sync"]

    expected_count = 2 if peer_fault == "deleted" else 1
    wait_for_promise(lambda: len(list_new_copies()) == expected_count, "the data is on another disk")
    wait_until(lambda: is_ok_to_stop(cluster, "server0"), "server0 is not needed")
    cluster.run("cluster", "kill", "server0", *["server1"] * (peer_fault == "deleted"))
    with connect_nbd(uri, timeout=30) as client:
        check_promise(client.pread(len(data), 0) == data, "the read returned other data")
