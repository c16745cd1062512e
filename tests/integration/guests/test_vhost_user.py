"""Volumes served through vhost-user-blk."""

import hashlib
import json
import subprocess
import time

import pytest

from case_helpers import known_bug, wait_for_promise
from harness import BUILD_DIRECTORY, build_vhost_user_arguments, connect_nbd, wait_until
from harness.debian_programs import unpack_qemu
from scripted_clients import NEW_DATA, ScriptedGuest, attach_volume, kill_proxies

DRIVER_EXECUTABLE = BUILD_DIRECTORY / "bin/sidewinder-vhost-driver"
WRITER_COUNT = 4
REGION_SIZE = 64 * 1024
# Rewrites and compares its own region of the disk. /tmp/dataN always holds what writer N wrote last.
WRITER_SCRIPT = (
    "until [ -e /tmp/stop ]; do head -c {size} /dev/urandom >/tmp/data{index}; "
    "dd if=/tmp/data{index} of=/dev/vda bs={size} seek={index} oflag=direct status=none; "
    "dd if=/dev/vda bs={size} skip={index} count=1 iflag=direct status=none | cmp - /tmp/data{index}; "
    "echo >>/tmp/rounds{index}; done; touch /tmp/stopped{index}")
MARKER_COMMAND = "echo {} | dd of=/dev/vda bs=4k seek=256 conv=sync oflag=direct status=none"


def attach_new_volume(cluster, *options, frontend="vhost-user"):
    cluster.create_volume("vol0", "1G")
    attachment = cluster.run_json("volume", "attach", "vol0", "--host", "host0", "--frontend", frontend,
                                  *options)
    cluster.wait_until_healthy()
    return attachment


def start_writers(guest):
    for index in range(WRITER_COUNT):
        script = WRITER_SCRIPT.format(index=index, size=REGION_SIZE)
        guest.run(f"touch /tmp/rounds{index}; ({script}) >>/tmp/errors 2>&1 &")
    wait_for_every_writer(guest)


def wait_for_every_writer(guest):
    def count_rounds():
        return [int(size) for size in guest.run("stat -c %s /tmp/rounds*").split()]

    start_counts = count_rounds()
    wait_until(lambda: all(count >= start + 2 for count, start in zip(count_rounds(), start_counts)),
               "every writer completes a round")


def wait_until_writers_block(guest):
    wait_until(lambda: sum(map(int, guest.run("cat /sys/block/vda/inflight").split())) == WRITER_COUNT,
               "every writer is blocked")


def migrate_guest(cluster, source, start_guest, destination_arguments):
    uri = f"unix:{cluster.directory}/migration"
    destination = start_guest([*destination_arguments, "-incoming", uri])
    source.run_qmp("migrate", uri=uri)
    wait_until(lambda: source.run_qmp("query-migrate")["status"] == "completed", "the migration completes")
    return destination


def stop_and_check_writers(guest, nbd_uri):
    guest.run("touch /tmp/stop")
    for index in range(WRITER_COUNT):
        checksum = guest.run(f"until [ -e /tmp/stopped{index} ]; do sleep 0.1; done; md5sum /tmp/data{index}")
        with connect_nbd(nbd_uri) as client:
            assert hashlib.md5(client.pread(REGION_SIZE, index * REGION_SIZE)).hexdigest() in checksum
    assert guest.run("cat /tmp/errors") == ""
    assert guest.list_io_errors() == []


