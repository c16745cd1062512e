"""A write of a closed connection, a stopped QEMU or a replaced VM never lands on newer data."""

import os
import signal
import threading
import time
from contextlib import suppress

import pytest

from case_helpers import MIB, check_promise, get_released_executable, known_bug, wait_for_promise
from harness import SIDEWINDER_EXECUTABLE, wait_until
from harness.debian_programs import unpack_qemu
from restore_helpers import retry_command
from scripted_clients import (BLOCK_SIZE, NEW_DATA, OLD_DATA, RawNbdClient, ScriptedGuest, attach_volume,
                              attach_with_standby, measure_wait, restart_node, stop_host_and_proxies)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=2, hosts=2)


def check_new_data(client):
    actual = client.read_data()
    check_promise(actual == NEW_DATA, f"an acknowledged write was replaced with {actual.strip()}")


def count_discarded_writes(cluster):
    return cluster.sum_metrics("host")["sidewinder_host_discarded_writes_total"]


def get_wait_reason(cluster):
    return cluster.get_volume("vol0").get("wait_reason") or ""


def write_and_disconnect(attachment):
    with RawNbdClient(attachment) as client:
        client.send_request(client.WRITE, 0, data=OLD_DATA * 2)
        client.send_request(client.DISCONNECT)


def queue_write_on_destination(cluster, exit_stack, *fault, frontend="nbd"):
    """Returns the source and the destination of a migration, whose first write follows the `fault`."""
    owner, standby = attach_with_standby(cluster)
    source = ScriptedGuest(exit_stack, owner, frontend)
    destination = ScriptedGuest(exit_stack, standby, frontend, "-incoming", "defer")
    source.migrate_to(destination, cluster.directory)
    cluster.run("cluster", *fault)
    destination.submit_request(0, destination.WRITE, 0, data=OLD_DATA)
    time.sleep(1)
    return source, destination


def replace_vm(cluster, exit_stack, guest, attachment):
    """Returns a new VM on the host of `guest`. Only an incoming one starts while the other host is silent."""
    successor = ScriptedGuest(exit_stack, attachment, "nbd", "-incoming", "defer")
    guest.migrate_to(successor, cluster.directory)
    guest.kill()
    return successor


@pytest.mark.parametrize("has_outage", [False, True])
def test_final_write_on_standby_precedes_later_connection_to_owner(cluster, has_outage):
    for attempt in range(1 if has_outage else 5):
        owner, standby = attach_with_standby(cluster, f"vol{attempt}")
        if has_outage:
            cluster.run("cluster", "pause", "controller0")
        write_and_disconnect(standby)
        with RawNbdClient(owner) as client:
            client.write_data(0, NEW_DATA)
            if has_outage:
                cluster.run("cluster", "resume", "controller0")
            wait_until(lambda: client.read_data(BLOCK_SIZE) == OLD_DATA, "the rest of the write has run")
            check_new_data(client)


def test_final_write_on_standby_precedes_later_connection_in_partition(start_cluster):
    cluster = start_cluster(servers=2, hosts=2, enable_partitions=True)
    owner, standby = attach_with_standby(cluster)
    cluster.run("cluster", "partition", "host1", "host0,controller0")
    write_and_disconnect(standby)
    with RawNbdClient(owner) as client:
        client.write_data(0, NEW_DATA)
        cluster.run("cluster", "heal")
        wait_until(lambda: client.read_data(BLOCK_SIZE) == OLD_DATA, "the rest of the write has run")
        check_new_data(client)


def test_final_write_that_a_standby_reads_late_precedes_later_connection_in_partition(start_cluster):
    cluster = start_cluster(servers=2, hosts=2, enable_partitions=True)
    owner, standby = attach_with_standby(cluster)
    cluster.run("cluster", "partition", "host1", "host0")
    with RawNbdClient(standby) as client:
        cluster.run("cluster", "pause", "host1", "controller0")
        client.send_request(client.WRITE, 0, data=OLD_DATA * 2)
        client.send_request(client.DISCONNECT)
    resume_timer = threading.Timer(0.4, cluster.run, ("cluster", "resume", "host1"))  # Too short for a stall.
    resume_timer.start()
    with RawNbdClient(owner) as client:
        client.write_data(0, NEW_DATA)
        cluster.run("cluster", "resume", "controller0")
        resume_timer.join()
        time.sleep(0.5)
        cluster.run("cluster", "heal")
        wait_until(lambda: client.read_data(BLOCK_SIZE) == OLD_DATA, "the rest of the write has run")
        check_new_data(client)


def test_final_write_on_standby_precedes_a_connection_that_joins_a_running_exchange(start_cluster):
    cluster = start_cluster(servers=2, hosts=2, enable_partitions=True)
    owner, standby = attach_with_standby(cluster)
    cluster.run("cluster", "partition", "host1", "host0")
    connect_thread = threading.Thread(target=lambda: RawNbdClient(owner).close())
    with RawNbdClient(standby) as client:
        cluster.run("cluster", "pause", "controller0")
        connect_thread.start()
        time.sleep(0.6)  # The exchange of that connection is about to time out.
        client.send_request(client.WRITE, 0, data=OLD_DATA * 2)
        client.send_request(client.DISCONNECT)
    with RawNbdClient(owner) as client:
        client.write_data(0, NEW_DATA)
        cluster.run("cluster", "resume", "controller0")
        connect_thread.join()
        time.sleep(0.5)
        cluster.run("cluster", "heal")
        wait_until(lambda: client.read_data(BLOCK_SIZE) == OLD_DATA, "the rest of the write has run")
        check_new_data(client)


