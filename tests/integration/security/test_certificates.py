"""The `certificate` commands, and what a certificate permits."""

import shutil
import subprocess
import time
import tomllib

import pytest

from case_helpers import check_promise, wait_for_promise
from harness import MAX_GUEST_WAIT_MS, connect_nbd, wait_until
from scripted_clients import restart_node
from wire_clients import read_attachment


def test_renewal_under_load_needs_no_restart(start_cluster, start_load):
    cluster = start_cluster(servers=2)

    def renew_certificates(validity):
        """Returns the latest expiry time."""
        options = ("--ca-directory", cluster.directory / "ca", "--validity", validity)
        return max(cluster.run_json("certificate", "renew", path, *options)["expiry_unix_seconds"]
                   for path in list(cluster.directory.glob("*/*.crt")) if path.name != "ca.crt")

    cluster.run("cluster", "down")
    expiry_time = renew_certificates("30s")
    cluster.run("cluster", "up")
    load = start_load(cluster.create_attached_volumes(1), rate=100)
    renew_certificates("365d")
    time.sleep(max(expiry_time + 2 - time.time(), 3))

    # These steps need new connections to the controller, to the servers' data ports, to etcd and to the host.
    cluster.create_volume("new")
    cluster.run("cluster", "kill", "controller0")
    cluster.run("cluster", "up")
    volume = cluster.run_json("volume", "attach", "new", "--host", "host0")
    cluster.wait_until_healthy()
    with connect_nbd(volume["nbd_uri"]) as handle:
        handle.pwrite(b"x" * 512, 0)
    assert cluster.get_volume("vol0")["ejection_count"] == 0
    load.stop().check()


def test_ca_replacement_under_load(start_cluster, start_load, tmp_path):
    """Follows docs/security.md."""
    cluster = start_cluster(servers=2)
    load = start_load(cluster.create_attached_volumes(1), rate=100)
    roles = {name: node["role"] for name, node in cluster.list_nodes().items()} | {"admin": "admin"}

    def install_file(node, name, content):
        staged_file = cluster.directory / node / "staged"
        staged_file.write_bytes(content)
        staged_file.replace(staged_file.with_name(name))

    def trust_authorities(*directories):
        for node in roles:
            install_file(node, "ca.crt", b"".join((path / "ca.crt").read_bytes() for path in directories))
        time.sleep(3)  # Daemons read the files every 2 s.

    def restart_nodes(*nodes):
        for node in nodes:
            cluster.run("cluster", "stop", node)
            cluster.run("cluster", "up")
            load.wait_for_writes(10)
            cluster.wait_until_healthy()

    cluster.run("certificate", "create-ca", "--ca-directory", tmp_path)
    trust_authorities(cluster.directory / "ca", tmp_path)
    restart_nodes("etcd0")
    old_certificate = {name: (cluster.directory / "admin" / name).read_bytes()
                       for name in ("ca.crt", "admin.key", "admin.crt")}
    for node, role in roles.items():
        address = cluster.list_nodes()["etcd0"]["rpc_address"].split(":")[0]
        cluster.run("certificate", "issue", node, "--role", role, "--ca-directory", tmp_path,
                    "--output-directory", tmp_path / node, *(["--address", address] * (role == "etcd")))
        for name in (f"{role}.key", f"{role}.crt"):
            install_file(node, name, (tmp_path / node / name).read_bytes())
    signer = (tmp_path / "controller0/controller.crt").read_bytes()
    wait_until(lambda: signer in read_attachment(cluster, "host0").signed_grant, "the grant is replaced")
    trust_authorities(tmp_path)

    # A new attachment needs new connections between daemons that have not restarted.
    restart_nodes("etcd0")
    cluster.create_volume("new")
    with connect_nbd(cluster.attach_volume("new")) as handle:
        handle.pwrite(b"x" * 512, 0)
    assert cluster.get_volume("vol0")["ejection_count"] == 0
    assert load.get_status()["total"]["all"]["max_ms"] <= MAX_GUEST_WAIT_MS

    restart_nodes("controller0", "host0", "server0", "server1")
    load.stop().check(max_latency_ms=None)
    for name, content in old_certificate.items():
        install_file("admin", name, content)
    assert "no controller is reachable" in cluster.run("volume", "list", check=False).stderr


