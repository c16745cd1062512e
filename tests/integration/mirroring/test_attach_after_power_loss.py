"""One healthy, complete replica serves the guest after a power loss of the host and both servers."""

import time

import nbd
import pytest

from case_helpers import KIB, MIB, check_promise, known_bug, run_disabled_test, wait_for_request
from harness import connect_nbd, wait_until

BLOCK_SIZE = 4 * KIB
CHECKPOINT_DELAY = 7  # A checkpoint starts 5 s after a write.
READ_TIMEOUT = 10
SERVERS = ("server0", "server1")
DATA = b"\1" * BLOCK_SIZE


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=2, hosts=1, disks_per_server=1, disk_size="16G", enable_power_loss=True)


def lose_power_after_resync(cluster, block_count):
    """Leaves `block_count` resync copies in the journal of server1 and host0 stopped. Returns the NBD URI."""
    uri = cluster.create_attached_volumes(1, "1G")["vol0"]
    with connect_nbd(uri) as client:
        cluster.run("cluster", "kill", "server1")
        for block_index in range(block_count):
            client.pwrite(DATA, 8 * block_index * BLOCK_SIZE)
        time.sleep(CHECKPOINT_DELAY)
        client.pwrite(DATA, 512 * MIB)  # The copies get the sequence of this write.
        cluster.run("cluster", "start", "server1")
        wait_until(lambda: cluster.get_replica_states("vol0")["server1"] == "in_sync")
        client.pwrite(DATA, 512 * MIB)
    cluster.run("cluster", "power-loss", "host0", *SERVERS)
    cluster.run("cluster", "start", *SERVERS)
    return uri


def check_first_read(cluster, uri):
    cluster.run("cluster", "start", "host0")
    buffer = nbd.Buffer(BLOCK_SIZE)
    with connect_nbd(uri, 10) as client:
        is_answered = wait_for_request(client, client.aio_pread(buffer, 0), READ_TIMEOUT)
        check_promise(is_answered, f"the first read did not end in timeout={READ_TIMEOUT} s")
    assert buffer.to_bytearray() == DATA


def test_attach_after_a_power_loss_does_not_wait_for_a_frozen_replica(cluster):
    uri = lose_power_after_resync(cluster, block_count=1)
    time.sleep(2)  # The servers receive the volume's generation.
    cluster.run("fault", "freeze", "server1")
    check_first_read(cluster, uri)


def test_attach_after_a_power_loss_does_not_wait_for_a_replica_that_fails_reads(cluster):
    uri = lose_power_after_resync(cluster, block_count=1)
    time.sleep(2)  # The servers receive the volume's generation.
    cluster.run("fault", "fail", "server1", "--ops", "reads")
    check_first_read(cluster, uri)


def test_attach_after_a_power_loss_does_not_wait_for_a_read_only_replica(cluster):
    uri = lose_power_after_resync(cluster, block_count=1)
    time.sleep(2)  # The servers receive the volume's generation.
    cluster.run("fault", "read-only", "server0")
    check_first_read(cluster, uri)


def test_attach_after_a_power_loss_does_not_repeat_a_resync(cluster):
    uri = lose_power_after_resync(cluster, block_count=2000)
    for server in SERVERS:
        cluster.run("fault", "slow", server, "--median", "5ms", "--p99", "6ms")
    check_first_read(cluster, uri)


def test_unreadable_replica_that_kept_running_does_not_displace_its_restarted_peer(cluster):
    uri = cluster.create_attached_volumes(1, "16M")["vol0"]
    with connect_nbd(uri) as client:
        client.pwrite(DATA * 256, 0)
        client.pwrite(DATA, 0)  # It stays in the servers' caches.
    cluster.run("cluster", "power-loss", "host0", "server1")
    cluster.run("cluster", "start", "server1")
    cluster.run("fault", "fail", "server0", "--ops", "reads")
    cluster.run("cluster", "start", "host0")
    with connect_nbd(uri, 10) as client:
        buffer = nbd.Buffer(MIB)
        cookie = client.aio_pread(buffer, 0)
        is_answered = wait_for_request(client, cookie, 4)
        cluster.run("fault", "clear", "server0")
        assert is_answered or wait_for_request(client, cookie, READ_TIMEOUT)
    assert buffer.to_bytearray() == DATA * 256


@known_bug("an attach waits for a bad block that holds the only copy of a recent write",
           r"Value of: KeepsWaiting\(StartRead\(\), 60s\) Actual: true Expected: false")
def test_bad_block_in_a_merged_write_delays_no_other_sector():
    run_disabled_test("mirror_test", "Server1/InterruptedMergeTest.DISABLED_BadBlockDelaysNoOtherSector/0")
