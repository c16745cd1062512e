"""A flipped bit in data of disk format 1, which has no checksums. Only the peer can expose it."""

import json
import os
import shutil
import time
from contextlib import suppress

import nbd
import pytest

from case_helpers import (KIB, MIB, add_run_directory, check_promise, get_released_executable, known_bug,
                          upgrade_cluster, wait_for_promise, wait_for_request)
from harness import SIDEWINDER_EXECUTABLE, connect_nbd, wait_until
from test_resync_damage import flip_sectors, start_written_volume

DATA = os.urandom(256 * KIB)
SCATTERED_WRITE_COUNT = 33000


@pytest.fixture
def volume(start_cluster):
    """Sector 1 differs on server0."""
    cluster, uri = start_written_volume(start_cluster, DATA, executable=get_released_executable("4ed11a3"))
    flip_sectors(cluster, DATA, [1])
    upgrade_cluster(cluster)
    return cluster, uri


def check_damage_is_not_returned(client, read_count):
    for _ in range(read_count):
        with suppress(nbd.Error):  # Nothing tells which replica is right.
            check_promise(client.pread(512, 512) == DATA[512:1024], "a read returned corrupt data")


def check_intact_copy_remains(cluster, uri):
    with connect_nbd(uri, timeout=30) as client:
        check_damage_is_not_returned(client, read_count=10)
        time.sleep(1)
        check_promise("replicas differ" in cluster.run("volume", "scrub", "vol0", check=False).stderr,
                      "the reconciliation chose a version")
        cluster.run("volume", "scrub", "vol0", "--keep", "server1")
        assert client.pread(len(DATA), 0) == DATA


def wait_for_copy_event(cluster):
    wait_for_promise(lambda: "unverified_data_copied" in cluster.run("events").stdout, "the event", 20)


def test_reported_mismatch_fails_reads_of_one_replica_until_it_is_overwritten(volume):
    cluster, uri = volume
    assert "replicas differ" in cluster.run("volume", "scrub", "vol0", check=False).stderr
    cluster.run("cluster", "stop", "server1")
    with connect_nbd(uri, timeout=30) as client:
        client.pwrite(DATA, MIB)
        check_damage_is_not_returned(client, read_count=1)
        client.pwrite(DATA[512:1024], 512)
        assert client.pread(512, 512) == DATA[512:1024]


def test_rebuild_does_not_resolve_a_reported_mismatch(start_cluster):
    cluster, uri = start_written_volume(start_cluster, DATA, servers=3,
                                        executable=get_released_executable("4ed11a3"))
    flip_sectors(cluster, DATA, [1])
    upgrade_cluster(cluster)
    assert "replicas differ" in cluster.run("volume", "scrub", "vol0", check=False).stderr
    cluster.run("cluster", "kill", "server1")
    with connect_nbd(uri, timeout=30) as client:
        client.pwrite(DATA, MIB)
        wait_until(lambda: cluster.run("server", "declare-lost", "server1", "--allow-data-loss",
                                       check=False).returncode == 0)
        wait_until(lambda: cluster.get_replica_states("vol0").get("server2") == "in_sync")
        check_damage_is_not_returned(client, read_count=1)
        check_promise("replicas differ" in cluster.run("volume", "scrub", "vol0", check=False).stderr,
                      "the scrub cleared the mismatch")
        check_damage_is_not_returned(client, read_count=1)
        cluster.run("volume", "scrub", "vol0", "--keep", "server0")
        assert client.pread(512, 0) == DATA[:512]


@known_bug("the layout lists only 64 ranges of a mismatch", "a read returned corrupt data")
def test_unlisted_range_of_a_reported_mismatch_is_not_served(start_cluster):
    data = os.urandom(3 * 256 * KIB)
    cluster, uri = start_written_volume(start_cluster, data, executable=get_released_executable("4ed11a3"))
    flip_sectors(cluster, data, range(1, 512, 16))  # 96 ranges.
    upgrade_cluster(cluster)
    assert "replicas differ" in cluster.run("volume", "scrub", "vol0", check=False).stderr
    cluster.run("cluster", "stop", "server1")
    offset = len(data) - 15 * 512
    with connect_nbd(uri, timeout=30) as client, suppress(nbd.Error):
        check_promise(client.pread(512, offset) == data[offset:][:512], "a read returned corrupt data")


