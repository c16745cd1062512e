"""A guest that records every request and reply.

One runs for each volume on every host, owner or not, so a host that serves after a takeover is exposed.
"""

import asyncio
import contextlib
import errno
import itertools
import multiprocessing
import os
import random
import secrets
import signal
import struct
import time
import zlib

from .nbd_connection import GuestProcess, NbdConnection
from .record import RecordWriter

SECTOR_SIZE = 512
ZERO_VALUE = 0
CORRUPT_VALUE = -1
DISCONNECTED = -1  # In place of an error number: the request got no reply.
STAMP = struct.Struct("<QII")  # Write id, sector index, checksum of the volume name.
STAMPS_PER_SECTOR = SECTOR_SIZE // STAMP.size
QUEUE_DEPTH = 16
HOT_SECTOR_COUNT = 640
SCAN_SECTOR_COUNT = 512
EXTRA_READ_INTERVAL = 0.05


def encode_sector(volume, sector, write_id):
    return STAMP.pack(write_id, sector, zlib.crc32(volume.encode())) * STAMPS_PER_SECTOR


def decode_sector(volume, sector, data):
    """Returns the id of the write that produced `data`, ZERO_VALUE or CORRUPT_VALUE."""
    write_id = STAMP.unpack_from(data)[0]
    expected = encode_sector(volume, sector, write_id) if write_id else bytes(SECTOR_SIZE)
    return write_id if data == expected else CORRUPT_VALUE


def encode_sectors(volume, first_sector, count, write_id):
    return b"".join(encode_sector(volume, sector, write_id)
                    for sector in range(first_sector, first_sector + count))


def decode_runs(volume, first_sector, data):
    """Returns (value, sector count) for each run of sectors with the same result of decode_sector."""
    values = (decode_sector(volume, sector, data[offset:offset + SECTOR_SIZE])
              for sector, offset in enumerate(range(0, len(data), SECTOR_SIZE), first_sector))
    return [(value, len(list(run))) for value, run in itertools.groupby(values)]


