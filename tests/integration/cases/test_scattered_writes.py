"""Writes that each change another checksum page keep their latency in a burst."""

import json
import subprocess

import pytest

from case_helpers import check_promise
from harness import MAX_GUEST_WAIT_MS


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
