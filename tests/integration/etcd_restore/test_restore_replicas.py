"""After a restore of etcd, a volume serves only its latest replica, and keeps the others."""

import json
import re
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import nbd
import pytest

from case_helpers import MIB, check_promise, wait_for_promise, wait_for_request
from control_helpers import (copy_data_directory, list_check_codes, list_replica_servers, run_etcdctl,
                             wait_for_control_plane, wait_until_settled)
from harness import connect_nbd, wait_until
from restore_helpers import (NEW_DATA, OLD_DATA, add_node, check_content, check_verification_waits,
                             create_written_volume, restore_etcd, retry_command, save_snapshot,
                             stop_control_plane, wait_for_check, wait_for_recovery, wait_for_volume,
                             wait_for_replica_count, write_volume)
from repairs.test_replica_deletion import write_to_one_replica


def wait_until_copying(cluster, server):
    def is_copying():
        return any(replica["server"] == server and replica["resync_copied_bytes"] > 0
                   for replica in cluster.get_volume("vol0")["replicas"])

    wait_for_control_plane(is_copying, f"a copy to {server} runs")


def start_long_resync(cluster, uri, server):
    cluster.run("cluster", "stop", server)
    for index in range(12):
        write_volume(uri, b"n" * 4 * MIB, index * 4 * MIB)
    cluster.run("cluster", "start", server)
    wait_until_copying(cluster, server)


def salvage_lost_replica(cluster):
    arguments = ("volume", "salvage", "vol0", "--new-name", "old", "--from-lost-replica", "--allow-data-loss")
    wait_for_promise(lambda: cluster.run(*arguments, check=False).returncode == 0, "the salvage succeeds", 30)


@pytest.mark.parametrize("case", ["empty_etcd", "added_server", "every_server_restarts"])
def test_ejected_empty_replica_waits_for_the_survivor(start_cluster, case):
    cluster = start_cluster(servers=3, enable_partitions=True)
    save_snapshot(cluster)
    survivor = add_node(cluster, "server") if case == "added_server" else "server0"
    cluster.run("cluster", "partition", "host0", "server1")
    create_written_volume(cluster, NEW_DATA, (survivor, "server1"))
    time.sleep(2)  # A heartbeat gives server1 the grant.
    stop_control_plane(cluster)
    cluster.run("cluster", "power-loss", "host0")
    cluster.run("cluster", "stop", survivor)
    cluster.run("cluster", "heal")
    cluster.run("cluster", "start", "host0")
    if case == "every_server_restarts":
        cluster.run("cluster", "stop", "server1", "server2")
        cluster.run("cluster", "start", "server1", "server2")
    restore_etcd(cluster, uses_snapshot=case == "added_server")
    check_verification_waits(cluster, "no registered server" if case == "every_server_restarts" else survivor)
    cluster.run("cluster", "start", survivor)
    if case == "every_server_restarts":
        check_verification_waits(cluster, "confirm-servers")
        cluster.run("controller", "confirm-servers")
    check_content(cluster, NEW_DATA)


@pytest.mark.parametrize("case", ["empty_etcd", "added_server", "detached"])
def test_replaced_read_only_last_copy_waits_for_its_successor(start_cluster, case):
    def is_write_acknowledged():
        try:
            return wait_for_request(client, client.aio_pwrite(buffer, 0), 60)
        except nbd.Error:
            return False

    cluster = start_cluster(servers=2)
    uri = create_written_volume(cluster, OLD_DATA)
    save_snapshot(cluster)
    add_node(cluster, "server")
    cluster.run("cluster", "kill", "server1")
    write_volume(uri, OLD_DATA)
    cluster.run("fault", "read-only", "server0")
    buffer = nbd.Buffer.from_bytearray(bytearray(NEW_DATA))
    with connect_nbd(uri) as client:
        wait_until(is_write_acknowledged, "the replacement stores a write", 120, 0.5)
    if case == "detached":
        cluster.run("volume", "detach", "vol0")
    stop_control_plane(cluster)
    cluster.run("cluster", "power-loss", "host0")
    cluster.run("cluster", "kill", "server0", "server2")
    cluster.run("cluster", "start", "host0", "server0", "server1")
    restore_etcd(cluster, uses_snapshot=case == "added_server")
    check_verification_waits(cluster, "confirm-servers")
    cluster.run("cluster", "start", "server2")
    wait_for_control_plane(lambda: len(cluster.list_servers()) == 3, "server2 has registered")
    cluster.run("controller", "confirm-servers")
    check_content(cluster, NEW_DATA)


