"""Only real evidence makes the controllers record a restore of etcd, and a host's claims affect no others."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from case_helpers import GIB, check_promise, get_released_executable, wait_for_promise
from control_helpers import list_events, run_etcdctl, wait_for_control_plane
from harness import SIDEWINDER_EXECUTABLE, wait_until
from restore_helpers import (OLD_DATA, check_content, create_written_volume, read_cluster_record,
                             replace_etcd_data, restore_etcd, retry_command, save_snapshot, wait_for_recovery,
                             write_volume)
from scripted_clients import restart_node
from wire_clients import Fixed64, call_method, decode_message, read_attachment


def test_rolling_upgrade_of_the_controllers_is_not_a_restore(start_cluster):
    old_executable = get_released_executable("bb4060c")
    cluster = start_cluster(executable=old_executable, servers=2, hosts=6, controllers=2)
    hosts = cluster.get_node_names("host")
    for host in hosts:
        cluster.create_volume(host, "64M")
    time.sleep(3)
    cluster.run("cluster", "stop", "controller0")
    cluster.executable = SIDEWINDER_EXECUTABLE
    cluster.run("cluster", "start", "controller0")
    cluster.executable = old_executable
    time.sleep(1.3)  # The new controller has answered heartbeats, and still refuses grants.
    with ThreadPoolExecutor(len(hosts)) as executor:
        for host in hosts:
            executor.submit(cluster.run, "volume", "attach", host, "--host", host, check=False)
    cluster.run("cluster", "kill", "controller0")
    time.sleep(3)
    check_promise(not list_events(cluster, "etcd_restored"), "the old controller has recorded a restore")


def test_restart_of_etcd_under_a_running_controller_needs_no_confirmation(start_cluster):
    cluster = start_cluster(servers=2, enable_power_loss=True)
    create_written_volume(cluster, OLD_DATA)
    cluster.run("volume", "detach", "vol0")
    raft_term = read_cluster_record(cluster)[22]
    cluster.run("cluster", "stop", "etcd0")
    cluster.run("cluster", "start", "etcd0")
    wait_until(lambda: read_cluster_record(cluster)[22] != raft_term, "the new Raft term is stored")
    cluster.run("cluster", "power-loss", "controller0", "host0", "server0", "server1")
    cluster.run("cluster", "start", "controller0", "host0", "server1")
    check_content(cluster, OLD_DATA)


def test_declaration_writes_nothing_beside_an_unknown_format_version(start_cluster):
    cluster = start_cluster(servers=2)
    run_etcdctl(cluster, "put", "/sidewinder/volumes/newer", stdin=b"\x08\x02")
    wait_until(lambda: cluster.run("volume", "list", check=False).returncode != 0, "the record is refused")
    record = read_cluster_record(cluster)
    result = cluster.run("controller", "declare-restore", check=False)
    check_promise(result.returncode != 0 and read_cluster_record(cluster) == record, "the record has changed")


def test_invented_position_of_a_host_is_not_a_restore(start_cluster):
    cluster = start_cluster(servers=2)
    create_written_volume(cluster, OLD_DATA)
    value = run_etcdctl(cluster, "get", "/sidewinder/hosts/host0", "--print-value-only")[:-1]
    heartbeat = {1: decode_message(value)[5][0], 2: {1: 2**40, 3: Fixed64(2**60)}}
    assert call_method(cluster, "host0", "controller0", "NodeService/SendHostHeartbeat", heartbeat)[0] == 0
    check_promise(not list_events(cluster, "etcd_restored"), "the claim holds up the whole cluster")
    cluster.wait_until_healthy()
    check_content(cluster, OLD_DATA)


@pytest.mark.parametrize("sequence", [2**46, 2**64 - 1])
def test_owner_that_claims_a_later_assignment_can_be_taken_over(start_cluster, sequence):
    cluster = start_cluster(servers=2, hosts=2)
    create_written_volume(cluster, OLD_DATA)
    assignment = {1: read_attachment(cluster, "host0").layout, 2: sequence}
    code, _ = call_method(cluster, "controller0", "host0", "HostService/ApplyAssignment", {1: assignment})
    assert code == 0
    time.sleep(3)  # Several heartbeats.
    check_promise(not list_events(cluster, "etcd_restored"), "the claim holds up the whole cluster")
    retry_command(cluster, "volume", "attach", "vol0", "--host", "host1", "--takeover")
    wait_for_recovery(cluster)
    check_content(cluster, OLD_DATA)
    check_promise(cluster.get_volume("vol0")["host"] == "host1", "the former owner has vol0 again")


def test_owner_cannot_grow_its_volume_after_a_restore(start_cluster):
    cluster = start_cluster(servers=2)
    create_written_volume(cluster, OLD_DATA)
    cluster.run("controller", "declare-restore")
    wait_for_recovery(cluster)
    attachment = read_attachment(cluster, "host0")
    record = {1: attachment.generation, 2: 100, 4: attachment.replica_id, 12: GIB}
    call_method(cluster, "host0", "controller0", "NodeService/ReportRecord",
                {1: {1: "host0", 2: "vol0", 3: attachment.volume_id}, 2: record})
    time.sleep(2)  # The claim causes an audit.
    check_promise(cluster.get_volume("vol0")["size_bytes"] < GIB, "the host has resized vol0")


@pytest.mark.parametrize("late_node", ["host0", "server0"])
def test_late_node_does_not_cause_a_second_restore(start_cluster, late_node):
    cluster = start_cluster(servers=3)
    cluster.create_volume("vol0", "64M", ("server0", "server1"))
    save_snapshot(cluster)
    write_volume(cluster.attach_volume("vol0"), OLD_DATA)
    time.sleep(2)  # Each node receives a position that the snapshot lacks.
    cluster.run("cluster", "pause", late_node)
    restore_etcd(cluster)
    restart_node(cluster, "controller0")
    wait_for_control_plane(lambda: list_events(cluster, "etcd_restored"), "the controller answers")
    restore_id = read_cluster_record(cluster)[1]
    cluster.run("cluster", "resume", late_node)
    wait_for_recovery(cluster)
    check_content(cluster, OLD_DATA)
    time.sleep(2)
    check_promise(read_cluster_record(cluster)[1] == restore_id, f"{late_node} has restarted the recovery")


def test_running_controller_notices_a_restore_to_a_higher_revision(start_cluster):
    cluster = start_cluster(servers=2)
    for _ in range(200):
        run_etcdctl(cluster, "put", "/other", "value")
    save_snapshot(cluster)
    restore_etcd(cluster, uses_snapshot=False)
    wait_for_recovery(cluster)
    create_written_volume(cluster, OLD_DATA)
    cluster.run("cluster", "stop", "etcd0")
    replace_etcd_data(cluster)
    command = ("volume", "limit", "vol0", "--iops", 777)
    wait_for_promise(lambda: cluster.run(*command, check=False).returncode == 0, "vol0 is recovered", 30)
    check_content(cluster, OLD_DATA)


def test_one_host_cannot_displace_the_event_log(start_cluster):
    cluster = start_cluster(servers=2)
    cluster.create_volume("vol0", "64M")
    for _ in range(101):
        events = [{1: time.time_ns() // 1000, 2: Fixed64(index), 3: "volume_fenced"} for index in range(100)]
        request = {1: "host0", 2: events}
        assert call_method(cluster, "host0", "controller0", "NodeService/ReportEvents", request)[0] == 0
    wait_until(lambda: len(cluster.run_json("events", "--limit", 0)) <= 10000, "the log is trimmed")
    check_promise(list_events(cluster, "volume_created"), "the other events are gone")
