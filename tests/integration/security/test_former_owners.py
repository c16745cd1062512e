"""A grant reaches only its volume's range, and never becomes valid again once it is superseded."""

import time
from contextlib import suppress

import nbd

import wire_clients as wire
from case_helpers import KIB, MIB, check_promise, wait_for_promise, wait_for_request
from harness import connect_nbd, wait_until

SERVERS = ("server0", "server1")


def create_written_volume(cluster):
    uri = cluster.create_attached_volumes(1, "64M", lambda index: SERVERS)["vol0"]
    with connect_nbd(uri) as client:
        client.pwrite(b"a" * 4 * KIB, 0)
    return uri


def get_grant_status(cluster, attachment):
    """Returns the status with which a server, once it has mounted its disk, answers the grant of host0."""
    def present_grant():
        with suppress(OSError):
            status = wire.DataConnection(cluster.directory / "host0", attachment).present_grant()[0]
            return status in (wire.OK, wire.ACCESS_DENIED) and [status]

    return wait_until(present_grant, "the server answers")[0]


def test_server_refuses_writes_beyond_the_volume(start_cluster):
    cluster = start_cluster(servers=2, disks_per_server=1, hosts=2, disk_size="128M",
                            set="controller.overcommit_ratio=1")
    cluster.create_volume("other", "16M")
    cluster.create_volume("own", "1M")
    uri = cluster.attach_volume("other", "host0")
    cluster.attach_volume("own", "host1")
    cluster.run("cluster", "kill", "host1")
    for replica_index in range(2):
        attachment = wire.read_attachment(cluster, "host1", replica_index)
        connection = wire.DataConnection(cluster.directory / "host1", attachment)
        assert connection.open_stream()[0] == wire.OK
        for index in range(1024):
            offset = index * 256 * KIB
            status, _ = connection.send_request(wire.WRITE, b"x" * 256 * KIB, 256 * KIB, offset, index + 1)
            check_promise((status == wire.OK) == (offset < MIB), f"offset={offset} got status={status}")
    with connect_nbd(uri) as client:
        client.pwrite(b"y" * 8 * MIB, 0)


def test_server_refuses_a_snapshot_that_no_controller_has_ordered(start_cluster):
    cluster = start_cluster(servers=2, disks_per_server=1, hosts=1)
    create_written_volume(cluster)
    cluster.run("cluster", "kill", "host0")
    connection = wire.DataConnection(cluster.directory / "host0", wire.read_attachment(cluster, "host0"))
    assert connection.open_stream()[0] == wire.OK
    description = {1: wire.Fixed64(1), 2: 64 * MIB, 6: "unordered", 7: wire.Fixed64(1)}
    connection.send_request(wire.SEAL, wire.encode_message(description), sequence=1)
    status, _ = connection.send_request(wire.SET_SNAPSHOT, wire.encode_message({1: 1, 2: description}))
    check_promise(status != wire.OK, "the server has confirmed the snapshot")


def test_replica_that_missed_a_resize_accepts_the_new_range(start_cluster):
    cluster = start_cluster(servers=2, disks_per_server=1, hosts=1)
    uri = create_written_volume(cluster)
    cluster.run("cluster", "kill", "server0")
    with connect_nbd(uri) as client:
        client.pwrite(b"b" * 4 * KIB, 0)
    cluster.wait_until_ejected(["vol0"], "server0")
    wait_until(lambda: cluster.run("volume", "resize", "vol0", "--size", "128M", check=False).returncode == 0)
    with connect_nbd(uri) as client:
        client.pwrite(b"c" * 4 * KIB, 100 * MIB)
        cluster.run("cluster", "start", "server0")
        cluster.wait_until_healthy()
        cluster.run("cluster", "kill", "controller0", *SERVERS)
        cluster.run("cluster", "start", "server0")
        client.pwrite(b"d" * 4 * KIB, 101 * MIB)
        assert client.pread(4 * KIB, 100 * MIB) == b"c" * 4 * KIB


