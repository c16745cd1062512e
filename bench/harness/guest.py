"""A Linux guest under QEMU's software emulation, with a busybox shell on its serial console."""

import json
import re
import socket
import subprocess
from pathlib import Path
from typing import Any, Optional, Self, Sequence
from urllib.parse import parse_qs, urlparse

from .guest_image import INITRAMFS_PATH, KERNEL_PATH, READY_MARKER, build_guest_image

# Not a multiple of 64 pages. At such sizes QEMU 7.2 clears dirty bits without resetting the emulated TLB, and
# a live migration can corrupt guest memory. See journal/live-migration.md.
MEMORY_SIZE = "262152K"
BOOT_TIMEOUT_SECONDS = 300
KERNEL_ARGUMENTS = "console=ttyS0 loglevel=1 panic=-1 no_timer_check"


def build_nbd_arguments(nbd_uri: str) -> list[str]:
    """Returns QEMU arguments that present `nbd_uri` as /dev/vda, with reconnection."""
    uri = urlparse(nbd_uri)
    block_device = {"driver": "nbd", "node-name": "disk", "export": uri.path.lstrip("/"), "discard": "unmap",
                    "server": {"type": "unix", "path": parse_qs(uri.query)["socket"][0]},
                    "reconnect-delay": 600}
    return ["-blockdev", json.dumps(block_device), "-device", "virtio-blk-pci,drive=disk"]


def build_vhost_user_arguments(socket_path: str) -> list[str]:
    """Returns QEMU arguments that present a vhost-user-blk socket as /dev/vda, with reconnection."""
    return ["-chardev", f"socket,id=disk,path={socket_path},reconnect=1",
            "-device", "vhost-user-blk-pci,chardev=disk"]


class Guest:
    """A guest that has booted when the constructor returns.

    If `qemu_arguments` contain -incoming, it is a migration destination instead, and run() works once the
    migration has completed.
    """

    def __init__(self, qemu_arguments: Sequence[str],
                 qemu_command: Sequence[str] = ("qemu-system-x86_64",), memory_size: str = MEMORY_SIZE,
                 boot_files: Optional[tuple[Path, Path]] = None) -> None:
        if not boot_files:
            build_guest_image()
        kernel_path, initramfs_path = boot_files or (KERNEL_PATH, INITRAMFS_PATH)
        self._console, qemu_console = socket.socketpair()
        monitor, qemu_monitor = socket.socketpair()
        with qemu_console, qemu_monitor, monitor:
            self._process = subprocess.Popen([
                "setpriv", "--pdeathsig", "KILL",
                *qemu_command, "-accel", "tcg", "-nodefaults", "-display", "none", "-no-reboot",
                "-object", f"memory-backend-memfd,id=memory,size={memory_size},share=on",
                "-machine", "q35,memory-backend=memory", "-m", memory_size,
                "-kernel", str(kernel_path), "-initrd", str(initramfs_path),
                "-append", KERNEL_ARGUMENTS,
                "-chardev", f"socket,id=console,fd={qemu_console.fileno()}", "-serial", "chardev:console",
                "-chardev", f"socket,id=monitor,fd={qemu_monitor.fileno()}", "-mon", "monitor,mode=control",
                *qemu_arguments,
            ], stdin=subprocess.DEVNULL, pass_fds=(qemu_console.fileno(), qemu_monitor.fileno()))
            monitor.settimeout(BOOT_TIMEOUT_SECONDS)
            self._monitor = monitor.makefile("rw")
        self.run_qmp("qmp_capabilities")
        if "-incoming" not in qemu_arguments:
            self._read_console_until(READY_MARKER + "\n", BOOT_TIMEOUT_SECONDS)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Kills QEMU. Idempotent."""
        self._process.kill()
        self._process.wait()
        self._console.close()
        self._monitor.close()

    def _read_console_until(self, pattern: str, timeout: float) -> "re.Match[str]":
        self._console.settimeout(timeout)
        output = ""
        while not (match := re.search(pattern, output)):
            data = self._console.recv(65536)
            if not data:
                raise RuntimeError(f"QEMU exited with status {self._process.wait()}; console: {output}")
            output += data.decode(errors="replace")
        return match

    def run(self, command: str, timeout: float = 120) -> str:
        """Returns the output of a one-line shell command. A non-zero exit status raises RuntimeError."""
        self._console.sendall(command.encode() + b"\n")
        match = self._read_console_until(r"exit-status=(\d+)\n", timeout)
        output = match.string[:match.start()]
        if match[1] != "0":
            raise RuntimeError(f"guest command `{command}` returned {match[1]}: {output}")
        return output

    def run_qmp(self, command: str, **arguments: object) -> Any:
        """Returns the result of a QEMU monitor command, such as run_qmp("migrate", uri="unix:PATH")."""
        print(json.dumps({"execute": command, "arguments": arguments}), file=self._monitor, flush=True)
        while line := self._monitor.readline():
            message = json.loads(line)
            if "error" in message:
                raise RuntimeError(f"QMP command `{command}` failed: {message['error']}")
            if "return" in message:
                return message["return"]
        raise RuntimeError(f"QEMU exited with status {self._process.wait()}")

    def list_io_errors(self) -> list[str]:
        """Returns the kernel log lines that report a block or ext4 error."""
        return self.run("dmesg | grep -E 'I/O error|EXT4-fs error' || true").splitlines()