def test_slow_peer_exposes_damage(volume):
    cluster, uri = volume
    cluster.run("fault", "slow", "server1", "--median", "500ms", "--p99", "500ms")
    with connect_nbd(uri, timeout=30) as client:
        check_damage_is_not_returned(client, read_count=3)


@pytest.mark.parametrize("servers", [(), ("server0", "server1")], ids=["host", "all"])
def test_host_restart_does_not_resolve_a_mismatch(volume, servers):
    cluster, uri = volume
    assert "replicas differ" in cluster.run("volume", "scrub", "vol0", check=False).stderr
    with connect_nbd(uri, timeout=30) as client:
        client.pwrite(DATA[:512], 0)
        cluster.run("cluster", "kill", "host0", *servers)
    cluster.run("cluster", "start", *servers, "host0")
    check_intact_copy_remains(cluster, uri)


@pytest.mark.parametrize("server_fault", ["kill", "stop"])
def test_restart_of_all_nodes_keeps_the_intact_copy_beside_a_write(volume, server_fault):
    cluster, uri = volume
    with connect_nbd(uri, timeout=30) as client:
        client.pwrite(DATA[:512], 0)
        cluster.run("cluster", "kill", "host0")
    cluster.run("cluster", server_fault, "server0", "server1")
    cluster.run("cluster", "start", "server0", "server1", "host0")
    check_intact_copy_remains(cluster, uri)


def test_resync_keeps_the_intact_copy_beside_a_write(volume):
    cluster, uri = volume
    cluster.run("cluster", "kill", "server1")
    with connect_nbd(uri, timeout=30) as client:
        client.pwrite(DATA[:512], 0)
    cluster.wait_until_ejected(["vol0"], "server1")
    cluster.run("cluster", "start", "server1")
    wait_until(lambda: cluster.get_replica_states("vol0")["server1"] == "in_sync")
    check_intact_copy_remains(cluster, uri)


def test_coarse_intent_keeps_the_intact_copy_beside_a_write(volume):
    cluster, uri = volume
    cluster.run("volume", "resize", "vol0", "--size", "192M")
    with connect_nbd(uri, timeout=30) as client:
        client.trim(160 * MIB, 32 * MIB)  # Too long for a bitmap of sectors.
        client.pwrite(DATA[:512], 0)
        cluster.run("cluster", "kill", "host0", "server0", "server1")
    cluster.run("cluster", "start", "server0", "server1", "host0")
    check_intact_copy_remains(cluster, uri)


@pytest.fixture
def volume_with_inherited_intent(start_cluster):
    """Sector 1 differs on server0, inside an intent of 64 KiB units. The host is down."""
    cluster, uri = start_written_volume(start_cluster, DATA, executable=get_released_executable("4ed11a3"))
    flip_sectors(cluster, DATA, [1])
    with connect_nbd(uri) as client:
        client.pwrite(DATA[:512], 0)
        cluster.run("cluster", "kill", "host0", "server0", "server1", "controller0")
    cluster.executable = SIDEWINDER_EXECUTABLE
    for name in ("server0", "server1"):
        add_run_directory(cluster, name)
    cluster.run("cluster", "start", "controller0", "server0", "server1")

    def is_confirmed(server):  # An attach would eject a replica whose server is confirmed a second later.
        result = cluster.run("server", "show", server, "--json", check=False)
        report = json.loads(result.stdout)["disks"][0]["report"] if result.returncode == 0 else None
        return report and report["extent_size_bytes"] > 0 and not report["unconfirmed_volume_ids"]

    wait_until(lambda: is_confirmed("server0") and is_confirmed("server1"), "both servers are confirmed")
    return cluster, uri


def test_inherited_intent_keeps_the_intact_copy_beside_a_write(volume_with_inherited_intent):
    cluster, uri = volume_with_inherited_intent
    cluster.run("cluster", "start", "host0")
    wait_for_promise(lambda: cluster.get_volume("vol0")["mismatched"]["total_bytes"], "a report", 20)
    check_intact_copy_remains(cluster, uri)


