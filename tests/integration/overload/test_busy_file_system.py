"""A file system holds the writes to one disk file, while it serves the other disks of the server."""

import ctypes
import fcntl
import mmap
import os
import platform
import select
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from case_helpers import check_promise
from harness import MAX_GUEST_WAIT_MS

pytestmark = pytest.mark.isolated
USERFAULTFD_SYSCALL_NUMBERS = {"x86_64": 323, "aarch64": 282}
UFFD_API, UFFDIO_API, UFFDIO_REGISTER, UFFDIO_REGISTER_MODE_MISSING = 0xAA, 0xC018AA3F, 0xC020AA00, 1


def hold_inode_lock(path, seconds):
    """Appends one zero byte from a page whose fault takes `seconds`, for which ext4 holds the lock."""
    descriptor = ctypes.CDLL(None).syscall(USERFAULTFD_SYSCALL_NUMBERS[platform.machine()], os.O_NONBLOCK)
    if descriptor < 0:
        pytest.skip("needs userfaultfd")
    page = mmap.mmap(-1, mmap.PAGESIZE, flags=mmap.MAP_PRIVATE)
    address = ctypes.addressof(ctypes.c_char.from_buffer(page))
    with ThreadPoolExecutor() as executor, open(path, "ab", buffering=0) as disk_file:
        with open(descriptor, "rb", buffering=0) as faults:
            fcntl.ioctl(faults, UFFDIO_API, struct.pack("3Q", UFFD_API, 0, 0))
            fcntl.ioctl(faults, UFFDIO_REGISTER,
                        struct.pack("4Q", address, mmap.PAGESIZE, UFFDIO_REGISTER_MODE_MISSING, 0))
            write = executor.submit(disk_file.write, memoryview(page)[:1])
            assert select.select([faults], [], [], 30)[0], "the write did not fault"
            time.sleep(seconds)
        assert write.result() == 1


def test_disk_file_is_ejected_only_if_it_stays_blocked(tmp_path, exit_stack, start_cluster, start_load):
    image, mount_point = tmp_path / "image", tmp_path / "mount"
    mount_point.mkdir()
    subprocess.run(["/sbin/mkfs.ext4", "-q", image, "4G"], check=True)
    if subprocess.run(["mount", "-o", "loop", image, mount_point]).returncode != 0:
        pytest.skip("needs a loop device")
    exit_stack.callback(subprocess.run, ["umount", "--lazy", mount_point], check=True)
    cluster = start_cluster(parent_directory=mount_point, servers=2, disks_per_server=2, hosts=1)
    load = start_load(cluster.create_attached_volumes(4, "1G"), rate=200, write_fraction=1, volume_skew=0,
                      working_set="1M")
    load.wait_for_writes(100)
    disk_path = min((cluster.directory / "server0").rglob("disk*.img"))

    hold_inode_lock(disk_path, 0.8)
    load.wait_for_writes(100)
    ejections = [event["detail"] for event in cluster.list_ejections()]
    check_promise(not ejections, f"ejections={ejections}")
    assert load.get_status()["total"]["all"]["max_ms"] > 500, "no write waited for the lock"

    hold_inode_lock(disk_path, 3)
    load.stop().check(max_latency_ms=MAX_GUEST_WAIT_MS)
    assert {event["server"] for event in cluster.list_ejections()} == {"server0"}
