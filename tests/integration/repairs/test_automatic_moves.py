"""Replicas leave full, hot, flapping and unreachable disks without an operator."""

import time

from control_helpers import list_check_codes, list_events, list_replica_servers, wait_until_settled
from harness import connect_nbd, wait_until
from harness.load import RateMeter

MIB = 1 << 20


def list_move_reasons(cluster):
    return {event["detail"].partition(": ")[2] for event in list_events(cluster, "replica_move_started")}


def start_overcommitted_cluster(start_cluster, **options):
    """vol0 to vol2 can together overfill the disks of server0 and server1. Two more servers are empty."""
    cluster = start_cluster(servers=4, disks_per_server=1, disk_size="512M", **options)
    return cluster, cluster.create_attached_volumes(3, "160M", lambda index: ("server0", "server1"))


def write_mib(uris, offset_mib):
    for uri in uris:
        with connect_nbd(uri) as client:
            client.pwrite(bytes([1 + offset_mib]) * MIB, offset_mib * MIB)


def test_no_write_fails_on_disks_that_would_fill(start_cluster):
    cluster, uris = start_overcommitted_cluster(start_cluster, set=["controller.overcommit_ratio=1.25"])
    cluster.create_volume("unwritten", "480M", ("server2", "server3"))  # Any move passes the limit.
    assert cluster.list_servers()["server0"]["capacity_bytes"] < 3 * 160 * MIB
    for offset_mib in range(160):
        write_mib(uris.values(), offset_mib)
        time.sleep(0.1)
    wait_until_settled(cluster)
    assert cluster.list_ejections() == []
    assert list_move_reasons(cluster) == {"the disk is running out of space"}
    assert len(list_events(cluster, "replica_move_started")) == 2
    for uri in uris.values():
        with connect_nbd(uri) as client:
            for offset_mib in range(160):
                assert client.pread(MIB, offset_mib * MIB) == bytes([1 + offset_mib]) * MIB


def test_pause_outlives_the_controller_and_status_explains_moves(start_cluster):
    cluster, uris = start_overcommitted_cluster(start_cluster)
    cluster.run("server", "pause-moves")
    cluster.run("cluster", "kill", "controller0")
    cluster.run("cluster", "start", "controller0")
    for offset_mib in range(int(0.9 * cluster.list_servers()["server0"]["capacity_bytes"] / 3 / MIB)):
        write_mib(uris.values(), offset_mib)
    cluster.wait_until_healthy()
    wait_until(lambda: "DISK_NEARLY_FULL" in list_check_codes(cluster), "the disks are reported")
    time.sleep(3)
    status = cluster.run_json("status")
    assert status["automatic_moves_paused"]
    assert list_move_reasons(cluster) == set()

    cluster.run("server", "background-limit", "--fraction", 0.01)  # Keeps the moves in progress.
    cluster.run("server", "resume-moves")
    wait_until(lambda: len(cluster.run_json("status")["moves"]) == 2, "both disks have a move")
    moves = cluster.run_json("status")["moves"]
    assert {(move["from_server"], move["cause"]) for move in moves} == {
        ("server0", "move_cause_full_disk"), ("server1", "move_cause_full_disk")}
    assert "remaining: the disk is running out of space" in cluster.run("status").stdout


def test_move_that_waits_for_a_host_shows_its_size(start_cluster):
    cluster = start_cluster(servers=3, disks_per_server=1)
    write_mib(cluster.create_attached_volumes(1, "1G", lambda index: ("server0", "server1")).values(), 0)
    cluster.run("volume", "detach", "vol0")
    cluster.run("cluster", "stop", "host0")
    cluster.run("volume", "move", "vol0", "--from", "server0")
    wait_until(lambda: any(move["remaining_bytes"] >= MIB for move in cluster.run_json("status")["moves"]),
               "status shows the bytes to copy", 20)


def test_busy_volumes_leave_hot_disks(start_cluster, start_load):
    cluster = start_cluster(servers=8, disks_per_server=1)
    uris = cluster.create_attached_volumes(4, "1G", lambda index: ("server0", "server1"))
    load = start_load(uris, closed_loop=True, queue_depth=16, request_size="4K", write_fraction=0,
                      working_set="2M", prefill=True, volume_skew=0)
    for server in cluster.get_node_names("server"):
        cluster.run("fault", "limit", server, "--iops", 200)

    def measure_iops():
        meter = RateMeter(load)
        time.sleep(2)
        return meter.measure_completed_iops()

    assert measure_iops() < 1.2 * 2 * 200
    wait_until(lambda: "DISK_HOT" in list_check_codes(cluster), "the disks are reported")
    wait_until(lambda: measure_iops() > 2 * 2 * 200, "the volumes get twice the IOPS of two disks", 90)
    assert list_move_reasons(cluster) == {"the disk is overloaded"}
    assert cluster.list_ejections() == []
    load.stop().check(max_latency_ms=None)


def test_flapping_server_is_reported_and_emptied(start_cluster, start_load):
    cluster = start_cluster(servers=4, set=["controller.rebuild_delay=6s"])
    uris = cluster.create_attached_volumes(4, "1G", lambda index: ("server0", f"server{1 + index % 3}"))
    load = start_load(uris, rate=100, volume_skew=0, working_set="2M")

    def freeze_until_reported():
        cluster.run("fault", "freeze", "server0", "--duration", "3500ms")
        time.sleep(4.5)
        return "SERVER_FLAPPING" in list_check_codes(cluster)

    wait_until(freeze_until_reported, "the server is reported", 90)
    wait_until_settled(cluster, lambda replica: replica["server"] != "server0")
    assert "the disk keeps becoming unavailable" in list_move_reasons(cluster)
    load.read_back()
    load.stop().check()


def test_rebuild_and_placement_avoid_servers_that_the_host_cannot_reach(start_cluster):
    cluster = start_cluster(servers=4, disks_per_server=1, enable_partitions=True,
                            set=["controller.rebuild_delay=2s"])
    cluster.create_volume("large", "500G", ("server0", "server1"))  # Makes server3 the emptiest.
    uri = cluster.create_attached_volumes(1, "1G", lambda index: ("server0", "server2"))["vol0"]
    cluster.run("cluster", "partition", "host0", "server2,server3")
    write_mib([uri], 0)
    wait_until(lambda: list_replica_servers(cluster.get_volume("vol0")) == ["server0", "server1"],
               "the replica is rebuilt on the reachable server", 150)
    assert [event["detail"].split()[1] for event in list_events(cluster, "replica_move_started")] == [
        "server3", "server1"]
    assert "SERVER_UNREACHABLE" in list_check_codes(cluster)
    cluster.create_volume("new", "1G")
    assert list_replica_servers(cluster.get_volume("new")) == ["server0", "server1"]
