"""Snapshots and clones on real processes."""

import json
import os
import re
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import nbd
import pytest

from case_helpers import get_released_executable
from control_helpers import (list_check_codes, list_events, list_replica_servers, wait_for_control_plane,
                             wait_until_settled)
from harness import BUILD_DIRECTORY, REPOSITORY_ROOT, CommandError, connect_nbd, wait_until
from harness.metrics import scrape_metrics
from restore_helpers import (check_content, create_written_volume, restore_etcd, save_snapshot,
                             wait_for_check, wait_for_recovery, write_volume)
from wire_clients import call_method

METHODS = re.findall(r"rpc (\w+)", (REPOSITORY_ROOT / "proto/snapshot_admin.proto").read_text())
PERMISSION_DENIED = 7
UNIMPLEMENTED = 12
DATA_SIZE = 3 << 20


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=4, disks_per_server=1,
                         set=["controller.rebuild_delay=2s"])


def list_call_codes(cluster, caller):
    return {call_method(cluster, caller, "controller0", f"admin.SnapshotService/{method}", {})[0]
            for method in METHODS}


def create_snapshots(cluster, names):
    """Creates vol0, and returns the contents of each snapshot and, under None, of the volume."""
    data = bytearray(os.urandom(DATA_SIZE))
    uri = create_written_volume(cluster, data)
    contents = {}
    for index, name in enumerate(names):
        cluster.run("snapshot", "create", name, "vol0", "--wait")
        contents[name] = bytes(data)
        offset = (index << 20) + 512
        data[offset:offset + 70144] = os.urandom(70144)
        write_volume(uri, data[offset:offset + 70144], offset)
    return {**contents, None: bytes(data)}


def delete_volume(cluster, name, *options):
    cluster.run("volume", "detach", name)
    cluster.run("volume", "delete", name, "--yes", *options)


def check_snapshots(cluster, contents):
    """Reads each snapshot through a clone, once it is on exactly the servers of vol0."""
    def are_ready():
        servers = list_replica_servers(cluster.get_volume("vol0"))
        return {snapshot["name"]: (snapshot["state"], sorted(snapshot["servers"]))
                for snapshot in cluster.run_json("snapshot", "list")} == {
                    name: ("ready", servers) for name in contents if name}

    wait_for_control_plane(are_ready, "the snapshots are ready")
    for name, data in contents.items():
        source = ("--from-snapshot", f"vol0@{name}") if name else ("--from-volume", "vol0")
        clone = f"clone-{os.urandom(4).hex()}"  # A restore of etcd can bring back a deleted one.
        cluster.run("volume", "create", clone, *source)
        check_content(cluster, data, clone)
        assert cluster.run_json("volume", "scrub", clone)["mismatch_bytes"] == 0
        delete_volume(cluster, clone)


def test_snapshots_survive_a_move_a_rebuild_and_a_drain(cluster):
    contents = create_snapshots(cluster, ["first", "second"])
    cluster.run("volume", "move", "vol0", "--from", "server0", "--to", "server2", "--wait")
    check_snapshots(cluster, contents)

    cluster.run("volume", "detach", "vol0")
    cluster.run("cluster", "kill", "server1")
    wait_until_settled(cluster, lambda replica: replica["server"] != "server1")
    cluster.run("server", "drain", "server2")
    wait_until_settled(cluster, lambda replica: replica["server"] in ("server0", "server3"))
    check_snapshots(cluster, contents)


def test_restore_of_etcd_adopts_snapshots_and_clones(cluster):
    contents = create_snapshots(cluster, ["deleted", "kept"])
    save_snapshot(cluster)
    cluster.run("snapshot", "delete", "vol0@deleted", "--yes")
    del contents["deleted"]
    cluster.run("volume", "detach", "vol0")
    cluster.run("snapshot", "create", "later", "vol0", "--wait")
    contents["later"] = contents[None]
    cluster.run("volume", "create", "child", "--from-snapshot", "vol0@kept")
    wait_until(lambda: all(disk["report"]["snapshots"]["snapshot_count"] == 2
                           for server in ("server0", "server1")
                           for disk in cluster.run_json("server", "show", server)["disks"]),
               "the deleted snapshot has no copy")
    for uses_backup in (True, False):
        restore_etcd(cluster, uses_backup)
        wait_for_recovery(cluster)
        check_snapshots(cluster, contents)
    check_content(cluster, contents["kept"], "child")


