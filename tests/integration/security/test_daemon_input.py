"""No file, request or frame aborts or blocks a daemon."""

import fcntl
import os
import re
import resource
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest

import wire_clients as wire
from case_helpers import KIB, MIB, check_promise, known_bug, wait_for_promise
from harness import SIDEWINDER_EXECUTABLE, connect_nbd
from wire_clients import call_method


def check_daemons_run(cluster):
    stopped_nodes = [name for name, node in cluster.list_nodes().items() if not node["running"]]
    check_promise(not stopped_nodes, f"{stopped_nodes} have exited")


def connect_tcp(address):
    host, port = address.split(":")
    return socket.create_connection((host, int(port)), timeout=10)


def read_memory_bytes(process_id, field):
    match = re.search(rf"{field}:\s+(\d+)", Path(f"/proc/{process_id}/status").read_text())
    return int(match.group(1)) * 1024 if match else 0


def test_infinite_required_capacity_is_answered(start_cluster):
    cluster = start_cluster(servers=2, disks_per_server=1, hosts=1)
    cluster.create_attached_volumes(1, "64M")
    connection = wire.DataConnection(cluster.directory / "host0", wire.read_attachment(cluster, "host0"))
    assert connection.present_grant()[0] == wire.OK
    with suppress(OSError):
        request = {2: 1, 3: {1: float("inf"), 2: float("inf")}}
        connection.send_request(wire.GET_PROGRESS, wire.encode_message(request))
    time.sleep(2)
    check_daemons_run(cluster)


def test_endless_http_header_takes_no_memory(start_cluster):
    cluster = start_cluster(servers=2, disks_per_server=1, hosts=1)
    host = cluster.list_nodes()["host0"]
    limit = read_memory_bytes(host["pid"], "VmData") + 300 * MIB
    resource.prlimit(host["pid"], resource.RLIMIT_DATA, (limit, limit))
    initial_bytes = peak_bytes = read_memory_bytes(host["pid"], "VmRSS")
    with connect_tcp(host["metrics_address"]) as connection, suppress(OSError):
        connection.sendall(b"GET /metrics HTTP/1.1\r\nX-Long: ")
        for _ in range(600):
            connection.sendall(b"a" * MIB)
            peak_bytes = max(peak_bytes, read_memory_bytes(host["pid"], "VmRSS"))
    check_promise(peak_bytes - initial_bytes <= 100 * MIB, f"VmRSS grew to {peak_bytes} bytes")
    check_daemons_run(cluster)


def test_http_ranges_do_not_multiply_the_response(start_cluster):
    cluster = start_cluster(servers=2, disks_per_server=1, hosts=1)
    with connect_tcp(cluster.list_nodes()["host0"]["metrics_address"]) as connection:
        connection.sendall(b"GET /metrics HTTP/1.1\r\nRange: bytes=" + b"0-," * 2700 + b"0-\r\n\r\n")
        copy_count = connection.makefile("rb").read().count(b"# TYPE sidewinder_node_info")
    check_promise(copy_count == 1, f"the response has {copy_count} copies of the metrics")


def test_slow_http_client_is_disconnected(start_cluster):
    cluster = start_cluster(servers=2, disks_per_server=1, hosts=1)
    with connect_tcp(cluster.list_nodes()["host0"]["metrics_address"]) as connection, suppress(OSError):
        connection.sendall(b"GET /health HTTP/1.1\r\nX-Slow: ")
        for _ in range(40):
            connection.sendall(b"a")
            time.sleep(0.2)
        check_promise(False, "a request has held one of the two HTTP threads for 8 s")


@pytest.mark.parametrize("file_name", ["{role}.crt", "{role}.key", "ca.crt"])
def test_daemons_keep_their_credentials_while_a_tls_file_is_empty(start_cluster, file_name):
    cluster = start_cluster(servers=2, disks_per_server=1, hosts=1)
    cluster.create_attached_volumes(1, "64M")
    for node in ("host0", "server0", "controller0"):
        empty_file = cluster.directory / node / "empty"
        empty_file.touch()
        empty_file.replace(empty_file.with_name(file_name.format(role=node[:-1])))
    time.sleep(4)
    check_daemons_run(cluster)
    result = cluster.run("volume", "create", "vol1", "--size", "64M", check=False)
    check_promise(result.returncode == 0, result.stderr)


def test_renewal_is_loaded_after_a_lack_of_descriptors(start_cluster):
    cluster = start_cluster(servers=2, disks_per_server=1, hosts=1)

    def renew_certificate(validity):
        return cluster.run_json("certificate", "renew", cluster.directory / "server0/server.crt",
                                "--ca-directory", cluster.directory / "ca",
                                "--validity", validity)["expiry_unix_seconds"]

    cluster.create_attached_volumes(1, "64M", lambda index: ("server0", "server1"))
    attachment = wire.read_attachment(cluster, "host0")

    def can_connect():
        with suppress(OSError):
            return bool(wire.DataConnection(cluster.directory / "host0", attachment))

    cluster.run("cluster", "stop", "server0")
    expiry_time = renew_certificate("25s")
    cluster.run("cluster", "up")
    renew_certificate("365d")
    time.sleep(5)
    process_id = cluster.list_nodes()["server0"]["pid"]
    limits = resource.prlimit(process_id, resource.RLIMIT_NOFILE)
    for _ in range(12):  # Each of the four handshake threads has its own TLS context.
        used_descriptors = set(map(int, os.listdir(f"/proc/{process_id}/fd")))
        # The blocking accept of the metrics endpoint reserves one descriptor, which /proc does not list.
        free_descriptor = sorted(set(range(len(used_descriptors) + 2)) - used_descriptors)[1]
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, (free_descriptor + 1, limits[1]))
        can_connect()
        time.sleep(0.2)
    resource.prlimit(process_id, resource.RLIMIT_NOFILE, limits)
    time.sleep(max(expiry_time + 2 - time.time(), 0))
    check_promise(all(can_connect() for _ in range(12)), "the data port presents the expired certificate")


