"""The output of the command-line client, and its commands that wait."""

import json
import shlex
import subprocess
from xml.etree import ElementTree

import pytest

from harness import SIDEWINDER_EXECUTABLE, connect_nbd, wait_until


def write_block(uri):
    with connect_nbd(uri) as handle:
        handle.pwrite(b"x" * 4096, 0)


def list_names(cluster, command):
    return [row["name"] for row in cluster.run_json(*command.split())]


def test_volume_life_cycle(cluster):
    cluster.create_volume("vol0", "50GiB", ["server0", "server1"])
    assert cluster.get_volume("vol0")["host"] is None
    uri = cluster.attach_volume("vol0")
    assert uri.startswith("nbd+unix:///vol0?socket=")
    write_block(uri)

    volume = cluster.get_volume("vol0")
    expected = {"name": "vol0", "size_bytes": 50 << 30, "host": "host0", "nbd_uri": uri, "state": "healthy",
                "ejection_count": 0}
    assert {key: volume[key] for key in expected} == expected
    assert cluster.get_replica_states("vol0") == {"server0": "in_sync", "server1": "in_sync"}
    assert cluster.run_json("volume", "list")[0].keys() == volume.keys()
    server = cluster.list_servers()["server0"]
    assert (server["state"], server["guest_bytes_total"], server["resync_bytes_total"]) == ("up", 4096, 0)

    assert cluster.run_json("volume", "resize", "vol0", "--size", "60G")["size_bytes"] == 60 << 30
    cluster.run("volume", "limit", "vol0", "--iops", 500)
    volume = cluster.run_json("volume", "limit", "vol0", "--bandwidth", "1M/s")
    assert (volume["iops_limit"], volume["bytes_per_second_limit"]) == (500, 1 << 20)
    assert cluster.run_json("volume", "scrub", "vol0")["mismatch_bytes"] == 0

    expected_texts = {"status": "1 healthy", "volume list": "60 GiB", "volume show vol0": uri,
                      "server list": "server2", "server show server0": "disk1.img", "host list": "host0",
                      "events": "volume=vol0"}
    for command, expected_text in expected_texts.items():
        output = cluster.run(*command.split()).stdout
        assert expected_text in output and "\033" not in output

    cluster.run("volume", "detach", "vol0")
    cluster.run("volume", "delete", "vol0", "--yes")
    assert cluster.run_json("volume", "list", "--config", cluster.directory / "admin/admin.toml") == []


def test_lists_filter_and_commands_wait_during_freeze(cluster):
    cluster.create_volume("a", "1G", ["server1", "server2"])
    cluster.create_volume("b", "2G", ["server0", "server1"])
    uri = cluster.attach_volume("b")
    cluster.run("fault", "freeze", "server0")
    write_block(uri)
    wait_until(lambda: list_names(cluster, "volume list --unhealthy") == ["b"])
    wait_until(lambda: list_names(cluster, "server list --unhealthy") == ["server0"])
    for options, expected_names in [("--sort size", ["b", "a"]), ("--sort state --limit 1", ["b"]),
                                    ("--state healthy", ["a"]), ("--server server2", ["a"]),
                                    ("--host host0", ["b"]), ("--prefix a", ["a"])]:
        assert list_names(cluster, f"volume list {options}") == expected_names
    assert list_names(cluster, "server list --sort replicas")[0] == "server1"

    result = cluster.run("server", "ok-to-stop", "server1", check=False)
    assert (result.returncode, result.stdout) == (1, "b\n")
    result = cluster.run("volume", "wait", "b", "--timeout", "100ms", check=False)
    assert "--timeout 100ms expired" in result.stderr

    cluster.run("fault", "clear", "server0")
    assert cluster.run_json("server", "ok-to-stop", "server1", "--wait")["ok"]
    assert cluster.run_json("status", "--wait")["healthy_volume_count"] == 2


def test_move_and_drain_wait_for_completion(cluster):
    write_block(cluster.create_attached_volumes(1, get_servers=lambda index: ["server0", "server1"])["vol0"])
    cluster.run("volume", "move", "vol0", "--from", "server0", "--wait")
    assert cluster.get_replica_states("vol0") == {"server1": "in_sync", "server2": "in_sync"}
    cluster.run("server", "drain", "server1", "--wait")
    assert cluster.get_replica_states("vol0") == {"server0": "in_sync", "server2": "in_sync"}


