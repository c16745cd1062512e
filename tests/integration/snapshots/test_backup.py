"""Runs the code blocks of docs/backup.md on the volume of a guest that is writing."""

import os
import re
import subprocess

import pytest

from harness import REPOSITORY_ROOT, SIDEWINDER_EXECUTABLE, build_nbd_arguments
from harness.loop_file_system import can_mount_loop_devices

FULL_SCRIPT, INCREMENTAL_SCRIPT, RESTORE_SCRIPT, MOUNT_SCRIPT, UNMOUNT_SCRIPT = re.findall(
    r"```\w+\n(.*?)```", (REPOSITORY_ROOT / "docs/backup.md").read_text(), re.DOTALL)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=2, disks_per_server=1, hosts=2)


@pytest.fixture
def run_script(cluster, tmp_path):
    environment = {"PATH": f"{SIDEWINDER_EXECUTABLE.parent}:/usr/sbin:/usr/bin",
                   "SIDEWINDER_CLUSTER": cluster.directory}
    return lambda script, *arguments: subprocess.run(["sh", "-ec", script, "sh", *arguments], cwd=tmp_path,
                                                     env=environment, check=True, timeout=120)


def attach_formatted_volume(cluster, run_script, name, frontend="nbd"):
    cluster.create_volume(name, "64M")
    attachment = cluster.run_json("volume", "attach", name, "--host", "host0", "--frontend", frontend)
    run_script('mkfs.ext4 -q empty 64M; nbdcopy empty "$1"', attachment["nbd_uri"])
    return attachment


def read_restored_file(cluster, start_guest):
    guest = start_guest(build_nbd_arguments(cluster.get_volume("vm1-restored")["nbd_uri"]))
    content = guest.run("mount -t ext4 /dev/vda /mnt && cat /mnt/file")
    assert guest.list_io_errors() == []
    return content


@pytest.mark.parametrize("frontend", ["nbd", "vhost-user"])
def test_backup_and_restore(cluster, start_guest, run_script, frontend):
    guest = start_guest(attach_formatted_volume(cluster, run_script, "vm1", frontend)["qemu_arguments"])
    guest.run("mount -t ext4 /dev/vda /mnt && echo before >/mnt/file && sync")
    guest.run("while dd if=/dev/urandom of=/mnt/load bs=64k count=4 conv=fsync status=none; do :; done &")
    run_script(FULL_SCRIPT)
    guest.run("echo between >>/mnt/file && sync")
    run_script(INCREMENTAL_SCRIPT)
    guest.run("echo after >>/mnt/file && sync")
    assert guest.list_io_errors() == []
    run_script(RESTORE_SCRIPT)
    snapshot_uri = cluster.run_json("snapshot", "export", "vm1@tuesday", "--host", "host0")["nbd_uri"]
    restored_uri = cluster.get_volume("vm1-restored")["nbd_uri"]
    run_script('qemu-img compare -f raw -F raw "$1" "$2"', snapshot_uri, restored_uri)
    assert read_restored_file(cluster, start_guest) == "before\nbetween\n"


@pytest.mark.skipif(not can_mount_loop_devices() or not os.path.exists("/dev/fuse"),
                    reason="mounting needs root, FUSE and a loop device")
def test_mount_outside_vm(cluster, start_guest, run_script, exit_stack):
    attach_formatted_volume(cluster, run_script, "vm1-restored")
    exit_stack.callback(run_script, "umount --quiet --lazy files export || true")
    run_script(f"{MOUNT_SCRIPT}echo host >files/file\n{UNMOUNT_SCRIPT}")
    assert read_restored_file(cluster, start_guest) == "host\n"