@pytest.mark.parametrize("paused_node", ["host1", "controller0"])
def test_final_write_on_standby_spares_a_write_that_it_was_not_told_of(start_cluster, paused_node):
    cluster = start_cluster(servers=2, hosts=2, enable_partitions=True)
    owner, standby = attach_with_standby(cluster)
    with RawNbdClient(standby) as client:
        client.read_data()
        cluster.run("cluster", "pause", paused_node)
        client.send_request(client.WRITE, 0, data=OLD_DATA * 2)
        client.send_request(client.DISCONNECT)
    time.sleep(1)
    if paused_node == "controller0":
        cluster.run("cluster", "partition", "host0", "host1")
    with RawNbdClient(owner) as client:
        client.write_data(0, NEW_DATA)
        cluster.run("cluster", "resume", paused_node)
        time.sleep(2)
        cluster.run("cluster", "heal")
        wait_until(lambda: client.read_data(BLOCK_SIZE) == OLD_DATA, "the rest of the write has run")
        check_new_data(client)


def test_final_write_of_unknown_order_on_a_stalled_standby_is_counted(cluster):
    owner, standby = attach_with_standby(cluster)
    with RawNbdClient(owner) as source:
        with RawNbdClient(standby) as client:
            cluster.run("cluster", "pause", "host1")
            time.sleep(1)
            source.write_data(0, OLD_DATA)
            client.send_request(client.WRITE, 0, data=NEW_DATA * 2)
            client.send_request(client.DISCONNECT)
        cluster.run("cluster", "resume", "host1")
        wait_until(lambda: source.read_data(BLOCK_SIZE) == NEW_DATA, "the rest of the write has run")
        check_promise(source.read_data() == NEW_DATA or count_discarded_writes(cluster) == 1,
                      "a part of the final write was dropped silently")


def test_source_on_a_stalled_host_supersedes_the_destination(cluster):
    owner, standby = attach_with_standby(cluster)
    with RawNbdClient(owner) as source, RawNbdClient(standby) as destination:
        source.write_data(0, bytes(BLOCK_SIZE))
        cluster.run("cluster", "pause", "host0", "controller0")
        destination.send_request(destination.WRITE, MIB, data=OLD_DATA)
        time.sleep(2)
        source.send_request(source.WRITE, 0, data=NEW_DATA)
        cluster.run("cluster", "resume", "host0")
        source.receive_reply()
        time.sleep(1.5)  # The hosts have exchanged their states.
        cluster.run("cluster", "resume", "controller0")
        with suppress(OSError):
            destination.receive_reply()
            destination.write_data(0, OLD_DATA)
        check_new_data(source)


@pytest.mark.parametrize("is_paused", [False, True])
def test_write_that_waits_at_the_stop_completes_with_an_older_destination(cluster, exit_stack, is_paused):
    cluster.executable = get_released_executable("bb4060c")
    restart_node(cluster, "host1")
    cluster.executable = SIDEWINDER_EXECUTABLE
    owner, standby = attach_with_standby(cluster)
    source = ScriptedGuest(exit_stack, owner, "vhost-user")
    destination = ScriptedGuest(exit_stack, standby, "vhost-user", "-incoming", "defer")
    cluster.run("volume", "handover", "vol0", "--host", "host1")
    cluster.run("cluster", "pause", "controller0")
    source.submit_request(1, source.WRITE, 0, data=NEW_DATA)
    source.read_data(MIB, slot=2)  # Completes before the write.
    if is_paused:
        source.run_qmp("stop")
    source.start_migration(destination, cluster.directory)
    time.sleep(1.5)
    cluster.run("cluster", "resume", "controller0")
    source.wait_for_migration(destination)
    if is_paused:
        destination.run_qmp("cont")
    destination.wait_for_request(1, timeout=15)
    assert destination.read_data(slot=3) == NEW_DATA


def test_final_write_on_stalled_owner_fails_no_later_client(cluster):
    owner, standby = attach_with_standby(cluster)
    with RawNbdClient(owner) as client:
        client.read_data()
        cluster.run("cluster", "pause", "host0")
        client.send_request(client.WRITE, MIB, data=OLD_DATA)
        client.send_request(client.DISCONNECT)
    with RawNbdClient(standby) as client:
        client.send_request(client.WRITE, 0, data=NEW_DATA)
        time.sleep(1.5)
        cluster.run("cluster", "resume", "host0")
        client.receive_reply()


@pytest.mark.parametrize("connection_count", [1, 2])
def test_final_write_of_a_client_that_awaits_the_close_fails_no_later_client(cluster, exit_stack,
                                                                             connection_count):
    for server in ("server0", "server1"):
        cluster.run("fault", "slow", server, "--median", "20ms", "--p99", "20ms")
    owner, standby = attach_with_standby(cluster)
    old_clients = [exit_stack.enter_context(RawNbdClient(owner)) for _ in range(connection_count)]
    old_clients[0].write_data(MIB, OLD_DATA)
    cluster.run("cluster", "pause", "host0")
    for old_client in old_clients:
        old_client.send_request(old_client.WRITE, MIB, data=OLD_DATA)
        old_client.send_request(old_client.DISCONNECT)
    with RawNbdClient(standby) as client:
        client.send_request(client.WRITE, 0, data=NEW_DATA)
        time.sleep(1.5)
        cluster.run("cluster", "resume", "host0")
        client.receive_reply()


def test_acknowledged_write_after_a_stall_is_kept_if_its_client_disconnects(cluster, exit_stack):
    for index in range(5):  # The disconnect races with the exchange between the hosts.
        attachments = attach_with_standby(cluster, f"vol{index}")
        source, destination = (exit_stack.enter_context(RawNbdClient(entry)) for entry in attachments)
        source.write_data(0, OLD_DATA)
        cluster.run("cluster", "pause", "host0")
        destination.send_request(destination.WRITE, 0, data=OLD_DATA)
        time.sleep(1.5)
        source.send_request(source.WRITE, 0, data=NEW_DATA)
        resume_thread = threading.Thread(target=cluster.run, args=("cluster", "resume", "host0"))
        resume_thread.start()
        source.receive_reply()
        source.send_request(source.DISCONNECT)
        source.close()
        resume_thread.join()
        with suppress(OSError):
            destination.receive_reply()
        with RawNbdClient(attachments[0]) as client:
            check_new_data(client)


