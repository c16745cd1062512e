"""Copies of one version of a mismatch that a scrub has reported in data of disk format 1."""

import pytest

from case_helpers import MIB, get_released_executable, known_bug, upgrade_cluster
from harness import connect_nbd, wait_until
from restore_helpers import write_volume
from test_format_1_damage import DATA, check_damage_is_not_returned
from test_resync_damage import flip_sectors, start_written_volume


def upgrade_with_mismatch(cluster):
    """Damages sector 1 on server0."""
    flip_sectors(cluster, DATA, [1])
    upgrade_cluster(cluster)
    assert "replicas differ" in cluster.run("volume", "scrub", "vol0", check=False).stderr


@pytest.fixture
def volume(start_cluster):
    cluster, uri = start_written_volume(start_cluster, DATA, servers=4,
                                        executable=get_released_executable("4ed11a3"))
    upgrade_with_mismatch(cluster)
    return cluster, uri


def wait_for_in_sync_count(cluster, expected_count):
    wait_until(lambda: list(cluster.get_replica_states("vol0").values()).count("in_sync") == expected_count,
               f"vol0 has {expected_count} in-sync replicas")


def eject_server(cluster, uri, server):
    cluster.run("cluster", "kill", server)
    write_volume(uri, DATA, MIB)
    wait_until(lambda: cluster.get_replica_states("vol0")[server] == "stale", f"{server} is ejected")


def declare_server1_lost(cluster):
    arguments = ("server", "declare-lost", "server1", "--allow-data-loss")
    wait_until(lambda: cluster.run(*arguments, check=False).returncode == 0, "server1 is declared lost")


def test_two_rebuilt_replicas_do_not_resolve_a_reported_mismatch(volume):
    cluster, uri = volume
    cluster.run("volume", "replicas", "vol0", "3")
    eject_server(cluster, uri, "server1")
    declare_server1_lost(cluster)
    wait_for_in_sync_count(cluster, 3)
    eject_server(cluster, uri, "server0")
    with connect_nbd(uri, timeout=30) as client:
        check_damage_is_not_returned(client, read_count=1)


@known_bug("a rebuilt replica without checksums counts as an original", "a read returned corrupt data")
def test_rebuild_on_a_disk_without_checksums_does_not_resolve_a_reported_mismatch(start_cluster):
    cluster, uri = start_written_volume(start_cluster, DATA, servers=4,
                                        executable=get_released_executable("4ed11a3"))
    # A volume of the disks' capacity keeps their stores from taking the reserved area.
    (disk,) = cluster.run_json("server", "show", "server2")["disks"]
    capacity_bytes = disk.get("report", disk)["capacity_bytes"]
    cluster.create_volume("vol1", f"{capacity_bytes // MIB}M", ["server2", "server3"])
    write_volume(cluster.attach_volume("vol1"), DATA)
    upgrade_with_mismatch(cluster)
    assert cluster.run_json("server", "show", "server2")["disks"][0]["report"]["lacks_checksum_space"]
    eject_server(cluster, uri, "server1")
    declare_server1_lost(cluster)
    wait_for_in_sync_count(cluster, 2)
    cluster.run("cluster", "stop", "host0")
    cluster.run("cluster", "start", "host0")
    with connect_nbd(uri, timeout=30) as client:
        check_damage_is_not_returned(client, read_count=1)


@known_bug("a salvaged volume does not inherit the mismatch", "a read returned corrupt data")
def test_salvaged_volume_does_not_serve_a_reported_mismatch(volume):
    cluster, uri = volume
    eject_server(cluster, uri, "server0")
    cluster.run("volume", "detach", "vol0")
    cluster.run("cluster", "kill", "server1")
    cluster.run("cluster", "start", "server0")
    declare_server1_lost(cluster)
    arguments = ("volume", "salvage", "vol0", "--new-name", "vol1", "--allow-data-loss")
    wait_until(lambda: cluster.run(*arguments, check=False).returncode == 0, "vol0 is salvaged")
    with connect_nbd(cluster.attach_volume("vol1"), timeout=30) as client:
        assert client.pread(4096, 4096) == DATA[4096:8192]
        check_damage_is_not_returned(client, read_count=1)
