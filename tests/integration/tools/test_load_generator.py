"""The load generator accepts a correct server and reports each planted fault. NBD tests use qemu-nbd."""

import json
import os
import signal
import subprocess
import time

import pytest

from harness import LOAD_EXECUTABLE, connect_nbd, read_back, wait_until
from harness.reference_scenario import get_vhost_user_sockets
from scripted_clients import stop_host_and_proxies

IMAGE_SIZE = 2 << 20


class NbdServer:
    def __init__(self, directory):
        self.image = directory / "image"
        self.image.write_bytes(bytes(IMAGE_SIZE))
        self.socket = directory / "socket"
        self.volumes = {"vol0": f"nbd+unix:///?socket={self.socket}"}
        self.process = None

    def start(self, block_device=None):
        self.stop()
        block_device = block_device or {"driver": "file", "filename": str(self.image)}
        pid_file = self.image.with_name("pid")  # Written once the socket listens.
        pid_file.unlink(missing_ok=True)
        # The page cache tears a sector that is read on one CPU while it is written on another.
        self.process = subprocess.Popen([
            "taskset", "--cpu-list", str(min(os.sched_getaffinity(0))),
            "qemu-nbd", "--persistent", "--discard=unmap", "--cache=unsafe", f"--socket={self.socket}",
            "--shared=4", f"--pid-file={pid_file}",
            "json:" + json.dumps({"driver": "raw", "file": block_device})])
        wait_until(pid_file.exists, "qemu-nbd listens")

    def stop(self):
        if self.process:
            self.process.kill()
            self.process.wait()


@pytest.fixture
def server(tmp_path_factory, exit_stack):
    nbd_server = NbdServer(tmp_path_factory.mktemp("nbd"))
    exit_stack.callback(nbd_server.stop)
    nbd_server.start()
    return nbd_server


@pytest.mark.parametrize("closed_loop, connections", [(False, 1), (True, 4)])
def test_resends_after_server_restart(server, start_load, closed_loop, connections):
    load = start_load(server.volumes, closed_loop=closed_loop, connections=connections)
    load.wait_for_writes(500)
    server.start()
    load.wait_for_writes(500)
    load.read_back()
    report = load.stop()
    report.check(max_latency_ms=None)
    assert report.document["reconnect_count"] == 1
    assert report.document["read_back_bytes"] > 0


def test_prefill_writes_whole_working_set(server, start_load):
    load = start_load(server.volumes, rate=0, prefill=True)
    assert bytes(512) not in server.image.read_bytes()
    load.read_back()
    report = load.stop()
    report.check()
    assert report.document["read_back_bytes"] == IMAGE_SIZE


def test_latency_counts_from_due_time(server, start_load):
    load = start_load(server.volumes, rate=1000, queue_depth=1)
    server.process.send_signal(signal.SIGSTOP)
    load.start_phase("paused")
    time.sleep(1)
    load.start_phase("resumed")
    server.process.send_signal(signal.SIGCONT)
    report = load.stop()
    assert report.get_latency("all", "paused")["count"] > 800
    assert report.get_latency("all", "paused")["p50_ms"] > 400
    with pytest.raises(AssertionError, match="exceeds max_latency_ms"):
        report.check(max_latency_ms=500)


def test_detects_dropped_writes(server, start_load):
    server.start({"driver": "null-co", "read-zeroes": True})
    load = start_load(server.volumes, closed_loop=True)
    load.wait_for_writes(1000)
    with pytest.raises(AssertionError, match="holds zeroes, expected write"):
        load.stop().check()


def test_detects_errors(server, start_load):
    server.start({"driver": "blkdebug", "inject-error": [{"event": "write_aio", "once": True}],
                  "image": {"driver": "file", "filename": str(server.image)}})
    load = start_load(server.volumes)
    load.wait_for_writes(100)
    with pytest.raises(AssertionError, match="error_count=1\n"):
        load.stop().check()


