"""Read errors, lost writes and flipped bits on one disk destroy no data and cause no wrong read."""

import os
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import nbd
import pytest

from case_helpers import (KIB, MIB, check_promise, get_released_executable, known_bug, run_disabled_test,
                          upgrade_cluster, wait_for_promise, wait_for_request)
from harness import SIDEWINDER_EXECUTABLE, connect_nbd, wait_until
from harness.loop_file_system import can_mount_loop_devices
from harness.metrics import scrape_metrics

SECTOR_SIZE = 512
BLOCK_SIZE = 4 * KIB
EXTENT_AREA_OFFSET = 36 * MIB  # On a disk of 256 MiB; see docs/disk-format.md.
CHECKPOINT_DELAY = 7  # A checkpoint starts 5 s after a write.


class MirroredVolume:
    """The attached volume vol0 on the only disks of server0 and server1. Faults apply to server0."""

    def __init__(self, start_cluster, exit_stack, **options):
        self.cluster = start_cluster(servers=2, hosts=1, disks_per_server=1, disk_size="256M", **options)
        self.cluster.create_volume("vol0", "192M")
        self.uri = self.cluster.attach_volume("vol0")
        self.client = exit_stack.enter_context(connect_nbd(self.uri))

    def get_disk_report(self):
        return self.cluster.run_json("server", "show", "server0")["disks"][0]["report"]

    def get_checksum_table_offset(self):
        return EXTENT_AREA_OFFSET + self.get_disk_report()["capacity_bytes"]

    def find_disk_offset(self, data, start_offset=0):
        with open(self.get_disk_report()["path"], "rb") as disk_file:
            return disk_file.read(EXTENT_AREA_OFFSET + 4 * MIB).index(data, start_offset)

    def inject_fault(self, kind, *options):
        self.cluster.run("fault", kind, "server0", *options)

    def fail_reads(self, offset, length=BLOCK_SIZE):
        self.inject_fault("bad-range", "--offset", offset, "--length", length, "--ops", "reads")

    def write_data(self, data, offset=0, request_size=MIB):
        for position in range(0, len(data), request_size):
            self.client.pwrite(data[position:position + request_size], offset + position)

    def write_checksum_pages(self):
        """Writes enough data to move the logged checksums into the checksum table."""
        self.write_data(b"\2" * 140 * MIB, 8 * MIB)
        time.sleep(CHECKPOINT_DELAY)

    def wait_until_intent_is_cleared(self):
        """Waits for the metadata record that a clear stores. The next checkpoint makes the clear durable."""
        self.cluster.wait_until_healthy()
        address = self.cluster.list_nodes()["server0"]["metrics_address"]
        series = 'sidewinder_server_device_operations_total{purpose="metadata_journal"}'
        for _ in range(2):  # The first record may be the confirmation of an earlier direct write.
            initial_count = scrape_metrics(address)[series]
            self.write_data(b"\2" * BLOCK_SIZE, 8 * MIB)  # Causes a clear even if the intent was empty.
            wait_until(lambda: scrape_metrics(address)[series] > initial_count, "the write intent is cleared")

    def restart_server(self):
        self.cluster.run("cluster", "stop", "server0")
        self.cluster.run("cluster", "start", "server0")

    def eject_peer(self):
        self.cluster.run("cluster", "kill", "server1")
        self.write_data(b"\3" * BLOCK_SIZE, 190 * MIB)

    def route_reads_to_server0(self):
        self.cluster.run("fault", "slow", "server1", "--median", "10ms", "--p99", "20ms")

    def list_health_codes(self):
        return [check["code"] for check in self.cluster.run_json("status")["checks"]]

    def check_data(self, expected, timeout=60):
        buffer = nbd.Buffer(len(expected))
        try:
            is_answered = wait_for_request(self.client, self.client.aio_pread(buffer, 0), timeout)
        except nbd.Error as error:
            check_promise(False, f"the read failed: {error}")
        check_promise(is_answered, f"the read did not end in timeout={timeout} s")
        check_promise(buffer.to_bytearray() == expected, "the read returned other data")


@pytest.fixture
def volume(start_cluster, exit_stack):
    return MirroredVolume(start_cluster, exit_stack)


