"""Guests with very large requests, and hosts with very many volumes."""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from case_helpers import MIB, check_promise, known_bug, wait_for_promise
from scripted_clients import BLOCK_SIZE, MAX_WAIT, RawNbdClient, ScriptedGuest, attach_volume


def test_vhost_user_request_may_exceed_the_advertised_size(start_cluster, exit_stack):
    cluster = start_cluster(servers=2, hosts=1)
    cluster.create_volume("vol0", "1G")
    attachment = attach_volume(cluster, "host0")
    client = exit_stack.enter_context(RawNbdClient(attachment))
    blocks = {index: bytes([index + 1]) * BLOCK_SIZE for index in (0, 31, 32, 39)}  # By MiB, and so by slot.
    for index, block in blocks.items():
        client.write_data((1 + index) * MIB, block)
    guest = ScriptedGuest(exit_stack, attachment, "vhost-user")
    for request_type, offset in ((guest.READ, MIB), (guest.WRITE, 100 * MIB)):
        guest.submit_request(0, request_type, offset, 40 * MIB)
        try:
            guest.wait_for_request(0)
        except OSError as error:
            check_promise(False, str(error))
    for index, block in blocks.items():
        assert guest.read_buffer(index) == client.read_data((100 + index) * MIB) == block


def attach_many_volumes(cluster, volume_count, size):
    def create_attached_volume(index):
        cluster.create_volume(f"vol{index}", size)
        return attach_volume(cluster, "host0", name=f"vol{index}")

    with ThreadPoolExecutor(4) as pool:
        return list(pool.map(create_attached_volume, range(volume_count)))


def test_every_socket_listens_before_a_restarted_daemon_opens_a_volume(start_cluster):
    cluster = start_cluster(servers=2, hosts=1)
    attachments = attach_many_volumes(cluster, 40, "1G")
    cluster.run("cluster", "kill", "host0")
    cluster.run("cluster", "start", "host0")
    listen_time = max(os.stat(entry["vhost_user_socket_path"]).st_ctime_ns for entry in attachments)
    # A mirror's first step is to store its new incarnation.
    open_time = min(path.stat().st_mtime_ns for path in (cluster.directory / "host0").rglob("*.sequence"))
    check_promise(listen_time <= open_time, f"a socket listened {listen_time - open_time} ns after an open")


def restart_host_with_many_volumes_on_one_core(start_cluster):
    """Returns a function that counts the volumes that the new daemon has yet to open."""
    cluster = start_cluster(servers=2, hosts=1)
    attachments = attach_many_volumes(cluster, 300, "16M")
    cluster.run("cluster", "kill", "host0")
    cores = os.sched_getaffinity(0)
    for node in cluster.list_nodes().values():
        if node.get("pid"):
            subprocess.run(["taskset", "--all-tasks", "--cpu-list", "--pid", str(min(cores)),
                            str(node["pid"])], stdout=subprocess.DEVNULL)
    os.sched_setaffinity(0, {min(cores)})  # The daemon inherits it.
    try:
        cluster.run("cluster", "start", "host0", check=False)
    finally:
        os.sched_setaffinity(0, cores)
    log_path = cluster.directory / "host0/host.log"
    return lambda: len(attachments) - log_path.read_text().count("incarnation=2")


def test_restart_with_many_volumes_on_one_core_opens_all(start_cluster):
    count_unopened_volumes = restart_host_with_many_volumes_on_one_core(start_cluster)
    # The core's speed is unknown, so only a lack of progress fails.
    unopened_count, progress_time = count_unopened_volumes(), time.monotonic()
    while unopened_count > 0:
        time.sleep(0.5)
        if (count := count_unopened_volumes()) < unopened_count:
            unopened_count, progress_time = count, time.monotonic()
        check_promise(time.monotonic() < progress_time + 30, f"unopened_count={unopened_count} for 30 s")


@known_bug("300 volumes need more than 2 s of CPU time to open",
           r"unopened_count=\d+ open_seconds=(?P<open_seconds>\S+)", open_seconds=(2, 30), is_race=True)
def test_restart_with_many_volumes_on_one_core_meets_the_wait_limit(start_cluster):
    count_unopened_volumes = restart_host_with_many_volumes_on_one_core(start_cluster)
    start_time = time.monotonic()
    time.sleep(MAX_WAIT)
    unopened_count = count_unopened_volumes()
    wait_for_promise(lambda: count_unopened_volumes() == 0, "all volumes are open")
    check_promise(unopened_count == 0,
                  f"unopened_count={unopened_count} open_seconds={time.monotonic() - start_time:.1f}")
