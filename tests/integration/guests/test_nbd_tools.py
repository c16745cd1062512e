"""Unmodified NBD clients, and clients that misbehave."""

import json
import random
import re
import socket
import stat
import struct
import subprocess
from pathlib import Path

import nbd
import pytest

from harness import connect_nbd, wait_until
from harness.cpu_usage import read_peak_resident_bytes

MIB = 1 << 20
VOLUME_SIZE = 1024 * MIB


@pytest.fixture
def uri(cluster):
    return cluster.create_attached_volumes(1, size=str(VOLUME_SIZE))["vol0"]


def run_tool(*arguments):
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, text=True, timeout=120).stdout


def get_socket_paths(cluster, name):
    attachment = cluster.get_volume(name)["attachment"]
    return [Path(attachment[key]) for key in ("nbd_socket_path", "vhost_user_socket_path")]


def test_nbdinfo_reports_features_and_allocation(uri):
    description = json.loads(run_tool("nbdinfo", "--list", "--json", uri))
    assert description["protocol"] == "newstyle-fixed" and description["structured"]
    (export,) = description["exports"]
    assert (export["export-name"], export["export-size"]) == ("vol0", VOLUME_SIZE)
    assert [export[f"block_size_{name}"] for name in ("minimum", "maximum")] == [512, 32 * MIB]
    assert all(export[f"can_{name}"] for name in ("flush", "fua", "trim", "zero", "multi_conn"))

    run_tool("qemu-io", "-f", "raw", "-c", "write 512M 4k", uri)
    extents = json.loads(run_tool("nbdinfo", "--map", "--json", uri))
    assert [extent["description"] for extent in extents] == ["hole,zero", "data", "hole,zero"]
    assert extents[1]["offset"] == 512 * MIB


def test_qemu_io_reads_back_writes_zeroes_and_discards(uri):
    commands = ["read -P 0 0 1M", "write -P 1 0 40M", "write -f -P 2 1000 100", "write -z 1M 512",
                "discard 2M 4M", "flush", "read -P 1 0 1000", "read -P 2 1000 100", "read -P 0 1M 512",
                "read -P 0 2M 4M", "read -P 1 6M 34M"]
    output = run_tool("qemu-io", "-f", "raw", "-d", "unmap", *(f"--cmd={text}" for text in commands), uri)
    assert "failed" not in output and output.count("read ") == 6


@pytest.mark.parametrize("copy_command", [["nbdcopy"], ["qemu-img", "convert", "-n", "-fraw", "-Oraw"]])
def test_sparse_image_import(uri, tmp_path, copy_command):
    image_path = tmp_path / "image"
    generator = random.Random(1)
    with open(image_path, "wb") as image:
        image.truncate(VOLUME_SIZE)
        for _ in range(8):
            image.seek(generator.randrange(VOLUME_SIZE - 4 * MIB))
            image.write(generator.randbytes(generator.randrange(4 * MIB)))
    run_tool("qemu-io", "-f", "raw", "-c", "write 0 1M", uri)
    run_tool(*copy_command, image_path, uri)
    assert "identical" in run_tool("qemu-img", "compare", "-fraw", "-Fraw", image_path, uri)


def test_fio_verifies_over_several_connections(uri):
    output = run_tool("fio", "--name=verify", "--ioengine=nbd", f"--uri={uri}", "--rw=randwrite",
                      "--bsrange=512-64k", "--iodepth=16", "--numjobs=4", "--size=8M", "--verify=crc32c",
                      "--offset_increment=8M", "--verify_state_save=0", "--output-format=json")
    jobs = json.loads(output[output.index("{"):])["jobs"]
    assert [(job["error"], job["read"]["io_bytes"]) for job in jobs] == [(0, 8 * MIB)] * 4


def test_sockets_are_private_stable_and_removed_by_detach(cluster, uri):
    paths = get_socket_paths(cluster, "vol0")
    assert [stat.S_IMODE(path.stat().st_mode) for path in paths] == [0o600, 0o600]
    with connect_nbd(uri) as client:
        cluster.run("volume", "detach", "vol0")
        with pytest.raises(nbd.Error):
            client.pread(512, 0)
    assert not any(path.exists() for path in paths)
    assert cluster.attach_volume("vol0") == uri


