"""Commands tell the truth about a volume whose host daemon is down or has just restarted."""

import shutil

import pytest

from harness import connect_nbd


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(servers=2, hosts=2, disks_per_server=1, disk_size="256M")
    cluster.create_attached_volumes(1, "16M")
    return cluster


def test_restarted_host_offers_the_size_that_commands_have_confirmed(cluster):
    uri = cluster.get_volume("vol0")["nbd_uri"]
    cluster.run("cluster", "kill", "host0")
    result = cluster.run("volume", "resize", "vol0", "--size", "32M", check=False)
    size_bytes = cluster.get_volume("vol0")["size_bytes"]
    cluster.run("cluster", "stop", "controller0")
    cluster.run("cluster", "start", "host0")
    with connect_nbd(uri) as client:
        assert client.get_size() == size_bytes
    assert result.returncode == 1 and "host host0 does not answer" in result.stderr

    cluster.run("cluster", "kill", "host0")
    cluster.run("cluster", "start", "controller0")
    cluster.run("volume", "detach", "vol0", "--force")
    cluster.run("volume", "resize", "vol0", "--size", "32M")


def test_takeover_fails_only_while_another_host_may_write(cluster):
    def take_over(host):
        result = cluster.run("volume", "attach", "vol0", "--host", host, "--takeover", check=False)
        assert "its I/O waits" in result.stderr
        return result.returncode, "not fenced" in result.stderr

    cluster.run("cluster", "kill", "host0", "server1")
    shutil.rmtree(cluster.directory / "host0/run")
    cluster.run("cluster", "start", "host0")
    assert take_over("host0") == (0, False)
    cluster.run("cluster", "kill", "host0")
    assert take_over("host1") == (1, True)
    assert take_over("host1") == (1, True)  # It is now the owner, but has not fenced host0.
    cluster.run("cluster", "start", "server1")
    cluster.wait_until_healthy()
