"""An etcd that is restored from an old snapshot gives no wrong answer and deletes no replica."""

import shutil
import subprocess
import time
import tomllib

import nbd
import pytest

from control_helpers import (BLOCK_SIZE, copy_data_directory, list_check_codes, list_events,
                             list_replica_servers, run_etcdctl, wait_for_control_plane, wait_until_settled)
from harness import connect_nbd, read_back


def take_snapshot(cluster):
    cluster.run("cluster", "stop", "etcd0")
    copy_data_directory(cluster.directory / "etcd0/data", cluster.directory / "snapshot")
    cluster.run("cluster", "up")


def restore_snapshot(cluster):
    copy_data_directory(cluster.directory / "snapshot", cluster.directory / "etcd0/data")


def describe_volumes(cluster):
    return {name: (volume["host"], volume["size_bytes"], list_replica_servers(volume),
                   {replica["replica_id"] for replica in volume["replicas"]})
            for name, volume in cluster.list_volumes().items()}


def change_everything_after_snapshot(cluster):
    """Returns the URIs of volumes that were moved, resized, reattached, created or left alone."""
    volumes = cluster.create_attached_volumes(4, "50G", lambda index: ("server0", "server1"))
    take_snapshot(cluster)
    cluster.run("volume", "move", "vol1", "--from", "server0", "--wait")
    cluster.run("volume", "resize", "vol3", "--size", "60G")
    volumes["vol0"] = cluster.attach_volume("vol0", "host1", takeover=True)
    cluster.create_volume("late")
    volumes["late"] = cluster.attach_volume("late")
    return volumes


def wait_until_recovered(cluster, expected_volumes):
    wait_for_control_plane(lambda: list_events(cluster, "etcd_restored"), "the restore is detected")
    wait_for_control_plane(lambda: cluster.list_volumes().keys() == expected_volumes.keys()
                           and "RESTORE_UNVERIFIED" not in list_check_codes(cluster), "all are verified")
    wait_until_settled(cluster)
    assert describe_volumes(cluster) == expected_volumes


@pytest.mark.parametrize("case", ["controller_runs", "controller_restarts", "empty_etcd"])
def test_running_volumes_are_adopted(start_cluster, start_load, case):
    cluster = start_cluster(hosts=2)
    load = start_load(change_everything_after_snapshot(cluster), rate=200)
    load.wait_for_writes(200)
    expected_volumes = describe_volumes(cluster)
    nodes = ["etcd0"] if case == "controller_runs" else ["etcd0", "controller0"]
    cluster.run("cluster", "kill", *nodes)
    restore_snapshot(cluster)
    if case == "empty_etcd":
        (cluster.directory / "etcd0/data/member").rename(cluster.directory / "discarded")
    cluster.run("cluster", "start", *nodes)

    wait_until_recovered(cluster, expected_volumes)
    cluster.run("cluster", "kill", "server1")
    load.wait_for_writes(200)
    cluster.run("cluster", "start", "server1")
    cluster.wait_until_healthy()
    load.read_back()
    load.stop().check()
    cluster.run("volume", "detach", "late")


def test_stopped_cluster_recovers_detached_volumes(start_cluster, start_load, tmp_path):
    cluster = start_cluster(hosts=2)
    state_file = tmp_path / "load.state"
    volumes = change_everything_after_snapshot(cluster)
    load = start_load(volumes, rate=500, state_file=state_file)
    load.wait_for_writes(300)
    load.stop().check()
    for name in volumes:
        cluster.run("volume", "detach", name)
    expected_volumes = describe_volumes(cluster)
    cluster.run("cluster", "down")
    restore_snapshot(cluster)
    cluster.run("cluster", "up")

    wait_until_recovered(cluster, expected_volumes)
    read_back({name: cluster.attach_volume(name) for name in volumes}, state_file)


def test_hosts_that_lost_power_get_their_volumes_back(start_cluster):
    cluster = start_cluster(hosts=2, enable_power_loss=True)
    volumes = change_everything_after_snapshot(cluster)
    cluster.run("volume", "detach", "vol2")
    del volumes["vol2"]
    expected_volumes = describe_volumes(cluster)
    cluster.run("cluster", "kill", "etcd0")
    cluster.run("cluster", "power-loss", "host0", "host1")
    restore_snapshot(cluster)
    cluster.run("cluster", "start", "etcd0", "host0", "host1")

    wait_until_recovered(cluster, expected_volumes)
    cluster.wait_until_healthy()  # The states above may be stored ones, if a restarted host did not answer.
    for uri in volumes.values():
        with connect_nbd(uri) as client:
            client.pwrite(b"n" * BLOCK_SIZE, 0)


def test_list_shows_the_owners_replicas_before_the_verification(start_cluster):
    cluster = start_cluster(servers=4)
    cluster.create_attached_volumes(1, "1G", lambda index: ("server0", "server1"))
    take_snapshot(cluster)
    for source, target in (("server0", "server2"), ("server1", "server3")):
        cluster.run("volume", "move", "vol0", "--from", source, "--to", target, "--wait")
    cluster.run("cluster", "kill", "etcd0")
    restore_snapshot(cluster)
    cluster.run("cluster", "start", "etcd0")

    def is_verified():
        was_verified = "RESTORE_UNVERIFIED" not in list_check_codes(cluster)
        volume = cluster.list_volumes()["vol0"]
        if volume["refreshed"]:
            assert {(replica["server"], replica["state"]) for replica in volume["replicas"]} == {
                ("server2", "in_sync"), ("server3", "in_sync")}
        return was_verified

    wait_for_control_plane(lambda: list_events(cluster, "etcd_restored"), "the restore is detected")
    wait_for_control_plane(is_verified, "vol0 is verified")


