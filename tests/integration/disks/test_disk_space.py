"""Free space is returned, and a lack of it is reported and affects only the writes that need space."""

import subprocess
import time
from contextlib import suppress
from pathlib import Path

import nbd
import pytest

from case_helpers import (KIB, MIB, check_promise, get_released_executable, upgrade_cluster, wait_for_promise,
                          wait_for_request)
from harness import MAX_GUEST_WAIT_MS, connect_nbd, wait_until


def get_disk_path(cluster, server="server0"):
    return Path(cluster.list_servers()[server]["disks"][0]["report"]["path"])


def fill_range(client, offset, length, request_size=256 * KIB):
    """Returns the end of the writes that succeeded."""
    for position in range(offset, offset + length, request_size):
        try:
            client.pwrite(b"d" * request_size, position)
        except nbd.Error:
            return position
    return offset + length


def test_trimming_continues_after_a_restart(start_cluster):
    cluster = start_cluster(servers=2, hosts=1, disks_per_server=1, disk_size="1G")
    with connect_nbd(cluster.create_attached_volumes(1, "256M")["vol0"]) as client:
        fill_range(client, 0, 256 * MIB, MIB)
    cluster.run("volume", "detach", "vol0")
    cluster.run("fault", "slow", "server0", "--median", "20ms", "--p99", "20ms")
    path = get_disk_path(cluster)
    initial_size = path.stat().st_blocks * 512
    cluster.run("volume", "delete", "vol0", "--yes")
    wait_until(lambda: path.stat().st_blocks * 512 < initial_size - 4 * MIB, "trimming has started")
    cluster.run("cluster", "stop", "server0")
    cluster.run("cluster", "start", "server0")
    wait_for_promise(lambda: path.stat().st_blocks * 512 < 64 * MIB, "the space is returned", 45)


def test_upgrade_takes_no_provisioned_space(start_cluster):
    cluster = start_cluster(executable=get_released_executable("4ed11a3"), servers=2, hosts=1,
                            disks_per_server=1, disk_size="128M", set="controller.overcommit_ratio=1")
    size = cluster.run_json("server", "show", "server0")["capacity_bytes"]
    cluster.create_volume("vol0", size)
    uri = cluster.attach_volume("vol0")
    upgrade_cluster(cluster)
    with connect_nbd(uri) as client:
        check_promise(fill_range(client, 0, size) == size, "a write failed")


def move_disk_file(cluster, server, directory):
    path = get_disk_path(cluster, server)
    cluster.run("cluster", "stop", server)
    subprocess.run(["mv", path, directory / server], check=True)
    path.symlink_to(directory / server)
    cluster.run("cluster", "start", server)


@pytest.fixture
def tmpfs_cluster(start_cluster, exit_stack, tmp_path):
    """The disk of server0 is on a small file system of its own, at `tmp_path`."""
    cluster = start_cluster(servers=2, hosts=1, disks_per_server=1, disk_size="16G")
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=96M", "tmpfs", tmp_path]).returncode != 0:
        pytest.skip("mounting a tmpfs is not permitted")
    exit_stack.callback(subprocess.run, ["umount", "--lazy", tmp_path], check=True)
    move_disk_file(cluster, "server0", tmp_path)
    return cluster


def test_last_copy_on_a_read_only_file_system_is_readable_after_a_restart(tmpfs_cluster, tmp_path):
    cluster = tmpfs_cluster
    with connect_nbd(cluster.create_attached_volumes(1, "1G")["vol0"]) as client:
        cluster.run("cluster", "kill", "server1")
        client.pwrite(b"a" * 4 * KIB, 0)
        cluster.run("cluster", "stop", "server0")
        subprocess.run(["mount", "-o", "remount,ro", tmp_path], check=True)
        cluster.run("cluster", "start", "server0", check=False)
        check_promise(wait_for_request(client, client.aio_pread(nbd.Buffer(4 * KIB), 0), 30), "a read waits")
        subprocess.run(["mount", "-o", "remount,rw", tmp_path], check=True)
        cluster.run("cluster", "start", "server1")
        cluster.wait_until_healthy()
        assert client.pread(4 * KIB, 0) == b"a" * 4 * KIB


def test_last_copy_on_a_full_file_system_is_readable_after_a_restart(tmpfs_cluster, tmp_path):
    cluster = tmpfs_cluster
    with connect_nbd(cluster.create_attached_volumes(1, "1G")["vol0"]) as client:
        cluster.run("cluster", "kill", "server1")
        client.pwrite(b"a" * 4 * KIB, 0)
        cluster.run("cluster", "kill", "server0")
        with pytest.raises(OSError):
            (tmp_path / "other_data").write_bytes(bytes(96 * MIB))
        cluster.run("cluster", "start", "server0", check=False)
        check_promise(wait_for_request(client, client.aio_pread(nbd.Buffer(4 * KIB), 0), 30), "a read waits")
        wait_for_promise(lambda: "BACKING_STORE_FULL" in cluster.run("status", check=False).stdout, "a check")
        (tmp_path / "other_data").unlink()
        cluster.run("cluster", "start", "server1")
        wait_for_promise(lambda: cluster.list_servers()["server0"]["disks"][0]["report"]["state"] == "up",
                         "the disk accepts writes", 20)
        cluster.wait_until_healthy()
        assert client.pread(4 * KIB, 0) == b"a" * 4 * KIB


