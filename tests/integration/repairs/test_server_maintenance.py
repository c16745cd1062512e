"""`server maintenance`, and the return of a server whose replicas are being rebuilt."""

import time

import pytest

from control_helpers import list_check_codes, list_events, list_replica_servers
from harness import CommandError, connect_nbd, wait_until

MIB = 2**20


def list_servers_in_maintenance(cluster):
    return [name for name, server in cluster.list_servers().items()
            if int(server["maintenance_end_unix_milliseconds"])]


def test_invalid_request_changes_nothing(cluster):
    for arguments, cause in [
            (["server0"], "exactly one of --duration and --end"),
            (["server0", "--duration", "1m", "--end"], "exactly one of --duration and --end"),
            (["server0", "--duration", "30"], "is not a duration"),
            (["server0", "--duration", "0s"], "must be from 1s to 7d"),
            (["server0", "--duration", "8d"], "must be from 1s to 7d"),
            (["server0", "server9", "--duration", "1m"], "server server9 does not exist"),
            (["server0", "a/b", "--duration", "1m"], "is invalid")]:
        with pytest.raises(CommandError, match=cause):
            cluster.run("server", "maintenance", *arguments)
    assert list_servers_in_maintenance(cluster) == []


def test_maintenance_expires(cluster):
    cluster.run("server", "maintenance", "server0", "server1", "--duration", "1h")
    cluster.run("server", "maintenance", "server1", "--duration", "1s")
    wait_until(lambda: list_servers_in_maintenance(cluster) == ["server0"], "server1 leaves its maintenance")
    assert "In maintenance until" in cluster.run("server", "show", "server0").stdout


def test_rebuild_waits_for_the_maintenance_and_is_cancelled_by_the_return(start_cluster):
    cluster = start_cluster(server_bandwidth="2M", set="controller.rebuild_delay=1s")
    cluster.create_volume("vol0", servers=("server0", "server1"))
    with connect_nbd(cluster.attach_volume("vol0")) as client:
        for offset in range(0, 64 * MIB, MIB):
            client.pwrite(b"a" * MIB, offset)
        cluster.run("server", "maintenance", "server0", "--duration", "30m")
        cluster.run("cluster", "stop", "server0")
        client.pwrite(b"b" * 4096, 0)
        wait_until(lambda: "SERVER_DOWN" in list_check_codes(cluster), "server0 is reported as down")
        time.sleep(3)
        assert "SERVER_MAINTENANCE" in list_check_codes(cluster)
        assert len(cluster.get_replica_states("vol0")) == 2

        cluster.run("server", "maintenance", "server0", "--end")
        wait_until(lambda: "server2" in cluster.get_replica_states("vol0"), "the rebuild starts")
        cluster.run("cluster", "start", "server0")
        cluster.run("status", "--wait", "--timeout", "60s")
        assert sorted(list_replica_servers(cluster.get_volume("vol0"))) == ["server0", "server1"]
        assert len(list_events(cluster, "replica_move_cancelled")) == 1
        cluster.run("cluster", "kill", "server1")
        assert client.pread(8192, 0) == b"b" * 4096 + b"a" * 4096
