"""A server notices that a disk has failed or returned, without any guest I/O."""

import fcntl

from harness import wait_until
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
