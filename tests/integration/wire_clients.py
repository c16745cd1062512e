"""Minimal clients of the data protocol and of gRPC, for requests that a correct host never sends."""

import re
import socket
import ssl
import struct
import subprocess
from collections import defaultdict
from dataclasses import dataclass

OPEN, READ, WRITE, WRITE_ZEROES, HASH, GET_ALLOCATION = range(1, 7)
CLEAR_INTENT, ACQUIRE_RESYNC, RELEASE_RESYNC, STORE_RECORD, GET_PROGRESS, WATCH_READ_LATENCY = range(7, 13)
SEAL, SET_SNAPSHOT = 14, 15
OK, FENCED, NOT_FOUND, ACCESS_DENIED = 0, 3, 4, 8
FRAME_HEADER = struct.Struct("<4sBBxxIIQQQ48x")


class Fixed64(int):
    """An integer with that protobuf encoding."""


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_message(fields):
    """`fields` maps field numbers to numbers, strings, bytes, nested dictionaries or lists of these."""
    result = b""
    for number, value in fields.items():
        if isinstance(value, list):
            result += b"".join(encode_message({number: element}) for element in value)
        elif isinstance(value, Fixed64):
            result += encode_varint(number << 3 | 1) + struct.pack("<Q", value)
        elif isinstance(value, float):
            result += encode_varint(number << 3 | 1) + struct.pack("<d", value)
        elif isinstance(value, int):
            result += encode_varint(number << 3) + encode_varint(value)
        else:
            data = {dict: encode_message, str: str.encode, bytes: bytes}[type(value)](value)
            result += encode_varint(number << 3 | 2) + encode_varint(len(data)) + data
    return result


def decode_varint(data):
    """Returns the value and the remaining bytes."""
    length = next(index for index, byte in enumerate(data) if byte < 128) + 1
    return sum((byte & 127) << 7 * index for index, byte in enumerate(data[:length])), data[length:]


def decode_message(data):
    """Returns the list of values of each field number."""
    fields = defaultdict(list)
    while data:
        tag, data = decode_varint(data)
        if tag & 7 == 1:
            value, data = Fixed64.from_bytes(data[:8], "little"), data[8:]
        else:
            value, data = decode_varint(data)
            if tag & 7 == 2:
                value, data = data[:value], data[value:]
        fields[tag >> 3].append(value)
    return fields


@dataclass(frozen=True)
class StoredAttachment:
    """What an owner knows about its volume and one of the volume's replicas."""

    layout: bytes
    volume_id: Fixed64
    replica_id: Fixed64
    data_address: str
    disk_id: int
    generation: int
    signed_grant: bytes


def read_attachment(cluster, host, replica_index=0):
    """Parses the only state file of `host`; see docs/state-file.md."""
    (path,) = (cluster.directory / host / "run").glob("*.state")
    content = path.read_bytes()
    (store_count,) = struct.unpack_from("<Q", content, 656)
    offset = 664 + store_count % 2 * (16 + 32768)
    (length,) = struct.unpack_from("<Q", content, offset + 8)
    stored = decode_message(content[offset + 16:offset + 16 + length])
    layout_bytes = decode_message(stored[1][0])[1][0]
    layout = decode_message(layout_bytes)
    replica = decode_message(layout[5][replica_index])
    return StoredAttachment(layout_bytes, layout[1][0], replica[1][0], replica[3][0].decode(), replica[4][0],
                            decode_message(stored[2][0])[1][0], stored[15][0])


class DataConnection:
    """A connection to the replica of `attachment`, with the host certificate in `directory`."""

    def __init__(self, directory, attachment):
        self._attachment = attachment
        context = ssl.create_default_context(cafile=directory / "ca.crt")
        context.load_cert_chain(directory / "host.crt", directory / "host.key")
        address, port = attachment.data_address.split(":")
        self._socket = context.wrap_socket(socket.create_connection((address, int(port)), timeout=60),
                                           server_hostname="server.sidewinder")
        self._reader = self._socket.makefile("rb")
        self._socket.sendall(b"SW_DATA1" + struct.pack("<Q", attachment.disk_id))

    def send_request(self, frame_type, payload=b"", length=0, offset=0, sequence=0):
        """Returns the reply's status and payload. Raises OSError if the server has closed the connection."""
        self._socket.sendall(
            FRAME_HEADER.pack(b"SWDR", frame_type, 0, len(payload), 1, offset, length, sequence) + payload)
        header = self._reader.read(FRAME_HEADER.size)
        if not header:
            raise ConnectionResetError("the server has closed the connection")
        status, payload_size = FRAME_HEADER.unpack(header)[2:4]
        return status, self._reader.read(payload_size)

    def _make_proof(self):
        return {1: self._attachment.replica_id, 2: self._attachment.signed_grant}

    def _make_stream_id(self):
        return {1: self._attachment.replica_id, 2: {1: self._attachment.generation, 2: 1000}, 3: 1}

    def open_stream(self):
        return self.send_request(OPEN, encode_message({1: 1, 2: 1000, 3: self._make_stream_id(),
                                                       15: self._make_proof()}))

    def present_grant(self):
        return self.send_request(GET_PROGRESS, encode_message({15: self._make_proof()}))

    def store_record(self, generation):
        request = {1: self._make_stream_id(), 2: {1: generation}}
        return self.send_request(STORE_RECORD, encode_message(request))

    def flag_rollback(self):
        return self.send_request(STORE_RECORD, encode_message({1: self._make_stream_id(), 3: 1}))


def call_method(cluster, caller, node, method, request):
    """Calls `method` of `node` with the certificate of node `caller`. Returns the code and the message."""
    nodes = cluster.list_nodes()
    address, port = nodes[node]["rpc_address"].split(":")
    authority = f"{nodes[node]['role']}.sidewinder:{port}"
    role = caller.rstrip("0123456789")
    payload = encode_message(request)
    headers = subprocess.run(
        ["curl", "--silent", "--http2", "--noproxy", "*", "--resolve", f"{authority}:{address}",
         "--cacert", "ca.crt", "--cert", f"{role}.crt", "--key", f"{role}.key", "--data-binary", "@-",
         "--header", "content-type: application/grpc", "--header", "te: trailers", "--dump-header", "-",
         "--output", "/dev/null", f"https://{authority}/sidewinder.pb.{method}"],
        input=struct.pack(">xI", len(payload)) + payload, cwd=cluster.directory / caller,
        capture_output=True, timeout=60).stdout.decode()
    fields = dict(re.findall(r"^(grpc-\w+): (.*?)\r?$", headers, re.MULTILINE))
    return int(fields["grpc-status"]), fields.get("grpc-message", "")