def test_read_that_waited_for_the_attach_keeps_the_intact_copy(volume_with_inherited_intent):
    cluster, uri = volume_with_inherited_intent
    cluster.run("fault", "slow", "server1", "--median", "50ms", "--p99", "50ms")  # The damage arrives first.
    cluster.run("cluster", "pause", "server0", "server1")
    cluster.run("cluster", "start", "host0")
    with connect_nbd(uri, timeout=30) as client:
        buffer = nbd.Buffer(512)
        cookie = client.aio_pread(buffer, 512)
        assert not wait_for_request(client, cookie, 2.5)
        cluster.run("cluster", "resume", "server0", "server1")
        with suppress(nbd.Error):
            assert wait_for_request(client, cookie, 30)
            check_promise(buffer.to_bytearray() == DATA[512:1024], "a read returned corrupt data")
    check_intact_copy_remains(cluster, uri)


def test_reads_in_an_inherited_intent_agree_beside_a_frozen_replica(volume_with_inherited_intent):
    """The difference may be an unacknowledged write, so no read may undo an earlier one."""
    def read_sector():
        with suppress(nbd.Error):
            return client.pread(512, 512)

    cluster, uri = volume_with_inherited_intent
    cluster.run("fault", "freeze", "server0", "--ops", "reads")
    cluster.run("cluster", "start", "host0")
    with connect_nbd(uri, timeout=30) as client:
        assert read_sector() == DATA[512:1024]
        wait_for_copy_event(cluster)
        cluster.run("fault", "clear", "server0")
        cluster.wait_until_healthy()
        cluster.run("cluster", "kill", "server1")
        check_promise(read_sector() == DATA[512:1024], "a later read returned the other version")


@pytest.fixture
def volume_on_released_host(volume):
    """As `volume`, but until its next start the host is release 2.0.1, which lets an intent widen."""
    cluster, _ = volume
    cluster.run("cluster", "stop", "host0")
    cluster.executable = get_released_executable("bb4060c")
    cluster.run("cluster", "start", "host0")
    cluster.executable = SIDEWINDER_EXECUTABLE
    cluster.wait_until_healthy()
    return volume


