"""A QEMU that libvirt confines can open only the volumes of its own domain.

The kernel of a test machine may lack AppArmor. So the host daemon runs in a mount namespace, with a private
/run, in which a directory of the test replaces /proc/PID/attr.
"""

import os
import select
import socket
import struct
import subprocess
from pathlib import Path
from uuid import uuid4

import pytest

from case_helpers import check_promise, known_bug
from harness import REPOSITORY_ROOT, wait_until
from scripted_clients import RawNbdClient, attach_volume

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="a mount namespace needs root")

ACCESS_PROGRAM = REPOSITORY_ROOT / "packaging/libvirt/guest_access.py"
UUIDS = {"vm0": uuid4(), "vm1": uuid4()}
GET_FEATURES_REQUEST = struct.pack("<III", 1, 1, 0)


def start_in_mount_namespace(cluster):
    """Returns the id of host0's process."""
    subprocess.run(["unshare", "--mount", cluster.executable, "cluster", "start", "host0", "--cluster",
                    cluster.directory], check=True)
    return cluster.list_nodes()["host0"]["pid"]


class ConfinedHost:
    """A host with the volumes vol0 and vol1, to which the test's process looks like a domain's QEMU."""

    def __init__(self, cluster, directory, start_daemon=start_in_mount_namespace):
        self.cluster = cluster
        cluster.run("cluster", "stop", "host0")
        self._host_id = start_daemon(cluster)
        self._label_path = directory / "attr/apparmor/current"
        self._label_path.parent.mkdir(parents=True)
        self._hook_path = directory / "qemu.d/sidewinder"
        self._hook_path.parent.mkdir()
        self._hook_path.symlink_to(ACCESS_PROGRAM)
        self.run_program("mount", "--no-mtab", "--types", "tmpfs", "run", "/run")
        for process_id in (self._host_id, os.getpid()):
            self.run_program("mount", "--no-mtab", "--bind", directory / "attr", f"/proc/{process_id}/attr")
        self._status_directory = Path(f"/proc/{self._host_id}/root/run/libvirt/qemu")
        self._status_directory.mkdir(parents=True)
        self.attachments = {}
        for name in ("vol0", "vol1"):
            cluster.create_volume(name, "64M")
            self.attachments[name] = attach_volume(cluster, "host0", name=name)

    def run_program(self, *arguments, **options):
        return subprocess.run(["nsenter", "--target", str(self._host_id), "--mount", *arguments],
                              capture_output=True, text=True, **{"check": True, **options})

    def get_socket_path(self, volume):
        return self.attachments[volume]["vhost_user_socket_path"]

    def describe_domain(self, domain, volumes, extra_xml=""):
        disks = "".join(f"<disk type='vhostuser'><source type='unix' path='{path}'/></disk>"
                        for path in map(self.get_socket_path, volumes))
        return (f"<domain><name>{domain}</name><uuid>{UUIDS[domain]}</uuid>"
                f"<devices>{disks}{extra_xml}</devices></domain>")

    def store_status(self, domain, volumes):
        (self._status_directory / f"{domain}.xml").write_text(
            f"<domstatus>{self.describe_domain(domain, volumes)}</domstatus>")

    def call_hook(self, domain, operation, volumes, extra_xml=""):
        xml = self.describe_domain(domain, volumes, extra_xml)
        assert self.run_program(self._hook_path, domain, operation, "begin", "-", input=xml).stdout == ""

    def select_domain(self, domain):
        self._label_path.write_text(f"libvirt-{UUIDS[domain]} (enforce)\n" if domain else "unconfined\n")

    def list_open_volumes(self, domain):
        """Returns the volumes whose sockets answer a process of `domain`, or an unconfined one for None."""
        self.select_domain(domain)
        volumes = [name for name, attachment in self.attachments.items() if is_nbd_open(attachment)]
        assert volumes == [name for name in self.attachments
                           if is_vhost_user_open(self.get_socket_path(name))]
        return volumes


def is_nbd_open(attachment):
    try:
        with RawNbdClient(attachment) as client:
            return len(client.read_data()) > 0
    except ConnectionError:
        return False


def is_vhost_user_open(path):
    with socket.socket(socket.AF_UNIX) as client:
        client.settimeout(30)
        try:
            client.connect(path)
            client.sendall(GET_FEATURES_REQUEST)
            return client.recv(20) != b""
        except ConnectionError:
            return False


