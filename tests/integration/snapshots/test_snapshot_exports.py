"""Read-only exports of snapshots, and their changes, on real processes."""

import os
import random
import subprocess
import time

import nbd
import pytest

from control_helpers import list_replica_servers, wait_for_control_plane
from harness import CommandError, connect_nbd, wait_until
from restore_helpers import restore_etcd, save_snapshot, wait_for_recovery

MIB = 1 << 20
UNIT_SIZE = 4096
# Each window of the volume has data. The second crosses a page of the change bitmap.
WINDOW_SIZE = 8 * MIB
WINDOW_OFFSETS = (0, (8 << 30) - 4 * MIB, 17 << 30)
VOLUME_SIZE = WINDOW_OFFSETS[-1] + WINDOW_SIZE + 512
BITMAP_CONTEXT = "qemu:dirty-bitmap:base"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=4, disks_per_server=1, hosts=2, set=["controller.rebuild_delay=2s"])


class Source:
    """vol0 with the snapshots `base` and `next`, which differ in scattered blocks and a discarded range."""

    def __init__(self, cluster):
        self.cluster = cluster
        cluster.create_volume("vol0", str(VOLUME_SIZE), ("server0", "server1"))
        self.windows = {offset: bytearray(os.urandom(WINDOW_SIZE)) for offset in WINDOW_OFFSETS}
        self.written_offsets = []
        generator = random.Random(1)
        with connect_nbd(cluster.attach_volume("vol0")) as client:
            for offset, data in self.windows.items():
                client.pwrite(data, offset)
            cluster.run("snapshot", "create", "base", "vol0", "--wait")
            cluster.run("snapshot", "create", "between", "vol0", "--wait")
            for offset, data in self.windows.items():
                for start in generator.sample(range(0, 6 * MIB, 2 * UNIT_SIZE), 300):
                    data[start:start + 4096] = os.urandom(4096)
                    client.pwrite(data[start:start + 4096], offset + start)
                    self.written_offsets.append(offset + start)
            client.trim(MIB, 7 * MIB)
            self.windows[0][7 * MIB:] = bytes(MIB)
            cluster.run("snapshot", "create", "next", "vol0", "--wait")
            for offset in self.windows:
                client.pwrite(os.urandom(WINDOW_SIZE), offset)

    def export(self, host="host1"):
        return self.cluster.run_json("snapshot", "export", "vol0@next", "--host", host, "--since", "base")

    def check_export(self, export):
        """Returns the duration of the slowest request."""
        client = nbd.NBD()
        for context in ("base:allocation", BITMAP_CONTEXT):
            client.add_meta_context(context)
        wait_for_control_plane(lambda: connect_socket(client, export["nbd_uri"]), "the export listens")
        assert client.is_read_only() and client.get_size() == VOLUME_SIZE
        durations = []

        def measure_call(function, *arguments):
            start_time = time.monotonic()
            result = function(*arguments)
            durations.append(time.monotonic() - start_time)
            return result

        for offset, data in self.windows.items():
            for start in range(0, WINDOW_SIZE, MIB):
                assert measure_call(client.pread, MIB, offset + start) == data[start:start + MIB]
        dirty_offsets, offset = set(), 0
        while offset < VOLUME_SIZE:
            replies = {}
            measure_call(client.block_status, min(1 << 30, VOLUME_SIZE - offset), offset,
                         lambda context, _, entries, error: replies.update({context: entries}))
            assert len(replies) == 2
            for length, state in zip(replies[BITMAP_CONTEXT][::2], replies[BITMAP_CONTEXT][1::2]):
                dirty_offsets.update(range(offset, offset + length * state, UNIT_SIZE))
                offset += length
        client.shutdown()
        assert dirty_offsets == {*self.written_offsets, *range(7 * MIB, 8 * MIB, UNIT_SIZE)}
        return max(durations)


def connect_socket(client, uri):
    """Connects `client` and returns True, unless no process listens on the socket of `uri`."""
    if subprocess.run(["nbdinfo", "--can", "connect", uri], capture_output=True).returncode != 0:
        return False
    client.connect_uri(uri)
    return True


def run_qemu_img(*arguments):
    subprocess.run(["qemu-img", *arguments], check=True, timeout=60)


def count_read_bytes(cluster):
    return sum(server["guest_bytes_total"] for server in cluster.list_servers().values())


def test_incremental_backup_reads_only_the_changed_units(cluster, tmp_path):
    source = Source(cluster)
    base_uri = cluster.run_json("snapshot", "export", "vol0@base", "--host", "host1")["nbd_uri"]
    run_qemu_img("convert", "-f", "raw", "-O", "qcow2", base_uri, tmp_path / "base.qcow2")
    export = source.export()
    source.check_export(export)
    first_count = count_read_bytes(cluster)
    run_qemu_img("convert", "-f", "raw", "-O", "qcow2", "-B", "base.qcow2", "-F", "qcow2",
                 export["changes_nbd_uri"], tmp_path / "next.qcow2")
    read_bytes = count_read_bytes(cluster) - first_count
    print(f"{read_bytes=}")
    assert read_bytes <= 4 * 4096 * len(source.written_offsets)
    run_qemu_img("compare", "-f", "qcow2", "-F", "raw", tmp_path / "next.qcow2", export["nbd_uri"])


