"""Hardware that is nearly full or overloaded. bench/saturation.py measures the same on a larger grid."""

import argparse
import itertools
import os
import time

import pytest

from case_helpers import check_promise, check_promises, known_bug
from harness import MAX_GUEST_WAIT_MS
from harness.cgroup import can_create_cgroups
from harness.limited_resources import limit_cpu_quota, limit_shared_device
from harness.load import RateMeter
from harness.loop_file_system import LoopFileSystem, can_mount_loop_devices
from harness.reference_scenario import REFERENCE_BURST_DELAYS, SHARED_SERVER, start_reference_scenario
from harness.saturation_run import select_false_ejections

pytestmark = pytest.mark.isolated
CPUS = sorted(os.sched_getaffinity(0))
needs_limits = pytest.mark.skipif(not (can_mount_loop_devices() and can_create_cgroups() and len(CPUS) >= 8),
                                  reason="needs root, loop devices, writable cgroups and 8 CPUs")


def get_max_wait_ms(load, phase):
    status = load.get_status()
    return max(status["max_outstanding_age_ms"], status["phases"][phase]["all"]["max_ms"])


def check_answers(load):
    status = load.get_status()
    assert (status["wrong_read_count"], status["error_count"]) == (0, 0), status["failures"]


@needs_limits
@known_bug("a resync on a nearly full device yields to guests for so long that it ends late",
           r"heal_seconds=(?P<heal_seconds>\d+)", r"max_wait_ms=(?P<max_wait_ms>\d+)",
           heal_seconds=(30, 150), max_wait_ms=(2000, 20000), is_race=True)
def test_thaw_on_a_nearly_full_shared_device_heals(exit_stack, tmp_path):
    arguments = argparse.Namespace(
        data_directory=exit_stack.enter_context(LoopFileSystem(size="12G")).mount_point,
        output_directory=tmp_path, set=[], seed=1, volumes=100, hosts=7, peer_servers=8, disks_per_server=24,
        server_bandwidth="3G", rate=3250, load_threads=3, interface="nbd", connections=4, working_set="8M")
    scenario = exit_stack.enter_context(start_reference_scenario(arguments))
    cluster, load = scenario.cluster, scenario.load
    time.sleep(6)  # The checkpoint of the prefill ends.
    cluster.wait_until_healthy()
    earlier_count = len(cluster.list_ejections())
    with limit_shared_device(cluster, write_iops=6500):
        load.start_phase("limited")
        time.sleep(6)
        freeze_unix_seconds = time.time()
        scenario.freeze_shared_server(8)
        time.sleep(8)
        thaw_time = time.monotonic()
        is_healthy = cluster.try_wait_until_healthy(timeout=30)
        has_healed = is_healthy or cluster.try_wait_until_healthy(timeout=110)
        heal_seconds = time.monotonic() - thaw_time
        max_wait_ms = get_max_wait_ms(load, "limited")
    load.drain_requests()
    check_answers(load)
    false_count = len(select_false_ejections(cluster.list_ejections()[earlier_count:], freeze_unix_seconds))
    check_promises((false_count == 0, f"false_ejection_count={false_count}"),
                   (has_healed, f"not healed after {heal_seconds:.0f} s"),
                   (is_healthy, f"heal_seconds={heal_seconds:.0f}"),
                   (max_wait_ms <= MAX_GUEST_WAIT_MS, f"max_wait_ms={max_wait_ms:.0f}"))


@pytest.mark.skipif(len(CPUS) < 4, reason="needs two CPUs for the cluster and two for the load")
def test_goodput_holds_when_hosts_and_servers_overload_their_cpus(start_cluster, start_load, exit_stack):
    exit_stack.callback(os.sched_setaffinity, 0, CPUS)
    # Concurrent tests run busy loops on the first two CPUs.
    os.sched_setaffinity(0, CPUS[-2:])
    cluster = start_cluster(servers=2, hosts=100, disks_per_server=6, disk_size="8T",
                            set=["server.bandwidth=768M"])
    os.sched_setaffinity(0, CPUS[-4:-2])
    load = start_load(cluster.create_attached_volumes(100), rate=3000, threads=2, prefill=True, connections=4)
    earlier_count = len(cluster.list_ejections())
    for server in ("server0", "server1"):
        cluster.run("fault", "slow", server, *REFERENCE_BURST_DELAYS)
    goodputs = []
    for rate in (6000, 40000):
        load.set_rate(rate)
        meter = RateMeter(load)
        time.sleep(6)
        goodputs.append(round(meter.measure_completed_iops()))
    load.set_rate(0)
    check_answers(load)
    ejection_count = len(cluster.list_ejections()) - earlier_count
    check_promise(goodputs[1] >= 0.8 * goodputs[0] and ejection_count == 0,
                  f"goodputs={goodputs} ejection_count={ejection_count}")


@needs_limits
@known_bug("a server with a fifth of its peers' CPU time delays guests for seconds before it is ejected",
           r"max_wait_ms=(?P<max_wait_ms>\d+)", max_wait_ms=(2000, 11000), is_race=True)
def test_server_without_cpu_time_is_ejected_in_time(start_cluster, start_load, exit_stack):
    core_counts = {SHARED_SERVER: 0.09, "server1": 0.5, "server2": 0.5, "server3": 0.5}
    server_pairs = list(itertools.combinations(core_counts, 2))
    cluster = start_cluster(parent_directory=exit_stack.enter_context(LoopFileSystem()).mount_point,
                            servers=4, hosts=8, disks_per_server=24, disk_size="8T",
                            set=["server.bandwidth=1G"])
    volumes = cluster.create_attached_volumes(120, get_servers=lambda index: server_pairs[index % 6])
    load = start_load(volumes, rate=12000, threads=2, working_set="4M", prefill=True, connections=4)
    time.sleep(3)
    cluster.wait_until_healthy()
    earlier_count = len(cluster.list_ejections())
    load.start_phase("limited")
    for server, core_count in core_counts.items():
        exit_stack.enter_context(limit_cpu_quota(cluster, server, core_count, period_seconds=0.1))
    time.sleep(12)
    max_wait_ms = get_max_wait_ms(load, "limited")
    check_answers(load)
    false_count = len(select_false_ejections(cluster.list_ejections()[earlier_count:], 0))
    check_promises((false_count == 0, f"false_ejection_count={false_count}"),
                   (max_wait_ms <= MAX_GUEST_WAIT_MS, f"max_wait_ms={max_wait_ms:.0f}"))


def test_saturated_disk_that_falls_to_three_percent_is_ejected_in_time(start_cluster, start_load):
    cluster = start_cluster(servers=2, disks_per_server=1, hosts=2)
    load = start_load(cluster.create_attached_volumes(4), rate=0, prefill=True, closed_loop=True,
                      queue_depth=64, request_size="64K", write_fraction=1, zero_fraction=0)
    cluster.run("fault", "limit", "server0", "--bandwidth", "100M")
    cluster.run("fault", "limit", "server1", "--bandwidth", "150M")
    load.set_rate(1)
    time.sleep(4)
    load.start_phase("slow")
    cluster.run("fault", "limit", "server0", "--bandwidth", "3M")
    time.sleep(5)
    max_wait_ms = get_max_wait_ms(load, "slow")
    check_answers(load)
    check_promise(max_wait_ms <= MAX_GUEST_WAIT_MS, f"max_wait_ms={max_wait_ms:.0f}")