def test_declaration_of_loss_covers_only_the_volumes_that_it_listed(start_cluster):
    cluster = start_cluster(servers=3)
    save_snapshot(cluster)
    uri = create_written_volume(cluster, OLD_DATA)
    cluster.run("cluster", "kill", "server1")
    write_volume(uri, NEW_DATA)
    wait_for_check(cluster, "SERVER_DOWN")
    cluster.run("volume", "detach", "vol0")
    cluster.run("cluster", "kill", "server0")
    restore_etcd(cluster)
    retry_command(cluster, "server", "declare-lost", "server0", "--allow-data-loss")
    cluster.run("cluster", "start", "server1")
    check_verification_waits(cluster, "declare-lost server0")

    assert "vol0" in cluster.run("server", "declare-lost", "server0", "--allow-data-loss").stdout
    check_content(cluster, OLD_DATA)
    cluster.run("cluster", "start", "server0")
    salvage_lost_replica(cluster)
    check_content(cluster, NEW_DATA, "old")


@pytest.mark.parametrize("uses_snapshot", [False, True])
def test_single_dead_disk_can_be_given_up(start_cluster, uses_snapshot):
    cluster = start_cluster(servers=3, disks_per_server=2)
    save_snapshot(cluster)
    create_written_volume(cluster, NEW_DATA)
    cluster.run("volume", "detach", "vol0")
    (disk_index,) = (replica["disk"] for replica in cluster.get_volume("vol0")["replicas"]
                     if replica["server"] == "server1")
    stop_control_plane(cluster)
    cluster.run("cluster", "stop", "server1")
    config_path = cluster.directory / "server1/server.toml"
    config_path.write_text(re.sub(r"(?m)^disks =.*", f"disks = ['data/disk{1 - disk_index}.img']",
                                  config_path.read_text()))
    cluster.run("cluster", "start", "server1")
    restore_etcd(cluster, uses_snapshot)
    check_verification_waits(cluster, "server1 lacks a replica or a disk")
    assert cluster.run("server", "declare-lost", "server1", check=False).returncode != 0
    cluster.run("server", "declare-lost", "server1", "--allow-data-loss")
    check_content(cluster, NEW_DATA)
    wait_until_settled(cluster)


def test_moved_volume_does_not_wait_for_its_deleted_replica(start_cluster):
    cluster = start_cluster(servers=3, server_bandwidth="25M")
    uri = create_written_volume(cluster, OLD_DATA)
    save_snapshot(cluster)
    cluster.run("volume", "move", "vol0", "--from", "server0", "--to", "server2", "--wait")
    wait_for_replica_count(cluster, "server0")
    start_long_resync(cluster, uri, "server2")
    cluster.run("cluster", "power-loss", "host0")
    stop_control_plane(cluster)
    cluster.run("cluster", "start", "host0")
    restore_etcd(cluster)
    wait_for_recovery(cluster)
    check_content(cluster, NEW_DATA, offset=47 * MIB)


def test_salvage_does_not_copy_an_incomplete_replacement(start_cluster):
    cluster = start_cluster(servers=3, server_bandwidth="25M")
    uri = create_written_volume(cluster, OLD_DATA)
    write_volume(uri, OLD_DATA, 60 * MIB)
    save_snapshot(cluster)
    start_long_resync(cluster, uri, "server1")
    cluster.run("volume", "move", "vol0", "--from", "server0", "--to", "server2")
    wait_until_copying(cluster, "server2")
    cluster.run("cluster", "kill", "server0")
    restore_etcd(cluster)
    retry_command(cluster, "server", "declare-lost", "server0", "--allow-data-loss")
    retry_command(cluster, "volume", "detach", "vol0", "--force")
    retry_command(cluster, "volume", "salvage", "vol0", "--new-name", "salvaged", "--allow-data-loss")
    check_content(cluster, OLD_DATA, "salvaged", 60 * MIB)