def test_only_admin_certificate_of_cluster_ca_is_accepted(cluster, tmp_path):
    def run_with_certificate(role, ca_directory):
        directory = tmp_path / f"{role}-{ca_directory.name}"
        cluster.run("certificate", "issue", "alice", "--role", role, "--ca-directory", ca_directory,
                    "--output-directory", directory)
        assert (directory / f"{role}.key").stat().st_mode & 0o077 == 0
        with open(directory / "ca.crt", "a") as trusted_file:
            trusted_file.write((cluster.directory / "ca/ca.crt").read_text())
        config_file = directory / "client.toml"
        config_file.write_text((cluster.directory / "admin/admin.toml").read_text().replace("admin", role))
        return cluster.run("volume", "create", directory.name, "--size", "1G", "--config", config_file,
                           check=False)

    create_foreign_ca = ("certificate", "create-ca", "--ca-directory", tmp_path / "foreign")
    cluster.run(*create_foreign_ca)
    assert "already exists" in cluster.run(*create_foreign_ca, check=False).stderr

    assert "no controller is reachable" in run_with_certificate("admin", tmp_path / "foreign").stderr
    assert "permission denied for host alice" in run_with_certificate("host", cluster.directory / "ca").stderr
    assert run_with_certificate("admin", cluster.directory / "ca").returncode == 0
    assert list(cluster.list_volumes()) == ["admin-ca"]


def test_etcd_accepts_only_controllers(cluster):
    def can_read_etcd(role):
        command = ["etcdctl", "--endpoints", "https://" + cluster.list_nodes()["etcd0"]["rpc_address"],
                   "--cacert", "ca.crt", "--cert", f"{role}.crt", "--key", f"{role}.key", "get", "key"]
        return subprocess.run(command, cwd=cluster.directory / f"{role}0").returncode == 0

    assert can_read_etcd("controller")
    assert not can_read_etcd("host")


def get_tls_paths(cluster, node):
    node_directory = cluster.directory / node
    config = tomllib.loads((node_directory / f"{node.rstrip('0123456789')}.toml").read_text())
    return {key: node_directory / path for key, path in config["tls"].items()}


def install_certificate(cluster, node, defect, work_directory):
    paths = get_tls_paths(cluster, node)
    ca_certificate, ca_key = paths["ca_file"], next(cluster.directory.rglob("ca*key*"))
    source = get_tls_paths(cluster, "server1") if defect == "other-node" else paths
    (work_directory / "usage.conf").write_text("extendedKeyUsage=codeSigning\n")
    commands = [["genrsa", "-out", "new.key", "1024" if defect == "short-key" else "2048"],
                ["x509", "-x509toreq", "-in", source["certificate_file"], "-key", "new.key",
                 "-copy_extensions", "copyall", "-out", "new.csr"]]
    if defect == "other-ca":
        ca_certificate, ca_key = "other.crt", "other.key"
        commands.append(["req", "-x509", "-newkey", "rsa:2048", "-noenc", "-subj", "/CN=other",
                         "-keyout", ca_key, "-out", ca_certificate])
    options = {"sha1": ["-sha1"], "expired": ["-days", "-1"], "usage": ["-extfile", "usage.conf"]}
    commands.append(["x509", "-req", "-in", "new.csr", "-copy_extensions", "copyall", "-CA", ca_certificate,
                     "-CAkey", ca_key, "-days", "300", *options.get(defect, []), "-out", "new.crt"])
    for arguments in commands:
        subprocess.run(["openssl", *arguments], check=True, cwd=work_directory)
    shutil.copyfile(work_directory / "new.key", paths["key_file"])
    shutil.copyfile(work_directory / "new.crt", paths["certificate_file"])


@pytest.mark.parametrize("node, defect", [
    ("server0", "short-key"), ("server0", "other-node"), ("server0", "usage"),
    ("host0", "sha1"), ("host0", "expired"), ("controller0", "other-ca")])
def test_unusable_certificate_does_not_replace_working_credentials(start_cluster, tmp_path, node, defect):
    cluster = start_cluster(servers=2)
    install_certificate(cluster, node, defect, tmp_path)
    time.sleep(3)  # The documented limit of a reload is 2 s.
    if node != "controller0":
        restart_node(cluster, "controller0")  # The node must open a new connection.
    if defect == "short-key":
        time.sleep(10)  # A server without heartbeats counts as down by then.
        status = cluster.run("status", check=False).stdout
        check_promise("SERVER_DOWN" not in status, status)

    def create_volume():
        return cluster.run("volume", "create", "vol0", "--size", "64M", check=False).returncode == 0

    wait_for_promise(create_volume, "a volume can be created", timeout=30)
    result = cluster.run("volume", "attach", "vol0", "--host", "host0", check=False)
    check_promise(result.returncode == 0, result.stderr)
    result = cluster.run("volume", "scrub", "vol0", check=False)
    check_promise(result.returncode == 0, result.stderr)
