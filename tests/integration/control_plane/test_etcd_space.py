"""etcd's quota, and the compaction of its history."""

import json
import subprocess
import time

import pytest

from control_helpers import list_check_codes, run_etcdctl, wait_for_control_plane
from harness import wait_until
from operations.test_status import get_health_response

MIB = 1 << 20


def get_etcd_status(cluster):
    return json.loads(run_etcdctl(cluster, "endpoint", "status", "--write-out", "json"))[0]["Status"]


def compact_history(cluster):
    run_etcdctl(cluster, "compact", "--physical", str(get_etcd_status(cluster)["header"]["revision"]))


def test_full_etcd_is_reported_until_the_runbook_clears_it(start_cluster):
    cluster = start_cluster(set=[f"etcd.quota-backend-bytes={4 * MIB}"])
    with pytest.raises(subprocess.CalledProcessError):
        for _ in range(100):
            run_etcdctl(cluster, "put", "filler", stdin=b"x" * MIB)
    cluster.run("cluster", "kill", "server0")
    wait_until(lambda: list_check_codes(cluster) == {"ETCD_FULL", "SERVER_DOWN"})
    assert get_health_response(cluster, "controller0") == (503, "etcd is over its quota and refuses writes\n")
    metrics = cluster.read_metrics("controller0")
    assert (metrics["sidewinder_cluster_health"], metrics["sidewinder_cluster_server_up"]) == (2, 2)

    # etcd copies this value with each write to its page, which would soon exceed the small quota again.
    run_etcdctl(cluster, "del", "filler")
    compact_history(cluster)
    run_etcdctl(cluster, "defrag")
    run_etcdctl(cluster, "alarm", "disarm")
    cluster.run("cluster", "up")
    wait_until(lambda: not list_check_codes(cluster))


def test_history_stays_bounded_under_churn(start_cluster):
    cluster = start_cluster(set=[f"etcd.quota-backend-bytes={80 * MIB}"])
    for _ in range(120):
        run_etcdctl(cluster, "put", "filler", stdin=b"x" * MIB)
    assert get_etcd_status(cluster)["dbSize"] < 80 * MIB
    assert not list_check_codes(cluster)


def test_watch_sees_a_delete_at_the_compaction_revision(cluster):
    cluster.create_volume("vol0")
    cluster.run("cluster", "kill", "server0", "server1", "server2")
    wait_until(lambda: cluster.run_json("status")["down_server_count"] == 3)
    time.sleep(1)  # The controller stores its last events, so the delete is the first revision that it lacks.
    cluster.run("cluster", "pause", "controller0")
    cluster.run("cluster", "kill", "etcd0")
    cluster.run("cluster", "start", "etcd0")
    run_etcdctl(cluster, "--command-timeout", "60s", "del", "/sidewinder/volumes/vol0")
    compact_history(cluster)
    run_etcdctl(cluster, "put", "filler", "x")
    cluster.run("cluster", "resume", "controller0")
    wait_for_control_plane(lambda: cluster.run_json("status")["refreshed"], "the cache is current")
    assert cluster.list_volumes() == {}
