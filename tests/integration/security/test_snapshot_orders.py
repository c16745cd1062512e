"""A host creates, changes and removes no snapshot without a controller's order."""

import wire_clients as wire
from case_helpers import KIB, MIB, get_released_executable
from harness import SIDEWINDER_EXECUTABLE, connect_nbd, wait_until
from restore_helpers import restore_etcd, retry_command, wait_for_recovery

SERVERS = ("server0", "server1")
CONFIRM, START_FILL = 1, 3
SNAPSHOT_DATA = b"a" * 64 * KIB


def create_snapshot(cluster):
    uri = cluster.create_attached_volumes(1, "64M", lambda index: SERVERS)["vol0"]
    with connect_nbd(uri) as client:
        client.pwrite(SNAPSHOT_DATA, 0)
        cluster.run("snapshot", "create", "nightly", "vol0", "--wait")
        client.pwrite(b"b" * len(SNAPSHOT_DATA), 0)


def open_streams(cluster, host):
    cluster.run("cluster", "kill", host)
    connections = [wire.DataConnection(cluster.directory / host, wire.read_attachment(cluster, host, index))
                   for index in range(2)]
    assert [connection.open_stream()[0] for connection in connections] == [wire.OK] * 2
    return connections


def read_clone(cluster, snapshot, host):
    cluster.run("volume", "create", snapshot, "--from-snapshot", f"vol0@{snapshot}")
    with connect_nbd(cluster.attach_volume(snapshot, host)) as client:
        return client.pread(len(SNAPSHOT_DATA), 0)


def test_server_refuses_every_copy_without_an_order(start_cluster):
    cluster = start_cluster(servers=2, disks_per_server=1, hosts=1)
    create_snapshot(cluster)
    connection = open_streams(cluster, "host0")[0]
    for signed_order in (b"", wire.read_attachment(cluster, "host0").signed_grant):
        description = {1: wire.Fixed64(1 << 32 | 1), 2: 64 * MIB, 6: "nightly", 15: signed_order}
        for frame_type, message in ((wire.SEAL, description), (wire.SEAL, {**description, 5: 1}),
                                    (wire.SET_SNAPSHOT, {1: START_FILL, 2: description})):
            status, error = connection.send_request(frame_type, wire.encode_message(message))
            assert status != wire.OK and b"order" in error
    assert len(wire.decode_message(connection.send_request(wire.SET_SNAPSHOT)[1])[1]) == 1


def test_snapshot_survives_a_hosts_claim_of_a_rollback(start_cluster):
    cluster = start_cluster(servers=2, disks_per_server=1, hosts=2)
    create_snapshot(cluster)
    for connection in open_streams(cluster, "host0"):
        assert connection.flag_rollback()[0] == wire.OK
    wait_until(lambda: all(replica["rolled_back"] for replica in cluster.get_volume("vol0")["replicas"]),
               "the controller knows the flags")
    assert read_clone(cluster, "nightly", "host1") == SNAPSHOT_DATA


def test_servers_store_no_write_to_an_export(start_cluster):
    cluster = start_cluster(servers=2, disks_per_server=1, hosts=2)
    create_snapshot(cluster)
    cluster.run("snapshot", "export", "vol0@nightly", "--host", "host1")
    for connection in open_streams(cluster, "host1"):
        for offset, expected_data in ((0, SNAPSHOT_DATA[:4 * KIB]), (32 * MIB, bytes(4 * KIB))):
            connection.send_request(wire.WRITE, b"x" * 4 * KIB, 4 * KIB, offset, sequence=1)
            assert connection.send_request(wire.READ, length=4 * KIB, offset=offset)[1] == expected_data


def list_moved_snapshots(cluster):
    return [snapshot["name"] for snapshot in cluster.run_json("snapshot", "list", "vol0")
            if {"server1", "server2"} <= set(snapshot["servers"])]


def test_snapshots_work_at_each_step_of_a_rolling_upgrade(start_cluster):
    cluster = start_cluster(executable=get_released_executable("b5a58bc9"), servers=3, disks_per_server=1)
    create_snapshot(cluster)
    cluster.executable = SIDEWINDER_EXECUTABLE
    names = ["nightly"]
    for node in ("controller0", *cluster.get_node_names("host"), *cluster.get_node_names("server")):
        cluster.run("cluster", "stop", node)
        cluster.run("cluster", "start", node)
        retry_command(cluster, "snapshot", "create", node, "vol0", "--wait")
        names.append(node)
    cluster.run("volume", "move", "vol0", "--from", "server0", "--to", "server2", "--wait")
    assert list_moved_snapshots(cluster) == names
    restore_etcd(cluster, uses_snapshot=False)
    wait_for_recovery(cluster)
    assert list_moved_snapshots(cluster) == names
    assert read_clone(cluster, "nightly", "host0") == SNAPSHOT_DATA
