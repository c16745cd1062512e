"""A cluster refuses foreign etcd members, nodes, disks and state files, and keeps its id in a restore."""

import hashlib
import re
import shutil
import subprocess
import time
import tomllib
from contextlib import suppress

import pytest

from case_helpers import check_promise, get_released_executable, known_bug, upgrade_cluster
from control_helpers import list_check_codes, list_events, wait_for_control_plane
from harness import SIDEWINDER_EXECUTABLE, connect_nbd, wait_until
from restore_helpers import (NEW_DATA, OLD_DATA, add_node, check_content, create_written_volume,
                             has_search_ended, replace_etcd_data, restore_etcd, retry_command, save_snapshot,
                             stop_control_plane, wait_for_check, wait_for_recovery, write_volume)
from scripted_clients import restart_node

SERVERS = ("server0", "server1")
OPTIONS = dict(servers=2, hosts=1, disks_per_server=1, disk_size="128M")


def get_cluster_id(cluster):
    return cluster.run_json("status")["cluster_id"]


def get_config_path(cluster, node):
    return cluster.directory / node / f"{node.rstrip('0123456789')}.toml"


def get_setting(cluster, node, key):
    return tomllib.loads(get_config_path(cluster, node).read_text())[key]


def set_setting(cluster, node, key, value):
    path = get_config_path(cluster, node)
    text, count = re.subn(rf"^{key} = (\[[^\]]*\]|.*)$", f"{key} = {value!r}", path.read_text(), flags=re.M)
    assert count == 1
    path.write_text(text)


def read_log(cluster, node):
    return "".join(path.read_text() for path in (cluster.directory / node).glob("*.log"))


def wait_for_log(cluster, node, text):
    wait_until(lambda: text in read_log(cluster, node), f"{node} logs '{text}'")


def hash_file(path):
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha1").hexdigest()


def get_disk_path(cluster, server="server0"):
    return cluster.directory / server / "data/disk0.img"


def power_off(cluster, *nodes):
    cluster.run("cluster", "kill", *nodes)
    for node in nodes:
        shutil.rmtree(cluster.directory / node / "run")


@pytest.fixture
def start_written_cluster(start_cluster):
    def start(data=OLD_DATA, **options):
        cluster = start_cluster(**{**OPTIONS, **options})
        create_written_volume(cluster, data)
        for server in SERVERS:
            wait_until(lambda: has_cluster_id(cluster, server), f"the disk of {server} has the cluster id")
        return cluster

    return start


def has_cluster_id(cluster, server):
    with get_disk_path(cluster, server).open("rb") as disk:
        return bytes.fromhex(get_cluster_id(cluster))[::-1] in disk.read(512)


@pytest.fixture
def start_daemon(exit_stack):
    """Starts a node that is not expected to register, for which `cluster start` would wait."""
    def start(cluster, node):
        path = get_config_path(cluster, node)
        with (path.parent / "refused.log").open("a") as log:
            process = subprocess.Popen([cluster.executable, path.stem, "--config", path], stderr=log)
        exit_stack.callback(process.wait)
        exit_stack.callback(process.kill)
        return process

    return start


def share_authority(cluster, foreign, *nodes):
    """Gives `nodes` of `foreign` the credentials that the nodes of the same names have in `cluster`."""
    for node in nodes:
        for pattern in ("*.crt", "*.key"):
            for path in (cluster.directory / node).glob(pattern):
                shutil.copy(path, foreign.directory / node)


def reinstall_etcd_member(cluster, member):
    """Starts an empty etcd cluster of one member at the address of `member`."""
    cluster.run("cluster", "kill", member)
    shutil.rmtree(cluster.directory / member / "data/member")
    peer_url = get_setting(cluster, member, "initial-advertise-peer-urls")
    set_setting(cluster, member, "initial-cluster", f"{member}={peer_url}")
    cluster.run("cluster", "start", member)


def read_etcd_revision(endpoint):
    output = subprocess.check_output(["etcdctl", "--endpoints", endpoint, "get", "x", "--write-out=fields"])
    return int(re.search(rb'"Revision" : (\d+)', output)[1])


