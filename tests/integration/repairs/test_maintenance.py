"""Planned work on a running cluster: moves, drains, restarts, scrubs and capacity."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from control_helpers import list_check_codes, list_events, list_replica_servers
from harness import CommandError, connect_nbd, wait_until


def wait_with_two_copies(cluster, condition, description):
    """Waits until `condition(volumes)`, and fails if any volume has under two in-sync replicas meanwhile."""
    def check_volumes():
        volumes = cluster.list_volumes().values()
        for volume in volumes:
            assert sum(replica["state"] == "in_sync" for replica in volume["replicas"]) >= 2, volume
            assert volume["ejection_count"] == 0, volume
        return condition(volumes)

    wait_until(check_volumes, description, 120)


def test_drain_keeps_two_copies_under_load(start_cluster, start_load):
    cluster = start_cluster(servers=4)
    load = start_load(cluster.create_attached_volumes(8, "50G"), rate=200)
    cluster.create_volume("detached", servers=("server0", "server1"))
    load.wait_for_writes(200)
    cluster.run("server", "drain", "server0")
    cluster.run("server", "drain", "server1", "--disk", 1)
    drained_disks = {("server0", 0), ("server0", 1), ("server1", 1)}

    def is_drained(volumes):
        return not any((replica["server"], replica["disk"]) in drained_disks
                       for volume in volumes for replica in volume["replicas"])

    wait_with_two_copies(cluster, is_drained, "the drains end")
    with pytest.raises(CommandError, match="server0 is draining"):
        cluster.create_volume("refused", servers=("server0", "server2"))
    with pytest.raises(CommandError, match="holds .* volumes"):
        cluster.run("server", "remove", "server2")
    cluster.run("cluster", "stop", "server0")
    cluster.run("server", "remove", "server0")
    assert "server0" not in cluster.list_servers()
    cluster.run("cluster", "kill", "server2")
    load.read_back()
    load.stop().check()


def test_rebalance_fills_added_server(start_cluster, start_load):
    cluster = start_cluster(servers=2, disks_per_server=1)
    load = start_load(cluster.create_attached_volumes(6, "50G"), rate=200)
    cluster.run("cluster", "add-node", "server")
    assert len(cluster.run_json("server", "rebalance", "--dry-run")["moves"]) == 4
    assert list_events(cluster, "replica_move_started") == []

    cluster.run("server", "rebalance")
    assert cluster.run_json("server", "rebalance")["moves"] == []
    wait_with_two_copies(cluster, lambda volumes: all(len(volume["replicas"]) == 2 for volume in volumes),
                         "the moves end")
    assert [server["replica_count"] for server in cluster.list_servers().values()] == [4, 4, 4]
    load.read_back()
    load.stop().check()


def test_ok_to_stop_names_volumes_with_last_replica(cluster):
    def list_blocking_volumes(*servers):
        result = cluster.run("server", "ok-to-stop", *servers, "--json", check=False)
        blocking_volumes = json.loads(result.stdout)["blocking_volumes"]
        assert bool(result.returncode) == bool(blocking_volumes)
        return blocking_volumes

    cluster.create_attached_volumes(2, "50G", lambda index: (f"server{index}", f"server{index + 1}"))
    assert list_blocking_volumes("server1") == []
    assert list_blocking_volumes("server1", "server2") == ["vol1"]
    cluster.run("cluster", "kill", "server0")
    assert list_blocking_volumes("server1") == ["vol0"]
    assert list_blocking_volumes("server2") == []


def test_rolling_restart_causes_no_error_and_no_rebuild(start_cluster, start_load):
    cluster = start_cluster(hosts=2, controllers=2, etcd_members=3)
    load = start_load(cluster.create_attached_volumes(6), rate=200)
    for name, node in cluster.list_nodes().items():
        if node["role"] == "server":
            cluster.run("server", "ok-to-stop", name, "--wait")
        cluster.run("cluster", "stop", name)
        cluster.run("cluster", "start", name)
        load.wait_for_writes(50)
    cluster.wait_until_healthy()
    assert list_events(cluster, "replica_move_started") == []
    assert list_events(cluster, "replica_rolled_back") == []
    assert list_events(cluster, "etcd_restored") == []
    load.read_back()
    load.stop().check()


def test_schedule_scrubs_attached_and_detached_volumes(start_cluster, start_load):
    cluster = start_cluster(set=["controller.scrub_interval=2s"])
    volumes = cluster.create_attached_volumes(2)
    with connect_nbd(volumes.pop("vol1")) as client:
        client.pwrite(b"s" * 65536, 0)
    cluster.run("volume", "detach", "vol1")
    load = start_load(volumes, rate=200)

    def is_scrubbed(volume):
        return volume["last_scrub"] and volume["last_scrub"]["compared_bytes"] > 0

    wait_until(lambda: all(map(is_scrubbed, cluster.list_volumes().values())), "both volumes are scrubbed")
    for event in list_events(cluster, "volume_scrubbed"):
        assert event["detail"].endswith("mismatch_bytes=0")
    load.stop().check()


def test_concurrent_creations_may_fill_overcommit_limit(start_cluster):
    cluster = start_cluster(servers=2, disks_per_server=1, disk_size="100G",
                            set=["controller.overcommit_ratio=2"])
    names = [f"vol{index}" for index in range(8)]  # Counting any one of them twice exceeds the limit.
    with ThreadPoolExecutor(len(names)) as executor:
        for _ in range(50):
            list(executor.map(lambda name: cluster.create_volume(name, "24G"), names))
            list(executor.map(lambda name: cluster.run("volume", "delete", name, "--yes"), names))
    assert len(list_events(cluster, "volume_created")) == 50 * len(names)


def test_overcommit_limit_warns_and_then_refuses(start_cluster):
    cluster = start_cluster(servers=2, disks_per_server=1, disk_size="100G",
                            set=["controller.overcommit_ratio=2"])
    cluster.create_volume("first", "100G")
    assert list_check_codes(cluster) == set()
    cluster.create_volume("second", "80G")
    assert list_check_codes(cluster) == {"OVERCOMMIT_HIGH"}
    with pytest.raises(CommandError, match="overcommit_ratio=2"):
        cluster.create_volume("third", "30G")
    with pytest.raises(CommandError, match="overcommit_ratio=2"):
        cluster.run("volume", "resize", "second", "--size", "110G")
    assert cluster.get_volume("second")["size_bytes"] == 80 << 30

    cluster.run("volume", "delete", "first", "--yes")
    cluster.create_volume("third", "30G")


def test_space_is_reclaimed_from_server_that_was_down(start_cluster):
    cluster = start_cluster(servers=2, disks_per_server=1)
    with connect_nbd(cluster.create_attached_volumes(1)["vol0"]) as client:
        client.pwrite(b"x" * (8 << 20), 0)
    cluster.run("volume", "detach", "vol0")
    assert cluster.list_servers()["server0"]["allocated_bytes"] >= 8 << 20
    cluster.run("cluster", "kill", "server0")
    cluster.run("volume", "delete", "vol0", "--yes")
    cluster.run("cluster", "down")
    cluster.run("cluster", "up")
    wait_until(lambda: not any(server["allocated_bytes"] for server in cluster.list_servers().values()),
               "both servers have freed the space")


def test_replicas_are_in_different_failure_domains(start_cluster):
    cluster = start_cluster(set=["server0.failure_domain=rack1", "server1.failure_domain=rack1"])
    for index in range(6):
        cluster.create_volume(f"vol{index}")
    assert all("server2" in list_replica_servers(volume) for volume in cluster.list_volumes().values())
    with pytest.raises(CommandError, match="same failure domain"):
        cluster.create_volume("refused", servers=("server0", "server1"))
    with pytest.raises(CommandError, match="second failure domain"):
        cluster.run("volume", "move", "vol0", "--from", "server2")
