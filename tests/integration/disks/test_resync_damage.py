"""Damaged sectors meet resyncs, slow disks and the background limit."""

import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import nbd
import pytest

from case_helpers import (KIB, MIB, check_promise, get_released_executable, upgrade_cluster,
                          wait_for_promise)
from harness import connect_nbd, wait_until


def start_written_volume(start_cluster, data, servers=2, **options):
    """Returns the cluster and vol0's URI. Its `data` is in its extents and outside the write intent."""
    cluster = start_cluster(servers=servers, hosts=1, disks_per_server=1, disk_size="128M", **options)
    cluster.create_volume("vol0", "32M", ["server0", "server1"])
    uri = cluster.attach_volume("vol0")
    with connect_nbd(uri) as client:
        client.pwrite(data, 0)
    time.sleep(7)
    return cluster, uri


def flip_sectors(cluster, data, sector_indexes):
    """Flips a bit of the same sectors in each 256 KiB of `data`, on server0."""
    with open(cluster.directory / "server0/data/disk0.img", "r+b") as disk_file:
        with mmap.mmap(disk_file.fileno(), 0) as disk:
            for offset in range(0, len(data), 256 * KIB):
                extent_offset = disk.rfind(data[offset:offset + 512], 0)
                assert extent_offset > 0
                for index in sector_indexes:
                    disk[extent_offset + 512 * index] ^= 1


@pytest.mark.parametrize("restarts_host, offset, length",
                         [(False, 0, 512), (True, 32 * KIB, 4 * KIB), (True, 0, 512)])
def test_resync_keeps_the_only_intact_copy_of_a_sector(start_cluster, restarts_host, offset, length):
    data = os.urandom(256 * KIB)
    cluster, uri = start_written_volume(start_cluster, data)
    flip_sectors(cluster, data, [1])
    cluster.run("fault", "freeze", "server1")
    with connect_nbd(uri) as client:
        client.pwrite(b"n" * length, offset)
    cluster.wait_until_ejected(["vol0"], "server1")
    if restarts_host:
        cluster.run("cluster", "stop", "host0")
        cluster.run("cluster", "start", "host0")
    with connect_nbd(uri, timeout=30) as client:
        client.pread(512, 128 * KIB)
        cluster.run("fault", "clear", "server1")
        check_promise(cluster.run("volume", "wait", "vol0", "--timeout", "30s", check=False).returncode == 0,
                      "the volume has not become healthy")
        try:
            check_promise(client.pread(512, 512) == data[512:1024], "sector 1 has changed")
        except nbd.Error:
            check_promise(False, "sector 1 is unreadable after the resync")


@pytest.mark.parametrize("restarted_servers", [["server1"], ["server0", "server1"]], ids=["peer", "both"])
def test_damaged_sector_near_a_write_is_repaired_after_a_power_loss(start_cluster, restarted_servers):
    """A restarted server's intent has units of 64 KiB, so only the checksum proves the peer's sector."""
    data = os.urandom(256 * KIB)
    cluster, uri = start_written_volume(start_cluster, data, enable_power_loss=True)
    flip_sectors(cluster, data, [1])
    with connect_nbd(uri) as client:
        if "server0" in restarted_servers:
            cluster.run("cluster", "kill", "server1")
        client.pwrite(b"n" * 4 * KIB, 32 * KIB)
        cluster.run("cluster", "power-loss", "host0", *restarted_servers)
    cluster.run("cluster", "start", *restarted_servers, "host0")

    def is_repaired():
        with suppress(nbd.Error), connect_nbd(uri, timeout=30) as client:
            return client.pread(512, 512) == data[512:1024]

    wait_for_promise(is_repaired, "sector 1 is readable", 30)
    cluster.run("volume", "scrub", "vol0")  # Ends the report of the reads that failed before the rejoin.
    cluster.wait_until_healthy(timeout=30)


@pytest.mark.isolated
@pytest.mark.parametrize("sector_indexes, length, latencies", [
    ([3], 4 * KIB, ("750ms", "850ms")),
    (range(1, 512, 4), 256 * KIB, ("250ms", "300ms")),
], ids=["one_sector", "many_sectors"])
def test_read_of_damage_keeps_its_hedge(start_cluster, sector_indexes, length, latencies):
    data = os.urandom(MIB)
    cluster, uri = start_written_volume(start_cluster, data)
    flip_sectors(cluster, data, sector_indexes)
    for server, latency in zip(("server0", "server1"), latencies):
        cluster.run("fault", "slow", server, "--median", latency, "--p99", latency, "--max", latency)
    with connect_nbd(uri) as client:
        for offset in range(0, len(data), 256 * KIB):
            start_time = time.monotonic()
            assert client.pread(length, offset) == data[offset:offset + length]
            check_promise(time.monotonic() - start_time < 2, f"the read at offset={offset} took over 2 s")