def test_transient_read_error_of_a_checksum_page_on_the_last_copy(volume):
    data = os.urandom(MIB)
    volume.write_data(data)
    volume.eject_peer()
    volume.write_data(data, request_size=32 * KIB)
    volume.write_checksum_pages()
    page_offset = volume.get_checksum_table_offset()
    volume.restart_server()
    volume.client.pread(BLOCK_SIZE, 180 * MIB)  # A hole, so no checksum page is loaded.
    volume.fail_reads(page_offset)
    with pytest.raises(nbd.Error):
        volume.client.pread(BLOCK_SIZE, 0)
    volume.inject_fault("clear")
    volume.check_data(data)
    volume.write_data(data[:BLOCK_SIZE])
    volume.write_checksum_pages()
    volume.restart_server()
    volume.check_data(data)


def test_checksum_pages_that_are_unreadable_during_their_update(volume):
    data = b"\1" * 4 * MIB
    volume.write_data(data)
    volume.write_checksum_pages()
    volume.fail_reads(volume.get_checksum_table_offset(), 32 * KIB)
    for offset in range(0, len(data), 512 * KIB):
        volume.write_data(data[:BLOCK_SIZE], offset)
    volume.write_checksum_pages()
    wait_until(lambda: volume.get_disk_report()["device_errors_total"] > 0)
    volume.inject_fault("clear")
    volume.cluster.run("server", "ok-to-stop", "server1", "--wait")
    volume.eject_peer()
    volume.check_data(data)


def check_writes_under_unreadable_checksum_pages(volume):
    volume.write_checksum_pages()
    volume.fail_reads(volume.get_checksum_table_offset(), MIB)
    try:
        for offset in [*range(8 * MIB, 148 * MIB, 32 * KIB)] * 2:
            if offset % (256 * KIB) != 0:  # Each page keeps checksums that only its stored copy has.
                volume.write_data(b"\4" * 32 * KIB, offset)
    except nbd.Error as error:
        check_promise(False, f"a write failed: {error}")


def test_many_unreadable_checksum_pages_do_not_stop_the_writes_of_a_last_copy(volume):
    volume.eject_peer()
    check_writes_under_unreadable_checksum_pages(volume)


def test_unreadable_checksum_pages_do_not_stop_the_writes_of_a_disk_without_spare_blocks(volume):
    volume.eject_peer()
    spare_size = volume.get_disk_report()["spare_block_count"] * BLOCK_SIZE
    volume.inject_fault("bad-range", "--offset", EXTENT_AREA_OFFSET + MIB, "--length", spare_size,
                        "--ops", "writes")
    check_writes_under_unreadable_checksum_pages(volume)


@known_bug("without a spare block, only the checksum log can keep the changes of an unreadable page",
           r".* harness.Write\(.* INTERNAL: page_count=\d+ checksum pages are unreadable .* "
           r"offset=(?P<offset>\d+)", offset=(20 << 30, 40 << 30))
def test_gigabytes_of_writes_under_unreadable_checksum_pages():
    run_disabled_test("store_test", "UnreadableChecksumTableTest.DISABLED_WritesContinueWithoutSpareBlocks")


def test_last_copy_without_spare_blocks_serves_reads_after_a_remount(volume):
    data = os.urandom(MIB)
    volume.write_data(data)
    volume.eject_peer()
    volume.write_data(b"\1" * 4 * MIB, MIB)
    volume.inject_fault("bad-range", "--offset", EXTENT_AREA_OFFSET + MIB, "--length", 4 * MIB,
                        "--ops", "writes")
    with suppress(nbd.Error):
        volume.write_data(b"\2" * 2 * MIB, MIB, request_size=32 * KIB)
    volume.inject_fault("remove", "--duration", "1s")
    wait_until(lambda: volume.get_disk_report()["state"] == "failed")
    wait_for_promise(lambda: volume.get_disk_report()["is_read_only"], "a read-only mount", 30)
    volume.check_data(data)


def write_sector_of_unreadable_block(volume, is_degraded):
    """Returns the expected contents of the volume."""
    data = os.urandom(256 * KIB)
    volume.write_data(data)
    time.sleep(CHECKPOINT_DELAY)
    if is_degraded:
        volume.eject_peer()
    volume.fail_reads(volume.find_disk_offset(data[:BLOCK_SIZE], EXTENT_AREA_OFFSET))
    data = os.urandom(SECTOR_SIZE) + data[SECTOR_SIZE:]
    volume.write_data(data[:SECTOR_SIZE])
    time.sleep(CHECKPOINT_DELAY)
    wait_until(lambda: volume.get_disk_report()["device_errors_total"] > 0)
    return data


