"""A node or a controller counts as up exactly while it runs."""

import json
import re
import socket
import subprocess
import time
from pathlib import Path

import pytest

from case_helpers import MIB, check_promise, wait_for_promise, wait_for_request
from control_helpers import list_check_codes, list_events, run_etcdctl
from harness import SIDEWINDER_EXECUTABLE, connect_nbd, wait_until
from restore_helpers import retry_command, wait_for_recovery
from wire_clients import encode_message


def read_etcd_value(cluster, key):
    return run_etcdctl(cluster, "get", "--print-value-only", key)[:-1]


def list_leases(cluster):
    return json.loads(run_etcdctl(cluster, "lease", "list", "--write-out", "json"))["leases"]


def read_config_with_new_ports(node, keys):
    config = Path(node["config_file"]).read_text()
    for key in keys:
        with socket.create_server((node[key].split(":")[0], 0)) as listener:
            config = config.replace(f"'{node[key]}'", "'%s:%d'" % listener.getsockname())
    return config


# The next two tests send the write that a partitioned etcd member delivers after its timeout.
def test_late_delete_of_a_presence_key_is_undone(cluster):
    assert run_etcdctl(cluster, "del", "/sidewinder/presence/server/server0/controller0").strip() == b"1"
    wait_for_promise(lambda: not list_check_codes(cluster), "the running server is up", 40)


def test_late_put_of_a_presence_key_is_undone(cluster):
    key = "/sidewinder/presence/server/server0/controller0"
    value = read_etcd_value(cluster, key)
    cluster.run("cluster", "kill", "server0")
    wait_until(lambda: "SERVER_DOWN" in list_check_codes(cluster))
    run_etcdctl(cluster, "put", "--lease", f"{list_leases(cluster)[0]['id']:x}", key, stdin=value)
    wait_for_promise(lambda: "SERVER_DOWN" in list_check_codes(cluster), "the dead server is down", 45)


def test_controller_restores_its_key_after_a_duplicate_has_removed_it(cluster):
    assert run_etcdctl(cluster, "del", "/sidewinder/controllers/controller0").strip() == b"1"
    wait_for_promise(lambda: cluster.run_json("status")["leader"], "the cluster has a leader", 20)


def test_paused_controller_does_not_time_its_nodes_out(cluster):
    key = "/sidewinder/presence/server/server0/controller0"
    cluster.run("cluster", "pause", "controller0", "server0")
    time.sleep(5)
    cluster.run("cluster", "resume", "controller0")
    time.sleep(0.3)
    check_promise(read_etcd_value(cluster, key), "the server had no time to send a heartbeat")
    wait_until(lambda: "SERVER_DOWN" in list_check_codes(cluster))


@pytest.fixture
def cluster_with_full_etcd(start_cluster):
    cluster = start_cluster(set=[f"etcd.quota-backend-bytes={8 * MIB}"])
    cluster.create_attached_volumes(1, "64M", lambda _: ["server0", "server1"])
    with pytest.raises(subprocess.CalledProcessError):
        for _ in range(100):
            run_etcdctl(cluster, "put", "filler", stdin=b"x" * MIB)
    wait_until(lambda: "ETCD_FULL" in list_check_codes(cluster))
    return cluster


def test_full_etcd_and_an_expired_lease_mark_no_node_as_down(cluster_with_full_etcd):
    cluster = cluster_with_full_etcd
    cluster.run("cluster", "pause", "controller0")
    wait_until(lambda: not list_leases(cluster), "the lease has expired", interval=1)
    cluster.run("cluster", "resume", "controller0")
    for _ in range(6):
        codes = list_check_codes(cluster)
        check_promise(codes <= {"ETCD_FULL", "ETCD_UNAVAILABLE"}, f"all nodes run, but codes={codes}")
        time.sleep(1)
    cluster.run("cluster", "kill", "server2")
    wait_for_promise(lambda: list_check_codes(cluster) == {"ETCD_FULL", "SERVER_DOWN"}, "server2 is down")


def test_resize_that_a_full_etcd_refused_is_not_applied_later(cluster_with_full_etcd):
    cluster = cluster_with_full_etcd
    assert cluster.run("volume", "resize", "vol0", "--size", "96M", check=False).returncode != 0
    run_etcdctl(cluster, "del", "filler")
    status = json.loads(run_etcdctl(cluster, "get", "filler", "--write-out", "json"))
    run_etcdctl(cluster, "compact", "--physical", str(status["header"]["revision"]))
    run_etcdctl(cluster, "defrag")
    run_etcdctl(cluster, "alarm", "disarm")
    retry_command(cluster, "controller", "declare-restore")
    wait_for_recovery(cluster)
    check_promise(cluster.get_volume("vol0")["size_bytes"] == 64 * MIB, "vol0 has grown")