def test_write_fails_if_one_file_system_holds_both_replicas_and_fills(tmpfs_cluster, exit_stack, tmp_path):
    cluster = tmpfs_cluster
    move_disk_file(cluster, "server1", tmp_path)
    (tmp_path / "other_data").write_bytes(bytes(64 * MIB))
    client = exit_stack.enter_context(connect_nbd(cluster.create_attached_volumes(1, "1G")["vol0"]))
    data = nbd.Buffer.from_bytearray(bytearray(b"d" * 256 * KIB))
    with pytest.raises(nbd.Error, match="ENOSPC"):
        for offset in range(0, 64 * MIB, 512 * KIB):
            check_promise(wait_for_request(client, client.aio_pwrite(data, offset), 20), "a write waits")
    (tmp_path / "other_data").unlink()
    cluster.wait_until_healthy()
    assert client.pread(256 * KIB, offset - 512 * KIB) == data.to_bytearray()
    client.pread(256 * KIB, offset)
    cluster.run("volume", "scrub", "vol0")


def test_full_file_system_is_reported_when_only_write_back_fails(tmpfs_cluster, exit_stack, tmp_path):
    cluster = tmpfs_cluster
    client = exit_stack.enter_context(connect_nbd(cluster.create_attached_volumes(1, "1G")["vol0"]))
    deadline = time.monotonic() + 12  # Allocates the blocks of the journal.
    while time.monotonic() < deadline:
        fill_range(client, 0, MIB, 32 * KIB)
    time.sleep(6)
    with pytest.raises(OSError):
        (tmp_path / "other_data").write_bytes(bytes(96 * MIB))
    fill_range(client, 64 * MIB, MIB, 16 * KIB)

    def is_reported():
        client.pwrite(b"d" * 4 * KIB, 0)
        return "BACKING_STORE_FULL" in [check["code"] for check in cluster.run_json("status")["checks"]]

    wait_for_promise(is_reported, "the full file system is reported", 45)
    for _ in range(10):
        time.sleep(1)
        check_promise(is_reported(), "the report ended although the file system is full")
    (tmp_path / "other_data").unlink()
    wait_for_promise(lambda: not is_reported(), "the report ends")
    cluster.wait_until_healthy()


@pytest.mark.isolated
def test_write_that_waits_for_a_discarded_extent_delays_no_overwrite(start_cluster, start_load, exit_stack):
    cluster = start_cluster(servers=2, hosts=1, disks_per_server=1, disk_size="512M")
    uris = cluster.create_attached_volumes(1, "32M")
    with connect_nbd(uris["vol0"]) as client:
        fill_range(client, 0, 32 * MIB)
    cluster.create_volume("filler", "1G")
    filler = exit_stack.enter_context(connect_nbd(cluster.attach_volume("filler")))
    end_offset = fill_range(filler, 0, 1024 * MIB)
    time.sleep(6)
    for server in ("server0", "server1"):
        cluster.run("fault", "slow", server, "--median", "200ms", "--p99", "200ms")
    load = start_load(uris, closed_loop=True, queue_depth=1, write_fraction=1, zero_fraction=0,
                      request_size="4K")
    for index in range(5):
        filler.trim(256 * KIB, index * 256 * KIB)
        with suppress(nbd.Error):
            filler.pwrite(b"d" * 4 * KIB, end_offset + index * 256 * KIB)
        time.sleep(3.2 + index * 0.6)
    max_latency_ms = load.stop().max_latency_ms
    check_promise(max_latency_ms <= MAX_GUEST_WAIT_MS, f"max_latency_ms={max_latency_ms}")


def test_small_discards_of_all_data_free_its_space(start_cluster):
    data_size = 64 * MIB
    cluster = start_cluster(servers=2, disks_per_server=1, disk_size="15T")  # Below ext4's file size limit.

    def get_allocated_bytes():
        return cluster.run_json("server", "show", "server0")["allocated_bytes"]

    with connect_nbd(cluster.create_attached_volumes(1, size="1G")["vol0"]) as client:
        for offset in range(0, data_size, MIB):
            client.pwrite(b"x" * MIB, offset)
        wait_until(lambda: get_allocated_bytes() >= data_size, "the data is allocated")
        for offset in range(0, data_size, 32 * KIB):
            client.trim(32 * KIB, offset)
        wait_for_promise(lambda: get_allocated_bytes() == 0, "the space is free", timeout=20)