@pytest.mark.parametrize("has_checksums", [True, False], ids=["repair", "keep"])
def test_rewrites_of_a_scrub_stay_within_the_background_limit(start_cluster, has_checksums):
    bandwidth, data = 20 * MIB, os.urandom(12 * MIB)
    options = {} if has_checksums else {"executable": get_released_executable("4ed11a3")}
    cluster, uri = start_written_volume(start_cluster, data, server_bandwidth=bandwidth, **options)
    flip_sectors(cluster, data, range(512))
    if not has_checksums:
        upgrade_cluster(cluster)
        cluster.run("volume", "scrub", "vol0", check=False)
    samples = []
    with connect_nbd(uri) as client, ThreadPoolExecutor() as executor:
        scrub_options = [] if has_checksums else ["--keep", "server1"]
        scrub = executor.submit(cluster.run, "volume", "scrub", "vol0", *scrub_options)
        while not scrub.done():
            client.pwrite(b"g" * 512, 24 * MIB)
            start_time, server = time.monotonic(), cluster.run_json("server", "show", "server1")
            byte_count = server["resync_bytes_total"] + server["guest_bytes_total"]
            samples.append((start_time, time.monotonic(), byte_count))
            time.sleep(0.1)
        scrub.result()
        assert client.pread(len(data), 0) == data
    peak_rate = max((last_bytes - first_bytes) / (end_time - start_time)
                    for start_time, _, first_bytes in samples
                    for _, end_time, last_bytes in samples if end_time - start_time >= 3)
    check_promise(peak_rate <= 0.25 * bandwidth, f"the scrub took {peak_rate / bandwidth:.0%} for 3 s")


def test_rebuild_passes_an_unreadable_block_once_the_peer_is_declared_lost(start_cluster):
    data = os.urandom(MIB)
    cluster, _ = start_written_volume(start_cluster, data, servers=3)
    offset = (cluster.directory / "server0/data/disk0.img").read_bytes().rindex(data[:512])
    cluster.run("fault", "bad-range", "server0", "--offset", offset, "--length", 4 * KIB, "--ops", "reads")
    cluster.run("cluster", "kill", "server1")
    wait_until(lambda: cluster.run("server", "declare-lost", "server1", check=False).returncode == 0,
               "server1 is declared lost")
    wait_for_promise(lambda: cluster.get_replica_states("vol0").get("server2") == "in_sync",
                     "the rebuild ends", 30)


def test_resyncs_that_wait_for_unverifiable_sectors_admit_others(start_cluster):
    cluster = start_cluster(servers=2, hosts=1, disks_per_server=1, disk_size="128M", server_bandwidth="20M")
    uris = cluster.create_attached_volumes(3, "8M")
    contents = {name: os.urandom(MIB) for name in uris}
    for uri in uris.values():
        with connect_nbd(uri) as client:
            client.pwrite(b"o" * MIB, 0)
    cluster.run("cluster", "stop", "server1")
    for name, uri in uris.items():
        with connect_nbd(uri) as client:
            client.pwrite(contents[name] * (4 if name == "vol2" else 1), 0)
    time.sleep(7)
    for name in ("vol0", "vol1"):
        flip_sectors(cluster, contents[name], range(512))
    cluster.run("cluster", "stop", "host0")
    cluster.run("cluster", "start", "server1", "host0")
    wait_for_promise(lambda: cluster.get_replica_states("vol2")["server1"] == "in_sync", "vol2 is resynced")
    cluster.run("fault", "freeze", "server1")
    with connect_nbd(uris["vol2"], timeout=30) as client:
        client.pwrite(contents["vol2"] * 4, 4 * MIB)
    cluster.wait_until_ejected(["vol2"], "server1")
    cluster.run("fault", "clear", "server1")
    wait_for_promise(lambda: cluster.get_replica_states("vol2")["server1"] == "in_sync", "vol2 is resynced")


