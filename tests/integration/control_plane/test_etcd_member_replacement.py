"""The runbook's steps to replace an etcd member."""

import json
import shutil
import subprocess

from control_helpers import list_check_codes, list_events, run_etcdctl, wait_for_control_plane
from harness import wait_until


def repeat_etcdctl(cluster, *arguments):
    def try_command():
        try:
            run_etcdctl(cluster, *arguments)
        except subprocess.CalledProcessError:
            return False
        return True

    wait_until(try_command, f"etcdctl {' '.join(arguments)} succeeds", interval=0.5)


def test_replaced_member_carries_the_majority(start_cluster, start_load):
    cluster = start_cluster(servers=2, disks_per_server=1, etcd_members=3)
    load = start_load(cluster.create_attached_volumes(1, "1G"), rate=50, working_set="2M")
    members = json.loads(run_etcdctl(cluster, "member", "list", "--write-out", "json"))["members"]
    old_member = next(member for member in members if member["name"] == "etcd2")
    cluster.run("cluster", "kill", "etcd2")
    shutil.rmtree(cluster.directory / "etcd2/data/member")

    repeat_etcdctl(cluster, "member", "remove", f"{old_member['ID']:x}")
    repeat_etcdctl(cluster, "member", "add", "etcd2", "--peer-urls", old_member["peerURLs"][0])
    with (cluster.directory / "etcd2/etcd.toml").open("a") as config:
        config.write('\ninitial-cluster-state = "existing"\n')
    cluster.run("cluster", "start", "etcd2")
    wait_until(lambda: b"unstarted" not in run_etcdctl(cluster, "member", "list"), "etcd2 has started")
    repeat_etcdctl(cluster, "endpoint", "health", "--cluster")

    cluster.run("cluster", "kill", "etcd0")
    wait_for_control_plane(lambda: cluster.run("volume", "limit", "vol0", "--iops", 1000), "etcd commits")
    wait_for_control_plane(lambda: not list_check_codes(cluster), "no check fails")
    assert list_events(cluster, "etcd_restored") == []
    load.stop().check()
