"""A loop device whose medium has a volatile write cache, as a SATA disk without FUA has.

The medium is one file of a minimal FUSE file system. The kernel turns each durable write into a write and a
flush, and each flush into an fsync of that file.
"""

import contextlib
import ctypes
import errno
import os
import struct
import subprocess
import threading

import pytest

BLOCK_SIZE = 4096
ZERO_BLOCK = bytes(BLOCK_SIZE)
LOOKUP, FORGET, GETATTR, OPEN, READ, WRITE, FSYNC, INIT, INTERRUPT, BATCH_FORGET = (
    1, 2, 3, 14, 15, 16, 20, 26, 36, 42)
MAX_WRITE_SIZE = 1 << 17


class CachedMedium:
    """The first flush for which `should_fail_flush(cache)` is true fails, and drops the cache."""

    def __init__(self, size):
        self.size = size
        self.blocks = {}  # By offset, like `cache`.
        self.cache = {}
        self.should_fail_flush = None
        self.failed_block_count = 0

    def encode_attributes(self, node_id):
        mode = 0o40755 if node_id == 1 else 0o100600
        return struct.pack("<6Q10I", node_id, self.size, 0, 0, 0, 0, 0, 0, 0, mode, 1, 0, 0, 0, BLOCK_SIZE, 0)

    def flush_cache(self):
        if self.should_fail_flush and self.should_fail_flush(self.cache):
            self.should_fail_flush = None
            self.failed_block_count = len(self.cache)
            self.cache.clear()
            return errno.EIO
        self.blocks.update(self.cache)
        self.cache.clear()
        return b""

    def handle_request(self, opcode, node_id, body):
        """Returns the reply's payload or an errno."""
        if opcode == INIT:
            big_writes_flag = 1 << 5
            return struct.pack("<4I2HI", 7, 22, 0, big_writes_flag, 16, 12, MAX_WRITE_SIZE)
        if opcode == LOOKUP:
            return struct.pack("<4Q2I", 2, 0, 3600, 3600, 0, 0) + self.encode_attributes(2)
        if opcode == GETATTR:
            return struct.pack("<Q2I", 3600, 0, 0) + self.encode_attributes(node_id)
        if opcode == OPEN:
            direct_io_flag = 1
            return struct.pack("<Q2I", 0, direct_io_flag, 0)
        if opcode == FSYNC:
            return self.flush_cache()
        if opcode not in (READ, WRITE):
            return errno.ENOSYS
        _, offset, length = struct.unpack_from("<2QI", body)
        offsets = range(offset, offset + length, BLOCK_SIZE)
        if opcode == READ:
            return b"".join(self.cache.get(key) or self.blocks.get(key, ZERO_BLOCK) for key in offsets)
        data = body[40:]
        self.cache.update((key, data[key - offset:key - offset + BLOCK_SIZE]) for key in offsets)
        return struct.pack("<2I", length, 0)

    def serve_requests(self, descriptor):
        with contextlib.suppress(OSError):  # The unmount ends the read with ENODEV.
            while request := os.read(descriptor, 2 * MAX_WRITE_SIZE):
                _, opcode, request_id, node_id = struct.unpack_from("<2I2Q", request)
                if opcode in (FORGET, INTERRUPT, BATCH_FORGET):
                    continue
                reply = self.handle_request(opcode, node_id, request[40:])
                error, payload = (-reply, b"") if isinstance(reply, int) else (0, reply)
                os.write(descriptor, struct.pack("<IiQ", 16 + len(payload), error, request_id) + payload)
        os.close(descriptor)


@contextlib.contextmanager
def attach_medium(medium, mount_directory):
    """Yields the path of a loop device on `medium`."""
    if not all(os.access(path, os.W_OK) for path in ("/dev/fuse", "/dev/loop-control")):
        pytest.skip("FUSE or loop devices are not available")
    descriptor = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={descriptor},rootmode=40000,user_id=0,group_id=0".encode()
    libc = ctypes.CDLL(None)
    if libc.mount(b"medium", os.fsencode(mount_directory), b"fuse", ctypes.c_ulong(0), options) != 0:
        os.close(descriptor)
        pytest.skip("mounting with FUSE is not permitted")
    threading.Thread(target=medium.serve_requests, args=(descriptor,), daemon=True).start()
    try:
        device_path = subprocess.run(
            ["losetup", "--find", "--show", "--sector-size", str(BLOCK_SIZE), f"{mount_directory}/disk"],
            check=True, capture_output=True, text=True).stdout.strip()
        try:
            yield device_path
        finally:
            subprocess.run(["losetup", "--detach", device_path], check=True)
    finally:
        subprocess.run(["umount", "--lazy", mount_directory], check=True)
