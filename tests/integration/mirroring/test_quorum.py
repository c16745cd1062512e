"""Volumes in quorum mode, on real processes."""

import time

import pytest

from case_helpers import get_released_executable, wait_for_request
from control_helpers import list_events, wait_for_control_plane
from harness import SIDEWINDER_EXECUTABLE, CommandError, connect_nbd, wait_until

OLD_DATA, NEW_DATA = b"o" * 4096, b"n" * 4096
MAX_TAKEOVER_SECONDS = 10


def create_written_volume(cluster, name, servers, *options):
    cluster.run("volume", "create", name, "--size", "8M", "--servers", ",".join(servers), *options)
    uri = cluster.attach_volume(name)
    with connect_nbd(uri) as client:
        client.pwrite(OLD_DATA, 0)
    return uri


def get_modes(volume):
    return volume["fencing"], volume["effective_fencing"]


@pytest.mark.parametrize("replica_count", [2, 3])
def test_takeover_skips_an_isolated_server_and_its_host_answers_nothing(start_cluster, replica_count):
    cluster = start_cluster(disks_per_server=1, hosts=2, enable_partitions=True)
    uri = create_written_volume(cluster, "vol0", cluster.get_node_names("server")[:replica_count],
                                "--fencing", "quorum")
    with connect_nbd(uri) as old_client:
        cluster.run("cluster", "partition", "host0,server0", "controller0,host1,server1,server2")
        start_time = time.monotonic()
        volume = cluster.run_json("volume", "attach", "vol0", "--host", "host1", "--takeover")
        with connect_nbd(volume["nbd_uri"]) as client:
            assert client.pread(4096, 0) == OLD_DATA
            client.pwrite(NEW_DATA, 0)
            assert time.monotonic() - start_time < MAX_TAKEOVER_SECONDS
            old_client.aio_pread(bytearray(4096), 0)
            assert not wait_for_request(old_client, old_client.aio_pwrite(OLD_DATA, 1 << 20), 3)
            assert old_client.aio_in_flight() == 2
            cluster.run("cluster", "kill", "host0")
            cluster.run("cluster", "heal")
            cluster.wait_until_healthy()
            assert client.pread(4096, 0) + client.pread(4096, 1 << 20) == NEW_DATA + bytes(4096)
    assert cluster.run_json("volume", "scrub", "vol0")["mismatch_bytes"] == 0


def test_takeover_serves_if_the_isolated_rack_can_still_send(start_cluster):
    cluster = start_cluster(disks_per_server=1, hosts=2, enable_partitions=True)
    uri = create_written_volume(cluster, "vol0", ["server0", "server1"], "--fencing", "quorum")
    with connect_nbd(uri) as old_client:
        cluster.run("cluster", "partition", "controller0,host1,server1,server2", "host0,server0", "--one-way")
        assert not wait_for_request(old_client, old_client.aio_pwrite(NEW_DATA, 1 << 20), 3)
        volume = cluster.run_json("volume", "attach", "vol0", "--host", "host1", "--takeover")
        with connect_nbd(volume["nbd_uri"]) as client:
            assert client.pread(4096, 0) == OLD_DATA
        cluster.run("cluster", "kill", "host0")


@pytest.mark.parametrize("trusts_etcd", [False, True])
def test_site_power_loss_with_a_dead_server_needs_at_most_one_command(start_cluster, start_load, trusts_etcd):
    cluster = start_cluster(disks_per_server=1, hosts=2, enable_power_loss=True,
                            set=["controller.default_fencing=quorum",
                                 f"controller.trust_etcd_after_restart={str(trusts_etcd).lower()}"])
    uris = cluster.create_attached_volumes(4, "1G", lambda index: ("server0", f"server{1 + index % 2}"))
    load = start_load(uris, rate=200, working_set="2M")
    load.wait_for_writes(100)
    nodes = list(cluster.list_nodes())
    cluster.run("cluster", "power-loss", *nodes)
    cluster.run("cluster", "start", *(node for node in nodes if node != "server0"))

    def list_states():
        return {volume["state"] for volume in cluster.list_volumes().values()}

    if not trusts_etcd:
        wait_for_control_plane(lambda: "controller confirm-etcd" in cluster.run("status", check=False).stdout,
                               "the status names the command")
        assert list_states() == {"stalled"}
        cluster.run("controller", "confirm-etcd")
    wait_for_control_plane(lambda: list_states() == {"degraded"}, "every volume serves")
    load.read_back()
    load.stop().check(max_latency_ms=None)


def test_volume_of_a_dead_host_can_lose_one_server_and_is_repaired(start_cluster):
    cluster = start_cluster(disks_per_server=1, hosts=2, set=["controller.rebuild_delay=6s"])
    uri = create_written_volume(cluster, "vol0", ["server0", "server1"], "--fencing", "quorum")
    cluster.run("cluster", "kill", "host0")
    wait_until(lambda: "is down" in cluster.get_volume("vol0")["wait_reason"], "host0 is down")
    wait_until(lambda: cluster.run("server", "ok-to-stop", "server0", check=False).returncode == 0,
               "server0 may stop")
    assert cluster.run("server", "ok-to-stop", "server0", "server1", check=False).returncode != 0
    cluster.run("cluster", "kill", "server0")
    wait_until(lambda: cluster.get_replica_states("vol0").get("server2") == "in_sync", "vol0 is repaired")
    cluster.run("cluster", "start", "host0")
    wait_until(lambda: cluster.get_volume("vol0")["state"] != "stalled", "host0 serves again")
    with connect_nbd(uri, timeout=30) as client:
        assert client.pread(4096, 0) == OLD_DATA


