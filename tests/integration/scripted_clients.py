"""Clients whose every request the test controls: a raw NBD connection, and a QEMU without a guest kernel."""

import copy
import json
import os
import signal
import socket
import struct
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager, suppress
from pathlib import Path

from harness import SIDEWINDER_EXECUTABLE, wait_until

BLOCK_SIZE = 4096
OLD_DATA, NEW_DATA = b"old".ljust(BLOCK_SIZE), b"new".ljust(BLOCK_SIZE)
MAX_WAIT = 2


def attach_volume(cluster, host, *options, name="vol0"):
    return cluster.run_json("volume", "attach", name, "--host", host, *options)


def attach_with_standby(cluster, name="vol0", owner="host0"):
    """Creates a volume of 1 GiB, and returns its attachments on `owner` and on the standby host1."""
    cluster.create_volume(name, "1G")
    return attach_volume(cluster, owner, name=name), attach_volume(cluster, "host1", "--standby", name=name)


def restart_node(cluster, name):
    cluster.run("cluster", "stop", name)
    cluster.run("cluster", "start", name)


def start_wrapped_host(cluster, exit_stack, prefix):
    """Runs the daemon of host0 through the command `prefix`, and returns that command's process."""
    command = [*prefix, SIDEWINDER_EXECUTABLE, "host", "--config", cluster.directory / "host0/host.toml"]
    process = subprocess.Popen(command)
    exit_stack.callback(process.wait)
    exit_stack.callback(process.kill)
    return process


def wait_for_nbd_socket(attachment):
    probe = ["nbdinfo", "--size", attachment["nbd_uri"]]
    wait_until(lambda: subprocess.run(probe, capture_output=True).returncode == 0, "the daemon listens")


def list_proxy_ids(cluster, host="host0"):
    """Returns the process ids of the vhost-user proxies that any daemon of `host` has started."""
    prefix = f"sidewinder-vhost-proxy\0{cluster.directory / host}/".encode()
    process_ids = []
    for path in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if (path / "cmdline").read_bytes().startswith(prefix):
                process_ids.append(int(path.name))
    return process_ids


def kill_proxies(cluster, host="host0"):
    process_ids = list_proxy_ids(cluster, host)
    assert process_ids, f"host={host} has no proxy"
    for process_id in process_ids:
        os.kill(process_id, signal.SIGKILL)
    wait_until(lambda: not set(process_ids) & set(list_proxy_ids(cluster, host)), "the proxies have exited")


@contextmanager
def pause_proxy(cluster, host="host0"):
    """Keeps the only proxy of `host` from reconnecting."""
    (process_id,) = list_proxy_ids(cluster, host)
    os.kill(process_id, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(process_id, signal.SIGCONT)


def stop_host_and_proxies(cluster, host="host0", action="stop"):
    """Ends the vhost-user connections of `host`, as the end of a container does."""
    cluster.run("cluster", action, host)
    kill_proxies(cluster, host)


def measure_wait(request):
    """Returns the duration of request() in seconds, which is infinite if it raises TimeoutError."""
    start_time = time.monotonic()
    try:
        request()
    except TimeoutError:
        return float("inf")
    return time.monotonic() - start_time


class RawNbdClient:
    """An NBD connection with simple replies. Closing it sends no NBD_CMD_DISC."""

    READ, WRITE, DISCONNECT, FLUSH = range(4)

    def __init__(self, attachment, timeout=30):
        self._socket = socket.socket(socket.AF_UNIX)
        self._socket.settimeout(timeout)
        self._socket.connect(attachment["nbd_uri"].split("socket=")[1])
        self._receive_bytes(18)
        self._socket.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 0))
        self.size = struct.unpack(">QH", self._receive_bytes(10))[0]
        self._reply_lengths = []

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.close()

    def close(self):
        self._socket.close()

    def _receive_bytes(self, size):
        data = bytearray()
        while len(data) < size:
            if not (chunk := self._socket.recv(min(size - len(data), 1 << 20))):
                raise ConnectionError("the host closed the NBD connection")
            data += chunk
        return bytes(data)

    def send_request(self, command, offset=0, length=0, data=b""):
        cookie = len(self._reply_lengths)
        self._reply_lengths.append(length if command == self.READ else 0)
        header = struct.pack(">IHHQQI", 0x25609513, 0, command, cookie, offset, length or len(data))
        self._socket.sendall(header + data)

    def receive_reply(self):
        """Returns the data of the next reply. Raises OSError if it is an error."""
        _, error, cookie = struct.unpack(">IIQ", self._receive_bytes(16))
        if error:
            raise OSError(error, f"the request with cookie={cookie} failed")
        return self._receive_bytes(self._reply_lengths[cookie])

    def read_data(self, offset=0, length=BLOCK_SIZE):
        self.send_request(self.READ, offset, length)
        return self.receive_reply()

    def write_data(self, offset, data):
        self.send_request(self.WRITE, offset, data=data)
        self.receive_reply()


