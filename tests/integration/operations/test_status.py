"""Status is neither falsely good nor falsely alarming, and shows which volumes are busy or slow."""

import resource
import subprocess
import time
from contextlib import closing
from http.client import HTTPConnection

import pytest

from case_helpers import check_promise, wait_for_promise
from control_helpers import list_check_codes, list_events, run_etcdctl, wait_for_control_plane
from harness import SIDEWINDER_EXECUTABLE, CommandError, connect_nbd, wait_until
from harness.loop_file_system import LoopFileSystem, can_mount_loop_devices
from harness.metrics import scrape_metrics
from restore_helpers import restore_etcd, save_snapshot


def get_health_response(cluster, node):
    with closing(HTTPConnection(cluster.list_nodes()[node]["metrics_address"], timeout=60)) as connection:
        connection.request("GET", "/health")
        response = connection.getresponse()
        return response.status, response.read().decode()


def create_volumes(cluster, count):
    return cluster.create_attached_volumes(count, "1G", lambda index: ["server0", "server1"])


def list_sorted_names(cluster, *options):
    return [volume["name"] for volume in cluster.run_json("volume", "list", "--sort", *options)]


def test_volumes_of_a_dead_host_are_stalled(cluster):
    create_volumes(cluster, 1)
    cluster.run("cluster", "kill", "host0")
    wait_until(lambda: list_check_codes(cluster) == {"HOST_DOWN", "VOLUME_STALLED"})
    volume = cluster.get_volume("vol0")
    assert (volume["state"], volume["wait_reason"]) == ("stalled", "its host host0 is down")
    cluster.run("cluster", "start", "host0")
    wait_until(lambda: not list_check_codes(cluster))


def test_frozen_servers_stall_an_idle_volume_and_age_its_request(cluster):
    uri = create_volumes(cluster, 1)["vol0"]
    for server in ("server0", "server1"):
        cluster.run("fault", "freeze", server)
    wait_until(lambda: cluster.run_json("status")["stalled_volume_count"] == 1)
    volume = cluster.get_volume("vol0")
    assert volume["state"] == "stalled" and all(replica["unavailable"] for replica in volume["replicas"])
    assert volume["activity"]["oldest_wait_microseconds"] == 0

    with connect_nbd(uri) as handle:
        start_time = time.monotonic()
        cookie = handle.aio_pwrite(bytearray(4096), 0)
        wait_until(lambda: "GUEST_IO_DELAYED" in list_check_codes(cluster))
        ages = [cluster.run_json("status")["traffic"]["oldest_wait_microseconds"] / 1e6,
                cluster.get_volume("vol0")["activity"]["oldest_wait_microseconds"] / 1e6,
                cluster.read_metrics("host0")["sidewinder_host_oldest_request_age_seconds"]]
        assert 2 < ages[0] <= ages[1] <= ages[2] <= time.monotonic() - start_time
        for server in ("server0", "server1"):
            cluster.run("fault", "clear", server)
        while not handle.aio_command_completed(cookie):
            handle.poll(-1)
    wait_until(lambda: not list_check_codes(cluster))


def test_ordinary_attach_raises_no_check_and_a_waiting_attach_does(cluster):
    for server in ("server0", "server1"):  # A heartbeat then falls into each attach.
        cluster.run("fault", "slow", server, "--median", "30ms", "--p99", "30ms")
    time.sleep(2.5)  # The leader records no event in its first 2 s.
    create_volumes(cluster, 48)
    assert list_events(cluster, "health_check_failed") == []

    cluster.run("cluster", "kill", "server0")
    cluster.run("cluster", "kill", "host0")
    for state_file in (cluster.directory / "host0" / "run").rglob("*"):
        if state_file.is_file():
            state_file.unlink()
    cluster.run("cluster", "start", "host0")
    wait_until(lambda: {"VOLUME_STALLED", "SERVER_DOWN"} == list_check_codes(cluster))


def test_restarted_controller_reports_only_the_nodes_that_are_down(cluster):
    def list_first_messages():
        try:
            return [check["message"] for check in cluster.run_json("status")["checks"]] or ["none"]
        except CommandError:
            return None

    create_volumes(cluster, 1)
    cluster.run("cluster", "kill", "controller0", "server2")
    time.sleep(12)  # Outlasts the controller's lease.
    cluster.run("cluster", "start", "controller0")
    assert wait_until(list_first_messages, interval=0.01) == ["servers down: 1 (server2)"]
    events = wait_until(lambda: list_events(cluster, "health_check_failed"))
    assert [event["detail"] for event in events] == ["SERVER_DOWN: servers down: 1 (server2)"]


