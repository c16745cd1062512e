"""The standby of a live migration: when it takes the volume, and how it reads through the owner."""

import os
import random
import re
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from case_helpers import GIB, MIB, check_promise, wait_for_promise
from harness import wait_until
from scripted_clients import (BLOCK_SIZE, MAX_WAIT, NEW_DATA, OLD_DATA, RawNbdClient, ScriptedGuest,
                              attach_volume, attach_with_standby, measure_wait, restart_node)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=2, hosts=2)


@pytest.fixture
def partitionable_cluster(start_cluster):
    return start_cluster(servers=2, hosts=2, enable_partitions=True)


def check_wait(request):
    wait = measure_wait(request)
    check_promise(wait <= MAX_WAIT, f"a request waited {wait:.2f} s")


@pytest.mark.parametrize("frontend", ["nbd", "vhost-user"])
def test_standby_that_missed_a_resize_serves_the_new_range(partitionable_cluster, exit_stack, frontend):
    cluster = partitionable_cluster
    owner, standby = attach_with_standby(cluster)
    cluster.run("cluster", "partition", "host1", "controller0")
    cluster.run("volume", "resize", "vol0", "--size", "2G")
    source = ScriptedGuest(exit_stack, owner, frontend)
    source.write_data(3 * GIB // 2, NEW_DATA)
    destination = ScriptedGuest(exit_stack, standby, frontend, "-incoming", "defer")
    source.migrate_to(destination, cluster.directory)
    with RawNbdClient(standby) as client:
        check_promise(client.size == 2 * GIB, f"the standby has size={client.size}")
    assert destination.read_data(3 * GIB // 2, slot=1) == NEW_DATA


@pytest.mark.parametrize("is_down", [False, True])
def test_restarted_standby_offers_the_confirmed_size_without_its_owner(partitionable_cluster, is_down):
    cluster = partitionable_cluster
    _, standby = attach_with_standby(cluster)
    if is_down:
        cluster.run("cluster", "kill", "host1")
    else:
        cluster.run("cluster", "partition", "host1", "controller0")
    result = cluster.run("volume", "resize", "vol0", "--size", "2G", check=False)
    size_bytes = cluster.get_volume("vol0")["size_bytes"]
    cluster.run("cluster", "kill", "controller0", "host0", *([] if is_down else ["host1"]))
    cluster.run("cluster", "start", "host1")
    with RawNbdClient(standby) as client:
        check_promise(client.size == size_bytes, f"the standby has size={client.size}")
    assert (result.returncode, "detach it" in result.stderr) == (int(is_down), is_down)


def test_detach_of_source_during_handover_keeps_destination_connected(cluster):
    cluster.create_volume("vol0", "1G")
    attach_volume(cluster, "host0")
    for index in range(60):
        source_host, destination_host = f"host{index % 2}", f"host{(index + 1) % 2}"
        standby = attach_volume(cluster, destination_host, "--standby")
        with RawNbdClient(standby) as client, ThreadPoolExecutor() as pool:
            client.read_data()
            command_duration = measure_wait(lambda: cluster.get_volume("vol0"))
            detach = pool.submit(cluster.run, "volume", "detach", "vol0", "--host", source_host)
            time.sleep(random.uniform(0, command_duration))
            try:
                client.write_data(0, NEW_DATA)
                detach.result()
                client.write_data(0, NEW_DATA)
            except ConnectionError as error:
                check_promise(False, f"migration {index} disconnected the destination: {error}")
        wait_until(lambda: cluster.get_volume("vol0")["standby"] is None, "the volume has no standby")


@pytest.mark.parametrize("command, host", [("handover", "host1"), ("detach", "host0")])
def test_stopped_standby_does_not_become_the_owner(cluster, command, host):
    owner, _ = attach_with_standby(cluster)
    with RawNbdClient(owner) as client:
        cluster.run("cluster", "kill", "host1")
        assert cluster.run("volume", command, "vol0", "--host", host, check=False).returncode == 1
        check_promise(cluster.get_volume("vol0")["host"] == "host0", "the failed command changed the owner")
        client.write_data(0, NEW_DATA)


def test_scrub_needs_no_standby(cluster):
    attach_with_standby(cluster)
    cluster.run("cluster", "kill", "host1")
    result = cluster.run("volume", "scrub", "vol0", check=False)
    check_promise(result.returncode == 0, result.stderr)


def test_standby_drops_a_volume_that_was_deleted_while_it_was_down(cluster):
    _, standby = attach_with_standby(cluster)
    cluster.run("cluster", "stop", "host1")
    cluster.run("volume", "detach", "vol0", "--force")
    cluster.run("volume", "delete", "vol0", "--yes")
    cluster.run("cluster", "start", "host1")
    time.sleep(1)
    wait_for_promise(lambda: not os.path.exists(standby["vhost_user_socket_path"]), "host1 drops it", 45)


@pytest.mark.isolated
@pytest.mark.parametrize("uses_command", [False, True])
def test_source_resumes_if_destination_reaches_no_server(partitionable_cluster, exit_stack, uses_command):
    cluster = partitionable_cluster
    owner, standby = attach_with_standby(cluster)
    source = ScriptedGuest(exit_stack, owner, "vhost-user")
    destination = ScriptedGuest(exit_stack, standby, "vhost-user", "-incoming", "defer")
    cluster.run("cluster", "partition", "host1", "server0,server1")
    source.migrate_to(destination, cluster.directory)
    destination.submit_request(0, destination.WRITE, 0, data=OLD_DATA)
    if uses_command:
        cluster.run("volume", "handover", "vol0", "--host", "host1", check=False)
    time.sleep(2)
    destination.kill()
    source.run_qmp("cont")
    check_wait(lambda: source.write_data(0, NEW_DATA, timeout=5))


@pytest.mark.isolated
def test_qemu_on_isolated_standby_does_not_stop_the_source(partitionable_cluster, exit_stack):
    owner, standby = attach_with_standby(partitionable_cluster)
    source = ScriptedGuest(exit_stack, owner, "nbd")
    partitionable_cluster.run("cluster", "partition", "host1", "host0,server0,server1")
    destination = exit_stack.enter_context(subprocess.Popen(
        ["qemu-system-x86_64", "-accel", "tcg", "-nodefaults", "-display", "none", "-incoming", "defer",
         *standby["qemu_arguments"]], stdin=subprocess.DEVNULL))
    exit_stack.callback(destination.kill)
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        check_wait(lambda: source.write_data(0, NEW_DATA, timeout=5))
        time.sleep(0.05)


@pytest.mark.isolated
def test_read_takes_the_volume_from_a_silent_owner(partitionable_cluster):
    with RawNbdClient(attach_with_standby(partitionable_cluster)[1]) as client:
        client.read_data()
        partitionable_cluster.run("cluster", "partition", "host0", "host1")
        check_wait(client.read_data)


@pytest.mark.isolated
def test_standby_forwards_a_deep_read_queue_on_slow_disks(cluster):
    offsets = range(0, 128 * MIB, MIB)
    owner, standby = attach_with_standby(cluster)
    with RawNbdClient(owner) as client:
        for offset in offsets:
            client.write_data(offset, bytes([1 + offset // MIB]) * MIB)
    time.sleep(3)
    for server in ("server0", "server1"):
        cluster.run("fault", "slow", server, "--median", "200ms", "--p99", "300ms", "--max", "300ms")

    def read_blocks():
        for offset in offsets:
            client.send_request(client.READ, offset, BLOCK_SIZE)
        expected = [bytes([1 + offset // MIB]) * BLOCK_SIZE for offset in offsets]
        assert sorted(client.receive_reply() for _ in offsets) == expected

    with RawNbdClient(standby) as client:
        check_wait(read_blocks)


@pytest.mark.isolated
def test_stalled_owner_delays_no_read_through_another(start_cluster, exit_stack):
    cluster = start_cluster(servers=2, hosts=3)
    clients = [exit_stack.enter_context(RawNbdClient(attach_with_standby(cluster, f"vol{index}", owner)[1]))
               for index, owner in enumerate(["host2"] + ["host0"] * 8)]
    for client in clients:
        client.read_data()
    cluster.run("cluster", "pause", "host0")
    for client in clients[1:]:
        for index in range(8):
            client.send_request(client.READ, index * BLOCK_SIZE, BLOCK_SIZE)
    deadline = time.monotonic() + 25
    while time.monotonic() < deadline:
        check_wait(clients[0].read_data)
        time.sleep(0.1)


def test_standby_follows_the_address_of_its_owner(cluster):
    with RawNbdClient(attach_with_standby(cluster)[1]) as client:
        client.read_data()
        cluster.run("cluster", "stop", "host0")
        config_path = cluster.directory / "host0/host.toml"
        config = config_path.read_text()
        address, port = re.search(r"^listen_address = .([0-9.]+):([0-9]+)", config, re.MULTILINE).groups()
        with socket.create_server((address, 0)) as listener:
            new_port = listener.getsockname()[1]
        config_path.write_text(config.replace(f"{address}:{port}", f"{address}:{new_port}"))
        cluster.run("cluster", "start", "host0", check=False)
        wait_until(lambda: cluster.get_volume("vol0")["refreshed"], "the controller reaches host0")
        time.sleep(10)
        client.read_data()
        check_promise(cluster.get_volume("vol0")["host"] == "host0", "a read took the volume")


@pytest.mark.isolated
def test_forwarded_reads_do_not_accumulate_on_a_stalled_owner(cluster):
    read_size = 12 * MIB
    offsets = range(0, 96 * MIB, read_size)
    owner, standby = attach_with_standby(cluster)
    with RawNbdClient(owner) as client:
        for offset in offsets:
            client.write_data(offset, b"x" * read_size)
    for server in ("server0", "server1"):
        cluster.run("fault", "freeze", server, "--duration", "20s")
    cluster.run("cluster", "kill", "controller0")
    with RawNbdClient(standby, timeout=100) as client:
        for offset in offsets:
            client.send_request(client.READ, offset, read_size)
        assert all(client.receive_reply() == b"x" * read_size for _ in offsets)
    byte_count = cluster.read_metrics("host0")["sidewinder_host_request_bytes_total"] - 96 * MIB
    check_promise(byte_count == 96 * MIB, f"the owner read {byte_count // MIB} MiB for 96 MiB of requests")


def test_handover_needs_one_server_after_source_daemon_restarts(cluster):
    owner, standby = attach_with_standby(cluster)
    with RawNbdClient(owner) as client:
        client.write_data(0, OLD_DATA)
    with RawNbdClient(standby, timeout=18) as client:
        time.sleep(6)
        cluster.run("cluster", "kill", "server1")
        cluster.run("cluster", "pause", "host0")
        client.send_request(client.WRITE, 0, data=NEW_DATA)
        time.sleep(0.3)
        cluster.run("cluster", "pause", "controller0")  # Keeps the source's ReportDetach pending.
        cluster.run("cluster", "resume", "host0")
        time.sleep(0.5)
        cluster.run("cluster", "kill", "controller0")
        restart_node(cluster, "host0")
        cluster.run("cluster", "start", "controller0")
        check_promise(measure_wait(client.receive_reply) < 18, "the write waits for server1")


@pytest.mark.isolated
def test_handover_on_slow_disks_meets_the_wait_limit(cluster, exit_stack, start_load):
    owner, standby = (exit_stack.enter_context(RawNbdClient(entry)) for entry in attach_with_standby(cluster))
    cluster.create_volume("load", "1G")
    start_load({"load": cluster.attach_volume("load")}, rate=60)  # The disks make continuous progress.
    for latency in ("300ms", "550ms", "800ms"):  # In steps, so that no disk pauses for stall_timeout.
        for server in cluster.get_node_names("server"):
            cluster.run("fault", "slow", server, "--median", latency, "--p99", latency)
        time.sleep(2)
    for index, client in enumerate([standby, owner] * 2):
        check_wait(lambda: client.write_data(index * MIB, NEW_DATA))
        time.sleep(2)


@pytest.mark.isolated
def test_handovers_in_both_directions_do_not_deadlock(start_cluster, exit_stack):
    cluster = start_cluster(servers=2, hosts=2, transport="plaintext")  # Excludes the CPU time of handshakes.
    client_pairs = []
    for index in range(160):
        name = f"vol{index}"
        cluster.create_volume(name, "1G")
        attachments = (attach_volume(cluster, f"host{index % 2}", name=name),
                       attach_volume(cluster, f"host{1 - index % 2}", "--standby", name=name))
        client_pairs.append([exit_stack.enter_context(RawNbdClient(entry)) for entry in attachments])

    def write_all_volumes(client_index):
        for clients in client_pairs:
            clients[client_index].send_request(RawNbdClient.WRITE, 0, data=bytes(BLOCK_SIZE))
        for clients in client_pairs:
            clients[client_index].receive_reply()

    waits = []
    for client_index in (1, 0, 1):
        time.sleep(2)
        waits.append(measure_wait(lambda: write_all_volumes(client_index)))
    check_promise(sorted(waits)[1] <= MAX_WAIT, f"the rounds took {waits} s")


def test_detach_passes_a_silent_standby_only_if_the_owner_keeps_the_client(cluster):
    def is_refused(*options):
        result = cluster.run("volume", "detach", "vol0", *options, check=False)
        return result.returncode == 1 and "it may have a client" in result.stderr

    owner, _ = attach_with_standby(cluster)
    cluster.run("cluster", "kill", "host1")
    assert is_refused("--host", "host1")
    with RawNbdClient(owner) as client:
        assert is_refused()
        cluster.run("volume", "detach", "vol0", "--host", "host1")
        client.write_data(0, NEW_DATA)
