"""Queries and waits shared by the tests of the controller."""

import shutil
import subprocess

from harness import CommandError, wait_until

BLOCK_SIZE = 4096


def list_replica_servers(volume):
    return sorted(replica["server"] for replica in volume["replicas"])


def list_events(cluster, kind):
    return cluster.run_json("events", "--kind", kind, "--limit", 0)


def list_check_codes(cluster):
    return {check["code"] for check in cluster.run_json("status")["checks"]}


def wait_for_control_plane(condition, description):
    """Like wait_until, but a failed command counts as false."""
    def try_condition():
        try:
            return condition()
        except CommandError:
            return False

    wait_until(try_condition, description, 120)


def wait_until_settled(cluster, is_replica_allowed=lambda replica: True, expects_damage=False):
    """Waits until every volume is healthy on exactly two allowed replicas and has no repair attachment.

    With `expects_damage`, each must instead be degraded, by damaged sectors alone.
    """
    def is_settled(volume):
        return ((volume.get("is_only_damaged") if expects_damage else volume["state"] == "healthy")
                and len(volume["replicas"]) == 2 and not volume["repair_host"]
                and all(map(is_replica_allowed, volume["replicas"])))

    try:
        wait_for_control_plane(lambda: all(map(is_settled, cluster.list_volumes().values())),
                               "the volumes are settled")
    except TimeoutError as error:
        unsettled = [volume for volume in cluster.list_volumes().values() if not is_settled(volume)]
        raise TimeoutError(f"{error}: {unsettled}") from None


def copy_data_directory(source, destination):
    shutil.rmtree(destination, ignore_errors=True)
    subprocess.run(["cp", "-a", "--sparse=always", source, destination], check=True)


def run_etcdctl(cluster, *arguments, stdin=None):
    directory = cluster.directory / "controller0"
    uses_tls = (directory / "ca.crt").exists()
    endpoints = [f"{'https' if uses_tls else 'http'}://{node['rpc_address']}"
                 for node in cluster.list_nodes().values() if node["role"] == "etcd"]
    tls_options = ["--cacert", directory / "ca.crt", "--cert", directory / "controller.crt",
                   "--key", directory / "controller.key"] if uses_tls else []
    return subprocess.run(["etcdctl", "--endpoints", ",".join(endpoints), *tls_options, *arguments],
                          input=stdin, capture_output=True, check=True).stdout
