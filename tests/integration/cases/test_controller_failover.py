"""A controller or an etcd member that cannot do its job leaves it to another."""

import time

import pytest

from case_helpers import MIB, check_promise, wait_for_promise
from control_helpers import list_check_codes, run_etcdctl
from harness import MAX_GUEST_WAIT_MS, connect_nbd, wait_until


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
