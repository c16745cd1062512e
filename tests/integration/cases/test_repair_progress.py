"""Repairs and scrubs end, and leave a volume no worse off than they found it."""

import shutil
import subprocess
import time

import nbd

from case_helpers import MIB, check_promise, wait_for_promise, wait_for_request
from control_helpers import list_check_codes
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
