"""A volume heals if a restore of etcd loses a replica whose rejoin etcd had acknowledged."""

import os
import subprocess

from control_helpers import (list_check_codes, list_replica_servers, run_etcdctl,
                             wait_for_control_plane, wait_until_settled)
from harness import REPOSITORY_ROOT, connect_nbd, wait_until
from test_etcd_restore import restore_snapshot, take_snapshot

DATA_SIZE = 1 << 20


def count_stored_members(cluster):
    """Returns the size of the in-sync set of vol0 in etcd, which no command shows."""
    value = run_etcdctl(cluster, "get", "/sidewinder/volumes/vol0", "--print-value-only")[:-1]
    text = subprocess.run(["protoc", "--decode=sidewinder.pb.StoredValue", "proto/records.proto"],
                          cwd=REPOSITORY_ROOT, input=value, capture_output=True, check=True).stdout
    return text.count(b"in_sync_replica_ids:")


def wait_for_host_counter(cluster, name, min_value):
    metric = f"sidewinder_host_{name}_total"
    wait_until(lambda: cluster.read_metrics("host0")[metric] >= min_value, f"{metric} reaches {min_value}")


def acknowledge_rejoin_in_etcd_only(cluster):
    """Moves vol0 to server2 until etcd has the rejoin. Leaves the old servers paused without that record."""
    cluster.run("cluster", "partition", "host0", "server2")
    cluster.run("volume", "move", "vol0", "--from", "server0", "--to", "server2")
    cluster.run("cluster", "pause", "controller0")
    cluster.run("cluster", "heal")
    wait_for_host_counter(cluster, "resync_copied_bytes", DATA_SIZE)
    cluster.run("cluster", "pause", "server0", "server1")
    cluster.run("cluster", "resume", "controller0")
    wait_until(lambda: count_stored_members(cluster) == 3, "etcd holds the rejoin")


def test_replica_that_the_verification_missed_is_adopted(start_cluster):
    cluster = start_cluster(servers=3, enable_partitions=True)
    uri = cluster.create_attached_volumes(1, "50G", lambda index: ("server0", "server1"))["vol0"]
    data = os.urandom(DATA_SIZE)
    with connect_nbd(uri) as client:
        client.pwrite(data, 0)
    take_snapshot(cluster)
    acknowledge_rejoin_in_etcd_only(cluster)

    cluster.run("cluster", "pause", "host0", "server2")
    restarted_nodes = ["etcd0", "controller0", "server0", "server1"]
    cluster.run("cluster", "kill", *restarted_nodes)
    restore_snapshot(cluster)
    cluster.run("cluster", "start", *restarted_nodes)
    wait_for_control_plane(lambda: cluster.run("controller", "declare-restore"), "the restore is declared")
    # Otherwise the verification waits for server2, which the labels name.
    wait_for_control_plane(lambda: cluster.run("server", "declare-lost", "server2", "--allow-data-loss"),
                           "server2 is declared lost")
    wait_for_control_plane(lambda: "RESTORE_UNVERIFIED" not in list_check_codes(cluster), "vol0 is verified")
    assert list_replica_servers(cluster.get_volume("vol0")) == ["server0", "server1"]

    cluster.run("server", "allow", "server2")
    cluster.run("server", "drain", "server2", "--cancel")
    cluster.run("cluster", "pause", "controller0")
    cluster.run("cluster", "resume", "host0", "server2")
    wait_for_host_counter(cluster, "rejoins", 1)
    cluster.run("cluster", "resume", "controller0")

    wait_for_control_plane(lambda: "server2" in list_replica_servers(cluster.get_volume("vol0")),
                           "etcd has adopted the replica on server2")
    wait_until_settled(cluster)
    assert "RESTORE_UNVERIFIED" not in list_check_codes(cluster)
    cluster.run("volume", "detach", "vol0")
    with connect_nbd(cluster.attach_volume("vol0")) as client:
        assert client.pread(DATA_SIZE, 0) == data
