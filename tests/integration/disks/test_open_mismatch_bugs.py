"""Open bugs of a mismatch that a scrub has reported."""

import os
from contextlib import suppress

import nbd

from case_helpers import MIB, check_promise, get_released_executable, known_bug, upgrade_cluster
from harness import connect_nbd
from test_resync_damage import flip_sectors, start_written_volume


@known_bug("only the host's memory records that a mismatch was overwritten",
           "the acknowledged overwrite is unreadable")
def test_overwritten_mismatch_stays_readable_after_a_restart_of_the_host(start_cluster):
    old_data, new_data = os.urandom(MIB // 4), os.urandom(MIB // 4)
    cluster, uri = start_written_volume(start_cluster, old_data,
                                        executable=get_released_executable("4ed11a3"))
    flip_sectors(cluster, old_data, [1])
    upgrade_cluster(cluster)
    assert "replicas differ" in cluster.run("volume", "scrub", "vol0", check=False).stderr
    with connect_nbd(uri, timeout=30) as client:
        client.pwrite(new_data, 0)
    cluster.run("cluster", "stop", "host0")
    cluster.run("cluster", "start", "host0")
    with connect_nbd(uri, timeout=30) as client:
        assert client.pread(len(new_data), 0) == new_data
        cluster.run("cluster", "kill", "server0")
        client.pwrite(new_data, MIB)
        actual_data = None
        with suppress(nbd.Error):
            actual_data = client.pread(len(new_data), 0)
        check_promise(actual_data is not None, "the acknowledged overwrite is unreadable")
        assert actual_data == new_data