@pytest.mark.parametrize("server_count, is_server_late", [(2, False), (3, False), (3, True)])
def test_lost_replica_is_kept_through_a_restore(start_cluster, server_count, is_server_late):
    cluster = start_cluster(servers=server_count, hosts=2)
    uri = create_written_volume(cluster, OLD_DATA)
    save_snapshot(cluster)
    cluster.run("cluster", "stop", "controller0")
    cluster.run("cluster", "kill", "server1")
    write_volume(uri, NEW_DATA)
    cluster.run("cluster", "kill", "host0", "server0")
    cluster.run("cluster", "start", "controller0", "server1")
    wait_for_check(cluster, "SERVER_DOWN")
    retry_command(cluster, "server", "declare-lost", "server0", "--allow-data-loss")
    cluster.attach_volume("vol0", "host1", takeover=True)
    check_content(cluster, OLD_DATA)
    if server_count == 3:
        wait_until_settled(cluster)
    cluster.run("volume", "detach", "vol0")
    if not is_server_late:
        cluster.run("cluster", "start", "server0")
    restore_etcd(cluster)
    if is_server_late:
        check_content(cluster, OLD_DATA, host="host1")
        cluster.run("cluster", "start", "server0")
    wait_for_recovery(cluster)
    check_content(cluster, OLD_DATA, host="host1")
    time.sleep(3)  # Long enough to resync or delete the lost replica.
    salvage_lost_replica(cluster)
    check_content(cluster, NEW_DATA, "old", host="host1")


@pytest.mark.parametrize("is_server_late", [False, True])
def test_unnamed_lost_replica_is_kept_through_a_second_restore(start_cluster, is_server_late):
    cluster = start_cluster(servers=3, hosts=2, disks_per_server=1)
    save_snapshot(cluster)
    create_written_volume(cluster, OLD_DATA)
    cluster.run("cluster", "kill", "host0", "server0")
    retry_command(cluster, "server", "declare-lost", "server0", "--allow-data-loss")
    write_volume(cluster.attach_volume("vol0", "host1", takeover=True), NEW_DATA)
    wait_until_settled(cluster, lambda replica: replica["server"] != "server0")
    cluster.run("volume", "detach", "vol0")
    restore_etcd(cluster)
    check_content(cluster, NEW_DATA, host="host1")  # The owner's layout lacks the id of the lost replica.
    stop_control_plane(cluster)
    if not is_server_late:
        cluster.run("cluster", "start", "server0")
    restore_etcd(cluster)
    wait_for_volume(cluster, lambda volume: not volume["wait_reason"], "vol0 is verified")
    if is_server_late:
        cluster.run("cluster", "start", "server0")
    wait_for_recovery(cluster)
    salvage_lost_replica(cluster)
    check_content(cluster, OLD_DATA, "old", host="host1")


def test_salvage_prefers_the_lost_replica_to_a_superseded_one(start_cluster):
    cluster = start_cluster(servers=3, hosts=2, set=["controller.rebuild_delay=2s"])
    save_snapshot(cluster)
    uri = create_written_volume(cluster, OLD_DATA)
    cluster.run("cluster", "kill", "server0")
    write_volume(uri, OLD_DATA)
    wait_until_settled(cluster, lambda replica: replica["server"] != "server0")
    cluster.run("cluster", "kill", "controller0", "server2")
    write_volume(uri, NEW_DATA)
    cluster.run("cluster", "kill", "host0", "server1")
    cluster.run("cluster", "start", "controller0", "server2")
    retry_command(cluster, "server", "declare-lost", "server1", "--allow-data-loss")
    retry_command(cluster, "volume", "attach", "vol0", "--host", "host1", "--takeover")
    cluster.run("cluster", "add-node", "server")
    wait_until_settled(cluster, lambda replica: replica["server"] != "server1")
    cluster.run("cluster", "start", "server1")
    restore_etcd(cluster)
    wait_for_volume(cluster, lambda volume: volume["state"] == "healthy", "vol0 is recovered")
    cluster.run("cluster", "start", "server0")
    wait_for_recovery(cluster)
    salvage_lost_replica(cluster)
    check_content(cluster, NEW_DATA, "old", host="host1")


def test_confirmed_resize_survives_a_restore_and_the_loss_of_one_server(start_cluster):
    cluster = start_cluster(servers=3)
    create_written_volume(cluster, OLD_DATA)
    cluster.run("volume", "detach", "vol0")
    save_snapshot(cluster)
    cluster.run("volume", "resize", "vol0", "--size", "96M")
    cluster.run("cluster", "stop", "server1")
    is_confirmed = cluster.run("volume", "resize", "vol0", "--size", "128M", check=False).returncode == 0
    cluster.run("cluster", "kill", "server0")
    restore_etcd(cluster)
    cluster.run("cluster", "start", "server1")
    retry_command(cluster, "server", "declare-lost", "server0", "--allow-data-loss")
    wait_for_recovery(cluster)
    size_mib = cluster.get_volume("vol0")["size_bytes"] // MIB
    check_promise(size_mib == (128 if is_confirmed else 96), f"vol0 has shrunk to {size_mib} MiB")