class ScriptedGuest:
    """A QEMU whose firmware only halts. This process drives its virtio-blk device through qtest.

    The driver's state is in guest memory, so after a migration the destination object continues the queue.
    Each outstanding request needs its own `slot`.
    """

    READ, WRITE = 0, 1
    _QUEUE_SIZE = 128
    _PENDING_STATUS = 0xFF
    _PCI_SLOT = 4
    _BAR = 0xE0000000
    _DESCRIPTORS, _AVAILABLE_RING, _USED_RING, _HEADERS = range(0x100000, 0x104000, 0x1000)

    def __init__(self, exit_stack, attachment, frontend, *arguments, command=("qemu-system-x86_64",)):
        if frontend == "nbd":
            disk = ["-blockdev", "driver=nbd,node-name=disk,server.type=unix,reconnect-delay=86400,"
                    f"server.path={attachment['nbd_uri'].split('socket=')[1]}",
                    "-device", f"virtio-blk-pci,drive=disk,addr=4,queue-size={self._QUEUE_SIZE}"]
        else:
            is_old = "version 7." in subprocess.check_output([*command, "--version"], text=True)
            disk = ["-chardev", f"socket,id=disk,path={attachment['vhost_user_socket_path']},"
                    f"{'reconnect=1' if is_old else 'reconnect-ms=1000'}",
                    "-device", "vhost-user-blk-pci,chardev=disk,addr=4"]
        firmware = exit_stack.enter_context(tempfile.NamedTemporaryFile())
        firmware.write(b"\xf4\xeb\xfd\x90" * 16384)  # hlt, and a jump back to it
        firmware.flush()
        (qtest, qemu_qtest), (monitor, qemu_monitor) = socket.socketpair(), socket.socketpair()
        with qtest, qemu_qtest, monitor, qemu_monitor:
            self.process = subprocess.Popen([
                *command, "-accel", "tcg", "-nodefaults", "-display", "none", "-bios", firmware.name,
                "-m", "65544K", "-object", "memory-backend-memfd,id=memory,size=65544K,share=on",
                "-machine", "pc,memory-backend=memory",
                "-chardev", f"socket,id=driver,fd={qemu_qtest.fileno()}",
                "-object", "qtest,id=qtest,chardev=driver,log=none",
                "-chardev", f"socket,id=monitor,fd={qemu_monitor.fileno()}", "-mon", "monitor,mode=control",
                *disk, *arguments,
            ], stdin=subprocess.DEVNULL, pass_fds=(qemu_qtest.fileno(), qemu_monitor.fileno()))
            exit_stack.callback(self.kill)
            qtest.settimeout(60)
            monitor.settimeout(60)
            self._qtest, self._monitor = qtest.makefile("rw"), monitor.makefile("rw")
        self.run_qmp("qmp_capabilities")
        if "-incoming" not in arguments:
            self.start_driver()

    def kill(self):
        self.process.kill()
        self.process.wait()

    def run_qmp(self, command, **arguments):
        print(json.dumps({"execute": command, "arguments": arguments}), file=self._monitor, flush=True)
        while line := self._monitor.readline():
            message = json.loads(line)
            assert "error" not in message, f"QMP command={command} failed: {message}"
            if "return" in message:
                return message["return"]
        raise RuntimeError(f"QEMU exited with status={self.process.wait()}")

    def run_qtest(self, command, *arguments):
        print(command, *arguments, file=self._qtest, flush=True)
        words = self._qtest.readline().split()
        assert words[:1] == ["OK"], f"qtest command={command} returned {words}"
        return words[-1]

    def _write_memory(self, address, data):
        self.run_qtest("write", address, len(data), "0x" + data.hex())

    @staticmethod
    def _get_buffer_address(slot):
        return (2 + slot) << 20

    def read_buffer(self, slot):
        return bytes.fromhex(self.run_qtest("read", self._get_buffer_address(slot), BLOCK_SIZE)[2:])

    def start_driver(self):
        """Resets the device, and initializes it with VIRTIO_F_VERSION_1 and one queue."""
        for register, value in ((0x20, self._BAR), (0x24, 0), (0x04, 6)):
            self.run_qtest("outl", 0xCF8, 0x80000000 | self._PCI_SLOT << 11 | register)
            self.run_qtest("outl", 0xCFC, value)
        self.run_qtest("writeb", self._BAR + 0x14, 0)
        self._write_memory(self._DESCRIPTORS, bytes(0x3000))
        for command, offset, value in (
                ("writeb", 0x14, 3), ("writel", 0x08, 1), ("writel", 0x0C, 1), ("writeb", 0x14, 11),
                ("writew", 0x16, 0), ("writew", 0x18, self._QUEUE_SIZE), ("writel", 0x20, self._DESCRIPTORS),
                ("writel", 0x28, self._AVAILABLE_RING), ("writel", 0x30, self._USED_RING),
                ("writew", 0x1C, 1), ("writeb", 0x14, 15)):
            self.run_qtest(command, self._BAR + offset, value)

    def start_second_driver(self):
        """Returns an object that drives the device with addr=5. Both use the same buffer for a `slot`."""
        disk = copy.copy(self)
        disk._PCI_SLOT, disk._BAR = 5, self._BAR + 0x10000
        disk._DESCRIPTORS, disk._AVAILABLE_RING, disk._USED_RING, disk._HEADERS = range(
            0x110000, 0x114000, 0x1000)
        disk.start_driver()
        return disk

    def take_configuration_interrupt(self):
        """Returns whether the device has raised one since the last call."""
        return bool(int(self.run_qtest("readb", self._BAR + 0x1000), 16) & 2)

    def submit_request(self, slot, request_type, offset, length=0, data=b""):
        header_address, data_address = self._HEADERS + 32 * slot, self._get_buffer_address(slot)
        header = struct.pack("<IIQB", request_type, 0, offset // 512, self._PENDING_STATUS)
        self._write_memory(header_address, header)
        if data:
            self._write_memory(data_address, data)
        head_index = 3 * slot
        self._write_memory(self._DESCRIPTORS + 16 * head_index, struct.pack(
            "<QIHHQIHHQIHH", header_address, 16, 1, head_index + 1,
            data_address, length or len(data), 1 if request_type == self.WRITE else 3, head_index + 2,
            header_address + 16, 1, 2, 0))
        index = int(self.run_qtest("readw", self._AVAILABLE_RING + 2), 16)
        self.run_qtest("writew", self._AVAILABLE_RING + 4 + 2 * (index % self._QUEUE_SIZE), head_index)
        self.run_qtest("writew", self._AVAILABLE_RING + 2, (index + 1) & 0xFFFF)
        self.run_qtest("writew", self._BAR + 0x3000, 0)

    def _get_request_status(self, slot):
        return int(self.run_qtest("readb", self._HEADERS + 32 * slot + 16), 16)

    def wait_for_request(self, slot, timeout=30):
        wait_until(lambda: self._get_request_status(slot) != self._PENDING_STATUS,
                   f"the request in slot={slot} completes", timeout, interval=0.002)
        if status := self._get_request_status(slot):
            raise OSError(f"the request in slot={slot} failed with status={status}")

    def read_data(self, offset=0, slot=0, timeout=30):
        self.submit_request(slot, self.READ, offset, BLOCK_SIZE)
        self.wait_for_request(slot, timeout)
        return self.read_buffer(slot)

    def write_data(self, offset, data, slot=0, timeout=30):
        self.submit_request(slot, self.WRITE, offset, data=data)
        self.wait_for_request(slot, timeout)

    def start_migration(self, destination, directory):
        """`destination` must have the arguments -incoming defer."""
        uri = f"unix:{directory}/migration{destination.process.pid}"
        destination.run_qmp("migrate-incoming", uri=uri)
        self.run_qmp("migrate", uri=uri)

    def wait_for_migration(self, destination):
        wait_until(lambda: self.run_qmp("query-migrate")["status"] == "completed", "the source completes")
        wait_until(lambda: destination.run_qmp("query-status")["status"] != "inmigrate", "the guest arrives")

    def wait_for_resume(self, timeout, command="query-status"):
        """Returns whether the VM runs within `timeout` seconds of the QMP `command`. If not, kills QEMU."""
        def run_and_wait():
            self.run_qmp(command)
            wait_until(lambda: self.run_qmp("query-status")["running"], "the VM runs")

        with ThreadPoolExecutor() as pool:
            future = pool.submit(run_and_wait)
            if has_resumed := bool(wait([future], timeout).done):
                future.result()
            else:
                self.kill()  # Ends the call.
        return has_resumed

    def migrate_to(self, destination, directory):
        self.start_migration(destination, directory)
        self.wait_for_migration(destination)