def test_rpc_port_accepts_after_descriptor_exhaustion(cluster):
    pid = cluster.list_nodes()["controller0"]["pid"]
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    with pytest.raises(subprocess.TimeoutExpired):
        cluster.run("status", timeout=1)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
    wait_for_control_plane(lambda: not list_check_codes(cluster), "the controller answers")
    assert get_health_response(cluster, "controller0") == (200, "ok\n")


def test_replicas_of_a_removed_server_are_shown_and_deleted(cluster):
    def count_stored_replicas():
        return sum(disk["report"]["replica_count"] for disk in cluster.list_servers()["server0"]["disks"])

    cluster.create_volume("old", "1G", ["server0", "server1"])
    cluster.run("cluster", "kill", "server0")
    cluster.run("volume", "delete", "old", "--yes")
    cluster.run("server", "remove", "server0")
    wait_until(lambda: not run_etcdctl(cluster, "get", "--prefix", "/sidewinder/tombstones/"))
    cluster.run("server", "allow", "server0")
    cluster.run("cluster", "up")
    cluster.create_volume("new", "1G", ["server0", "server1"])
    wait_until(lambda: list_check_codes(cluster) == {"REPLICAS_ORPHANED"})
    assert cluster.run("server", "show", "server0").stdout.split()[-1] == "old"

    assert "--allow-data-loss" in cluster.run("server", "delete-orphans", "server0", check=False).stderr
    assert count_stored_replicas() == 2
    reply = cluster.run_json("server", "delete-orphans", "server0", "--allow-data-loss")
    assert [replica["volume_name"] for replica in reply["replicas"]] == ["old"]
    wait_until(lambda: count_stored_replicas() == 1 and not list_check_codes(cluster))


def test_lists_find_the_busiest_and_the_slowest_volume(start_cluster, start_load):
    cluster = start_cluster(servers=4)
    uris = cluster.create_attached_volumes(
        3, "1G", lambda index: ["server2", "server3"] if index == 2 else ["server0", "server1"])
    for server in ("server2", "server3"):
        cluster.run("fault", "slow", server, "--median", "200ms", "--p99", "200ms")
    start_load({"vol1": uris["vol1"]}, rate=200)
    start_load({"vol2": uris["vol2"]}, rate=10)

    def has_expected_activity():
        busy, slow = (cluster.get_volume(name)["activity"] for name in ("vol1", "vol2"))
        return (180 < busy["read_iops"] + busy["write_iops"] < 220
                and busy["mean_latency_microseconds"] < 100_000 < slow["mean_latency_microseconds"])

    wait_until(has_expected_activity)
    assert list_sorted_names(cluster, "iops") == ["vol1", "vol2", "vol0"]
    assert list_sorted_names(cluster, "bandwidth", "--host", "host0", "--limit", 1) == ["vol1"]
    wait_until(lambda: list_sorted_names(cluster, "latency") == ["vol2", "vol1", "vol0"])
    replica = cluster.get_volume("vol2")["replicas"][0]
    for disk, expected_names in ((replica["disk"], ["vol2"]), (1 - replica["disk"], [])):
        assert list_sorted_names(cluster, "iops", "--server", replica["server"],
                                 "--disk", disk) == expected_names
    assert "requires a server" in cluster.run("volume", "list", "--disk", 0, check=False).stderr
    assert "does not exist" in cluster.run("volume", "list", "--server", "server0", "--disk", 9,
                                           check=False).stderr


def test_sorted_list_warns_of_hosts_that_do_not_answer(start_cluster):
    cluster = start_cluster(servers=2, hosts=2)
    create_volumes(cluster, 4)
    command = ("volume", "list", "--sort", "latency", "--limit", 1)
    assert cluster.run(*command).stderr == ""
    cluster.run("cluster", "pause", "host1")
    assert "their host did not answer: 2" in cluster.run(*command).stderr