def test_queued_writes_of_dropped_connection_never_follow_later_write(cluster, uri):
    # No write completes, so the host stops parsing after 8,192 requests and cannot notice the disconnection.
    servers = cluster.get_node_names("server")
    cluster.run("cluster", "pause", *servers)
    old_client = nbd.NBD()
    old_client.connect_uri(uri)
    write_request = struct.pack(">IHHQQI", 0x25609513, 0, 1, 0, 0, 512) + b"o" * 512
    with socket.fromfd(old_client.aio_get_fd(), socket.AF_UNIX, socket.SOCK_STREAM) as connection:
        connection.settimeout(60)
        connection.sendall(write_request * 8192)
        connection.sendall(write_request * 2)
    del old_client

    with connect_nbd(uri) as client:
        cookie = client.aio_pwrite(b"n" * 512, 0)
        cluster.run("cluster", "resume", *servers)
        while not client.aio_command_completed(cookie):
            client.poll(-1)
        client.pwrite(b"x" * 512, 512)
        assert client.pread(512, 0) == b"n" * 512


@pytest.mark.parametrize("iops_limit", [0, 3000])
def test_writes_before_disconnect_request_land_after_hangup(cluster, uri, iops_limit):
    write_count = 8200  # The host stops parsing after 8,192 requests.
    cluster.run("volume", "limit", "vol0", "--iops", iops_limit)
    servers = cluster.get_node_names("server")
    cluster.run("cluster", "pause", *servers)
    client = nbd.NBD()
    client.connect_uri(uri)
    with socket.fromfd(client.aio_get_fd(), socket.AF_UNIX, socket.SOCK_STREAM) as connection:
        connection.settimeout(60)
        for index in range(write_count):
            connection.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 1, 0, 512 * index, 512) + b"w" * 512)
        connection.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 2, 0, 0, 0))
    del client
    cluster.run("cluster", "resume", *servers)
    wait_until(lambda: not cluster.get_volume("vol0")["attachment"]["has_client"], "the session ends")
    with connect_nbd(uri) as client:
        assert client.pread(512 * write_count, 0).count(b"w") / 512 == write_count


def test_misbehaving_clients_hold_bounded_memory(start_cluster, start_load, exit_stack):
    cluster = start_cluster(set=["host.data_threads=1"])
    volumes = cluster.create_attached_volumes(2)
    load = start_load({"vol1": volumes["vol1"]}, rate=200)
    clients = [exit_stack.enter_context(connect_nbd(volumes["vol0"])) for _ in range(16)]

    socket_path = str(get_socket_paths(cluster, "vol0")[0])
    greetings = []
    for _ in range(100):
        connection = exit_stack.enter_context(socket.socket(socket.AF_UNIX))
        connection.connect(socket_path)
        greetings.append(connection.recv(8))
    assert greetings == [b"NBDMAGIC"] * 48 + [b""] * 52

    host_pid = cluster.list_nodes()["host0"]["pid"]
    initial_peak_bytes = read_peak_resident_bytes(host_pid)
    buffer = nbd.Buffer(32 * MIB)
    for client in clients:
        client.set_pread_initialize(False)
        for _ in range(8):
            client.aio_pread(buffer, 0)  # The 4 GiB of replies are never read.

    def get_transferred_bytes():
        return cluster.sum_metrics("host")["sidewinder_host_request_bytes_total"]

    wait_until(lambda: get_transferred_bytes() >= 128 * MIB, "the first reads complete")
    load.wait_for_writes(200)
    load.stop().check()
    assert read_peak_resident_bytes(host_pid) - initial_peak_bytes < 256 * MIB
    transferred_bytes = get_transferred_bytes()
    cluster.run("cluster", "stop", "host0")  # Flushes the log.
    log = (cluster.directory / "host0/host.log").read_text()
    released_bytes = sum(map(int, re.findall(r"closing a stalled NBD connection.*buffered_bytes=(\d+)", log)))
    assert transferred_bytes - released_bytes < 256 * MIB
