"""One client of a host does not block another, and gets the requests served that its library sends."""

import json
import os
import socket
import struct
import subprocess
import time

import pytest

from case_helpers import MIB, check_promise
from harness import wait_until
from harness.debian_programs import unpack_qemu
from scripted_clients import (BLOCK_SIZE, MAX_WAIT, NEW_DATA, RawNbdClient, ScriptedGuest, attach_volume,
                              measure_wait, start_wrapped_host)

GET_FEATURES, SET_FEATURES, SET_MEM_TABLE, SET_VRING_NUM, SET_VRING_ADDR = 1, 2, 5, 8, 9
SET_VRING_KICK, SET_VRING_CALL = 12, 13


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=2, hosts=1, set="host.data_threads=1")


@pytest.fixture
def attachment(cluster):
    cluster.create_volume("vol0", "8G")
    return attach_volume(cluster, "host0")


@pytest.mark.isolated
def test_blocking_eventfd_delays_no_other_volume(cluster, attachment, exit_stack):
    cluster.create_volume("other", "1G")
    other_client = exit_stack.enter_context(RawNbdClient(attach_volume(cluster, "host0", name="other"), 5))
    frontend = exit_stack.enter_context(socket.socket(socket.AF_UNIX))
    frontend.settimeout(10)
    frontend.connect(attachment["vhost_user_socket_path"])

    def send_message(message_type, payload=b"", descriptors=()):
        socket.send_fds(frontend, [struct.pack("<III", message_type, 1, len(payload)) + payload], descriptors)

    memory, call_event, kick_event = os.memfd_create("guest"), os.eventfd(0), os.eventfd(0)
    for descriptor in (memory, call_event, kick_event):
        exit_stack.callback(os.close, descriptor)
    os.ftruncate(memory, MIB)
    send_message(SET_FEATURES, struct.pack("<Q", 1 << 32))
    send_message(SET_MEM_TABLE, struct.pack("<IIQQQQ", 1, 0, 0, MIB, MIB, 0), [memory])
    send_message(SET_VRING_NUM, struct.pack("<II", 0, 128))
    send_message(SET_VRING_ADDR, struct.pack("<IIQQQQ", 0, 0, MIB, MIB + 0x2000, MIB + 0x1000, 0))
    send_message(SET_VRING_CALL, struct.pack("<Q", 0), [call_event])
    send_message(GET_FEATURES)
    assert len(frontend.recv(20)) == 20  # The host has now set O_NONBLOCK.
    os.set_blocking(call_event, True)
    os.eventfd_write(call_event, 2**64 - 2)
    exit_stack.callback(os.eventfd_read, call_event)
    send_message(SET_VRING_KICK, struct.pack("<Q", 0), [kick_event])
    time.sleep(0.5)
    wait = measure_wait(lambda: other_client.write_data(0, NEW_DATA))
    check_promise(wait <= MAX_WAIT, f"the other volume's write waited {wait:.2f} s")


@pytest.mark.isolated
@pytest.mark.parametrize("read_size, read_count", [(MIB, 64), (32 * MIB, 3)])
def test_client_that_stops_reading_does_not_block_the_guest(attachment, exit_stack, read_size, read_count):
    guest = ScriptedGuest(exit_stack, attachment, "nbd")
    for _ in range(2):
        backup = exit_stack.enter_context(RawNbdClient(attachment))
        for index in range(read_count):
            backup.send_request(backup.READ, index * read_size, read_size)
    time.sleep(1)
    guest.submit_request(1, guest.READ, 512 * MIB, 8 * MIB)
    time.sleep(0.2)
    wait = measure_wait(lambda: guest.read_data(timeout=5))
    check_promise(wait <= MAX_WAIT, f"the guest's read waited {wait:.2f} s")


@pytest.mark.isolated
def test_large_request_is_admitted_among_busy_connections(cluster, attachment, exit_stack):
    client = exit_stack.enter_context(RawNbdClient(attachment, 60))
    for offset in range(0, 256 * MIB, 32 * MIB):
        client.write_data(offset, b"d" * 32 * MIB)
    load = exit_stack.enter_context(subprocess.Popen([
        "fio", "--name=load", "--ioengine=nbd", f"--uri={attachment['nbd_uri']}", "--rw=read", "--bs=1M",
        "--size=256M", "--thread", "--numjobs=4", "--iodepth=64", "--time_based", "--runtime=12",
        "--group_reporting", "--output-format=json"], stdout=subprocess.PIPE, cwd=cluster.directory))
    exit_stack.callback(load.kill)
    time.sleep(2)
    wait = measure_wait(lambda: client.read_data(0, 32 * MIB))
    output = load.communicate(timeout=60)[0]
    load_wait = json.loads(output[output.index(b"{"):])["jobs"][0]["read"]["lat_ns"]["max"] / 1e9
    check_promise(wait <= max(MAX_WAIT, 2 * load_wait), f"it waited {wait:.2f} s, and fio {load_wait:.2f} s")


def test_closed_connections_with_throttled_reads_free_their_slots(cluster, attachment):
    cluster.run("volume", "limit", "vol0", "--bandwidth", "1M")
    with RawNbdClient(attachment) as guest:
        guest.read_data(0, 32 * MIB)
        for _ in range(70):
            with RawNbdClient(attachment) as client:
                client.send_request(client.READ, 0, BLOCK_SIZE)
                client.send_request(client.FLUSH)
                assert client.receive_reply() == b""


@pytest.mark.parametrize("command", ["discard", "write -z -u"])
def test_libblkio_zeroes_more_than_the_advertised_length(attachment, command):
    options = f"driver=virtio-blk-vhost-user,path={attachment['vhost_user_socket_path']},cache.direct=on"
    result = subprocess.run([*unpack_qemu("trixie", "qemu-io"), "--image-opts", options + ",discard=unmap",
                             "-c", f"{command} 0 1536M"], capture_output=True, text=True, timeout=60)
    check_promise(result.returncode == 0, result.stdout + result.stderr)


def test_client_whose_command_line_blocks_delays_no_other_client(cluster, attachment, exit_stack):
    """A FIFO stands for the command line of a process that holds the lock of its memory map."""
    fifo_path = cluster.directory / "command_line"
    os.mkfifo(fifo_path)
    script = f'mount --bind {fifo_path} /proc/{os.getpid()}/cmdline && exec "$@"'
    prefix = ["unshare", "--mount", "sh", "-c", script, "sh"]
    if subprocess.run([*prefix, "true"]).returncode != 0:
        pytest.skip("this user cannot mount a file")
    cluster.run("cluster", "stop", "host0")
    start_wrapped_host(cluster, exit_stack, prefix)
    command = ["timeout", "-sKILL", "10", "qemu-io", "-f", "raw", "-c", "write 0 4k", attachment["nbd_uri"]]
    wait_until(lambda: subprocess.run(command, capture_output=True).returncode == 0, "the daemon serves")
    connection = exit_stack.enter_context(socket.socket(socket.AF_UNIX))
    connection.connect(attachment["nbd_uri"].split("socket=")[1])
    with open(fifo_path, "wb"):  # Returns once the daemon reads it.
        check_promise(subprocess.run(command).returncode == 0, "the other client waits")
