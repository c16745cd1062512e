"""A host daemon that restarts with a current, an old or an empty run directory."""

import shutil

import nbd
import pytest

from case_helpers import check_promise, get_released_executable
from harness import MAX_GUEST_WAIT_MS, connect_nbd, wait_until
from harness.guest_writer import GuestWriter
from scripted_clients import NEW_DATA, RawNbdClient, attach_volume, measure_wait, restart_node

CONTROL_PLANE = ("controller0", "etcd0")


def replace_run_directory(cluster, source=None):
    """Leaves host0 with an empty data directory and with the state files of `source`, if any."""
    for name in ("data", "run"):
        for path in (cluster.directory / "host0" / name).iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
    for path in source.glob("*.state") if source else []:
        shutil.copy(path, cluster.directory / "host0/run")


def save_run_directory(cluster, destination):
    cluster.run("cluster", "pause", "host0")
    (path,) = (cluster.directory / "host0/run").glob("*.state")
    shutil.copy(path, destination)
    cluster.run("cluster", "resume", "host0")


def wait_until_listening(uri):
    def can_connect():
        try:
            with connect_nbd(uri):
                return True
        except nbd.Error:
            return False

    wait_until(can_connect, "the host listens")


def write_sector(uri, value):
    wait_until_listening(uri)
    with connect_nbd(uri) as client:
        client.pwrite(value * 512, 0)


def try_read_sector(uri, timeout_ms=2000):
    """Returns None if the connection fails or no reply arrives."""
    try:
        with connect_nbd(uri) as client:
            data = bytearray(512)
            cookie = client.aio_pread(data, 0)
            while not client.aio_command_completed(cookie):
                if not client.poll(timeout_ms):
                    return None
            return data
    except nbd.Error:
        return None


@pytest.mark.parametrize("frontend", ["nbd", "vhost-user"])
def test_guest_survives_restart_without_control_plane(start_cluster, start_guest, frontend):
    cluster = start_cluster(servers=2)
    cluster.create_volume("vol0")
    attachment = cluster.run_json("volume", "attach", "vol0", "--host", "host0", "--frontend", frontend)
    writer = GuestWriter(start_guest(attachment["qemu_arguments"]))
    cluster.run("cluster", "kill", *CONTROL_PLANE)
    for action in ("kill", "stop"):
        writer.wait_for_writes(10)
        cluster.run("cluster", action, "host0")
        cluster.run("cluster", "start", "host0")
    writer.wait_for_writes(10)
    assert writer.stop_and_verify() <= MAX_GUEST_WAIT_MS


def test_degraded_volumes_restart_without_control_plane(start_cluster, start_load):
    cluster = start_cluster(servers=2)
    load = start_load(cluster.create_attached_volumes(15), rate=300)
    load.wait_for_writes(100)
    cluster.run("cluster", "kill", "server0", *CONTROL_PLANE)
    wait_until(lambda: cluster.sum_metrics("host")["sidewinder_host_ejections_total"] == 15, "all eject")
    cluster.run("cluster", "kill", "host0")
    cluster.run("cluster", "start", "host0")
    load.wait_for_writes(300)

    cluster.run("cluster", "start", "server0", *CONTROL_PLANE)
    wait_until(lambda: cluster.run("volume", "list", check=False).returncode == 0, "the controller answers")
    cluster.wait_until_healthy()
    assert len(cluster.list_ejections()) == 15  # The killed daemon had reported none of them.
    cluster.run("cluster", "kill", "server1")
    load.read_back()
    load.stop().check()


def test_empty_directories_are_attached_again(cluster, start_load):
    load = start_load(cluster.create_attached_volumes(4), rate=300)
    load.wait_for_writes(100)
    cluster.run("cluster", "kill", "host0")
    replace_run_directory(cluster)
    cluster.run("cluster", "start", "host0")
    load.wait_for_writes(300)
    load.read_back()
    load.stop().check(max_latency_ms=None)  # Guests do not outlive their machine's run directory.


@pytest.mark.parametrize("later_change", ["ejection", "restart", "attach"])
def test_old_state_file_never_serves_stale_replica(start_cluster, tmp_path, later_change):
    cluster = start_cluster(servers=2)
    uri = cluster.create_attached_volumes(1)["vol0"]
    write_sector(uri, b"o")
    save_run_directory(cluster, tmp_path)
    if later_change == "restart":
        cluster.run("cluster", "kill", "host0")
        cluster.run("cluster", "start", "host0")
    elif later_change == "attach":
        cluster.run("volume", "detach", "vol0")
        cluster.attach_volume("vol0")
    write_sector(uri, b"o")
    cluster.run("cluster", "kill", "server0")
    write_sector(uri, b"n")

    cluster.run("cluster", "kill", "host0", "server1", "controller0")
    replace_run_directory(cluster, tmp_path)
    cluster.run("cluster", "start", "server0", "host0")
    assert try_read_sector(uri, timeout_ms=5000) is None
    cluster.run("cluster", "start", "controller0")
    wait_until_listening(uri)
    assert try_read_sector(uri) is None
    cluster.run("cluster", "start", "server1")
    assert wait_until(lambda: try_read_sector(uri), "the volume serves") == b"n" * 512