def test_refused_resize_is_not_applied(start_cluster):
    cluster = start_cluster(servers=2)
    cluster.create_volume("vol0", "64M")
    cluster.attach_volume("vol0")
    cluster.run("cluster", "stop", "server1")
    assert cluster.run("volume", "resize", "vol0", "--size", "800M", check=False).returncode != 0
    cluster.run("cluster", "start", "server1")
    cluster.run("controller", "declare-restore")
    wait_for_recovery(cluster)
    check_promise(cluster.get_volume("vol0")["size_bytes"] == 64 * MIB, "vol0 has grown")


@pytest.mark.parametrize("is_failure_known", [True, False])
def test_unchanged_volume_with_a_failed_disk_attaches(start_cluster, is_failure_known):
    cluster = start_cluster(servers=2)
    create_written_volume(cluster, OLD_DATA)
    cluster.run("volume", "detach", "vol0")
    cluster.run("fault", "fail", "server1")
    if is_failure_known:
        wait_for_check(cluster, "DISK_FAILED")
    cluster.run("controller", "declare-restore")
    wait_for_recovery(cluster)
    check_content(cluster, OLD_DATA)


def test_unfinished_move_continues_after_a_reboot_of_the_host(start_cluster):
    cluster = start_cluster(servers=3, server_bandwidth="12M")
    create_written_volume(cluster, b"o" * 12 * MIB)
    save_snapshot(cluster)
    cluster.run("volume", "move", "vol0", "--from", "server0", "--to", "server2")
    wait_until_copying(cluster, "server2")
    cluster.run("cluster", "power-loss", "host0")
    restore_etcd(cluster)
    cluster.run("cluster", "start", "host0")
    wait_for_recovery(cluster)
    wait_until_settled(cluster)
    servers = list_replica_servers(cluster.get_volume("vol0"))
    check_promise(servers == ["server1", "server2"], f"the move has ended on {servers}")


def start_repair_attachment(cluster):
    """Leaves vol0, which must be slow to scrub, attached for a scrub."""
    with pytest.raises(subprocess.TimeoutExpired):
        cluster.run("volume", "scrub", "vol0", timeout=2)
    wait_for_control_plane(lambda: cluster.get_volume("vol0")["scrub_remaining_bytes"], "the scrub runs")


@pytest.mark.parametrize("has_guest, restarts_successor", [(False, False), (True, False), (True, True)])
def test_superseded_owner_does_not_prove_its_stale_replica(start_cluster, has_guest, restarts_successor):
    cluster = start_cluster(servers=2, server_bandwidth="10M")
    create_written_volume(cluster, b"o" * 24 * MIB)
    save_snapshot(cluster)
    if not has_guest:
        cluster.run("volume", "detach", "vol0")
        start_repair_attachment(cluster)
    cluster.run("cluster", "kill", "host0", "server0")
    cluster.run("cluster", "add-node", "host")
    wait_for_check(cluster, "SERVER_DOWN")
    if has_guest:
        retry_command(cluster, "server", "declare-lost", "server0", "--allow-data-loss")
    retry_command(cluster, "volume", "attach", "vol0", "--host", "host1", "--takeover")
    write_volume(cluster.get_volume("vol0")["nbd_uri"], NEW_DATA)
    cluster.run("volume", "detach", "vol0")
    cluster.run("cluster", "kill", "server1")
    if restarts_successor:
        cluster.run("cluster", "power-loss", "host1")
        cluster.run("cluster", "start", "host1")
    restore_etcd(cluster)
    cluster.run("cluster", "start", "server0", "host0")
    time.sleep(10)
    check_promise("RESTORE_UNVERIFIED" in list_check_codes(cluster), "vol0 is verified on its stale replica")
    cluster.run("cluster", "start", "server1")
    cluster.run("controller", "confirm-servers")
    wait_for_recovery(cluster)
    check_content(cluster, NEW_DATA, host="host1")


