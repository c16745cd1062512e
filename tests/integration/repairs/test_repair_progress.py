"""Repairs and scrubs end, and leave a volume no worse off than they found it."""

import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from case_helpers import MIB, check_promise, wait_for_promise, wait_for_request
from control_helpers import list_check_codes, wait_for_control_plane
from harness import connect_nbd, wait_until

OPTIONS = dict(servers=3, hosts=2, disks_per_server=1, disk_size="1G")


def create_detached_volume(cluster):
    cluster.create_volume("vol0", "64M", ["server0", "server1"])
    with connect_nbd(cluster.attach_volume("vol0")) as client:
        client.pwrite(b"a" * MIB, 0)
    cluster.run("volume", "detach", "vol0")


def check_guest_reads_volume(cluster, host):
    cluster.run("volume", "attach", "vol0", "--host", host, check=False)
    with connect_nbd(cluster.get_volume("vol0")["nbd_uri"]) as client:
        buffer = nbd.Buffer(MIB)
        check_promise(wait_for_request(client, client.aio_pread(buffer, 0), 20), "the guest's read waits")
        assert buffer.to_bytearray() == b"a" * MIB


def check_cluster_heals(cluster):
    result = cluster.run("status", "--wait", "--timeout", "60s", check=False)
    check_promise(result.returncode == 0, result.stderr)


def test_guest_displaces_a_repair_that_is_still_opening(start_cluster):
    cluster = start_cluster(**OPTIONS)
    create_detached_volume(cluster)
    cluster.run("cluster", "pause", "server0")
    wait_until(lambda: "SERVER_DOWN" in list_check_codes(cluster), "server0 is down")
    cluster.run("server", "declare-lost", "server0")
    repair_host = wait_until(lambda: cluster.get_volume("vol0")["repair_host"], "the repair starts", 30, 0.02)
    time.sleep(0.2)
    check_guest_reads_volume(cluster, "host1" if repair_host == "host0" else "host0")


def test_repair_leaves_a_host_that_reaches_no_server(start_cluster):
    cluster = start_cluster(enable_partitions=True, **OPTIONS)
    cluster.create_volume("other", "64M", ["server1", "server2"])
    cluster.attach_volume("other")
    create_detached_volume(cluster)
    cluster.run("cluster", "partition", "host1", "server0,server1,server2")
    cluster.run("cluster", "kill", "server0")
    wait_until(lambda: "SERVER_DOWN" in list_check_codes(cluster), "server0 is down")
    cluster.run("server", "declare-lost", "server0")
    check_cluster_heals(cluster)
    check_guest_reads_volume(cluster, "host0")


def test_replacement_with_the_name_of_a_lost_server_is_used(start_cluster):
    cluster = start_cluster(servers=2, disk_size="256M")
    create_detached_volume(cluster)
    cluster.run("cluster", "kill", "server1")
    cluster.run("server", "declare-lost", "server1")
    for path in (cluster.directory / "server1/data").glob("*.img"):
        size_bytes = path.stat().st_size
        with path.open("wb") as disk_file:
            disk_file.truncate(size_bytes)
    shutil.rmtree(cluster.directory / "server1/run")
    (cluster.directory / "server1/run").mkdir()
    cluster.run("cluster", "start", "server1")
    check_cluster_heals(cluster)


def test_scrub_result_outlives_its_controller(start_cluster):
    cluster = start_cluster(servers=2, disks_per_server=1, disk_size="256M", server_bandwidth="20M")
    with connect_nbd(cluster.create_attached_volumes(1, "32M")["vol0"]) as client:
        client.pwrite(b"a" * 32 * MIB, 0)
    with subprocess.Popen([cluster.executable, "volume", "scrub", "vol0", "--cluster", cluster.directory],
                          stderr=subprocess.DEVNULL) as command:
        wait_until(lambda: cluster.get_volume("vol0")["scrub_remaining_bytes"], "the scrub starts")
        command.kill()
    cluster.run("cluster", "kill", "controller0")
    cluster.run("cluster", "start", "controller0")
    cluster.wait_until_healthy()
    wait_until(lambda: not cluster.get_volume("vol0")["scrub_remaining_bytes"], "the scrub ends")
    report = wait_for_promise(lambda: cluster.get_volume("vol0")["last_scrub"], "the result is stored", 20)
    assert report["compared_bytes"] == 32 * MIB


def test_provision_resumes_after_a_move_but_not_after_a_guest(start_cluster):
    cluster = start_cluster(**OPTIONS)
    provision = ("volume", "provision", "vol0=16M", "vol1=16M", "--host", "host0")
    cluster.run("cluster", "stop", "host0")
    assert cluster.run(*provision, check=False).returncode == 1
    cluster.run("server", "drain", cluster.get_volume("vol0")["replicas"][0]["server"], "--wait")
    cluster.run("cluster", "start", "host0")
    wait_until(lambda: all(host["up"] for host in cluster.run_json("host", "list")), "host0 is up")
    result = cluster.run(*provision, "--resume", check=False)
    check_promise(result.returncode == 0, result.stderr)
    cluster.run("volume", "detach", "vol0")
    assert "was attached before" in cluster.run(*provision, "--resume", check=False).stderr


