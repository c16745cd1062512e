"""Compares incremental backups with a model of the volume, after each kind of history."""

import contextlib
import itertools
import json
import os
import random
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from control_helpers import list_replica_servers, wait_for_control_plane, wait_until_settled
from harness import CommandError, connect_nbd

MIB = 1 << 20
SECTOR_SIZE = 512


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=4, disks_per_server=1, hosts=2, set=["controller.rebuild_delay=1h"])


def run_tool(*arguments):
    return subprocess.run(arguments, check=True, timeout=60, stdout=subprocess.PIPE).stdout


class ModelVolume:
    """A volume on host0, with the expected contents of it and of each of its snapshots."""

    def __init__(self, cluster, directory, name, data):
        self.cluster = cluster
        self.directory = directory
        self.name = name
        self.data = bytearray(data)
        self.snapshots = {}
        self.generator = random.Random(name)
        self.uri = cluster.attach_volume(name)

    def change_ranges(self, count=30):
        """Sends writes, discards and write-zeroes that are aligned only to sectors."""
        with connect_nbd(self.uri) as client:
            for _ in range(count):
                length = SECTOR_SIZE * self.generator.choice((1, 3, 8, 9, 33, 130, 513, 1100))
                offset = SECTOR_SIZE * self.generator.randrange(len(self.data) // SECTOR_SIZE)
                length = min(length, len(self.data) - offset)
                clear_range = self.generator.choice((None, None, client.trim, client.zero))
                data = bytes(length) if clear_range else os.urandom(length)
                clear_range(length, offset) if clear_range else client.pwrite(data, offset)
                self.data[offset:offset + length] = data
            self.data[-SECTOR_SIZE:] = os.urandom(SECTOR_SIZE)
            client.pwrite(self.data[-SECTOR_SIZE:], len(self.data) - SECTOR_SIZE)

    def create_snapshot(self, name, *options):
        self.cluster.run("snapshot", "create", name, self.name, *options)
        self.snapshots[name] = bytes(self.data)

    def change_and_snapshot(self, *names):
        for name in names:
            self.change_ranges()
            self.create_snapshot(name, "--wait")

    def delete_snapshot(self, name):
        self.cluster.run("snapshot", "delete", f"{self.name}@{name}", "--yes")
        del self.snapshots[name]

    def revert_to_snapshot(self, name):
        self.cluster.run("volume", "detach", self.name)
        self.cluster.run("snapshot", "revert", f"{self.name}@{name}", "--yes", "--wait")
        self.data[:] = self.snapshots[name].ljust(len(self.data), b"\0")
        self.uri = self.cluster.attach_volume(self.name)

    @contextlib.contextmanager
    def export_snapshot(self, base, name):
        arguments = (f"{self.name}@{name}", "--host", "host1")
        yield self.cluster.run_json("snapshot", "export", *arguments, "--since", base)["changes_nbd_uri"]
        self.cluster.run("snapshot", "unexport", *arguments)

    def check_export(self, base, name, uri):
        """Checks both the dirty bitmap and the image that `qemu-img convert -B` makes."""
        expected = self.snapshots[name]
        base_data = self.snapshots[base].ljust(len(expected), b"\0")
        extents = json.loads(run_tool("nbdinfo", f"--map=qemu:dirty-bitmap:{base}", "--json", uri))
        assert sum(extent["length"] for extent in extents) == len(expected)
        clean_ranges = [slice(extent["offset"], extent["offset"] + extent["length"])
                        for extent in extents if extent["type"] == 0]
        assert [part for part in clean_ranges if expected[part] != base_data[part]] == [], (base, name)
        base_path, backup_path, restored_path = (
            self.directory / file_name for file_name in ("base.raw", "backup.qcow2", "restored.raw"))
        base_path.write_bytes(self.snapshots[base])
        run_tool("qemu-img", "convert", "-f", "raw", "-O", "qcow2", "-B", base_path, "-F", "raw", uri,
                 backup_path)
        run_tool("qemu-img", "convert", "-f", "qcow2", "-O", "raw", backup_path, restored_path)
        is_equal = restored_path.read_bytes() == expected
        assert is_equal, (base, name)

    def check_all_pairs(self):
        """Includes the pairs whose base is the newer snapshot."""
        for base, name in itertools.permutations(self.snapshots, 2):
            with self.export_snapshot(base, name) as uri:
                self.check_export(base, name, uri)


def create_model_volume(cluster, directory):
    size = 12 * MIB + SECTOR_SIZE
    cluster.create_volume("vol0", str(size), ("server0", "server1"))
    volume = ModelVolume(cluster, directory, "vol0", os.urandom(8 * MIB).ljust(size, b"\0"))
    with connect_nbd(volume.uri) as client:
        client.pwrite(volume.data[:8 * MIB], 0)
    return volume


@pytest.mark.parametrize("disk_size", ["1T", "16000G"])
def test_backups_across_a_resize_a_revert_and_deletions(start_cluster, tmp_path, disk_size):
    cluster = start_cluster(servers=2, disks_per_server=1, hosts=2, disk_size=disk_size)
    volume = create_model_volume(cluster, tmp_path)
    volume.change_and_snapshot("first", "deleted0")
    cluster.run("volume", "resize", "vol0", "--size", "16M")
    volume.data = volume.data.ljust(16 * MIB, b"\0")
    volume.change_and_snapshot("resized", "deleted1")
    volume.revert_to_snapshot("first")
    volume.create_snapshot("reverted", "--wait")
    with connect_nbd(volume.uri) as client:
        client.trim(len(volume.data), 0)
    volume.data[:] = bytes(len(volume.data))
    volume.create_snapshot("deleted2", "--wait")
    volume.change_and_snapshot("last")
    with ThreadPoolExecutor(1) as executor:
        deletions = executor.map(volume.delete_snapshot, ("deleted0", "deleted1", "deleted2"))
        with volume.export_snapshot("first", "last") as uri:
            volume.check_export("first", "last", uri)
        list(deletions)
    volume.check_all_pairs()


def test_backups_of_a_clone_that_loses_its_source_and_moves(cluster, tmp_path):
    source = create_model_volume(cluster, tmp_path)
    source.change_and_snapshot("image")
    cluster.run("volume", "create", "clone", "--from-snapshot", "vol0@image", "--size", "14M")
    clone = ModelVolume(cluster, tmp_path, "clone", source.data.ljust(14 * MIB, b"\0"))
    clone.create_snapshot("first", "--wait")
    clone.change_and_snapshot("second", "third")
    with pytest.raises(CommandError, match="clone@image does not exist"):
        cluster.run("snapshot", "export", "clone@first", "--host", "host1", "--since", "image")
    clone.check_all_pairs()
    cluster.run("volume", "detach", "vol0")
    cluster.run("volume", "delete", "vol0", "--yes", "--delete-snapshots")
    for server in list_replica_servers(cluster.get_volume("clone")):
        cluster.run("volume", "move", "clone", "--from", server, "--wait")
        clone.check_all_pairs()


def test_backups_from_a_replica_that_was_ejected_during_the_cuts(cluster, tmp_path):
    volume = create_model_volume(cluster, tmp_path)
    volume.change_and_snapshot("first")
    volume.change_ranges()
    cluster.run("fault", "freeze", "server0")
    for name in ("missed0", "missed1"):
        volume.change_ranges()
        volume.create_snapshot(name)
    volume.change_ranges()
    cluster.run("fault", "clear", "server0")
    cluster.wait_until_healthy()
    volume.change_and_snapshot("last")
    wait_for_control_plane(
        lambda: all(snapshot["state"] == "ready" for snapshot in cluster.run_json("snapshot", "list")),
        "every snapshot is backfilled")
    volume.check_all_pairs()  # The intersection of the lists omits whatever either replica omits.
    volume.delete_snapshot("missed0")
    cluster.run("volume", "move", "vol0", "--from", "server1", "--wait")
    volume.check_all_pairs()


def damage_sector(cluster, servers, data):
    cluster.run("cluster", "stop", *servers)
    for server in servers:
        path = cluster.directory / server / "data/disk0.img"
        image = path.read_bytes()
        assert data in image
        path.write_bytes(image.replace(data, bytes(len(data))))
    cluster.run("cluster", "start", *servers)
    wait_until_settled(cluster)


def test_backup_with_a_damaged_sector_is_correct_or_fails(start_cluster, tmp_path):
    cluster = start_cluster(servers=2, disks_per_server=1, hosts=2, disk_size="256M")
    volume = create_model_volume(cluster, tmp_path)
    volume.change_and_snapshot("first", "second", "third")
    damage_sector(cluster, ["server0"], volume.snapshots["second"][-SECTOR_SIZE:])
    volume.check_all_pairs()
    damage_sector(cluster, ["server0", "server1"], volume.snapshots["third"][-SECTOR_SIZE:])
    with volume.export_snapshot("second", "third") as uri, pytest.raises(subprocess.CalledProcessError):
        volume.check_export("second", "third", uri)
