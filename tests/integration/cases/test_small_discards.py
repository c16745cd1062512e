"""Discards that are smaller than a large disk's allocation unit."""

from case_helpers import KIB, MIB, wait_for_promise
from harness import connect_nbd, wait_until


def test_small_discards_of_all_data_free_its_space(start_cluster):
    data_size = 64 * MIB
    cluster = start_cluster(servers=2, disks_per_server=1, disk_size="15T")  # Below ext4's file size limit.

    def get_allocated_bytes():
        return cluster.run_json("server", "show", "server0")["allocated_bytes"]

    with connect_nbd(cluster.create_attached_volumes(1, size="1G")["vol0"]) as client:
        for offset in range(0, data_size, MIB):
            client.pwrite(b"x" * MIB, offset)
        wait_until(lambda: get_allocated_bytes() >= data_size, "the data is allocated")
        for offset in range(0, data_size, 32 * KIB):
            client.trim(32 * KIB, offset)
        wait_for_promise(lambda: get_allocated_bytes() == 0, "the space is free", timeout=20)