def test_empty_etcd_member_is_not_used_even_if_it_answers_alone(start_written_cluster, start_daemon):
    cluster = start_written_cluster(etcd_members=3, transport="plaintext")
    cluster_id = get_cluster_id(cluster)
    reinstall_etcd_member(cluster, "etcd0")
    wait_for_check(cluster, "FOREIGN_ETCD_MEMBER")
    cluster.run("cluster", "stop", "controller0", "etcd1", "etcd2")
    cluster.run("cluster", "stop", "etcd0")
    cluster.run("cluster", "start", "etcd0")
    start_daemon(cluster, "controller0")
    wait_until(lambda: "lacks a majority" in cluster.run("status", check=False).stderr, "status says why")
    cluster.run("cluster", "start", "etcd1", "etcd2")
    retry_command(cluster, "volume", "create", "vol1", "--size", "1M")
    assert (get_cluster_id(cluster), list_events(cluster, "etcd_restored")) == (cluster_id, [])
    assert read_etcd_revision(cluster.list_nodes()["etcd0"]["rpc_address"]) == 1


def test_controller_starts_while_it_reaches_one_etcd_member(start_written_cluster):
    cluster = start_written_cluster(etcd_members=3, enable_partitions=True)
    cluster.run("cluster", "stop", "controller0")
    cluster.run("cluster", "partition", "controller0", "etcd0,etcd1")
    cluster.run("cluster", "start", "controller0")
    wait_until(lambda: cluster.get_volume("vol0")["refreshed"], "the watch has reached etcd", timeout=10)


def test_controller_starts_with_one_of_two_endpoints_that_etcd_does_not_advertise(start_written_cluster):
    cluster = start_written_cluster(etcd_members=3, transport="plaintext")
    endpoints = get_setting(cluster, "controller0", "etcd_endpoints")[:2]
    cluster.run("cluster", "stop", "controller0", "etcd0")
    aliases = [re.sub(r"^([0-9.]+)", r"[::ffff:\1]", endpoint) for endpoint in endpoints]
    set_setting(cluster, "controller0", "etcd_endpoints", aliases)
    cluster.run("cluster", "start", "controller0")
    wait_until(lambda: cluster.get_volume("vol0")["refreshed"], "the watch has reached etcd", timeout=10)


def test_running_controller_refuses_the_etcd_data_of_another_cluster(start_written_cluster):
    cluster = start_written_cluster(transport="plaintext")
    foreign = start_written_cluster(transport="plaintext")
    foreign_id = get_cluster_id(foreign)
    stop_control_plane(foreign)
    cluster.run("cluster", "stop", "etcd0")
    endpoint = cluster.list_nodes()["etcd0"]["rpc_address"]
    set_setting(foreign, "etcd0", "listen-client-urls", f"http://{endpoint}")
    foreign.run("cluster", "start", "etcd0")
    wait_for_log(cluster, "controller0", f"{endpoint} has cluster_id={foreign_id}")
    assert "FOREIGN_ETCD_MEMBER" in list_check_codes(cluster)
    assert cluster.run("volume", "create", "vol1", "--size", "1M", check=False).returncode != 0
    keys = subprocess.check_output(["etcdctl", "--endpoints", endpoint, "get", "--prefix", "/",
                                    "--keys-only"])
    assert b"volumes/vol0" in keys and b"vol1" not in keys and b"controllers/" not in keys


@pytest.mark.parametrize("transport", ["tls", "plaintext"])
@pytest.mark.parametrize("node,is_rebooted", [("host0", False), ("server0", False), ("server0", True)])
def test_node_of_another_cluster_is_refused(start_written_cluster, start_daemon, transport, node,
                                            is_rebooted):
    cluster = start_written_cluster(transport=transport)
    foreign = start_written_cluster(NEW_DATA, transport=transport)
    cluster.run("cluster", "stop", node)
    power_off(foreign, node) if is_rebooted else foreign.run("cluster", "kill", node)
    digest = hash_file(get_disk_path(foreign))
    share_authority(cluster, foreign, node)
    set_setting(foreign, node, "controllers", get_setting(cluster, node, "controllers"))
    process = start_daemon(foreign, node)
    wait_for_check(cluster, "FOREIGN_NODE")
    wait_for_log(foreign, node, f"the node has cluster_id={get_cluster_id(foreign)}, but the controller has")
    if is_rebooted:
        assert hash_file(get_disk_path(foreign)) == digest
    cluster.run("cluster", "start", node)
    assert (list(cluster.list_volumes()), list_events(cluster, "etcd_restored")) == (["vol0"], [])
    check_content(cluster, OLD_DATA)
    process.kill()
    wait_until(lambda: "FOREIGN_NODE" not in list_check_codes(cluster), "the check clears")


