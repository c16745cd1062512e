"""Open bugs in the order of a closed connection's writes, and in the return of a VM."""

import time
from pathlib import Path

import nbd
import pytest

from case_helpers import GIB, MIB, check_promise, known_bug
from harness import connect_nbd, wait_until
from scripted_clients import (BLOCK_SIZE, NEW_DATA, OLD_DATA, RawNbdClient, ScriptedGuest, attach_volume,
                              attach_with_standby)

TRIM_COMMAND = 4


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=2, hosts=2, disks_per_server=1)


def wait_for_final_writes(cluster):
    def has_client():
        volume = cluster.get_volume("vol0")
        return any(volume[role] and volume[role]["has_client"] for role in ("attachment", "standby"))

    wait_until(lambda: not has_client(), "the writes of the closed connections have ended")


def test_final_discard_of_a_standby_spares_many_later_writes(cluster):
    offsets = range(0, 17000 * 2 * BLOCK_SIZE, 2 * BLOCK_SIZE)
    batch_size = 1000
    owner, standby = attach_with_standby(cluster)
    cluster.run("cluster", "pause", "controller0")
    with RawNbdClient(standby) as client:
        client.send_request(TRIM_COMMAND, 0, GIB)
        client.send_request(client.DISCONNECT)
    with RawNbdClient(owner) as client:
        for first_index in range(0, len(offsets), batch_size):
            for offset in offsets[first_index:first_index + batch_size]:
                client.send_request(client.WRITE, offset, data=NEW_DATA)
            for _ in range(batch_size):
                client.receive_reply()
    cluster.run("cluster", "resume", "controller0")
    wait_for_final_writes(cluster)
    with RawNbdClient(owner) as client:
        data = b"".join(client.read_data(offset, 16 * MIB) for offset in range(0, offsets.stop, 16 * MIB))
    lost_count = sum(not data.startswith(NEW_DATA, offset) for offset in offsets)
    check_promise(lost_count == 0, f"lost_count={lost_count}")


def test_unread_final_write_precedes_the_write_of_a_later_connection(cluster, attachment):
    cluster.run("volume", "limit", "vol0", "--bandwidth", "1M")
    with RawNbdClient(attachment) as first_client, RawNbdClient(attachment) as second_client:
        first_client.write_data(32 * MIB, bytes(32 * MIB))  # Uses the limit of the next 32 s.
        for _ in range(3):  # Fills the connection's 96 MiB.
            first_client.send_request(first_client.WRITE, 32 * MIB, data=bytes(32 * MIB))
        first_client.send_request(first_client.WRITE, 0, data=OLD_DATA)
        first_client.send_request(first_client.DISCONNECT)
        first_client.close()
        second_client.send_request(second_client.WRITE, 0, data=NEW_DATA)
        cluster.run("volume", "limit", "vol0", "--bandwidth", 0)
        second_client.receive_reply()
    wait_for_final_writes(cluster)
    with RawNbdClient(attachment) as client:
        check_promise(client.read_data() == NEW_DATA, "the old write replaced the new one")


def test_detach_runs_the_unread_final_writes_of_a_half_closed_connection(cluster, attachment):
    write_count, data = 8300, b"new".ljust(512)  # A connection holds 8,192 requests.
    cluster.run("volume", "limit", "vol0", "--iops", 10)
    with connect_nbd(attachment["nbd_uri"]) as client:
        buffer = nbd.Buffer.from_bytearray(bytearray(data))
        for index in range(write_count):
            client.aio_pwrite(buffer, len(data) * index)
        client.aio_disconnect(0)
        while client.aio_get_direction() & nbd.AIO_DIRECTION_WRITE:
            client.poll(100)
        cluster.run("volume", "detach", "vol0")
    cluster.run("volume", "limit", "vol0", "--iops", 0)
    with RawNbdClient(attach_volume(cluster, "host0")) as client:
        check_promise(client.read_data(0, len(data) * write_count) == data * write_count,
                      "the detach dropped writes")