def test_loss_of_an_isolated_server_risks_no_data_although_its_host_returns(start_cluster):
    cluster = start_cluster(disks_per_server=1, hosts=2, enable_partitions=True)
    uri = create_written_volume(cluster, "vol0", ["server0", "server1"], "--fencing", "quorum")
    with connect_nbd(uri) as old_client:
        cluster.run("cluster", "partition", "host0,server0", "controller0,host1,server1,server2")
        assert not wait_for_request(old_client, old_client.aio_pwrite(NEW_DATA, 1 << 20), 3)
        cluster.run("cluster", "kill", "server0")
        wait_until(lambda: "is down" in cluster.get_volume("vol0")["wait_reason"], "host0 is down", 60)
        assert "No data is at risk" in cluster.run("server", "declare-lost", "server0").stdout
        cluster.run("cluster", "heal")
        wait_until(lambda: "in-sync replica: server0" in cluster.get_volume("vol0")["wait_reason"],
                   "host0 waits for server0")
        volume = cluster.run_json("volume", "attach", "vol0", "--host", "host1", "--takeover")
    with connect_nbd(volume["nbd_uri"], timeout=30) as client:
        assert client.pread(4096, 0) == OLD_DATA
    wait_until(lambda: cluster.get_replica_states("vol0").get("server2") == "in_sync", "vol0 is repaired")


def test_mode_changes_under_load_and_invalid_modes_change_nothing(start_cluster, start_load):
    cluster = start_cluster(servers=2, disks_per_server=1)
    load = start_load(cluster.create_attached_volumes(1, "1G"), rate=200, working_set="2M")
    assert get_modes(cluster.get_volume("vol0")) == ("all", "all")
    for mode in ("quorum", "all", "quorum"):
        cluster.run("volume", "fencing", "vol0", mode)
        wait_until(lambda: get_modes(cluster.get_volume("vol0")) == (mode, mode), f"{mode} is in effect")
    for arguments, cause in ((("volume", "fencing", "vol0", "etcd"), "MODE"),
                             (("volume", "fencing", "absent", "all"), "does not exist"),
                             (("volume", "create", "vol1", "--size", "1G", "--fencing", "any"), "--fencing")):
        with pytest.raises(CommandError, match=f"returned .*{cause}"):
            cluster.run(*arguments)
    assert [get_modes(volume) for volume in cluster.list_volumes().values()] == [("quorum", "quorum")]
    assert len(list_events(cluster, "volume_fencing_set")) == 3
    load.read_back()
    load.stop().check()
    assert cluster.get_volume("vol0")["ejection_count"] == 0


def test_nodes_of_an_earlier_release_refuse_quorum_mode(start_cluster):
    released_executable = get_released_executable("bb4060c")
    cluster = start_cluster(servers=2, disks_per_server=1, hosts=2, controllers=2,
                            executable=released_executable)
    uri = create_written_volume(cluster, "vol0", ["server0", "server1"])
    cluster.executable = SIDEWINDER_EXECUTABLE

    def restart_node(name, executable):
        cluster.run("cluster", "stop", name)
        cluster.executable = executable
        cluster.run("cluster", "start", name, check=False)
        cluster.executable = SIDEWINDER_EXECUTABLE

    def enable_mode():
        return cluster.run("volume", "fencing", "vol0", "quorum", check=False)

    with pytest.raises(CommandError, match="the controller runs an earlier release"):
        cluster.run("volume", "create", "vol1", "--size", "8M", "--fencing", "quorum")
    restart_node("controller0", SIDEWINDER_EXECUTABLE)
    for name in ("controller1", "host0", "server0", "server1"):
        wait_until(lambda: f"{name} runs a release" in enable_mode().stderr, f"{name} is named")
        restart_node(name, SIDEWINDER_EXECUTABLE)
    assert list(cluster.list_volumes()) == ["vol0"] and not list_events(cluster, "volume_fencing_set")
    wait_until(lambda: enable_mode().returncode == 0, "the mode is accepted")
    wait_until(lambda: get_modes(cluster.get_volume("vol0")) == ("quorum", "quorum"), "it is in effect")
    with pytest.raises(CommandError, match="host1 runs a release before 3.0.0"):
        cluster.run("volume", "attach", "vol0", "--host", "host1", "--takeover")

    restart_node("host0", released_executable)
    wait_until(lambda: "format_version=2" in (cluster.directory / "host0/host.log").read_text(),
               "the earlier release refuses the state file")
    restart_node("host0", SIDEWINDER_EXECUTABLE)
    cluster.wait_until_healthy()
    with connect_nbd(uri, timeout=30) as client:
        assert client.pread(4096, 0) == OLD_DATA
