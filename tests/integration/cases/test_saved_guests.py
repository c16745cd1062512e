"""A VM that is saved to a file and restored."""

import pytest

from case_helpers import known_bug, wait_for_promise
from harness import wait_until
from harness.debian_programs import unpack_qemu
from scripted_clients import NEW_DATA, ScriptedGuest, attach_volume


@pytest.mark.parametrize("qemu_version", [
    "10.0", pytest.param("7.2", marks=known_bug("QEMU 7.2 reports only a change of the size that it read"))])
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
