"""A call or an etcd transaction that takes effect late undoes no later request."""

import re
import select
import socket
import subprocess
import threading
import time

import nbd
import pytest

from case_helpers import check_promise, find_active_etcd_follower, wait_for_promise
from harness import connect_nbd, wait_until

OPTIONS = dict(servers=2, hosts=2, disks_per_server=1, disk_size="256M")


def start_command(cluster, exit_stack, addresses, command):
    """Starts `command` with only the controllers at `addresses`."""
    config_path = cluster.directory / "admin" / f"{addresses[0]}.toml"
    config = (cluster.directory / "admin/admin.toml").read_text()
    config_path.write_text(re.sub(r"controllers = \[[^]]*\]", f"controllers = {addresses}", config))
    process = exit_stack.enter_context(subprocess.Popen(
        [cluster.executable, *command.split(), "--config", config_path], text=True,
        stdout=subprocess.DEVNULL, stderr=subprocess.PIPE))
    exit_stack.callback(process.kill)
    return process


def get_address(cluster, controller):
    return cluster.list_nodes()[controller]["rpc_address"]


def forward_until_method(listener, upstream, method, delayed_chunks):
    with listener, listener.accept()[0] as client:
        while readable := select.select([client, upstream], [], [], 0.3 if delayed_chunks else 20)[0]:
            for source in readable:
                if not (chunk := source.recv(65536)):
                    return
                if source is client and (delayed_chunks or method.encode() in chunk):
                    delayed_chunks.append(chunk)
                else:
                    (upstream if source is client else client).sendall(chunk)


def run_with_delayed_attempt(cluster, exit_stack, method, command, setup_commands=()):
    """Runs `command`, whose first call of `method` a proxy holds. Returns a function that delivers it."""
    address = get_address(cluster, "controller0")
    ip_address, port = address.rsplit(":", 1)
    chunks = []
    for _ in range(40):  # The command chooses its first address at random.
        for setup_command in setup_commands:
            cluster.run(*setup_command.split(), check=False)
        listener = socket.create_server((ip_address, 0))
        addresses = [f"{ip_address}:{listener.getsockname()[1]}", address]
        upstream = exit_stack.enter_context(socket.create_connection((ip_address, int(port))))
        threading.Thread(target=forward_until_method, args=(listener, upstream, method, chunks),
                         daemon=True).start()
        start_command(cluster, exit_stack, addresses, command).wait(60)
        if chunks:
            break
    assert chunks

    def deliver_attempt():
        upstream.sendall(b"".join(chunks))
        time.sleep(2)

    return deliver_attempt


ATTACH = "volume attach vol0 --host host0"
CREATE = "volume create vol0 --size 16M"
DELETE = "volume delete vol0 --yes"
DETACH = "volume detach vol0"
# The delayed method, the commands before its own, that command, and the later commands.
LATE_CALLS = {
    "detach_of_a_detached_volume": ("DetachVolume", [], DETACH, [ATTACH]),
    "detach_of_a_predecessor": ("DetachVolume", [ATTACH], DETACH, [DELETE, CREATE, ATTACH]),
    "resize_of_a_predecessor": ("ResizeVolume", [], "volume resize vol0 --size 32M", [DELETE, CREATE]),
    "creation": ("CreateVolume", [DELETE], CREATE, [DELETE]),
    "refused_deletion": ("DeleteVolume", [ATTACH], DELETE, [DETACH]),
    "limit": ("SetVolumeLimits", [], "volume limit vol0 --iops 1", ["volume limit vol0 --iops 0"]),
    "handover": ("HandOverVolume", [ATTACH, "volume attach vol0 --host host1 --standby"],
                 "volume handover vol0 --host host1", ["volume handover vol0 --host host0"]),
    "drain": ("DrainServer", [], "server drain server1 --cancel", ["server drain server1"]),
    "background_limit": ("SetBackgroundLimit", [], "server background-limit --fraction 0.9",
                         ["server background-limit --reset"]),
    "allow": ("AllowHost", ["cluster stop host1"], "host allow host1", ["host remove host1"]),
}


@pytest.mark.parametrize("case", LATE_CALLS)
def test_delayed_attempt_of_a_finished_command_changes_nothing(start_cluster, exit_stack, case):
    method, setup_commands, command, later_commands = LATE_CALLS[case]
    cluster = start_cluster(transport="plaintext", **OPTIONS)

    def get_state():
        return ([(volume["host"], volume["size_bytes"], volume["iops_limit"])
                 for volume in cluster.list_volumes().values()],
                [(server["draining"], server["background_fraction"])
                 for server in cluster.list_servers().values()],
                cluster.run("certificate", "list-revoked").stdout)

    cluster.run(*CREATE.split())
    deliver_attempt = run_with_delayed_attempt(cluster, exit_stack, method, command, setup_commands)
    for later_command in later_commands:
        cluster.run(*later_command.split())
    expected_state = get_state()
    deliver_attempt()
    check_promise(get_state() == expected_state, f"{expected_state} became {get_state()}")


