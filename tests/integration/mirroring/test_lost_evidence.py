"""Old copies and declared losses that leave little or no evidence of the latest write."""

import shutil
import subprocess
import time

import nbd
import pytest

from case_helpers import KIB, check_promise, get_released_executable, wait_for_promise, wait_for_request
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


def can_read(client):
    try:
        client.pread(4 * KIB, 0)
    except nbd.Error:
        return False
    return True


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


def restore_recent_disk_copy(start_cluster, server_fault):
    """The last replica returns as a copy that is newer than its last heartbeat, and the host is lost."""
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
    return cluster, uri


def list_event_servers(cluster, kind):
    return [event["server"] for event in cluster.run_json("events") if event["kind"] == kind]


def test_disk_copy_newer_than_the_last_heartbeat_is_reported_after_a_reboot(start_cluster):
    cluster, _ = restore_recent_disk_copy(start_cluster, "power-loss")
    wait_for_promise(lambda: list_event_servers(cluster, "replica_unverified") == ["server0"], "the event")


def test_disk_copy_newer_than_the_last_heartbeat_is_not_served(start_cluster):
    cluster, uri = restore_recent_disk_copy(start_cluster, "kill")
    with connect_nbd(uri, timeout=30) as client:
        check_promise(not wait_for_request(client, client.aio_pread(nbd.Buffer(4 * KIB), 0), 10),
                      "the old copy answered a read")
        cluster.run("cluster", "kill", "host0")


@pytest.mark.parametrize("server_fault, expected_servers", [("kill", []), ("power-loss", ["server0"])])
def test_attach_reports_a_last_replica_without_marks(start_cluster, server_fault, expected_servers):
    cluster, uri = start_volume(start_cluster, enable_power_loss=True)
    cluster.run("cluster", "kill", "server1")
    write_block(uri, NEW_DATA)
    wait_until(lambda: list_event_servers(cluster, "replica_ejected"), "etcd has the ejection")
    cluster.run("cluster", "power-loss", "host0")
    cluster.run("cluster", server_fault, "server0")
    cluster.run("cluster", "up")
    with connect_nbd(uri, timeout=30) as client:
        assert client.pread(4 * KIB, 0) == NEW_DATA
    wait_until(lambda: list_event_servers(cluster, "replica_rejoined"), "the host's later events are stored")
    check_promise(list_event_servers(cluster, "replica_unverified") == expected_servers, "the events differ")


def test_isolated_host_is_given_up_only_explicitly_and_its_writes_can_be_salvaged(start_cluster):
    def read_block(uri):
        with connect_nbd(uri, timeout=30) as client:
            return client.pread(4 * KIB, 0)

    def run_when_accepted(*arguments):
        wait_for_promise(lambda: cluster.run(*arguments, check=False).returncode == 0, " ".join(arguments))

    isolated_data = b"i" * 4 * KIB
    cluster, uri = start_volume(start_cluster, servers=3, hosts=2, enable_partitions=True)
    with connect_nbd(uri, timeout=30) as old_client:
        cluster.run("cluster", "partition", "host0,server0", "controller0,host1,server1,server2")
        declaration = ("server", "declare-lost", "server0")
        wait_for_promise(lambda: "--allow-data-loss" in cluster.run(*declaration, check=False).stderr,
                         "the declaration is refused without the flag")
        new_uri = cluster.attach_volume("vol0", "host1", takeover=True)
        check_promise(cluster.get_volume("vol0")["state"] == "stalled", "the takeover needed no declaration")
        run_when_accepted(*declaration, "--allow-data-loss")
        write_block(new_uri, NEW_DATA)
        old_client.pwrite(isolated_data, 0)
        cluster.run("cluster", "heal")
        wait_for_promise(lambda: not can_read(old_client), "host0 has stopped serving")
    check_promise(read_block(new_uri) == NEW_DATA, "the isolated write has reached the new owner")
    run_when_accepted("volume", "salvage", "vol0", "--new-name", "copy", "--from-lost-replica",
                      "--allow-data-loss")
    check_promise(read_block(cluster.attach_volume("copy", "host1")) == isolated_data,
                  "the salvaged copy lacks the isolated write")


def test_isolated_host_acknowledges_no_write_in_quorum_mode(start_cluster):
    cluster, uri = start_volume(start_cluster, servers=3, hosts=2, enable_partitions=True,
                                set=["controller.default_fencing=quorum"])
    with connect_nbd(uri) as client:
        cluster.run("cluster", "partition", "host0,server0", "controller0,host1,server1,server2")
        arguments = ("server", "declare-lost", "server0", "--allow-data-loss")
        wait_until(lambda: cluster.run(*arguments, check=False).returncode == 0, "server0 is declared lost")
        write_block(cluster.attach_volume("vol0", "host1", takeover=True), NEW_DATA)
        check_promise(not wait_for_request(client, client.aio_pwrite(OLD_DATA, 0), 6),
                      "host0 acknowledged a write after the takeover")
        cluster.run("cluster", "kill", "host0")