@pytest.fixture
def host(start_cluster, tmp_path):
    return ConfinedHost(start_cluster(servers=2), tmp_path)


def test_domain_opens_only_its_own_volumes(host):
    check_promise(host.list_open_volumes("vm0") == [], "a domain without a permit opened a volume")
    assert "sidewinder-guest-access allow" in (host.cluster.directory / "host0/host.log").read_text()
    other_path = host.get_socket_path("vol1")
    host.call_hook("vm0", "prepare", ["vol0"], f"<disk><serial>{other_path}</serial></disk>")
    nbd_path = other_path.replace(".vhost", ".nbd")
    host.call_hook("vm1", "prepare", [],
                   f"<disk><source><host transport='unix' socket='{nbd_path}'/></source></disk>")
    assert host.list_open_volumes("vm0") == ["vol0"]
    assert host.list_open_volumes("vm1") == ["vol1"]
    assert host.list_open_volumes(None) == ["vol0", "vol1"]
    host.call_hook("vm0", "release", ["vol0"])
    assert host.list_open_volumes("vm0") == []
    assert host.list_open_volumes("vm1") == ["vol1"]


@known_bug("the daemon cannot read the label of a process in another PID namespace",
           "a domain without a permit opened a volume")
def test_daemon_in_its_own_pid_namespace_checks_permits(start_cluster, tmp_path, exit_stack):
    def start_in_pid_namespace(cluster):
        parent = exit_stack.enter_context(subprocess.Popen(
            ["unshare", "--mount", "--pid", "--kill-child", cluster.executable, "host", "--config",
             cluster.list_nodes()["host0"]["config_file"]]))
        exit_stack.callback(parent.kill)
        cluster.create_volume("probe", "64M")
        wait_until(lambda: cluster.run("volume", "attach", "probe", "--host", "host0",
                                       check=False).returncode == 0, "host0 runs")
        return int(Path(f"/proc/{parent.pid}/task/{parent.pid}/children").read_text())

    host = ConfinedHost(start_cluster(servers=2), tmp_path, start_in_pid_namespace)
    check_promise(host.list_open_volumes("vm0") == [], "a domain without a permit opened a volume")


def test_hot_plug_takes_a_volume_from_the_domain_that_unplugged_it(host):
    host.store_status("vm0", ["vol0", "vol1"])
    host.store_status("vm1", [])
    host.run_program(ACCESS_PROGRAM, "refresh")  # As at the package's installation.
    assert host.list_open_volumes("vm0") == ["vol0", "vol1"]
    host.store_status("vm0", ["vol0"])
    for volume in ("vol0", "vol1"):
        host.run_program(ACCESS_PROGRAM, "allow", "vm1", host.get_socket_path(volume))
    assert host.list_open_volumes("vm0") == ["vol0"]
    assert host.list_open_volumes("vm1") == ["vol0", "vol1"]
    for arguments, message in ((["vm2", host.get_socket_path("vol0")], "is not running"),
                               (["vm0", "vol1"], "is not a volume's socket")):
        assert message in host.run_program(ACCESS_PROGRAM, "allow", *arguments, check=False).stderr


@pytest.mark.parametrize("protocol", ["nbd", "vhost"])
def test_connection_ends_when_another_domain_uses_the_volume(host, protocol):
    host.store_status("vm0", ["vol0"])
    host.run_program(ACCESS_PROGRAM, "refresh")
    assert host.list_open_volumes("vm0") == ["vol0"]
    with socket.socket(socket.AF_UNIX) as client:
        client.settimeout(5)
        client.connect(host.get_socket_path("vol0").replace(".vhost", f".{protocol}"))
        if protocol == "vhost":
            client.sendall(GET_FEATURES_REQUEST)
        assert client.recv(4096) != b""
        host.store_status("vm0", [])  # The disk is unplugged, but its QEMU keeps the connection.
        host.call_hook("vm1", "prepare", ["vol0"])
        host.select_domain("vm1")
        assert is_nbd_open(host.attachments["vol0"])
        check_promise(select.select([client], [], [], 2)[0] and client.recv(1) == b"",
                      "the former domain is still connected")
    assert host.list_open_volumes("vm1") == ["vol0"]