@pytest.mark.parametrize("is_saving", [False, True])
def test_terminated_destination_spares_a_resumed_source_that_it_never_reached(start_cluster, exit_stack,
                                                                              is_saving):
    cluster = start_cluster(servers=2, hosts=2, enable_partitions=True)
    cluster.run("cluster", "partition", "host0", "host1")
    cluster.create_volume("vol0", "1G")
    source = ScriptedGuest(exit_stack, attach_volume(cluster, "host0"), "vhost-user")
    destination = ScriptedGuest(exit_stack, attach_volume(cluster, "host1", "--standby"), "vhost-user",
                                "-incoming", "defer")
    source.migrate_to(destination, cluster.directory)
    cluster.run("cluster", "pause", "controller0")
    destination.submit_request(0, destination.WRITE, 0, data=OLD_DATA)
    time.sleep(1)
    if is_saving:
        destination.run_qmp("migrate-set-parameters", **{"max-bandwidth": 1000})
        destination.run_qmp("migrate", uri="exec:cat >/dev/null")
        wait_until(lambda: destination.run_qmp("query-migrate")["status"] == "active", "the save runs")
    destination.process.terminate()
    time.sleep(1)
    source.run_qmp("cont")
    source.write_data(0, NEW_DATA)
    cluster.run("cluster", "resume", "controller0")
    time.sleep(4)
    check_new_data(source)


def test_final_write_on_an_owner_that_reaches_no_server_blocks_no_handover(start_cluster):
    cluster = start_cluster(servers=2, hosts=2, enable_partitions=True)
    owner, standby = attach_with_standby(cluster)
    cluster.run("cluster", "partition", "host0", "server0,server1")
    write_and_disconnect(owner)
    with RawNbdClient(standby, timeout=6) as client:
        check_promise(measure_wait(lambda: client.write_data(MIB, NEW_DATA)) < 6, "the write waits")


@known_bug("a daemon does not store which ranges it has written", "the final write was dropped and counted")
def test_final_write_on_a_former_owner_runs_after_a_restart_of_the_new_one(start_cluster):
    cluster = start_cluster(servers=2, hosts=2, enable_partitions=True)
    owner, standby = attach_with_standby(cluster)
    cluster.run("cluster", "partition", "host0", "server0,server1")
    write_and_disconnect(owner)
    with RawNbdClient(standby) as client:
        client.write_data(MIB, NEW_DATA)
    restart_node(cluster, "host1")
    cluster.run("cluster", "heal")
    with RawNbdClient(standby) as client:
        wait_for_promise(lambda: client.read_data() == OLD_DATA or count_discarded_writes(cluster) == 1,
                         "the final write has run or is counted", 6)
        check_promise(count_discarded_writes(cluster) == 0, "the final write was dropped and counted")


@pytest.mark.parametrize("case", ["abandoned write", "read", "throttled write", "before the standby"])
def test_final_write_beside_other_requests_blocks_no_handover(start_cluster, case):
    cluster = start_cluster(servers=2, hosts=2, enable_partitions=True)
    cluster.create_volume("vol0", "1G")
    owner = attach_volume(cluster, "host0")
    if case != "before the standby":
        standby = attach_volume(cluster, "host1", "--standby")
    if case == "throttled write":
        cluster.run("volume", "limit", "vol0", "--bandwidth", "1M")
    cluster.run("cluster", "partition", "host0", "server0,server1")
    with RawNbdClient(owner) as other_client, RawNbdClient(owner) as client:
        if case == "abandoned write":
            other_client.send_request(client.WRITE, 2 * MIB, data=OLD_DATA)
        if case in ("read", "throttled write"):
            client.send_request(client.READ, 2 * MIB, 16 * MIB)
        client.send_request(client.WRITE, 0, data=OLD_DATA)
        client.send_request(client.DISCONNECT)
        time.sleep(0.5)
    if case == "before the standby":
        standby = attach_volume(cluster, "host1", "--standby")
    with RawNbdClient(standby, timeout=4) as client:
        check_promise(measure_wait(lambda: client.write_data(MIB, NEW_DATA)) < 4, "the write waits")
        cluster.run("cluster", "heal")
        if case == "before the standby":
            wait_until(lambda: count_discarded_writes(cluster) == 1, "the final write is counted")
        else:
            wait_until(lambda: client.read_data() == OLD_DATA, "the final write has run")
            assert count_discarded_writes(cluster) == 0


def test_final_write_that_the_detach_of_a_standby_drops_is_counted(start_cluster):
    cluster = start_cluster(servers=2, hosts=2, enable_partitions=True)
    _, standby = attach_with_standby(cluster)
    cluster.run("cluster", "partition", "host1", "server0,server1")
    write_and_disconnect(standby)
    cluster.run("volume", "detach", "vol0", "--host", "host1")
    wait_until(lambda: count_discarded_writes(cluster) == 1, "the final write is counted")


def test_final_write_that_a_handover_leaves_behind_runs_below_later_writes(start_cluster):
    cluster = start_cluster(servers=2, hosts=2, enable_partitions=True)
    owner, standby = attach_with_standby(cluster)
    cluster.run("cluster", "partition", "host0", "server0,server1")
    write_and_disconnect(owner)
    with RawNbdClient(standby) as client:
        client.write_data(0, NEW_DATA)
        cluster.run("cluster", "heal")
        wait_until(lambda: client.read_data(BLOCK_SIZE) == OLD_DATA, "the rest of the write has run")
        check_new_data(client)


@pytest.mark.parametrize("frontend", ["nbd", "vhost-user"])
def test_write_of_terminated_destination_on_stalled_host_spares_resumed_source(cluster, exit_stack, frontend):
    source, destination = queue_write_on_destination(cluster, exit_stack, "pause", "host1", frontend=frontend)
    destination.process.terminate()
    time.sleep(1)
    source.run_qmp("cont")
    source.write_data(0, NEW_DATA)
    cluster.run("cluster", "resume", "host1")
    time.sleep(3)
    check_new_data(source)


