"""A request must reach the replica that works."""

import json
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from case_helpers import GIB, KIB, MIB, check_promise, wait_for_promise, wait_for_request
from harness import connect_nbd, wait_until


@pytest.fixture
def volume(start_cluster):
    """A cluster, and the URI of vol0 on its two servers."""
    cluster = start_cluster(servers=2, hosts=1, disks_per_server=1, server_bandwidth="100M")
    cluster.create_volume("vol0")
    return cluster, cluster.attach_volume("vol0")


def list_fio_arguments(uri, **options):
    return ["fio", "--name=guest", "--thread", "--ioengine=nbd", f"--uri={uri}", "--output-format=json",
            *(f"--{name}={value}" for name, value in options.items())]


def measure_max_latency(uri, **options):
    """Runs fio, and returns its longest request in seconds."""
    output = subprocess.check_output(list_fio_arguments(uri, **options), text=True)
    job = json.loads(output[output.index("{"):])["jobs"][0]
    return max(job[kind]["clat_ns"]["max"] for kind in ("read", "write")) / 1e9


def start_fio(exit_stack, uri, **options):
    arguments = list_fio_arguments(uri, time_based=1, runtime=600, **options)
    exit_stack.callback(exit_stack.enter_context(subprocess.Popen(arguments, stdout=subprocess.DEVNULL)).kill)


@pytest.mark.isolated
@pytest.mark.parametrize("fault", [["freeze", "server0"], ["limit", "server0", "--bandwidth", "1M"]],
                         ids=["frozen", "slow"])
def test_deep_reads_leave_a_stalled_disk(volume, fault):
    cluster, uri = volume
    measure_max_latency(uri, rw="write", bs=MIB, size=128 * MIB)
    for server in ("server0", "server1"):
        cluster.run("fault", "limit", server, "--bandwidth", "200M")
    with ThreadPoolExecutor() as executor:
        latency = executor.submit(measure_max_latency, uri, rw="read", bs=MIB, iodepth=64, size=128 * MIB,
                                  time_based=1, runtime=8)
        time.sleep(3)
        cluster.run("fault", *fault)
    check_promise(latency.result() < 2, f"a read took {latency.result()} s")


@pytest.mark.isolated
@pytest.mark.parametrize("operations, peer_fault", [
    ("reads", "fault freeze"), ("writes", "fault freeze"), ("reads", "cluster kill")])
def test_request_is_retried_after_a_transient_error(volume, operations, peer_fault):
    cluster, uri = volume
    with connect_nbd(uri) as client:
        client.pwrite(b"a" * MIB, 0)
        cluster.run(*peer_fault.split(), "server1")
        cluster.run("fault", "fail", "server0", "--ops", operations)
        buffer = nbd.Buffer.from_bytearray(bytearray(b"b" * 4 * KIB))
        cookie = (client.aio_pread if operations == "reads" else client.aio_pwrite)(buffer, 0)
        assert not wait_for_request(client, cookie, 0.3)
        cluster.run("fault", "clear", "server0")
        is_answered = wait_for_request(client, cookie, 2)
        cluster.run("fault", "clear", "server1", check=False)
    check_promise(is_answered, "the request still waits 2 s after server0 has recovered")


def test_long_discard_is_retried_below_later_writes(volume):
    cluster, uri = volume
    with connect_nbd(uri) as client, ThreadPoolExecutor() as executor:
        client.pwrite(b"a" * MIB, 0)
        cluster.run("fault", "freeze", "server1")
        cluster.run("fault", "fail", "server0", "--ops", "writes")
        cookies = [client.aio_trim(MIB, 0)]
        assert not wait_for_request(client, cookies[0], 0.3)
        clear_command = executor.submit(cluster.run, "fault", "clear", "server0")
        while not clear_command.done() or len(cookies) % 20 != 0:
            cookies.append(client.aio_pwrite(b"b" * 4 * KIB, 4 * KIB * (len(cookies) % 20)))
            client.poll(5)
        assert all(wait_for_request(client, cookie, 20) for cookie in cookies)
        assert client.pread(MIB - 80 * KIB, 80 * KIB) == bytes(MIB - 80 * KIB)


@pytest.mark.isolated
@pytest.mark.parametrize("fault", ["fail", "remove"])
def test_read_does_not_wait_for_the_ejection_of_a_dead_disk(volume, fault):
    cluster, uri = volume
    with connect_nbd(uri) as client:
        client.pwrite(b"a" * MIB, 0)
        cluster.run("fault", "slow", "server1", "--median", "850ms", "--p99", "850ms", "--max", "850ms")
        cluster.run("fault", fault, "server0")
        for offset in range(0, MIB, 256 * KIB):
            check_promise(wait_for_request(client, client.aio_pread(nbd.Buffer(4 * KIB), offset), 2),
                          f"the read at offset={offset} took over 2 s")


def test_paused_replica_is_not_ejected_for_one_that_fails_writes(volume):
    cluster, uri = volume
    with connect_nbd(uri) as client:
        client.pwrite(b"a" * 4 * KIB, 0)
        cluster.run("cluster", "pause", "server1")
        cluster.run("fault", "fail", "server0", "--probability", 0.5)
        cookies = []
        for index in range(40):
            cookies.append(client.aio_pwrite(b"b" * 4 * KIB, index * 64 * KIB))
            client.poll(10)
        time.sleep(2)
        cluster.run("cluster", "resume", "server1")
        try:
            assert all(wait_for_request(client, cookie, 30) for cookie in cookies)
            for _ in range(200):
                client.pwrite(b"c" * 4 * KIB, 0)
        except nbd.Error as error:
            check_promise(False, f"a write failed beside an intact replica: {error}")
        ejections = wait_until(cluster.list_ejections, "a replica is ejected")
        check_promise(ejections[0]["server"] == "server0", f"the intact replica was ejected: {ejections}")