class RecordingClient:
    """`clock_error` is the delay after each connect; it orders requests of hosts whose clocks differ.

    With `has_extra_reads`, it keeps sending reads while blocked requests fill its queue.
    """

    def __init__(self, record_directory, volume, host, socket_path, iops, clock_error, seed,
                 has_extra_reads=False):
        client_id = secrets.randbits(30) + 1
        self._record = RecordWriter(record_directory / f"requests.{volume}.{host}.{client_id}.jsonl")
        self._request_ids = itertools.count(client_id << 32)
        self._volume, self._host, self._socket_path = volume, host, socket_path
        self._iops, self._clock_error = iops, clock_error
        self._random = random.Random(f"{seed}/{volume}/{host}")
        self._connection = NbdConnection()
        self._guest_process, self._connect_time = GuestProcess(), time.time()
        self._is_failing_writes = False
        self._connected, self._terminated = asyncio.Event(), asyncio.Event()
        self._queue_depth = QUEUE_DEPTH
        self._has_extra_reads = has_extra_reads

    async def run_until_terminated(self):
        """Sends requests until SIGTERM. If connected, then reads the whole volume."""
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, self._terminated.set)
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(coroutine) for coroutine in (
                self._maintain_connection(), self._record_scheduler_stalls(),
                *(self._send_random_requests() for _ in range(self._queue_depth)))]
            if self._has_extra_reads:
                tasks.append(group.create_task(self._send_extra_reads()))
            await self._terminated.wait()
            if self._connected.is_set():
                await asyncio.wait_for(self._read_whole_volume(), 120)
            for task in tasks:
                task.cancel()

    async def _open_connection(self, guest_process):
        connection = NbdConnection()
        await connection.connect(self._socket_path, self._volume, guest_process)
        return connection

    async def _reconnect_guest(self):
        """Starts a new VM if the present one's writes fail, or the host refuses it but accepts another."""
        if self._is_failing_writes:
            self._guest_process.stop_process()
            self._guest_process, self._is_failing_writes = GuestProcess(), False
        with contextlib.suppress(asyncio.IncompleteReadError):
            return await self._open_connection(self._guest_process)
        spare_process = GuestProcess()
        try:
            (await self._open_connection(spare_process)).close_connection()
            with contextlib.suppress(asyncio.IncompleteReadError):
                return await self._open_connection(self._guest_process)
            connection = await self._open_connection(spare_process)
            self._record.append(type="refusal", host=self._host, start=self._connect_time, end=time.time())
            self._guest_process, spare_process = spare_process, self._guest_process
            return connection
        finally:
            spare_process.stop_process()

    async def _maintain_connection(self):
        while True:
            try:
                attempt_time = time.time()
                connection = await self._reconnect_guest()
                self._connect_time = attempt_time
            except (OSError, EOFError):
                await asyncio.sleep(0.05)
                continue
            await asyncio.sleep(self._clock_error)
            self._connection = connection
            self._connected.set()
            await connection.receive_task
            self._connected.clear()

    async def _record_scheduler_stalls(self):
        while True:
            due = time.time() + 0.02
            await asyncio.sleep(0.02)
            if time.time() - due > 0.1:
                self._record.append(type="stall", host=self._host, start=due, end=time.time())

    async def _read_whole_volume(self):
        for sector in range(0, self._connection.size // SECTOR_SIZE, SCAN_SECTOR_COUNT):
            await self._send_until_answered("read", sector, SCAN_SECTOR_COUNT, time.time())
        self._record.append(type="final_scan")

    async def _send_random_requests(self):
        await self._connected.wait()
        while True:
            burst_factor = 10 if time.time() % 20 < 1 else 1
            delay = self._random.expovariate(self._iops * burst_factor / QUEUE_DEPTH)
            due = time.time() + delay
            await asyncio.sleep(delay)
            operation, = self._random.choices(["write", "read", "zero", "trim"], [56, 42, 1, 1])
            count, = self._random.choices([1, 3, 8, 21, 64, 256, 2048], [10, 10, 50, 15, 12, 2.7, 0.3])
            is_hot = count < HOT_SECTOR_COUNT and self._random.random() < 0.4
            limit = HOT_SECTOR_COUNT if is_hot else self._connection.size // SECTOR_SIZE
            sector = self._random.randrange(0, limit - count + 1, self._random.choice([1, 8, 8]))
            await self._send_until_answered(operation, sector, count, due)

    async def _send_extra_reads(self):
        """Reads hot blocks without waiting for replies. The interval grows with the outstanding reads."""
        reads = set()
        async with asyncio.TaskGroup() as group:
            while await self._connected.wait():
                sector = self._random.randrange(0, HOT_SECTOR_COUNT, 8)
                read = group.create_task(self._send_until_answered("read", sector, 8, time.time()))
                reads.add(read)
                read.add_done_callback(reads.discard)
                await asyncio.sleep(EXTRA_READ_INTERVAL * len(reads))

    async def _send_until_answered(self, operation, sector, count, due):
        """Repeats the request after a reconnect, as QEMU does. The wait counts from `due`.

        Most repeats only read the range, since writing it again would hide replicas that differ.
        """
        try:
            while await self._connected.wait() and await self._send(operation, sector, count) == DISCONNECTED:
                operation = operation if self._random.random() < 0.25 else "read"
                await asyncio.sleep(0.01)
        finally:
            self._record_wait(operation, due)

    def _record_wait(self, operation, due):
        if time.time() - due > 0.25:
            self._record.append(type="wait", host=self._host, start=due, end=time.time(), operation=operation)

    async def _send(self, operation, sector, count):
        request_id = next(self._request_ids)
        payload = encode_sectors(self._volume, sector, count, request_id) if operation == "write" else b""
        self._record.append(type="request", id=request_id, host=self._host, operation=operation,
                            sector=sector, count=count, start=time.time())
        try:
            error, data = await self._connection.send_request(
                operation, sector * SECTOR_SIZE, count * SECTOR_SIZE, payload)
        except OSError:
            error, data = DISCONNECTED, b""
        end = time.time()
        if operation != "read" and error != DISCONNECTED:
            self._is_failing_writes = error == errno.EIO
        self._record.append(type="reply", id=request_id, end=end, error=error,
                            runs=decode_runs(self._volume, sector, data))
        return error


class DeepQueueClient(RecordingClient):
    """Keeps `queue_depth` requests outstanding. To exclude its own queue, a wait counts from any reply."""

    def __init__(self, record_directory, volume, host, socket_path, queue_depth, sector_count,
                 write_fraction):
        super().__init__(record_directory, volume, host, socket_path, iops=None, clock_error=0, seed=0)
        self._queue_depth, self._sector_count = queue_depth, sector_count
        self._write_fraction = write_fraction
        self._last_reply_time = 0

    async def _send_random_requests(self):
        await self._connected.wait()
        while not self._terminated.is_set():
            operation = "write" if self._random.random() < self._write_fraction else "read"
            sector = self._random.randrange(0, self._connection.size // SECTOR_SIZE, self._sector_count)
            await self._send_until_answered(operation, sector, self._sector_count, time.time())

    def _record_wait(self, operation, due):
        super()._record_wait(operation, max(due, self._last_reply_time))
        self._last_reply_time = time.time()


def run_client(client_class, arguments):
    asyncio.run(client_class(*arguments).run_until_terminated())
    # Python 3.11 exits with 1 after a fork from a foreign thread, in which a pytest worker may run its tests.
    os._exit(0)


@contextlib.contextmanager
def run_client_processes(client_class, argument_lists, start_method="fork"):
    """Runs a process with `client_class(*arguments)` for each element of `argument_lists`."""
    context = multiprocessing.get_context(start_method)
    processes = [context.Process(target=run_client, args=(client_class, arguments))
                 for arguments in argument_lists]
    for process in processes:
        process.start()
    try:
        yield
    finally:
        for process in processes:
            process.terminate()
        for process in processes:
            process.join()
    exit_codes = [process.exitcode for process in processes]
    assert not any(exit_codes), f"a client failed; exit codes: {exit_codes}"