def test_resumed_controller_spares_a_later_attachment(start_cluster, exit_stack):
    cluster = start_cluster(controllers=2, **OPTIONS)
    first_addresses, second_addresses = ([get_address(cluster, f"controller{index}")] for index in (0, 1))

    def run_on_controller1(*commands):
        for command in commands:
            assert start_command(cluster, exit_stack, second_addresses, command).wait(60) == 0, command

    cluster.run("cluster", "stop", "controller0")  # Every node fails over, so the pause delays no other call.
    time.sleep(2)
    run_on_controller1(CREATE, ATTACH, DETACH)
    cluster.run("cluster", "start", "controller0")
    time.sleep(3)
    run_on_controller1("fault freeze server0 --duration 3s", "fault freeze server1 --duration 3s")
    first_attach = start_command(cluster, exit_stack, first_addresses, ATTACH)
    uri = wait_until(lambda: cluster.get_volume("vol0")["nbd_uri"], "the attach is recorded")
    time.sleep(0.2)
    cluster.run("cluster", "pause", "controller0")
    first_attach.terminate()
    run_on_controller1(DETACH, ATTACH)
    client = exit_stack.enter_context(connect_nbd(uri))
    client.pwrite(b"a" * 4096, 0)
    cluster.run("cluster", "resume", "controller0")
    time.sleep(4)
    try:
        client.pwrite(b"b" * 4096, 0)
    except nbd.Error as error:
        check_promise(False, f"the guest's write failed with {error.errno}")


def test_repeat_of_a_recorded_attach_is_not_refused(start_cluster, exit_stack):
    cluster = start_cluster(controllers=2, **OPTIONS)
    addresses = [get_address(cluster, f"controller{index}") for index in (0, 1)]
    cluster.run(*CREATE.split())
    cluster.run("cluster", "stop", "controller1")
    time.sleep(2)
    for server in ("server0", "server1"):
        cluster.run("fault", "freeze", server, "--duration", "5s")
    attach = start_command(cluster, exit_stack, addresses, ATTACH)
    wait_until(lambda: cluster.get_volume("vol0")["host"], "the attach is recorded")
    cluster.run("cluster", "start", "controller1")
    time.sleep(2)
    cluster.run("cluster", "pause", "host0")
    cluster.run("cluster", "kill", "controller0")
    time.sleep(6)
    cluster.run("cluster", "resume", "host0")
    error_text = attach.communicate(timeout=60)[1]
    check_promise("choose another host" not in error_text, error_text)


def test_late_etcd_transaction_does_not_bring_a_deleted_volume_back(start_cluster, exit_stack):
    cluster = start_cluster(etcd_members=3, enable_partitions=True, **OPTIONS)
    for _ in range(4):
        member = find_active_etcd_follower(cluster)
        cluster.run("cluster", "pause", "server0")  # Holds the creation before its commit.
        creation = start_command(cluster, exit_stack, [get_address(cluster, "controller0")], CREATE)
        time.sleep(0.5)
        cluster.run("cluster", "partition", member, ",".join({"etcd0", "etcd1", "etcd2"} - {member}))
        cluster.run("cluster", "resume", "server0")
        is_deleted = creation.wait(60) == 0 and cluster.run(*DELETE.split(), check=False).returncode == 0
        time.sleep(0.5)
        cluster.run("cluster", "heal")
        time.sleep(2)
        check_promise(not (is_deleted and cluster.list_volumes()), "the deleted volume exists again")
        cluster.run(*DELETE.split(), check=False)


def test_interrupted_creation_leaves_no_replica(start_cluster, exit_stack):
    cluster = start_cluster(**OPTIONS)

    def count_replicas():
        return cluster.run_json("server", "show", "server0")["disks"][0]["report"]["replica_count"]

    cluster.run("cluster", "pause", "server1")
    start_command(cluster, exit_stack, [get_address(cluster, "controller0")],
                  f"{CREATE} --servers server0,server1")
    wait_until(count_replicas, "the first replica exists")
    cluster.run("cluster", "kill", "controller0")
    cluster.run("cluster", "resume", "server1")
    cluster.run("cluster", "start", "controller0")
    cluster.wait_until_healthy()
    wait_for_promise(lambda: not count_replicas(), "the replica is deleted", 20)


def test_interrupted_move_leaves_no_replica(start_cluster, exit_stack):
    cluster = start_cluster(**{**OPTIONS, "servers": 3})
    cluster.create_volume("vol0", "16M", ("server0", "server1"))

    def count_replicas():
        return cluster.run_json("server", "show", "server2")["disks"][0]["report"]["replica_count"]

    cluster.run("cluster", "pause", "server1")  # Holds the move at its labels.
    move = start_command(cluster, exit_stack, [get_address(cluster, "controller0")],
                         "volume move vol0 --from server0 --to server2")
    wait_until(count_replicas, "the replacement exists")
    move.kill()
    cluster.run("cluster", "kill", "controller0")
    cluster.run("cluster", "resume", "server1")
    cluster.run("cluster", "start", "controller0")
    cluster.wait_until_healthy()
    wait_for_promise(lambda: not count_replicas(), "the replacement is deleted", 25)
    assert [replica["server"] for replica in cluster.get_volume("vol0")["replicas"]] == ["server0", "server1"]
