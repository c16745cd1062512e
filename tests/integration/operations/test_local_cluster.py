"""The `cluster` commands."""

import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import SIDEWINDER_EXECUTABLE, connect_nbd, wait_until


def get_pids(cluster):
    return {name: node["pid"] for name, node in cluster.list_nodes().items()}


def test_down_and_up_keep_data(cluster):
    uri = cluster.create_attached_volumes(1)["vol0"]
    with connect_nbd(uri) as handle:
        handle.pwrite(b"x" * 512, 512)
    pids = get_pids(cluster)
    cluster.run("cluster", "up")
    assert get_pids(cluster) == pids

    cluster.run("cluster", "pause", "server0", "etcd0")
    cluster.run("cluster", "down")
    assert not any(node["running"] for node in cluster.list_nodes().values())
    assert "no controller is reachable" in cluster.run("status", check=False).stderr
    cluster.run("cluster", "down")

    cluster.run("cluster", "up")
    with connect_nbd(uri) as handle:
        assert handle.pread(1024, 0) == bytes(512) + b"x" * 512


def test_node_commands_need_no_other_node(cluster):
    names = list(cluster.list_nodes())
    cluster.run("cluster", "kill", *names)
    for name in ("host0", "server0", "controller0", "etcd0"):
        cluster.run("cluster", "start", name)
        assert [other for other, pid in get_pids(cluster).items() if pid] == [name]
        cluster.run("cluster", "pause", name)
        assert cluster.list_nodes()[name]["paused"]
        cluster.run("cluster", "resume", name)
        assert not cluster.list_nodes()[name]["paused"]
        cluster.run("cluster", "stop", name)


def test_relative_long_directory_with_special_characters(tmp_path, exit_stack):
    directory = Path("a b&c,d'\"%41 é") / ("x" * 120)

    def run_json(*arguments):
        return json.loads(subprocess.check_output(
            [SIDEWINDER_EXECUTABLE, *arguments, "--json", "--cluster", f"{directory}/"], cwd=tmp_path))

    run_json("cluster", "up", "--servers", "2")
    exit_stack.callback(run_json, "cluster", "down")
    assert run_json("cluster", "nodes")[0]["data_directory"] == str(tmp_path / directory / "etcd0/data")
    run_json("volume", "create", "vol0", "--size", "1G")
    with connect_nbd(run_json("volume", "attach", "vol0", "--host", "host0")["nbd_uri"]) as handle:
        assert handle.get_size() == 1 << 30


def test_missing_etcd_names_its_package(tmp_path):
    result = subprocess.run([SIDEWINDER_EXECUTABLE, "cluster", "up", "--cluster", tmp_path],
                            env={"PATH": tmp_path}, capture_output=True, text=True, timeout=60)
    assert result.returncode == 1 and "install the package etcd-server" in result.stderr


def test_concurrent_clusters_share_no_address(start_cluster):
    with ThreadPoolExecutor() as executor:
        clusters = list(executor.map(lambda transport: start_cluster(servers=2, transport=transport),
                                     ["tls", "plaintext", "tls"]))
    addresses = [value for cluster in clusters for node in cluster.list_nodes().values()
                 for key, value in node.items() if key.endswith("_address")]
    assert len(set(addresses)) == len(addresses)
    assert all(address.startswith("127.") for address in addresses)


def test_kill_spares_process_that_reuses_pid(cluster, exit_stack):
    cluster.run("cluster", "kill", "host0")
    other_process = exit_stack.enter_context(subprocess.Popen(["cat"], stdin=subprocess.PIPE))
    pid_file = cluster.directory / "host0/host.pid"
    pid_file.write_text(f"{other_process.pid}\n" + pid_file.read_text().split("\n", 1)[1])
    assert not cluster.list_nodes()["host0"]["running"]
    cluster.run("cluster", "kill", "host0")
    assert other_process.poll() is None


