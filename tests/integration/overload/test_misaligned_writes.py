"""The latency of misaligned and scattered writes, which need more metadata work than other writes."""

import json
import random
import subprocess
import time

import nbd
import pytest

from case_helpers import KIB, MIB, check_promise
from harness import MAX_GUEST_WAIT_MS, connect_nbd


def test_misaligned_writes_on_a_small_slow_disk_meet_the_wait_limit(start_cluster):
    cluster = start_cluster(servers=2, hosts=1, disks_per_server=1, disk_size="1G")
    cluster.create_volume("vol0", "129M")
    offsets = random.Random(1)
    data = nbd.Buffer.from_bytearray(bytearray(b"n" * 32 * KIB))
    waits = [0]

    def start_write(client):
        start_time = time.monotonic()
        client.aio_pwrite(data, offsets.randrange(0, 128 * MIB, 4 * KIB) + 512,
                          completion=lambda error: waits.append(time.monotonic() - start_time) or 1)

    with connect_nbd(cluster.attach_volume("vol0")) as client:
        for offset in range(0, 129 * MIB, MIB):
            client.pwrite(b"o" * MIB, offset)
        for server in ("server0", "server1"):
            cluster.run("fault", "slow", server, "--median", "299ms", "--p99", "300ms", "--max", "301ms")
        end_time = time.monotonic() + 20
        while time.monotonic() < end_time and max(waits) <= 2:
            while client.aio_in_flight() < 128:
                start_write(client)
            client.poll(1000)
        while client.aio_in_flight() > 0 and time.monotonic() < end_time + 2:
            client.poll(100)
        assert client.aio_in_flight() == 0
    assert max(waits) <= 2, f"a write waited {max(waits):.1f} s"


@pytest.mark.isolated
@pytest.mark.parametrize("slow_servers, volume_count, write_rate, queue_depth",
                         [(["server0", "server1"], 8, 2000, 128), (["server0"], 16, 1500, 32)],
                         ids=["both_sides", "one_side"])
def test_scattered_writes_on_healthy_slow_disks(start_cluster, tmp_path, slow_servers, volume_count,
                                                write_rate, queue_depth):
    cluster = start_cluster(servers=2, hosts=1, disks_per_server=1, disk_size="8T")
    uris = cluster.create_attached_volumes(volume_count, "100G")
    for server in slow_servers:
        cluster.run("fault", "slow", server, "--median", "300ms", "--p99", "300ms")
    jobs = [option for name, uri in uris.items() for option in (f"--name={name}", f"--uri={uri}")]
    subprocess.run(["fio", "--ioengine=nbd", "--rw=randwrite", "--bs=32k", "--norandommap", "--runtime=50",
                    f"--iodepth={queue_depth}", f"--rate_iops={write_rate // volume_count}",
                    "--group_reporting", "--output-format=json", f"--output={tmp_path}/result", *jobs],
                   check=True, timeout=300)
    writes = json.loads((tmp_path / "result").read_text())["jobs"][0]["write"]
    max_latency_ms = writes["lat_ns"]["max"] / 1e6
    check_promise(max_latency_ms <= MAX_GUEST_WAIT_MS, f"max_latency_ms={max_latency_ms}")
    check_promise(not cluster.list_ejections(), "healthy replicas were ejected")
    assert writes["iops"] > write_rate * 0.8
