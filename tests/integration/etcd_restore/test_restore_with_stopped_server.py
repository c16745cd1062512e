"""The runbook's restore of etcd while a server does not answer."""

import shutil

from control_helpers import list_check_codes, wait_for_control_plane, wait_until_settled
from harness import connect_nbd
from test_etcd_restore import restore_snapshot, take_snapshot


def restore_without_server(cluster, server, expected_code="SERVER_DOWN"):
    cluster.run("cluster", "kill", server, "etcd0", "controller0")
    restore_snapshot(cluster)
    cluster.run("cluster", "start", "etcd0", "controller0")
    wait_for_control_plane(lambda: cluster.run("controller", "declare-restore"), "the restore is declared")
    wait_for_control_plane(lambda: expected_code in list_check_codes(cluster), expected_code)


def start_restored_cluster(start_cluster, stopped_server, moves_volume=False):
    cluster = start_cluster()
    cluster.create_volume("vol0", servers=("server0", "server1"))
    take_snapshot(cluster)
    if moves_volume:
        cluster.run("volume", "move", "vol0", "--from", "server1", "--wait")
        wait_until_settled(cluster)
    restore_without_server(cluster, stopped_server)
    return cluster


def wait_until_verified(cluster):
    wait_for_control_plane(lambda: "RESTORE_UNVERIFIED" not in list_check_codes(cluster), "vol0 is verified")


def test_volume_does_not_wait_for_a_server_that_it_never_used(start_cluster):
    cluster = start_restored_cluster(start_cluster, "server2")
    wait_until_verified(cluster)
    cluster.attach_volume("vol0")


def test_dry_run_lists_unverified_volumes_that_the_snapshot_has_on_other_servers(start_cluster):
    cluster = start_restored_cluster(start_cluster, "server2", moves_volume=True)
    assert "vol0" in cluster.run("server", "declare-lost", "server2", "--dry-run").stdout
    cluster.run("server", "declare-lost", "server2", "--allow-data-loss")
    wait_until_verified(cluster)


def test_server_that_a_verification_needs_cannot_be_removed(start_cluster):
    cluster = start_restored_cluster(start_cluster, "server2", moves_volume=True)
    assert "declare it lost" in cluster.run("server", "remove", "server2", check=False).stderr


def test_loss_of_a_server_with_unverified_volumes_needs_one_declaration(start_cluster):
    cluster = start_restored_cluster(start_cluster, "server1")
    cluster.run("server", "declare-lost", "server1", "--allow-data-loss")
    wait_until_verified(cluster)
    wait_until_settled(cluster)


def test_destroyed_server_that_is_newer_than_the_snapshot_can_be_declared_lost(start_cluster):
    cluster = start_cluster(servers=2)
    cluster.create_volume("vol0")
    take_snapshot(cluster)
    cluster.run("cluster", "add-node", "server")
    wait_for_control_plane(lambda: "server2" in cluster.list_servers(), "server2 is registered")
    cluster.run("volume", "move", "vol0", "--from", "server1", "--wait")
    wait_until_settled(cluster)
    restore_without_server(cluster, "server2", expected_code="RESTORE_UNVERIFIED")
    assert "vol0" in cluster.run("server", "declare-lost", "server2", "--dry-run").stdout
    cluster.run("server", "declare-lost", "server2", "--allow-data-loss")
    wait_until_verified(cluster)
    wait_until_settled(cluster)
    cluster.run("server", "remove", "server2")
    result = cluster.run("server", "declare-lost", "server9", "--dry-run", check=False)
    assert "does not exist" in result.stderr


def test_restarted_host_exposes_a_copy_of_the_etcd_directory(start_cluster, tmp_path):
    cluster = start_cluster(servers=2)
    etcd_directory = cluster.directory / "etcd0/data"
    cluster.create_volume("vol0")
    cluster.run("cluster", "stop", "server0", "controller0", "etcd0")
    shutil.copytree(etcd_directory, tmp_path / "etcd")
    cluster.run("cluster", "start", "etcd0", "controller0")
    wait_for_control_plane(lambda: list_check_codes(cluster) >= {"SERVER_DOWN"}, "the controller answers")
    with connect_nbd(cluster.attach_volume("vol0")) as client:
        client.pwrite(b"n" * 512, 0)
    cluster.run("volume", "detach", "vol0")

    cluster.run("cluster", "stop", "host0", "server1", "controller0", "etcd0")
    shutil.rmtree(etcd_directory)
    shutil.copytree(tmp_path / "etcd", etcd_directory)
    cluster.run("cluster", "start", "etcd0", "controller0", "server0", "host0")
    wait_for_control_plane(lambda: "RESTORE_UNVERIFIED" in list_check_codes(cluster), "the copy is detected")
    cluster.run("cluster", "start", "server1")
    cluster.run("controller", "confirm-servers")
    cluster.wait_until_healthy()
    with connect_nbd(cluster.attach_volume("vol0")) as client:
        assert client.pread(512, 0) == b"n" * 512