def test_queue_time_explains_the_latency_of_an_overloaded_volume(cluster, start_load):
    volumes = create_volumes(cluster, 1)
    for server in ("server0", "server1"):
        cluster.run("fault", "limit", server, "--bandwidth", "2M")
    start_load(volumes, rate=1000)

    def is_mostly_queued():
        activity = cluster.get_volume("vol0")["activity"]
        return activity["mean_queue_microseconds"] > activity["mean_latency_microseconds"] / 2 > 100_000

    wait_until(is_mostly_queued)


def test_every_node_reports_its_version(cluster):
    version = cluster.run("--version").stdout.split()[1]
    assert cluster.run_json("status")["controller_versions"] == [version]
    for role in ("host", "server"):
        assert {node["version"] for node in cluster.run_json(role, "list")} == {version}
        assert version in cluster.run(role, "list").stdout
    for node in ("controller0", "host0", "server0"):
        samples = scrape_metrics(cluster.list_nodes()[node]["metrics_address"])
        assert any(f'version="{version}"' in series for series in samples)


@pytest.mark.skipif(not can_mount_loop_devices(), reason="needs root and loop devices")
def test_full_file_system_is_not_reported_as_a_failed_disk(start_cluster, exit_stack):
    file_system = exit_stack.enter_context(LoopFileSystem())
    cluster = start_cluster(servers=2, disks_per_server=1, disk_size="4G")
    data_directory = cluster.directory / "server0" / "data"
    cluster.run("cluster", "stop", "server0")
    file_system.adopt_path(data_directory)
    cluster.run("cluster", "up")
    uri = create_volumes(cluster, 1)["vol0"]
    assert subprocess.run(["fallocate", "--length", "8G", data_directory / "filler"]).returncode != 0
    with connect_nbd(uri) as handle:
        for index in range(32):
            handle.pwrite(b"x" * (1 << 20), index << 20)
    codes = wait_until(lambda: list_check_codes(cluster) & {"BACKING_STORE_FULL", "DISK_FAILED"})
    assert codes == {"BACKING_STORE_FULL"}
    (data_directory / "filler").unlink()
    wait_until(lambda: not list_check_codes(cluster))


def wait_for_status_with_nodes_down(cluster, max_confident_seconds):
    """Until both paused servers count as down, every status after `max_confident_seconds` must say so."""
    start_time = time.monotonic()

    def are_servers_down():
        age = time.monotonic() - start_time
        status = cluster.run_json("status")
        if status["down_server_count"] < 2 and status["refreshed"] and age >= max_confident_seconds:
            assert "NODES_UNCONFIRMED" in {check["code"] for check in status["checks"]}, age
        return status["down_server_count"] == 2

    wait_until(are_servers_down)
    wait_until(lambda: "NODES_UNCONFIRMED" not in list_check_codes(cluster))


def test_nodes_of_a_killed_controller_are_unconfirmed(start_cluster):
    cluster = start_cluster(servers=2, controllers=2)
    cluster.run("cluster", "stop", "controller1")
    wait_until(lambda: not list_check_codes(cluster))
    cluster.run("cluster", "start", "controller1")
    wait_until(lambda: not list_check_codes(cluster))
    cluster.run("cluster", "kill", "controller0")
    cluster.run("cluster", "pause", "server0", "server1")
    wait_for_status_with_nodes_down(cluster, max_confident_seconds=4.5)


def test_nodes_of_a_resumed_controller_are_unconfirmed(start_cluster):
    cluster = start_cluster(servers=2)
    cluster.run("cluster", "pause", "server0", "server1")
    time.sleep(0.3)  # The last heartbeats arrive before the controller's pause.
    cluster.run("cluster", "pause", "controller0")
    time.sleep(4)
    cluster.run("cluster", "resume", "controller0")
    wait_for_status_with_nodes_down(cluster, max_confident_seconds=0)


def test_follower_prints_the_events_after_a_restore(start_cluster, exit_stack, tmp_path):
    cluster = start_cluster(servers=2, disks_per_server=1)
    cluster.create_volume("vol0", "64M")
    save_snapshot(cluster)
    output_path = tmp_path / "events.txt"
    command = [SIDEWINDER_EXECUTABLE, "events", "--follow", "--cluster", cluster.directory]
    follower = exit_stack.enter_context(
        subprocess.Popen(command, stdout=exit_stack.enter_context(output_path.open("w"))))
    exit_stack.callback(follower.kill)
    for iops_limit in range(1000, 1040):
        cluster.run("volume", "limit", "vol0", "--iops", iops_limit)
    wait_until(lambda: "iops_limit=1039" in output_path.read_text(), "the follower has caught up")
    restore_etcd(cluster)
    wait_for_promise(lambda: "etcd_restored" in output_path.read_text(), "the restore is printed", 20)
    check_promise(output_path.read_text().count("volume_created") == 1, "an old event is printed again")


