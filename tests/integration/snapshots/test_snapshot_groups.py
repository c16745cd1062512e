"""Snapshots of several volumes at one instant, on real processes."""

import contextlib
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from case_helpers import known_bug, run_disabled_test
from harness import CommandError, connect_nbd, wait_until

VOLUMES = [f"vol{index}" for index in range(4)]
# Each writer visits the volumes in its own order, so that one of them opposes any order of the cuts.
WRITE_ORDERS = (VOLUMES, VOLUMES[::-1])


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=3, disks_per_server=1, hosts=2)


def attach_volumes(cluster):
    for index, name in enumerate(VOLUMES):
        cluster.create_volume(name, "64M", (f"server{index % 3}", f"server{(index + 1) % 3}"))
    return {name: cluster.attach_volume(name) for name in VOLUMES}


def list_snapshot_names(cluster):
    return sorted((snapshot["name"], snapshot["volume"]) for snapshot in cluster.run_json("snapshot", "list"))


class DependentWriters:
    """Each stores 1, 2, 3... in its own block, on the next volume after each acknowledgement."""

    def __init__(self, uris):
        self.acknowledged_numbers = [0] * len(WRITE_ORDERS)
        self.max_latency = 0
        self._uris = uris
        self._is_stopping = threading.Event()
        self._executor = ThreadPoolExecutor(len(WRITE_ORDERS))
        self._results = [self._executor.submit(self._write_numbers, index)
                         for index in range(len(WRITE_ORDERS))]

    def _write_numbers(self, index):
        with contextlib.ExitStack() as stack:
            clients = [stack.enter_context(connect_nbd(self._uris[name])) for name in WRITE_ORDERS[index]]
            for number, client in enumerate(itertools.cycle(clients), 1):
                if self._is_stopping.is_set():
                    return
                start_time = time.monotonic()
                client.pwrite(number.to_bytes(4096, "little"), 4096 * index)
                self.max_latency = max(self.max_latency, time.monotonic() - start_time)
                self.acknowledged_numbers[index] = number

    def close(self):
        self._is_stopping.set()
        for result in self._results:
            result.result()


def read_snapshot(cluster, name):
    with connect_nbd(cluster.run_json("snapshot", "export", name, "--host", "host1")["nbd_uri"]) as client:
        return client.pread(4096 * len(WRITE_ORDERS), 0)


def test_group_has_a_prefix_of_dependent_writes_also_during_a_freeze(cluster):
    bounds = {}
    with contextlib.closing(DependentWriters(attach_volumes(cluster))) as writers:
        wait_until(lambda: min(writers.acknowledged_numbers) > len(VOLUMES), "each volume has been written")
        for index in range(8):
            if index == 5:
                cluster.run("fault", "freeze", "server0")
            first_numbers = list(writers.acknowledged_numbers)
            group = cluster.run_json("snapshot", "create", f"group{index}", *VOLUMES)
            bounds[f"group{index}"] = list(zip(first_numbers, writers.acknowledged_numbers))
            assert [snapshot["volume"] for snapshot in group["snapshots"]] == VOLUMES
    assert writers.max_latency < 2
    cluster.run("fault", "clear", "server0")
    wait_until(lambda: all(snapshot["state"] == "ready" for snapshot in cluster.run_json("snapshot", "list")),
               "every snapshot is backfilled", timeout=120)
    assert list_snapshot_names(cluster) == sorted(itertools.product(bounds, VOLUMES))
    for name, writer_bounds in bounds.items():
        contents = [read_snapshot(cluster, f"{volume}@{name}") for volume in VOLUMES]
        for index, (first_number, last_number) in enumerate(writer_bounds):
            numbers = [int.from_bytes(data[4096 * index:][:4096], "little") for data in contents]
            assert max(numbers) - min(numbers) == len(VOLUMES) - 1, (name, numbers)
            assert first_number <= max(numbers) <= last_number + 1


def test_group_is_all_or_nothing(cluster):
    attach_volumes(cluster)
    cluster.run("snapshot", "create", "taken", "vol3")
    cluster.run("volume", "detach", "vol2")
    cluster.attach_volume("vol2", "host1")
    for arguments, message in (("taken vol0 vol3", "vol3@taken already exists"),
                               ("new vol0 none", "none"),
                               ("new vol0 vol1 vol0", "more than once"),
                               ("new vol0 vol2", "needs one host"),
                               ("new " + " ".join(f"vol{index}" for index in range(33)), "volume_count=33")):
        with pytest.raises(CommandError, match=message):
            cluster.run("snapshot", "create", *arguments.split())
    assert list_snapshot_names(cluster) == [("taken", "vol3")]

    cluster.run("volume", "detach", "vol2")
    cluster.run("snapshot", "create", "mixed", "vol2", "vol1", "--wait")
    cluster.run("volume", "detach", "vol1")
    cluster.run("snapshot", "create", "detached", "vol2", "vol1", "--wait")
    expected_names = sorted([*itertools.product(("mixed", "detached"), ("vol1", "vol2")), ("taken", "vol3")])
    assert list_snapshot_names(cluster) == expected_names

    cluster.create_volume("unstalled", "64M", ("server1", "server2"))
    cluster.attach_volume("unstalled")
    for server in ("server0", "server1"):  # Both replicas of vol0.
        cluster.run("fault", "freeze", server)
    with pytest.raises(CommandError, match="no snapshot was created"):
        cluster.run("snapshot", "create", "new", "unstalled", "vol0")
    for server in ("server0", "server1"):
        cluster.run("fault", "clear", server)
    cluster.wait_until_healthy()
    assert list_snapshot_names(cluster) == expected_names
    cluster.run("snapshot", "create", "new", "unstalled", "vol0", "--wait")
    assert list_snapshot_names(cluster) == sorted([*expected_names, ("new", "unstalled"), ("new", "vol0")])


@known_bug("a copy does not show whether its group was completed",
           r"Expected: \(listed_member_count\) != \(1\), actual: 1 vs 1")
def test_restore_lists_all_members_of_a_group_or_none():
    run_disabled_test("policy_test", "SnapshotCatalogTest.DISABLED_RestoreListsAllMembersOfAGroupOrNone")