def test_unreadable_block_under_a_sector_write_is_repaired_without_a_guest_read(volume):
    data = write_sector_of_unreadable_block(volume, is_degraded=False)
    wait_for_promise(lambda: "damage_repaired" in volume.cluster.run("events").stdout, "a repair", 30)
    volume.cluster.run("server", "ok-to-stop", "server1", "--wait")
    volume.eject_peer()
    volume.check_data(data)


def test_damage_of_a_detached_volume_blocks_ok_to_stop_until_a_scrub_repairs_it(volume):
    data = os.urandom(256 * KIB)
    volume.write_data(data)
    time.sleep(CHECKPOINT_DELAY)
    volume.fail_reads(volume.find_disk_offset(data[:BLOCK_SIZE], EXTENT_AREA_OFFSET))
    volume.write_data(data[:SECTOR_SIZE])
    volume.client.shutdown()
    volume.cluster.run("volume", "detach", "vol0")

    def is_repaired():
        return "damage_repaired" in volume.cluster.run("events").stdout

    wait_for_promise(lambda: "DISK_DAMAGED" in volume.list_health_codes() or is_repaired(), "a report", 30)
    wait_until(lambda: volume.cluster.run("server", "ok-to-stop", "server1", check=False).returncode == 0,
               timeout=180, interval=1)
    wait_for_promise(is_repaired, "the event of the repair", 10)


def test_sector_write_during_a_read_error_keeps_the_adjacent_sectors_of_the_last_copy(volume):
    data = write_sector_of_unreadable_block(volume, is_degraded=True)
    wait_for_promise(lambda: "DISK_DAMAGED" in volume.list_health_codes(), "the damage is reported", 30)
    volume.inject_fault("clear")
    volume.check_data(data)
    wait_for_promise(lambda: "DISK_DAMAGED" not in volume.list_health_codes(), "the report ends")
    volume.restart_server()
    volume.check_data(data)


