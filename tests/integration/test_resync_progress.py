"""Resync converges under any write load, and keeps its progress when a node is interrupted."""

import os

import pytest

from harness import connect_nbd, wait_until

MIB = 1 << 20


def get_resync_bytes(cluster):
    return cluster.list_servers()["server0"]["resync_bytes_total"]


def test_converges_when_guests_write_faster_than_the_limit(start_cluster, start_load):
    cluster = start_cluster(servers=2, server_bandwidth="5M")
    volumes = cluster.create_attached_volumes(2)
    # 4 MiB/s of writes, against 1 MiB/s for resync.
    load = start_load(volumes, rate=256, write_fraction=1, request_size="16K", working_set="2M")
    cluster.run("fault", "freeze", "server0")
    cluster.wait_until_ejected(volumes, "server0")
    load.wait_for_writes(500)
    cluster.run("fault", "clear", "server0")
    cluster.wait_until_healthy()
    cluster.run("cluster", "kill", "server1")
    load.read_back()
    load.stop().check()


@pytest.mark.parametrize("node", ["server0", "server1", "host0"])
def test_interrupted_resync_does_not_copy_blocks_again(start_cluster, node):
    cluster = start_cluster(servers=2, server_bandwidth="30M")
    uri = cluster.create_attached_volumes(1)["vol0"]
    data = os.urandom(32 * MIB)
    cluster.run("cluster", "kill", "server0")
    with connect_nbd(uri) as handle:
        handle.pwrite(data, 0)
    cluster.run("cluster", "start", "server0")

    wait_until(lambda: get_resync_bytes(cluster) >= 12 * MIB, "12 MiB are copied")
    cluster.run("cluster", "kill", node)
    # The host's counter restarts with the host.
    copied_bytes = get_resync_bytes(cluster) if node == "host0" else 0
    cluster.run("cluster", "start", node)
    cluster.wait_until_healthy()

    copied_bytes += cluster.sum_metrics("host")["sidewinder_host_resync_copied_bytes_total"]
    assert len(data) - 2 * MIB <= copied_bytes <= len(data) + 4 * MIB
    cluster.run("cluster", "kill", "server1")
    with connect_nbd(uri) as handle:
        assert handle.pread(len(data), 0) == data
