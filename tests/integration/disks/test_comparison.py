"""The comparison of replicas that scrubs, resyncs and reconciliation share."""

import mmap
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from case_helpers import KIB, check_promise, get_released_executable, upgrade_cluster, wait_for_request
from harness import connect_nbd


def test_write_to_an_adjacent_sector_hides_no_mismatch(start_cluster):
    cluster = start_cluster(executable=get_released_executable("4ed11a3"), servers=2, hosts=1,
                            disks_per_server=1, disk_size="64M")
    cluster.create_volume("vol0", "8M")
    uri, data = cluster.attach_volume("vol0"), os.urandom(256 * KIB)
    with connect_nbd(uri) as client:
        client.pwrite(data, 0)
    cluster.run("cluster", "stop", "server0")
    cluster.run("cluster", "up")  # The mount empties the journal.
    cluster.run("volume", "scrub", "vol0")
    with open(cluster.list_servers()["server0"]["disks"][0]["report"]["path"], "r+b") as disk_file:
        with mmap.mmap(disk_file.fileno(), 0) as disk:
            disk[disk.rfind(data[:512], 0)] ^= 1  # Format 1 has no checksums.
    upgrade_cluster(cluster)
    for server in ("server0", "server1"):
        cluster.run("fault", "slow", server, "--median", "3ms", "--p99", "5ms")
    with connect_nbd(uri) as client, ThreadPoolExecutor() as executor:
        scrub = executor.submit(cluster.run, "volume", "scrub", "vol0", check=False)
        while not scrub.done():
            client.pwrite(os.urandom(512), 7 * 512)
    check_promise(scrub.result().returncode != 0, "the scrub passed although sector 0 differs")
    assert "differ" in scrub.result().stderr


@pytest.mark.isolated
def test_scrub_of_scattered_blocks_does_not_block_the_host(start_cluster):
    cluster = start_cluster(servers=2, hosts=1, disks_per_server=1)
    uri = cluster.create_attached_volumes(1, "500G")["vol0"]
    subprocess.run(["fio", "--name=fill", "--ioengine=nbd", f"--uri={uri}", "--rw=randwrite", "--bs=4k",
                    "--iodepth=128", "--size=500g", "--io_size=3g", "--norandommap"], check=True)
    cluster.wait_until_healthy()
    with connect_nbd(uri) as client, ThreadPoolExecutor() as executor:
        scrub = executor.submit(cluster.run, "volume", "scrub", "vol0", timeout=10)
        deadline = time.monotonic() + 25
        while time.monotonic() < deadline:
            check_promise(wait_for_request(client, client.aio_pwrite(b"a" * 4 * KIB, 0), 2),
                          "a write has waited 2 s")
        with suppress(subprocess.TimeoutExpired):
            scrub.result()
