"""A running daemon gets a certificate that parses, but that its peers would refuse."""

import shutil
import subprocess
import time
import tomllib

import pytest

from case_helpers import check_promise, wait_for_promise
from scripted_clients import restart_node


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
