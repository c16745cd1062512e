"""Whole servers with several disks are short of CPU time or bandwidth."""

import os
import subprocess
import time

import pytest

from case_helpers import check_promise, known_bug
from harness import MAX_GUEST_WAIT_MS

pytestmark = pytest.mark.isolated
DISK_COUNT = 24


def test_equally_starved_servers_eject_nothing(start_cluster, start_load, exit_stack):
    cpus = sorted(os.sched_getaffinity(0))
    if len(cpus) < 3:
        pytest.skip("needs a CPU for each server, and one for the hosts")
    cluster = start_cluster(servers=2, disks_per_server=DISK_COUNT, hosts=4)
    load = start_load(cluster.create_attached_volumes(96, "100G"), rate=3000, prefill=True)
    load.wait_for_writes(4000)
    busy_loops = []
    for server, cpu in zip(("server0", "server1"), map(str, cpus)):
        subprocess.run(["taskset", "--all-tasks", "--pid", "--cpu-list", cpu,
                        str(cluster.list_nodes()[server]["pid"])], capture_output=True)
        # A session of its own gives a loop a server's weight under the scheduler's autogroups.
        busy_loops += [exit_stack.enter_context(subprocess.Popen(
            ["timeout", "20", "taskset", "--cpu-list", cpu, "sh", "-c", "while :; do :; done"],
            start_new_session=True)) for _ in range(24)]
    assert {process.wait() for process in busy_loops} == {124}
    report = load.stop()
    ejections = [event["detail"] for event in cluster.list_ejections()]
    check_promise(not ejections, f"ejections={ejections}")
    report.check(max_latency_ms=None)


def test_server_whose_disks_are_all_slow_is_ejected(start_cluster, start_load):
    cluster = start_cluster(servers=2, disks_per_server=DISK_COUNT, hosts=2)
    volumes = cluster.create_attached_volumes(DISK_COUNT, "100G")
    for disk_index in range(DISK_COUNT):
        for server, bandwidth in (("server0", "3M"), ("server1", "100M")):
            cluster.run("fault", "limit", server, "--disk", disk_index, "--bandwidth", bandwidth)
    load = start_load(volumes, rate=10 * DISK_COUNT, request_size="1M", write_fraction=1, zero_fraction=0,
                      hot_block_fraction=0, volume_skew=0, working_set="16M")
    time.sleep(10)
    status = load.get_status()
    max_wait_ms = max(status["max_outstanding_age_ms"], status["total"]["all"]["max_ms"])
    ejected_servers = {event["server"] for event in cluster.list_ejections()}
    check_promise(max_wait_ms <= MAX_GUEST_WAIT_MS and ejected_servers == {"server0"},
                  f"max_wait_ms={max_wait_ms:.0f} ejected_servers={ejected_servers}")


@known_bug("a server whose disks share a limit that falls to 5% is sometimes ejected late",
           r"max_wait_ms=(?P<max_wait_ms>\d+)", max_wait_ms=(2000, 4000), is_race=True)
def test_saturated_server_that_falls_to_five_percent_is_ejected_in_time(start_cluster, start_load):
    cluster = start_cluster(servers=2, disks_per_server=4, hosts=2)
    load = start_load(cluster.create_attached_volumes(4), rate=0, prefill=True, working_set="16M",
                      closed_loop=True, queue_depth=16, request_size="16K", write_fraction=1, zero_fraction=0)
    for server in ("server0", "server1"):
        cluster.run("fault", "limit", server, "--iops", 400)
    load.set_rate(1)
    time.sleep(3)
    load.start_phase("slow")
    cluster.run("fault", "limit", "server0", "--iops", 20)
    time.sleep(5)
    status = load.get_status()
    assert (status["wrong_read_count"], status["error_count"]) == (0, 0), status["failures"]
    max_wait_ms = max(status["max_outstanding_age_ms"], status["phases"]["slow"]["all"]["max_ms"])
    check_promise(max_wait_ms <= MAX_GUEST_WAIT_MS, f"max_wait_ms={max_wait_ms:.0f}")