@pytest.mark.parametrize("damage, expected_message", [
    (lambda old, new: old[:512] + new[512:], r"offset 0 holds write \d+, expected write"),
    (lambda old, new: new[:256] + old[256:512] + new[512:], "offset 0 holds corrupt data"),
    (lambda old, new: new[512:1024] + new[512:], r"offset 0 holds corrupt data .*offset=512"),
], ids=["rolled_back", "torn", "misdirected"])
def test_later_run_detects_one_damaged_sector(server, start_load, tmp_path, damage, expected_message):
    images = []
    for _ in range(2):
        load = start_load(server.volumes, rate=20, request_size=IMAGE_SIZE, zero_fraction=0,
                          state_file=tmp_path / "state")
        load.wait_for_writes(1)
        load.stop().check(max_latency_ms=None)
        images.append(server.image.read_bytes())
    read_back(server.volumes, tmp_path / "state")
    server.image.write_bytes(damage(*images))
    with pytest.raises(AssertionError, match=expected_message):
        read_back(server.volumes, tmp_path / "state")


@pytest.mark.parametrize("option, expected_message", [
    ("--rate=-1", "rate=-1"), ("--request-size=100", "request_size=100"), ("--duration=5", "--duration"),
    ("--idle-volumes=1", "idle_volume_count=1"), ("vol1", "NAME=NBD_URI"),
    ("--interface=scsi", "--interface"), ("--interface=vhost-user", "cannot use volume vol0"),
])
def test_invalid_option_writes_nothing(server, option, expected_message):
    result = subprocess.run([LOAD_EXECUTABLE, option, "vol0=" + server.volumes["vol0"]],
                            capture_output=True, text=True)
    assert result.returncode != 0 and expected_message in result.stderr
    assert server.image.read_bytes() == bytes(IMAGE_SIZE)


def test_vhost_user_load_resends_after_host_restart(cluster, start_load, tmp_path):
    volumes = cluster.create_attached_volumes(2, "1G")
    load = start_load(get_vhost_user_sockets(cluster, volumes), interface="vhost-user", closed_loop=True,
                      zero_fraction=0.1, state_file=tmp_path / "state")
    load.wait_for_writes(1000)
    stop_host_and_proxies(cluster, action="kill")
    cluster.run("cluster", "start", "host0")
    load.wait_for_writes(1000)
    load.read_back()
    report = load.stop()
    report.check(max_latency_ms=None)
    assert report.document["reconnect_count"] == 2
    read_back(volumes, tmp_path / "state")  # Through NBD, which shows that the offsets were right.


@pytest.mark.parametrize("queue_depth", [1024, 8192], ids=["one_full_queue", "several_queues"])
def test_vhost_user_latency_counts_from_due_time(cluster, start_load, queue_depth):
    sockets = get_vhost_user_sockets(cluster, cluster.create_attached_volumes(1, "1G"))
    load = start_load(sockets, interface="vhost-user", rate=3000, request_size="4K", queue_depth=queue_depth)
    cluster.run("cluster", "pause", "host0")
    load.start_phase("paused")
    wait_until(lambda: load.get_status()["outstanding_count"] > 4000, "4000 requests are outstanding")
    load.set_rate(0)
    time.sleep(0.5)
    cluster.run("cluster", "resume", "host0")
    report = load.stop()
    report.check(max_latency_ms=None)
    assert report.get_latency("all", "paused")["p50_ms"] > 1000


def test_vhost_user_load_detects_rolled_back_sector(cluster, start_load):
    volumes = cluster.create_attached_volumes(1, "1G")
    load = start_load(get_vhost_user_sockets(cluster, volumes), interface="vhost-user", rate=20,
                      request_size=IMAGE_SIZE, working_set=IMAGE_SIZE, zero_fraction=0, prefill=True)
    with connect_nbd(volumes["vol0"]) as client:
        old_sector = client.pread(512, 1536)
        wait_until(lambda: client.pread(512, 1536) != old_sector, "the sector is overwritten")
        load.wait_for_writes(3)
        load.drain_requests()
        load.read_back()
        assert load.get_status()["wrong_read_count"] == 0
        client.pwrite(old_sector, 1536)
    load.read_back()
    with pytest.raises(AssertionError, match=r"wrong_read_count=1\n.*offset 1536 holds write \d+"):
        load.stop().check(max_latency_ms=None)
