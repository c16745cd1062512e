"""Grants, revocation and duplicate daemons: each refusal of docs/security.md."""

import re
import shutil
import socket
import subprocess
import time
from dataclasses import replace

import nbd
import pytest

import wire_clients as wire
from control_helpers import list_events
from harness import REPOSITORY_ROOT, SIDEWINDER_EXECUTABLE, connect_nbd, wait_until
from wire_clients import DataConnection, call_method, read_attachment

DENIED = (wire.ACCESS_DENIED, b"")
PERMISSION_DENIED, UNAUTHENTICATED = 7, 16
SECRET = b"secret!!" * 512


@pytest.fixture
def cluster(start_cluster):
    """vol0 on host0 and vol1 on host1 share their disks, and vol0 starts with SECRET."""
    cluster = start_cluster(servers=2, disks_per_server=1, hosts=2)
    uris = cluster.create_attached_volumes(2, "1G", lambda index: ("server0", "server1"))
    with connect_nbd(uris["vol0"]) as handle:
        handle.pwrite(SECRET, 0)
    return cluster


def wait_for_events(cluster, kind, **fields):
    return wait_until(lambda: [event for event in list_events(cluster, kind)
                               if fields.items() <= event.items()], f"{kind} is logged with {fields}")


def check_volume_undisturbed(cluster):
    volume = cluster.get_volume("vol0")
    with connect_nbd(volume["nbd_uri"]) as handle:
        assert handle.pread(len(SECRET), 0) == SECRET
        handle.pwrite(SECRET, 0)
    assert (volume["host"], volume["state"], volume["ejection_count"]) == ("host0", "healthy", 0)


def is_grant_refused(directory, attachment):
    try:
        return DataConnection(directory, attachment).present_grant() == DENIED
    except OSError:
        return False  # The server is starting.


def check_former_owner_refused(directory, attachment):
    connection = DataConnection(directory, attachment)
    assert connection.open_stream() == (wire.FENCED, wire.encode_message({2: {1: attachment.generation + 1}}))
    assert connection.send_request(wire.READ, length=4096) == DENIED
    assert connection.store_record(attachment.generation) == DENIED
    assert DataConnection(directory, replace(attachment, generation=2**62)).open_stream() == DENIED
    assert is_grant_refused(directory, attachment)


def sign_grant(attachment, host, key_stem, certificate_stem=None):
    grant = wire.encode_message({1: attachment.volume_id, 2: host, 3: attachment.generation + 1})
    signature = subprocess.run(["openssl", "dgst", "-sha256", "-sign", key_stem.with_suffix(".key")],
                               input=b"sidewinder grant\n" + grant, capture_output=True, check=True).stdout
    certificate = (certificate_stem or key_stem).with_suffix(".crt").read_bytes()
    return replace(attachment, generation=attachment.generation + 1,
                   signed_grant=wire.encode_message({1: grant, 2: certificate, 3: signature}))


def test_server_refuses_every_request_without_grant(cluster, tmp_path):
    stranger = tmp_path / "stranger"
    cluster.run("certificate", "issue", "stranger", "--role", "host", "--output-directory", stranger,
                "--ca-directory", cluster.directory / "ca")
    cluster.run("certificate", "create-ca", "--ca-directory", tmp_path)
    cluster.run("certificate", "issue", "controller0", "--role", "controller", "--output-directory", tmp_path,
                "--ca-directory", tmp_path)
    controller = cluster.directory / "controller0/controller"
    target = read_attachment(cluster, "host0")
    cluster.run("cluster", "kill", "controller0", "etcd0")

    assert DataConnection(stranger, sign_grant(target, "stranger", controller)).present_grant()[0] == wire.OK
    for attachment in (replace(target, signed_grant=b""), replace(target, signed_grant=b"\xff"), target,
                       sign_grant(target, "stranger", stranger / "host"),
                       sign_grant(target, "stranger", stranger / "host", controller),
                       sign_grant(target, "stranger", tmp_path / "controller"),
                       replace(target, replica_id=wire.Fixed64(1))):
        connection = DataConnection(stranger, attachment)
        assert connection.open_stream() == DENIED
        assert connection.store_record(target.generation) == DENIED
        for frame_type in range(wire.READ, wire.WATCH_READ_LATENCY + 1):
            payload = bytes(4096 if frame_type == wire.WRITE else 0)
            assert connection.send_request(frame_type, payload, length=4096) == DENIED

    # The grant of another volume does not even show whether the replica exists.
    own = read_attachment(cluster, "host1")
    replies = {DataConnection(cluster.directory / "host1", replace(own, replica_id=replica_id)).open_stream()
               for replica_id in (target.replica_id, wire.Fixed64(1))}
    assert [status for status, _ in replies] == [wire.NOT_FOUND]

    # An owner cannot use a generation that would lock its successors out.
    connection = DataConnection(cluster.directory / "host0", replace(target, generation=2**62))
    assert connection.open_stream() == connection.store_record(2**62) == DENIED

    cluster.run("cluster", "up")
    assert len(wait_for_events(cluster, "access_refused", host="stranger")) == 1
    assert len(wait_for_events(cluster, "access_refused", host="host1")) == 1
    check_volume_undisturbed(cluster)