@known_bug("the proxy does not learn that the standby has left", "QEMU blocks at the resume")
def test_guest_that_arrived_paused_resumes_while_its_volume_is_detached(cluster, exit_stack):
    owner, standby = attach_with_standby(cluster)
    source = ScriptedGuest(exit_stack, owner, "vhost-user")
    source.write_data(0, OLD_DATA)
    source.run_qmp("stop")
    destination = ScriptedGuest(exit_stack, standby, "vhost-user", "-incoming", "defer")
    source.migrate_to(destination, cluster.directory)
    source.kill()
    cluster.run("volume", "detach", "vol0", "--host", "host0")
    cluster.run("volume", "detach", "vol0")
    check_promise(destination.wait_for_resume(4, "cont"), "QEMU blocks at the resume")


@known_bug("a host that becomes the standby revokes its absent clients", "the VM is refused")
def test_idle_vm_keeps_its_disk_after_a_reattach_and_a_handover(cluster, attachment, exit_stack):
    guest = ScriptedGuest(exit_stack, attachment, "nbd")
    guest.write_data(0, OLD_DATA)
    cluster.run("volume", "detach", "vol0")
    attach_volume(cluster, "host0")
    attach_volume(cluster, "host1", "--standby")
    cluster.run("volume", "handover", "vol0", "--host", "host1")
    try:
        guest.write_data(0, NEW_DATA, timeout=5)
    except TimeoutError:
        check_promise("refusing pid" not in (cluster.directory / "host0/host.log").read_text(),
                      "the VM is refused")
        raise


@pytest.mark.isolated
@known_bug("each reconnect waits for an exchange with the standby", r"min_wait_ms=(?P<min_wait_ms>\d+)",
           min_wait_ms=(700, 2000))
def test_silent_standby_does_not_delay_a_restart_of_the_owner(cluster, exit_stack):
    owner, _ = attach_with_standby(cluster)
    guest = ScriptedGuest(exit_stack, owner, "vhost-user")
    guest.write_data(0, OLD_DATA)
    cluster.run("cluster", "pause", "host1")
    waits = []
    for _ in range(3):
        cluster.run("cluster", "kill", "host0")
        start_time = time.monotonic()
        cluster.run("cluster", "start", "host0")
        guest.write_data(0, NEW_DATA)
        waits.append(time.monotonic() - start_time)
    check_promise(min(waits) < 0.3, f"min_wait_ms={1000 * min(waits):.0f}")


@known_bug("a queue keeps every memory region of its start", "the daemon still maps the removed DIMM")
def test_daemon_unmaps_a_removed_dimm(cluster, attachment, exit_stack):
    dimm_size = 256 * MIB
    guest = ScriptedGuest(exit_stack, attachment, "vhost-user", "-m", "65544K,slots=2,maxmem=2G",
                          "-object", f"memory-backend-memfd,id=backend,size={dimm_size},share=on",
                          "-device", "pc-dimm,id=dimm,memdev=backend,slot=0")
    maps_path = Path(f"/proc/{int((cluster.directory / 'host0/host.pid').read_text().split()[0])}/maps")

    def is_dimm_mapped():
        ranges = [line.split()[0].split("-") for line in maps_path.read_text().splitlines()
                  if "memory-backend" in line]
        return any(int(end, 16) - int(start, 16) == dimm_size for start, end in ranges)

    guest.write_data(0, OLD_DATA)
    assert is_dimm_mapped()
    guest.run_qmp("device_del", id="dimm")
    for command in (("outl", 0xA00, 0), ("outb", 0xA14, 8)):  # Ejects the slot, as ACPI code would.
        guest.run_qtest(*command)
    wait_until(lambda: not guest.run_qmp("query-memory-devices"), "the DIMM is removed")
    try:
        wait_until(lambda: not is_dimm_mapped(), "the DIMM is unmapped", timeout=3)
    except TimeoutError:
        check_promise(False, "the daemon still maps the removed DIMM")
