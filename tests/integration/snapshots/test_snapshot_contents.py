"""The contents of snapshots that are taken while clients and Linux guests write."""

import pytest

from audit.checker import audit_record
from audit.runner import record_local_run
from harness import SIDEWINDER_EXECUTABLE, Guest, build_nbd_arguments, build_vhost_user_arguments, connect_nbd
from harness.guest_writer import GuestWriter

BLOCK_SIZE = 4096


def test_audit_finds_every_snapshot_and_clone_correct(tmp_path):
    record_directory = tmp_path / "record"
    record_local_run(SIDEWINDER_EXECUTABLE, record_directory, ["freeze", "total_power_loss"], pass_count=1,
                     volume_count=2, iops=80, seed=1, volume_size="4M", replica_counts=(2, 3),
                     has_snapshots=True)
    violations, statistics = audit_record(record_directory)
    assert not violations, f"the record and the logs are in {record_directory}"
    assert statistics["operator copy"] > 0 and statistics["operator image"] > 0


def count_guest_blocks(cluster, snapshot, max_count):
    """Requires that the snapshot has GuestWriter's first blocks, and zeroes after them."""
    cluster.run("volume", "create", snapshot, "--from-snapshot", f"vol0@{snapshot}")
    with connect_nbd(cluster.attach_volume(snapshot)) as client:
        data = client.pread(max_count * BLOCK_SIZE, 0).rstrip(b"\0")
    block_count = len(data) // BLOCK_SIZE
    assert data == b"".join(b"%4095d\n" % index for index in range(block_count))
    return block_count


@pytest.mark.parametrize("interface", ["nbd", "vhost-user"])
def test_snapshot_of_running_guest_is_a_prefix_of_its_writes(start_cluster, interface):
    cluster = start_cluster(servers=2, disks_per_server=1)
    cluster.create_volume("vol0", "1G")
    arguments = build_nbd_arguments(cluster.attach_volume("vol0"))
    if interface == "vhost-user":
        attachment = cluster.get_volume("vol0")["attachment"]
        arguments = build_vhost_user_arguments(attachment["vhost_user_socket_path"])
    count_ranges = {}
    with Guest(arguments) as guest:
        writer = GuestWriter(guest)
        for name, fault in (("healthy", "clear"), ("frozen", "freeze"), ("thawed", "clear")):
            writer.wait_for_writes(5)
            cluster.run("fault", fault, "server1")
            min_count = writer.count_writes()
            cluster.run("snapshot", "create", name, "vol0")
            count_ranges[name] = range(min_count, writer.count_writes() + 2)  # One write may be uncounted.
        writer.wait_for_writes(5)
        writer.stop_and_verify()
        total_count = writer.count_writes()
    for name, count_range in count_ranges.items():
        assert count_guest_blocks(cluster, name, total_count) in count_range
