"""Several controllers and etcd members: failover, races and the stored format."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import fleet_scale
from case_helpers import MIB, check_promise, wait_for_promise
from control_helpers import (list_check_codes, list_events, run_etcdctl, wait_for_control_plane,
                             wait_until_settled)
from harness import MAX_GUEST_WAIT_MS, CommandError, connect_nbd, wait_until


def count_successes(cluster, commands):
    with ThreadPoolExecutor(len(commands)) as executor:
        return sum(executor.map(lambda command: cluster.run(*command, check=False).returncode == 0, commands))


def count_stored_replicas(cluster):
    return sum(disk["report"]["replica_count"]
               for server in cluster.list_servers().values() for disk in server["disks"])


def test_concurrent_commands_have_one_winner(start_cluster):
    cluster = start_cluster(servers=4, hosts=4, controllers=3)
    create = ("volume", "create", "vol0", "--size", "1G", "--servers", "server0,server1")
    assert count_successes(cluster, [create] * 8) == 1
    attaches = [("volume", "attach", "vol0", "--host", f"host{index % 4}") for index in range(8)]
    assert count_successes(cluster, attaches) == 1
    assert count_successes(cluster, [("volume", "move", "vol0", "--from", "server0")] * 8) == 1

    wait_until_settled(cluster)
    wait_until(lambda: count_stored_replicas(cluster) == 2, "the replicas of the failed commands are deleted")
    assert len(list_events(cluster, "volume_created")) == len(list_events(cluster, "volume_attached")) == 1


def test_paused_leader_is_replaced_and_resumes_harmlessly(start_cluster, start_load):
    cluster = start_cluster(controllers=2)
    load = start_load(cluster.create_attached_volumes(6), rate=100)
    old_leader = cluster.run_json("status")["leader"]
    cluster.run("server", "drain", "server0")
    cluster.run("cluster", "pause", old_leader)
    wait_for_control_plane(lambda: cluster.run_json("status")["leader"] != old_leader, "the leader changes")
    wait_until_settled(cluster, lambda replica: replica["server"] != "server0")

    cluster.run("cluster", "resume", old_leader)
    wait_for_control_plane(lambda: old_leader in cluster.run_json("status")["controllers"], "it registers")
    wait_until(lambda: count_stored_replicas(cluster) == 12, "only the replicas of the layouts remain")
    cluster.run("cluster", "kill", "server1")
    load.read_back()
    load.stop().check()


def test_commands_work_with_any_one_etcd_member_paused(start_cluster):
    cluster = start_cluster(etcd_members=3)
    cluster.create_volume("vol0", "1G")
    for index in range(3):
        size_bytes = (2 + index) << 30
        cluster.run("cluster", "pause", f"etcd{index}")
        wait_for_control_plane(lambda: cluster.run("volume", "resize", "vol0", "--size", size_bytes),
                               "a write succeeds")
        wait_for_control_plane(lambda: cluster.get_volume("vol0")["size_bytes"] == size_bytes,
                               "the cache follows another member")
        cluster.run("cluster", "resume", f"etcd{index}")
    assert list_events(cluster, "etcd_restored") == []


def test_controller_survives_stops_of_etcd_during_calls(cluster, exit_stack):
    # Each health request makes one call to etcd.
    urls = f"http://{cluster.list_nodes()['controller0']['metrics_address']}/health?[1-100000000]"
    requests = exit_stack.enter_context(subprocess.Popen(
        ["curl", "--noproxy", "*", "--parallel", "--parallel-immediate", "--parallel-max", "2", urls],
        stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    exit_stack.callback(requests.kill)
    for _ in range(8):
        cluster.run("cluster", "stop", "etcd0")
        cluster.run("cluster", "start", "etcd0")
        wait_until(lambda: cluster.run_json("status")["refreshed"], "the controller reaches etcd")


def test_unknown_format_version_is_refused_untouched(cluster):
    key, value = "/sidewinder/volumes/future", b"\x08\x02"  # format_version: 2
    run_etcdctl(cluster, "put", key, stdin=value)
    for command in (("create", "future", "--size", "1G"), ("delete", "future", "--yes"), ("list",)):
        with pytest.raises(CommandError, match="format_version=2"):
            cluster.run("volume", *command)
    assert run_etcdctl(cluster, "get", key, "--print-value-only") == value + b"\n"
    cluster.run("certificate", "revoke", cluster.directory / "host0/host.crt")

    run_etcdctl(cluster, "del", key)
    assert cluster.list_volumes() == {}


def call_fetch_record(cluster, certificate_node, claimed_host):
    """Calls NodeService.FetchRecord with the certificate of `certificate_node`, and returns the headers."""
    caller = bytes([0x0a, len(claimed_host)]) + claimed_host.encode()
    request = bytes([0x0a, len(caller)]) + caller
    nodes = cluster.list_nodes()
    stem = cluster.directory / certificate_node / nodes[certificate_node]["role"]
    url = "https://controller0/sidewinder.pb.NodeService/FetchRecord"
    return subprocess.run(
        ["curl", "--silent", "--include", "--http2", "--noproxy", "*", "--cacert", stem.with_name("ca.crt"),
         "--cert", f"{stem}.crt", "--key", f"{stem}.key", "--header", "content-type: application/grpc",
         "--header", "te: trailers", "--data-binary", "@-", url,
         "--connect-to", f"::{nodes['controller0']['rpc_address']}"],
        input=len(request).to_bytes(5, "big") + request, capture_output=True, check=True).stdout.decode()


def test_node_cannot_call_in_the_name_of_another(start_cluster):
    cluster = start_cluster(hosts=2)
    permission_denied = "grpc-status: 7"
    assert permission_denied in call_fetch_record(cluster, "host1", "host0")
    assert permission_denied in call_fetch_record(cluster, "server0", "server0")
    assert permission_denied not in call_fetch_record(cluster, "host0", "host0")


def test_oldest_events_are_deleted(cluster):
    cluster.create_volume("vol0")
    for first_index in range(0, 10_100, 100):
        # Each value holds format_version 1 and an empty event.
        puts = "".join(f'put /sidewinder/events/{index:020} "\\x08\\x01\\x3a\\x00"\n'
                       for index in range(first_index, first_index + 100))
        run_etcdctl(cluster, "txn", stdin=f"\n{puts}\n\n".encode())
    wait_until(lambda: len(cluster.run_json("events", "--limit", 0)) == 10_000, "10,000 events remain")
    assert len(list_events(cluster, "volume_created")) == 1


def test_small_fleet_survives_failovers(tmp_path):
    options = ("--hosts 20 --servers 6 --volumes 300 --clients 4 --processes 2 --steady-seconds 0.1 "
               "--quiet-seconds 0.5 --real-hosts 2 --real-rate 50")
    arguments = fleet_scale.parse_arguments([*options.split(), "--output-directory", str(tmp_path)])
    summary = fleet_scale.run_benchmark(arguments)
    assert summary.failure_count == 0, str(summary)


def test_concurrent_creates_and_resizes_respect_the_overcommit_limit(start_cluster):
    cluster = start_cluster(servers=2, disks_per_server=1, disk_size="100G",
                            set=["controller.overcommit_ratio=1"])
    names = [f"vol{index}" for index in range(8)]
    for name in names:
        cluster.create_volume(name, "1M")
    cluster.run("fault", "slow", "server0", "--median", "200ms", "--p99", "200ms")
    creates = [("volume", "create", f"new-{name}", "--size", "60G") for name in names]
    assert count_successes(cluster, creates) == 1
    assert count_successes(cluster, [("volume", "resize", name, "--size", "30G") for name in names]) == 1


def test_replica_without_a_volume_is_reported_and_kept(cluster):
    for name in ("vol0", "orphan"):
        cluster.create_volume(name, servers=("server0", "server1"))
    run_etcdctl(cluster, "del", "/sidewinder/volumes/orphan")

    def remount_and_list_events():  # Each mount causes an audit.
        cluster.run("cluster", "kill", "server0")
        cluster.run("cluster", "up")
        time.sleep(1)
        return [event for event in list_events(cluster, "replica_orphaned") if event["server"] == "server0"]

    wait_until(remount_and_list_events, "the replica is reported")
    assert [event["volume"] for event in remount_and_list_events()] == ["orphan"]
    assert count_stored_replicas(cluster) == 4


def list_host_controllers(cluster):
    keys = run_etcdctl(cluster, "get", "--prefix", "--keys-only", "/sidewinder/presence/host/host0/")
    return [key.rsplit("/", 1)[1] for key in keys.decode().split()]


def select_admin_controller(cluster, controller):
    path = cluster.directory / "admin/admin.toml"
    other_settings = path.read_text().split("transport", 1)[1]
    address = cluster.list_nodes()[controller]["rpc_address"]
    path.write_text(f"controllers = ['{address}']\ntransport{other_settings}")


def check_write_wait(client, fault):
    start_time = time.monotonic()
    client.pwrite(b"d" * 4096, 0)
    wait_ms = 1000 * (time.monotonic() - start_time)
    print(f"{fault}: {wait_ms:.0f} ms")
    check_promise(wait_ms < MAX_GUEST_WAIT_MS, f"a write waited {wait_ms:.0f} ms with {fault}")


def connect_standby_and_owner(cluster, exit_stack):
    owner_uri = cluster.create_attached_volumes(1, "1G")["vol0"]
    standby_uri = cluster.run_json("volume", "attach", "vol0", "--host", "host1", "--standby")["nbd_uri"]
    return [exit_stack.enter_context(connect_nbd(uri)) for uri in (standby_uri, owner_uri)]


def test_host_leaves_a_controller_without_etcd(start_cluster, start_load):
    cluster = start_cluster(servers=2, controllers=2, enable_partitions=True)
    start_load(cluster.create_attached_volumes(1, "1G"), rate=100)
    (isolated,) = wait_until(lambda: len(names := list_host_controllers(cluster)) == 1 and names)
    (working,) = {"controller0", "controller1"} - {isolated}
    select_admin_controller(cluster, working)
    cluster.run("cluster", "partition", isolated, "etcd0")
    wait_until(lambda: cluster.run_json("status")["controllers"] == [working], "the lease has expired")
    check_promise("HOST_DOWN" not in list_check_codes(cluster), "the running host is reported as down")
    cluster.run("certificate", "revoke", cluster.directory / "server0/server.crt")
    wait_for_promise(lambda: cluster.get_replica_states("vol0")["server0"] != "in_sync",
                     "the host refuses the revoked server", 40)


def test_leader_without_nodes_passes_the_repairs_on(start_cluster):
    cluster = start_cluster(controllers=3, disks_per_server=1, disk_size="256M", enable_partitions=True,
                            set=["controller.rebuild_delay=3s"])
    cluster.create_volume("vol0", "64M", ["server0", "server1"])
    with connect_nbd(cluster.attach_volume("vol0")) as client:
        leader = cluster.run_json("status")["leader"]
        cluster.run("cluster", "partition", leader, "server0,server1,server2,host0")
        time.sleep(6)
        cluster.run("cluster", "kill", "server0")
        client.pwrite(b"a" * MIB, 0)
    wait_for_promise(lambda: cluster.get_replica_states("vol0").get("server2") == "in_sync",
                     "the replica is rebuilt", 75)
    for _ in range(10):  # Each command starts at a random controller.
        check_promise(cluster.list_servers()["server1"]["state"] == "up", "a running server is shown as down")


def test_leader_without_one_server_passes_the_repairs_on(start_cluster):
    cluster = start_cluster(controllers=2, disks_per_server=1, disk_size="256M", enable_partitions=True)
    cluster.create_attached_volumes(1, "64M", lambda _: ["server0", "server1"])
    cluster.run("cluster", "partition", cluster.run_json("status")["leader"], "server2")
    cluster.run("server", "drain", "server0")
    wait_for_promise(lambda: cluster.get_replica_states("vol0").get("server2") == "in_sync",
                     "the replica has moved", 60)


@pytest.mark.isolated
@pytest.mark.parametrize("partition_age", [0, 8])
def test_handover_avoids_a_controller_without_etcd(start_cluster, exit_stack, partition_age):
    cluster = start_cluster(servers=2, hosts=2, controllers=2, enable_partitions=True)
    for index, client in enumerate(connect_standby_and_owner(cluster, exit_stack)):
        cluster.run("cluster", "partition", f"controller{index}", "etcd0")
        time.sleep(partition_age)
        check_write_wait(client, f"controller{index} cut off")
        cluster.run("cluster", "heal")
        wait_until(lambda: cluster.read_metrics(f"controller{index}")["sidewinder_controller_etcd_up"])


@pytest.mark.isolated
@pytest.mark.parametrize("role", ["controller", "etcd"])
def test_handover_avoids_a_paused_node(start_cluster, exit_stack, role):
    cluster = start_cluster(servers=2, hosts=2, controllers=3, etcd_members=3)
    clients = connect_standby_and_owner(cluster, exit_stack)
    for index, node in enumerate(cluster.get_node_names(role)):
        cluster.run("cluster", "pause", node)
        check_write_wait(clients[index % 2], f"{node} paused")
        cluster.run("cluster", "resume", node)
        time.sleep(3)


@pytest.mark.isolated
@pytest.mark.parametrize("role", ["controller", "etcd"])
def test_quorum_ejection_avoids_a_paused_node(start_cluster, role):
    cluster = start_cluster(servers=2, controllers=3, etcd_members=3,
                            set=["controller.default_fencing=quorum"])
    for node, uri in zip(cluster.get_node_names(role), cluster.create_attached_volumes(3, "1G").values()):
        with connect_nbd(uri) as client:
            client.pwrite(b"d" * 4096, 0)
            cluster.run("fault", "freeze", "server0")
            cluster.run("cluster", "pause", node)
            check_write_wait(client, f"{node} paused")
        cluster.run("cluster", "resume", node)
        cluster.run("fault", "clear", "server0")
        time.sleep(3)
        cluster.wait_until_healthy()


def find_etcd_leader(cluster):
    return next((name for name in cluster.get_node_names("etcd")
                 if cluster.read_metrics(name)["etcd_server_is_leader"]), None)


@pytest.mark.isolated
def test_handover_repeats_a_write_that_an_election_has_lost(start_cluster, exit_stack):
    cluster = start_cluster(servers=2, hosts=2, etcd_members=3)
    clients = connect_standby_and_owner(cluster, exit_stack)
    for index in range(12):
        leader = wait_until(lambda: find_etcd_leader(cluster), "etcd has a leader")
        cluster.run("cluster", "pause", leader)
        time.sleep(0.35)  # Until shortly before the election.
        check_write_wait(clients[index % 2], f"the leader {leader} paused")
        cluster.run("cluster", "resume", leader)
        time.sleep(1)
