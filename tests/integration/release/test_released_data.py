"""The disks, state files, etcd records and replica labels that each release has written open whole."""

import os

import pytest

from case_helpers import get_released_executable, upgrade_cluster
from restore_helpers import (check_content, create_written_volume, restore_etcd, retry_command,
                             wait_for_recovery, write_volume)


def describe_volumes(cluster):
    return {name: (volume["size_bytes"], sorted(replica["server"] for replica in volume["replicas"]))
            for name, volume in cluster.list_volumes().items()}


@pytest.mark.parametrize("commit", ["4ed11a3", "da9f91e", "bb4060c", "b5a58bc9"])
def test_volumes_of_a_release_survive_the_upgrade_and_the_loss_of_etcd(start_cluster, commit):
    cluster = start_cluster(executable=get_released_executable(commit), servers=3, disks_per_server=1)
    contents = {name: bytearray(os.urandom(1 << 20)) for name in ("attached", "detached")}
    for name, servers in zip(contents, (("server0", "server1"), ("server1", "server2"))):
        uri = create_written_volume(cluster, contents[name], servers, name)
        contents[name][4608:5120] = os.urandom(512)
        write_volume(uri, contents[name][4608:5120], offset=4608)
    cluster.run("volume", "resize", "attached", "--size", "96M")
    cluster.run("volume", "detach", "detached")
    expected_volumes = describe_volumes(cluster)

    upgrade_cluster(cluster)
    assert describe_volumes(cluster) == expected_volumes
    check_content(cluster, contents["attached"], "attached")

    restore_etcd(cluster, uses_snapshot=False)  # Only its replicas' labels describe the detached volume.
    retry_command(cluster, "controller", "confirm-servers")
    wait_for_recovery(cluster)
    assert describe_volumes(cluster) == expected_volumes
    for name, content in contents.items():
        check_content(cluster, content, name)