def test_write_that_a_pause_leaves_on_a_standby_runs_after_the_resume(cluster, exit_stack):
    _, destination = queue_write_on_destination(cluster, exit_stack, "pause", "controller0",
                                                frontend="vhost-user")
    destination.run_qmp("stop")
    cluster.run("cluster", "resume", "controller0")
    destination.run_qmp("cont")
    destination.wait_for_request(0)
    assert destination.read_data() == OLD_DATA


def test_final_write_on_standby_spares_a_write_before_the_owners_restart(start_cluster):
    cluster = start_cluster(servers=2, hosts=2, enable_partitions=True)
    owner, standby = attach_with_standby(cluster)
    cluster.run("cluster", "partition", "host1", "host0,controller0")
    write_and_disconnect(standby)
    time.sleep(1)
    with RawNbdClient(owner) as client:
        client.write_data(0, NEW_DATA)
    restart_node(cluster, "host0")
    cluster.run("cluster", "heal")
    wait_until(lambda: cluster.get_volume("vol0")["host"] == "host1", "the standby has taken the volume")
    time.sleep(3)  # The write first waits for two exchanges.
    with RawNbdClient(standby) as client:
        check_new_data(client)


@pytest.mark.parametrize("frontend", ["nbd", "vhost-user"])
@pytest.mark.parametrize("is_killed", [True, False])
def test_write_of_abandoned_destination_spares_resumed_source(cluster, exit_stack, frontend, is_killed):
    owner, standby = attach_with_standby(cluster)
    source = ScriptedGuest(exit_stack, owner, frontend)
    destination = ScriptedGuest(exit_stack, standby, frontend, "-incoming", "defer")
    source.migrate_to(destination, cluster.directory)
    cluster.run("cluster", "pause", "controller0")
    destination.submit_request(0, destination.WRITE, 0, data=OLD_DATA)
    destination.read_data(MIB, slot=1)  # Shows that the standby has received the write.
    if is_killed:
        destination.kill()
        ScriptedGuest(exit_stack, standby, frontend, "-incoming", "defer")
    else:
        destination.process.terminate()  # QEMU then waits for the write.
    time.sleep(3)
    source.run_qmp("cont")
    source.write_data(0, NEW_DATA)
    cluster.run("cluster", "resume", "controller0")
    time.sleep(5)
    check_new_data(source)


def test_paused_destination_does_not_replay_what_the_drain_left(cluster, exit_stack):
    command = unpack_qemu("trixie")
    owner, standby = attach_with_standby(cluster)
    cluster.run("volume", "limit", "vol0", "--bandwidth", "32M")
    source = ScriptedGuest(exit_stack, owner, "vhost-user", command=command)
    destination = ScriptedGuest(exit_stack, standby, "vhost-user", "-incoming", "defer", "-S",
                                command=command)
    for slot in range(1, 7):
        source.submit_request(slot, source.READ, 32 * MIB * slot, 32 * MIB)
    source.submit_request(0, source.WRITE, 0, data=OLD_DATA)
    source.migrate_to(destination, cluster.directory)
    source.run_qmp("cont")
    source.wait_for_request(0)
    source.write_data(0, NEW_DATA)
    cluster.run("volume", "limit", "vol0", "--bandwidth", 0)
    restart_node(cluster, "host1")
    time.sleep(6)
    check_new_data(source)


@pytest.mark.parametrize("becomes_owner", [False, True])
def test_stopped_source_without_inflight_region_does_not_replay(cluster, exit_stack, becomes_owner):
    owner, standby = attach_with_standby(cluster)
    socket_link = cluster.directory / "link"  # Selects the time of the reconnect.
    socket_link.symlink_to(owner["vhost_user_socket_path"])
    source = ScriptedGuest(exit_stack, {"vhost_user_socket_path": socket_link}, "vhost-user")
    source.write_data(0, bytes(BLOCK_SIZE))
    destination = ScriptedGuest(exit_stack, standby, "vhost-user", "-incoming", "defer")
    socket_link.unlink()
    stop_host_and_proxies(cluster)
    source.start_driver()  # The reset frees the region.
    source.submit_request(0, source.WRITE, 0, data=OLD_DATA)
    source.migrate_to(destination, cluster.directory)
    cluster.run("cluster", "start", "host0")
    destination.wait_for_request(0)
    destination.write_data(0, NEW_DATA)
    socket_link.symlink_to(owner["vhost_user_socket_path"])
    if becomes_owner:
        cluster.run("volume", "handover", "vol0", "--host", "host0")
    time.sleep(6)
    check_new_data(destination)


def test_stopped_source_does_not_replay_after_both_hosts_are_detached(cluster, exit_stack):
    owner, standby = attach_with_standby(cluster)
    source = ScriptedGuest(exit_stack, owner, "vhost-user")
    source.write_data(0, bytes(BLOCK_SIZE))
    destination = ScriptedGuest(exit_stack, standby, "vhost-user", "-incoming", "defer")
    stop_host_and_proxies(cluster)
    source.submit_request(0, source.WRITE, 0, data=OLD_DATA)
    source.migrate_to(destination, cluster.directory)
    source.process.send_signal(signal.SIGSTOP)  # It reconnects only to the next attachment.
    cluster.run("cluster", "start", "host0")
    destination.wait_for_request(0)
    destination.write_data(0, NEW_DATA)
    time.sleep(1.5)  # The standby has polled.
    destination.kill()
    cluster.run("volume", "detach", "vol0")
    attachment = attach_volume(cluster, "host0")
    source.process.send_signal(signal.SIGCONT)
    wait_until(lambda: "disconnected" not in str(source.run_qmp("query-chardev")), "QEMU reconnects")
    time.sleep(1)
    with RawNbdClient(attachment) as client:
        check_new_data(client)


