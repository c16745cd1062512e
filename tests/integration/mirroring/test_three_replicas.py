"""Volumes with three replicas, on real processes."""

import pytest

from case_helpers import get_released_executable
from control_helpers import list_check_codes, list_events, list_replica_servers, wait_for_control_plane
from harness import SIDEWINDER_EXECUTABLE, CommandError, wait_until


def list_in_sync_servers(cluster, name):
    return sorted(server for server, state in cluster.get_replica_states(name).items() if state == "in_sync")


def test_count_changes_under_load_and_two_servers_fail(start_cluster, start_load):
    cluster = start_cluster(servers=4, disks_per_server=1, set=["controller.rebuild_delay=2s"])
    cluster.run("volume", "create", "vol0", "--size", "1G", "--replicas", 3)
    load = start_load({"vol0": cluster.attach_volume("vol0")}, rate=100, working_set="2M")
    load.wait_for_writes(50)
    for replica_count in (2, 3):
        volume = cluster.run_json("volume", "replicas", "vol0", replica_count, "--wait")
        assert volume["replica_count"] == replica_count
        assert [replica["state"] for replica in volume["replicas"]] == ["in_sync"] * replica_count
        assert volume["ejection_count"] == 0
    assert len(list_events(cluster, "replica_count_set")) == 2
    assert cluster.run_json("volume", "scrub", "vol0")["mismatch_bytes"] == 0

    first, second, third = list_in_sync_servers(cluster, "vol0")
    cluster.run("server", "ok-to-stop", first, second)
    cluster.run("cluster", "kill", first)
    wait_until(lambda: first not in cluster.get_replica_states("vol0"), "the replica is replaced")
    assert len(list_in_sync_servers(cluster, "vol0")) == 3
    cluster.run("fault", "freeze", second)
    wait_until(lambda: "THIRD_COPY_MISSING" in list_check_codes(cluster), "the missing copy is reported")
    cluster.run("fault", "freeze", third)
    wait_until(lambda: "VOLUME_DEGRADED" in list_check_codes(cluster), "the last copy is reported")
    load.read_back()
    load.stop().check()


def test_invalid_counts_change_nothing(start_cluster):
    cluster = start_cluster(disks_per_server=1,
                            set=["server0.failure_domain=rack", "server1.failure_domain=rack"])
    cluster.create_volume("vol0", "1G", ("server0", "server2"))
    create = ("volume", "create", "refused", "--size", "1G")
    for arguments, cause in (((*create, "--replicas", 1), "--replicas"),
                             ((*create, "--replicas", 3), "has no server in a third failure domain"),
                             ((*create, "--replicas", 3, "--servers", "server0,server2"), "replica_count=3"),
                             ((*create, "--servers", "server0,server2,server2"), "different servers"),
                             ((*create, "--servers", "server0,server2,server1"), "same failure domain"),
                             (("volume", "replicas", "vol0", 4), "COUNT"),
                             (("volume", "replicas", "vol0", 3), "third failure domain"),
                             (("volume", "replicas", "absent", 3), "does not exist")):
        with pytest.raises(CommandError, match=f"returned .*{cause}"):
            cluster.run(*arguments)
    assert [(volume["replica_count"], list_replica_servers(volume))
            for volume in cluster.list_volumes().values()] == [(2, ["server0", "server2"])]


def test_controllers_and_hosts_of_an_earlier_release_refuse_three_replicas(start_cluster, start_load):
    cluster = start_cluster(disks_per_server=1, hosts=2, controllers=2,
                            executable=get_released_executable("bb4060c"))
    load = start_load(cluster.create_attached_volumes(1, "1G"), rate=50, working_set="2M")
    cluster.executable = SIDEWINDER_EXECUTABLE

    def upgrade_node(name):
        cluster.run("cluster", "stop", name)
        cluster.run("cluster", "start", name)

    def raise_count():
        return cluster.run("volume", "replicas", "vol0", 3, check=False)

    def wait_for_refusal(node):
        wait_until(lambda: f"{node} runs a release before 3.0.0" in raise_count().stderr, f"{node} is named")
        assert len(cluster.get_volume("vol0")["replicas"]) == 2

    assert "the controller runs an earlier release" in raise_count().stderr
    upgrade_node("controller0")
    wait_for_refusal("controller1")
    upgrade_node("controller1")
    wait_for_refusal("host0")
    upgrade_node("host0")
    wait_until(lambda: raise_count().returncode == 0, "the count is raised")
    wait_for_control_plane(lambda: len(list_in_sync_servers(cluster, "vol0")) == 3, "three are in sync")
    with pytest.raises(CommandError, match="host1 runs a release before 3.0.0"):
        cluster.run("volume", "attach", "vol0", "--host", "host1", "--takeover")
    assert cluster.get_volume("vol0")["host"] == "host0"
    load.read_back()
    load.stop().check(max_latency_ms=None)
