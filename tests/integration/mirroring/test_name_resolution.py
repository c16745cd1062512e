"""A host whose configuration and volumes use names, while those names do not resolve."""

import re
import shlex
import subprocess
import sys
import time

import pytest

from harness import SIDEWINDER_EXECUTABLE, connect_nbd, wait_until

NAME = "node.test"
# Only the private hosts file resolves names, and the network namespace has only a loopback interface.
NAMESPACE_SCRIPT = ('ip link set lo up && mount --bind "$1" /etc/hosts && '
                    'mount --bind "$2" /etc/nsswitch.conf && mount --bind "$3" /etc/resolv.conf && '
                    'echo ready && read _')
SILENT_NAME_SERVER = ("import socket, sys; server = socket.socket(type=socket.SOCK_DGRAM); "
                      "server.bind(('127.0.0.1', 53)); print(flush=True); sys.stdin.read()")


class NamedCluster:
    """A cluster in its own mount and network namespaces, in which NAME is the address of every node."""

    def __init__(self, start_cluster, exit_stack, directory):
        self._hosts_path = directory / "hosts"
        self._hosts_path.write_text("")
        self._switch_path = directory / "nsswitch.conf"
        self._switch_path.write_text("hosts: files\n")
        (directory / "resolv.conf").write_text("nameserver 127.0.0.1\noptions timeout:30\n")
        process = exit_stack.enter_context(subprocess.Popen(
            ["unshare", "--map-root-user", "--mount", "--net", "sh", "-c", NAMESPACE_SCRIPT, "sh",
             self._hosts_path, self._switch_path, directory / "resolv.conf"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        if not process.stdout.readline():
            pytest.skip("needs a mount and a network namespace")
        self._prefix = ["nsenter", "--target", str(process.pid), "--user", "--mount", "--net",
                        "--preserve-credentials"]
        command = shlex.join([*self._prefix, str(SIDEWINDER_EXECUTABLE)])
        executable = directory / "sidewinder"
        executable.write_text(f'#!/bin/sh\nexec {command} "$@"\n')
        executable.chmod(0o755)
        self.cluster = start_cluster(executable=executable, servers=2, disks_per_server=1)
        self._ip_address = self.cluster.list_nodes()["server0"]["data_address"].rpartition(":")[0]
        self.set_resolvable(True)

    def set_resolvable(self, is_resolvable):
        self._hosts_path.write_text(f"{self._ip_address} {NAME}\n" if is_resolvable else "")

    def drop_queries(self, exit_stack):
        """Makes each lookup of NAME wait for a name server that does not answer."""
        server = exit_stack.enter_context(subprocess.Popen(
            [*self._prefix, sys.executable, "-c", SILENT_NAME_SERVER],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        assert server.stdout.readline()
        self.set_resolvable(False)
        self._switch_path.write_text("hosts: files dns\n")

    def use_name(self, node, role, *keys):
        self.cluster.run("cluster", "stop", node)
        path = self.cluster.directory / node / f"{role}.toml"
        text = path.read_text()
        for key in keys:
            text, count = re.subn(rf"^({key} = .*){re.escape(self._ip_address)}", rf"\g<1>{NAME}", text,
                                  flags=re.MULTILINE)
            assert count == 1, key
        path.write_text(text)
        self.cluster.run("cluster", "start", node)


@pytest.fixture
def named_cluster(start_cluster, exit_stack, tmp_path):
    return NamedCluster(start_cluster, exit_stack, tmp_path)


def can_read(uri):
    command = ["timeout", "-s", "KILL", "1", "qemu-io", "-f", "raw", "-c", "read -P 97 0 4k", uri]
    return subprocess.run(command, capture_output=True).returncode == 0


def create_written_volume(cluster):
    uri = cluster.create_attached_volumes(1, "1G")["vol0"]
    with connect_nbd(uri) as client:
        client.pwrite(b"a" * 4096, 0)
    return uri


@pytest.mark.parametrize("drops_queries", [False, True])
def test_restart_needs_no_name_resolution(named_cluster, exit_stack, drops_queries):
    cluster = named_cluster.cluster
    for server in ("server0", "server1"):
        named_cluster.use_name(server, "server", "data_advertise_address")
    named_cluster.use_name("host0", "host", "controllers", "listen_address", "metrics_address")
    wait_until(lambda: all(server["data_address"].startswith(NAME) and server["state"] == "up"
                           for server in cluster.list_servers().values()), "the servers advertise their name")
    uri = create_written_volume(cluster)
    named_cluster.set_resolvable(False)
    if drops_queries:
        named_cluster.drop_queries(exit_stack)
    cluster.run("cluster", "kill", "host0")
    cluster.run("cluster", "start", "host0", timeout=20)
    wait_until(lambda: can_read(uri), "vol0 serves", 20)
    wait_until(lambda: cluster.get_volume("vol0")["refreshed"], "host0 answers a controller", 20)


@pytest.mark.parametrize("drops_queries", [False, True])
def test_host_recovers_within_5_seconds_after_the_name_resolves(named_cluster, exit_stack, drops_queries):
    cluster = named_cluster.cluster
    uri = create_written_volume(cluster)
    named_cluster.use_name("host0", "host", "controllers")
    cluster.run("cluster", "power-loss", "host0")
    named_cluster.set_resolvable(False)
    if drops_queries:
        named_cluster.drop_queries(exit_stack)
    cluster.run("cluster", "start", "host0")
    time.sleep(18)  # gRPC's own back-off is then about 10 s.
    assert not can_read(uri)
    named_cluster.set_resolvable(True)
    wait_until(lambda: can_read(uri), "vol0 serves", 5)
