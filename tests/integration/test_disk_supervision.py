"""A server notices that a disk has failed or returned, without any guest I/O."""

import fcntl

import nbd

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