def test_superseded_destination_is_refused_after_both_hosts_are_detached(cluster, exit_stack):
    source, destination = queue_write_on_destination(cluster, exit_stack, "pause", "controller0")
    source.run_qmp("cont")
    source.write_data(0, NEW_DATA)
    with pytest.raises(OSError):
        destination.wait_for_request(0)
    cluster.run("cluster", "resume", "controller0")
    cluster.run("volume", "detach", "vol0")
    with RawNbdClient(attach_volume(cluster, "host1")) as client:
        destination.submit_request(0, destination.WRITE, 0, data=OLD_DATA)
        time.sleep(2)
        check_new_data(client)


def test_final_nbd_write_precedes_later_vhost_user_connection(cluster, exit_stack):
    for name in ("vol0", "vol1"):
        cluster.create_volume(name, "1G")
        attachment = attach_volume(cluster, "host0", name=name)
        cluster.run("volume", "limit", name, "--bandwidth", "1M")
        with RawNbdClient(attachment) as client:
            client.write_data(MIB, bytes(8 * MIB))  # Delays the next request by 8 s.
            for index in range(8192):
                client.send_request(client.WRITE, MIB + 512 * index, data=bytes(512))
            client.send_request(client.WRITE, 0, data=OLD_DATA)
            client.send_request(client.DISCONNECT)
        guest = ScriptedGuest(exit_stack, attachment, "vhost-user")
        guest.write_data(0, NEW_DATA, timeout=60)
        time.sleep(1)
        check_new_data(guest)


@pytest.mark.parametrize("is_restart", [False, True])
def test_detach_runs_throttled_writes_before_disconnect(cluster, is_restart):
    write_count = 50
    cluster.create_volume("vol0", "1G")
    cluster.run("volume", "limit", "vol0", "--iops", 20)
    with RawNbdClient(attach_volume(cluster, "host0")) as client:
        for index in range(write_count):
            client.send_request(client.WRITE, index * BLOCK_SIZE, data=NEW_DATA)
        client.send_request(client.DISCONNECT)
    if is_restart:
        restart_node(cluster, "host0")
    cluster.run("volume", "detach", "vol0")
    with RawNbdClient(attach_volume(cluster, "host0")) as client:
        stored_count = client.read_data(0, write_count * BLOCK_SIZE).count(NEW_DATA)
    check_promise(stored_count == write_count, f"{stored_count} of {write_count} writes are stored")


def test_detach_waits_for_stalled_writes_before_disconnect(cluster):
    cluster.create_volume("vol0", "1G")
    with RawNbdClient(attach_volume(cluster, "host0")) as client:
        cluster.run("cluster", "pause", "server0", "server1")
        for offset in (MIB, 33 * MIB):  # These keep the last write in the host's memory.
            client.send_request(client.WRITE, offset, data=b"x" * 32 * MIB)
        client.send_request(client.WRITE, 0, data=NEW_DATA)
        client.send_request(client.DISCONNECT)
    cluster.run("volume", "detach", "vol0", check=False)
    cluster.run("cluster", "resume", "server0", "server1")
    wait_until(lambda: cluster.run("volume", "detach", "vol0", check=False).returncode == 0, "it is detached")
    with RawNbdClient(attach_volume(cluster, "host0")) as client:
        check_new_data(client)


@pytest.mark.parametrize("frontend, is_standby", [("vhost-user", False), ("nbd", False), ("nbd", True)])
def test_replaced_vm_cannot_write_after_volume_returns(cluster, exit_stack, frontend, is_standby):
    cluster.create_volume("vol0", "1G")
    old_attachment = attach_volume(cluster, "host0")
    old_guest = ScriptedGuest(exit_stack, old_attachment, frontend)
    old_guest.write_data(0, bytes(BLOCK_SIZE))
    cluster.run("cluster", "pause", "host0")
    old_guest.submit_request(0, old_guest.WRITE, 0, data=OLD_DATA)
    with RawNbdClient(attach_volume(cluster, "host1", "--takeover")) as client:
        client.write_data(0, NEW_DATA)
    cluster.run("cluster", "resume", "host0")
    wait_until(lambda: not os.path.exists(old_attachment["vhost_user_socket_path"]), "host0 is fenced")
    if not is_standby:
        restart_node(cluster, "host0")
        cluster.run("volume", "detach", "vol0")
    attachment = attach_volume(cluster, "host0", *(["--standby"] if is_standby else []))
    time.sleep(8)
    with RawNbdClient(attachment) as client:
        check_new_data(client)


@pytest.mark.parametrize("frontend", ["nbd", "vhost-user"])
def test_write_of_terminated_vm_precedes_its_successor_on_the_same_host(cluster, exit_stack, frontend):
    cluster.create_volume("vol0", "1G")
    old_guest = ScriptedGuest(exit_stack, attach_volume(cluster, "host0"), "nbd")
    old_guest.write_data(0, bytes(BLOCK_SIZE))
    cluster.run("volume", "detach", "vol0")
    old_guest.submit_request(0, old_guest.WRITE, 0, data=OLD_DATA)
    time.sleep(0.5)
    old_guest.process.terminate()
    time.sleep(3)  # QEMU retries 3 and 7 s after the request.
    guest = ScriptedGuest(exit_stack, attach_volume(cluster, "host0"), frontend)
    guest.write_data(0, NEW_DATA)
    wait_until(lambda: old_guest.process.poll() is not None
               or cluster.get_volume("vol0")["refused_process_ids"], "the old VM cannot write", 60)
    check_new_data(guest)


def test_vm_continues_after_detach_and_attach_to_its_host(cluster, exit_stack):
    owner, _ = attach_with_standby(cluster)
    guest = ScriptedGuest(exit_stack, owner, "vhost-user")
    guest.write_data(0, NEW_DATA)
    cluster.run("volume", "detach", "vol0")
    attach_volume(cluster, "host0")
    check_new_data(guest)


