"""A restore of etcd keeps a resize of which any node knows."""

from case_helpers import MIB, check_promise, known_bug
from control_helpers import wait_for_control_plane
from restore_helpers import (NEW_DATA, OLD_DATA, create_written_volume, restore_etcd, retry_command,
                             save_snapshot, wait_for_recovery, write_volume)


@known_bug("a restore does not always adopt the size that the host knows", "vol0 has shrunk to 64 MiB",
           is_race=True)
def test_restore_keeps_a_resize_of_which_only_the_host_knows(start_cluster):
    def is_ejected():
        return any(replica["server"] == "server1" and replica["state"] != "in_sync"
                   for replica in cluster.get_volume("vol0")["replicas"])

    cluster = start_cluster(servers=3)
    uri = create_written_volume(cluster, OLD_DATA)
    save_snapshot(cluster)
    cluster.run("cluster", "stop", "server1")
    write_volume(uri, NEW_DATA)
    wait_for_control_plane(is_ejected, "server1 is ejected")
    cluster.run("volume", "resize", "vol0", "--size", "96M")
    cluster.run("cluster", "kill", "server0")
    restore_etcd(cluster)
    cluster.run("cluster", "start", "server1")
    retry_command(cluster, "server", "declare-lost", "server0", "--allow-data-loss")
    wait_for_recovery(cluster)
    size_mib = cluster.get_volume("vol0")["size_bytes"] // MIB
    check_promise(size_mib == 96, f"vol0 has shrunk to {size_mib} MiB")