def test_cluster_without_volumes_adopts_no_foreign_server(start_cluster, start_written_cluster, start_daemon):
    cluster = start_cluster(**OPTIONS, transport="plaintext")
    foreign = start_written_cluster(transport="plaintext")
    cluster.run("cluster", "stop", "server0")
    foreign.run("cluster", "stop", "server0")
    set_setting(foreign, "server0", "controllers", get_setting(cluster, "server0", "controllers"))
    start_daemon(foreign, "server0")
    wait_for_check(cluster, "FOREIGN_NODE")
    assert (get_cluster_id(cluster), cluster.list_volumes()) == ("", {})


@pytest.mark.parametrize("is_rebooted", [False, True])
def test_foreign_disk_is_untouched_until_it_is_erased(start_written_cluster, is_rebooted):
    cluster, foreign = start_written_cluster(), start_written_cluster(NEW_DATA)
    foreign.run("cluster", "down")
    foreign_disk = get_disk_path(foreign)
    digest = hash_file(foreign_disk)
    uri = cluster.get_volume("vol0")["nbd_uri"]
    cluster.run("cluster", "stop", "controller0")
    power_off(cluster, "server0") if is_rebooted else cluster.run("cluster", "kill", "server0")
    set_setting(cluster, "server0", "disks", [str(foreign_disk), "data/disk0.img"])
    cluster.run("cluster", "start", "server0")
    if is_rebooted:
        wait_until(lambda: read_log(cluster, "server0").count("once a controller confirms") == 2, "both wait")
    else:
        cluster.run("cluster", "kill", "server1")
        with connect_nbd(uri) as client:
            assert client.pread(len(OLD_DATA), 0) == OLD_DATA
        cluster.run("cluster", "start", "server1")
    cluster.run("cluster", "start", "controller0")
    wait_for_check(cluster, "FOREIGN_DISK")
    cluster.wait_until_healthy()
    assert "writing zeroes to the whole disk" in cluster.run("server", "show", "server0").stdout
    assert (hash_file(foreign_disk), list(cluster.list_volumes())) == (digest, ["vol0"])

    cluster.run("cluster", "stop", "server0")
    size = foreign_disk.stat().st_size
    with foreign_disk.open("wb") as disk:
        disk.truncate(size)
    cluster.run("cluster", "start", "server0")
    wait_until(lambda: cluster.run_json("status")["up_disk_count"] == 3, "the erased disk is used")
    check_content(cluster, OLD_DATA)


def test_foreign_state_file_is_ignored_and_kept(start_written_cluster):
    cluster, foreign = start_written_cluster(), start_written_cluster(NEW_DATA)
    for each_cluster in (cluster, foreign):
        each_cluster.run("cluster", "kill", "host0")
    run_directory = cluster.directory / "host0/run"
    paths = [path.rename(run_directory / path.name) for pattern in ("*.state", "*.sequence")
             for path in (foreign.directory / "host0/run").glob(pattern)]
    digests = list(map(hash_file, paths))
    cluster.run("cluster", "start", "host0")
    wait_for_log(cluster, "host0", f"{paths[0].name} has cluster_id={get_cluster_id(foreign)}")
    check_content(cluster, OLD_DATA)
    assert list(map(hash_file, paths)) == digests
    assert not list((run_directory / "sockets").glob(f"{paths[0].stem}*"))


@pytest.mark.parametrize("transport", ["tls", "plaintext"])
def test_foreign_server_at_a_reused_address_changes_nothing(start_written_cluster, start_daemon, transport):
    cluster = start_written_cluster(transport=transport)
    foreign = start_written_cluster(NEW_DATA, transport=transport)
    foreign.run("cluster", "stop", "server0")
    share_authority(cluster, foreign, "server0")
    for key in ("listen_address", "data_listen_address"):
        set_setting(foreign, "server0", key, get_setting(cluster, "server0", key))
    power_off(cluster, "host0")
    cluster.run("cluster", "stop", "server0")
    process = start_daemon(foreign, "server0")
    cluster.run("cluster", "start", "host0")
    wait_until(lambda: "at that address has cluster_id" in cluster.get_volume("vol0")["wait_reason"],
               "the host waits for its own server")
    assert not any(replica["missing"] for replica in cluster.get_volume("vol0")["replicas"])
    result = cluster.run("fault", "clear", "server0", check=False)
    assert "the node at its address has cluster_id" in result.stderr
    process.kill()
    process.wait()
    cluster.run("cluster", "start", "server0")
    cluster.wait_until_healthy()
    check_content(cluster, OLD_DATA)


