"""Outages and restarts of a whole failure domain."""

import os
import subprocess

from control_helpers import list_check_codes, list_events, list_replica_servers, wait_until_settled
from harness import REPOSITORY_ROOT, wait_until

RACK0_SERVERS = ("server0", "server1")
RACK_SETTINGS = [f"server{index}.failure_domain=rack{index // 2}" for index in range(6)]


def is_outside_rack0(replica):
    return replica["server"] not in RACK0_SERVERS


def run_rolling_restart(cluster, command, **variables):
    environment = {**os.environ, **variables, "SIDEWINDER_CLUSTER": str(cluster.directory),
                   "PATH": f"{cluster.executable.parent}:{os.environ['PATH']}"}
    script_path = REPOSITORY_ROOT / "packaging/examples/rolling_restart.sh"
    return subprocess.run(["bash", script_path, "sh", "-c", command], env=environment, capture_output=True,
                          text=True, timeout=300)


def test_lost_rack_needs_no_operator(start_cluster, start_load):
    cluster = start_cluster(servers=6, disks_per_server=1, hosts=2,
                            set=[*RACK_SETTINGS, "host0.failure_domain=rack0", "controller.rebuild_delay=2s"])
    assert [host["failure_domain"] for host in cluster.run_json("host", "list")] == ["rack0", ""]
    cluster.run("server", "pause-moves")
    uris = cluster.create_attached_volumes(4, "1G", lambda index: (f"server{index // 2}", "server2"))
    load = start_load(uris, rate=100, working_set="2M")
    load.wait_for_writes(50)
    assert "REPLICA_IN_HOST_DOMAIN" in list_check_codes(cluster)
    cluster.run("server", "resume-moves")
    wait_until(lambda: "REPLICA_IN_HOST_DOMAIN" not in list_check_codes(cluster), "the moves have started")
    wait_until_settled(cluster)
    assert len(list_events(cluster, "replica_move_started")) == 2

    load.drain_requests()
    for name in ("vol0", "vol2"):
        load.expect_takeover(name)
    cluster.run("cluster", "kill", "host0", *RACK0_SERVERS)
    for name in ("vol0", "vol2"):
        volume = cluster.run_json("volume", "attach", name, "--host", "host1", "--takeover")
        assert volume["state"] == "healthy"
        load.redirect_volume(name, volume["nbd_uri"])
    wait_until_settled(cluster, is_outside_rack0)
    load.read_back()
    load.stop().check(max_latency_ms=None)


def test_rolling_restart_script_restarts_each_rack_under_load(start_cluster, start_load):
    cluster = start_cluster(servers=6, disks_per_server=1, set=RACK_SETTINGS)
    load = start_load(cluster.create_attached_volumes(6, "1G"), rate=100, working_set="2M")
    placement = [list_replica_servers(volume) for volume in cluster.list_volumes().values()]
    process_ids = {node["pid"] for node in cluster.list_nodes().values() if node["role"] == "server"}

    refused = run_rolling_restart(cluster, "exit 0", DOMAINS="rack0 rack9")
    assert (refused.returncode, refused.stdout) == (1, "")
    failed = run_rolling_restart(cluster, "exit 3")
    assert failed.returncode == 1 and "server0 returned 3" in failed.stderr and "rack1." not in failed.stdout
    # Like a reboot, this command returns before the server stops.
    result = run_rolling_restart(
        cluster, '(sleep 1; sidewinder cluster kill "$0"; sidewinder cluster start "$0") >/dev/null 2>&1 &')
    assert result.returncode == 0, result.stderr
    assert not process_ids & {node["pid"] for node in cluster.list_nodes().values()}
    assert "SERVER_MAINTENANCE" not in list_check_codes(cluster)
    assert [list_replica_servers(volume) for volume in cluster.list_volumes().values()] == placement
    load.read_back()
    load.stop().check()