@pytest.mark.parametrize("change", ["detach", "takeover", "migration"])
def test_former_owner_is_refused_with_control_plane_down(cluster, change):
    attachment = read_attachment(cluster, "host0")
    directory = cluster.directory / "host0"
    control = DataConnection(directory, attachment)
    assert control.present_grant()[0] == wire.OK
    if change == "migration":
        cluster.run("volume", "attach", "vol0", "--host", "host1", "--standby")
        cluster.run("volume", "detach", "vol0", "--host", "host0")
    else:
        cluster.run("cluster", "kill", "host0")
        stream = DataConnection(directory, attachment)
        assert stream.open_stream()[0] == wire.OK
        assert stream.send_request(wire.READ, length=len(SECRET)) == (wire.OK, SECRET)
        if change == "detach":
            cluster.run("cluster", "kill", "host1")  # Its repair attachment would fence the stream.
            cluster.run("volume", "detach", "vol0", "--force")
        else:
            cluster.attach_volume("vol0", "host1", takeover=True)
        with pytest.raises(OSError):
            stream.send_request(wire.READ, length=len(SECRET))
    cluster.run("cluster", "kill", "controller0", "etcd0")
    assert control.send_request(wire.GET_PROGRESS) == DENIED
    check_former_owner_refused(directory, attachment)

    cluster.run("cluster", "kill", "server0", "server1")
    cluster.run("cluster", "start", "server0", "server1")
    wait_until(lambda: is_grant_refused(directory, attachment), "the restarted server refuses the grant")
    check_former_owner_refused(directory, attachment)


def test_server_that_missed_detach_catches_up(cluster):
    attachment = read_attachment(cluster, "host0")
    cluster.run("cluster", "kill", "server0", "server1", "host0", "host1")
    cluster.run("volume", "detach", "vol0", "--force")
    cluster.run("cluster", "start", "server0", "server1")
    wait_until(lambda: is_grant_refused(cluster.directory / "host0", attachment), "the grant is refused")


def test_every_method_refuses_other_roles(cluster):
    nodes_by_service = {"admin.AdminService": ["controller0"], "NodeService": ["controller0"],
                        "HostService": ["host0"], "ServerService": ["server0"], "GrantService": ["server0"],
                        "InstanceService": ["host0", "server0"], "admin.SnapshotService": ["controller0"]}
    schemas = "".join(path.read_text() for path in REPOSITORY_ROOT.glob("proto/*.proto")
                      if path.stem != "etcd")
    services = re.findall(r"^service (\w+) \{(.*?)^\}", schemas, re.MULTILINE | re.DOTALL)
    assert len(services) == len(nodes_by_service)
    for service, body in services:
        service = service if service in nodes_by_service else f"admin.{service}"
        # NodeService refuses these too, since the empty request does not name them.
        callers = ["host1", "server1", "controller0" if service.startswith("admin.") else "admin"]
        for method in re.findall(r"rpc (\w+)", body):
            codes = {call_method(cluster, caller, node, f"{service}/{method}", {})[0]
                     for caller in callers for node in nodes_by_service[service]}
            assert codes == {PERMISSION_DENIED}, method


