"""Old copies and declared losses that leave little or no evidence of the latest write."""

import shutil
import subprocess
import time

import nbd
import pytest

from case_helpers import KIB, check_promise, get_released_executable, known_bug, wait_for_request
from harness import SIDEWINDER_EXECUTABLE, connect_nbd, wait_until

OLD_DATA, NEW_DATA = b"o" * 4 * KIB, b"n" * 4 * KIB


def start_volume(start_cluster, **options):
    cluster = start_cluster(disks_per_server=1, disk_size="64M", **{"servers": 2, "hosts": 1, **options})
    cluster.create_volume("vol0", "8M", ["server0", "server1"])
    uri = cluster.attach_volume("vol0")
    write_block(uri, OLD_DATA)
    return cluster, uri


def write_block(uri, data):
    with connect_nbd(uri) as client:
        client.pwrite(data, 0)


def copy_sparse(source, destination):
    subprocess.run(["cp", "-a", "--sparse=always", source, destination], check=True)


def test_copy_of_a_state_file_of_the_first_release_is_no_witness(start_cluster):
    cluster, uri = start_volume(start_cluster, executable=get_released_executable("4ed11a3"))
    run_directory, copy_directory = cluster.directory / "host0/run", cluster.directory / "host0/copy"
    copy_sparse(run_directory, copy_directory)
    cluster.run("cluster", "kill", "server1")
    write_block(uri, NEW_DATA)
    cluster.run("cluster", "kill", "host0", "server0", "controller0")
    shutil.rmtree(run_directory)
    copy_directory.rename(run_directory)
    cluster.run("cluster", "start", "server1")
    old_executable, cluster.executable = cluster.executable, SIDEWINDER_EXECUTABLE
    cluster.run("cluster", "start", "host0")
    with connect_nbd(uri, timeout=30) as client:
        buffer = nbd.Buffer(4 * KIB)
        cookie = client.aio_pread(buffer, 0)
        check_promise(not wait_for_request(client, cookie, 8), "the stale replica answered a read")
        cluster.executable = old_executable
        cluster.run("cluster", "start", "server0")


@pytest.mark.parametrize("server_fault", [
    "kill", pytest.param("power-loss", marks=known_bug("no surviving node knows of the later writes"))])
def test_disk_copy_newer_than_the_last_heartbeat_is_not_served(start_cluster, server_fault):
    cluster, uri = start_volume(start_cluster, enable_power_loss=True)
    cluster.run("cluster", "kill", "server1")
    write_block(uri, OLD_DATA)
    cluster.wait_until_ejected(["vol0"], "server1")
    time.sleep(3)
    cluster.run("cluster", "stop", "controller0")
    disk_path, copy_path = cluster.directory / "server0/data/disk0.img", cluster.directory / "server0/copy"
    cluster.run("cluster", "pause", "server0")
    copy_sparse(disk_path, copy_path)
    cluster.run("cluster", "resume", "server0")
    write_block(uri, NEW_DATA)
    time.sleep(1)
    cluster.run("cluster", "power-loss", "host0")
    cluster.run("cluster", server_fault, "server0")
    copy_path.replace(disk_path)
    cluster.run("cluster", "up")
    with connect_nbd(uri, timeout=30) as client:
        check_promise(not wait_for_request(client, client.aio_pread(nbd.Buffer(4 * KIB), 0), 10),
                      "the old copy answered a read")
        cluster.run("cluster", "kill", "host0")


@pytest.mark.parametrize("server_fault, expected_servers", [("kill", []), ("power-loss", ["server0"])])
def test_attach_reports_a_last_replica_without_marks(start_cluster, server_fault, expected_servers):
    def list_event_servers(kind):
        return [event["server"] for event in cluster.run_json("events") if event["kind"] == kind]

    cluster, uri = start_volume(start_cluster, enable_power_loss=True)
    cluster.run("cluster", "kill", "server1")
    write_block(uri, NEW_DATA)
    wait_until(lambda: list_event_servers("replica_ejected"), "etcd has the ejection")
    cluster.run("cluster", "power-loss", "host0")
    cluster.run("cluster", server_fault, "server0")
    cluster.run("cluster", "up")
    with connect_nbd(uri, timeout=30) as client:
        assert client.pread(4 * KIB, 0) == NEW_DATA
    wait_until(lambda: list_event_servers("replica_rejoined"), "the host's later events are stored")
    check_promise(list_event_servers("replica_unverified") == expected_servers, "the events differ")


@known_bug("a host and a server that are cut off together cannot learn of the takeover")
def test_isolated_host_acknowledges_no_write_after_its_server_was_declared_lost(start_cluster):
    cluster, uri = start_volume(start_cluster, servers=3, hosts=2, enable_partitions=True)
    with connect_nbd(uri) as client:
        cluster.run("cluster", "partition", "host0,server0", "controller0,host1,server1,server2")
        arguments = ("server", "declare-lost", "server0", "--allow-data-loss")
        wait_until(lambda: cluster.run(*arguments, check=False).returncode == 0, "server0 is declared lost")
        write_block(cluster.attach_volume("vol0", "host1", takeover=True), NEW_DATA)
        check_promise(not wait_for_request(client, client.aio_pwrite(OLD_DATA, 0), 6),
                      "host0 acknowledged a write after the takeover")
