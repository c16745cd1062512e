"""The runbook's backup and restore of etcd, and the I/O that the tests of restores check."""

import shutil
import tomllib

import nbd

from case_helpers import PromiseViolation, check_promise, wait_for_request
from control_helpers import list_check_codes, run_etcdctl, wait_for_control_plane
from harness import connect_nbd
from wire_clients import decode_message

OLD_DATA = b"o" * 65536
NEW_DATA = b"n" * 65536


def save_snapshot(cluster):
    run_etcdctl(cluster, "snapshot", "save", cluster.directory / "snapshot.db")


def stop_control_plane(cluster):
    for name, node in sorted(cluster.list_nodes().items()):
        if node["role"] in ("controller", "etcd") and node["running"]:
            cluster.run("cluster", "stop", name)


def retry_command(cluster, *arguments):
    wait_for_control_plane(lambda: cluster.run(*arguments), f"{arguments} succeeds")


def replace_etcd_data(cluster, uses_snapshot=True):
    """Step 2 of the runbook. Without `uses_snapshot`, etcd starts empty."""
    data_directory = cluster.directory / "etcd0/data"
    shutil.rmtree(data_directory)
    if uses_snapshot:
        config = tomllib.loads((cluster.directory / "etcd0/etcd.toml").read_text())
        keys = ("name", "initial-cluster", "initial-advertise-peer-urls")
        run_etcdctl(cluster, "snapshot", "restore", cluster.directory / "snapshot.db",
                    *(f"--{key}={config[key]}" for key in keys), "--data-dir", data_directory)
    else:
        data_directory.mkdir(mode=0o700)
    cluster.run("cluster", "start", "etcd0")


def restore_etcd(cluster, uses_snapshot=True):
    """Steps 1 to 3 of the runbook."""
    stop_control_plane(cluster)
    replace_etcd_data(cluster, uses_snapshot)
    cluster.run("cluster", "start", *cluster.get_node_names("controller"))
    retry_command(cluster, "controller", "declare-restore")


def read_cluster_record(cluster):
    value = run_etcdctl(cluster, "get", "/sidewinder/cluster", "--print-value-only")[:-1]
    return decode_message(decode_message(value)[2][0])


def has_search_ended(cluster):
    """Reads etcd, so that the result does not depend on the health checks under test."""
    record = read_cluster_record(cluster)
    return record[1] == record[2]


def wait_for_recovery(cluster):
    wait_for_control_plane(lambda: has_search_ended(cluster)
                           and "RESTORE_UNVERIFIED" not in list_check_codes(cluster), "the recovery ends")


def wait_for_check(cluster, code):
    wait_for_control_plane(lambda: code in list_check_codes(cluster), f"status reports {code}")


def wait_for_volume(cluster, condition, description):
    """Returns vol0 once it exists and meets `condition`, which the product promises."""
    def is_reached():
        volume = cluster.list_volumes().get("vol0")
        return volume and condition(volume)

    try:
        wait_for_control_plane(is_reached, description)
    except TimeoutError as error:
        raise PromiseViolation(f"{error}: {cluster.list_volumes()}") from None
    return cluster.get_volume("vol0")


def check_verification_waits(cluster, expected_reason):
    def is_decided(volume):
        return volume["state"] != "stalled" or expected_reason in volume["wait_reason"]

    volume = wait_for_volume(cluster, is_decided, f"vol0 waits with the reason '{expected_reason}'")
    check_promise(volume["state"] == "stalled", f"vol0 does not wait: {volume}")


def wait_for_replica_count(cluster, server, expected_count=0):
    def count_replicas():
        disks = cluster.run_json("server", "show", server)["disks"]
        return sum(disk["report"]["replica_count"] for disk in disks)

    wait_for_control_plane(lambda: count_replicas() == expected_count, f"{server} has freed its replica")


def check_write(client, data, offset=0):
    try:
        cookie = client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), offset)
        check_promise(wait_for_request(client, cookie, 60), "a guest's write hangs")
    except nbd.Error as error:
        raise PromiseViolation(f"a guest's write failed: {error}") from None


def create_written_volume(cluster, data, servers=("server0", "server1"), name="vol0", host="host0"):
    """Returns the URI of a new, attached volume that starts with `data`."""
    cluster.create_volume(name, "64M", servers)
    uri = cluster.attach_volume(name, host)
    write_volume(uri, data)
    return uri


def write_volume(uri, data, offset=0):
    with connect_nbd(uri) as client:
        check_write(client, data, offset)


def check_content(cluster, expected_data, name="vol0", offset=0, host="host0"):
    """Attaches the volume if it is detached."""
    wait_for_control_plane(lambda: cluster.get_volume(name)["nbd_uri"] or cluster.attach_volume(name, host),
                           f"{name} is attached")
    buffer = nbd.Buffer(len(expected_data))
    with connect_nbd(cluster.get_volume(name)["nbd_uri"], timeout=30) as client:
        check_promise(wait_for_request(client, client.aio_pread(buffer, offset), 40), "a guest's read hangs")
    data = bytes(buffer.to_bytearray())
    check_promise(data == expected_data, f"{name} returned {data[:8]}, expected {expected_data[:8]}")


def add_node(cluster, role):
    """Returns the name of the new node, once it is up."""
    cluster.run("cluster", "add-node", role)
    names = cluster.get_node_names(role)

    def is_up():
        status = cluster.run_json("status")
        return status[f"up_{role}_count"] == len(names) and status["up_disk_count"] == status["disk_count"]

    wait_for_control_plane(is_up, f"{names[-1]} is up")
    return names[-1]