def test_old_state_file_does_not_displace_new_owner(start_cluster, tmp_path):
    cluster = start_cluster(servers=2, hosts=2)
    old_uri = cluster.create_attached_volumes(1)["vol0"]
    save_run_directory(cluster, tmp_path)
    cluster.run("volume", "detach", "vol0")
    uri = cluster.attach_volume("vol0", "host1")
    cluster.run("cluster", "kill", "host0", *CONTROL_PLANE)
    replace_run_directory(cluster, tmp_path)
    cluster.run("cluster", "start", "host0")

    def is_state_file_deleted():
        assert try_read_sector(old_uri) is None
        return not list((cluster.directory / "host0/run").glob("*.state"))

    wait_until(is_state_file_deleted, "host0 is fenced")
    write_sector(uri, b"n")


@pytest.mark.parametrize("fencing", ["all", "quorum"])
def test_ejection_waits_for_control_plane_only_in_quorum_mode(start_cluster, fencing):
    cluster = start_cluster(servers=2, set=[f"controller.default_fencing={fencing}"])
    with connect_nbd(cluster.create_attached_volumes(1)["vol0"]) as client:
        cluster.run("cluster", "pause", "controller0")
        cluster.run("cluster", "kill", "server0")
        cookie = client.aio_pwrite(b"n" * 512, 0)
        client.poll(MAX_GUEST_WAIT_MS)
        assert client.aio_in_flight() == (fencing == "quorum")

        cluster.run("cluster", "resume", "controller0")
        while not client.aio_command_completed(cookie):
            assert client.poll(60_000)
        assert client.pread(512, 0) == b"n" * 512


def test_quorum_volume_attaches_after_loss_of_host_and_server(start_cluster):
    cluster = start_cluster(servers=2, hosts=2, set=["controller.default_fencing=quorum"])
    uri = cluster.create_attached_volumes(1)["vol0"]
    cluster.run("cluster", "kill", "server0")
    write_sector(uri, b"n")
    cluster.run("cluster", "kill", "host0")
    uri = cluster.attach_volume("vol0", "host1", takeover=True)
    assert try_read_sector(uri, timeout_ms=60_000) == b"n" * 512


def start_cluster_with_volume(start_cluster):
    cluster = start_cluster(servers=2, hosts=2, disks_per_server=1, disk_size="256M")
    cluster.create_attached_volumes(1, "16M")
    return cluster


def test_restarted_host_offers_the_size_that_commands_have_confirmed(start_cluster):
    cluster = start_cluster_with_volume(start_cluster)
    uri = cluster.get_volume("vol0")["nbd_uri"]
    cluster.run("cluster", "kill", "host0")
    result = cluster.run("volume", "resize", "vol0", "--size", "32M", check=False)
    size_bytes = cluster.get_volume("vol0")["size_bytes"]
    cluster.run("cluster", "stop", "controller0")
    cluster.run("cluster", "start", "host0")
    with connect_nbd(uri) as client:
        assert client.get_size() == size_bytes
    assert result.returncode == 1 and "host host0 does not answer" in result.stderr

    cluster.run("cluster", "kill", "host0")
    cluster.run("cluster", "start", "controller0")
    cluster.run("volume", "detach", "vol0", "--force")
    cluster.run("volume", "resize", "vol0", "--size", "32M")


def test_takeover_fails_only_while_another_host_may_write(start_cluster):
    cluster = start_cluster_with_volume(start_cluster)

    def take_over(host):
        result = cluster.run("volume", "attach", "vol0", "--host", host, "--takeover", check=False)
        assert "its I/O waits" in result.stderr
        return result.returncode, "not fenced" in result.stderr

    cluster.run("cluster", "kill", "host0", "server1")
    shutil.rmtree(cluster.directory / "host0/run")
    cluster.run("cluster", "start", "host0")
    assert take_over("host0") == (0, False)
    cluster.run("cluster", "kill", "host0")
    assert take_over("host1") == (1, True)
    assert take_over("host1") == (1, True)  # It is now the owner, but has not fenced host0.
    cluster.run("cluster", "start", "server1")
    cluster.wait_until_healthy()


def test_downgraded_host_serves_its_volume(start_cluster):
    executable = get_released_executable("bb4060c")
    cluster = start_cluster(servers=2)
    cluster.create_volume("vol0", "64M")
    attachment = attach_volume(cluster, "host0")
    with RawNbdClient(attachment) as client:
        client.write_data(0, NEW_DATA)
    cluster.executable, current_executable = executable, cluster.executable
    restart_node(cluster, "host0")
    cluster.executable = current_executable

    def check_data():
        with RawNbdClient(attachment, timeout=20) as client:
            assert client.read_data() == NEW_DATA

    check_promise(measure_wait(check_data) < 20, "a read on the downgraded host hangs")
