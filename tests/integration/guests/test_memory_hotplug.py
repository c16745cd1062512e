"""vhost-user guests whose memory or disks change."""

from case_helpers import GIB, MIB, check_promise, known_bug
from harness import wait_until
from scripted_clients import NEW_DATA, OLD_DATA, RawNbdClient, ScriptedGuest, attach_volume

DIMM_ADDRESS = 4 * GIB


def add_dimm(guest, name):
    guest.run_qmp("object-add", id=f"{name}-memory", size=128 * MIB, share=True,
                  **{"qom-type": "memory-backend-memfd"})
    guest.run_qmp("device_add", driver="pc-dimm", id=name, memdev=f"{name}-memory", slot=0, addr=DIMM_ADDRESS)


def plug_disk(guest):
    """Returns a driver whose buffer is in the DIMM."""
    guest.run_qmp("device_add", driver="vhost-user-blk-pci", id="second", chardev="disk2", addr="5")
    disk = guest.start_second_driver()
    disk._get_buffer_address = lambda slot: DIMM_ADDRESS
    return disk


def test_replugged_disk_uses_the_memory_that_replaced_a_dimm(start_cluster, exit_stack):
    cluster = start_cluster(servers=2, hosts=1)
    for name in ("vol0", "vol1"):
        cluster.create_volume(name, "1G")
    attachment = attach_volume(cluster, "host0", name="vol1")
    guest = ScriptedGuest(exit_stack, attach_volume(cluster, "host0"), "vhost-user",
                          "-m", "65544K,slots=2,maxmem=2G",
                          "-chardev", f"socket,id=disk2,path={attachment['vhost_user_socket_path']}")
    add_dimm(guest, "old")
    plug_disk(guest).write_data(0, OLD_DATA)
    guest.run_qmp("device_del", id="second")
    guest.run_qmp("device_del", id="old")
    # As the guest's ACPI code would, this selects and ejects the PCI slot, and then the memory slot.
    for command in (("outl", 0xAE10, 0), ("outl", 0xAE08, 1 << 5), ("outl", 0xA00, 0), ("outb", 0xA14, 8)):
        guest.run_qtest(*command)
    wait_until(lambda: not guest.run_qmp("query-memory-devices") and
               all(entry["frontend-open"] is False for entry in guest.run_qmp("query-chardev")
                   if entry["label"] == "disk2"), "both devices are removed")
    add_dimm(guest, "new")
    plug_disk(guest).write_data(MIB, NEW_DATA)
    with RawNbdClient(attachment) as client:
        check_promise(client.read_data(MIB) == NEW_DATA, "the write stored the removed DIMM's bytes")


@known_bug("no daemon has seen the VM close its connection, so the other host's write revokes the process",
           "the host refuses the new device: .*vhost_backend_init failed: Protocol error.*")
def test_disk_that_was_unplugged_after_its_detach_can_be_plugged_again(start_cluster, exit_stack):
    cluster = start_cluster(servers=2, hosts=2)
    for name in ("vol0", "vol1"):
        cluster.create_volume(name, "1G")
    path = attach_volume(cluster, "host0", name="vol1")["vhost_user_socket_path"]
    guest = ScriptedGuest(exit_stack, attach_volume(cluster, "host0"), "vhost-user",
                          "-chardev", f"socket,id=disk2,path={path}")
    plug_disk(guest)
    cluster.run("volume", "detach", "vol1")
    guest.run_qmp("device_del", id="second")
    for command in (("outl", 0xAE10, 0), ("outl", 0xAE08, 1 << 5)):
        guest.run_qtest(*command)
    wait_until(lambda: all(not entry["frontend-open"] for entry in guest.run_qmp("query-chardev")
                           if entry["label"] == "disk2"), "the device is removed")
    guest.run_qmp("chardev-remove", id="disk2")
    with RawNbdClient(attach_volume(cluster, "host1", name="vol1")) as client:
        client.write_data(0, NEW_DATA)
    cluster.run("volume", "detach", "vol1")
    attach_volume(cluster, "host0", name="vol1")
    guest.run_qmp("chardev-add", id="disk2", backend={
        "type": "socket", "data": {"server": False, "addr": {"type": "unix", "data": {"path": path}}}})
    try:
        plug_disk(guest)
    except AssertionError as error:
        check_promise(False, f"the host refuses the new device: {error}")
