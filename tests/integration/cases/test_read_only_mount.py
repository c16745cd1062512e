"""What a read-only mount finds in the disk's volatile cache does not become a write mark."""

import subprocess
import time

import nbd
import pytest

from case_helpers import KIB, check_promise, wait_for_request
from harness import connect_nbd, wait_until
from test_disk_space import move_disk_file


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

    cluster = start_cluster(servers=2, hosts=1, disks_per_server=1, disk_size="64M", enable_power_loss=True)
    if subprocess.run(["mount", "-t", "tmpfs", "tmpfs", tmp_path]).returncode != 0:
        pytest.skip("mounting a tmpfs is not permitted")
    exit_stack.callback(subprocess.run, ["umount", "--lazy", tmp_path], check=True)
    move_disk_file(cluster, "server0", tmp_path)
    uri = cluster.create_attached_volumes(1, "16M")["vol0"]
    with connect_nbd(uri) as client:
        cluster.run("cluster", "kill", "server1")
        client.pwrite(b"a" * 4 * KIB, 0)
    wait_until(lambda: cluster.get_replica_states("vol0")["server1"] == "stale", "etcd has the ejection")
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