def test_rejoin_is_committed_without_a_dead_source(volume):
    cluster, uri = volume
    data = os.urandom(64 * KIB)
    with connect_nbd(uri) as client:
        cluster.run("cluster", "pause", "server1")
        client.pwrite(data, 0)
        cluster.wait_until_ejected(["vol0"], "server1")
        cluster.run("cluster", "stop", "controller0")
        cluster.run("cluster", "resume", "server1")
        time.sleep(10)  # The resync ends, and the rejoin waits for a controller.
        cluster.run("cluster", "kill", "server0")
        cluster.run("cluster", "start", "controller0")
        wait_for_promise(lambda: cluster.run_json("events", "--kind", "replica_rejoined"), "server1 rejoins")
        assert client.pread(len(data), 0) == data


@pytest.mark.isolated
def test_resync_ends_under_a_deep_write_queue(volume, exit_stack):
    cluster, uri = volume
    cluster.run("fault", "freeze", "server1")
    measure_max_latency(uri, rw="write", bs=MIB, offset=GIB, size=128 * MIB)
    cluster.run("fault", "limit", "server0", "--bandwidth", "100M")
    start_fio(exit_stack, uri, rw="write", bs=MIB, iodepth=96, size=256 * MIB)
    cluster.run("fault", "clear", "server1")
    cluster.run("fault", "limit", "server1", "--bandwidth", "70M")
    wait_for_promise(lambda: cluster.get_replica_states("vol0")["server1"] == "in_sync", "it rejoins", 90)


@pytest.mark.isolated
def test_slow_resync_target_holds_no_write_past_the_bound(volume):
    cluster, uri = volume
    cluster.run("fault", "freeze", "server1", "--duration", "4s")
    measure_max_latency(uri, rw="write", bs=MIB, iodepth=4, offset=GIB, size=256 * MIB)
    cluster.run("fault", "slow", "server0", "--median", "20ms", "--p99", "900ms", "--max", "900ms")
    cluster.run("fault", "limit", "server1", "--bandwidth", "8M")
    with connect_nbd(uri) as client:
        start_times, start_time = {}, time.monotonic()
        for index in range(44 * 50):
            start_times[client.aio_pwrite(b"a" * 256 * KIB, index * 512 * KIB)] = time.monotonic()
            while time.monotonic() < start_time + (index + 1) / 44:
                client.poll(5)
            start_times = {cookie: send_time for cookie, send_time in start_times.items()
                           if not client.aio_command_completed(cookie)}
            check_promise(all(time.monotonic() - send_time < 2 for send_time in start_times.values()),
                          "a write has waited 2 s")


@pytest.mark.isolated
def test_rejoin_does_not_put_a_write_behind_the_backlog_of_the_target(start_cluster, exit_stack):
    cluster = start_cluster(servers=3, hosts=2, disks_per_server=1, enable_partitions=True)
    cluster.create_volume("vol0", servers=["server0", "server1"])
    uri, neighbor_uris = cluster.attach_volume("vol0", "host1"), []
    for index in range(15):
        cluster.create_volume(f"neighbor{index}", servers=["server1", "server2"])
        neighbor_uris.append(cluster.attach_volume(f"neighbor{index}"))
    for server in ("server0", "server1"):
        cluster.run("fault", "limit", server, "--bandwidth", "100M")
    with connect_nbd(uri) as client:
        def write_range(offset, length, request_size=256 * KIB):
            for position in range(offset, offset + length, request_size):
                check_promise(wait_for_request(client, client.aio_pwrite(b"a" * request_size, position), 2),
                              f"the write at offset={position} took over 2 s")

        cluster.run("cluster", "partition", "host1", "server1")
        write_range(0, 24 * MIB)
        for neighbor_uri in neighbor_uris:
            start_fio(exit_stack, neighbor_uri, rw="randwrite", bs=256 * KIB, iodepth=4, size=32 * MIB)
        time.sleep(2)
        cluster.run("cluster", "heal")
        wait_until(lambda: cluster.get_replica_states("vol0")["server1"] == "resyncing", "the resync starts")
        write_range(GIB, 48 * MIB)
        for _ in range(200):
            write_range(2 * GIB, 4 * KIB, 4 * KIB)
            time.sleep(0.05)


def test_read_only_last_copy_serves_reads_after_a_host_restart(volume):
    cluster, uri = volume
    cluster.run("cluster", "kill", "server1")
    with connect_nbd(uri) as client:
        client.pwrite(b"a" * 4 * KIB, 0)
    cluster.run("fault", "fail", "server0", "--ops", "writes")
    cluster.run("cluster", "kill", "host0")
    cluster.run("cluster", "start", "host0")
    with connect_nbd(uri, timeout=30) as client:
        is_answered = wait_for_request(client, client.aio_pread(nbd.Buffer(4 * KIB), 0), 10)
        cluster.run("fault", "clear", "server0")
    check_promise(is_answered, "the read waits although server0 can be read")


def test_status_waits_for_an_ejection_that_the_controller_missed(volume):
    cluster, uri = volume
    cluster.wait_until_healthy()
    cluster.run("cluster", "stop", "controller0")
    cluster.run("cluster", "pause", "server1")
    with connect_nbd(uri) as client:
        client.pwrite(b"a" * 4 * KIB, 0)
    cluster.run("cluster", "pause", "host0")
    cluster.run("cluster", "resume", "server1")
    cluster.run("cluster", "start", "controller0")
    result = cluster.run("status", "--wait", "--timeout", "5s", check=False)
    check_promise(result.returncode != 0, "status --wait succeeded although vol0 has one in-sync replica")
