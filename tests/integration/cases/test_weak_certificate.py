"""A renewed certificate that parses, but that OpenSSL's security level refuses."""

import subprocess
import time
import tomllib

from case_helpers import check_promise, known_bug
from scripted_clients import restart_node


@known_bug("a reload parses the certificate, but does not check that TLS accepts it")
def test_certificate_with_a_short_key_does_not_replace_working_credentials(start_cluster):
    cluster = start_cluster(servers=2)
    node_directory = cluster.directory / "server0"
    config = tomllib.loads((node_directory / "server.toml").read_text())
    paths = {key: node_directory / path for key, path in config["tls"].items()}
    key_path, certificate_path = node_directory / "new.key", node_directory / "new.crt"
    for arguments in (
            ["genrsa", "-out", key_path, "1024"],
            ["x509", "-x509toreq", "-in", paths["certificate_file"], "-key", key_path,
             "-copy_extensions", "copyall", "-out", "new.csr"],
            ["x509", "-req", "-in", "new.csr", "-copy_extensions", "copyall", "-CA", paths["ca_file"],
             "-CAkey", next(cluster.directory.rglob("ca*key*")), "-days", "300", "-out", certificate_path]):
        subprocess.run(["openssl", *arguments], check=True, cwd=node_directory)
    key_path.replace(paths["key_file"])
    certificate_path.replace(paths["certificate_file"])
    time.sleep(4)
    restart_node(cluster, "controller0")  # The server must open a new connection.
    time.sleep(10)
    status = cluster.run("status", check=False).stdout
    check_promise("SERVER_DOWN" not in status, status)