def widen_intent(client, write_count=SCATTERED_WRITE_COUNT, length=512):
    """Discards a part of more regions than an intent lists exactly."""
    # A checkpoint would merge adjacent discards into one long range, which takes no region.
    stride = (length // (32 * KIB) + 1) * 32 * KIB
    for index in range(write_count):
        client.aio_trim(length, MIB + index * stride, lambda error: 1)
        while client.aio_in_flight() >= 256:
            client.poll(-1)
    while client.aio_in_flight() > 0:
        client.poll(-1)


def kill_host_after_scattered_writes(cluster, uri):
    cluster.run("volume", "resize", "vol0", "--size", "2G")
    with connect_nbd(uri, timeout=30) as client:
        client.pwrite(DATA[:512], 0)
        widen_intent(client)
        cluster.run("cluster", "kill", "host0")


@pytest.mark.parametrize("fixture_name", ["volume", "volume_on_released_host"], ids=["exact", "widened"])
@pytest.mark.parametrize("server_fault", ["stop", None])
def test_scattered_writes_keep_the_intact_copy_beside_a_write(request, fixture_name, server_fault):
    cluster, uri = request.getfixturevalue(fixture_name)
    kill_host_after_scattered_writes(cluster, uri)
    if server_fault:
        cluster.run("cluster", server_fault, "server0", "server1")
    cluster.run("cluster", "start", "server0", "server1", "host0")
    check_intact_copy_remains(cluster, uri)


def test_attach_waits_for_a_late_peer_of_a_replica_without_checksums(volume_on_released_host):
    cluster, uri = volume_on_released_host
    kill_host_after_scattered_writes(cluster, uri)
    cluster.run("cluster", "stop", "server1")
    cluster.run("cluster", "start", "host0")
    time.sleep(1)  # Twice the stall timeout.
    cluster.run("cluster", "start", "server1")
    check_intact_copy_remains(cluster, uri)


@pytest.mark.parametrize("server_fault", ["kill", "stop"])
def test_read_without_the_peer_after_scattered_writes_keeps_the_intact_copy(volume, server_fault):
    cluster, uri = volume
    kill_host_after_scattered_writes(cluster, uri)
    cluster.run("cluster", server_fault, "server0", "server1")
    cluster.run("cluster", "start", "server0")
    cluster.run("cluster", "start", "host0")
    with connect_nbd(uri, timeout=30) as client:
        cookie = client.aio_pread(nbd.Buffer(512), 512)  # Nothing can verify it.
        check_promise(wait_for_request(client, cookie, 2), "the read waited over 2 s for the peer")
    rejoin_server1(cluster)
    check_intact_copy_remains(cluster, uri)


def test_resync_of_a_widened_intent_copies_the_missed_writes_and_is_reported(volume):
    cluster, uri = volume
    cluster.run("volume", "resize", "vol0", "--size", "2G")
    cluster.run("cluster", "kill", "server1")
    with connect_nbd(uri, timeout=30) as client:
        client.pwrite(b"n" * 512, 128 * KIB)
        widen_intent(client)
        cluster.run("cluster", "kill", "host0")
    cluster.run("cluster", "start", "server1", "host0")
    wait_for_copy_event(cluster)
    wait_until(lambda: cluster.get_replica_states("vol0")["server1"] == "in_sync", "the rejoin", 60)
    cluster.run("cluster", "kill", "server0")
    with connect_nbd(uri, timeout=30) as client:
        check_promise(client.pread(512, 128 * KIB) == b"n" * 512, "the resync skipped a missed write")


@known_bug("a resync from data without checksums discards the target's version",
           "a read returned corrupt data")
def test_resync_of_a_widened_intent_keeps_the_intact_copy(volume):
    cluster, uri = volume
    cluster.run("volume", "resize", "vol0", "--size", "2G")
    cluster.run("cluster", "kill", "server1")
    with connect_nbd(uri, timeout=30) as client:
        client.pwrite(DATA[:512], 0)
        widen_intent(client)
        cluster.run("cluster", "kill", "host0")
    cluster.run("cluster", "start", "host0")
    rejoin_server1(cluster)
    check_intact_copy_remains(cluster, uri)


def rejoin_server1(cluster):
    wait_until(lambda: cluster.get_replica_states("vol0")["server1"] == "stale", "the ejection", 60)
    cluster.run("cluster", "start", "server1")
    wait_until(lambda: cluster.get_replica_states("vol0")["server1"] == "in_sync", "the rejoin", 60)


def attach_widened_intent_without_server1(cluster, uri):
    cluster.run("volume", "resize", "vol0", "--size", "2G")
    with connect_nbd(uri, timeout=30) as client:
        client.pwrite(DATA[:512], 0)
        # Each covers 16 regions of the stored intent, so that they end before the host clears it.
        widen_intent(client, SCATTERED_WRITE_COUNT // 16, length=512 * KIB)
        cluster.run("cluster", "kill", "host0")
    cluster.run("cluster", "stop", "server0", "server1")
    cluster.run("cluster", "start", "server0", "host0")


def test_resync_of_a_replica_that_missed_the_attach_keeps_the_intact_copy(volume_on_released_host):
    cluster, uri = volume_on_released_host
    attach_widened_intent_without_server1(cluster, uri)
    with connect_nbd(uri, timeout=30) as client:
        client.pwrite(DATA[1024:1536], 1024)
        assert client.pread(512, 1536) == DATA[1536:2048]
    rejoin_server1(cluster)
    check_intact_copy_remains(cluster, uri)


def test_resync_of_a_replica_that_missed_the_attach_copies_what_the_guest_has_read(volume_on_released_host):
    """The difference may be an unacknowledged write, so no read may undo an earlier one."""
    cluster, uri = volume_on_released_host
    attach_widened_intent_without_server1(cluster, uri)
    with connect_nbd(uri, timeout=30) as client:
        first_data = client.pread(512, 512)
        client.pwrite(b"n" * 512, 0)
        wait_for_copy_event(cluster)
        rejoin_server1(cluster)
        cluster.run("cluster", "kill", "server0")
        check_promise(client.pread(512, 512) == first_data, "a later read returned the other version")
        check_promise(client.pread(512, 0) == b"n" * 512, "the resync skipped a missed write")


def test_resync_after_a_second_host_crash_copies_what_the_guest_has_read_and_is_reported(
        volume_on_released_host):
    cluster, uri = volume_on_released_host
    attach_widened_intent_without_server1(cluster, uri)
    with connect_nbd(uri, timeout=30) as client:
        first_data = client.pread(512, 512)
        cluster.run("cluster", "kill", "host0", "server0")
    cluster.run("cluster", "start", "server0", "host0")
    rejoin_server1(cluster)
    wait_for_copy_event(cluster)
    cluster.run("cluster", "kill", "server0")
    with connect_nbd(uri, timeout=30) as client:
        check_promise(client.pread(512, 512) == first_data, "a later read returned the other version")


def test_ejection_before_the_reconciliation_keeps_the_intact_copy(volume_with_inherited_intent):
    cluster, uri = volume_with_inherited_intent
    cluster.run("fault", "freeze", "server1", "--ops", "reads")  # Prevents the comparison.
    cluster.run("cluster", "start", "host0")
    with connect_nbd(uri, timeout=30) as client:
        client.pwrite(DATA[:512], 0)
        cluster.run("cluster", "kill", "server1")
        client.pwrite(DATA[1024:1536], 1024)
    rejoin_server1(cluster)
    check_intact_copy_remains(cluster, uri)


def lose_marks_of_host_and_server1(cluster):
    cluster.run("cluster", "power-loss", "host0")
    cluster.run("cluster", "kill", "server1")
    shutil.rmtree(cluster.directory / "server1/run")


def test_restarted_peer_that_lacks_no_unlisted_write_keeps_the_intact_copy(volume_on_released_host):
    """The marks of the host and of server1 are lost, so only the write sequence vouches for its disk."""
    cluster, uri = volume_on_released_host
    cluster.run("volume", "resize", "vol0", "--size", "2G")
    with connect_nbd(uri, timeout=30) as client:
        client.pwrite(DATA[:512], 0)
        widen_intent(client)
        lose_marks_of_host_and_server1(cluster)
    cluster.run("cluster", "start", "server1", "host0")
    wait_until(lambda: "replica_rejoined" in cluster.run("events").stdout, "the rejoin", 60)
    check_intact_copy_remains(cluster, uri)


@pytest.mark.parametrize("later_write_count", [0, 9000], ids=["listed", "unlisted"])
def test_old_copy_of_the_peer_gets_the_writes_that_it_lacks(volume_on_released_host, later_write_count):
    cluster, uri = volume_on_released_host
    cluster.run("volume", "resize", "vol0", "--size", "2G")
    disk_path = cluster.directory / "server1/data/disk0.img"
    with connect_nbd(uri, timeout=30) as client:
        cluster.run("cluster", "pause", "controller0")  # etcd must not learn a later mark of the disk.
        widen_intent(client)
        old_copy = disk_path.read_bytes()
        client.pwrite(b"n" * 512, 128 * KIB)
        widen_intent(client, later_write_count)
        lose_marks_of_host_and_server1(cluster)
    cluster.run("cluster", "kill", "controller0")
    disk_path.write_bytes(old_copy)
    cluster.run("cluster", "start", "controller0", "server1", "host0")
    wait_until(lambda: "replica_rejoined" in cluster.run("events").stdout, "the rejoin", 60)
    cluster.run("cluster", "kill", "server0")
    with connect_nbd(uri, timeout=30) as client:
        check_promise(client.pread(512, 128 * KIB) == b"n" * 512, "the resync skipped a missed write")


def test_peer_that_opens_but_misses_the_attach_record_keeps_the_intact_copy(volume_with_inherited_intent):
    cluster, uri = volume_with_inherited_intent
    cluster.run("fault", "freeze", "server1", "--ops", "reads")  # Prevents the comparison.
    cluster.run("cluster", "pause", "server0")  # The attach waits for it.
    cluster.run("cluster", "start", "host0")
    time.sleep(1)
    cluster.run("cluster", "pause", "server1")
    cluster.run("cluster", "resume", "server0")
    wait_until(lambda: cluster.get_replica_states("vol0")["server1"] == "stale", "the ejection", 60)
    cluster.run("cluster", "kill", "server1")
    rejoin_server1(cluster)
    check_intact_copy_remains(cluster, uri)


def test_third_replica_that_copied_the_damage_does_not_outvote_the_intact_copy(volume):
    """The intent of server2 still has its whole first resync, which makes sector 1 ambiguous."""
    cluster, uri = volume
    cluster.run("cluster", "add-node", "server")
    cluster.run("cluster", "kill", "server1")
    with connect_nbd(uri, timeout=30) as client:
        client.pwrite(DATA[:512], 0)
        cluster.run("volume", "replicas", "vol0", "3")
        wait_until(lambda: cluster.get_replica_states("vol0").get("server2") == "in_sync", "the copy", 60)
        rejoin_server1(cluster)
        client.pwrite(DATA[:512], 0)
        cluster.run("cluster", "kill", "host0")
    cluster.run("fault", "freeze", "server1", "--ops", "reads")  # Prevents the comparison.
    cluster.run("cluster", "start", "host0")
    with connect_nbd(uri, timeout=30) as client:
        client.pwrite(DATA[:512], 0)
        cluster.run("cluster", "kill", "server1")
        client.pwrite(DATA[1024:1536], 1024)
    rejoin_server1(cluster)
    check_intact_copy_remains(cluster, uri)


def test_concurrent_reads_in_an_inherited_intent_wait_for_the_write_back(volume_with_inherited_intent):
    """The difference may be an unacknowledged write, so no read may undo an earlier one."""
    cluster, uri = volume_with_inherited_intent
    cluster.run("fault", "freeze", "server1", "--ops", "reads")  # Prevents the comparison.
    cluster.run("cluster", "start", "host0")
    with connect_nbd(uri, timeout=30) as client:
        client.pwrite(DATA[:512], 0)
        cluster.run("fault", "freeze", "server1")
        buffers = [nbd.Buffer(512), nbd.Buffer(512)]
        cookies = [client.aio_pread(buffer, 512) for buffer in buffers]
        assert wait_for_request(client, cookies[1], 30)
        cluster.run("cluster", "kill", "host0", "server0", "server1")
    cluster.run("cluster", "start", "server1", "host0")
    with connect_nbd(uri, timeout=30) as client:
        cookie = client.aio_pread(buffers[0], 512)
        if not wait_for_request(client, cookie, 4):  # server1 was ejected.
            cluster.run("cluster", "start", "server0")
            assert wait_for_request(client, cookie, 30)
    check_promise(buffers[0].to_bytearray() == buffers[1].to_bytearray(),
                  "a later read returned the other version")


def test_unacknowledged_write_in_a_widened_intent_is_reconciled(volume_on_released_host):
    cluster, uri = volume_on_released_host
    cluster.run("volume", "resize", "vol0", "--size", "2G")
    with connect_nbd(uri, timeout=30) as client:
        widen_intent(client)
        cluster.run("cluster", "pause", "server1")
        client.aio_pwrite(b"n" * 512, 128 * KIB)
        time.sleep(0.1)
        cluster.run("cluster", "kill", "host0", "server1")
    cluster.run("cluster", "start", "server1", "host0")
    with connect_nbd(uri, timeout=30) as client:
        try:
            assert client.pread(512, 128 * KIB) in (b"n" * 512, DATA[128 * KIB:][:512])
        except nbd.Error:
            check_promise(False, "the unacknowledged write counts as a mismatch")


def test_single_copy_serves_and_its_damage_is_exposed_when_the_peer_returns(volume):
    cluster, uri = volume
    cluster.run("cluster", "kill", "server1")
    with connect_nbd(uri, timeout=30) as client:
        check_promise(client.pread(512, 0) == DATA[:512], "an intact sector has changed")
        client.pread(512, 512)  # Nothing can verify it.
    cluster.run("cluster", "start", "server1")
    wait_until(lambda: cluster.run("server", "ok-to-stop", "server0", check=False).returncode == 0)
    check_intact_copy_remains(cluster, uri)