def test_expiry_metric_includes_the_ca(start_cluster, tmp_path):
    def count_remaining_days():
        metrics = scrape_metrics(cluster.list_nodes()["host0"]["metrics_address"])
        return (metrics["sidewinder_certificate_expiry_time_seconds"] - time.time()) / 86400

    cluster = start_cluster(servers=2, disks_per_server=1)
    subprocess.run(["openssl", "x509", "-in", "ca.crt", "-signkey", "ca.key", "-days", "2",
                    "-out", tmp_path / "ca.crt"], cwd=cluster.directory / "ca", check=True)
    (cluster.directory / "host0/ca.crt").write_bytes((tmp_path / "ca.crt").read_bytes())
    wait_for_promise(lambda: 1 < count_remaining_days() <= 2, "the metric shows the expiry of the CA", 15)


@pytest.mark.parametrize("fault", [("cluster", "kill"), ("fault", "freeze")])
def test_idle_volumes_of_an_unavailable_server_are_degraded(start_cluster, fault):
    cluster = start_cluster(servers=2, disks_per_server=1, disk_size="256M")
    cluster.create_attached_volumes(2, "16M")
    cluster.run("volume", "detach", "vol1")
    cluster.run(*fault, "server0")
    wait_until(lambda: list_check_codes(cluster) & {"SERVER_DOWN", "SERVER_STALLED"}, "the fault is reported")
    status = cluster.run_json("status")
    check_promise((status["healthy_volume_count"], status["degraded_volume_count"]) == (0, 2), str(status))
    check_promise("VOLUME_DEGRADED" in list_check_codes(cluster), "no check names the volumes")
    check_promise(len(cluster.run_json("volume", "list", "--unhealthy")) == 2, "the list omits them")


def test_volume_with_an_unreadable_sector_is_not_healthy(start_cluster):
    cluster = start_cluster(servers=3, disks_per_server=1, disk_size="64M")
    cluster.create_volume("vol0", "32M", ["server0", "server1"])
    marker = b"a sector that is damaged twice..".ljust(512, b"m")
    with connect_nbd(cluster.attach_volume("vol0")) as client:
        client.pwrite(marker, 0)
        for index in range(512):  # Several times the journal's size.
            client.pwrite(b"f" * 65536, (1 + index % 256) * 65536)
    for server in ("server0", "server1"):
        offset = (cluster.directory / server / "data/disk0.img").read_bytes().rindex(marker)
        cluster.run("fault", "flip", server, "--offset", offset)
    assert "no replica can read" in cluster.run("volume", "scrub", "vol0", check=False).stderr
    check_promise(cluster.run_json("volume", "list", "--unhealthy"), "the volume shows as healthy")
    cluster.run("volume", "move", "vol0", "--from", "server0", "--wait", "--timeout", "60s")
    cluster.run("status", "--wait", "--timeout", "60s")


def test_takeover_that_waits_fails_and_flags_the_replicas(start_cluster):
    cluster = start_cluster(servers=2, hosts=2, disks_per_server=1, disk_size="256M", enable_partitions=True)
    with connect_nbd(cluster.create_attached_volumes(1, "16M")["vol0"]) as client:
        cluster.run("cluster", "partition", "host0", "controller0,server1")
        client.pwrite(b"n" * 4096, 0)
    cluster.run("cluster", "kill", "host0", "server0")
    result = cluster.run("volume", "attach", "vol0", "--host", "host1", "--takeover", check=False)
    check_promise(result.returncode == 1 and "not fenced" in result.stderr, f"status {result.returncode}")
    check_promise("unconfirmed" in cluster.run("volume", "show", "vol0").stdout, "server1 shows as in sync")
    cluster.run("cluster", "start", "server0")
    wait_for_promise(lambda: cluster.get_volume("vol0")["state"] == "healthy", "the takeover completes")