def test_concurrent_first_creations_succeed_and_agree_on_one_id(start_cluster):
    cluster = start_cluster(**{**OPTIONS, "controllers": 3})
    cluster.create_attached_volumes(8, "1M")
    events = list_events(cluster, "cluster_id_created")
    assert [event["detail"] for event in events] == [f"cluster_id={get_cluster_id(cluster)}"]
    for server in cluster.get_node_names("server"):
        wait_until(lambda: has_cluster_id(cluster, server), f"the disk of {server} has the cluster id")


@pytest.mark.parametrize("uses_snapshot", [True, False])
def test_id_is_recovered_from_rebooted_servers_after_a_new_one(start_cluster, uses_snapshot):
    cluster = start_cluster(**OPTIONS)
    save_snapshot(cluster)
    create_written_volume(cluster, OLD_DATA)
    cluster_id = get_cluster_id(cluster)
    cluster.run("volume", "detach", "vol0")
    for server in SERVERS:
        wait_until(lambda: has_cluster_id(cluster, server), f"the disk of {server} has the cluster id")
    power_off(cluster, "host0", *SERVERS)
    stop_control_plane(cluster)
    replace_etcd_data(cluster, uses_snapshot)
    cluster.run("cluster", "start", "controller0", "host0")
    cluster.run("cluster", "add-node", "server")
    retry_command(cluster, "controller", "declare-restore")
    assert get_cluster_id(cluster) == ""
    cluster.run("cluster", "start", *SERVERS)
    check_content(cluster, OLD_DATA)
    assert get_cluster_id(cluster) == cluster_id
    wait_until(lambda: has_cluster_id(cluster, "server2"), "the new disk has the cluster id")


def test_upgrade_creates_an_id_that_outlasts_an_earlier_snapshot(start_cluster, start_load):
    cluster = start_cluster(**{**OPTIONS, "controllers": 2}, executable=get_released_executable("bb4060c"))
    uri = create_written_volume(cluster, OLD_DATA)
    cluster.create_volume("vol1", "16M")
    load = start_load({"vol1": cluster.attach_volume("vol1")}, rate=100)
    save_snapshot(cluster)
    upgrade_cluster(cluster)
    # One server's heartbeat creates the id, and every other node learns it from its next one.
    cluster_id = wait_until(lambda: get_cluster_id(cluster), "the cluster has an id")
    for server in SERVERS:
        wait_until(lambda: has_cluster_id(cluster, server), f"the disk of {server} has the cluster id")
    for path in (cluster.directory / "host0/run").glob("*.state"):
        wait_until(lambda: bytes.fromhex(cluster_id)[::-1] in path.read_bytes(), f"{path.name} has the id")
    write_volume(uri, NEW_DATA)
    restore_etcd(cluster)
    wait_for_recovery(cluster)
    wait_for_control_plane(lambda: get_cluster_id(cluster) == cluster_id, "the id is recovered")
    add_node(cluster, "server")
    check_content(cluster, NEW_DATA)
    load.stop().check(max_latency_ms=None)


def test_empty_etcd_takes_no_id_while_the_nodes_disagree(start_written_cluster, start_daemon):
    cluster = start_written_cluster(transport="plaintext")
    foreign = start_written_cluster(NEW_DATA, transport="plaintext")
    cluster_id = get_cluster_id(cluster)
    foreign.run("cluster", "stop", "server0")
    set_setting(foreign, "server0", "controllers", get_setting(cluster, "server0", "controllers"))
    process = start_daemon(foreign, "server0")
    wait_for_check(cluster, "FOREIGN_NODE")
    restore_etcd(cluster, uses_snapshot=False)
    time.sleep(5)
    assert (get_cluster_id(cluster), cluster.list_servers()) == ("", {})
    assert "FOREIGN_NODE" in list_check_codes(cluster)
    process.kill()
    check_content(cluster, OLD_DATA)
    assert (get_cluster_id(cluster), list(cluster.list_volumes())) == (cluster_id, ["vol0"])
    assert "FOREIGN_NODE" not in list_check_codes(cluster)


