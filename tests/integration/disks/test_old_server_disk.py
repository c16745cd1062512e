"""A server returns with empty disks, or with a copy that lacks writes that it acknowledged."""

import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness import connect_nbd, wait_until

OLD_DATA = b"old " * 4096
NEW_DATA = b"new " * 4096

for_each_disk_content = pytest.mark.parametrize("disk_content", ["empty", "old_copy"])


def copy_disks(cluster):
    cluster.run("cluster", "pause", "server0")
    subprocess.run(["cp", "-r", "data", "old_copy"], cwd=cluster.directory / "server0", check=True)
    cluster.run("cluster", "resume", "server0")


def replace_disks(cluster, disk_content):
    server_directory = cluster.directory / "server0"
    shutil.rmtree(server_directory / "data")
    if disk_content == "old_copy":
        (server_directory / "old_copy").rename(server_directory / "data")


def write_around_copy(cluster, stops_controller=False):
    """Returns the URI of vol0. The copy has its current membership record, but not its last write."""
    uri = cluster.create_attached_volumes(1)["vol0"]
    with connect_nbd(uri) as handle:
        handle.pwrite(OLD_DATA, 0)
        copy_disks(cluster)
        if stops_controller:
            cluster.run("cluster", "kill", "controller0")
        handle.pwrite(NEW_DATA, 0)
    return uri


def read_data(uri):
    with connect_nbd(uri, timeout=60) as handle:
        return handle.pread(len(NEW_DATA), 0)


def wait_until_repaired(cluster):
    wait_until(lambda: cluster.list_servers()["server0"]["resync_bytes_total"], "server0 is being repaired")
    cluster.wait_until_healthy()


@for_each_disk_content
@pytest.mark.parametrize("host_event", ["none", "detach", "restart", "reboot", "late_reboot"])
def test_never_answers_while_the_peer_is_down(start_cluster, disk_content, host_event):
    is_write_unreported = host_event == "reboot"
    cluster = start_cluster(servers=2, disks_per_server=1, enable_power_loss=is_write_unreported)
    uri = write_around_copy(cluster, stops_controller=is_write_unreported)
    if host_event == "detach":
        cluster.run("volume", "detach", "vol0")
    is_reboot_late = host_event == "late_reboot"
    if is_reboot_late:
        time.sleep(3)  # A heartbeat of server0 reports the last write.
        host_event = "reboot"
    restarted_hosts = ["host0"] if host_event in ("restart", "reboot") else []
    cluster.run("cluster", "kill", "server0", "server1", *restarted_hosts)
    if host_event == "reboot":
        cluster.run("cluster", "power-loss", "host0")
    if is_write_unreported:
        cluster.run("cluster", "power-loss", "server0")  # Its run directory has the last write's mark too.
    replace_disks(cluster, disk_content)
    if is_write_unreported:
        cluster.run("cluster", "start", "controller0")
    cluster.run("cluster", "start", "server0", *restarted_hosts)

    executor = ThreadPoolExecutor()
    read = executor.submit(
        lambda: read_data(cluster.attach_volume("vol0") if host_event == "detach" else uri))
    executor.shutdown(wait=False)
    assert not wait([read], timeout=3).done, f"the read returned {read.result()[:4]} without server1"
    if host_event == "reboot" and disk_content == "old_copy":
        assert bool(cluster.run_json("events", "--kind", "replica_rolled_back")) == is_reboot_late
    cluster.run("cluster", "start", "server1")
    if host_event == "reboot" and (disk_content == "empty" or is_reboot_late):
        # With the state file and one replica gone, only an operator can say that server1 was not ejected.
        assert not wait([read], timeout=2).done
        cluster.run("server", "declare-lost", "server0", "--allow-data-loss")
    assert read.result(timeout=60) == NEW_DATA

    wait_until_repaired(cluster)
    cluster.run("cluster", "kill", "server1")
    assert read_data(uri) == NEW_DATA


@for_each_disk_content
def test_detached_volume_is_repaired_unaided(start_cluster, disk_content):
    cluster = start_cluster(servers=2, disks_per_server=1)
    write_around_copy(cluster)
    cluster.run("volume", "detach", "vol0")
    cluster.run("cluster", "kill", "server0")
    replace_disks(cluster, disk_content)
    cluster.run("cluster", "start", "server0")

    wait_until_repaired(cluster)
    uri = cluster.attach_volume("vol0")
    cluster.wait_until_healthy()
    cluster.run("cluster", "kill", "server1")
    assert read_data(uri) == NEW_DATA


@for_each_disk_content
def test_volumes_under_load_are_repaired_unaided(start_cluster, start_load, disk_content):
    cluster = start_cluster(servers=2, hosts=2)
    volumes = cluster.create_attached_volumes(4)
    load = start_load(volumes, rate=300, working_set="2M")
    load.wait_for_writes(200)
    load.drain_requests()
    copy_disks(cluster)
    load.set_rate(300)
    load.wait_for_writes(400)
    cluster.run("cluster", "kill", "server0")
    replace_disks(cluster, disk_content)
    cluster.wait_until_ejected(volumes, "server0")
    cluster.run("cluster", "start", "server0")

    wait_until_repaired(cluster)
    cluster.run("cluster", "kill", "server1")
    load.read_back()
    load.stop().check()


def test_open_by_a_host_that_is_then_lost_does_not_hide_a_rollback(start_cluster):
    cluster = start_cluster(servers=2, disks_per_server=1)
    uri = cluster.create_attached_volumes(1)["vol0"]
    cluster.run("cluster", "kill", "server1")
    with connect_nbd(uri) as handle:
        handle.pwrite(OLD_DATA, 0)
        cluster.wait_until_ejected(["vol0"], "server1")
        copy_disks(cluster)
        handle.pwrite(NEW_DATA, 0)
    time.sleep(3)  # A heartbeat of server0 reports the last write.
    controllers = [name for name in cluster.list_nodes() if name.startswith("controller")]
    cluster.run("cluster", "kill", "server0", "host0", *controllers)
    replace_disks(cluster, "old_copy")
    cluster.run("cluster", "start", "server0", "host0")
    time.sleep(3)  # host0 opens the replica.
    cluster.run("cluster", "power-loss", "host0")
    cluster.run("cluster", "start", *controllers)
    time.sleep(5)  # server0 checks the controller's mark.
    cluster.run("cluster", "start", "host0")

    executor = ThreadPoolExecutor()
    read = executor.submit(read_data, uri)
    executor.shutdown(wait=False)
    assert not wait([read], timeout=10).done, f"the read returned {read.result()[:4]}"
