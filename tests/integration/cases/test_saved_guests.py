"""A VM that is saved to a file and restored."""

from case_helpers import known_bug, wait_for_promise
from harness import wait_until
from scripted_clients import NEW_DATA, ScriptedGuest, attach_volume


@known_bug("QEMU interrupts its guest only for a change of the size that it has read itself")
def test_restored_guest_sees_a_resize_since_its_save(cluster, exit_stack):
    cluster.create_volume("vol0", "1G")
    attachment = attach_volume(cluster, "host0")
    guest = ScriptedGuest(exit_stack, attachment, "vhost-user")
    guest.write_data(0, NEW_DATA)
    guest.take_configuration_interrupt()
    guest.run_qmp("stop")
    path = cluster.directory / "saved"
    guest.run_qmp("migrate", uri=f"exec:cat >{path}")
    wait_until(lambda: guest.run_qmp("query-migrate")["status"] == "completed", "the VM is saved")
    guest.kill()
    cluster.run("volume", "resize", "vol0", "--size", "2G")
    guest = ScriptedGuest(exit_stack, attachment, "vhost-user", "-incoming", f"exec:cat {path}")
    wait_until(lambda: guest.run_qmp("query-status")["status"] == "paused", "the VM is restored")
    guest.run_qmp("cont")
    assert guest.read_data() == NEW_DATA
    wait_for_promise(guest.take_configuration_interrupt, "the guest is notified", timeout=3)
