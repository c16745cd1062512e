"""Automatic rebuilds after dead disks and servers, and recovery from their loss."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from control_helpers import (BLOCK_SIZE, copy_data_directory, list_check_codes, list_events,
                             list_replica_servers, wait_until_settled)
from harness import CommandError, connect_nbd, read_back, wait_until

SHORT_DELAYS = ["controller.rebuild_delay=3s", "controller.failed_disk_rebuild_delay=1s"]


def pair_with_server0(peer_count):
    return lambda index: ("server0", f"server{1 + index % peer_count}")


def write_and_detach(cluster, name, data):
    with connect_nbd(cluster.attach_volume(name)) as client:
        client.pwrite(data, 0)
    cluster.run("volume", "detach", name)


def attach_and_read(cluster, name, **options):
    with connect_nbd(cluster.attach_volume(name, **options)) as client:
        return client.pread(BLOCK_SIZE, 0)


def test_failed_disk_is_rebuilt_under_load(start_cluster, start_load):
    cluster = start_cluster(set=["controller.failed_disk_rebuild_delay=1s"])
    load = start_load(cluster.create_attached_volumes(6, "50G", pair_with_server0(2)), rate=200)
    load.wait_for_writes(200)
    cluster.run("fault", "fail", "server0", "--disk", 0)
    wait_until_settled(cluster, lambda replica: (replica["server"], replica["disk"]) != ("server0", 0))

    assert len(list_events(cluster, "replica_move_started")) == 3
    assert list_check_codes(cluster) == {"DISK_FAILED"}
    servers = cluster.list_servers().values()
    assert sum(server["resync_bytes_total"] for server in servers) < 10 << 30, "copied unallocated space"
    cluster.run("cluster", "kill", "server1")
    load.read_back()
    load.stop().check()


def test_dead_server_is_rebuilt_on_many_targets(start_cluster, start_load):
    cluster = start_cluster(servers=6, disks_per_server=1, set=SHORT_DELAYS)
    cluster.create_volume("detached", servers=("server0", "server1"))
    write_and_detach(cluster, "detached", b"d" * BLOCK_SIZE)
    load = start_load(cluster.create_attached_volumes(15, "50G", pair_with_server0(5)), rate=200)
    load.wait_for_writes(200)
    cluster.run("cluster", "kill", "server0")
    wait_until_settled(cluster, lambda replica: replica["server"] != "server0")

    targets = {event["detail"].split()[1] for event in list_events(cluster, "replica_move_started")}
    assert len(targets) >= 3
    cluster.run("cluster", "kill", "server1")
    assert attach_and_read(cluster, "detached") == b"d" * BLOCK_SIZE
    load.read_back()
    load.stop().check()


def test_rebuilds_are_suspended_while_many_servers_are_down(start_cluster):
    cluster = start_cluster(servers=5, disks_per_server=1, set=SHORT_DELAYS)
    cluster.create_volume("first", servers=("server0", "server2"))
    cluster.create_volume("second", servers=("server1", "server3"))
    cluster.run("cluster", "kill", "server0", "server1")
    wait_until(lambda: "REBUILDS_SUSPENDED" in list_check_codes(cluster), "rebuilds are suspended")
    time.sleep(5)
    assert list_events(cluster, "replica_move_started") == []

    cluster.run("cluster", "start", "server1")
    wait_until_settled(cluster, lambda replica: replica["server"] != "server0")
    assert [event["volume"] for event in list_events(cluster, "replica_move_started")] == ["first"]


def test_rebuild_survives_loss_of_its_target(start_cluster, start_load):
    cluster = start_cluster(servers=4, disks_per_server=1, set=SHORT_DELAYS)
    load = start_load(cluster.create_attached_volumes(1, "50G", pair_with_server0(1)), rate=200)
    load.wait_for_writes(400)
    cluster.run("fault", "limit", "server2", "--bandwidth", "1M")
    cluster.run("volume", "move", "vol0", "--from", "server0", "--to", "server2")
    cluster.run("cluster", "kill", "server2")
    assert cluster.get_replica_states("vol0")["server0"] == "in_sync"

    wait_until_settled(cluster, lambda replica: replica["server"] != "server2")
    cluster.run("cluster", "kill", "server1")
    load.read_back()
    load.stop().check()


def test_replica_absent_from_old_disk_is_replaced_while_detached(start_cluster):
    cluster = start_cluster(servers=2, disks_per_server=1)
    data_directory, old_copy = cluster.directory / "server0/data", cluster.directory / "old-data"
    cluster.run("cluster", "stop", "server0")
    copy_data_directory(data_directory, old_copy)
    cluster.run("cluster", "up")
    cluster.create_volume("vol0")
    write_and_detach(cluster, "vol0", b"n" * BLOCK_SIZE)
    old_ids = {replica["replica_id"] for replica in cluster.get_volume("vol0")["replicas"]}
    cluster.run("cluster", "kill", "server0")
    copy_data_directory(old_copy, data_directory)
    cluster.run("cluster", "start", "server0")

    wait_until_settled(cluster,
                       lambda replica: replica["server"] != "server0" or replica["replica_id"] not in old_ids)
    cluster.run("cluster", "kill", "server1")
    assert attach_and_read(cluster, "vol0") == b"n" * BLOCK_SIZE


def test_repair_yields_to_guest_on_another_host(start_cluster, start_load, tmp_path):
    cluster = start_cluster(hosts=2, server_bandwidth="100M")
    state_file = tmp_path / "load.state"
    load = start_load(cluster.create_attached_volumes(1, "50G", pair_with_server0(1)), rate=500,
                      state_file=state_file)
    load.wait_for_writes(500)
    load.stop().check()
    cluster.run("volume", "detach", "vol0")
    cluster.run("server", "background-limit", "--fraction", 0.01)
    cluster.run("volume", "move", "vol0", "--from", "server0")
    wait_until(lambda: cluster.get_volume("vol0")["state"] == "resyncing", "the repair runs")

    guest_host = {"host0": "host1", "host1": "host0"}[cluster.get_volume("vol0")["repair_host"]]
    volumes = {"vol0": cluster.attach_volume("vol0", guest_host)}
    cluster.run("server", "background-limit", "--reset")
    wait_until_settled(cluster)
    cluster.run("cluster", "kill", "server1")
    read_back(volumes, state_file)


def test_declaring_server_lost_releases_waiting_takeover(start_cluster):
    cluster = start_cluster(hosts=2)
    cluster.create_volume("vol0", servers=("server0", "server1"))
    with connect_nbd(cluster.attach_volume("vol0")) as client:
        client.pwrite(b"a" * BLOCK_SIZE, 0)
    with pytest.raises(CommandError, match="server0 is up"):
        cluster.run("server", "declare-lost", "server0", "--allow-data-loss")
    cluster.run("cluster", "kill", "host0", "server0")
    uri = cluster.attach_volume("vol0", "host1", takeover=True)
    with pytest.raises(CommandError, match="allow-data-loss"):
        cluster.run("server", "declare-lost", "server0")
    volume = cluster.get_volume("vol0")
    assert volume["state"] == "stalled" and "server0" in volume["wait_reason"]

    result = cluster.run_json("server", "declare-lost", "server0", "--allow-data-loss")
    assert (result["uncertain_volumes"], result["lost_volumes"]) == (["vol0"], [])
    with connect_nbd(uri) as client:
        assert client.pread(BLOCK_SIZE, 0) == b"a" * BLOCK_SIZE
    wait_until_settled(cluster, lambda replica: replica["server"] != "server0")
    cluster.run("server", "remove", "server0")
    cluster.run("host", "remove", "host0")
    assert list_check_codes(cluster) == set()


def test_declaration_without_risk_needs_no_flag_and_grants_nothing(start_cluster):
    cluster = start_cluster(hosts=2)
    for name in ("served", "detached"):
        cluster.create_volume(name, servers=("server0", "server1"))
    write_and_detach(cluster, "detached", b"d" * BLOCK_SIZE)
    with connect_nbd(cluster.attach_volume("served")) as client:
        client.pwrite(b"a" * BLOCK_SIZE, 0)
        cluster.run("cluster", "kill", "server0")
        assert not cluster.run_json("server", "declare-lost", "server0", "--dry-run")["applied"]
        result = cluster.run_json("server", "declare-lost", "server0")
        assert (result["applied"], result["uncertain_volumes"], result["lost_volumes"]) == (True, [], [])
        wait_until_settled(cluster, lambda replica: replica["server"] != "server0")
        assert client.pread(BLOCK_SIZE, 0) == b"a" * BLOCK_SIZE
    assert attach_and_read(cluster, "detached") == b"d" * BLOCK_SIZE
    cluster.run("cluster", "start", "server0")
    with pytest.raises(CommandError, match="no replica that was declared lost"):
        cluster.run("volume", "salvage", "served", "--new-name", "copy", "--from-lost-replica")


def test_lost_replica_that_returns_is_only_salvaged(start_cluster):
    cluster = start_cluster(hosts=2)
    cluster.create_volume("vol0", servers=("server0", "server1"))
    with connect_nbd(cluster.attach_volume("vol0")) as client:
        client.pwrite(b"a" * BLOCK_SIZE, 0)
    cluster.run("cluster", "kill", "host0", "server0")
    uri = cluster.attach_volume("vol0", "host1", takeover=True)
    cluster.run("server", "declare-lost", "server0", "--allow-data-loss")
    cluster.run("cluster", "start", "server0")
    with connect_nbd(uri) as client:
        client.pwrite(b"b" * BLOCK_SIZE, 0)
    wait_until_settled(cluster, lambda replica: replica["server"] != "server0")

    cluster.run("volume", "salvage", "vol0", "--new-name", "copy", "--from-lost-replica", "--allow-data-loss")
    assert attach_and_read(cluster, "copy", host="host1") == b"a" * BLOCK_SIZE
    with connect_nbd(uri) as client:
        assert client.pread(BLOCK_SIZE, 0) == b"b" * BLOCK_SIZE


def test_declaration_does_not_promote_a_half_resynced_replica(start_cluster):
    cluster = start_cluster(hosts=2)
    cluster.create_volume("vol0", servers=("server0", "server1"))
    controllers = [name for name, node in cluster.list_nodes().items() if node["role"] == "controller"]
    cluster.run("server", "background-limit", "--fraction", 0.01)
    with connect_nbd(cluster.attach_volume("vol0")) as client:
        client.pwrite(b"a" * BLOCK_SIZE, 0)
        cluster.run("fault", "freeze", "server1", "--duration", "3s")
        cluster.run("cluster", "kill", *controllers)  # etcd does not learn of the ejection.
        for index in range(64):
            client.pwrite(b"b" * (1 << 20), index << 20)
        host_log = next((cluster.directory / "host0").glob("*log"))
        wait_until(lambda: "resyncing" in host_log.read_text().lower(), "the resync has started")
    cluster.run("cluster", "kill", "host0", "server0")
    cluster.run("cluster", "start", *controllers)
    result = cluster.run_json("server", "declare-lost", "server0", "--allow-data-loss")
    assert (result["uncertain_volumes"], result["lost_volumes"]) == (["vol0"], [])
    takeover = cluster.run("volume", "attach", "vol0", "--host", "host1", "--takeover", check=False)
    assert "the old host is not fenced yet" in takeover.stderr
    expected_reason = "every in-sync replica was declared lost; the resync of server1 did not finish"
    wait_until(lambda: cluster.get_volume("vol0")["wait_reason"] == expected_reason, "server1 is refused")
    cluster.run("volume", "salvage", "vol0", "--new-name", "copy", "--allow-data-loss")


def test_declared_loss_of_a_disk_that_fails_only_reads_starts_the_rebuild(start_cluster):
    cluster = start_cluster(disks_per_server=1, set=["controller.failed_disk_rebuild_delay=5m"])
    cluster.create_volume("vol0", servers=("server0", "server1"))
    with connect_nbd(cluster.attach_volume("vol0")) as client:
        client.pwrite(b"a" * BLOCK_SIZE, 0)
    cluster.run("fault", "fail", "server0", "--ops", "reads")
    wait_until(lambda: "DISK_FAILED" in list_check_codes(cluster), "the disk has failed")
    cluster.run("server", "declare-lost", "server0")
    wait_until_settled(cluster, lambda replica: replica["server"] != "server0")


def test_salvage_copies_stale_replica_and_leaves_original(cluster):
    cluster.create_volume("vol0", servers=("server0", "server1"))
    write_and_detach(cluster, "vol0", b"o" * BLOCK_SIZE)
    salvage = ("volume", "salvage", "vol0", "--new-name", "copy")
    with pytest.raises(CommandError, match="not known to be stale"):
        cluster.run(*salvage, "--allow-data-loss")
    cluster.run("cluster", "kill", "server0")
    write_and_detach(cluster, "vol0", b"n" * BLOCK_SIZE)
    cluster.run("cluster", "kill", "server1")
    wait_until(lambda: cluster.run_json("status")["down_server_count"] == 2, "both servers are down")
    cluster.run("cluster", "start", "server0")
    wait_until(lambda: cluster.run_json("status")["up_disk_count"] == 4, "server0 is up")
    result = cluster.run_json("server", "declare-lost", "server1", "--allow-data-loss")
    assert result["lost_volumes"] == ["vol0"]
    with pytest.raises(CommandError, match="may lack any write"):
        cluster.run(*salvage)

    cluster.run(*salvage, "--allow-data-loss")
    cluster.wait_until_healthy(["copy"])
    assert list_replica_servers(cluster.get_volume("copy")) == ["server0", "server2"]
    assert cluster.get_volume("vol0")["state"] == "stalled"
    cluster.run("cluster", "start", "server1")
    wait_until_settled(cluster)
    cluster.run("cluster", "kill", "server0")
    assert attach_and_read(cluster, "copy") == b"o" * BLOCK_SIZE
    assert attach_and_read(cluster, "vol0") == b"n" * BLOCK_SIZE


def test_long_salvage_outlasts_admin_timeout_and_is_no_orphan(cluster):
    cluster.create_volume("vol0", servers=("server0", "server1"))
    write_and_detach(cluster, "vol0", b"o" * (18 << 20))
    cluster.run("cluster", "kill", "server0")
    write_and_detach(cluster, "vol0", b"n" * BLOCK_SIZE)
    cluster.run("cluster", "kill", "server1")
    wait_until(lambda: cluster.run_json("status")["down_server_count"] == 2, "both servers are down")
    cluster.run("cluster", "start", "server0")
    wait_until(lambda: cluster.run_json("status")["up_disk_count"] == 4, "server0 is up")
    cluster.run("fault", "limit", "server0", "--bandwidth", "1M")  # Reading and writing 18 MiB takes 36 s.
    with ThreadPoolExecutor() as executor:
        salvage = executor.submit(cluster.run, "volume", "salvage", "vol0", "--new-name", "copy",
                                  "--allow-data-loss")
        time.sleep(2)
        replica, = (replica for replica in cluster.get_volume("vol0")["replicas"]
                    if replica["server"] == "server0")
        # A new mount makes the controller look for orphans.
        cluster.run("fault", "remove", "server0", "--disk", (replica["disk"] + 1) % 4, "--duration", "1s")
        while not salvage.done():
            reply = cluster.run_json("server", "delete-orphans", "server0", "--allow-data-loss")
            assert reply["replicas"] == []
            time.sleep(1)
        salvage.result()
    cluster.run("fault", "clear", "server0")
    assert attach_and_read(cluster, "copy") == b"o" * BLOCK_SIZE
