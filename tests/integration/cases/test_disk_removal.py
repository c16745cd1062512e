"""A disk whose path disappears does not stop its server."""

import fcntl
import os
import time
from pathlib import Path

import pytest

from case_helpers import KIB, check_promise, wait_for_request
from harness import connect_nbd, wait_until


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
