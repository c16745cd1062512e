"""Freezes that the product cannot see coming: its threads block in the kernel, on a frozen file system."""

import time
from pathlib import Path

import pytest

from harness import wait_until
from harness.loop_file_system import LoopFileSystem, can_mount_loop_devices

pytestmark = pytest.mark.skipif(not can_mount_loop_devices(), reason="mounting a loop device needs root")

FREEZE_SECONDS = 3  # Longer than a guest may wait.


@pytest.fixture
def move_to_loop_file_system(exit_stack):
    """Returns a function that restarts `nodes` with `paths` on a new LoopFileSystem, and returns that."""
    def move_paths(cluster, nodes, paths, parent=None):
        file_system = exit_stack.enter_context(LoopFileSystem(parent))
        cluster.run("cluster", "stop", *nodes)
        for path in paths:
            file_system.adopt_path(cluster.directory / path)
        cluster.run("cluster", "up")
        return file_system

    return move_paths


def create_volumes_in_turn(cluster, volume_count):
    """Each placement sees the previous one, so the replicas spread evenly over the disks."""
    names = [f"vol{index}" for index in range(volume_count)]
    for name in names:
        cluster.create_volume(name)
    return {name: cluster.attach_volume(name) for name in names}


def list_volumes_on_first_disk(cluster):
    return {name for name, volume in cluster.list_volumes().items()
            if any(replica["server"] == "server0" and replica["disk"] == 0 for replica in volume["replicas"])}


def test_frozen_server_is_ejected_and_resynced(start_cluster, start_load, move_to_loop_file_system):
    cluster = start_cluster(servers=2, hosts=2)
    file_system = move_to_loop_file_system(cluster, ["server0"], ["server0/data"])
    volumes = cluster.create_attached_volumes(8)
    load = start_load(volumes, rate=400, working_set="2M")
    load.wait_for_writes(200)

    file_system.freeze()
    time.sleep(FREEZE_SECONDS)
    cluster.wait_until_ejected(volumes, "server0")
    wait_until(lambda: cluster.list_servers()["server0"]["state"] == "stalled", "server0 is stalled")
    file_system.thaw()
    cluster.wait_until_healthy()

    assert {ejection["server"] for ejection in cluster.list_ejections()} == {"server0"}
    cluster.run("cluster", "kill", "server1")
    load.read_back()
    load.stop().check()


def test_one_frozen_disk_of_24_affects_no_other(start_cluster, start_load, move_to_loop_file_system):
    cluster = start_cluster(servers=2, disks_per_server=24)
    file_system = move_to_loop_file_system(cluster, ["server0"], ["server0/data/disk0.img"])
    volumes = create_volumes_in_turn(cluster, 24)
    affected_names = list_volumes_on_first_disk(cluster)
    assert 0 < len(affected_names) < len(volumes)
    load = start_load(volumes, rate=500, volume_skew=0, working_set="1M")
    load.wait_for_writes(300)

    file_system.freeze()
    time.sleep(FREEZE_SECONDS)
    cluster.wait_until_ejected(affected_names, "server0")
    file_system.thaw()
    cluster.wait_until_healthy()

    # A volume that had waited for the frozen disk would have ejected a replica, or exceeded the longest wait.
    ejections = {(ejection["volume"], ejection["server"]) for ejection in cluster.list_ejections()}
    assert ejections == {(name, "server0") for name in affected_names}
    load.read_back()
    load.stop().check()


def is_disk_on_shared_thread(cluster, disk_index):
    """The disk's own thread does not run while a shared thread runs its event loop."""
    threads = Path(f"/proc/{cluster.list_nodes()['server0']['pid']}/task")
    thread = next(path for path in threads.iterdir() if (path / "comm").read_text() == f"disk{disk_index}\n")
    statistics = (thread / "schedstat").read_text()
    time.sleep(0.1)
    return (thread / "schedstat").read_text() == statistics


def test_frozen_device_affects_no_other_disk_of_its_thread(start_cluster, start_load, exit_stack,
                                                           move_to_loop_file_system):
    """Unlike a frozen file system, a frozen device below ext4's journal blocks io_uring's submission."""
    cluster = start_cluster(servers=2, disks_per_server=8, set=['server.thread_sharing="always"'])
    device = exit_stack.enter_context(LoopFileSystem())
    move_to_loop_file_system(cluster, ["server0"], ["server0/data/disk0.img"], parent=device)
    move_to_loop_file_system(cluster, ["server0"], ["server0/data/disk1.img", "server0/data/disk2.img"])
    volumes = create_volumes_in_turn(cluster, 8)
    affected_names = list_volumes_on_first_disk(cluster)
    assert 0 < len(affected_names) < len(volumes)
    load = start_load(volumes, rate=1000, volume_skew=0, working_set="1M", zero_fraction=0)
    load.wait_for_writes(300)
    wait_until(lambda: is_disk_on_shared_thread(cluster, 1) and is_disk_on_shared_thread(cluster, 0),
               "the disks run on shared threads")

    device.freeze()
    try:
        time.sleep(FREEZE_SECONDS)
        cluster.wait_until_ejected(affected_names, "server0")
    finally:
        device.thaw()  # The file system on the device cannot be unmounted before.
    cluster.wait_until_healthy()

    ejections = {(ejection["volume"], ejection["server"]) for ejection in cluster.list_ejections()}
    assert ejections == {(name, "server0") for name in affected_names}
    load.read_back()
    load.stop().check()


def test_disk_frozen_at_startup_delays_no_other(start_cluster, start_load, move_to_loop_file_system):
    cluster = start_cluster(servers=2)
    file_system = move_to_loop_file_system(cluster, ["server0"], ["server0/data/disk0.img"])
    volumes = create_volumes_in_turn(cluster, 4)
    other_volumes = {name: volumes[name] for name in volumes.keys() - list_volumes_on_first_disk(cluster)}
    assert 0 < len(other_volumes) < len(volumes)
    load = start_load(volumes, rate=200, volume_skew=0, working_set="2M")

    cluster.run("cluster", "stop", "server0")
    cluster.wait_until_ejected(volumes, "server0")
    file_system.freeze()
    cluster.run("cluster", "start", "server0")
    cluster.wait_until_healthy(other_volumes)
    file_system.thaw()
    cluster.wait_until_healthy()

    cluster.run("cluster", "kill", "server1")
    load.read_back()
    load.stop().check()


def test_blocked_log_files_stall_no_guest(start_cluster, start_load, move_to_loop_file_system):
    cluster = start_cluster(servers=2)
    log_paths = {node: f"{node}/{role}.log"
                 for role in ("host", "server", "controller") for node in cluster.get_node_names(role)}
    file_system = move_to_loop_file_system(cluster, log_paths.keys(), log_paths.values())
    volumes = cluster.create_attached_volumes(4)
    load = start_load(volumes, rate=300, working_set="2M")

    # The fault, the ejections and the rejoins make the daemons log.
    file_system.freeze()
    cluster.run("fault", "freeze", "server0")
    time.sleep(FREEZE_SECONDS)
    cluster.wait_until_ejected(volumes, "server0")
    cluster.run("fault", "clear", "server0")
    cluster.wait_until_healthy()
    load.read_back()
    load.stop().check()
