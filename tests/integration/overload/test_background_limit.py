"""The share of a disk that a resync takes, by the kernel's count of the server's writes."""

import re
import time
from pathlib import Path

import nbd
import pytest

from case_helpers import KIB, MIB, check_promise
from harness import connect_nbd

pytestmark = pytest.mark.isolated
BANDWIDTH = 100 * MIB
MAX_FRACTION = 0.21  # The guest and the server's log take under 1%.


def write_while_server1_is_down(cluster, uri, offsets, length):
    cluster.run("cluster", "kill", "server1")
    block = nbd.Buffer.from_bytearray(bytearray(b"f" * length))
    with connect_nbd(uri) as client:
        for offset in offsets:
            client.aio_pwrite(block, offset, lambda error: 1)
            while client.aio_in_flight() >= (32 if offset != offsets[-1] else 1):
                client.poll(-1)


def check_resync_keeps_limit(cluster):
    counter_path = Path(f"/proc/{cluster.list_nodes()['server1']['pid']}/io")
    samples = []
    while len(samples) < 6:
        counters = dict(line.split(": ") for line in counter_path.read_text().splitlines())
        samples.append((time.monotonic(), max(int(counters["wchar"]), int(counters["write_bytes"]))))
        time.sleep(1.1)
    fractions = [(new_count - old_count) / (new_time - old_time) / BANDWIDTH
                 for (old_time, old_count), (new_time, new_count) in zip(samples, samples[1:])]
    assert max(fractions) > 0.02
    check_promise(max(fractions) <= MAX_FRACTION, f"fractions={fractions}")


def test_padding_of_scattered_first_writes(start_cluster, start_load):
    cluster = start_cluster(servers=2, disks_per_server=1, disk_size="15T", server_bandwidth=BANDWIDTH,
                            set=f"server.disk_bandwidth={BANDWIDTH}")
    volumes = cluster.create_attached_volumes(2, "100G")
    write_while_server1_is_down(cluster, volumes.pop("vol0"), range(0, 1024 * MIB, 128 * KIB), 4 * KIB)
    start_load(volumes, rate=10, request_size="4K")
    cluster.run("cluster", "start", "server1")
    check_resync_keeps_limit(cluster)


def test_disk_that_is_slower_than_at_its_formatting(start_cluster, start_load):
    cluster = start_cluster(servers=2, disks_per_server=1, server_bandwidth=100 * BANDWIDTH)
    volumes = cluster.create_attached_volumes(2, "100G")
    write_while_server1_is_down(cluster, volumes.pop("vol0"), range(0, 512 * MIB, MIB), MIB)
    config_path = cluster.directory / "server1/server.toml"
    config_path.write_text(re.sub("disk_bandwidth = .*", "", config_path.read_text()))
    start_load(volumes, rate=10, request_size="4K")
    cluster.run("cluster", "start", "server1")
    cluster.run("fault", "limit", "server1", "--bandwidth", BANDWIDTH)
    check_resync_keeps_limit(cluster)