def test_clone_outlives_its_source_and_the_space_returns(cluster):
    contents = create_snapshots(cluster, ["first", "second"])
    wait_until(lambda: [snapshot["allocated_bytes"] > 0 for snapshot in cluster.run_json("snapshot", "list")]
               == [True, True], "the snapshots' space is known")
    allocated_bytes = cluster.run_json("snapshot", "show", "vol0@first")["allocated_bytes"]
    assert allocated_bytes >= DATA_SIZE
    controller = cluster.list_nodes()["controller0"]
    metrics = scrape_metrics(controller["metrics_address"])
    assert metrics['sidewinder_snapshot_allocated_bytes{volume="vol0",snapshot="first"}'] == allocated_bytes
    dashboard_url = cluster.run_json("cluster", "up")["dashboard_url"].rstrip("/")
    with urllib.request.urlopen(f"{dashboard_url}/snapshot?volume=vol0") as response:
        assert json.load(response)["volume"]["snapshots"][0]["allocated_bytes"] == allocated_bytes

    clone = cluster.run_json("volume", "create", "clone", "--from-snapshot", "vol0@second", "--size", "1G")
    assert (clone["size_bytes"], clone["is_unused"]) == (1 << 30, False)
    cluster.run("volume", "detach", "vol0")
    cluster.run("snapshot", "revert", "vol0@first", "--yes", "--wait")
    check_content(cluster, contents["first"])
    delete_volume(cluster, "vol0", "--delete-snapshots")
    check_content(cluster, contents["second"], "clone")
    cluster.run("volume", "move", "clone", "--from", "server0", "--to", "server2", "--wait")
    assert cluster.run_json("volume", "scrub", "clone")["mismatch_bytes"] == 0
    delete_volume(cluster, "clone")
    wait_until(lambda: cluster.run_json("status")["allocated_bytes"] == 0, "all space has returned")


def test_snapshot_and_clone_with_a_frozen_server(cluster):
    contents = create_snapshots(cluster, [])
    cluster.run("fault", "freeze", "server1")
    assert cluster.run_json("snapshot", "create", "first", "vol0")["servers"] == ["server0"]
    wait_for_check(cluster, "SNAPSHOT_DEGRADED")
    assert cluster.run_json("status")["degraded_snapshot_count"] == 1
    cluster.run("volume", "create", "child", "--from-snapshot", "vol0@first")
    cluster.wait_until_healthy(["child"])  # Its first owner rebuilds the second replica.
    assert cluster.run_json("volume", "scrub", "child")["mismatch_bytes"] == 0
    check_content(cluster, contents[None], "child")
    cluster.run("fault", "clear", "server1")
    wait_until_settled(cluster)
    check_snapshots(cluster, {"first": contents[None]})
    assert "SNAPSHOT_DEGRADED" not in list_check_codes(cluster)


def test_volume_wait_follows_a_revert_that_another_has_replaced(cluster):
    contents = create_snapshots(cluster, ["first", "second"])
    cluster.run("volume", "detach", "vol0")
    cluster.run("cluster", "pause", "host0")  # No revert can end.
    with ThreadPoolExecutor(1) as executor:
        first_revert = executor.submit(cluster.run, "snapshot", "revert", "vol0@first", "--yes", "--wait")
        wait_until(lambda: cluster.get_volume("vol0")["revert_snapshot"] == "first", "the revert has started")
        cluster.run("snapshot", "revert", "vol0@second", "--yes")
        with pytest.raises(CommandError, match="to snapshot second instead"):
            first_revert.result()
    assert cluster.run("volume", "wait", "vol0", "--timeout", "1s", check=False).returncode == 1
    cluster.run("cluster", "resume", "host0")
    cluster.run("volume", "wait", "vol0")
    cluster.attach_volume("vol0")
    check_content(cluster, contents["second"])


