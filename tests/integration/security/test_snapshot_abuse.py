"""Requests that a host's own grant permits change no confirmed snapshot, and delay no other volume."""

import statistics
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import wire_clients as wire
from case_helpers import KIB, MIB, check_promise, known_bug
from control_helpers import list_events
from harness import connect_nbd, wait_until

SERVERS = ("server0", "server1")
CONFIRM = 1
BACKFILL_FLAGS, UNREADABLE_FLAG = 1 | 8, 128
FLAGGED_HEADER = struct.Struct("<4sBBBxIIQQQ48x")


class SessionConnection(wire.DataConnection):
    """Continues the session of host0's daemon on the replica of `server`, which does not fence it."""

    def __init__(self, cluster, server):
        index = [replica["server"] for replica in cluster.get_volume("vol0")["replicas"]].index(server)
        attachment = wire.read_attachment(cluster, "host0", index)
        super().__init__(cluster.directory / "host0", attachment)
        self.stream_id = {1: attachment.replica_id, 2: {1: attachment.generation}, 3: 1000}
        # The refusal has the current fence.
        self.stream_id[2] = wire.decode_message(self.open_stream()[1])[2][0]

    def _make_stream_id(self):
        return self.stream_id

    def flag_current_stream(self):
        for self.stream_id[3] in range(1, 100):
            if self.flag_rollback()[0] == wire.OK:
                return
        raise AssertionError("no stream_number below 100 is current")

    def send_writes(self, flags, offsets, length, sequence, payload=b""):
        frame_type = wire.WRITE if payload else wire.WRITE_ZEROES
        self._socket.sendall(b"".join(
            FLAGGED_HEADER.pack(b"SWDR", frame_type, 0, flags, len(payload), 1, offset, length, sequence)
            + payload for offset in offsets))
        for _ in offsets:
            self._reader.read(FLAGGED_HEADER.unpack(self._reader.read(FLAGGED_HEADER.size))[4])


def list_snapshot_servers(cluster):
    return set(cluster.run_json("snapshot", "show", "vol0@nightly")["servers"])


@known_bug("no server compares a host's copy with the original before that is deleted",
           "the clone has forged data")
def test_host_replaces_no_contents_of_a_snapshot(start_cluster):
    cluster = start_cluster(servers=3, disks_per_server=1, hosts=1, server_bandwidth="10M")
    data = b"a" * 16 * MIB
    with connect_nbd(cluster.create_attached_volumes(1, "32M", lambda index: SERVERS)["vol0"]) as client:
        client.pwrite(data, 0)
        snapshot = cluster.run_json("snapshot", "create", "nightly", "vol0", "--wait")
        client.trim(len(data), 0)
    snapshot_id = wire.Fixed64(snapshot["snapshot_id"], 16)
    SessionConnection(cluster, "server0").flag_current_stream()
    wait_until(lambda: cluster.list_servers()["server2"]["allocated_bytes"] >= MIB, "the backfill runs")
    cluster.run("cluster", "kill", "host0")
    connection = SessionConnection(cluster, "server2")
    assert connection.open_stream()[0] == wire.OK
    connection.send_writes(BACKFILL_FLAGS, [0], 4 * KIB, snapshot_id, b"x" * 4 * KIB)
    connection.send_request(wire.SET_SNAPSHOT, wire.encode_message({1: CONFIRM, 2: {1: snapshot_id}}))
    cluster.run("cluster", "start", "host0")
    wait_until(lambda: "server2" in list_snapshot_servers(cluster), "server2 has a copy")
    cluster.wait_until_healthy()
    SessionConnection(cluster, "server1").flag_current_stream()
    wait_until(lambda: len(list_events(cluster, "replica_removed")) == 2, "both originals are deleted")
    cluster.run("volume", "create", "clone", "--from-snapshot", "vol0@nightly")
    with connect_nbd(cluster.attach_volume("clone")) as client:
        check_promise(client.pread(4 * KIB, 0) == data[:4 * KIB], "the clone has forged data")


def test_scattered_unreadable_sectors_delay_no_other_volume(start_cluster):
    cluster = start_cluster(servers=2, disks_per_server=1, hosts=2)
    uris = cluster.create_attached_volumes(2, "128M", lambda index: SERVERS)
    cluster.run("cluster", "kill", "host0")
    connection = SessionConnection(cluster, "server0")
    assert connection.open_stream()[0] == wire.OK

    def store_unreadable_sectors(first_mib, end_mib):
        for start in range(first_mib * MIB, end_mib * MIB, MIB):
            connection.send_writes(UNREADABLE_FLAG, range(start, start + MIB, KIB), 512, sequence=1)

    store_unreadable_sectors(0, 100)
    waits = []
    with connect_nbd(uris["vol1"]) as client, ThreadPoolExecutor(1) as executor:
        writes = executor.submit(store_unreadable_sectors, 100, 128)
        while not writes.done():
            start_time = time.monotonic()
            client.pwrite(b"a" * 4 * KIB, 0)
            waits.append(time.monotonic() - start_time)
        writes.result()
    median_wait_ms = int(1000 * statistics.median(waits))
    check_promise(median_wait_ms < 20, f"median_wait_ms={median_wait_ms}")
