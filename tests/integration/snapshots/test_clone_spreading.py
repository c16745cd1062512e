"""Clones of one snapshot leave the disks of their source."""

import os
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

from control_helpers import wait_for_control_plane
from harness import CommandError, connect_nbd, wait_until
from restore_helpers import check_content, create_written_volume, restore_etcd, wait_for_recovery

MIB = 1 << 20
IMAGE_SIZE = 8 * MIB
CLONE_COUNT = 25  # The fewest that are spread.
COPY_PREFIX = "snapshot-copy."


def create_image(cluster):
    data = os.urandom(IMAGE_SIZE)
    create_written_volume(cluster, data, name="image")
    cluster.run("volume", "detach", "image")
    cluster.run("snapshot", "create", "base", "image", "--wait")
    return data


def create_clone(cluster, name, image_data, *options):
    """Returns its contents after a write, and a discard of inherited data."""
    cluster.run("volume", "create", name, "--from-snapshot", "image@base", *options)
    block = os.urandom(512)
    with connect_nbd(cluster.attach_volume(name)) as client:
        client.pwrite(block, 512)
        client.zero(MIB + 512, MIB)
    return image_data[:512] + block + image_data[1024:MIB] + bytes(MIB + 512) + image_data[2 * MIB + 512:]


def count_clone_replicas(cluster):
    return Counter(replica["server"] for name, volume in cluster.list_volumes().items() if name != "image"
                   for replica in volume["replicas"])


def list_copy_volumes(cluster):
    return cluster.run_json("volume", "list", "--prefix", COPY_PREFIX)


def check_clones(cluster, contents):
    for name, data in contents.items():
        check_content(cluster, data, name)
    with ThreadPoolExecutor(8) as executor:
        reports = executor.map(partial(cluster.run_json, "volume", "scrub"), contents)
    assert {report["mismatch_bytes"] for report in reports} == {0}


def test_clones_spread_and_each_disk_gets_the_image_once(start_cluster):
    cluster = start_cluster(servers=6, disks_per_server=1)
    image_data = create_image(cluster)
    contents = {f"vm{index}": create_clone(cluster, f"vm{index}", image_data) for index in range(CLONE_COUNT)}
    mean_count = 2 * CLONE_COUNT / 6
    wait_for_control_plane(lambda: max(count_clone_replicas(cluster).values()) <= 1.5 * mean_count
                           and not cluster.run_json("status")["moves"], "the clones are spread")
    # Four copies are read and written. Each of about 25 moves would read the image twice to compare it.
    assert sum(server["resync_bytes_total"] for server in cluster.list_servers().values()) < 20 * IMAGE_SIZE
    check_clones(cluster, contents)
    wait_until(lambda: cluster.run_json("status")["snapshot_bytes"] == 6 * IMAGE_SIZE,
               "each disk reports the image once")
    status = cluster.run_json("status")
    assert (status["volume_count"], status["snapshot_count"]) == (CLONE_COUNT + 1, 1)
    assert len(cluster.run_json("snapshot", "list")) == 1

    copy_name = list_copy_volumes(cluster)[0]["name"]
    for arguments in (("volume", "attach", copy_name, "--host", "host0"),
                      ("volume", "create", copy_name + "0", "--size", "1G"),
                      ("snapshot", "create", "first", copy_name)):
        with pytest.raises(CommandError, match="is reserved"):
            cluster.run(*arguments)

    restore_etcd(cluster, uses_snapshot=False)
    wait_for_recovery(cluster)
    cluster.run("cluster", "stop", "server0", "server1")  # Only copy volumes have the snapshot now.
    wait_for_control_plane(lambda: cluster.run_json("status")["down_server_count"] == 2, "both are down")
    contents["late"] = create_clone(cluster, "late", image_data)
    cluster.run("cluster", "start", "server0", "server1")
    cluster.run("volume", "delete", "image", "--yes", "--delete-snapshots")
    wait_for_control_plane(lambda: not list_copy_volumes(cluster), "the copy volumes are deleted")
    cluster.wait_until_healthy()
    check_clones(cluster, contents)


def test_clone_passes_the_overcommit_limit_only_until_it_has_moved(start_cluster):
    cluster = start_cluster(servers=4, disks_per_server=1, disk_size="2G",
                            set=["controller.overcommit_ratio=2"])
    image_data = create_image(cluster)
    size = ("--size", "1G")  # A disk takes three.
    cluster.run("server", "pause-moves")
    contents = {f"vm{index}": create_clone(cluster, f"vm{index}", image_data, *size) for index in range(3)}
    with pytest.raises(CommandError, match="within overcommit_ratio=2"):
        create_clone(cluster, "vm3", image_data, *size)
    cluster.run("server", "resume-moves")
    wait_until(lambda: not cluster.run_json("status")["automatic_moves_paused"], "the moves are resumed")
    contents["vm3"] = create_clone(cluster, "vm3", image_data, *size)
    wait_for_control_plane(lambda: max(count_clone_replicas(cluster).values()) == 3
                           and not cluster.run_json("status")["moves"], "no disk is beyond the limit")
    check_clones(cluster, contents)
    with pytest.raises(CommandError, match="within overcommit_ratio=2"):
        create_clone(cluster, "large", image_data, "--size", "3G")