def test_added_nodes_and_disks_get_settings(start_cluster):
    cluster = start_cluster(servers=1, hosts=0, enable_partitions=True,
                            set=["server.bandwidth=70M", "server0.failure_domain=rack0"])
    assert cluster.run_json("cluster", "add-node", "server") == {"name": "server1"}
    assert cluster.run_json("cluster", "add-node", "host") == {"name": "host0"}
    assert cluster.run_json("cluster", "add-disk", "server0") == {"disk": 2}
    servers = [(server["failure_domain"], server["bandwidth_bytes_per_second"], len(server["disks"]))
               for server in cluster.list_servers().values()]
    assert servers == [("rack0", 70 << 20, 3), ("server1", 70 << 20, 2)]
    cluster.create_attached_volumes(1)


def test_invalid_setting_leaves_existing_cluster_usable(cluster):
    assert "--servers differs" in cluster.run("cluster", "up", "--servers", 4, check=False).stderr
    invalid_command = ("cluster", "up", "--set", "host.mirror.stall_timeout=5s")
    assert "cluster down" in cluster.run(*invalid_command, check=False).stderr
    cluster.run("cluster", "down")
    assert "stall_timeout" in cluster.run(*invalid_command, check=False).stderr
    assert not any(get_pids(cluster).values())
    cluster.run("cluster", "up")


def test_power_loss_empties_run_directory(start_cluster):
    cluster = start_cluster(servers=2, enable_power_loss=True)
    uri = cluster.create_attached_volumes(1)["vol0"]
    with connect_nbd(uri) as handle:
        handle.pwrite(b"x" * 4096, 0)
    cluster.run("cluster", "power-loss", *cluster.list_nodes())
    assert os.listdir(cluster.directory / "host0/run") == []
    cluster.run("cluster", "up")
    with connect_nbd(uri, timeout=60) as handle:
        assert handle.pread(4096, 0) == b"x" * 4096


@pytest.mark.parametrize("partition", ["host0 server0", "host0 server0 --one-way", "server0 host0 --one-way"])
def test_partition_affects_only_named_nodes(start_cluster, start_load, partition):
    cluster = start_cluster(servers=2, hosts=2, enable_partitions=True)
    load = start_load(cluster.create_attached_volumes(2), rate=200)
    cluster.run("cluster", "partition", *partition.split())
    wait_until(lambda: cluster.get_replica_states("vol0") == {"server0": "stale", "server1": "in_sync"})
    load.wait_for_writes(100)
    assert cluster.get_volume("vol1")["ejection_count"] == 0
    cluster.run("cluster", "heal")
    cluster.wait_until_healthy()
    load.stop().check()


def test_link_limit_bounds_the_bytes_that_a_node_sends(start_cluster, start_load):
    cluster = start_cluster(servers=2, enable_partitions=True)
    volumes = cluster.create_attached_volumes(1)
    cluster.run("cluster", "limit-link", "host0", "--bandwidth", "4M")
    load = start_load(volumes, closed_loop=True, queue_depth=1, request_size="16K", write_fraction=1)
    load.wait_for_writes(400)
    report = load.stop()
    report.check()
    # The host sends each write twice. The margin covers the time until the relay notices the limit.
    assert 2 * report.document["written_bytes"] / report.document["elapsed_seconds"] < 6 << 20


def test_partition_covers_etcd_members(start_cluster):
    cluster = start_cluster(servers=2, etcd_members=3, enable_partitions=True)
    wait_until(lambda: cluster.read_metrics("etcd0")["etcd_server_has_leader"] == 1)
    cluster.run("cluster", "partition", "etcd0", "etcd1,etcd2,controller0")
    wait_until(lambda: cluster.read_metrics("etcd0")["etcd_server_has_leader"] == 0)

    def try_create_volume():
        cluster.run("volume", "create", "vol0", "--size", "1G", check=False)
        return "vol0" in cluster.list_volumes()

    wait_until(try_create_volume)
    cluster.run("cluster", "heal")
    wait_until(lambda: cluster.read_metrics("etcd0")["etcd_server_has_leader"] == 1)