@known_bug("a foreign node without another controller is indistinguishable from the cluster's own",
           r"etcd took the foreign cluster_id=\S+")
def test_empty_etcd_takes_no_foreign_id_while_its_nodes_are_down(start_written_cluster, start_daemon):
    cluster = start_written_cluster(transport="plaintext")
    foreign = start_written_cluster(NEW_DATA, transport="plaintext")
    foreign_id = get_cluster_id(foreign)
    cluster.run("cluster", "stop", "host0", *SERVERS)
    restore_etcd(cluster, uses_snapshot=False)
    foreign.run("cluster", "stop", "server0")
    set_setting(foreign, "server0", "controllers", get_setting(cluster, "server0", "controllers"))
    start_daemon(foreign, "server0")
    with suppress(TimeoutError):
        wait_until(lambda: get_cluster_id(cluster), "etcd takes an id", timeout=10)
    check_promise(get_cluster_id(cluster) != foreign_id, f"etcd took the foreign cluster_id={foreign_id}")


@known_bug("an empty etcd with only new servers is indistinguishable from a new cluster",
           r"etcd has cluster_id=\S+, expected \S+")
def test_new_servers_create_no_id_in_an_empty_etcd(start_written_cluster):
    cluster = start_written_cluster()
    expected_id = get_cluster_id(cluster)
    cluster.run("cluster", "stop", "host0", *SERVERS)
    stop_control_plane(cluster)
    replace_etcd_data(cluster, uses_snapshot=False)
    cluster.run("cluster", "start", "controller0")
    for _ in range(2):
        cluster.run("cluster", "add-node", "server")
    wait_for_control_plane(lambda: cluster.run_json("status")["up_disk_count"] == 2, "the new disks are up")
    cluster.run("volume", "create", "vol1", "--size", "1M", check=False)
    with suppress(TimeoutError):
        wait_until(lambda: get_cluster_id(cluster), "etcd creates an id", timeout=10)
    actual_id = get_cluster_id(cluster)
    check_promise(actual_id in ("", expected_id), f"etcd has cluster_id={actual_id}, expected {expected_id}")


def test_new_controller_at_a_reused_address_adopts_no_node(start_cluster, start_written_cluster):
    cluster = start_cluster(**OPTIONS, transport="plaintext")
    cluster.run("cluster", "stop", "host0", *SERVERS)
    stop_control_plane(cluster)
    replace_etcd_data(cluster, uses_snapshot=False)
    foreign = start_written_cluster(transport="plaintext")
    cluster.run("cluster", "start", "controller0")
    own_addresses = get_setting(foreign, "server0", "controllers")
    reused_addresses = get_setting(cluster, "server0", "controllers")
    set_setting(foreign, "server0", "controllers", reused_addresses + own_addresses)

    def has_contacted_new_controller():
        restart_node(foreign, "server0")  # It starts with a random one of its controllers.
        return get_cluster_id(cluster) or "FOREIGN_NODE" in list_check_codes(cluster)

    wait_until(has_contacted_new_controller, "the foreign server contacts the new controller")
    time.sleep(3)
    assert (get_cluster_id(cluster), cluster.list_servers()) == ("", {})


def test_restore_during_the_upgrade_locks_out_no_stopped_host(start_cluster):
    cluster = start_cluster(**OPTIONS, executable=get_released_executable("bb4060c"))
    create_written_volume(cluster, OLD_DATA)
    cluster.create_volume("detached", "16M")
    save_snapshot(cluster)
    cluster.executable = SIDEWINDER_EXECUTABLE
    for node in ("controller0", "host0"):
        restart_node(cluster, node)
    time.sleep(4)  # The controller has passed its startup_delay, and the host has sent another heartbeat.
    cluster.run("cluster", "stop", "host0")
    restore_etcd(cluster)
    wait_for_control_plane(lambda: has_search_ended(cluster), "the search ends")
    restart_node(cluster, "server0")
    cluster_id = wait_until(lambda: get_cluster_id(cluster), "the cluster has an id")
    cluster.run("cluster", "start", "host0", check=False)
    assert "FOREIGN_NODE" not in list_check_codes(cluster)
    wait_for_log(cluster, "host0", f"this node has cluster_id={cluster_id}")
    check_content(cluster, OLD_DATA)
