"""Runs the code blocks of docs/backup.md on the volume of a guest that is writing."""

import json
import os
import re
import subprocess

import pytest

from harness import REPOSITORY_ROOT, SIDEWINDER_EXECUTABLE, build_nbd_arguments, wait_until
from harness.loop_file_system import can_mount_loop_devices

BACKUP_SCRIPT, BACKUP_QMP_COMMAND, RESTORE_SCRIPT, MOUNT_SCRIPT, UNMOUNT_SCRIPT = re.findall(
    r"```\w+\n(.*?)```", (REPOSITORY_ROOT / "docs/backup.md").read_text(), re.DOTALL)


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
def test_backup_and_restore(cluster, start_guest, run_script, tmp_path, frontend):
    guest = start_guest(attach_formatted_volume(cluster, run_script, "vm1", frontend)["qemu_arguments"])
    guest.run("mount -t ext4 /dev/vda /mnt && echo before >/mnt/file && sync")
    guest.run("while dd if=/dev/urandom of=/mnt/load bs=64k count=4 conv=fsync status=none; do :; done &")
    if frontend == "nbd":
        node_name = guest.run_qmp("query-named-block-nodes")[0]["node-name"]
        command = json.loads(BACKUP_QMP_COMMAND.replace("NODE", node_name).replace("/backups", str(tmp_path)))
        guest.run_qmp(command["execute"], **command["arguments"], speed=1)
        guest.run("echo after >/mnt/file && sync")
        guest.run_qmp("block-job-set-speed", device="backup", speed=0)
        wait_until(lambda: not guest.run_qmp("query-block-jobs"), "the backup completes")
    else:
        guest.run_qmp("stop")
        run_script(BACKUP_SCRIPT)
        guest.run_qmp("cont")
        guest.run("echo after >/mnt/file && sync")
    run_script(RESTORE_SCRIPT)
    assert read_restored_file(cluster, start_guest) == "before\n"


@pytest.mark.skipif(not can_mount_loop_devices() or not os.path.exists("/dev/fuse"),
                    reason="mounting needs root, FUSE and a loop device")
def test_mount_outside_vm(cluster, start_guest, run_script, exit_stack):
    attach_formatted_volume(cluster, run_script, "vm1-restored")
    exit_stack.callback(run_script, "umount --quiet --lazy files export || true")
    run_script(f"{MOUNT_SCRIPT}echo host >files/file\n{UNMOUNT_SCRIPT}")
    assert read_restored_file(cluster, start_guest) == "host\n"
