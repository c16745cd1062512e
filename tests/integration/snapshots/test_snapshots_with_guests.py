"""Groups, clones, deletions, rebuilds and reverts, as Linux guests see them."""

import pytest

from harness import build_nbd_arguments, build_vhost_user_arguments, wait_until

# Stores 1, 2, 3... on the first disk and then on the second.
WRITER_SCRIPT = ("i=0; while [ ! -e /tmp/stop ]; do i=$((i + 1)); printf '%511d\\n' $i >/tmp/block; "
                 "for disk in vda vdb; do dd if=/tmp/block of=/dev/$disk conv=fsync status=none; done; "
                 "echo $i >>/tmp/numbers; done; touch /tmp/stopped")
READ_PAYLOAD = "dd if=/dev/vda bs=1M skip=1 count=4 status=none | md5sum"


def build_disk_arguments(cluster, interface, *names):
    arguments = []
    for name in names:
        uri = cluster.attach_volume(name)
        socket_path = cluster.get_volume(name)["attachment"]["vhost_user_socket_path"]
        words = build_nbd_arguments(uri) if interface == "nbd" else build_vhost_user_arguments(socket_path)
        arguments += [word.replace("=disk", f"={name}").replace('"disk"', f'"{name}"') for word in words]
    return arguments


def write_payload(guest):
    """Returns its checksum."""
    return guest.run("head -c 4194304 /dev/urandom >/tmp/payload && md5sum </tmp/payload && "
                     "dd if=/tmp/payload of=/dev/vda bs=1M seek=1 conv=fsync status=none")


def count_numbers(guest):
    return int(guest.run("wc -l </tmp/numbers"))


def read_numbers(guest):
    return [int(guest.run(f"head -c 512 /dev/{disk}")) for disk in ("vda", "vdb")]


@pytest.mark.parametrize("interface", ["nbd", "vhost-user"])
def test_guests_see_a_group_after_a_rebuild_a_revert_and_a_deletion(start_cluster, start_guest, interface):
    cluster = start_cluster(servers=3, disks_per_server=1)
    for name in ("root", "data"):
        cluster.create_volume(name, "1G", ("server0", "server1"))
    guest = start_guest(build_disk_arguments(cluster, interface, "root", "data"))
    checksum = write_payload(guest)
    guest.run(f"touch /tmp/numbers; ({WRITER_SCRIPT}) >/tmp/errors 2>&1 &")
    min_number = wait_until(lambda: count_numbers(guest), "the guest has written both disks")
    cluster.run("snapshot", "create", "group", "root", "data", "--wait")
    max_number = count_numbers(guest) + 1
    assert write_payload(guest) != checksum

    cluster.run("cluster", "kill", "server0")
    cluster.run("server", "declare-lost", "server0")
    wait_until(lambda: all(sorted(snapshot["servers"]) == ["server1", "server2"]
                           for snapshot in cluster.run_json("snapshot", "list")), "the snapshots are rebuilt")
    cluster.wait_until_healthy()
    assert guest.run("touch /tmp/stop; until [ -e /tmp/stopped ]; do sleep 0.1; done; cat /tmp/errors") == ""
    assert guest.list_io_errors() == []
    guest.close()

    for name in ("root", "data"):
        cluster.run("volume", "create", f"{name}-clone", "--from-snapshot", f"{name}@group", "--size", "2G")
        cluster.run("volume", "detach", name)
        cluster.run("snapshot", "revert", f"{name}@group", "--yes", "--wait")
    with start_guest(build_disk_arguments(cluster, interface, "root", "data")) as guest:
        assert guest.run(READ_PAYLOAD) == checksum
        numbers = read_numbers(guest)
        assert min_number <= numbers[1] <= numbers[0] <= min(numbers[1] + 1, max_number)

    guest = start_guest(build_disk_arguments(cluster, interface, "root-clone", "data-clone"))
    for name in ("root", "data"):
        cluster.run("volume", "detach", name)
        cluster.run("volume", "delete", name, "--yes", "--delete-snapshots")
    cluster.run("cluster", "kill", "server1")  # Only the rebuilt copies remain.
    assert (guest.run(READ_PAYLOAD), read_numbers(guest)) == (checksum, numbers)
    assert int(guest.run("blockdev --getsize64 /dev/vda")) == 2 << 30