def test_sector_that_no_copy_can_read_fails_the_scrub_and_costs_a_revert_that_sector(start_cluster):
    cluster = start_cluster(servers=2, disks_per_server=1, disk_size="256M")
    old_data = os.urandom(1 << 20)
    uri = create_written_volume(cluster, old_data)
    cluster.run("snapshot", "create", "first", "vol0", "--wait")
    data = os.urandom(1 << 20)
    write_volume(uri, data)
    cluster.run("snapshot", "create", "second", "vol0", "--wait")
    assert cluster.run_json("volume", "scrub", "vol0")["snapshots"]["read_bytes"] >= len(old_data)
    cluster.run("volume", "detach", "vol0")
    cluster.run("cluster", "stop", "server0", "server1")
    for server in ("server0", "server1"):
        path = cluster.directory / server / "data/disk0.img"
        path.write_bytes(path.read_bytes().replace(old_data[:512], bytes(512)))
    cluster.run("cluster", "start", "server0", "server1")
    wait_until_settled(cluster)
    with pytest.raises(CommandError, match="no replica can read .* of its snapshots"):
        cluster.run("volume", "scrub", "vol0")
    wait_for_check(cluster, "SNAPSHOT_DAMAGED")
    cluster.run("snapshot", "revert", "vol0@first", "--yes", "--wait")
    check_content(cluster, old_data[512:], offset=512)
    with connect_nbd(cluster.get_volume("vol0")["nbd_uri"]) as client, pytest.raises(nbd.Error):
        client.pread(512, 0)
    cluster.run("volume", "detach", "vol0")

    cluster.run("snapshot", "revert", "vol0@second", "--yes", "--wait")
    cluster.run("snapshot", "delete", "vol0@first", "--yes")
    check_content(cluster, data)
    cluster.run("volume", "scrub", "vol0")
    wait_until(lambda: "SNAPSHOT_DAMAGED" not in list_check_codes(cluster), "the check has cleared")


@pytest.mark.parametrize("cause", ["move", "rebuild"])
def test_damaged_sector_of_a_snapshot_comes_from_the_replaced_replica(start_cluster, cause):
    cluster = start_cluster(servers=3, disks_per_server=1, disk_size="256M")
    contents = {"first": os.urandom(1 << 20), None: os.urandom(1 << 20)}
    uri = create_written_volume(cluster, contents["first"])
    cluster.run("snapshot", "create", "first", "vol0", "--wait")
    write_volume(uri, contents[None])
    cluster.run("cluster", "stop", "server1")
    path = cluster.directory / "server1/data/disk0.img"
    path.write_bytes(path.read_bytes().replace(contents["first"][:512], bytes(512)))
    cluster.run("cluster", "start", "server1")
    wait_until_settled(cluster)
    if cause == "rebuild":
        cluster.run("cluster", "kill", "server0")
        write_volume(uri, contents[None])
    cluster.run("volume", "move", "vol0", "--from", "server0")
    if cause == "rebuild":
        wait_until(lambda: "every reachable" in cluster.run_json("snapshot", "list")[0]["backfill_error"],
                   "the backfill waits for server0")
        cluster.run("cluster", "start", "server0")
    cluster.run("volume", "wait", "vol0")
    cluster.run("volume", "scrub", "vol0")
    check_snapshots(cluster, contents)


def test_concurrent_snapshots_stay_within_the_overcommit_limit(start_cluster):
    cluster = start_cluster(servers=2, disks_per_server=1, disk_size="256M",
                            set=["controller.overcommit_ratio=1"])
    size = 16 << 20
    uris = cluster.create_attached_volumes(9, size)
    for uri in uris.values():
        write_volume(uri, b"a" * size)
    wait_until(lambda: cluster.run_json("status")["allocated_bytes"] == 2 * len(uris) * size,
               "the data is reported")
    with ThreadPoolExecutor(len(uris)) as executor:
        results = list(executor.map(partial(cluster.run, "snapshot", "create", "first", check=False), uris))
    assert all(result.returncode == 0 or "overcommit_ratio=1" in result.stderr for result in results)
    for uri in uris.values():
        write_volume(uri, b"b" * size)
    status = cluster.run_json("status")
    assert len(uris) * size + status["snapshot_count"] * size <= status["capacity_bytes"] / 2