@pytest.mark.parametrize("is_standby", [False, True])
def test_dead_host_does_not_stop_the_scrubs_of_other_volumes(start_cluster, is_standby):
    cluster = start_cluster(servers=2, hosts=2, disks_per_server=1, disk_size="256M", server_bandwidth="50M",
                            set="controller.scrub_interval=8s")
    cluster.create_volume("blocking", "64M")
    with connect_nbd(cluster.attach_volume("blocking", "host0" if is_standby else "host1")) as client:
        for index in range(40):
            client.pwrite(b"a" * MIB, index * MIB)
    cluster.create_attached_volumes(1, "64M")
    if is_standby:
        cluster.run("volume", "attach", "blocking", "--host", "host1", "--standby")
    else:
        wait_until(lambda: cluster.get_volume("blocking")["scrub_remaining_bytes"], "a scrub runs")
        time.sleep(1.5)
    cluster.run("cluster", "kill", "host1")
    query = ("events", "--kind", "volume_scrubbed", "--volume", "vol0")
    wait_for_promise(lambda: len(cluster.run_json(*query)) > 1, "vol0 is scrubbed twice", 47)


def test_move_whose_only_target_dies_is_cancelled_and_fails(start_cluster):
    cluster = start_cluster(server_bandwidth="30M", set="controller.rebuild_delay=3s", **OPTIONS)
    cluster.create_volume("vol0", "64M", ["server0", "server1"])
    with connect_nbd(cluster.attach_volume("vol0")) as client:
        client.pwrite(b"a" * 30 * MIB, 0)
    with ThreadPoolExecutor() as executor:
        move = executor.submit(cluster.run, "volume", "move", "vol0", "--from", "server0", "--to", "server2",
                               "--wait", "--timeout", "60s", check=False)
        wait_until(lambda: "server2" in cluster.get_replica_states("vol0"), "the move starts")
        cluster.run("cluster", "kill", "server2")
    check_promise("target became unusable" in move.result().stderr, move.result().stdout)
    assert cluster.get_replica_states("vol0") == {"server0": "in_sync", "server1": "in_sync"}


def test_drain_does_not_fill_its_target(start_cluster, exit_stack):
    cluster = start_cluster(disks_per_server=1, disk_size="256M", set="controller.overcommit_ratio=2")
    capacity_mib = cluster.list_servers()["server0"]["capacity_bytes"] // MIB
    cluster.run("cluster", "add-disk", "server1")
    wait_until(lambda: cluster.run_json("status")["up_disk_count"] == 4, "the added disk is up")
    for name, servers in {"moved": ["server0", "server1"], "other": ["server1", "server2"]}.items():
        cluster.create_volume(name, f"{capacity_mib * 7 // 10}M", servers)
        client = exit_stack.enter_context(connect_nbd(cluster.attach_volume(name)))
        for index in range(capacity_mib * 6 // 10):
            client.pwrite(b"d" * MIB, index * MIB)
    time.sleep(3)
    cluster.run("server", "drain", "server0", "--wait", "--timeout", "10s", check=False)
    client.pwrite(b"d" * 4 * MIB, capacity_mib * 6 // 10 * MIB)
    check_promise(cluster.get_volume("other")["ejection_count"] == 0, "the drain filled server2")


@pytest.mark.parametrize("is_declared", [False, True])
def test_dead_server_that_a_restored_etcd_lacks_is_rebuilt(start_cluster, exit_stack, is_declared):
    cluster = start_cluster(set=f"controller.rebuild_delay={'1h' if is_declared else '5s'}", **OPTIONS)
    cluster.create_volume("vol0", "64M", ["server0", "server1"])
    client = exit_stack.enter_context(connect_nbd(cluster.attach_volume("vol0")))
    cluster.run("cluster", "kill", "controller0", "etcd0", "server1")
    client.pwrite(b"b" * 4096, 0)
    shutil.rmtree(cluster.directory / "etcd0/data/member")
    cluster.run("cluster", "start", "etcd0", "controller0")
    wait_for_control_plane(lambda: cluster.run("controller", "declare-restore"), "the restore is declared")
    wait_for_control_plane(lambda: cluster.run("volume", "limit", "vol0", "--iops", 0), "vol0 is verified")
    if is_declared:
        result = cluster.run("server", "declare-lost", "server1", "--allow-data-loss", check=False)
        check_promise(result.returncode == 0, result.stderr)
    wait_for_promise(lambda: cluster.get_replica_states("vol0").get("server2") == "in_sync",
                     "vol0 is rebuilt", 30)
