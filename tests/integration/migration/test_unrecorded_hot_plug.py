"""A release before 2.0.1 has served a disk that its QEMU's command line does not name."""

from case_helpers import check_promise, known_bug
from harness import wait_until
from scripted_clients import NEW_DATA, OLD_DATA, RawNbdClient, ScriptedGuest, attach_volume
from test_client_admission import attach_to_restarted_host, reattach_volume, run_previous_release


@known_bug("the daemon takes a vhost-user reconnect for a hot plug", "the replaced VM has written")
def test_vm_with_a_hot_plugged_disk_cannot_write_after_its_replacement(start_cluster, exit_stack):
    cluster = start_cluster(servers=2, hosts=2)
    for name in ("vol0", "root"):
        cluster.create_volume(name, "1G")
    guest = ScriptedGuest(exit_stack, attach_volume(cluster, "host1", name="root"), "nbd")
    run_previous_release(cluster, "da9f91e")
    address = {"type": "unix", "data": {"path": attach_to_restarted_host(cluster)["vhost_user_socket_path"]}}
    guest.run_qmp("chardev-add", id="second",
                  backend={"type": "socket", "data": {"addr": address, "server": False, "reconnect": 1}})
    guest.run_qmp("device_add", driver="vhost-user-blk-pci", chardev="second", addr="5")
    disk = guest.start_second_driver()
    disk.write_data(0, OLD_DATA)
    cluster.run("cluster", "stop", "host0")
    disk.submit_request(0, disk.WRITE, 0, data=OLD_DATA)
    with RawNbdClient(attach_volume(cluster, "host1", "--takeover")) as client:
        client.write_data(0, NEW_DATA)
    cluster.run("cluster", "start", "host0")
    with RawNbdClient(reattach_volume(cluster, "host0")) as client:
        wait_until(lambda: cluster.get_volume("vol0")["refused_process_ids"]
                   or client.read_data() != NEW_DATA, "the VM has reconnected")
        check_promise(client.read_data() == NEW_DATA, "the replaced VM has written")
