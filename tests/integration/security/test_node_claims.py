"""What a host tells a controller affects no other host's volume."""

import ctypes
import struct
import time

import nbd
import pytest

from case_helpers import MIB, check_promise, wait_for_promise, wait_for_request
from control_helpers import list_events
from harness import connect_nbd
from wire_clients import (OK, STORE_RECORD, DataConnection, call_method, decode_message, encode_message,
                          encode_varint, read_attachment)

INVALID_ARGUMENT = 3
STANDBY_MODE = 2


def encode_repeated(field_number, values):
    return b"".join(encode_message({field_number: value}) for value in values)


def encode_record(generation, locations):
    replica_ids = [decode_message(location)[1][0] for location in locations]
    return encode_message({1: generation, 2: 1000}) + encode_repeated(4, replica_ids)


def list_locations(attachment):
    return decode_message(attachment.layout)[5]


def report_record(cluster, attachment, record):
    request = {1: {1: "host1", 2: "own", 3: attachment.volume_id}, 2: record}
    return call_method(cluster, "host1", "controller0", "NodeService/ReportRecord", request)[0]


def attach_to_host1(cluster, name):
    cluster.create_volume(name, "64M")
    cluster.attach_volume(name, "host1")
    return read_attachment(cluster, "host1")


def add_retiring_replicas(cluster, attachment, locations):
    """Adds `locations` to a later layout in the state file of host1, as a standby without a mirror."""
    (path,) = (cluster.directory / "host1/run").glob("*.state")
    content = path.read_bytes()
    (store_count,) = struct.unpack_from("<Q", content, 656)
    offset = 664 + store_count % 2 * (16 + 32768)
    (length,) = struct.unpack_from("<Q", content, offset + 8)
    stored = {number: values[0] for number, values in decode_message(content[offset + 16:][:length]).items()}
    layout_update = encode_message({4: decode_message(attachment.layout)[4][0] + 1}) + encode_repeated(
        5, [location + encode_message({6: 1}) for location in locations])
    stored[1] += encode_message({1: layout_update, 3: STANDBY_MODE})
    del stored[2]
    payload = encode_message(stored)
    compute_hash = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
    compute_hash.restype = ctypes.c_uint64
    compute_hash.argtypes = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64]
    with open(path, "r+b") as state_file:
        state_file.seek(offset)
        state_file.write(struct.pack("<QQ", compute_hash(payload, len(payload), store_count), len(payload)))
        state_file.write(payload)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=2, hosts=2, disks_per_server=1, disk_size="1G")


def test_former_owner_cannot_have_foreign_replicas_deleted(cluster, exit_stack):
    foreign_locations = list_locations(attach_to_host1(cluster, "other"))
    cluster.run("volume", "detach", "other")
    client = exit_stack.enter_context(connect_nbd(cluster.attach_volume("other")))
    client.pwrite(b"d" * MIB, 0)
    own = attach_to_host1(cluster, "own")

    cluster.run("cluster", "kill", "host1")
    connection = DataConnection(cluster.directory / "host1", own)
    assert connection.open_stream()[0] == OK
    stream_id = {1: own.replica_id, 2: {1: own.generation, 2: 1000}, 3: 1}
    record = encode_record(own.generation, list_locations(own) + foreign_locations)
    connection.send_request(STORE_RECORD, encode_message({1: stream_id, 2: record}))
    add_retiring_replicas(cluster, own, foreign_locations)
    cluster.run("cluster", "start", "host1")
    for _ in range(20):  # A verification after a restore starts within 5 s.
        time.sleep(1)
        generation = cluster.get_volume("own")["generation"]
        if generation > own.generation:
            report_record(cluster, own, encode_record(generation, list_locations(own)))

    buffer = nbd.Buffer(MIB)
    check_promise(wait_for_request(client, client.aio_pread(buffer, 0), 10)
                  and buffer.to_bytearray() == b"d" * MIB, "the other host's volume was destroyed")


def test_deeply_nested_unknown_field_is_not_stored(cluster):
    own = attach_to_host1(cluster, "own")
    unknown_field = encode_varint(999 << 3 | 3) * 99 + encode_varint(999 << 3 | 4) * 99
    report_record(cluster, own, encode_record(own.generation, list_locations(own)) + unknown_field)
    cluster.run("cluster", "stop", "controller0", "host1")
    cluster.run("cluster", "start", "controller0", check=False)
    wait_for_promise(lambda: cluster.run("volume", "detach", "own", "--force", check=False).returncode == 0,
                     "the restarted controller accepts a command", 30)


def test_oversized_record_is_refused(cluster):
    own = attach_to_host1(cluster, "own")
    code = report_record(cluster, own, encode_record(own.generation, list_locations(own) * 10000))
    check_promise(code == INVALID_ARGUMENT, f"a record of 180 kB got status {code}")


def test_event_from_a_later_time_cannot_displace_real_ones(cluster):
    request = {1: "host1", 2: {1: 1 << 60, 3: "volume_fenced"}}
    assert call_method(cluster, "host1", "controller0", "NodeService/ReportEvents", request)[0] == OK
    (event,) = list_events(cluster, "volume_fenced")
    check_promise(event["unix_microseconds"] < 1e6 * (time.time() + 3600), f"the event is {event}")


def test_control_characters_of_a_host_do_not_reach_the_terminal(cluster):
    text = "a\x1b[2J\n\x9b\u00e9"
    cluster.run("cluster", "stop", "host1")
    heartbeat = {1: {1: "host1", 2: "127.0.0.1:1", 100: text}}
    method = "NodeService/SendHostHeartbeat"
    wait_for_promise(lambda: call_method(cluster, "host1", "controller0", method, heartbeat)[0] == OK,
                     "the heartbeat is accepted", 30)
    domains = {host["name"]: host["failure_domain"] for host in cluster.run_json("host", "list")}
    assert domains["host1"] == "a?[2J??\u00e9"