def test_replica_that_no_controller_reaches_accepts_the_new_range(start_cluster):
    cluster = start_cluster(servers=2, disks_per_server=1, hosts=1, enable_partitions=True)
    uri = create_written_volume(cluster)
    cluster.run("cluster", "partition", "server0", "controller0")
    cluster.run("cluster", "pause", "server0")
    with connect_nbd(uri) as client:
        client.pwrite(b"b" * 4 * KIB, 0)
    cluster.wait_until_ejected(["vol0"], "server0")
    wait_until(lambda: cluster.run("volume", "resize", "vol0", "--size", "128M", check=False).returncode == 0)
    with connect_nbd(uri) as client:
        client.pwrite(b"c" * 4 * KIB, 100 * MIB)
        cluster.run("cluster", "resume", "server0")
        wait_for_promise(lambda: cluster.get_replica_states("vol0")["server0"] == "in_sync", "it rejoins")
        cluster.run("cluster", "kill", "server1")
        assert client.pread(4 * KIB, 100 * MIB) == b"c" * 4 * KIB


def test_kept_lost_replica_refuses_the_former_owner(start_cluster):
    cluster = start_cluster(servers=3, disks_per_server=1, hosts=2)
    create_written_volume(cluster)
    attachment = wire.read_attachment(cluster, "host0")
    cluster.run("cluster", "kill", "host0", "server0")
    time.sleep(6)
    cluster.run("volume", "attach", "vol0", "--host", "host1", "--takeover", check=False)
    cluster.run("server", "declare-lost", "server0", "--allow-data-loss")
    wait_until(lambda: "server0" not in cluster.get_replica_states("vol0"), "the rebuild ends")
    cluster.run("cluster", "start", "server0")
    wait_until(lambda: cluster.run_json("status")["down_server_count"] == 0, "server0 sends heartbeats")
    wait_for_promise(lambda: get_grant_status(cluster, attachment) == wire.ACCESS_DENIED,
                     "server0 refuses the former owner", 20)


def test_repair_attachment_does_not_revalidate_a_detached_guest(start_cluster):
    cluster = start_cluster(servers=2, disks_per_server=1, hosts=1, enable_partitions=True)
    for attempt in range(4):  # The repair attachment lasts only until host0 counts as down.
        name = f"vol{attempt}"
        cluster.create_volume(name, "1G")
        with connect_nbd(cluster.attach_volume(name)) as client:
            client.pwrite(b"a" * 4 * KIB, 0)
            cluster.run("cluster", "partition", "host0", "controller0")
            cluster.run("cluster", "pause", "host0")
            cluster.run("volume", "detach", name, "--force")
            time.sleep(1.8)
            cluster.run("cluster", "resume", "host0")
            with suppress(nbd.Error):
                is_acknowledged = wait_for_request(client, client.aio_pwrite(b"b" * 4 * KIB, 0), 5)
                check_promise(not is_acknowledged, "host0 acknowledged a write after the detach")
        cluster.run("cluster", "heal")
        wait_until(lambda: cluster.run_json("status")["up_host_count"] == 1, "host0 is up")
        time.sleep(3)


def test_detach_beside_frozen_disks_survives_a_server_restart(start_cluster):
    cluster = start_cluster(servers=2, disks_per_server=1, hosts=1)
    create_written_volume(cluster)
    attachments = [wire.read_attachment(cluster, "host0", index) for index in range(2)]
    cluster.run("cluster", "kill", "host0")
    wait_until(lambda: cluster.run_json("status")["up_host_count"] == 0, "host0 is down")
    for server in SERVERS:
        cluster.run("fault", "freeze", server, "--duration", "10s")
    cluster.run("volume", "detach", "vol0", "--force")
    time.sleep(1)
    cluster.run("cluster", "kill", "controller0", *SERVERS)
    cluster.run("cluster", "start", *SERVERS)
    statuses = [get_grant_status(cluster, attachment) for attachment in attachments]
    check_promise(statuses == [wire.ACCESS_DENIED] * 2, f"the former owner's grant got statuses={statuses}")
