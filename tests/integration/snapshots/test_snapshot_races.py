"""Commands on snapshots that overlap, fail or arrive late."""

import re
import select
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import connect_nbd, wait_until
from restore_helpers import restore_etcd, save_snapshot, wait_for_recovery


def read_metric(cluster, name):
    return cluster.read_metrics("server0")[f"sidewinder_server_{name}"]


@pytest.mark.parametrize("deletion", (("snapshot", "delete", "vol0@nightly"),
                                      ("volume", "delete", "vol0", "--delete-snapshots")),
                         ids=("snapshot", "volume"))
def test_export_fails_if_its_snapshot_is_deleted_meanwhile(start_cluster, deletion):
    cluster = start_cluster(servers=2, disks_per_server=1, hosts=1)
    cluster.create_volume("vol0", "64M")
    cluster.attach_volume("vol0")
    cluster.run("snapshot", "create", "nightly", "vol0", "--wait")
    cluster.run("volume", "detach", "vol0")
    cluster.run("cluster", "pause", "server1")  # The export waits 1.5 s for it, after its checks.
    with ThreadPoolExecutor() as executor:
        export = executor.submit(cluster.run, "snapshot", "export", "vol0@nightly", "--host", "host0",
                                 check=False)
        wait_until(lambda: read_metric(cluster, "replicas") > 1, "the export has a replica", interval=0.02)
        is_deleted = cluster.run(*deletion, "--yes", check=False).returncode == 0
        assert (export.result().returncode == 0) != is_deleted
    assert bool(cluster.run_json("volume", "list", "--prefix", "snapshot-export.")) != is_deleted


def test_restore_lists_no_member_of_a_group_whose_other_volume_was_frozen(start_cluster, exit_stack):
    cluster = start_cluster(servers=4, disks_per_server=1, hosts=1, enable_partitions=True)
    for name, servers in (("data", ("server2", "server3")), ("root", ("server0", "server1"))):
        cluster.create_volume(name, "64M", servers)
        uri = cluster.attach_volume(name)
    client = exit_stack.enter_context(connect_nbd(uri))

    def overwrite_root():
        """Returns the space of root, which grows with the first write after a cut."""
        client.pwrite(b"a" * 4096, 0)
        return read_metric(cluster, "disk_allocated_bytes")

    allocated_bytes = wait_until(overwrite_root, "root has data")
    save_snapshot(cluster)
    cluster.run("cluster", "partition", "controller0", "server0,server1")
    for server in ("server2", "server3"):
        cluster.run("fault", "freeze", server)
    with ThreadPoolExecutor() as executor:
        creation = executor.submit(cluster.run, "snapshot", "create", "nightly", "root", "data", check=False)
        wait_until(lambda: overwrite_root() > allocated_bytes, "root is cut")
        cluster.run("cluster", "kill", "controller0")
        assert creation.result().returncode != 0
    cluster.run("cluster", "heal")
    restore_etcd(cluster)
    for server in ("server2", "server3"):
        cluster.run("fault", "clear", server)
    wait_for_recovery(cluster)
    assert cluster.run_json("snapshot", "list") == []


def relay_until_creation(listener, upstream, delayed_chunks):
    """Keeps the call that creates snapshots from `upstream`, and then disconnects its client."""
    with listener, listener.accept()[0] as client:
        while ready_sockets := select.select([client, upstream], [], [], 0.3 if delayed_chunks else 20)[0]:
            for ready_socket in ready_sockets:
                if not (chunk := ready_socket.recv(65536)):
                    return
                if ready_socket is upstream:
                    client.sendall(chunk)
                elif delayed_chunks or b"/CreateSnapshot" in chunk:
                    delayed_chunks.append(chunk)
                else:
                    upstream.sendall(chunk)


def test_delayed_attempt_creates_no_group_after_a_refusal(start_cluster, exit_stack):
    cluster = start_cluster(servers=2, disks_per_server=1, hosts=1, transport="plaintext")
    for name in ("root", "data"):
        cluster.create_volume(name, "64M")
        cluster.attach_volume(name)
    cluster.run("snapshot", "create", "nightly", "root", "--wait")
    address = cluster.list_nodes()["controller0"]["rpc_address"]
    ip_address, port = address.split(":")
    config_path = cluster.directory / "admin/relay.toml"
    delayed_chunks = []
    while not delayed_chunks:  # The command starts at a random address.
        listener = socket.create_server((ip_address, 0))
        upstream = exit_stack.enter_context(socket.create_connection((ip_address, int(port))))
        threading.Thread(target=relay_until_creation, args=(listener, upstream, delayed_chunks),
                         daemon=True).start()
        addresses = [f"{ip_address}:{listener.getsockname()[1]}", address]
        config_path.write_text(re.sub(r"controllers = \[[^]]*\]", f"controllers = {addresses}",
                                      (cluster.directory / "admin/admin.toml").read_text()))
        result = cluster.run("snapshot", "create", "nightly", "root", "data", "--config", config_path,
                             check=False)
        assert "already exists" in result.stderr
    cluster.run("snapshot", "delete", "root@nightly", "--yes")
    upstream.sendall(b"".join(delayed_chunks))
    upstream.settimeout(30)
    reply = b""
    while b"grpc-status" not in reply:
        reply += (chunk := upstream.recv(65536))
        assert chunk
    assert cluster.run_json("snapshot", "list") == []