def test_client_that_reconnected_and_then_closed_may_return(cluster):
    cluster.create_volume("vol0", "1G")
    attachment = attach_volume(cluster, "host0")
    with RawNbdClient(attachment):
        restart_node(cluster, "host0")
    cluster.wait_until_healthy()
    with RawNbdClient(attachment) as client:
        client.write_data(0, NEW_DATA)
    for host in ("host1", "host0"):
        cluster.run("volume", "detach", "vol0")
        with RawNbdClient(attach_volume(cluster, host)) as client:
            check_new_data(client)
            client.write_data(0, NEW_DATA)


@pytest.mark.parametrize("frontend, write_count, trigger", [
    ("vhost-user", 4, "limit"), ("nbd", 20, "depth"), ("nbd", 1, "restart"),
    ("nbd", 1, "outage")])
def test_queued_writes_of_terminated_destination_spare_resumed_source(cluster, exit_stack, frontend,
                                                                      write_count, trigger):
    owner, standby = attach_with_standby(cluster)
    source = ScriptedGuest(exit_stack, owner, frontend)
    destination = ScriptedGuest(exit_stack, standby, frontend, "-incoming", "defer")
    source.migrate_to(destination, cluster.directory)
    if trigger == "limit":
        cluster.run("volume", "limit", "vol0", "--bandwidth", "1M")
    if trigger == "outage":
        cluster.run("cluster", "stop", "host1")
    cluster.run("cluster", "pause", "controller0")
    if trigger == "limit":
        destination.submit_request(21, destination.READ, 100 * MIB, 6 * MIB)  # Delays the writes by 6 s.
    for slot in range(write_count):
        destination.submit_request(slot, destination.WRITE, slot * MIB, data=OLD_DATA)
    time.sleep(0.3)
    destination.process.terminate()
    time.sleep(3)
    source.run_qmp("cont")
    for slot in range(write_count):
        source.write_data(slot * MIB, NEW_DATA)
    if trigger == "restart":
        restart_node(cluster, "host1")
    cluster.run("cluster", "resume", "controller0")
    if trigger == "outage":
        cluster.run("cluster", "start", "host1")
    time.sleep(8)
    lost_slots = [slot for slot in range(write_count) if source.read_data(slot * MIB) != NEW_DATA]
    check_promise(not lost_slots, f"the acknowledged writes of slots={lost_slots} were replaced")


def test_write_of_cut_off_destination_spares_resumed_source(start_cluster, exit_stack):
    cluster = start_cluster(servers=2, hosts=2, enable_partitions=True)
    source, destination = queue_write_on_destination(cluster, exit_stack, "partition", "host1",
                                                     "host0,server0,server1")
    destination.process.terminate()
    time.sleep(2)
    source.run_qmp("cont")
    source.write_data(0, NEW_DATA)
    cluster.run("cluster", "pause", "host0")  # Keeps the hosts apart while the partition changes.
    cluster.run("cluster", "pause", "host1")
    cluster.run("cluster", "heal")
    cluster.run("cluster", "partition", "host1", "host0")
    cluster.run("cluster", "resume", "host0", "host1")
    time.sleep(4)
    cluster.run("cluster", "heal")
    destination.process.wait(timeout=60)
    check_new_data(source)


def test_write_of_terminated_destination_spares_source_that_has_exited(cluster, exit_stack):
    source, destination = queue_write_on_destination(cluster, exit_stack, "stop", "host1")
    destination.process.terminate()
    source.run_qmp("cont")
    source.write_data(0, NEW_DATA)
    guest = replace_vm(cluster, exit_stack, source, cluster.get_volume("vol0"))
    cluster.run("cluster", "start", "host1")
    wait_until(lambda: destination.process.poll() is not None
               or "Detach the host" in get_wait_reason(cluster), "the destination has sent its write", 60)
    check_new_data(guest)
    time.sleep(0.5)  # A shorter wait of the destination would look like a handover.
    guest.write_data(MIB, NEW_DATA)
    destination.process.wait(timeout=60)
    check_new_data(guest)


@pytest.mark.parametrize("is_source_running", [False, True])
def test_nbd_migration_after_an_outage_continues_at_the_detach(cluster, exit_stack, is_source_running):
    owner, standby = attach_with_standby(cluster)
    source = ScriptedGuest(exit_stack, owner, "nbd")
    destination = ScriptedGuest(exit_stack, standby, "nbd", "-incoming", "defer")
    cluster.run("cluster", "stop", "host1")
    time.sleep(1)
    source.write_data(0, OLD_DATA)
    cluster.run("cluster", "start", "host1")
    source.migrate_to(destination, cluster.directory)
    destination.submit_request(0, destination.WRITE, 0, data=NEW_DATA)
    time.sleep(0.5)
    if not is_source_running:
        source.kill()
    cluster.run("volume", "detach", "vol0", "--host", "host0")
    destination.wait_for_request(0)
    check_new_data(destination)


def migrate_and_limit_iops(cluster, exit_stack):
    """Returns the owner's attachment, the source and the destination, which has written OLD_DATA."""
    owner, standby = attach_with_standby(cluster)
    source = ScriptedGuest(exit_stack, owner, "nbd")
    source.write_data(0, bytes(BLOCK_SIZE))
    destination = ScriptedGuest(exit_stack, standby, "nbd", "-incoming", "defer")
    source.migrate_to(destination, cluster.directory)
    destination.write_data(0, OLD_DATA)
    cluster.run("volume", "limit", "vol0", "--iops", 2)
    return owner, source, destination


