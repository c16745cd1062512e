"""A running VM unplugs an NBD disk, another VM uses the volume, and the first one plugs it again."""

from contextlib import suppress

import pytest

from case_helpers import check_promise
from harness import wait_until
from scripted_clients import (NEW_DATA, OLD_DATA, ScriptedGuest, attach_volume, attach_with_standby,
                              restart_node)


def get_socket_path(attachment):
    return attachment["nbd_uri"].split("socket=")[1]


def attach_boot_volume(cluster, host):
    cluster.create_volume(f"boot-{host}", "1G")
    return attach_volume(cluster, host, name=f"boot-{host}")


def plug_disk(guest, attachment):
    guest.run_qmp("blockdev-add", driver="nbd", server={"type": "unix", "path": get_socket_path(attachment)},
                  **{"node-name": "second"})
    guest.run_qmp("device_add", driver="virtio-blk-pci", id="second", drive="second", addr="5")
    return guest.start_second_driver()


def unplug_disk(guest):
    guest.run_qmp("device_del", id="second")
    guest.run_qtest("outl", 0xAE10, 0)  # These two ACPI registers eject PCI slot 5.
    guest.run_qtest("outl", 0xAE08, 1 << 5)

    def delete_block_node():
        with suppress(AssertionError):
            return guest.run_qmp("blockdev-del", **{"node-name": "second"}) == {}

    wait_until(delete_block_node, "QEMU has released the disk")


def check_write_succeeds(disk, message):
    try:
        disk.write_data(0, NEW_DATA)
    except OSError as error:
        check_promise(False, f"{message}: {error}")


def test_volume_alternates_between_vms_on_its_owner_and_its_standby(start_cluster, exit_stack):
    cluster = start_cluster(servers=2, hosts=2)
    attachments = attach_with_standby(cluster)
    guests = [ScriptedGuest(exit_stack, attach_boot_volume(cluster, host), "nbd")
              for host in ("host0", "host1")]
    for index in (0, 1, 0):
        plug_disk(guests[index], attachments[index]).write_data(0, OLD_DATA)
        unplug_disk(guests[index])
    check_write_succeeds(plug_disk(guests[1], attachments[1]), "the volume's only user is revoked")


@pytest.mark.parametrize("has_restart", [False, True])
def test_migrated_vm_does_not_take_back_a_volume_that_another_vm_uses(cluster, exit_stack, has_restart):
    cluster.create_volume("vol0", "1G")
    attachment, boot_attachment = attach_volume(cluster, "host0"), attach_boot_volume(cluster, "host0")
    options = ("-blockdev",
               f"driver=nbd,node-name=second,server.type=unix,server.path={get_socket_path(attachment)}")
    source = ScriptedGuest(exit_stack, boot_attachment, "nbd", *options)
    migrated_guest = ScriptedGuest(exit_stack, boot_attachment, "nbd", *options, "-incoming", "defer")
    source.migrate_to(migrated_guest, cluster.directory)
    source.kill()
    migrated_guest.run_qmp("blockdev-del", **{"node-name": "second"})
    guest = ScriptedGuest(exit_stack, attachment, "nbd")
    if has_restart:
        restart_node(cluster, "host0")
    guest.write_data(0, NEW_DATA)
    try:
        plug_disk(migrated_guest, attachment).write_data(0, OLD_DATA)
    except AssertionError as error:
        assert "blockdev-add failed" in str(error)
    check_write_succeeds(guest, "the hot plug has revoked the volume's user")


def test_volume_alternates_between_vms_on_two_hosts_with_a_detach(start_cluster, exit_stack):
    cluster = start_cluster(servers=2, hosts=2)
    cluster.create_volume("vol0", "1G")
    guests = {host: ScriptedGuest(exit_stack, attach_boot_volume(cluster, host), "nbd")
              for host in ("host0", "host1")}
    expected_data = bytes(len(NEW_DATA))
    for host, data in [("host0", OLD_DATA), ("host1", NEW_DATA)] * 2:
        disk = plug_disk(guests[host], attach_volume(cluster, host))
        assert disk.read_data() == expected_data
        disk.write_data(0, expected_data := data)
        unplug_disk(guests[host])
        cluster.run("volume", "detach", "vol0")
