"""A volume's state and a command's exit status say what is true."""

import pytest

from case_helpers import check_promise, wait_for_promise
from control_helpers import list_check_codes
from harness import connect_nbd, wait_until


@pytest.mark.parametrize("fault", [("cluster", "kill"), ("fault", "freeze")])
def test_idle_volumes_of_an_unavailable_server_are_degraded(start_cluster, fault):
    cluster = start_cluster(servers=2, disks_per_server=1, disk_size="256M")
    cluster.create_attached_volumes(2, "16M")
    cluster.run("volume", "detach", "vol1")
    cluster.run(*fault, "server0")
    wait_until(lambda: list_check_codes(cluster) & {"SERVER_DOWN", "SERVER_STALLED"}, "the fault is reported")
    status = cluster.run_json("status")
    check_promise((status["healthy_volume_count"], status["degraded_volume_count"]) == (0, 2), str(status))
    check_promise("VOLUME_DEGRADED" in list_check_codes(cluster), "no check names the volumes")
    check_promise(len(cluster.run_json("volume", "list", "--unhealthy")) == 2, "the list omits them")


def test_volume_with_an_unreadable_sector_is_not_healthy(start_cluster):
    cluster = start_cluster(servers=3, disks_per_server=1, disk_size="64M")
    cluster.create_volume("vol0", "32M", ["server0", "server1"])
    marker = b"a sector that is damaged twice..".ljust(512, b"m")
    with connect_nbd(cluster.attach_volume("vol0")) as client:
        client.pwrite(marker, 0)
        for index in range(512):  # Several times the journal's size.
            client.pwrite(b"f" * 65536, (1 + index % 256) * 65536)
    for server in ("server0", "server1"):
        offset = (cluster.directory / server / "data/disk0.img").read_bytes().rindex(marker)
        cluster.run("fault", "flip", server, "--offset", offset)
    assert "no replica can read" in cluster.run("volume", "scrub", "vol0", check=False).stderr
    check_promise(cluster.run_json("volume", "list", "--unhealthy"), "the volume shows as healthy")
    cluster.run("volume", "move", "vol0", "--from", "server0", "--wait", "--timeout", "60s")
    cluster.run("status", "--wait", "--timeout", "60s")


def test_takeover_that_waits_fails_and_flags_the_replicas(start_cluster):
    cluster = start_cluster(servers=2, hosts=2, disks_per_server=1, disk_size="256M", enable_partitions=True)
    with connect_nbd(cluster.create_attached_volumes(1, "16M")["vol0"]) as client:
        cluster.run("cluster", "partition", "host0", "controller0,server1")
        client.pwrite(b"n" * 4096, 0)
    cluster.run("cluster", "kill", "host0", "server0")
    result = cluster.run("volume", "attach", "vol0", "--host", "host1", "--takeover", check=False)
    check_promise(result.returncode == 1 and "not fenced" in result.stderr, f"status {result.returncode}")
    check_promise("unconfirmed" in cluster.run("volume", "show", "vol0").stdout, "server1 shows as in sync")
    cluster.run("cluster", "start", "server0")
    wait_for_promise(lambda: cluster.get_volume("vol0")["state"] == "healthy", "the takeover completes")