def test_lists_mark_paused_nodes(start_cluster):
    cluster = start_cluster(controllers=2)
    cluster.create_attached_volumes(1)
    cluster.run("cluster", "pause", "controller0", "server0", "host0")
    assert not cluster.list_servers()["server0"]["refreshed"]
    assert "not refreshed" in cluster.run("volume", "list").stdout


def test_provision_attaches_in_order_and_stops_at_the_first_failure(cluster):
    volumes = cluster.run_json("volume", "provision", "b=1G", "a=2G", "--host", "host0")
    assert [(volume["name"], volume["size_bytes"]) for volume in volumes] == [("b", 1 << 30), ("a", 2 << 30)]
    for volume in volumes:
        write_block(volume["nbd_uri"])

    for arguments, expected_text in [
            ("c=1G a=1G d=1G --host host0", "cannot create volume a, after provisioning 1 of 3"),
            ("e=1G f=1G --host host9", "cannot attach the new volume e, after provisioning 0 of 2")]:
        result = cluster.run("volume", "provision", *arguments.split(), check=False)
        assert result.returncode == 1 and expected_text in result.stderr
    hosts = {name: volume["host"] for name, volume in cluster.list_volumes().items()}
    assert hosts == {"a": "host0", "b": "host0", "c": "host0", "e": None}


def test_provision_resumes_only_with_its_own_volumes(start_cluster):
    cluster = start_cluster(hosts=2)
    uri = cluster.run_json("volume", "provision", "attached=1G", "used=1G", "--host", "host0")[0]["nbd_uri"]
    cluster.run("volume", "detach", "used")
    cluster.create_volume("created", "1G")
    generation = cluster.get_volume("attached")["generation"]

    for arguments, expected_text in [
            ("attached=1G --host host0", "--resume"),
            ("attached=2G --host host0 --resume", "size_bytes=1073741824, not 2147483648"),
            ("attached=1G --host host1 --resume", "is attached to host0"),
            ("used=1G --host host0 --resume", "may hold data")]:
        result = cluster.run("volume", "provision", *arguments.split(), check=False)
        assert result.returncode == 1 and expected_text in result.stderr

    volumes = cluster.run_json("volume", "provision", "attached=1G", "created=1G", "new=1G",
                               "--host", "host0", "--resume")
    assert [volume["name"] for volume in volumes] == ["attached", "created", "new"]
    assert (volumes[0]["nbd_uri"], volumes[0]["generation"]) == (uri, generation)
    for volume in volumes:
        write_block(volume["nbd_uri"])
    assert cluster.get_volume("used")["host"] is None


def test_events_follow_across_controller_restart(cluster, exit_stack):
    process = exit_stack.enter_context(subprocess.Popen(
        ["timeout", "120", SIDEWINDER_EXECUTABLE, "events", "--follow", "--json", "--kind", "volume_created",
         "--cluster", cluster.directory], stdout=subprocess.PIPE))
    exit_stack.callback(process.terminate)
    for name in ("first", "second"):
        cluster.create_volume(name)
        assert json.loads(process.stdout.readline())["volume"] == name
        cluster.run("cluster", "kill", "controller0")
        cluster.run("cluster", "up")


@pytest.mark.parametrize("frontend, disk_type", [("nbd", "network"), ("vhost-user", "vhostuser")])
def test_printed_qemu_arguments_start_guest(start_cluster, start_guest, frontend, disk_type):
    cluster = start_cluster(servers=2, set="host.socket_directory=a, '<&$b")
    cluster.create_volume("vol0")
    result = cluster.run("volume", "attach", "vol0", "--host", "host0", "--frontend", frontend,
                         "--libvirt-version", "9.2")
    lines = result.stdout.splitlines()
    assert ElementTree.fromstring("".join(lines[9:])).get("type") == disk_type
    start_guest(shlex.split(lines[6])).run("echo guest | dd of=/dev/vda conv=fsync")
    with connect_nbd(lines[3]) as handle:
        assert handle.pread(512, 0).startswith(b"guest\n")


@pytest.mark.parametrize("words, expected_candidates", [
    ("vol", "volume"), ("--json volume de", "detach delete"), ("cluster up --transport ''", "tls plaintext")])
def test_bash_completion(words, expected_candidates):
    script = (f'source <("$0" completion); COMP_WORDS=(sidewinder {words}); '
              'COMP_CWORD=$((${#COMP_WORDS[@]} - 1)); _sidewinder; echo -n "${COMPREPLY[*]}"')
    candidates = subprocess.check_output(["bash", "-c", script, SIDEWINDER_EXECUTABLE], text=True)
    assert candidates == expected_candidates
