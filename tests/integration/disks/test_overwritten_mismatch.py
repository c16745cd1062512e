"""A mismatch that a guest has overwritten since the scrub that reported it."""

import os
from contextlib import suppress

import nbd
import pytest

from case_helpers import MIB, check_promise, get_released_executable, known_bug, upgrade_cluster
from harness import connect_nbd, wait_until
from test_resync_damage import flip_sectors, start_written_volume


NEW_DATA = os.urandom(MIB // 4)


@pytest.fixture
def volume(start_cluster):
    old_data = os.urandom(MIB // 4)
    cluster, uri = start_written_volume(start_cluster, old_data,
                                        executable=get_released_executable("4ed11a3"))
    flip_sectors(cluster, old_data, [1])
    upgrade_cluster(cluster)
    assert "replicas differ" in cluster.run("volume", "scrub", "vol0", check=False).stderr
    with connect_nbd(uri, timeout=30) as client:
        client.pwrite(NEW_DATA, 0)
    return cluster, uri


def check_overwrite_on_server1(cluster, uri):
    cluster.run("cluster", "kill", "server0")
    with connect_nbd(uri, timeout=30) as client:
        client.pwrite(NEW_DATA, MIB)
        actual_data = None
        with suppress(nbd.Error):
            actual_data = client.pread(len(NEW_DATA), 0)
        check_promise(actual_data is not None, "the acknowledged overwrite is unreadable")
        assert actual_data == NEW_DATA


def test_overwritten_mismatch_stays_readable_after_a_restart_of_the_host(volume):
    cluster, uri = volume
    cluster.run("cluster", "stop", "host0")
    cluster.run("cluster", "start", "host0")
    with connect_nbd(uri, timeout=30) as client:
        assert client.pread(len(NEW_DATA), 0) == NEW_DATA
    check_overwrite_on_server1(cluster, uri)


def test_attach_finds_an_overwritten_mismatch_without_a_read(volume):
    cluster, _ = volume
    cluster.run("volume", "detach", "vol0")
    cluster.run("cluster", "stop", "host0")
    cluster.run("cluster", "start", "host0")
    uri = cluster.attach_volume("vol0")
    wait_until(lambda: cluster.read_metrics("host0").get("sidewinder_host_compared_bytes_total"),
               "the mismatch is compared")
    check_overwrite_on_server1(cluster, uri)


@known_bug("only the host's memory records that a mismatch was overwritten",
           "the acknowledged overwrite is unreadable")
def test_overwritten_mismatch_stays_readable_after_a_restart_without_the_peer(volume):
    cluster, uri = volume
    cluster.run("cluster", "kill", "host0", "server0")
    cluster.run("cluster", "start", "host0")
    check_overwrite_on_server1(cluster, uri)
