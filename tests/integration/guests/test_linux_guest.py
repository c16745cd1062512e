"""A Linux guest with ext4 on a volume."""

import hashlib
import subprocess
import time

from harness import build_nbd_arguments, wait_until

# Hashes each file in the guest's memory, so the checksums do not depend on the volume.
WRITER_SCRIPT = (
    "i=0; while [ ! -e /tmp/stop ]; do name=file$((i % 200)); i=$((i + 1)); "
    "head -c 65536 /dev/urandom >/tmp/data; echo $name $(md5sum </tmp/data) >>/tmp/checksums; "
    "dd if=/tmp/data of=/mnt/$name bs=64k conv=fsync status=none; done; touch /tmp/stopped")


def wait_for_files(guest, file_count):
    def count_files():
        return int(guest.run("wc -l </tmp/checksums"))

    target_count = count_files() + file_count
    wait_until(lambda: count_files() >= target_count, f"the guest writes {file_count} files")


def check_file_system(uri, expected_checksums, output_directory):
    output_directory.mkdir()
    image = output_directory / "image"
    subprocess.run(["nbdcopy", uri, image], check=True, timeout=120)
    subprocess.run(["/sbin/e2fsck", "-fn", image], check=True)
    subprocess.run(["/sbin/debugfs", "-R", "rdump / .", image], cwd=output_directory, check=True)
    image.unlink()
    assert {path.name: hashlib.md5(path.read_bytes()).hexdigest()
            for path in output_directory.glob("file*")} == expected_checksums


def test_ext4_survives_freeze(start_cluster, start_guest, tmp_path):
    cluster = start_cluster(servers=2)
    uri = cluster.create_attached_volumes(1, size="256M")["vol0"]
    subprocess.run(["/sbin/mkfs.ext4", "-q", tmp_path / "empty", "256M"], check=True)
    subprocess.run(["nbdcopy", tmp_path / "empty", uri], check=True, timeout=120)
    guest = start_guest(build_nbd_arguments(uri))
    guest.run("mount -t ext4 /dev/vda /mnt && touch /tmp/checksums")
    guest.run(f"({WRITER_SCRIPT}) >/tmp/errors 2>&1 &")
    wait_for_files(guest, 5)

    cluster.run("fault", "freeze", "server0")
    time.sleep(3)
    wait_for_files(guest, 10)
    assert cluster.get_replica_states("vol0") == {"server0": "stale", "server1": "in_sync"}
    cluster.run("fault", "clear", "server0")
    cluster.wait_until_healthy()
    wait_for_files(guest, 5)

    guest.run("touch /tmp/stop; until [ -e /tmp/stopped ]; do sleep 0.1; done; umount /mnt")
    assert guest.run("cat /tmp/errors") == ""
    assert guest.list_io_errors() == []
    expected_checksums = dict(line.split()[:2] for line in guest.run("cat /tmp/checksums").splitlines())
    guest.close()
    for server in ("server1", "server0"):
        cluster.run("cluster", "kill", server)
        check_file_system(uri, expected_checksums, tmp_path / f"without-{server}")
        cluster.run("cluster", "start", server)
        cluster.wait_until_healthy()
