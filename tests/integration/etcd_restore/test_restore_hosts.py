"""Guests keep running through a restore of etcd, and their volumes keep their hosts."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from threading import Event

import pytest

from case_helpers import check_promise, known_bug, wait_for_promise
from control_helpers import list_check_codes, list_events, wait_for_control_plane
from harness import connect_nbd
from restore_helpers import (NEW_DATA, OLD_DATA, add_node, check_content, check_verification_waits,
                             check_write, create_written_volume, restore_etcd, retry_command, save_snapshot,
                             stop_control_plane, wait_for_recovery, wait_for_volume, write_volume)


@contextmanager
def write_continuously(client_groups):
    """One thread per group writes through its clients in turn. Yields the list of latencies in seconds."""
    def write_in_turn(clients):
        while not stop_event.wait(0.01):
            for client in clients:
                start_time = time.monotonic()
                check_write(client, NEW_DATA[:4096])
                latencies.append(time.monotonic() - start_time)

    latencies, stop_event = [], Event()
    with ThreadPoolExecutor(len(client_groups)) as executor:
        results = executor.map(write_in_turn, client_groups)
        try:
            yield latencies
        finally:
            stop_event.set()
        list(results)


def attach_standby(cluster, name="vol0"):
    return cluster.run_json("volume", "attach", name, "--host", "host1", "--standby")["nbd_uri"]


@pytest.mark.parametrize("case", ["empty_etcd", "added_host", "power_loss", "plaintext"])
def test_host_that_registers_late_keeps_its_volume(start_cluster, case):
    cluster = start_cluster(servers=2, hosts=2, enable_partitions=True,
                            transport="plaintext" if case == "plaintext" else "tls")
    if case == "added_host":
        save_snapshot(cluster)
    host = add_node(cluster, "host") if case == "added_host" else "host0"
    with connect_nbd(create_written_volume(cluster, OLD_DATA, host=host)) as client:
        stop_control_plane(cluster)
        fault = ["power-loss"] if case == "power_loss" else ["partition", "controller0"]
        cluster.run("cluster", *fault, host)
        restore_etcd(cluster, uses_snapshot=case == "added_host")
        check_verification_waits(cluster, "its host has not answered")
        cluster.run("cluster", *(["start", host] if case == "power_loss" else ["heal"]))
        wait_for_volume(cluster, lambda volume: (volume["host"], volume["state"]) == (host, "healthy"),
                        f"{host} serves vol0")
        if case != "power_loss":
            check_write(client, NEW_DATA)


def test_takeover_ends_the_wait_for_an_unregistered_host(start_cluster):
    cluster = start_cluster(servers=2, hosts=2)
    create_written_volume(cluster, OLD_DATA)
    cluster.run("cluster", "power-loss", "host0")
    restore_etcd(cluster, uses_snapshot=False)
    check_verification_waits(cluster, "--takeover")
    for command in ("attach vol0 --host host9 --takeover", "detach vol0 --host host9 --force"):
        cluster.run("volume", *command.split(), check=False)
        check_verification_waits(cluster, "--takeover")
    cluster.attach_volume("vol0", "host1", takeover=True)
    check_content(cluster, OLD_DATA)


def test_failed_takeover_keeps_the_awaited_owner(start_cluster):
    cluster = start_cluster(servers=2, hosts=2)
    create_written_volume(cluster, OLD_DATA)
    cluster.run("cluster", "stop", "host0")
    restore_etcd(cluster, uses_snapshot=False)
    check_verification_waits(cluster, "--takeover")
    time.sleep(11)  # An orphan is reported after 10 s.
    check_promise("REPLICAS_ORPHANED" not in list_check_codes(cluster), "vol0's replicas count as orphans")
    cluster.run("cluster", "pause", "server1")
    assert cluster.run("volume", "attach", "vol0", "--host", "host1", "--takeover", check=False).returncode
    cluster.run("cluster", "start", "host0")
    cluster.run("cluster", "resume", "server1")
    wait_for_recovery(cluster)
    check_promise(cluster.get_volume("vol0")["host"] == "host0", "the failed takeover has detached vol0")


@pytest.mark.parametrize("server_count, is_restored", [
    (2, False), (3, True),
    pytest.param(2, True, marks=known_bug("one of two servers cannot rule out a lost declaration of loss",
                                          ".* until vol0 is verified"))])
def test_serving_owner_is_verified_if_no_revision_is_lost(start_cluster, server_count, is_restored):
    cluster = start_cluster(servers=server_count)
    uri = create_written_volume(cluster, OLD_DATA)
    cluster.run("cluster", "kill", "server1")
    write_volume(uri, NEW_DATA)
    if is_restored:
        cluster.run("cluster", "stop", "controller0")
        save_snapshot(cluster)
        restore_etcd(cluster)
    else:
        cluster.run("controller", "declare-restore")
    command = ("volume", "limit", "vol0", "--iops", 777)
    wait_for_promise(lambda: cluster.run(*command, check=False).returncode == 0, "vol0 is verified", 15)


def test_restarted_quorum_owner_waits_for_the_server_that_a_takeover_may_have_used(start_cluster):
    cluster = start_cluster(servers=3, set=["controller.default_fencing=quorum"])
    save_snapshot(cluster)
    uri = create_written_volume(cluster, OLD_DATA)
    time.sleep(2)  # Each server receives a position that the snapshot lacks.
    stop_control_plane(cluster)
    cluster.run("cluster", "kill", "server1", "host0")
    cluster.run("cluster", "start", "host0")
    restore_etcd(cluster)
    wait_for_volume(cluster, lambda volume: "server1 has not answered" in volume["wait_reason"],
                    "vol0 waits for server1")
    cluster.run("cluster", "start", "server1")
    write_volume(uri, NEW_DATA)


def test_volume_whose_host_does_not_answer_cannot_be_deleted(start_cluster):
    cluster = start_cluster(servers=2)
    create_written_volume(cluster, OLD_DATA)
    cluster.run("cluster", "kill", "host0", "server1")
    retry_command(cluster, "controller", "declare-restore")
    wait_for_volume(cluster, lambda volume: "server1" in volume["wait_reason"], "vol0 waits for server1")
    check_promise(cluster.run("volume", "delete", "vol0", "--yes", check=False).returncode != 0,
                  "the attached volume was deleted")


@pytest.mark.isolated
def test_host_that_was_allowed_after_the_snapshot_keeps_serving(start_cluster):
    cluster = start_cluster(servers=2, hosts=2)
    cluster.run("cluster", "stop", "host0")
    retry_command(cluster, "host", "remove", "host0")
    save_snapshot(cluster)
    cluster.run("host", "allow", "host0")
    cluster.run("cluster", "up")
    with connect_nbd(create_written_volume(cluster, OLD_DATA)) as client:
        cluster.wait_until_healthy()
        with write_continuously([[client]]) as latencies:
            restore_etcd(cluster)
            time.sleep(8)
            cluster.run("host", "allow", "host0")
            wait_for_recovery(cluster)
    check_promise(max(latencies) <= 2, f"a write waited {max(latencies):.1f} s")
    check_promise(cluster.get_volume("vol0")["host"] == "host0", "vol0 was detached")


def test_guests_stay_connected_while_their_volumes_are_handed_over(start_cluster, exit_stack):
    cluster = start_cluster(servers=2, hosts=2)
    save_snapshot(cluster)
    client_groups = []
    for name in (f"vol{index}" for index in range(12)):
        uris = create_written_volume(cluster, OLD_DATA, name=name), attach_standby(cluster, name)
        client_groups.append([exit_stack.enter_context(connect_nbd(uri)) for uri in uris])
    with write_continuously(client_groups):
        for _ in range(5):
            time.sleep(2)
            cluster.run("cluster", "kill", "etcd0")
            restore_etcd(cluster)
            wait_for_recovery(cluster)


def test_standby_and_limits_survive_a_reboot_of_the_owner(start_cluster):
    cluster = start_cluster(servers=2, hosts=2)
    create_written_volume(cluster, OLD_DATA)
    save_snapshot(cluster)
    cluster.run("volume", "limit", "vol0", "--iops", 500)
    with connect_nbd(attach_standby(cluster)) as destination:
        stop_control_plane(cluster)
        cluster.run("cluster", "power-loss", "host0")
        cluster.run("cluster", "start", "host0")
        restore_etcd(cluster)
        wait_for_recovery(cluster)
        check_write(destination, NEW_DATA)
    check_promise(cluster.get_volume("vol0")["iops_limit"] == 500, "the limit has reverted")


@pytest.mark.parametrize("host_fault", [
    None, "kill",
    pytest.param("power-loss", marks=known_bug("no node has a trace of the detach",
                                               "vol0 is attached again"))])
def test_detach_that_the_surviving_server_missed_is_kept(start_cluster, host_fault):
    cluster = start_cluster(servers=3)
    cluster.create_volume("vol0", "64M", ("server0", "server1"))
    save_snapshot(cluster)
    write_volume(cluster.attach_volume("vol0"), OLD_DATA)
    cluster.run("cluster", "stop", "server1")
    cluster.run("volume", "detach", "vol0")
    cluster.run("cluster", "kill", "server0")
    if host_fault:
        cluster.run("cluster", host_fault, "host0")
        cluster.run("cluster", "start", "host0")
    restore_etcd(cluster)
    cluster.run("cluster", "start", "server1")
    retry_command(cluster, "server", "declare-lost", "server0", "--allow-data-loss")
    wait_for_recovery(cluster)
    check_promise(not cluster.get_volume("vol0")["host"], "vol0 is attached again")


def test_ok_to_stop_refuses_the_server_of_a_replica_that_the_snapshot_lacks(start_cluster):
    cluster = start_cluster(servers=3)
    uri = create_written_volume(cluster, OLD_DATA)
    save_snapshot(cluster)
    cluster.run("volume", "move", "vol0", "--from", "server0", "--to", "server2", "--wait")
    cluster.run("cluster", "kill", "server1")
    write_volume(uri, NEW_DATA)
    restore_etcd(cluster)
    result = cluster.run("server", "ok-to-stop", "server2", check=False)
    check_promise(result.returncode != 0, "the last in-sync replica may be stopped")


def test_paused_host_with_a_guest_cannot_be_removed(start_cluster):
    cluster = start_cluster(servers=2, hosts=2)
    cluster.create_volume("vol0", "64M")
    save_snapshot(cluster)
    cluster.attach_volume("vol0")
    restore_etcd(cluster)
    cluster.run("cluster", "pause", "host0")
    check_promise(cluster.run("host", "remove", "host0", check=False).returncode != 0, "host0 was removed")


@pytest.mark.isolated
def test_rebooted_host_serves_within_five_seconds(start_cluster):
    cluster = start_cluster(servers=2)
    uri = create_written_volume(cluster, OLD_DATA)
    save_snapshot(cluster)
    restore_etcd(cluster)
    cluster.run("cluster", "power-loss", "host0")
    cluster.run("cluster", "start", "host0")
    start_time = time.monotonic()
    with connect_nbd(uri, timeout=40) as client:
        assert client.pread(len(OLD_DATA), 0) == OLD_DATA
    wait_seconds = time.monotonic() - start_time
    check_promise(wait_seconds <= 5, f"the first read returned after {wait_seconds:.1f} s")


@pytest.mark.parametrize("server_count", [2, 3])
def test_ejection_before_the_verification_is_listed_for_its_volume(start_cluster, server_count):
    cluster = start_cluster(servers=server_count)
    cluster.create_volume("vol0", "64M", ("server0", "server1"))
    save_snapshot(cluster)
    uri = cluster.attach_volume("vol0")
    write_volume(uri, OLD_DATA)
    stop_control_plane(cluster)
    cluster.run("cluster", "kill", "server0")
    write_volume(uri, NEW_DATA)
    restore_etcd(cluster)
    if server_count == 2:  # One server's list cannot rule out a lost declaration of loss.
        wait_for_volume(cluster, lambda volume: "server0 has not" in volume["wait_reason"], "vol0 waits")
        write_volume(uri, NEW_DATA)
        retry_command(cluster, "server", "declare-lost", "server0", "--allow-data-loss")
        cluster.run("controller", "confirm-servers")
    wait_for_control_plane(lambda: list_events(cluster, "replica_ejected")
                           and "RESTORE_UNVERIFIED" not in list_check_codes(cluster), "the event is stored")
    check_promise(list_events(cluster, "replica_ejected")[0]["volume"] == "vol0", "the event has no volume")
