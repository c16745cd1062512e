"""Misaligned writes wait for checkpoints, which take many rounds on a disk with high latency."""

import random
import time

import nbd

from case_helpers import KIB, MIB, check_promise, known_bug
from harness import connect_nbd


@known_bug("a write sometimes waits 2.1 s")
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
    check_promise(max(waits) <= 2, f"a write waited {max(waits):.1f} s")
