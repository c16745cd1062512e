"""Several controllers and etcd members: failover, races and the stored format."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from control_helpers import list_events, run_etcdctl, wait_for_control_plane, wait_until_settled
from harness import CommandError, wait_until


def count_successes(cluster, commands):
    with ThreadPoolExecutor(len(commands)) as executor:
        return sum(executor.map(lambda command: cluster.run(*command, check=False).returncode == 0, commands))


def count_stored_replicas(cluster):
    return sum(disk["report"]["replica_count"]
               for server in cluster.list_servers().values() for disk in server["disks"])


def test_concurrent_commands_have_one_winner(start_cluster):
    cluster = start_cluster(servers=4, hosts=4, controllers=3)
    create = ("volume", "create", "vol0", "--size", "1G", "--servers", "server0,server1")
    assert count_successes(cluster, [create] * 8) == 1
    attaches = [("volume", "attach", "vol0", "--host", f"host{index % 4}") for index in range(8)]
    assert count_successes(cluster, attaches) == 1
    assert count_successes(cluster, [("volume", "move", "vol0", "--from", "server0")] * 8) == 1

    wait_until_settled(cluster)
    wait_until(lambda: count_stored_replicas(cluster) == 2, "the replicas of the failed commands are deleted")
    assert len(list_events(cluster, "volume_created")) == len(list_events(cluster, "volume_attached")) == 1


def test_paused_leader_is_replaced_and_resumes_harmlessly(start_cluster, start_load):
    cluster = start_cluster(controllers=2)
    load = start_load(cluster.create_attached_volumes(6), rate=100)
    old_leader = cluster.run_json("status")["leader"]
    cluster.run("server", "drain", "server0")
    cluster.run("cluster", "pause", old_leader)
    wait_for_control_plane(lambda: cluster.run_json("status")["leader"] != old_leader, "the leader changes")
    wait_until_settled(cluster, lambda replica: replica["server"] != "server0")

    cluster.run("cluster", "resume", old_leader)
    wait_for_control_plane(lambda: old_leader in cluster.run_json("status")["controllers"], "it registers")
    wait_until(lambda: count_stored_replicas(cluster) == 12, "only the replicas of the layouts remain")
    cluster.run("cluster", "kill", "server1")
    load.read_back()
    load.stop().check()


def test_commands_work_with_any_one_etcd_member_paused(start_cluster):
    cluster = start_cluster(etcd_members=3)
    cluster.create_volume("vol0", "1G")
    for index in range(3):
        size_bytes = (2 + index) << 30
        cluster.run("cluster", "pause", f"etcd{index}")
        wait_for_control_plane(lambda: cluster.run("volume", "resize", "vol0", "--size", size_bytes),
                               "a write succeeds")
        wait_for_control_plane(lambda: cluster.get_volume("vol0")["size_bytes"] == size_bytes,
                               "the cache follows another member")
        cluster.run("cluster", "resume", f"etcd{index}")
    assert list_events(cluster, "etcd_restored") == []


def test_unknown_format_version_is_refused_untouched(cluster):
    key, value = "/sidewinder/volumes/future", b"\x08\x02"  # format_version: 2
    run_etcdctl(cluster, "put", key, stdin=value)
    for command in (("create", "future", "--size", "1G"), ("delete", "future", "--yes"), ("list",)):
        with pytest.raises(CommandError, match="format_version=2"):
            cluster.run("volume", *command)
    assert run_etcdctl(cluster, "get", key, "--print-value-only") == value + b"\n"

    run_etcdctl(cluster, "del", key)
    assert cluster.list_volumes() == {}
