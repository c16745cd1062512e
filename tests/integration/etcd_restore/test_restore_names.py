"""After a restore of etcd, the right volumes exist, under their own names."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from case_helpers import MIB, check_promise, known_bug, wait_for_promise
from control_helpers import list_check_codes, run_etcdctl, wait_for_control_plane
from restore_helpers import (NEW_DATA, OLD_DATA, check_content, create_written_volume, has_search_ended,
                             restore_etcd, retry_command, save_snapshot, stop_control_plane, wait_for_check,
                             wait_for_recovery, wait_for_replica_count, write_volume)
from control_plane.test_etcd_space import compact_history
from wire_clients import Fixed64, call_method

UNAVAILABLE = 14


@pytest.mark.parametrize("restores_snapshot", [False, True])
def test_failed_creation_does_not_take_the_name(start_cluster, restores_snapshot):
    cluster = start_cluster(servers=2, set=[f"etcd.quota-backend-bytes={8 * MIB}"])
    with pytest.raises(subprocess.CalledProcessError):
        for _ in range(100):
            run_etcdctl(cluster, "put", "filler", stdin=b"x" * MIB)
    assert cluster.run("volume", "create", "vol0", "--size", "64M", check=False).returncode != 0
    compact_history(cluster)
    run_etcdctl(cluster, "defrag")
    run_etcdctl(cluster, "alarm", "disarm")
    wait_for_control_plane(lambda: list_check_codes(cluster) <= {"REPLICAS_ORPHANED"}, "etcd accepts writes")
    create_written_volume(cluster, NEW_DATA)
    cluster.run("volume", "detach", "vol0")
    if restores_snapshot:
        save_snapshot(cluster)
        restore_etcd(cluster)
    else:
        cluster.run("controller", "declare-restore")
    wait_for_recovery(cluster)
    check_content(cluster, NEW_DATA)
    check_promise(list(cluster.list_volumes()) == ["vol0"], "the failed creation became a volume")


def test_creation_of_a_crashed_controller_does_not_take_the_name(start_cluster):
    cluster = start_cluster(servers=2, controllers=2)
    cluster.run("cluster", "stop", "controller1")
    time.sleep(3)
    cluster.run("fault", "freeze", "server1", "--duration", "2500ms")
    with ThreadPoolExecutor() as executor:
        creation = executor.submit(retry_command, cluster, "volume", "create", "vol0", "--size", "64M",
                                   "--servers", "server0,server1")
        time.sleep(0.25)
        cluster.run("cluster", "pause", "controller0")
        cluster.run("cluster", "start", "controller1")
        time.sleep(8)
        cluster.run("cluster", "kill", "controller0")
        creation.result()
    retry_command(cluster, "volume", "attach", "vol0", "--host", "host0")
    write_volume(cluster.get_volume("vol0")["nbd_uri"], NEW_DATA)
    cluster.run("volume", "detach", "vol0")
    cluster.run("controller", "declare-restore")
    wait_for_recovery(cluster)
    check_content(cluster, NEW_DATA)


def test_orphans_of_a_deleted_volume_do_not_take_the_name(start_cluster):
    cluster = start_cluster(servers=4)
    create_written_volume(cluster, OLD_DATA, ("server2", "server3"))
    cluster.run("volume", "detach", "vol0")
    cluster.run("cluster", "stop", "server2", "server3")
    cluster.run("volume", "delete", "vol0", "--yes")
    for server in ("server2", "server3"):
        retry_command(cluster, "server", "remove", server)
    wait_for_control_plane(lambda: not run_etcdctl(cluster, "get", "--prefix", "/sidewinder/tombstones/"),
                           "the tombstones are dropped")
    create_written_volume(cluster, NEW_DATA)
    cluster.run("volume", "detach", "vol0")
    for server in ("server2", "server3"):
        cluster.run("server", "allow", server)
        cluster.run("cluster", "start", server)
    wait_for_control_plane(lambda: len(cluster.list_servers()) == 4, "both servers have registered")
    cluster.run("controller", "declare-restore")
    wait_for_recovery(cluster)
    check_content(cluster, NEW_DATA)
    check_promise(list(cluster.list_volumes()) == ["vol0"], "the deleted volume has returned")


@pytest.mark.parametrize("was_attached", [False, True])
def test_successor_takes_the_name_of_a_deleted_volume_that_still_has_its_replicas(start_cluster,
                                                                                  was_attached):
    cluster = start_cluster(servers=4)
    create_written_volume(cluster, OLD_DATA, ("server2", "server3"))
    if not was_attached:
        cluster.run("volume", "detach", "vol0")
    save_snapshot(cluster)
    cluster.run("cluster", "stop", "server2", "server3")
    cluster.run("volume", "detach", "vol0", "--force")
    cluster.run("cluster", "power-loss", "host0")
    cluster.run("cluster", "start", "host0")
    retry_command(cluster, "volume", "create", "probe", "--size", "64M", "--servers", "server0,server1")
    retry_command(cluster, "volume", "attach", "probe", "--host", "host0")
    cluster.run("volume", "delete", "vol0", "--yes")
    create_written_volume(cluster, NEW_DATA)
    cluster.run("volume", "detach", "vol0")
    stop_control_plane(cluster)
    cluster.run("cluster", "stop", "server0", "server1")
    cluster.run("cluster", "start", "server2", "server3")
    restore_etcd(cluster)
    wait_for_control_plane(lambda: "RESTORE_UNVERIFIED" not in list_check_codes(cluster), "vol0 is verified")
    cluster.run("cluster", "start", "server0", "server1")
    wait_for_recovery(cluster)
    check_content(cluster, NEW_DATA)


@pytest.mark.parametrize("restarts_every_server", [False, True])
def test_volumes_of_late_servers_are_recovered(start_cluster, restarts_every_server):
    cluster = start_cluster(servers=3)
    for name in ("vol0", "detached"):
        create_written_volume(cluster, NEW_DATA, ("server1", "server2"), name)
    cluster.run("volume", "detach", "detached")
    time.sleep(2)  # A heartbeat gives server0 the list of servers.
    stop_control_plane(cluster)
    cluster.run("cluster", "stop", "server1", "server2")
    if restarts_every_server:
        cluster.run("cluster", "stop", "server0")
        cluster.run("cluster", "start", "server0")
    restore_etcd(cluster, uses_snapshot=False)
    wait_for_control_plane(lambda: has_search_ended(cluster) or len(cluster.list_servers()) == 3,
                           "server0 is searched")
    if not restarts_every_server:
        check_promise("RESTORE_SEARCH_PENDING" in list_check_codes(cluster), "two servers are not awaited")
    cluster.run("cluster", "start", "server1", "server2")
    wait_for_promise(lambda: len(cluster.list_volumes()) == 2, "both volumes exist", 40)
    for name in ("vol0", "detached"):
        check_content(cluster, NEW_DATA, name)


@pytest.mark.parametrize("waits_for_status", [False, True])
def test_name_of_a_volume_that_is_not_yet_recovered_is_not_free(start_cluster, waits_for_status):
    cluster = start_cluster(servers=2)
    create_written_volume(cluster, NEW_DATA)
    restore_etcd(cluster, uses_snapshot=False)
    if waits_for_status:
        check_promise(cluster.run_json("status", "--wait")["volume_count"] == 1, "`status --wait` ends early")
    retry_command(cluster, "volume", "provision", "vol0=64M", "--host", "host0", "--resume")
    wait_for_recovery(cluster)
    check_content(cluster, NEW_DATA)


def test_volume_that_is_not_yet_recovered_is_not_reported_as_absent(start_cluster):
    cluster = start_cluster(servers=2)
    save_snapshot(cluster)
    cluster.create_volume("vol0", "64M")
    cluster.run("cluster", "kill", "server0", "server1")
    restore_etcd(cluster)
    request = {1: "vol0", 2: Fixed64(1)}
    codes = [call_method(cluster, "admin", "controller0", f"admin.AdminService/{method}", body)[0]
             for method, body in (("GetVolume", {1: "vol0"}), ("DeleteVolume", request))]
    check_promise(codes == [UNAVAILABLE] * 2, f"the calls returned the codes {codes}")


def test_salvaged_volume_with_one_unopened_replica_is_recovered(start_cluster):
    cluster = start_cluster(servers=2)
    save_snapshot(cluster)
    uri = create_written_volume(cluster, OLD_DATA)
    cluster.run("cluster", "kill", "server1")
    write_volume(uri, NEW_DATA)
    cluster.wait_until_ejected(["vol0"], "server1")
    cluster.run("cluster", "kill", "server0")
    cluster.run("cluster", "start", "server1")
    retry_command(cluster, "server", "declare-lost", "server0", "--allow-data-loss")
    cluster.run("volume", "detach", "vol0", "--force")
    retry_command(cluster, "volume", "salvage", "vol0", "--new-name", "salvaged", "--allow-data-loss")
    cluster.run("volume", "delete", "vol0", "--yes")
    restore_etcd(cluster)
    retry_command(cluster, "server", "declare-lost", "server0", "--allow-data-loss")
    wait_for_control_plane(lambda: has_search_ended(cluster), "the search ends")
    check_promise("salvaged" in cluster.list_volumes(), "the salvaged volume is not recovered")
    check_content(cluster, OLD_DATA, "salvaged")


def test_volume_that_waits_for_a_server_can_be_deleted_for_good(start_cluster):
    cluster = start_cluster(servers=2)
    cluster.create_volume("vol0", "64M")
    cluster.run("cluster", "stop", "server0")
    restore_etcd(cluster, uses_snapshot=False)
    wait_for_check(cluster, "RESTORE_UNVERIFIED")
    delete_volume = ("volume", "delete", "vol0", "--yes")
    wait_for_promise(lambda: "may have snapshots" in cluster.run(*delete_volume, check=False).stderr,
                     "a plain deletion is refused", 20)
    wait_for_promise(lambda: cluster.run(*delete_volume, "--delete-snapshots", check=False).returncode == 0,
                     "vol0 is deleted", 20)
    cluster.run("cluster", "start", "server0")
    wait_for_recovery(cluster)
    check_promise(not cluster.list_volumes(), "the deleted volume has returned")


@pytest.mark.parametrize("fault, replaced_servers", [
    ("power-loss", ["server1"]), ("stop", ["server0", "server1"]),
    pytest.param("power-loss", ["server0", "server1"], marks=known_bug("the reboots erase the deletion",
                                                                       "the deleted volume has returned"))])
def test_deleted_volume_stays_deleted_after_its_disk_is_replaced(start_cluster, fault, replaced_servers):
    cluster = start_cluster(servers=3, disks_per_server=1, enable_power_loss=True)
    create_written_volume(cluster, OLD_DATA)
    save_snapshot(cluster)
    cluster.run("volume", "detach", "vol0")
    cluster.run("volume", "delete", "vol0", "--yes")
    for server in ("server0", "server1"):
        wait_for_replica_count(cluster, server)
    wait_for_control_plane(lambda: not run_etcdctl(cluster, "get", "--prefix", "/sidewinder/tombstones/"),
                           "the deletions are durable")
    cluster.run("cluster", fault, "server0", "server1")
    for server in replaced_servers:
        (cluster.directory / server / "data/disk0.img").unlink()
    cluster.run("cluster", "start", "server0", "server1")
    restore_etcd(cluster)
    wait_for_recovery(cluster)
    check_promise(not cluster.list_volumes(), "the deleted volume has returned")


@pytest.mark.parametrize("case", ["in_snapshot", "after_snapshot", "after_snapshot_with_restart"])
def test_volume_that_was_deleted_while_a_server_was_down_stays_deleted(start_cluster, case):
    cluster = start_cluster(servers=3, disks_per_server=1)
    cluster.create_volume("neighbor", "64M", ("server0", "server2"))
    save_snapshot(cluster)
    create_written_volume(cluster, OLD_DATA)
    if case == "in_snapshot":
        save_snapshot(cluster)
    cluster.run("volume", "detach", "vol0")
    cluster.run("cluster", "stop", "server1")
    cluster.run("volume", "delete", "vol0", "--yes")
    wait_for_replica_count(cluster, "server0", 1)
    stop_control_plane(cluster)
    if case == "after_snapshot_with_restart":
        cluster.run("cluster", "stop", "server0")
        (cluster.directory / "server0/run/deletions").unlink()  # As a reboot does.
        cluster.run("cluster", "start", "server0")
    cluster.run("cluster", "start", "server1")
    restore_etcd(cluster)
    wait_for_control_plane(lambda: has_search_ended(cluster), "the search ends")
    wait_for_promise(lambda: "vol0" not in cluster.list_volumes(), "the deleted volume is gone", 25)