def test_host_cannot_call_about_foreign_volume(cluster):
    target = read_attachment(cluster, "host0")
    caller = {1: "host1", 2: "unknown", 3: target.volume_id}
    expected = (PERMISSION_DENIED, f"host host1 does not own volume_id={target.volume_id:016x}")
    for method in ("FetchRecord", "ReportRecord", "ReportDetach", "FetchBackfillOrder"):
        assert call_method(cluster, "host1", "controller0", f"NodeService/{method}", {1: caller}) == expected
    assert len(wait_for_events(cluster, "access_refused", host="host1", actor="controller")) == 1

    replies = {call_method(cluster, "host1", "host0", "HostService/ForwardRead", {1: volume_id, 3: 512})
               for volume_id in (target.volume_id, wire.Fixed64(1))}
    assert [code for code, _ in replies] == [PERMISSION_DENIED]
    wait_for_events(cluster, "access_refused", host="host1", actor="host0")

    event = {1: time.time_ns() // 1000, 3: "replica_ejected", 4: "vol0", 6: "host0"}
    assert call_method(cluster, "host1", "controller0", "NodeService/ReportEvents",
                       {1: "host1", 2: event})[0] == 0
    assert [(event["host"], event["volume"] or None)
            for event in list_events(cluster, "replica_ejected")] == [("host1", None)]

    cluster.run("cluster", "kill", "host1")  # While it runs, these two refuse any other process of its name.
    for method in ("NodeService/AcquireVolume", "NodeService/RequestHandover"):
        wait_until(lambda: call_method(cluster, "host1", "controller0", method, {1: caller}) == expected)
    check_volume_undisturbed(cluster)


def test_repair_host_has_access_only_during_the_repair(start_cluster):
    cluster = start_cluster(servers=3, disks_per_server=1, hosts=2, server_bandwidth="100M")
    uri = cluster.create_attached_volumes(1, "1G", lambda index: ("server0", "server1"))["vol0"]
    with connect_nbd(uri) as handle:
        handle.pwrite(SECRET * 4096, 0)
    cluster.run("volume", "detach", "vol0")
    cluster.run("cluster", "stop", "host0")  # host1, which has never owned vol0, must run the repair.
    wait_until(lambda: cluster.run_json("status")["up_host_count"] == 1, "host0 is down")
    cluster.run("server", "background-limit", "--fraction", 0.01)
    cluster.run("volume", "move", "vol0", "--from", "server1")
    wait_until(lambda: cluster.get_volume("vol0")["state"] == "resyncing", "the repair runs")
    attachment, directory = read_attachment(cluster, "host1"), cluster.directory / "host1"
    assert DataConnection(directory, attachment).present_grant()[0] == wire.OK
    assert is_grant_refused(cluster.directory / "host0", attachment)
    assert not list(directory.glob("run/**/*.nbd")) + list(directory.glob("run/**/*.vhost"))

    cluster.run("server", "background-limit", "--reset")
    wait_until(lambda: not cluster.get_volume("vol0")["repair_host"], "the repair ends")
    wait_until(lambda: is_grant_refused(directory, attachment), "the grant is refused")
    check_former_owner_refused(directory, attachment)
    caller = {1: "host1", 2: "vol0", 3: attachment.volume_id}
    assert call_method(cluster, "host1", "controller0", "NodeService/FetchRecord",
                       {1: caller, 2: attachment.generation})[0] == PERMISSION_DENIED


def test_owner_serves_reads_only_to_its_standby(start_cluster):
    def list_served_hosts():
        request = {1: target.volume_id, 3: 512}
        codes = {host: call_method(cluster, host, "host0", "HostService/ForwardRead", request)[0]
                 for host in ("host1", "host2")}
        assert set(codes.values()) <= {0, PERMISSION_DENIED}
        return [host for host, code in codes.items() if code == 0]

    cluster = start_cluster(servers=2, disks_per_server=1, hosts=3)
    cluster.create_attached_volumes(1)
    target = read_attachment(cluster, "host0")
    cluster.run("volume", "attach", "vol0", "--host", "host1", "--standby")
    assert list_served_hosts() == ["host1"]
    assert is_grant_refused(cluster.directory / "host1", target)
    cluster.run("volume", "detach", "vol0", "--host", "host1")
    wait_until(lambda: list_served_hosts() == [], "the former standby is refused")


@pytest.mark.parametrize("owner_name, is_accepted", [("host0", True), ("another", False)])
def test_standby_accepts_data_only_from_the_named_owner(cluster, owner_name, is_accepted):
    standby = cluster.run_json("volume", "attach", "vol0", "--host", "host1", "--standby")
    owner_address = cluster.list_nodes()["host0"]["rpc_address"]
    cluster.run("cluster", "kill", "controller0")  # A failed read would otherwise start a handover.
    layout = read_attachment(cluster, "host0").layout
    assignment = {1: layout, 2: 2**50, 3: 2, 4: owner_name, 5: owner_address}
    assert call_method(cluster, "controller0", "host1", "HostService/ApplyAssignment",
                       {1: assignment})[0] == 0
    with connect_nbd(standby["nbd_uri"]) as handle:
        buffer = nbd.Buffer(len(SECRET))
        cookie = handle.aio_pread(buffer, 0)
        deadline = time.monotonic() + (60 if is_accepted else 3)
        while not (is_complete := handle.aio_command_completed(cookie)) and time.monotonic() < deadline:
            handle.poll(100)
        assert is_complete == is_accepted
        assert not is_complete or buffer.to_bytearray() == SECRET


def test_restore_does_not_adopt_attachment_without_grant(cluster):
    # Makes host1 report that it is the standby, under a sequence that etcd has not reached.
    assignment = {1: read_attachment(cluster, "host0").layout, 2: 2**50, 3: 2, 4: "host0"}
    assert call_method(cluster, "controller0", "host1", "HostService/ApplyAssignment",
                       {1: assignment})[0] == 0
    wait_until(lambda: len(list(cluster.directory.glob("host1/run/*.state"))) == 1, "host1 is detached")
    assert not list_events(cluster, "etcd_restored")
    cluster.run("controller", "declare-restore")
    call_method(cluster, "controller0", "host1", "HostService/ApplyAssignment", {1: assignment})
    cluster.run("status", "--wait")
    wait_until(lambda: len(list(cluster.directory.glob("host1/run/*.state"))) == 1, "host1 is detached")
    check_volume_undisturbed(cluster)


def test_revocation_closes_open_connections(cluster, start_load):
    directory = cluster.directory / "host1"
    attachment = read_attachment(cluster, "host1")
    connection = DataConnection(directory, attachment)
    assert connection.present_grant()[0] == wire.OK
    cluster.run("certificate", "revoke", directory / "host.crt")
    with pytest.raises(ConnectionError):
        wait_until(lambda: connection.present_grant()[0] != wire.OK, "the server closes the connection")

    cluster.run("certificate", "renew", directory / "host.crt", "--ca-directory", cluster.directory / "ca")
    with pytest.raises(OSError):
        DataConnection(directory, attachment).present_grant()
    for node, method in (("controller0", "NodeService/FetchRecord"), ("host0", "HostService/ForwardRead")):
        wait_until(lambda: call_method(cluster, "host1", node, method, {})[0] == UNAUTHENTICATED)
    assert "revoked" in wait_for_events(cluster, "access_refused", host="host1")[0]["detail"]
    assert "revoked" in cluster.run("volume", "attach", "vol0", "--host", "host1", "--standby",
                                    check=False).stderr
    check_volume_undisturbed(cluster)

    for name in ("host.crt", "host.key"):
        (directory / name).unlink()
    cluster.run("certificate", "issue", "host1", "--role", "host", "--output-directory", directory,
                "--ca-directory", cluster.directory / "ca")
    cluster.run("cluster", "stop", "host1")
    cluster.run("cluster", "start", "host1")
    cluster.wait_until_healthy()

    load = start_load({"vol1": cluster.get_volume("vol1")["nbd_uri"]}, rate=100)
    cluster.run("certificate", "revoke", cluster.directory / "server0/server.crt")
    cluster.wait_until_ejected(["vol1"], "server0")
    load.stop().check()
    cluster.run("certificate", "revoke", cluster.directory / "admin/admin.crt")
    assert "revoked" in cluster.run("volume", "list", check=False).stderr


@pytest.mark.parametrize("role, transport", [("host", "tls"), ("server", "tls"), ("host", "plaintext")])
def test_removed_node_registers_only_when_allowed(start_cluster, role, transport):
    cluster = start_cluster(servers=2, disks_per_server=1, hosts=2, transport=transport)
    node = f"{role}1"
    cluster.run("cluster", "stop", node)
    cluster.run(role, "remove", node)
    cluster.run("cluster", "up")
    assert cluster.run_json("certificate", "list-revoked")["subjects"] == [f"{role}/{node}"]
    wait_until(lambda: f"{role} allow {node}" in (cluster.directory / node / f"{role}.log").read_text())
    assert len(cluster.run_json(role, "list")) == 1
    cluster.run(role, "allow", node)
    wait_until(lambda: len(cluster.run_json(role, "list")) == 2, f"{node} registers")


@pytest.mark.parametrize("role", ["host", "server"])
def test_second_daemon_with_same_name_is_refused(start_cluster, start_load, exit_stack, role):
    cluster = start_cluster(servers=2, disks_per_server=1)
    load = start_load(cluster.create_attached_volumes(1), rate=200)
    clone = cluster.directory / "clone"
    shutil.copytree(cluster.directory / f"{role}0", clone, ignore=shutil.ignore_patterns("run", "*.img"))
    config = (clone / f"{role}.toml").read_text()
    for address, port in set(re.findall(r"_address = '(.*):(\d+)'", config)):
        with socket.create_server((address, 0)) as listener:
            config = config.replace(f":{port}'", f":{listener.getsockname()[1]}'")
    (clone / f"{role}.toml").write_text(config)
    process = exit_stack.enter_context(
        subprocess.Popen([SIDEWINDER_EXECUTABLE, role, "--config", clone / f"{role}.toml"]))
    exit_stack.callback(process.kill)

    wait_for_events(cluster, "duplicate_refused", **{role: f"{role}0"})
    load.wait_for_writes(300)
    load.stop().check()
    assert len(list_events(cluster, "duplicate_refused")) == 1
    assert not list_events(cluster, "volume_fenced") and not list(clone.glob("run/*.state"))
    assert cluster.get_replica_states("vol0") == {"server0": "in_sync", "server1": "in_sync"}

    if role == "host":
        cluster.run("cluster", "kill", "host0")
        wait_until(lambda: list(clone.glob("run/*.state")), "the second daemon takes the name")