def test_guest_survives_freeze_host_restart_and_resize(start_cluster, start_guest):
    cluster = start_cluster(servers=2)
    attachment = attach_new_volume(cluster)
    guest = start_guest([*attachment["qemu_arguments"], "-smp", "2"])
    assert guest.run("cd /sys/block/vda; ls mq; cat serial").split() == ["0", "1", "vol0"]
    start_writers(guest)

    cluster.run("fault", "freeze", "server0")
    wait_for_every_writer(guest)
    wait_until(lambda: cluster.get_replica_states("vol0")["server0"] == "stale", "server0 is ejected")

    # With the last replica frozen too, the host is killed with one request of each writer in flight.
    cluster.run("fault", "freeze", "server1")
    wait_until_writers_block(guest)
    cluster.run("cluster", "kill", "host0")
    for server in ("server0", "server1"):
        cluster.run("fault", "clear", server)
    cluster.run("cluster", "start", "host0")
    wait_for_every_writer(guest)

    cluster.run("cluster", "stop", "host0")
    cluster.run("cluster", "start", "host0")
    wait_for_every_writer(guest)

    cluster.run("volume", "resize", "vol0", "--size", "2G")
    wait_until(lambda: int(guest.run("blockdev --getsize64 /dev/vda")) == 2 << 30, "the guest sees the size")
    cluster.wait_until_healthy()
    stop_and_check_writers(guest, attachment["nbd_uri"])
    guest.run("blkdiscard /dev/vda")
    with connect_nbd(attachment["nbd_uri"]) as client:
        assert client.pread(REGION_SIZE, 0) == bytes(REGION_SIZE)


