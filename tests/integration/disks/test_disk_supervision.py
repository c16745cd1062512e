"""A server notices that a disk has failed or returned, without any guest I/O."""

import fcntl
import os
import time
from pathlib import Path

import nbd
import pytest

from case_helpers import KIB, check_promise, wait_for_request
from harness import connect_nbd, wait_until
from harness.metrics import scrape_metrics


def wait_for_disk_state(cluster, server, state):
    address = cluster.list_nodes()[server]["metrics_address"]
    series = f'sidewinder_server_disk_state{{disk="0",state="{state}"}}'
    wait_until(lambda: scrape_metrics(address)[series], f"disk 0 of {server} is {state}")


def test_idle_disk_is_reported_as_stalled_or_failed(start_cluster):
    cluster = start_cluster(servers=2, disks_per_server=1)
    cluster.run("fault", "freeze", "server0")
    cluster.run("fault", "fail", "server1")
    wait_for_disk_state(cluster, "server0", "stalled")
    wait_for_disk_state(cluster, "server1", "failed")


def test_disk_that_was_locked_at_startup_is_mounted_later(start_cluster):
    cluster = start_cluster(servers=2, disks_per_server=2)
    cluster.run("cluster", "kill", "server0")
    with open(cluster.directory / "server0/data/disk0.img") as disk_file:
        fcntl.flock(disk_file, fcntl.LOCK_EX)
        cluster.run("cluster", "start", "server0")
        wait_for_disk_state(cluster, "server0", "failed")
    wait_for_disk_state(cluster, "server0", "up")


def test_last_replica_serves_again_after_its_device_returns(start_cluster):
    cluster = start_cluster(servers=2, disks_per_server=1)
    with connect_nbd(cluster.create_attached_volumes(1)["vol0"]) as handle:
        cluster.run("cluster", "kill", "server1")
        handle.pwrite(b"a" * 4096, 0)
        cluster.run("fault", "remove", "server0", "--duration", "2s")

        def try_write():
            try:
                handle.pwrite(b"b" * 4096, 4096)
            except nbd.Error:
                return False
            return True

        wait_until(try_write, "vol0 accepts a write", timeout=30)
        assert handle.pread(8192, 0) == b"a" * 4096 + b"b" * 4096
    wait_for_disk_state(cluster, "server0", "up")


def list_disk_paths(cluster):
    return [Path(disk["report"]["path"]) for disk in cluster.list_servers()["server0"]["disks"]]


def check_server_runs(cluster):
    check_promise(cluster.list_nodes()["server0"]["running"], "server0 has exited")


def test_first_heartbeat_after_a_disk_has_disappeared(start_cluster, exit_stack):
    cluster = start_cluster(servers=2, disks_per_server=2, disk_size="64M", hosts=1)
    for uri in cluster.create_attached_volumes(2, "64M").values():
        with connect_nbd(uri) as client:
            client.pwrite(b"a" * 4 * KIB, 0)
    time.sleep(7)  # A checkpoint starts after 5 s.
    disk_path = list_disk_paths(cluster)[1]
    log_path = cluster.directory / "server0/server.log"
    cluster.run("cluster", "stop", "controller0")
    cluster.run("cluster", "stop", "server0")
    # `fault remove` needs a controller, so the device is a memfd, which fails all I/O once it is truncated.
    descriptor = os.memfd_create("disk", os.MFD_ALLOW_SEALING | os.MFD_CLOEXEC)
    exit_stack.callback(os.close, descriptor)
    os.write(descriptor, disk_path.read_bytes())
    disk_path.unlink()
    disk_path.symlink_to(f"/proc/{os.getpid()}/fd/{descriptor}")
    cluster.run("cluster", "start", "server0")
    wait_until(lambda: log_path.read_text().count("is mounted") == 4, "both disks are mounted again")
    time.sleep(2)
    disk_path.unlink()
    fcntl.fcntl(descriptor, fcntl.F_ADD_SEALS, fcntl.F_SEAL_GROW)
    os.ftruncate(descriptor, 0)
    wait_until(lambda: "is not used" in log_path.read_text(), "server0 fails to reopen disk 1")
    cluster.run("cluster", "start", "controller0")
    time.sleep(10)
    check_server_runs(cluster)
    wait_until(lambda: cluster.list_servers()["server0"]["disks"][1]["report"]["state"] == "failed")


@pytest.mark.isolated
def test_connections_while_removed_disks_are_closed(start_cluster, exit_stack):
    cluster = start_cluster(servers=2, disks_per_server=4, disk_size="256M", hosts=1)
    cluster.run("volume", "provision", *(f"vol{index}=1M" for index in range(400)), "--host", "host0")
    clients = [exit_stack.enter_context(connect_nbd(volume["nbd_uri"]))
               for volume in cluster.list_volumes().values()]
    paths = list_disk_paths(cluster)[1:]
    deadline = time.monotonic() + 100
    while time.monotonic() < deadline:
        for path in paths:
            path.rename(path.with_suffix(".removed"))
        for index in range(1, 4):
            cluster.run("fault", "remove", "server0", "--disk", index, "--duration", "2600ms", check=False)
        for client, cookie in [(client, client.aio_pwrite(b"a" * 4 * KIB, 0)) for client in clients]:
            assert wait_for_request(client, cookie, 60)
        time.sleep(2.7)
        for path in paths:
            path.with_suffix(".removed").rename(path)
        time.sleep(1)
        check_server_runs(cluster)