def test_sector_that_neither_replica_can_read_does_not_rejoin_stale(start_cluster):
    old_data, new_data = os.urandom(256 * KIB), os.urandom(256 * KIB)
    cluster, uri = start_written_volume(start_cluster, old_data)
    cluster.run("cluster", "stop", "server1")
    with connect_nbd(uri) as client:
        client.pwrite(old_data[:512] + new_data[512:4 * KIB], 0)
    cluster.run("cluster", "stop", "host0", "server0")
    cluster.run("cluster", "start", "server0", "server1")  # The mount writes the journal back.
    time.sleep(2)
    offset = (cluster.directory / "server1/data/disk0.img").read_bytes().rindex(old_data[:512])
    cluster.run("fault", "bad-range", "server1", "--offset", offset, "--length", 4 * KIB, "--ops", "reads")
    flip_sectors(cluster, old_data, range(8))
    cluster.run("cluster", "start", "host0")
    cluster.run("volume", "wait", "vol0", "--timeout", "5s", check=False)
    time.sleep(2)
    cluster.run("fault", "clear", "server1")
    with connect_nbd(uri, timeout=30) as client, suppress(nbd.Error):
        check_promise(client.pread(512, 512) == new_data[512:1024], "the read returned stale data")


def test_resync_covers_the_padding_after_the_end_of_a_volume(start_cluster):
    """The allocation unit of such a disk exceeds a block."""
    size = 16 * MIB + 4 * KIB
    cluster = start_cluster(servers=2, hosts=1, disks_per_server=1, disk_size="8T")
    uri = cluster.create_attached_volumes(1, str(size))["vol0"]
    cluster.run("cluster", "stop", "server1")
    with connect_nbd(uri) as client:
        client.pwrite(b"a" * 512, size - 512)
    cluster.run("cluster", "stop", "host0", "server0")
    cluster.run("cluster", "start", "host0", "server0", "server1")
    with connect_nbd(uri, timeout=30) as client:
        client.pread(512, 0)
    check_promise(cluster.run("volume", "wait", "vol0", "--timeout", "30s", check=False).returncode == 0,
                  "the volume has not become healthy")


def test_sector_is_repaired_once_the_read_error_of_a_resync_ends(start_cluster):
    data = os.urandom(256 * KIB)
    cluster, uri = start_written_volume(start_cluster, bytes(512))
    cluster.run("cluster", "stop", "server1")
    with connect_nbd(uri) as client:
        client.pwrite(b"e" * 512, MIB)  # Ejects server1, so that it provably misses `data`.
        client.pwrite(data, 2 * MIB)
        time.sleep(7)
        offset = (cluster.directory / "server0/data/disk0.img").read_bytes().rindex(data[:512])
        cluster.run("fault", "bad-range", "server0", "--offset", offset, "--length", 4 * KIB,
                    "--ops", "reads")
        cluster.run("cluster", "start", "server1")
        wait_until(lambda: cluster.get_replica_states("vol0")["server1"] == "in_sync", "server1 rejoins")
        cluster.run("fault", "clear", "server0")
        wait_for_promise(lambda: data[:512] in (cluster.directory / "server1/data/disk0.img").read_bytes(),
                         "server1 gets the sector", 20)
        cluster.run("cluster", "kill", "server0")
        client.pwrite(b"e" * 512, MIB)
        assert client.pread(len(data), 2 * MIB) == data


def test_scrub_and_move_end_beside_an_unreconciled_block_with_read_errors(start_cluster):
    data = os.urandom(256 * KIB)
    cluster, uri = start_written_volume(start_cluster, data, servers=3)
    with connect_nbd(uri) as client:
        client.pwrite(data[:4 * KIB], 0)
    cluster.run("cluster", "kill", "host0")
    time.sleep(7)  # A checkpoint empties the write-back cache.
    for server in ("server0", "server1"):
        offset = (cluster.directory / server / "data/disk0.img").read_bytes().rindex(data[:512])
        cluster.run("fault", "bad-range", server, "--offset", offset, "--length", 4 * KIB, "--ops", "reads")
    cluster.run("cluster", "start", "host0")
    with connect_nbd(uri, timeout=30) as client:
        client.pread(512, MIB)
    cluster.run("volume", "move", "vol0", "--from", "server0")
    wait_for_promise(lambda: cluster.get_replica_states("vol0").get("server2") == "in_sync",
                     "the move's target rejoins", 20)
    assert "no replica can read" in cluster.run("volume", "scrub", "vol0", check=False).stderr