def test_deep_queue_waits_under_two_seconds_for_frozen_server(start_cluster):
    cluster = start_cluster(servers=2)
    socket_path = attach_new_volume(cluster)["vhost_user_socket_path"]
    command = [DRIVER_EXECUTABLE, socket_path, "--working-set=4M", "--seconds=4"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as driver:
        time.sleep(1)
        cluster.run("fault", "freeze", "server0")
        output = driver.communicate()[0]
    assert driver.returncode == 0
    assert json.loads(output)["max_ms"] < 2000
    assert cluster.get_replica_states("vol0") == {"server0": "stale", "server1": "in_sync"}


def test_live_migration(start_cluster, start_guest):
    cluster = start_cluster(servers=2, hosts=2)
    source = start_guest(attach_new_volume(cluster)["qemu_arguments"])
    start_writers(source)
    standby = cluster.run_json("volume", "attach", "vol0", "--host", "host1", "--standby",
                               "--frontend", "vhost-user")
    destination = migrate_guest(cluster, source, start_guest, standby["qemu_arguments"])
    source.close()
    wait_for_every_writer(destination)
    assert cluster.get_volume("vol0")["host"] == "host1"
    stop_and_check_writers(destination, standby["nbd_uri"])


@pytest.mark.parametrize("kills_proxy", [False, True])
def test_migration_while_source_daemon_is_down(start_cluster, start_guest, kills_proxy):
    cluster = start_cluster(servers=2, hosts=2)
    # The source QEMU reconnects through this link, so the test decides when.
    attachment = attach_new_volume(cluster)
    socket_link = cluster.directory / "link"
    socket_link.symlink_to(attachment["vhost_user_socket_path"])
    source = start_guest(build_vhost_user_arguments(socket_link))
    standby = cluster.run_json("volume", "attach", "vol0", "--host", "host1", "--standby")
    start_writers(source)
    cluster.run("cluster", "pause", "server0", "server1")
    wait_until_writers_block(source)
    # All writers may be blocked in a read, so this adds a write.
    write_count = int(source.run("cat /sys/block/vda/inflight").split()[1])
    source.run(MARKER_COMMAND.format("old") + " && touch /tmp/written &")
    wait_until(lambda: int(source.run("cat /sys/block/vda/inflight").split()[1]) > write_count, "it writes")
    source.run("cat /sys/block/vda/serial")  # This request completes before the earlier ones.
    cluster.run("cluster", "kill", "host0")
    socket_link.unlink()
    if kills_proxy:
        kill_proxies(cluster)
    cluster.run("cluster", "resume", "server0", "server1")

    arguments = build_vhost_user_arguments(standby["vhost_user_socket_path"])
    destination = migrate_guest(cluster, source, start_guest, arguments)
    cluster.run("cluster", "start", "host0")
    wait_for_every_writer(destination)
    stop_and_check_writers(destination, standby["nbd_uri"])
    destination.run("until [ -e /tmp/written ]; do sleep 0.1; done; " + MARKER_COMMAND.format("new"))

    socket_link.symlink_to(attachment["vhost_user_socket_path"])
    wait_until(lambda: cluster.get_volume("vol0")["standby"]["has_client"], "the source QEMU reconnects")
    time.sleep(1)
    with connect_nbd(standby["nbd_uri"]) as client:
        assert client.pread(512, 1 << 20)[:3] == b"new"
    assert cluster.get_volume("vol0")["host"] == "host1"


# QEMU 7.2, 10.0, and one after 10.2, which no longer has the option `reconnect`.
@pytest.mark.parametrize("suite", ["bookworm", "trixie", "trixie-backports"])
@pytest.mark.parametrize("frontend", ["vhost-user", "nbd"])
def test_guest_survives_memory_hot_plug_and_host_restart(start_cluster, start_guest, suite, frontend):
    module_count = 12
    cluster = start_cluster(servers=2)
    qemu_command = ["qemu-system-x86_64"] if suite == "bookworm" else unpack_qemu(suite)
    qemu_version = subprocess.check_output([*qemu_command, "--version"], text=True).split()[3]
    attachment = attach_new_volume(cluster, "--qemu-version", qemu_version, frontend=frontend)
    guest = start_guest([*attachment["qemu_arguments"], "-m", f"slots={module_count},maxmem=4G"],
                        qemu_command)
    start_writers(guest)
    for index in range(module_count):
        guest.run_qmp("object-add", id=f"memory{index}", size=128 << 20, share=True,
                      **{"qom-type": "memory-backend-memfd"})
        guest.run_qmp("device_add", driver="pc-dimm", memdev=f"memory{index}")
    wait_for_every_writer(guest)
    cluster.run("cluster", "kill", "host0")
    cluster.run("cluster", "start", "host0")
    wait_for_every_writer(guest)
    stop_and_check_writers(guest, attachment["nbd_uri"])


def test_libblkio_client(cluster):
    attachment = attach_new_volume(cluster)
    options = f"driver=virtio-blk-vhost-user,path={attachment['vhost_user_socket_path']},cache.direct=on"
    subprocess.run([*unpack_qemu("trixie", "qemu-io"), "--image-opts", options, "-c", "write -P 7 4k 1M",
                    "-c", "flush", "-c", "read -P 7 4k 1M"], check=True, timeout=120)
    with connect_nbd(attachment["nbd_uri"]) as client:
        assert client.pread(1 << 20, 4096) == bytes([7]) * (1 << 20)


@pytest.mark.parametrize("qemu_version", [
    "10.0",
    pytest.param("7.2", marks=known_bug("QEMU 7.2 reports only a change of the size that it read",
                                        ".* until the guest is notified"))])
def test_restored_guest_sees_a_resize_since_its_save(cluster, exit_stack, qemu_version):
    options = {"command": unpack_qemu("trixie")} if qemu_version == "10.0" else {}
    cluster.create_volume("vol0", "1G")
    attachment = attach_volume(cluster, "host0")
    guest = ScriptedGuest(exit_stack, attachment, "vhost-user", **options)
    guest.write_data(0, NEW_DATA)
    guest.take_configuration_interrupt()
    guest.run_qmp("stop")
    path = cluster.directory / "saved"
    guest.run_qmp("migrate", uri=f"exec:cat >{path}")
    wait_until(lambda: guest.run_qmp("query-migrate")["status"] == "completed", "the VM is saved")
    guest.kill()
    cluster.run("volume", "resize", "vol0", "--size", "2G")
    guest = ScriptedGuest(exit_stack, attachment, "vhost-user", "-incoming", f"exec:cat {path}", **options)
    wait_until(lambda: guest.run_qmp("query-status")["status"] == "paused", "the VM is restored")
    guest.run_qmp("cont")
    assert guest.read_data() == NEW_DATA
    wait_for_promise(guest.take_configuration_interrupt, "the guest is notified", timeout=3)
