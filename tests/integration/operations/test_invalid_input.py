"""Invalid input gets an error that names it, and changes nothing."""

import re
import shlex
import subprocess
from pathlib import Path

import pytest

from harness import SIDEWINDER_EXECUTABLE, Cluster


@pytest.fixture(scope="module")
def shared_cluster():
    with Cluster(hosts=2) as cluster:
        cluster.create_attached_volumes(1, get_servers=lambda index: ["server0", "server1"])
        yield cluster


def get_cluster_state(cluster):
    volumes = [(volume["name"], volume["size_bytes"], volume["host"], volume["generation"],
                [replica["replica_id"] for replica in volume["replicas"]])
               for volume in cluster.list_volumes().values()]
    return volumes, cluster.list_nodes()


def assert_error(result, expected_text):
    assert result.returncode in (1, 2)
    assert result.stdout == ""
    assert expected_text in result.stderr


@pytest.mark.parametrize("command, expected_text", [
    ("volume", "create, attach"),
    ("volume crate a", "crate"),
    ("volume create a", "--size is required"),
    ("volume create a --sise 1G", "--sise"),
    ("volume create a b --size 1G", "b"),
    ("volume create '' --size 1G", "NAME"),
    ("volume create ../a --size 1G", '"../a"'),
    ("volume create 'a\udcff' --size 1G", "NAME"),
    (f"volume create {'a' * 64} --size 1G", "63"),
    ("volume create vol0 --size 1G", "exists"),
    ("volume create a --size 0", "--size"),
    ("volume create a --size=-1G", '"-1G"'),
    ("volume create a --size 1X", '"1X"'),
    ("volume create a --size 1000", "512"),
    ("volume create a --size 99999999999999999999T", "8 EiB"),
    ("volume create a --size 1G --size 2G", "--size"),
    ("volume create a --size 1G --servers server0", "server"),
    ("volume create a --size 1G --servers server0,server0", "server0"),
    ("volume create a --size 1G --servers server0,server9", "server9"),
    ("volume provision --host host0", "VOLUME is required"),
    ("volume provision a=1G b --host host0", "NAME=SIZE"),
    ("volume provision a=1G b=1X --host host0", '"1X"'),
    ("volume provision a=1G b=1000 --host host0", "512"),
    ("volume provision a=1G ../b=1G --host host0", '"../b"'),
    ("volume provision a=1G a=2G --host host0", "twice"),
    ("volume provision vol0=1G --host host0", "exists"),
    ("volume provision a=1G b=9T --host host0", 'VOLUME 2, "b=9T"'),
    ("volume provision 'a=1G\r' --host host0", r'VOLUME 1, "a=1G\r"'),
    ("volume provision \ufeffa=1G --host host0", r'VOLUME 1, "\ufeffa=1G"'),
    ("volume provision a=1G --host 'host0 '", 'host name "host0 " is invalid'),
    ("volume list --host host9", "host host9 does not exist"),
    ("volume list --unhealthy --server server9", "server server9 does not exist"),
    ("volume list --server 'server0\r'", r'"server0\r" is invalid'),
    ("volume attach vol0 --host host1", "takeover"),
    ("volume attach vol0 --host host9 --takeover", "host9"),
    ("volume attach absent --host host0", "absent"),
    ("volume delete vol0", "--yes"),
    ("volume delete vol0 --yes=false", "yes"),
    ("volume delete vol0 --yes", "detach"),
    ("volume resize vol0 --size 1G", "size"),
    ("volume move vol0 --from server2", "server2"),
    ("volume move vol0 --from server0 --to server1", "server1"),
    ("volume limit vol0", "--iops"),
    ("volume list --state broken", '"broken"'),
    ("volume show absent --json", "absent"),
    ("server show server9", "server9"),
    ("server drain server0 --disk 7", "7"),
    ("server ok-to-stop server9", "server9"),
    ("server remove server0", "server0"),
    ("server background-limit --fraction 20", '"20"'),
    ("fault freeze server9", "server9"),
    ("fault freeze server0 --disk 7", "7"),
    ("fault freeze server0 --disk -1", '"-1"'),
    ("fault freeze server0 --duration 60", "unit"),
    ("fault freeze server0 --duration 0s", "--duration"),
    ("fault slow server0 --median 2s --p99 1s", "--p99"),
    ("fault fail server0 --probability nan", '"nan"'),
    ("fault limit server0", "--iops"),
    ("cluster kill server0 server9", "server9"),
    ("cluster partition host0 server0", "--enable-partitions"),
    ("cluster power-loss server0", "--enable-power-loss"),
    ("cluster add-disk host0", "not a server"),
    ("status --cluster /nonexistent", "cluster up"),
    ("status --config /nonexistent", "/nonexistent"),
    ("host", "--config"),
], ids=ascii)
def test_invalid_command(shared_cluster, command, expected_text):
    state = get_cluster_state(shared_cluster)
    assert_error(shared_cluster.run(*shlex.split(command), check=False), expected_text)
    assert get_cluster_state(shared_cluster) == state