@pytest.mark.parametrize("fault", ["limit", "outage", "partition"])
def test_terminated_destination_that_has_written_spares_resumed_source(start_cluster, exit_stack, fault):
    write_count = 40  # QEMU sends 16 at a time.
    cluster = start_cluster(servers=2, hosts=2, enable_partitions=fault == "partition")
    owner, source, destination = migrate_and_limit_iops(cluster, exit_stack)
    if fault == "outage":
        cluster.run("cluster", "kill", "host1")
    if fault == "partition":
        cluster.run("cluster", "partition", "host0", "host1")
    for slot in range(write_count):
        destination.submit_request(slot, destination.WRITE, slot * BLOCK_SIZE, data=OLD_DATA)
    time.sleep(1.3)
    destination.process.terminate()
    last_offset = (write_count - 1) * BLOCK_SIZE
    source.run_qmp("cont")
    source.submit_request(0, source.WRITE, last_offset, data=NEW_DATA)
    if fault == "outage":
        cluster.run("cluster", "start", "host1")
    source.wait_for_request(0)
    source.kill()
    cluster.run("volume", "limit", "vol0", "--iops", 0)
    if fault == "partition":
        time.sleep(2)
        cluster.run("cluster", "heal")
    wait_until(lambda: destination.process.poll() is not None
               or cluster.get_volume("vol0")["standby_refused_process_ids"], "it cannot write", 60)
    with RawNbdClient(owner) as client:
        check_promise(client.read_data(last_offset) == NEW_DATA, "the destination has overwritten its source")


@pytest.mark.parametrize("fault", ["partition", "source restart", "destination restart", "lost report"])
def test_terminated_destination_spares_a_source_whose_host_missed_its_first_write(start_cluster, exit_stack,
                                                                                  fault):
    write_count = 40
    cluster = start_cluster(servers=2, hosts=2, enable_partitions=True)
    owner, standby = attach_with_standby(cluster)
    source = ScriptedGuest(exit_stack, owner, "nbd")
    source.write_data(0, bytes(BLOCK_SIZE))
    if fault in ("partition", "lost report"):
        cluster.run("cluster", "partition", "host0", "host1")
    destination = ScriptedGuest(exit_stack, standby, "nbd", "-incoming", "defer")
    source.migrate_to(destination, cluster.directory)
    if fault == "destination restart":
        restart_node(cluster, "host1")
        time.sleep(4)  # The destination's next write is too late to be a repeated one.
    destination.write_data(0, OLD_DATA)
    if fault == "source restart":
        restart_node(cluster, "host0")
        time.sleep(4)  # The source's next write is too late to be a repeated one.
    cluster.run("volume", "limit", "vol0", "--iops", 2)
    for slot in range(write_count):
        destination.submit_request(slot, destination.WRITE, slot * BLOCK_SIZE, data=OLD_DATA)
    time.sleep(0.3)
    destination.process.terminate()
    if fault == "lost report":
        destination.process.send_signal(signal.SIGSTOP)
    last_offset = (write_count - 1) * BLOCK_SIZE
    source.run_qmp("cont")
    source.write_data(last_offset, NEW_DATA)
    source.kill()
    cluster.run("volume", "limit", "vol0", "--iops", 0)
    if fault == "lost report":
        restart_node(cluster, "host0")
        destination.process.send_signal(signal.SIGCONT)
    time.sleep(1)
    cluster.run("cluster", "heal")
    destination.process.wait(timeout=60)
    with RawNbdClient(cluster.get_volume("vol0")) as client:
        check_promise(client.read_data(last_offset) == NEW_DATA, "the destination has overwritten its source")


def submit_writes_and_terminate(guest, write_count=40):
    """Returns the offset of the last write. QEMU sends 16 at a time."""
    guest.run_qmp("stop")  # QEMU then reads all requests at once.
    for slot in range(write_count):
        guest.submit_request(slot, guest.WRITE, slot * BLOCK_SIZE, data=OLD_DATA)
    guest.run_qmp("cont")
    time.sleep(0.1)
    guest.process.terminate()
    return (write_count - 1) * BLOCK_SIZE


@pytest.mark.parametrize("case", ["resumes at once", "has never written", "booted on the standby"])
def test_terminated_destination_spares_a_source_with_a_single_write(cluster, exit_stack, case):
    owner, standby = attach_with_standby(cluster)
    if case == "booted on the standby":
        cluster.run("volume", "handover", "vol0", "--host", "host1")
    source = ScriptedGuest(exit_stack, owner, "nbd")
    destination = ScriptedGuest(exit_stack, standby, "nbd", "-incoming", "defer")
    source.migrate_to(destination, cluster.directory)
    if case == "resumes at once":
        cluster.run("cluster", "pause", "controller0")  # Delays the handover.
    else:
        destination.write_data(0, OLD_DATA)
        cluster.run("volume", "limit", "vol0", "--iops", 2)
    offset = submit_writes_and_terminate(destination)
    source.run_qmp("cont")
    source.write_data(offset, NEW_DATA)
    source.kill()
    cluster.run("cluster", "resume", "controller0")
    cluster.run("volume", "limit", "vol0", "--iops", 0)
    destination.process.wait(timeout=60)
    with RawNbdClient(owner) as client:
        check_promise(client.read_data(offset) == NEW_DATA, "the destination has overwritten its source")


@pytest.mark.parametrize("has_earlier_events", [False, True])
def test_terminated_destination_spares_a_source_that_is_busy_at_the_handover(start_cluster, exit_stack,
                                                                             has_earlier_events):
    cluster = start_cluster(servers=2, hosts=2, enable_partitions=True)
    cluster.create_volume("vol0", "1G")
    owner = attach_volume(cluster, "host0")
    if has_earlier_events:  # The source has arrived by migration, and has reconnected.
        source = replace_vm(cluster, exit_stack, ScriptedGuest(exit_stack, owner, "nbd"), owner)
        restart_node(cluster, "host0")
        source.read_data()
    standby = attach_volume(cluster, "host1", "--standby")
    if not has_earlier_events:
        source = ScriptedGuest(exit_stack, owner, "nbd")
    destination = ScriptedGuest(exit_stack, standby, "nbd", "-incoming", "defer")
    source.migrate_to(destination, cluster.directory)
    for server in ("server0", "server1"):
        cluster.run("fault", "slow", server, "--median", "200ms", "--p99", "200ms")
    cluster.run("cluster", "partition", "host0", "host1")
    cluster.run("cluster", "pause", "controller0")  # Delays the handover.
    offset = submit_writes_and_terminate(destination)
    destination.process.send_signal(signal.SIGSTOP)  # Its last writes follow those of the source.
    source.run_qmp("cont")
    for index in range(8):  # With two batches outstanding, the source is never idle.
        if index == 1:
            cluster.run("cluster", "resume", "controller0")
        for slot in range(index % 2 * 16, index % 2 * 16 + 16):
            if index >= 2:
                source.wait_for_request(slot)
            source.submit_request(slot, source.WRITE, MIB + slot * BLOCK_SIZE, data=NEW_DATA)
    source.write_data(offset, NEW_DATA, slot=32)
    source.kill()
    destination.process.send_signal(signal.SIGCONT)
    cluster.run("cluster", "heal")
    destination.process.wait(timeout=60)
    with RawNbdClient(owner) as client:
        check_promise(client.read_data(offset) == NEW_DATA, "the destination has overwritten its source")


