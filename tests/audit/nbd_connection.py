"""A pipelined NBD client: fixed newstyle negotiation and simple replies."""

import asyncio
import itertools
import os
import socket
import struct

COMMANDS = {"read": 0, "write": 1, "trim": 4, "zero": 6}
REQUEST_MAGIC = 0x25609513
REPLY_MAGIC = 0x67446698
CLIENT_FLAGS = 3  # NBD_FLAG_C_FIXED_NEWSTYLE and NBD_FLAG_C_NO_ZEROES.
OPTION_EXPORT_NAME = 1


def connect_from_new_process(socket_path):
    """Each connection stands for a new VM: a host refuses a process that a takeover has disconnected."""
    os.stat(socket_path)
    client = socket.socket(socket.AF_UNIX)
    client.setblocking(False)
    if (process_id := os.fork()) == 0:
        os._exit(client.connect_ex(str(socket_path)))
    if os.waitpid(process_id, 0)[1] != 0:
        client.close()
        raise ConnectionError(f"cannot connect to socket_path={socket_path}")
    return client


class NbdConnection:
    """Methods raise OSError or EOFError when the connection is lost."""

    def __init__(self):
        self._cookies = itertools.count()
        self._pending = {}

    async def connect(self, socket_path, export_name):
        self._reader, self._writer = await asyncio.open_unix_connection(
            sock=connect_from_new_process(socket_path), limit=1 << 21)
        greeting = await self._reader.readexactly(18)
        assert greeting[:16] == b"NBDMAGICIHAVEOPT", f"invalid greeting {greeting}"
        self._writer.write(struct.pack(">I8sII", CLIENT_FLAGS, b"IHAVEOPT", OPTION_EXPORT_NAME,
                                       len(export_name)) + export_name.encode())
        self.size, _ = struct.unpack(">QH", await self._reader.readexactly(10))
        self.receive_task = asyncio.create_task(self._receive_replies())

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