def test_restore_that_no_node_can_show_is_detected(start_cluster, tmp_path):
    cluster = start_cluster(servers=2)
    cluster.create_volume("vol0")
    run_etcdctl(cluster, "snapshot", "save", tmp_path / "snapshot.db")
    cluster.run("cluster", "down")
    cluster.run("cluster", "up")
    assert not list_events(cluster, "etcd_restored")

    cluster.run("cluster", "down")
    config = tomllib.loads((cluster.directory / "etcd0/etcd.toml").read_text())
    shutil.rmtree(cluster.directory / "etcd0/data")
    options = [f"--{key}={config[key]}" for key in ("name", "initial-cluster", "initial-advertise-peer-urls")]
    subprocess.run(["etcdctl", "snapshot", "restore", tmp_path / "snapshot.db", *options,
                    "--data-dir", cluster.directory / "etcd0/data"], check=True, capture_output=True)
    cluster.run("cluster", "up")
    wait_for_control_plane(lambda: list_events(cluster, "etcd_restored"), "the restore is detected")
    assert [event["detail"] for event in list_events(cluster, "etcd_restored")] == [
        "etcd has started a new Raft log"]


def test_size_that_only_one_replica_stored_is_recovered(start_cluster):
    cluster = start_cluster(servers=2)
    cluster.create_volume("vol0", "1G")
    take_snapshot(cluster)
    cluster.run("cluster", "kill", "server1")
    with connect_nbd(cluster.attach_volume("vol0")) as client:
        client.pwrite(b"n" * BLOCK_SIZE, 0)
    cluster.run("volume", "detach", "vol0")
    cluster.run("volume", "resize", "vol0", "--size", "2G")
    expected_volumes = describe_volumes(cluster)
    cluster.run("cluster", "kill", "etcd0")
    restore_snapshot(cluster)
    cluster.run("cluster", "start", "etcd0")
    wait_for_control_plane(lambda: list_events(cluster, "etcd_restored"), "the restore is detected")
    cluster.run("cluster", "start", "server1")

    wait_until_recovered(cluster, expected_volumes)


def test_restored_clean_flag_does_not_promote_stale_replica(start_cluster):
    cluster = start_cluster(servers=2)
    cluster.create_volume("vol0")
    take_snapshot(cluster)
    cluster.run("cluster", "kill", "server1")
    with connect_nbd(cluster.attach_volume("vol0")) as client:
        client.pwrite(b"n" * BLOCK_SIZE, 0)
    cluster.run("volume", "detach", "vol0")
    cluster.run("cluster", "kill", "server0", "etcd0", "controller0")
    restore_snapshot(cluster)
    cluster.run("cluster", "start", "server1", "etcd0", "controller0")
    wait_for_control_plane(lambda: cluster.get_volume("vol0"), "the controller answers")

    if cluster.run("volume", "attach", "vol0", "--host", "host0", check=False).returncode == 0:
        with connect_nbd(cluster.get_volume("vol0")["nbd_uri"]) as client:
            cookie = client.aio_pread(nbd.Buffer(BLOCK_SIZE), 0)
            deadline = time.monotonic() + 3
            while time.monotonic() < deadline:
                client.poll(100)
            assert not client.aio_command_completed(cookie), "the stale replica has served a read"
    assert "RESTORE_UNVERIFIED" in list_check_codes(cluster)
    assert cluster.get_volume("vol0")["state"] == "stalled"

    cluster.run("cluster", "start", "server0")
    cluster.run("controller", "confirm-servers")
    wait_for_control_plane(lambda: "RESTORE_UNVERIFIED" not in list_check_codes(cluster), "vol0 is verified")
    uri = cluster.attach_volume("vol0", takeover=True)
    cluster.wait_until_healthy()
    cluster.run("cluster", "kill", "server0")
    with connect_nbd(uri) as client:
        assert client.pread(BLOCK_SIZE, 0) == b"n" * BLOCK_SIZE


def test_deleted_volumes_stay_deleted_and_a_recreated_one_keeps_its_name(start_cluster):
    cluster = start_cluster(servers=2)
    for name in ("deleted", "recreated"):
        cluster.create_volume(name)
    take_snapshot(cluster)
    for name in ("deleted", "recreated"):
        cluster.run("volume", "delete", name, "--yes")
    wait_for_control_plane(lambda: not run_etcdctl(cluster, "get", "--prefix", "/sidewinder/tombstones/"),
                           "the replicas are deleted")
    cluster.create_volume("recreated")
    uri = cluster.attach_volume("recreated")
    with connect_nbd(uri) as client:
        client.pwrite(b"n" * BLOCK_SIZE, 0)
    expected_volumes = describe_volumes(cluster)
    cluster.run("cluster", "kill", "etcd0")
    restore_snapshot(cluster)
    cluster.run("cluster", "start", "etcd0")

    wait_until_recovered(cluster, expected_volumes)
    cluster.run("cluster", "kill", "host0")
    cluster.run("cluster", "start", "host0")
    with connect_nbd(uri) as client:
        assert client.pread(BLOCK_SIZE, 0) == b"n" * BLOCK_SIZE
