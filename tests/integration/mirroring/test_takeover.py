"""A takeover fences the old host for good, whatever happens to a server's disks."""

import re
import shutil
import subprocess
import time

import nbd
import pytest

from harness import MAX_GUEST_WAIT_MS, connect_nbd


def test_takeover_beside_frozen_disks(start_cluster):
    cluster = start_cluster(servers=2, hosts=2)
    with connect_nbd(cluster.create_attached_volumes(1)["vol0"]) as client:
        client.pwrite(b"o" * 1024, 0)
    cluster.run("cluster", "kill", "host0")
    cluster.run("fault", "freeze", "server1", "--duration", "10s")
    start_time = time.monotonic()
    with connect_nbd(cluster.attach_volume("vol0", "host1", takeover=True)) as client:
        client.pwrite(b"n" * 512, 0)
        assert (time.monotonic() - start_time) * 1000 < MAX_GUEST_WAIT_MS
        cluster.wait_until_ejected(["vol0"], "server1")
        cluster.wait_until_healthy()
        cluster.run("cluster", "kill", "server0")
        assert client.pread(1024, 0) == b"n" * 512 + b"o" * 512


@pytest.mark.parametrize("directories", [["data"], ["data", "run"]], ids="+".join)
def test_old_host_stays_fenced_after_a_server_is_rolled_back(start_cluster, tmp_path, directories):
    cluster = start_cluster(servers=2, hosts=2, disks_per_server=1)
    server_directory = cluster.directory / "server1"
    old_uri = cluster.create_attached_volumes(1)["vol0"]
    with connect_nbd(old_uri) as old_client:
        old_client.pwrite(b"o" * 512, 0)
    cluster.run("cluster", "kill", "host0", "server1")
    subprocess.run(["cp", "-a", *directories, tmp_path], cwd=server_directory, check=True)
    cluster.run("cluster", "start", "server1")
    with connect_nbd(cluster.attach_volume("vol0", "host1", takeover=True)) as client:
        client.pwrite(b"n" * 512, 0)

    cluster.run("cluster", "kill", "controller0", "host1", "server0", "server1")
    for name in directories:
        shutil.rmtree(server_directory / name)
    subprocess.run(["cp", "-a", *directories, server_directory], cwd=tmp_path, check=True)
    cluster.run("cluster", "start", "host0")
    with connect_nbd(old_uri, timeout=60) as old_client:
        cookie = old_client.aio_pread(bytearray(512), 0)
        cluster.run("cluster", "start", "server1")
        with pytest.raises(nbd.Error):
            old_client.poll(3000)
            assert not old_client.aio_command_completed(cookie)
            cluster.run("cluster", "start", "controller0")
            while not old_client.aio_command_completed(cookie):
                assert old_client.poll(60_000)


def test_server_refuses_an_unwritable_run_directory(start_cluster):
    cluster = start_cluster(servers=2)
    cluster.run("cluster", "stop", "server0")
    config_path = cluster.directory / "server0/server.toml"
    config_path.write_text(re.sub("(?<=run_directory = ).*", "'ca.crt/run'", config_path.read_text()))
    result = cluster.run("server", "--config", config_path, check=False)
    assert result.returncode != 0 and "ca.crt/run is not writable" in result.stderr