def test_full_disk_refuses_a_snapshot_and_a_deletion_frees_it(start_cluster):
    cluster = start_cluster(servers=2, disks_per_server=1, disk_size="256M",
                            set=["controller.overcommit_ratio=4"])
    old_data, data = os.urandom(16 << 20), os.urandom(16 << 20)
    uri = create_written_volume(cluster, old_data)
    cluster.run("snapshot", "create", "first", "vol0", "--wait")
    write_volume(uri, data)
    cluster.create_volume("filler", "256M")

    def try_write(client, offset):
        try:
            client.pwrite(data[:1 << 20], offset)
        except nbd.Error as error:
            assert error.errno == "ENOSPC"
            return False
        return True

    with connect_nbd(cluster.attach_volume("filler")) as client:
        offsets = range(0, 256 << 20, 1 << 20)
        refused_offset = next(offset for offset in offsets if not try_write(client, offset))
        wait_for_control_plane(lambda: all(server["allocated_bytes"] > 0.95 * server["capacity_bytes"]
                                           for server in cluster.list_servers().values())
                               and "DISK_FULL" in list_check_codes(cluster), "the disks are reported as full")
        for arguments in (("snapshot", "create", "second", "vol0"),
                          ("volume", "create", "clone", "--from-snapshot", "vol0@first")):
            with pytest.raises(CommandError, match="is over 85% full"):
                cluster.run(*arguments)
        cluster.run("snapshot", "delete", "vol0@first", "--yes")
        wait_until(lambda: try_write(client, refused_offset), "the snapshot's space has returned")
    check_content(cluster, data)


def test_refusals_name_their_cause_and_change_nothing(cluster):
    contents = create_snapshots(cluster, ["first"])
    clone = ("volume", "create", "clone")
    for arguments, cause in ((("snapshot", "create", "first", "vol0"), "vol0@first already exists"),
                             (("snapshot", "create", "a@b", "vol0"), "snapshot name .* is invalid"),
                             (("snapshot", "create", "second", "absent"), "absent does not exist"),
                             (("snapshot", "create", "second", "vol0", "vol0"), "named more than once"),
                             (("snapshot", "list", "absent"), "absent does not exist"),
                             (("snapshot", "show", "vol0"), "VOLUME@NAME"),
                             (("snapshot", "delete", "vol0@absent", "--yes"), "vol0@absent does not exist"),
                             (("snapshot", "delete", "vol0@first"), "--yes"),
                             (("snapshot", "revert", "vol0@first", "--yes"), "is attached to host0"),
                             ((*clone, "--from-snapshot", "vol0@"), "snapshot name .* is invalid"),
                             ((*clone, "--from-snapshot", "vol0@absent"), "vol0@absent does not exist"),
                             ((*clone, "--from-snapshot", "vol0@first", "--size", "1M"), "cannot be smaller"),
                             ((*clone, "--from-volume", "vol0", "--size", "1M"), "cannot be smaller"),
                             (clone, "--size is required"),
                             (("volume", "create", "vol0", "--from-volume", "vol0"), "already exists"),
                             (("volume", "delete", "vol0", "--yes"), "--delete-snapshots")):
        with pytest.raises(CommandError, match=f"returned .*{cause}"):
            cluster.run(*arguments)
    assert list(cluster.list_volumes()) == ["vol0"]
    assert [event["detail"] for event in list_events(cluster, "snapshot_created")] == ["first"]
    check_snapshots(cluster, contents)

    cluster.run("certificate", "issue", "cinder", "--role", "orchestrator", "--ca-directory",
                cluster.directory / "ca", "--output-directory", cluster.directory / "orchestrator")
    assert not list_call_codes(cluster, "orchestrator") & {PERMISSION_DENIED, UNIMPLEMENTED}


def test_nodes_of_an_earlier_release_are_named(start_cluster):
    cluster = start_cluster(servers=2, disks_per_server=1, executable=get_released_executable("bb4060c"))
    create_written_volume(cluster, b"d" * 4096)
    cluster.executable = BUILD_DIRECTORY / "bin/sidewinder"
    with pytest.raises(CommandError, match="the controller runs an earlier release"):
        cluster.run("snapshot", "create", "first", "vol0")
    for upgraded_node, old_node in (("controller0", "host0"), ("host0", "server0"), ("server0", "server1")):
        cluster.run("cluster", "stop", upgraded_node)
        cluster.run("cluster", "start", upgraded_node)
        wait_until(lambda: f"{old_node} runs a release without snapshots" in cluster.run(
            "snapshot", "create", "first", "vol0", check=False).stderr, f"{old_node} is named")
    assert cluster.run_json("snapshot", "list") == []