def test_controller_signs_grants_with_an_ed25519_key(start_cluster):
    cluster = start_cluster(servers=2, disks_per_server=1, hosts=1)
    cluster.create_attached_volumes(1, "64M")
    cluster.run("cluster", "stop", "controller0")
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-noenc", "-keyout", "controller.key",
                    "-out", "controller.crt", "-CA", "../ca/ca.crt", "-CAkey", "../ca/ca.key", "-days", "30",
                    "-subj", "/OU=controller/CN=controller0", "-addext", "basicConstraints=critical,CA:FALSE",
                    "-addext", "subjectAltName=DNS:controller.sidewinder,DNS:controller0",
                    "-addext", "extendedKeyUsage=serverAuth,clientAuth"],
                   cwd=cluster.directory / "controller0", check=True, capture_output=True)
    cluster.run("cluster", "start", "controller0", check=False)
    time.sleep(10)
    check_daemons_run(cluster)
    cluster.create_volume("vol1", "64M")
    with connect_nbd(cluster.attach_volume("vol1")) as client:
        client.pwrite(b"a" * 512, 0)
        assert client.pread(512, 0) == b"a" * 512


def test_invalid_utf8_does_not_wait_for_a_blocked_stderr(start_cluster, exit_stack):
    cluster = start_cluster(servers=2, disks_per_server=1, hosts=1)
    node = cluster.list_nodes()["controller0"]
    descriptors = os.pipe()
    for descriptor in descriptors:
        exit_stack.callback(os.close, descriptor)
    os.write(descriptors[1], bytes(fcntl.fcntl(descriptors[1], fcntl.F_SETPIPE_SZ, 4096)))
    cluster.run("cluster", "stop", "controller0")
    process = exit_stack.enter_context(subprocess.Popen(
        [SIDEWINDER_EXECUTABLE, "controller", "--config", node["config_file"]], stderr=descriptors[1]))
    exit_stack.callback(process.kill)
    cluster.run("status", "--wait", "--timeout", "60s")
    result = subprocess.run(["curl", "--silent", "--noproxy", "*", "--max-time", "10",
                             f"http://{node['dashboard_address']}/volumes?search=%ff"], capture_output=True)
    check_promise(result.returncode == 0, "the dashboard has not answered in 10 s")
    process.terminate()
    wait_for_promise(lambda: process.poll() is not None, "the controller exits", 15)


def test_range_error_of_a_mirror_duration_names_its_line(start_cluster):
    cluster = start_cluster(servers=2, disks_per_server=1, hosts=1)
    path = cluster.directory / "host0/invalid.toml"
    path.write_text("mirror.request_deadline = '3s'\n" + path.with_name("host.toml").read_text())
    message = cluster.run("host", "--config", path, check=False).stderr
    check_promise("invalid.toml:1:" in message, message)


def read_peak_memory(node):
    return KIB * int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1])


@pytest.mark.isolated
@pytest.mark.parametrize("node, method", [
    ("server0", "ServerService/CreateReplica"),
    ("controller0", "admin.AdminService/CreateVolume"),
    ("controller0", "NodeService/SendHostHeartbeat"),
])
def test_large_requests_of_a_refused_caller_take_bounded_memory(cluster, node, method):
    def send_request(_):
        with suppress(KeyError):  # The reply has no status if the stream was reset.
            call_method(cluster, "host0", node, method, {100: bytes(250 * MIB)})

    initial_bytes = read_peak_memory(cluster.list_nodes()[node])
    with ThreadPoolExecutor(6) as executor:
        list(executor.map(send_request, range(6)))
    added_bytes = read_peak_memory(cluster.list_nodes()[node]) - initial_bytes
    check_promise(added_bytes < 768 * MIB, f"the requests took {added_bytes // MIB} MiB")
    cluster.create_attached_volumes(1, "64M")


@known_bug("nothing limits the connections that have not finished their handshake",
           "idle connections have blocked the revocation")
def test_connections_without_a_certificate_do_not_block_a_revocation(start_cluster, exit_stack):
    cluster = start_cluster(servers=2, disks_per_server=1, hosts=1)
    node = cluster.list_nodes()["controller0"]
    descriptor_limit = len(os.listdir(f"/proc/{node['pid']}/fd")) + 100
    resource.prlimit(node["pid"], resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    for _ in range(150):
        exit_stack.enter_context(connect_tcp(node["rpc_address"]))
    with suppress(subprocess.TimeoutExpired):
        command = [cluster.executable, "certificate", "revoke", cluster.directory / "host0/host.crt",
                   "--cluster", cluster.directory]
        if subprocess.run(command, capture_output=True, timeout=8).returncode == 0:
            return
    check_promise(False, "idle connections have blocked the revocation")