def test_replica_that_etcd_knows_to_be_stale_does_not_serve_after_a_restore(start_cluster):
    cluster = start_cluster(servers=2)
    uri = create_written_volume(cluster, OLD_DATA)
    cluster.run("cluster", "kill", "server1")
    write_volume(uri, NEW_DATA)
    wait_for_check(cluster, "SERVER_DOWN")  # No repair attachment starts.
    cluster.run("volume", "detach", "vol0")
    cluster.run("cluster", "kill", "server0")
    wait_until(lambda: cluster.run_json("status")["down_server_count"] == 2, "both servers are down")
    cluster.run("cluster", "start", "server1")
    cluster.run("controller", "declare-restore")
    check_verification_waits(cluster, "server0 has not answered")
    for _ in range(2):
        retry_command(cluster, "server", "declare-lost", "server0", "--allow-data-loss")
        wait_for_recovery(cluster)
    states = {replica["server"]: replica["state"] for replica in cluster.get_volume("vol0")["replicas"]}
    check_promise(states["server1"] == "stale", f"the stale replica has become {states['server1']}")
    cluster.run("volume", "salvage", "vol0", "--new-name", "vol1", "--allow-data-loss")
    check_content(cluster, OLD_DATA, "vol1")
    cluster.run("cluster", "start", "server0")
    check_content(cluster, NEW_DATA)


def test_servers_remember_a_declaration_of_loss_that_the_snapshot_lacks(start_cluster):
    cluster = start_cluster(servers=5, disks_per_server=1, hosts=2)
    create_written_volume(cluster, OLD_DATA)
    for server in ("server2", "server3", "server4"):  # vol0 gets no replacement.
        cluster.run("server", "drain", server)
    save_snapshot(cluster)
    cluster.run("cluster", "kill", "host0", "server0")
    wait_for_check(cluster, "SERVER_DOWN")
    retry_command(cluster, "server", "declare-lost", "server0", "--allow-data-loss")
    retry_command(cluster, "volume", "attach", "vol0", "--host", "host1", "--takeover")
    write_volume(cluster.get_volume("vol0")["nbd_uri"], NEW_DATA)
    time.sleep(2)  # Each server receives the list.
    cluster.run("cluster", "kill", "server1")
    cluster.run("cluster", "power-loss", "host1")
    restore_etcd(cluster)
    cluster.run("cluster", "start", "server0", "host0", "host1")
    time.sleep(8)
    wait_for_volume(cluster, lambda volume: "server1 has not answered" in volume["wait_reason"], "vol0 waits")
    cluster.run("cluster", "start", "server1")
    wait_for_recovery(cluster)
    check_content(cluster, NEW_DATA, host="host1")


@pytest.mark.parametrize("case", ["superseded", "deleted", "replaced"])
def test_server_that_returns_after_the_recovery_leaves_nothing_behind(start_cluster, case):
    cluster = start_cluster(servers=3, disks_per_server=1, set=["controller.rebuild_delay=2s"])
    uri = create_written_volume(cluster, OLD_DATA)
    cluster.run("cluster", "kill", "server0")
    write_volume(uri, NEW_DATA)
    wait_until_settled(cluster, lambda replica: replica["server"] != "server0")
    restore_etcd(cluster, uses_snapshot=False)
    wait_for_control_plane(lambda: len(cluster.list_servers()) == 3, "server0 is known")
    retry_command(cluster, "server", "declare-lost", "server0", "--allow-data-loss")
    wait_for_recovery(cluster)
    if case == "deleted":
        cluster.run("volume", "detach", "vol0")
        cluster.run("volume", "delete", "vol0", "--yes")
        for server in ("server1", "server2"):
            wait_for_replica_count(cluster, server)
        cluster.run("cluster", "stop", "server1", "server2")
        for server in ("server1", "server2"):
            (cluster.directory / server / "run/deletions").unlink()  # As a reboot does.
    elif case == "replaced":
        (cluster.directory / "server0/data/disk0.img").unlink()
    cluster.run("cluster", "up")
    if case == "deleted":
        wait_for_control_plane(lambda: cluster.list_volumes()
                               or "REPLICAS_ORPHANED" in list_check_codes(cluster), "server0 is searched")
        check_promise(not cluster.list_volumes(), "the deleted volume has returned")
    elif case == "replaced":
        wait_for_promise(lambda: not cluster.list_servers()["server0"]["lost"], "server0 is usable", 20)
    else:
        wait_for_replica_count(cluster, "server0")


