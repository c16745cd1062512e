"""The runbook's steps for a stalled volume reach the best copy that is left."""

import pytest

from case_helpers import MIB, check_promise
from control_helpers import list_check_codes, wait_for_control_plane
from harness import connect_nbd, wait_until


def salvage_volume(cluster, lost_server, host="host0"):
    """Follows the runbook for vol0, and returns the URI of the salvaged volume."""
    cluster.run("server", "declare-lost", lost_server, "--allow-data-loss")
    cluster.run("volume", "detach", "vol0", "--force")
    result = cluster.run("volume", "salvage", "vol0", "--new-name", "copy", "--allow-data-loss", check=False)
    check_promise(result.returncode == 0, result.stderr)
    cluster.run("volume", "delete", "vol0", "--yes")
    return cluster.attach_volume("copy", host)


@pytest.mark.parametrize("servers", [["server0", "server1"], ["server1", "server0"]])
def test_salvage_copies_the_replica_that_was_last_in_sync(start_cluster, servers):
    cluster = start_cluster(disks_per_server=1, disk_size="256M")
    cluster.create_volume("vol0", "16M", servers)
    with connect_nbd(cluster.attach_volume("vol0")) as client:
        client.pwrite(b"a" * MIB, 0)
        cluster.run("cluster", "stop", "server1")
        client.pwrite(b"x" * 4096, 8 * MIB)
        cluster.run("volume", "move", "vol0", "--from", "server0", "--to", "server2")
        wait_until(lambda: cluster.get_replica_states("vol0")["server2"] == "in_sync", "server2 is in sync")
        client.pwrite(b"b" * MIB, 0)
        cluster.run("cluster", "stop", "server0")
        client.pwrite(b"y" * 4096, 8 * MIB)
    cluster.run("cluster", "kill", "server2")
    cluster.run("cluster", "start", "server0", "server1")
    with connect_nbd(salvage_volume(cluster, "server2")) as client:
        check_promise(client.pread(MIB, 0) == b"b" * MIB, "the salvage lacks a write that server0 has")


def test_salvage_copies_a_half_resynced_replica_that_etcd_has_as_in_sync(start_cluster):
    cluster = start_cluster(servers=3, hosts=2, disks_per_server=1, disk_size="256M", server_bandwidth="10M")
    cluster.create_volume("vol0", "64M", ["server0", "server1"])
    with connect_nbd(cluster.attach_volume("vol0")) as client:
        client.pwrite(b"o" * MIB, 0)
        cluster.run("cluster", "stop", "controller0")
        cluster.run("cluster", "kill", "server1")
        for index in range(1, 60):
            client.pwrite(b"n" * MIB, index * MIB)
    cluster.run("cluster", "start", "server1")
    wait_until(lambda: cluster.read_metrics("host0")["sidewinder_host_resync_copied_bytes_total"] > MIB,
               "the resync starts")
    cluster.run("cluster", "kill", "host0", "server0")
    cluster.run("cluster", "start", "controller0")
    wait_for_control_plane(lambda: "SERVER_DOWN" in list_check_codes(cluster), "server0 is down")
    cluster.run("volume", "attach", "vol0", "--host", "host1", "--takeover", check=False)
    with connect_nbd(salvage_volume(cluster, "server0", "host1")) as client:
        check_promise(client.pread(MIB, 0) == b"o" * MIB, "the salvaged volume has wrong data")


def test_salvage_copies_a_half_rebuilt_replica_if_no_other_is_left(start_cluster):
    cluster = start_cluster(servers=3, disks_per_server=1, disk_size="256M", server_bandwidth="15M")
    cluster.create_volume("vol0", "32M", ["server0", "server1"])
    with connect_nbd(cluster.attach_volume("vol0")) as client:
        for index in range(32):
            client.pwrite(b"d" * MIB, index * MIB)
    cluster.run("cluster", "kill", "server1")
    cluster.run("server", "declare-lost", "server1")
    wait_until(lambda: cluster.get_volume("vol0")["replicas"][-1]["resync_copied_bytes"] >= 20 * MIB,
               "most of the volume is copied")
    cluster.run("cluster", "kill", "server0")
    with connect_nbd(salvage_volume(cluster, "server0")) as client:
        intact_count = sum(client.pread(MIB, index * MIB) == b"d" * MIB for index in range(32))
    check_promise(intact_count >= 16, f"only {intact_count} MiB were salvaged")