def test_stalled_destination_spares_the_successor_of_its_resumed_source(start_cluster, exit_stack):
    cluster = start_cluster(servers=2, hosts=2, enable_partitions=True)
    owner, source, destination = migrate_and_limit_iops(cluster, exit_stack)
    offset = submit_writes_and_terminate(destination)
    destination.process.send_signal(signal.SIGSTOP)
    cluster.run("volume", "limit", "vol0", "--iops", 0)  # Its host then has no write of it.
    cluster.run("cluster", "partition", "host0", "host1")
    source.run_qmp("cont")
    source.write_data(0, NEW_DATA)
    guest = replace_vm(cluster, exit_stack, source, owner)
    guest.write_data(offset, NEW_DATA)
    destination.process.send_signal(signal.SIGCONT)
    time.sleep(1)
    cluster.run("cluster", "heal")
    destination.process.wait(timeout=60)
    check_promise(guest.read_data(offset) == NEW_DATA, "the destination has overwritten the new VM's data")


def test_resumed_source_keeps_its_disk_while_its_destination_requests_it_in_a_partition(start_cluster,
                                                                                        exit_stack):
    cluster = start_cluster(servers=2, hosts=2, enable_partitions=True)
    _, source, destination = migrate_and_limit_iops(cluster, exit_stack)
    offset = submit_writes_and_terminate(destination)
    destination.process.send_signal(signal.SIGSTOP)
    cluster.run("volume", "limit", "vol0", "--iops", 0)  # Its host then has no write of it.
    cluster.run("cluster", "partition", "host0", "host1")
    source.run_qmp("cont")
    source.write_data(offset, NEW_DATA)
    destination.process.send_signal(signal.SIGCONT)
    time.sleep(1)
    source.write_data(0, NEW_DATA, timeout=10)
    cluster.run("cluster", "heal")
    destination.process.wait(timeout=60)
    check_promise(source.read_data(offset) == NEW_DATA, "the destination has overwritten its source")


@known_bug("a resumed source whose daemon restarts waits for contact with its destination's host",
           "the source has waited 10 s: standby host1: an NBD client's write waits for the other host .*")
def test_resumed_source_writes_after_its_daemon_restarts_in_a_partition(start_cluster, exit_stack):
    cluster = start_cluster(servers=2, hosts=2, enable_partitions=True)
    _, source, destination = migrate_and_limit_iops(cluster, exit_stack)
    cluster.run("volume", "limit", "vol0", "--iops", 0)
    cluster.run("cluster", "partition", "host0", "host1")
    source.run_qmp("cont")
    source.write_data(0, NEW_DATA)
    destination.submit_request(0, destination.WRITE, MIB, data=OLD_DATA)
    time.sleep(3)
    restart_node(cluster, "host0")
    try:
        source.write_data(0, NEW_DATA, timeout=10)
    except TimeoutError:
        check_promise(False, f"the source has waited 10 s: {get_wait_reason(cluster)}")


def test_vm_migrates_back_and_forth_beside_its_stopped_sources(cluster, exit_stack):
    attachments = attach_with_standby(cluster)
    guest = ScriptedGuest(exit_stack, attachments[0], "nbd")
    for index in range(1, 5):
        guest.write_data(0, OLD_DATA)
        source, guest = guest, ScriptedGuest(exit_stack, attachments[index % 2], "nbd", "-incoming", "defer")
        source.migrate_to(guest, cluster.directory)
        guest.write_data(0, OLD_DATA)
        with RawNbdClient(attachments[1 - index % 2]) as client:
            assert client.read_data() == OLD_DATA
        cluster.run("volume", "handover", "vol0", "--host", f"host{1 - index % 2}")
    guest.write_data(0, NEW_DATA)
    guest.kill()
    source.run_qmp("cont")
    source.write_data(0, NEW_DATA)


@pytest.mark.parametrize("fault", ["partition", "outage", "missed detach"])
def test_waiting_destination_is_refused_after_both_hosts_are_detached(start_cluster, exit_stack, fault):
    cluster = start_cluster(servers=2, hosts=2, enable_partitions=True)
    trigger = ("partition", "host1", "host0,server0,server1") if fault == "partition" else ("kill", "host1")
    source, destination = queue_write_on_destination(cluster, exit_stack, *trigger)
    destination.process.send_signal(signal.SIGSTOP)  # It reconnects only to the next attachment.
    source.run_qmp("cont")
    source.write_data(0, NEW_DATA)
    source.kill()
    if fault == "outage":
        cluster.run("cluster", "start", "host1")
    cluster.run("volume", "detach", "vol0", "--force")
    cluster.run("cluster", "heal")
    if fault == "missed detach":
        cluster.run("cluster", "start", "host1")
    retry_command(cluster, "volume", "attach", "vol0", "--host", "host1")
    destination.process.send_signal(signal.SIGCONT)
    with RawNbdClient(cluster.get_volume("vol0")) as client:
        wait_until(lambda: cluster.get_volume("vol0")["refused_process_ids"]
                   or client.read_data() != NEW_DATA, "the destination has reconnected")
        check_new_data(client)