@pytest.mark.parametrize("code", ["DATA_UNREADABLE", "SCRUB_MISMATCH"])
def test_damage_that_keeps_replicas_from_deletion_is_remembered(start_cluster, code):
    cluster = start_cluster(servers=2, disks_per_server=1, disk_size="128M")
    save_snapshot(cluster)
    create_written_volume(cluster, NEW_DATA + 3 * OLD_DATA)
    if code == "SCRUB_MISMATCH":
        write_to_one_replica(cluster, replica_index=1, data=OLD_DATA[:4096])
    else:
        time.sleep(6)  # A checkpoint.
        for server in ("server0", "server1"):
            offset = (cluster.directory / server / "data/disk0.img").read_bytes().rindex(NEW_DATA)
            cluster.run("fault", "flip", server, "--offset", offset)
    cluster.run("volume", "scrub", "vol0", check=False)
    wait_for_check(cluster, code)
    cluster.run("volume", "detach", "vol0")
    time.sleep(3)  # The leader writes the labels.
    restore_etcd(cluster)
    wait_for_recovery(cluster)
    check_promise(code in list_check_codes(cluster), f"the restore has cleared {code}")


def copy_etcd(cluster):
    stop_control_plane(cluster)
    copy_data_directory(cluster.directory / "etcd0/data", cluster.directory / "copy")


def cut_power_and_copy_etcd_back(cluster, *nodes):
    cluster.run("cluster", "power-loss", "controller0", "etcd0", *nodes)
    shutil.rmtree(cluster.directory / "etcd0/data")
    (cluster.directory / "copy").rename(cluster.directory / "etcd0/data")


@pytest.mark.parametrize("is_scrubbing", [False, True])
def test_undeclared_copy_of_etcd_does_not_attach_a_stale_replica(start_cluster, is_scrubbing):
    cluster = start_cluster(servers=2, enable_power_loss=True, server_bandwidth="10M")
    create_written_volume(cluster, b"o" * 24 * MIB)
    cluster.run("volume", "detach", "vol0")
    if is_scrubbing:
        start_repair_attachment(cluster)
    copy_etcd(cluster)
    cluster.run("cluster", "power-loss", "server1")
    cluster.run("cluster", "start", "etcd0", "controller0")
    check_content(cluster, OLD_DATA)
    write_volume(cluster.get_volume("vol0")["nbd_uri"], NEW_DATA)
    cluster.run("volume", "detach", "vol0")
    cut_power_and_copy_etcd_back(cluster, "host0", "server0")
    cluster.run("cluster", "start", "etcd0", "controller0", "server1", "host0")
    wait_for_check(cluster, "SERVER_DOWN")
    result = cluster.run("volume", "attach", "vol0", "--host", "host0", check=False)
    check_promise("confirm-etcd" in result.stderr, f"the attach does not wait for server0: {result}")
    cluster.run("cluster", "start", "server0")
    wait_for_check(cluster, "RESTORE_UNVERIFIED")
    check_verification_waits(cluster, "confirm-servers")
    cluster.run("controller", "confirm-servers")
    check_content(cluster, NEW_DATA)


def test_detached_volume_attaches_on_one_server_after_a_confirmed_restart(start_cluster):
    cluster = start_cluster(servers=3, enable_power_loss=True)
    for name, server in (("vol0", "server0"), ("unrelated", "server2")):
        create_written_volume(cluster, NEW_DATA, (server, "server1"), name)
        cluster.run("volume", "detach", name)
    cluster.run("cluster", "power-loss", *cluster.list_nodes())
    cluster.run("cluster", "start", *(cluster.list_nodes().keys() - {"server0"}))
    check_content(cluster, NEW_DATA, "unrelated")
    assert "ETCD_RESTART_UNCONFIRMED" in list_check_codes(cluster)
    cluster.run("controller", "confirm-etcd")
    check_content(cluster, NEW_DATA)


def test_volume_that_an_undeclared_copy_of_etcd_lacks_is_recovered(start_cluster):
    cluster = start_cluster(servers=2, enable_power_loss=True)
    copy_etcd(cluster)
    cluster.run("cluster", "up")
    cluster.create_volume("vol0", "64M")
    cut_power_and_copy_etcd_back(cluster, "host0", "server0", "server1")
    cluster.run("cluster", "up")
    wait_for_volume(cluster, lambda volume: volume["state"] == "healthy", "vol0 is recovered")


