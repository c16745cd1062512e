"""A program of an earlier release acts on nothing that it does not understand."""

import os
import shutil

import nbd
import pytest

from case_helpers import get_released_executable
from control_helpers import run_etcdctl, wait_for_control_plane
from harness import SIDEWINDER_EXECUTABLE, CommandError, connect_nbd, wait_until
from restore_helpers import create_written_volume, retry_command


def start_node(cluster, name, executable):
    cluster.executable = executable
    cluster.run("cluster", "start", name, check=False)
    cluster.executable = SIDEWINDER_EXECUTABLE


@pytest.mark.parametrize("commit", ["bb4060c", "b5a58bc9"])
def test_returning_controller_stops_by_itself(start_cluster, commit):
    cluster = start_cluster(servers=3, disks_per_server=1, controllers=2)
    create_written_volume(cluster, os.urandom(4096))
    cluster.run("snapshot", "create", "first", "vol0", "--wait")
    wait_until(lambda: run_etcdctl(cluster, "get", "/sidewinder/format"), "the format key exists", 10)
    cluster.run("cluster", "stop", "controller1")
    start_node(cluster, "controller1", get_released_executable(commit))
    cluster.run("cluster", "stop", "controller0")
    with pytest.raises(CommandError, match="format_version=2"):
        cluster.run("volume", "move", "vol0", "--from", "server0", "--to", "server2")

    cluster.run("cluster", "start", "controller0")
    retry_command(cluster, "volume", "move", "vol0", "--from", "server0", "--to", "server2")
    wait_for_control_plane(lambda: len(cluster.get_volume("vol0")["replicas"]) == 2, "the move has ended")
    cluster.run("cluster", "stop", "controller1")
    assert cluster.run_json("snapshot", "show", "vol0@first")["state"] == "ready"


def test_downgraded_host_serves_no_export(start_cluster):
    cluster = start_cluster(servers=2, disks_per_server=1, hosts=2)
    create_written_volume(cluster, os.urandom(4096))
    cluster.run("snapshot", "create", "first", "vol0", "--wait")
    uri = cluster.run_json("snapshot", "export", "vol0@first", "--host", "host1")["nbd_uri"]
    cluster.run("cluster", "stop", "host1")
    start_node(cluster, "host1", get_released_executable("bb4060c"))
    wait_until(lambda: "format_version=2" in (cluster.directory / "host1/host.log").read_text(),
               "the earlier release refuses the state file", 10)

    shutil.rmtree(cluster.directory / "host1/run")  # As after a reboot.
    start_node(cluster, "host1", get_released_executable("bb4060c"))
    wait_until(lambda: "upgrade it" in (cluster.directory / "controller0/controller.log").read_text(),
               "the controller withholds the export", 10)
    with pytest.raises(nbd.Error), connect_nbd(uri):
        pass


def test_serial_is_refused_by_a_controller_that_would_drop_it(start_cluster):
    cluster = start_cluster(servers=2, disks_per_server=1, executable=get_released_executable("bb4060c"))
    cluster.executable = SIDEWINDER_EXECUTABLE
    with pytest.raises(CommandError, match="the controller runs an earlier release"):
        cluster.run("volume", "create", "vol0", "--size", "8M", "--serial", "SERIAL-1")
    assert cluster.list_volumes() == {}