def test_export_survives_a_freeze_restarts_a_move_and_a_rebuild(cluster):
    source = Source(cluster)
    export = source.export()
    cluster.run("fault", "freeze", "server0")
    assert source.check_export(export) < 2
    cluster.run("fault", "clear", "server0")
    cluster.run("cluster", "kill", "host1")
    cluster.run("cluster", "start", "host1")
    source.check_export(export)

    names = ("vol0", export["export_volume"])
    wait_for_control_plane(lambda: all(cluster.get_volume(name)["state"] == "healthy" for name in names),
                           "both volumes are healthy")
    cluster.run("server", "drain", "server0")
    cluster.run("cluster", "kill", "server1")
    for name in names:
        wait_for_control_plane(
            lambda: list_replica_servers(cluster.get_volume(name)) == ["server2", "server3"],
            f"{name} has left both servers")
    source.check_export(export)
    source.check_export(source.export("host0"))  # Its changes come from backfilled copies.


def test_export_survives_a_restore_of_etcd(cluster):
    source = Source(cluster)
    save_snapshot(cluster)
    export = source.export()
    detached_export = source.export("host0")
    cluster.run("volume", "detach", detached_export["export_volume"])
    restore_etcd(cluster)
    wait_for_recovery(cluster)
    source.check_export(export)
    assert source.export() == export
    source.check_export(source.export("host0"))  # It replaces the one whose source is lost.


def test_export_whose_source_a_restore_of_etcd_loses_is_deleted(cluster):
    """It would be hidden, and keep the space of its snapshot for ever."""
    cluster.create_volume("vol0", "1M")
    cluster.run("snapshot", "create", "first", "vol0", "--wait")
    save_snapshot(cluster)
    kept_name, lost_name = (
        cluster.run_json("snapshot", "export", "vol0@first", "--host", host)["export_volume"]
        for host in ("host0", "host1"))
    cluster.run("volume", "detach", lost_name)  # The first step of `snapshot unexport`.
    restore_etcd(cluster)
    wait_for_recovery(cluster)

    def list_export_volumes():
        return [row["name"] for row in cluster.run_json("volume", "list", "--prefix", "snapshot-export.")]

    wait_until(lambda: list_export_volumes() == [kept_name], "only the attached export is left", timeout=30)


def test_provision_refuses_a_reserved_name_before_it_creates_a_volume(start_cluster):
    cluster = start_cluster(servers=2, disks_per_server=1, hosts=1)
    with pytest.raises(CommandError, match="is reserved"):
        cluster.run("volume", "provision", "first=1M", "snapshot-export.second=1M", "--host", "host0")
    assert not cluster.list_volumes()


def test_refusals_change_nothing(cluster):
    source = Source(cluster)
    provisioned_bytes = cluster.run_json("status")["provisioned_bytes"]
    export = source.export()
    assert source.export() == export
    for arguments, message in (
            ("snapshot delete vol0@next --yes", "vol0@next is exported on host1; run `sidewinder snapshot"),
            ("snapshot delete vol0@base --yes", "vol0@base is the base of an export on host1"),
            ("volume delete vol0 --yes --delete-snapshots", "vol0@next is exported"),
            ("snapshot export vol0@next --host host1", "already exported"),
            ("snapshot export vol0@none --host host1", "vol0@none"),
            ("snapshot export vol0@next --host host0 --since none", "vol0@none"),
            ("snapshot export vol0@next --host host0 --since vol0@base", "is invalid"),
            ("snapshot export vol0@next --host host9", "host9"),
            ("snapshot export vol0 --host host0", "VOLUME@NAME"),
            ("snapshot unexport vol0@none --host host1", "vol0@none"),
            ("volume create snapshot-export.a --size 1M", "reserved"),
            (f"volume create copy --from-volume {export['export_volume']}", "reserved"),
            (f"volume resize {export['export_volume']} --size 20G", "reserved"),
            (f"volume attach {export['export_volume']} --host host0 --takeover", "reserved")):
        with pytest.raises(CommandError, match=message):
            cluster.run(*arguments.split())
    with connect_nbd(export["nbd_uri"]) as client:
        client.set_strict_mode(0)
        for send_request in (lambda: client.pwrite(bytes(512), 0), lambda: client.trim(MIB, 0)):
            with pytest.raises(nbd.Error, match="EPERM"):
                send_request()
        with pytest.raises(nbd.Error, match="EINVAL"):
            client.pread(512, VOLUME_SIZE)
    cluster.run("snapshot", "delete", "vol0@between", "--yes")
    source.check_export(export)
    assert cluster.run_json("snapshot", "show", "vol0@next")["exports"] == [export]
    status = cluster.run_json("status")
    assert list(cluster.list_volumes()) == ["vol0"] and status["attached_volume_count"] == 1
    assert status["provisioned_bytes"] < provisioned_bytes + VOLUME_SIZE // 2

    for _ in range(2):
        cluster.run("snapshot", "unexport", "vol0@next", "--host", "host1")
    assert not connect_socket(nbd.NBD(), export["nbd_uri"])
    assert cluster.run_json("volume", "list", "--prefix", "snapshot-export.") == []
    cluster.run("snapshot", "delete", "vol0@base", "--yes")