def test_lost_writes_of_a_sector_and_its_checksum(volume):
    volume.write_data(os.urandom(512 * KIB))
    volume.write_checksum_pages()
    capacity = volume.get_disk_report()["capacity_bytes"]
    volume.inject_fault("lose-writes", "--offset", EXTENT_AREA_OFFSET, "--length", capacity + capacity // 128)
    data = os.urandom(BLOCK_SIZE)
    volume.write_data(data)
    volume.write_checksum_pages()
    volume.restart_server()
    time.sleep(3)
    wait_until(lambda: set(volume.cluster.get_replica_states("vol0").values()) == {"in_sync"}, timeout=120)
    volume.route_reads_to_server0()
    for _ in range(200):
        volume.check_data(data)


def test_scrub_repairs_a_damaged_checksum_that_is_cached(volume):
    data = os.urandom(512 * KIB)
    volume.write_data(data)
    volume.write_checksum_pages()
    volume.client.trim(140 * MIB, 8 * MIB)  # The scrub must not evict the page.
    volume.cluster.wait_until_healthy()
    volume.cluster.run("volume", "scrub", "vol0")
    volume.inject_fault("flip", "--offset", volume.get_checksum_table_offset())
    volume.cluster.run("volume", "scrub", "vol0")
    time.sleep(CHECKPOINT_DELAY)
    volume.restart_server()
    volume.cluster.run("server", "ok-to-stop", "server1", "--wait")
    volume.eject_peer()
    volume.check_data(data)


def test_flipped_bit_in_format_1_data_is_not_returned(start_cluster, exit_stack):
    volume = MirroredVolume(start_cluster, exit_stack, executable=get_released_executable("4ed11a3"))
    data = os.urandom(BLOCK_SIZE)
    volume.write_data(data)
    time.sleep(CHECKPOINT_DELAY)
    with open(volume.get_disk_report()["path"], "r+b") as disk_file:
        os.pwrite(disk_file.fileno(), bytes([data[0] ^ 1]), volume.find_disk_offset(data, EXTENT_AREA_OFFSET))
    upgrade_cluster(volume.cluster)
    volume.route_reads_to_server0()
    with connect_nbd(volume.uri) as client:
        for _ in range(200):
            with suppress(nbd.Error):  # Nothing tells which replica is right.
                check_promise(client.pread(len(data), 0) == data, "a read returned corrupt data")


def test_format_2_disk_with_a_nearly_full_checksum_log_keeps_its_data(start_cluster, exit_stack):
    volume = MirroredVolume(start_cluster, exit_stack, executable=get_released_executable("da9f91e"))
    data = os.urandom(96 * MIB)
    volume.write_data(data)
    time.sleep(CHECKPOINT_DELAY)
    upgrade_cluster(volume.cluster)
    volume.client = exit_stack.enter_context(connect_nbd(volume.uri))
    volume.eject_peer()
    for offset in range(0, len(data), MIB):
        check_promise(volume.client.pread(MIB, offset) == data[offset:offset + MIB], f"offset={offset}")


def write_last_copy(volume):
    """Returns data that only the journal of server0 holds, as its last batch."""
    volume.eject_peer()
    time.sleep(CHECKPOINT_DELAY)
    data = os.urandom(BLOCK_SIZE)
    volume.write_data(data)
    return data


def test_flipped_bit_in_the_superblock(volume):
    data = write_last_copy(volume)
    volume.inject_fault("flip", "--offset", 30)
    volume.cluster.run("cluster", "kill", "server0")
    volume.cluster.run("cluster", "start", "server0", check=False)
    volume.check_data(data, timeout=30)


def test_last_copy_behind_an_overwritten_superblock_is_copied_and_not_written(volume):
    data = write_last_copy(volume)
    path = Path(volume.get_disk_report()["path"])
    volume.cluster.run("cluster", "kill", "server0")
    with open(path, "r+b") as disk_file:
        disk_file.write(os.urandom(BLOCK_SIZE))
    modification_time = path.stat().st_mtime_ns
    volume.cluster.run("cluster", "start", "server0", check=False)
    volume.check_data(data, timeout=20)
    assert "superblock" in volume.get_disk_report()["error"]
    volume.cluster.run("cluster", "start", "server1")
    wait_for_promise(lambda: volume.cluster.get_replica_states("vol0")["server1"] == "in_sync", "a rejoin")
    volume.write_data(data, BLOCK_SIZE)
    volume.cluster.run("cluster", "stop", "server0")
    check_promise(path.stat().st_mtime_ns == modification_time, "the disk was written")

    with open(path, "r+b") as disk_file:
        disk_file.write(os.pread(disk_file.fileno(), SECTOR_SIZE, 32 * KIB))
    volume.cluster.run("cluster", "start", "server0")
    volume.cluster.wait_until_healthy()
    volume.eject_peer()
    volume.check_data(data * 2)


@pytest.mark.parametrize("restarted_hosts", [(), ("host0",)], ids=["servers", "all"])
def test_volume_is_readable_if_both_superblocks_are_overwritten(volume, exit_stack, restarted_hosts):
    data = os.urandom(BLOCK_SIZE)
    volume.write_data(data)
    paths = [server["disks"][0]["report"]["path"] for server in volume.cluster.list_servers().values()]
    volume.cluster.run("cluster", "kill", *restarted_hosts, "server0", "server1")
    for path in paths:
        with open(path, "r+b") as disk_file:
            disk_file.write(os.urandom(SECTOR_SIZE))
    volume.cluster.run("cluster", "start", "server0", "server1", *restarted_hosts)
    if restarted_hosts:
        volume.client = exit_stack.enter_context(connect_nbd(volume.uri, timeout=30))
    volume.check_data(data, timeout=20 if restarted_hosts else 8)


def remount_read_only(volume):
    volume.inject_fault("bad-range", "--offset", 0, "--length", "256M", "--ops", "writes")
    mount_id = volume.get_disk_report()["mark"]["mount_id"]
    volume.inject_fault("remove", "--duration", "7s")

    def is_mounted():
        report = volume.get_disk_report()
        return report["is_read_only"] and (report["mark"] or {}).get("mount_id") not in (None, mount_id)

    wait_for_promise(is_mounted, "the disk is mounted read-only", 45)


@pytest.mark.parametrize("restarts_host", [False, True])
def test_last_copy_on_a_disk_that_is_read_only_at_its_mount_is_copied(volume, exit_stack, restarts_host):
    data = write_last_copy(volume)
    remount_read_only(volume)
    if restarts_host:
        volume.cluster.run("cluster", "power-loss", "host0")
        volume.cluster.run("cluster", "start", "host0")
    volume.cluster.run("cluster", "start", "server1")
    wait_for_promise(lambda: volume.cluster.get_replica_states("vol0")["server1"] == "in_sync", "a rejoin")
    volume.client = exit_stack.enter_context(connect_nbd(volume.uri, 30))
    volume.write_data(data, BLOCK_SIZE)
    volume.check_data(data * 2)


def test_last_copy_serves_again_when_a_disk_that_was_mounted_read_only_accepts_writes(volume):
    data = write_last_copy(volume)
    remount_read_only(volume)
    volume.check_data(data)
    volume.inject_fault("clear")
    wait_for_promise(lambda: volume.get_disk_report()["state"] == "up", "the disk is up")
    volume.cluster.run("cluster", "start", "server1")
    volume.cluster.wait_until_healthy()
    volume.write_data(data, BLOCK_SIZE)
    volume.check_data(data * 2)
    check_promise(not volume.get_disk_report()["rolled_back_replica_ids"], "the replica was flagged")


def test_unreadable_probe_block(volume):
    data = write_last_copy(volume)
    volume.fail_reads(64 * KIB)
    volume.inject_fault("remove", "--duration", "3s")
    time.sleep(3)
    wait_for_promise(lambda: volume.get_disk_report()["state"] == "up", "the disk is mounted", 30)
    volume.check_data(data)


def remount_with_unreadable_journal_block(volume, data, distance):
    """The block lies `distance` bytes after `data`. Returns a predicate for the end of the mount."""
    mount_id = volume.get_disk_report()["mark"]["mount_id"]
    volume.fail_reads(volume.find_disk_offset(data) + distance)
    volume.inject_fault("remove", "--duration", "7s")  # A restart would end the read error.
    return lambda: (volume.get_disk_report()["mark"] or {}).get("mount_id") not in (None, mount_id)


def test_unreadable_unused_block_after_the_last_batch(volume):
    data = write_last_copy(volume)
    wait_until(remount_with_unreadable_journal_block(volume, data, BLOCK_SIZE), timeout=90)
    volume.check_data(data, timeout=20)


def test_unreadable_last_batch_is_not_served_to_a_host_without_marks(volume):
    data = write_last_copy(volume)
    is_mounted = remount_with_unreadable_journal_block(volume, data, -BLOCK_SIZE)
    volume.cluster.run("cluster", "kill", "host0")
    for path in (volume.cluster.directory / "host0").rglob("*.state"):
        path.unlink()
    wait_until(is_mounted, timeout=90)
    volume.cluster.run("cluster", "start", "host0")
    wait_for_promise(lambda: volume.get_disk_report()["rolled_back_replica_ids"], "the replica is flagged")


@pytest.mark.parametrize("distance", [-BLOCK_SIZE, 0], ids=["header", "payload"])
def test_journal_block_that_is_briefly_unreadable_during_a_mount(volume, distance):
    data = write_last_copy(volume)
    is_mounted = remount_with_unreadable_journal_block(volume, data, distance)
    time.sleep(15)
    volume.inject_fault("clear")
    wait_until(is_mounted)
    volume.check_data(data, timeout=20)


def test_checkpoints_that_are_briefly_unreadable_during_a_mount(volume):
    volume.write_data(b"\1" * MIB)
    volume.fail_reads(MIB, 2 * MIB)
    volume.inject_fault("remove", "--duration", "1s")
    wait_until(lambda: "checkpoints" in volume.get_disk_report()["error"])
    volume.inject_fault("clear")
    wait_for_promise(lambda: volume.get_disk_report()["state"] == "up", "the disk is mounted", 30)


@pytest.mark.parametrize("offset, is_sparse", [
    (MIB, True), (100 * MIB + 5000, True), (256 * MIB - BLOCK_SIZE, True), (100 * MIB + 200 * KIB, False)])
def test_disk_with_foreign_data_after_its_first_mebibyte_is_not_formatted(start_cluster, offset, is_sparse):
    cluster = start_cluster(servers=2, hosts=1, disks_per_server=2, disk_size="256M")
    path = Path(cluster.list_servers()["server0"]["disks"][1]["report"]["path"])
    cluster.run("cluster", "stop", "server0")
    with open(path, "wb") as disk_file:
        disk_file.truncate(256 * MIB)
        if not is_sparse:  # Like a block device.
            os.pwrite(disk_file.fileno(), bytes(offset + MIB), 0)
        os.pwrite(disk_file.fileno(), b"foreign data", offset)
    modification_time = path.stat().st_mtime_ns
    cluster.run("cluster", "start", "server0")
    wait_for_promise(lambda: "foreign data" in cluster.run("server", "show", "server0").stdout, "refusal", 20)
    check_promise(path.stat().st_mtime_ns == modification_time, "the disk was written")


@pytest.mark.parametrize("writes_header", [False, True])
def test_check_of_a_blank_disk_waits_at_an_unreadable_block(start_cluster, writes_header):
    cluster = start_cluster(servers=2, hosts=1, disks_per_server=1, disk_size="64M")
    bad_offset = 40 * MIB + 3 * BLOCK_SIZE

    def get_report():
        return cluster.run_json("server", "show", "server0")["disks"][0]["report"]

    path = Path(get_report()["path"])
    cluster.run("fault", "bad-range", "server0", "--offset", bad_offset, "--length", BLOCK_SIZE,
                "--ops", "reads")
    path.with_suffix(".new").write_bytes(bytes(64 * MIB))  # Without holes, like a block device.
    path.with_suffix(".new").rename(path)
    cluster.run("fault", "remove", "server0", "--duration", "1s")
    wait_for_promise(lambda: f"offset={bad_offset} " in get_report()["error"], "the block is named", 20)
    time.sleep(1)
    assert not get_report()["is_being_checked"] and path.read_bytes() == bytes(64 * MIB)
    if writes_header:
        with open(path, "r+b") as disk_file:
            disk_file.write(b"foreign data")
    cluster.run("fault", "clear", "server0")
    if writes_header:
        wait_for_promise(lambda: "was written" in get_report()["error"], "the disk is refused", 20)
    else:
        wait_for_promise(lambda: get_report()["state"] == "up", "the disk is formatted")
    log = (cluster.directory / "server0" / "server.log").read_text()
    check_promise(log.count("reading offset=1048576 ") == 1, "the check started again")


@pytest.mark.skipif(not can_mount_loop_devices(), reason="needs root and loop devices")
def test_long_check_of_a_new_device_is_reported_and_delays_nothing(start_cluster, exit_stack, tmp_path):
    cluster = start_cluster(servers=2, hosts=1, disks_per_server=2, disk_size="64M")
    path = Path(cluster.list_servers()["server0"]["disks"][1]["report"]["path"])
    cluster.run("cluster", "stop", "server0")
    with open(tmp_path / "device", "wb") as backing_file:
        backing_file.truncate(4 << 40)
    device = subprocess.check_output(["losetup", "--find", "--show", tmp_path / "device"], text=True).strip()
    exit_stack.callback(subprocess.run, ["losetup", "--detach", device], check=True)
    path.unlink()
    path.symlink_to(device)
    cluster.run("cluster", "start", "server0")
    wait_until(lambda: "DISK_BEING_CHECKED" in cluster.run("status").stdout)
    check_promise("failed" not in cluster.run("server", "show", "server0").stdout, "the disk shows as failed")
    with connect_nbd(cluster.create_attached_volumes(1, "8M")["vol0"]) as client:
        client.pwrite(b"a" * BLOCK_SIZE, 0)
    cluster.run("cluster", "stop", "server0")


@pytest.mark.parametrize("release", [None, "da9f91e"])
def test_outdated_checksum_does_not_prove_a_stale_sector(start_cluster, exit_stack, release):
    """The last copy's checksum page reverts to before a write that its peer has missed."""
    options = {"executable": get_released_executable(release)} if release else {}
    volume = MirroredVolume(start_cluster, exit_stack, **options)
    cluster, old_data, new_data = volume.cluster, os.urandom(2 * MIB), os.urandom(BLOCK_SIZE)
    volume.write_data(old_data)
    if not release:  # The release lacks the metric, and its resync passes the sector with any intent.
        volume.wait_until_intent_is_cleared()
    volume.write_checksum_pages()
    page_offset = volume.get_checksum_table_offset()
    disk_file = exit_stack.enter_context(open(volume.get_disk_report()["path"], "r+b"))
    old_page = os.pread(disk_file.fileno(), BLOCK_SIZE, page_offset)
    cluster.run("cluster", "kill", "server1")
    volume.write_data(new_data)
    volume.write_checksum_pages()
    cluster.run("cluster", "stop", "host0", "server0", "controller0")
    assert any(old_page) and os.pread(disk_file.fileno(), BLOCK_SIZE, page_offset) != old_page
    os.pwrite(disk_file.fileno(), old_page, page_offset)
    cluster.executable = SIDEWINDER_EXECUTABLE
    cluster.run("cluster", "up")

    def has_passed_the_sector():
        replica = {entry["server"]: entry for entry in cluster.get_volume("vol0")["replicas"]}["server1"]
        return replica["state"] != "stale" and replica["resync_remaining_bytes"] < MIB

    wait_until(has_passed_the_sector, "the resync has compared the sector", 120)
    time.sleep(2)  # For a wrong rejoin.
    with suppress(nbd.Error), connect_nbd(volume.uri, timeout=30) as client:
        check_promise(client.pread(BLOCK_SIZE, 0) == new_data, "the read returned the stale sector")
