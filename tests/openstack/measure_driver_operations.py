"""Times each operation of the Cinder driver on a small and a large volume. Not part of the stage."""

import statistics
import time
from collections import defaultdict

import pytest

from test_cinder_driver import (CONTEXT, FileImageService, configure_cinder, make_snapshot,  # noqa: F401
                                make_volume, start_driver)
from harness import Cluster
from services import create_orchestrator_config

ROUND_COUNT = 5
IMAGE = b"image123" * (8 << 20)


@pytest.mark.parametrize("size_gib", [1, 8190])
def test_print_durations(tmp_path, size_gib):
    durations = defaultdict(list)

    def time_call(operation, *arguments):
        start_time = time.monotonic()
        getattr(driver, operation)(*arguments)
        durations[operation].append(1000 * (time.monotonic() - start_time))

    with Cluster(hosts=3) as cluster:
        driver = start_driver(create_orchestrator_config(cluster, tmp_path))
        for _ in range(ROUND_COUNT):
            volume, clone, copy = volumes = [make_volume() for _ in range(3)]
            volume.size = clone.size = copy.size = size_gib
            snapshot = make_snapshot(volume)
            time_call("create_volume", volume)
            time_call("copy_image_to_volume", CONTEXT, volume, FileImageService(IMAGE), "image-id")
            time_call("initialize_connection", volume, {"host": "host0"})
            time_call("create_snapshot", snapshot)
            time_call("create_volume_from_snapshot", clone, snapshot)
            time_call("create_cloned_volume", copy, volume)
            time_call("extend_volume", volume, size_gib + 1)
            time_call("terminate_connection", volume, {"host": "host0"})
            time_call("revert_to_snapshot", CONTEXT, volume, snapshot)
            time_call("retype", CONTEXT, volume, make_volume(replica_count="3").volume_type, {}, None)
            time_call("get_volume_stats", True)
            time_call("delete_snapshot", snapshot)
            for entry in volumes:
                time_call("delete_volume", entry)
        assert not cluster.list_volumes()
    for operation, samples in durations.items():
        print(f"{size_gib} GiB, {operation}: median {statistics.median(samples):.0f} ms, "
              f"maximum {max(samples):.0f} ms")
