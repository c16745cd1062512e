"""What a read-only mount finds in the disk's volatile cache does not become a write mark."""

import shutil
import subprocess
import time

import nbd
import pytest

from case_helpers import KIB, check_promise, wait_for_request
from harness import connect_nbd, wait_until
from test_disk_space import move_disk_file

STORED_MARK_OFFSET = 60 * KIB
OLD_BLOCK, NEW_BLOCK = b"a" * 4 * KIB, b"b" * 4 * KIB


def start_with_last_copy(start_cluster, exit_stack, directory):
    """The only in-sync replica has OLD_BLOCK at offset 0, and its disk is on a tmpfs at `directory`."""
    cluster = start_cluster(servers=2, hosts=1, disks_per_server=1, disk_size="64M", enable_power_loss=True)
    if subprocess.run(["mount", "-t", "tmpfs", "tmpfs", directory]).returncode != 0:
        pytest.skip("mounting a tmpfs is not permitted")
    exit_stack.callback(subprocess.run, ["umount", "--lazy", directory], check=True)
    move_disk_file(cluster, "server0", directory)
    uri = cluster.create_attached_volumes(1, "16M")["vol0"]
    with connect_nbd(uri) as client:
        cluster.run("cluster", "kill", "server1")
        client.pwrite(OLD_BLOCK, 0)
    wait_until(lambda: cluster.get_replica_states("vol0")["server1"] == "stale", "etcd has the ejection")
    return cluster, uri


def read_block(uri, offset, timeout):
    """Returns None if the read is still waiting after `timeout` seconds."""
    with connect_nbd(uri, timeout=30) as client:
        buffer = nbd.Buffer(4 * KIB)
        is_complete = wait_for_request(client, client.aio_pread(buffer, offset), timeout)
        return buffer.to_bytearray() if is_complete else None


@pytest.mark.parametrize("host_fault", [None, "kill", "power-loss"])
def test_power_loss_after_a_read_only_mount_spares_the_last_copy(start_cluster, exit_stack, tmp_path,
                                                                 host_fault):
    def restart_host():
        if host_fault:
            cluster.run("cluster", host_fault, "host0")
            cluster.run("cluster", "start", "host0")

    def read_data():
        with connect_nbd(uri, timeout=30) as client:
            buffer = nbd.Buffer(4 * KIB)
            check_promise(wait_for_request(client, client.aio_pread(buffer, 0), 30), "a read waits")
            return buffer.to_bytearray()

    cluster, uri = start_with_last_copy(start_cluster, exit_stack, tmp_path)
    time.sleep(7)  # After a checkpoint, the first write of the next mount is its own checkpoint.

    cluster.run("cluster", "stop", "server0")
    subprocess.run(["mount", "-o", "remount,ro", tmp_path], check=True)
    cluster.run("cluster", "start", "server0", check=False)
    restart_host()
    assert read_data() == b"a" * 4 * KIB
    time.sleep(2)  # A heartbeat reports the read-only mount.
    cluster.run("cluster", "power-loss", "server0")

    subprocess.run(["mount", "-o", "remount,rw", tmp_path], check=True)
    cluster.run("cluster", "start", "server0", "server1")
    restart_host()
    check_promise(read_data() == b"a" * 4 * KIB, "the read returned other data")
    cluster.wait_until_healthy()
    report = cluster.list_servers()["server0"]["disks"][0]["report"]
    check_promise(not report["rolled_back_replica_ids"], "the replica was flagged")


@pytest.mark.parametrize("host_fault, ending", [("kill", "power loss"), ("power-loss", "power loss"),
                                                ("kill", "resync")])
def test_cached_journal_record_of_a_read_only_mount_is_no_mark(start_cluster, exit_stack, tmp_path,
                                                               host_fault, ending):
    """The disk file stands for the cache, and an earlier copy of it for the medium."""
    cluster, uri = start_with_last_copy(start_cluster, exit_stack, tmp_path)
    disk_path, run_directory = tmp_path / "server0", cluster.directory / "server0" / "run"
    with connect_nbd(uri) as client:
        client.pwrite(OLD_BLOCK, 4 * KIB)
        cluster.run("fault", "freeze", "server0", "--ops", "writes")
        time.sleep(0.2)
        medium = disk_path.read_bytes()
        shutil.copytree(run_directory, tmp_path / "run")
        client.aio_pwrite(NEW_BLOCK, 0)
        time.sleep(0.2)
        cluster.run("cluster", host_fault, "host0")
    # The write completes from here on, and no heartbeat may store its mark.
    cluster.run("cluster", "kill", "etcd0")
    cluster.run("fault", "clear", "server0")
    wait_until(lambda: NEW_BLOCK[:2 * KIB] in disk_path.read_bytes(), "the journal has the write")
    cluster.run("cluster", "kill", "server0", "controller0")
    cluster.run("cluster", "start", "etcd0", "controller0", check=False)
    # The write has not completed, so neither mark of the server has advanced.
    shutil.copytree(tmp_path / "run", run_directory, dirs_exist_ok=True)
    with open(disk_path, "r+b") as disk:
        disk.seek(STORED_MARK_OFFSET)
        disk.write(medium[STORED_MARK_OFFSET:][:4 * KIB])

    subprocess.run(["mount", "-o", "remount,ro", tmp_path], check=True)
    cluster.run("cluster", "start", "server0", "host0", check=False)
    check_promise(read_block(uri, 4 * KIB, timeout=30) == OLD_BLOCK, "an acknowledged write is not readable")
    first_data = read_block(uri, 0, timeout=1)
    if ending == "resync":
        cluster.run("cluster", "start", "server1")
        check_promise(read_block(uri, 0, timeout=30) == NEW_BLOCK, "the resync has not ended the wait")
        return
    cluster.run("cluster", "kill", "server0")
    subprocess.run(["mount", "-o", "remount,rw", tmp_path], check=True)
    disk_path.write_bytes(medium)
    cluster.run("cluster", "start", "server0")
    check_promise(read_block(uri, 0, timeout=15) == OLD_BLOCK, "the intact last copy is not served")
    check_promise(first_data in (None, OLD_BLOCK), "the power loss has undone a read")