def test_controller_that_starts_on_a_full_etcd_names_the_cause(cluster_with_full_etcd):
    cluster = cluster_with_full_etcd
    cluster.run("cluster", "stop", "controller0")
    cluster.run("cluster", "start", "controller0")
    wait_for_promise(lambda: "ETCD_FULL" in cluster.run("status", check=False).stderr,
                     "the error names the cause", 15)


@pytest.mark.parametrize("has_own_ports", [False, True])
def test_second_controller_with_one_name_leaves_the_first_in_charge(cluster, exit_stack, has_own_ports):
    cluster.create_volume("vol0", "64M", ["server0", "server1"])
    node = cluster.list_nodes()["controller0"]
    config = read_config_with_new_ports(node, ("rpc_address", "metrics_address") if has_own_ports else ())
    config = re.sub(r"dashboard_address.*\n", "", config)
    config_path = Path(node["config_file"]).with_name("duplicate.toml")
    config_path.write_text(config)
    process = subprocess.Popen([SIDEWINDER_EXECUTABLE, "controller", "--config", config_path])
    exit_stack.callback(process.kill)
    if has_own_ports:
        wait_for_promise(lambda: list_events(cluster, "duplicate_refused"), "the duplicate is refused", 30)
        process.terminate()
    process.wait(60)
    wait_until(lambda: len(list_leases(cluster)) == 1, "the duplicate's lease has expired", interval=1)
    result = cluster.run("server", "drain", "server0", "--wait", "--timeout", "45s", check=False)
    check_promise(result.returncode == 0, f"no controller runs the drain: {result.stderr}")


def test_plaintext_servers_can_swap_their_addresses(start_cluster):
    cluster = start_cluster(servers=2, transport="plaintext")
    with connect_nbd(cluster.create_attached_volumes(1, "64M")["vol0"]) as client:
        nodes = cluster.list_nodes()
        cluster.run("cluster", "stop", "server0", "server1")
        for name, other in (("server0", "server1"), ("server1", "server0")):
            path = Path(nodes[name]["config_file"])
            for key in ("rpc_address", "data_address"):
                path.write_text(path.read_text().replace(f"'{nodes[name][key]}'", f"'{nodes[other][key]}'"))
        cluster.run("cluster", "start", "server0", "server1", check=False)
        check_promise(wait_for_request(client, client.aio_pwrite(b"d" * 4096, 0), 45), "the guest hangs")


@pytest.mark.parametrize("changed_keys", [(), ("rpc_address",)])
def test_server_registers_after_its_clock_was_set_back(cluster, changed_keys):
    key = "/sidewinder/servers/server0"
    cluster.run("cluster", "stop", "server0")
    node = cluster.list_nodes()["server0"]
    Path(node["config_file"]).write_text(read_config_with_new_ports(node, changed_keys))
    # StoredValue.server.registration.start_unix_microseconds, as by a clock that was 29 s ahead.
    start_time_field = encode_message({5: int((time.time() + 29) * 1e6)})
    run_etcdctl(cluster, "put", key,
                stdin=read_etcd_value(cluster, key) + encode_message({4: {1: start_time_field}}))
    cluster.run("cluster", "start", "server0", check=False)
    wait_for_promise(lambda: start_time_field not in read_etcd_value(cluster, key),
                     "the new process is registered", 15)


def test_volume_list_of_a_lost_host_omits_guests_that_run_elsewhere(start_cluster):
    cluster = start_cluster(hosts=2)
    cluster.create_attached_volumes(2, "64M")
    cluster.run("volume", "attach", "vol1", "--host", "host0", "--standby")
    cluster.run("cluster", "kill", "host0")
    names = [volume["name"] for volume in cluster.run_json("volume", "list", "--host", "host0")]
    check_promise(names == ["vol0"], f"the runbook takes over {names}")
    cluster.attach_volume("vol0", "host1", takeover=True)
    assert cluster.list_volumes()["vol1"]["standby"]["host"] == "host0"
    cluster.run("volume", "detach", "vol1", "--host", "host0", "--force")
    cluster.run("host", "remove", "host0")
    assert cluster.get_volume("vol1")["attachment"]["host"] == "host1"