@pytest.mark.parametrize("node, pattern, replacement, expected_text", [
    ("host0", r"\Z", "[mirror]\nstal_timeout = '1s'", "unknown key mirror.stal_timeout"),
    ("host0", r"\Z", "[mirror]\nstall_timeout = 600", "mirror.stall_timeout = 600"),
    ("host0", r"\Z", "[mirror]\nrequest_deadline = '3s'", "request_deadline"),
    ("host0", "name = .*", "name = 'host7'", "identifies host host0, not host host7"),
    ("server0", "fault_injection = true", "fault_injection = 'yes'", 'fault_injection = "yes"'),
    ("server0", "server.key", "absent.key", "absent.key: No such file"),
    ("controller0", r"\A", "= 1\n", "invalid.toml:1:"),
    ("controller0", r"\A", "", "cannot listen"),
])
def test_invalid_daemon_config(shared_cluster, node, pattern, replacement, expected_text):
    description = shared_cluster.list_nodes()[node]
    config_file = Path(description["config_file"])
    invalid_file = config_file.with_name("invalid.toml")
    invalid_file.write_text(re.sub(pattern, replacement, config_file.read_text()))
    result = shared_cluster.run(description["role"], "--config", invalid_file, check=False)
    assert_error(result, expected_text)


@pytest.mark.parametrize("options, expected_text", [
    ("--servers 0", "--servers"),
    ("--etcd-members 2", "--etcd-members"),
    ("--transport ssl", '"ssl"'),
    ("--disk-size 1K", "disk_size"),
    ("--set stall_timeout=1s", "ROLE.KEY=VALUE"),
    ("--set guest.threads=1", '"guest"'),
    ("--set host.threads=1", "unknown key threads"),
    ("--hosts 2", "host1 already exists"),
])
def test_failed_cluster_up_leaves_nothing(tmp_path, options, expected_text):
    (tmp_path / "host1").write_text("user data")
    result = subprocess.run([SIDEWINDER_EXECUTABLE, "cluster", "up", "--cluster", tmp_path, *options.split()],
                            capture_output=True, text=True)
    if result.returncode == 0:
        subprocess.run([SIDEWINDER_EXECUTABLE, "cluster", "down", "--cluster", tmp_path])
    assert_error(result, expected_text)
    assert [path.read_text() for path in tmp_path.iterdir()] == ["user data"]
    assert f"{tmp_path}/".encode() not in subprocess.check_output(["ps", "-ewwo", "args"])


@pytest.mark.parametrize("disk_path, expected_text",
                         [("foreign.img", "data"), ("server0/data/disk0.img", "in use")])
def test_unusable_disk_is_refused(cluster, disk_path, expected_text):
    foreign_disk = cluster.directory / "foreign.img"
    subprocess.run(["/sbin/mkfs.ext4", "-q", foreign_disk, "4G"], check=True)
    modification_time = foreign_disk.stat().st_mtime_ns
    config_file = cluster.directory / "server2/server.toml"
    config_file.write_text(config_file.read_text().replace("data/disk1.img", f"../{disk_path}"))
    cluster.run("cluster", "stop", "server2")

    warning = cluster.run("cluster", "up").stderr
    assert disk_path in warning and expected_text in warning
    disks = cluster.list_servers()["server2"]["disks"]
    assert [disk["report"]["state"] for disk in disks] == ["up", "failed"]
    assert foreign_disk.stat().st_mtime_ns == modification_time
