"""The repair of a volume whose host is down, and that host's return."""

import pytest

from case_helpers import known_bug, wait_for_promise
from control_helpers import list_check_codes, list_events, list_replica_servers
from harness import CommandError, wait_until
from restore_helpers import add_node, restore_etcd, save_snapshot, wait_for_recovery
from scripted_clients import ScriptedGuest, attach_volume

OLD_DATA = b"o" * 4096
NEW_DATA = b"n" * 4096


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(disks_per_server=1, hosts=2, set="controller.rebuild_delay=1s")
    cluster.create_volume("vol0", "1G", ("server0", "server1"))
    return cluster


def wait_for_suspension(cluster):
    wait_until(lambda: list_events(cluster, "owner_suspended"), "the owner is suspended")
    wait_until(lambda: not cluster.get_volume("vol0").get("repair_host"), "the volume is clean")


@pytest.mark.parametrize("frontend", ["nbd", "vhost-user"])
def test_vm_outlives_a_rebuild_without_its_daemon(cluster, exit_stack, frontend):
    guest = ScriptedGuest(exit_stack, attach_volume(cluster, "host0"), frontend)
    guest.write_data(0, OLD_DATA)
    cluster.run("cluster", "kill", "host0")
    guest.submit_request(1, guest.WRITE, 4096, data=NEW_DATA)
    wait_for_suspension(cluster)
    cluster.run("cluster", "kill", "server0")
    wait_until(lambda: list_replica_servers(cluster.get_volume("vol0")) == ["server1", "server2"],
               "the replica is rebuilt")

    cluster.run("cluster", "start", "host0")
    guest.wait_for_request(1)
    cluster.wait_until_healthy()
    cluster.run("cluster", "kill", "server1")
    assert (guest.read_data(0), guest.read_data(4096)) == (OLD_DATA, NEW_DATA)
    assert "CLIENT_REFUSED" not in list_check_codes(cluster)


def test_suspended_volume_stays_attached_for_commands(cluster):
    cluster.attach_volume("vol0")
    cluster.run("cluster", "power-loss", "host0")
    wait_for_suspension(cluster)
    volume, = cluster.run_json("volume", "list", "--host", "host0")
    assert (volume["host"], volume["state"]) == ("host0", "stalled")
    assert "HOST_DOWN" in list_check_codes(cluster)
    for arguments, cause in [(["volume", "attach", "vol0", "--host", "host1"], "already attached to host0"),
                             (["volume", "attach", "vol0", "--host", "host1", "--standby"], "which is down"),
                             (["volume", "resize", "vol0", "--size", "2G"], "host host0 does not answer"),
                             (["volume", "delete", "vol0", "--yes"], "is attached to host0"),
                             (["volume", "detach", "vol0"], "use --force"),
                             (["host", "remove", "host0"], "holds 1 volumes")]:
        with pytest.raises(CommandError, match=cause):
            cluster.run(*arguments)
    cluster.run("server", "ok-to-stop", "server0")
    cluster.run("volume", "detach", "vol0", "--force")
    cluster.run("volume", "delete", "vol0", "--yes")


def test_restore_of_etcd_keeps_a_later_suspension(cluster, exit_stack):
    guest = ScriptedGuest(exit_stack, attach_volume(cluster, "host0"), "vhost-user")
    guest.write_data(0, OLD_DATA)
    save_snapshot(cluster)
    cluster.run("cluster", "kill", "host0")
    guest.submit_request(1, guest.WRITE, 4096, data=NEW_DATA)
    wait_for_suspension(cluster)
    restore_etcd(cluster)
    wait_for_recovery(cluster)
    assert cluster.get_volume("vol0")["host"] == "host0"
    cluster.run("cluster", "start", "host0")
    guest.wait_for_request(1)
    assert (guest.read_data(0), guest.read_data(4096)) == (OLD_DATA, NEW_DATA)


@known_bug("a restore recovers a suspension only from a signed grant that names a registered host",
           r".* until vol0 is attached to host\d")
@pytest.mark.parametrize("transport, is_host_in_snapshot", [("plaintext", True), ("tls", False)])
def test_suspended_volume_is_attached_after_a_restore(start_cluster, transport, is_host_in_snapshot):
    cluster = start_cluster(disks_per_server=1, hosts=2, transport=transport,
                            set="controller.rebuild_delay=1s")
    cluster.create_volume("vol0", "64M", ("server0", "server1"))
    save_snapshot(cluster)
    host = "host0" if is_host_in_snapshot else add_node(cluster, "host")
    cluster.attach_volume("vol0", host)
    cluster.run("cluster", "kill", host)
    wait_for_suspension(cluster)
    restore_etcd(cluster)
    wait_for_recovery(cluster)
    cluster.run("cluster", "start", host)
    wait_for_promise(lambda: cluster.get_volume("vol0")["host"] == host, f"vol0 is attached to {host}",
                     timeout=5)


def test_restore_of_etcd_keeps_a_later_detach(cluster):
    cluster.attach_volume("vol0")
    cluster.run("cluster", "kill", "host0")
    wait_for_suspension(cluster)
    save_snapshot(cluster)
    cluster.run("volume", "detach", "vol0", "--force")
    restore_etcd(cluster)
    wait_for_recovery(cluster)
    assert not cluster.get_volume("vol0")["host"]
