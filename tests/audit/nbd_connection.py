"""A pipelined NBD client: fixed newstyle negotiation and simple replies."""

import asyncio
import itertools
import os
import socket
import struct
from pathlib import Path

COMMANDS = {"read": 0, "write": 1, "trim": 4, "zero": 6}
REQUEST_MAGIC = 0x25609513
REPLY_MAGIC = 0x67446698
CLIENT_FLAGS = 3  # NBD_FLAG_C_FIXED_NEWSTYLE and NBD_FLAG_C_NO_ZEROES.
OPTION_EXPORT_NAME = 1


class GuestProcess:
    """A child process that makes the connections, so that a host takes it for their VM."""

    def __init__(self):
        self._channel, child_channel = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._process_id = os.fork()
        if self._process_id == 0:
            try:
                self._serve_connect_requests(child_channel.detach())
            finally:
                os._exit(0)
        child_channel.close()

    @staticmethod
    def _serve_connect_requests(descriptor):
        os.dup2(descriptor, 0)
        os.closerange(1, os.sysconf("SC_OPEN_MAX"))  # The parent's connections must end when it closes them.
        channel = socket.socket(fileno=0)
        while True:
            socket_path, (client_descriptor,), _, _ = socket.recv_fds(channel, 4096, 1)
            with socket.socket(fileno=client_descriptor) as client:
                error = client.connect_ex(socket_path)
            channel.send(bytes([error]))

    def connect_socket(self, client, socket_path):
        socket.send_fds(self._channel, [bytes(socket_path)], [client.fileno()])
        if error := self._channel.recv(1)[0]:
            raise OSError(error, f"cannot connect to socket_path={socket_path}")

    def stop_process(self):
        self._channel.close()
        os.waitpid(self._process_id, 0)


class NbdConnection:
    """Methods raise OSError or EOFError when the connection is lost."""

    def __init__(self):
        self._cookies = itertools.count()
        self._pending = {}

    async def connect(self, socket_path, export_name, guest_process=None):
        """Raises IncompleteReadError if the host accepts the connection and then closes it."""
        with socket.socket(socket.AF_UNIX) as client:
            client.setblocking(False)
            if guest_process is None:
                client.connect(str(socket_path))
            else:
                guest_process.connect_socket(client, Path(socket_path))
            self._reader, self._writer = await asyncio.open_unix_connection(sock=client.dup(), limit=1 << 21)
        greeting = await self._reader.readexactly(18)
        assert greeting[:16] == b"NBDMAGICIHAVEOPT", f"invalid greeting {greeting}"
        self._writer.write(struct.pack(">I8sII", CLIENT_FLAGS, b"IHAVEOPT", OPTION_EXPORT_NAME,
                                       len(export_name)) + export_name.encode())
        self.size, _ = struct.unpack(">QH", await self._reader.readexactly(10))
        self.receive_task = asyncio.create_task(self._receive_replies())

    def close_connection(self):
        self._writer.close()

    async def send_request(self, operation, offset, length, payload=b""):
        """Returns the reply's error number and data."""
        if self._writer.is_closing():
            raise ConnectionResetError()
        cookie = next(self._cookies)
        reply = asyncio.get_running_loop().create_future()
        self._pending[cookie] = (reply, length if operation == "read" else 0)
        self._writer.write(
            struct.pack(">IHHQQI", REQUEST_MAGIC, 0, COMMANDS[operation], cookie, offset, length) + payload)
        return await reply

    async def _receive_replies(self):
        try:
            while True:
                magic, error, cookie = struct.unpack(">IIQ", await self._reader.readexactly(16))
                assert magic == REPLY_MAGIC, f"invalid reply magic {magic:#x}"
                reply, length = self._pending[cookie]
                data = await self._reader.readexactly(0 if error else length)
                del self._pending[cookie]
                if not reply.cancelled():
                    reply.set_result((error, data))
        except (OSError, EOFError):
            for reply, _ in self._pending.values():
                if not reply.cancelled():
                    reply.set_exception(ConnectionResetError())
        finally:
            self._writer.close()