def test_resize_that_an_undeclared_copy_of_etcd_lacks_is_recovered(start_cluster):
    cluster = start_cluster(servers=2, enable_power_loss=True)
    cluster.create_volume("vol0", "64M")
    copy_etcd(cluster)
    cluster.run("cluster", "up")
    retry_command(cluster, "volume", "resize", "vol0", "--size", "96M")
    cut_power_and_copy_etcd_back(cluster, "host0", "server0", "server1")
    cluster.run("cluster", "up")
    wait_for_volume(cluster, lambda volume: volume["size_bytes"] == 96 * MIB, "vol0 has its new size")


def test_undeclared_copy_of_etcd_does_not_export_the_old_size(start_cluster):
    def read_exported_size():
        with suppress(nbd.Error), connect_nbd(uri, timeout=10) as client:
            return client.get_size()

    cluster = start_cluster(servers=2, enable_power_loss=True)
    uri = create_written_volume(cluster, OLD_DATA)
    copy_etcd(cluster)
    cluster.run("cluster", "up")
    retry_command(cluster, "volume", "resize", "vol0", "--size", "96M")
    cut_power_and_copy_etcd_back(cluster, "host0", "server0", "server1")
    cluster.run("cluster", "start", "etcd0", "controller0", "host0")
    with ThreadPoolExecutor(1) as executor:
        size = executor.submit(read_exported_size)
        time.sleep(5)  # The host gets its assignment.
        cluster.run("cluster", "start", "server0", "server1")
        check_promise(size.result() != 64 * MIB, "vol0 is exported with its old size")


def test_undeclared_copy_of_etcd_is_noticed_after_its_revisions_are_reused(start_cluster):
    def read_revision():
        return json.loads(run_etcdctl(cluster, "get", "/unrelated", "-w", "json"))["header"]["revision"]

    cluster = start_cluster(servers=2, enable_power_loss=True)
    cluster.run("cluster", "pause", "etcd0")  # The controller's term continues, so the copy includes it.
    copy_data_directory(cluster.directory / "etcd0/data", cluster.directory / "copy")
    cluster.run("cluster", "resume", "etcd0")
    cluster.create_volume("vol0", "64M")
    lost_revision = read_revision()
    cut_power_and_copy_etcd_back(cluster, "host0", "server0", "server1")
    cluster.run("cluster", "start", "etcd0")
    while read_revision() < lost_revision:  # Each write takes a revision, as the expiry of a lease does.
        run_etcdctl(cluster, "put", "/unrelated", "value")
    cluster.run("cluster", "up")
    wait_for_promise(lambda: "vol0" in cluster.list_volumes(), "vol0 is recovered", 8)


def test_name_of_a_lost_volume_is_not_reused_while_its_servers_are_late(start_cluster):
    cluster = start_cluster(servers=4, disks_per_server=1, enable_power_loss=True)
    copy_etcd(cluster)
    cluster.run("cluster", "up")
    create_written_volume(cluster, NEW_DATA)
    cluster.run("volume", "detach", "vol0")
    cut_power_and_copy_etcd_back(cluster, "host0", *cluster.get_node_names("server"))
    cluster.run("cluster", "start", "etcd0", "controller0", "host0", "server2", "server3")
    wait_for_check(cluster, "SERVER_DOWN")
    result = cluster.run("volume", "create", "vol0", "--size", "8M", check=False)
    check_promise("confirm-etcd" in result.stderr, f"the creation does not wait for the servers: {result}")
    assert "ETCD_RESTART_UNCONFIRMED" in list_check_codes(cluster)
    cluster.run("cluster", "start", "server0", "server1")
    check_content(cluster, NEW_DATA)


def test_rebooted_host_gets_its_volume_once_a_dead_server_is_declared_lost(start_cluster):
    cluster = start_cluster(servers=3, disks_per_server=1, enable_power_loss=True)
    create_written_volume(cluster, NEW_DATA)
    cluster.run("cluster", "power-loss", *cluster.list_nodes())
    cluster.run("cluster", "start", *(cluster.list_nodes().keys() - {"server0"}))
    wait_for_volume(cluster, lambda volume: "server0" in volume["wait_reason"], "vol0 waits for server0")
    retry_command(cluster, "volume", "create", "unrelated", "--size", "8M")
    retry_command(cluster, "server", "declare-lost", "server0", "--allow-data-loss")
    check_content(cluster, NEW_DATA)
