"""A device without FUA fails a flush, and drops its write cache."""

import random
import struct
from pathlib import Path

import nbd

from cached_device import BLOCK_SIZE, CachedMedium, attach_medium
from case_helpers import MIB, check_promise
from harness import connect_nbd, wait_until

BLOCK_COUNT = 1024
CHECKPOINT_OFFSET = MIB
OVERWRITE_TAG = b"OVERWRIT"


def make_block(tag, index):
    return struct.pack("<8sQ", tag, index) * (BLOCK_SIZE // 16)


def has_batch_and_write_back(cache):
    """True for the flush of a journal batch while the cache also has blocks from write-back."""
    return (any(block[8:16] == b"SWJBATC2" for block in cache.values())
            and sum(block.startswith(OVERWRITE_TAG) for block in cache.values()) >= 4)


def is_block_intact(client, index, expected_block):
    try:
        return client.pread(BLOCK_SIZE, index * BLOCK_SIZE) == expected_block
    except nbd.Error:
        return False


def test_failed_flush_of_a_durable_write_loses_no_write(start_cluster, exit_stack, tmp_path):
    medium = CachedMedium(256 * MIB)
    device_path = exit_stack.enter_context(attach_medium(medium, tmp_path))
    cluster = start_cluster(servers=2, hosts=1, disks_per_server=1, disk_size="256M")
    disk_path = Path(cluster.list_servers()["server0"]["disks"][0]["report"]["path"])
    cluster.run("cluster", "stop", "server0")
    disk_path.unlink()
    disk_path.symlink_to(device_path)
    cluster.run("cluster", "start", "server0")
    wait_until(lambda: cluster.run("volume", "create", "vol0", "--size", "4M", check=False).returncode == 0,
               "the new disk takes a replica")
    client = exit_stack.enter_context(connect_nbd(cluster.attach_volume("vol0")))
    expected_blocks = [make_block(b"INITIAL", index) for index in range(BLOCK_COUNT)]
    client.pwrite(b"".join(expected_blocks), 0)

    medium.should_fail_flush = has_batch_and_write_back
    for index in random.Random(1).sample(range(BLOCK_COUNT), BLOCK_COUNT):
        expected_blocks[index] = make_block(OVERWRITE_TAG, index)
        client.pwrite(expected_blocks[index], index * BLOCK_SIZE)
        if medium.failed_block_count > 0:
            break
    assert medium.failed_block_count > 0
    checkpoint = medium.blocks.get(CHECKPOINT_OFFSET)
    wait_until(lambda: medium.blocks.get(CHECKPOINT_OFFSET) != checkpoint, "the next checkpoint is stored")
    cluster.wait_until_healthy()

    cluster.run("cluster", "kill", "server1")
    client.pwrite(expected_blocks[0], 0)  # Ejects server1.
    check_promise(all(is_block_intact(client, *entry) for entry in enumerate(expected_blocks)),
                  "acknowledged writes are lost")
