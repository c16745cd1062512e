"""A replica that no host has filled stays stale across a restore of etcd."""

from case_helpers import check_promise
from harness import wait_until
from restore_helpers import OLD_DATA, create_written_volume, wait_for_recovery


def test_unfilled_replica_of_a_clone_stays_stale(start_cluster):
    cluster = start_cluster(disks_per_server=1)
    create_written_volume(cluster, OLD_DATA)
    cluster.run("volume", "create", "clone", "--from-volume", "vol0")
    cluster.run("volume", "detach", "vol0")
    cluster.run("cluster", "stop", "host0")
    wait_until(lambda: cluster.run_json("status")["up_host_count"] == 0, "host0 is down")
    cluster.run("volume", "replicas", "clone", 3)
    cluster.run("controller", "declare-restore")
    wait_for_recovery(cluster)
    check_promise(cluster.get_replica_states("clone")["server2"] != "in_sync",
                  "the empty replica on server2 is in_sync")
