"""Block status requests need no disk, but share the disk's thread with other volumes."""

import time

import nbd
import pytest

from case_helpers import GIB, KIB, check_promise
from harness import MAX_GUEST_WAIT_MS


@pytest.mark.isolated
def test_pipelined_queries_do_not_stall_another_volume(start_cluster, start_load):
    cluster = start_cluster(servers=2, hosts=2, disks_per_server=1, disk_size="8G")
    volumes = cluster.create_attached_volumes(2, "1G")
    client = nbd.NBD()
    client.add_meta_context("base:allocation")
    client.connect_uri(volumes.pop("vol0"))
    block = nbd.Buffer.from_bytearray(bytearray(b"f" * 4 * KIB))
    for offset in range(0, GIB, 8 * KIB):
        client.aio_pwrite(block, offset, lambda error: 1)
        while client.aio_in_flight() >= 128:
            client.poll(-1)
    while client.aio_in_flight():
        client.poll(-1)

    load = start_load(volumes, rate=100, write_fraction=1, request_size="4K")
    load.wait_for_writes(10)
    for _ in range(1024):
        client.aio_block_status(GIB, 0, lambda *extents: 0)
    deadline = time.monotonic() + 8
    while client.aio_in_flight() and time.monotonic() < deadline:
        client.poll(100)
    report = load.stop()
    ejection_count = cluster.get_volume("vol1")["ejection_count"]
    check_promise(report.max_latency_ms <= MAX_GUEST_WAIT_MS and ejection_count == 0,
                  f"max_latency_ms={report.max_latency_ms:.0f} ejection_count={ejection_count}")
    assert client.aio_in_flight() < 1024
