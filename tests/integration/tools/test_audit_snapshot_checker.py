"""The audit's check of snapshots accepts each allowed content, and finds each kind of wrong one."""

from types import SimpleNamespace

import pytest

from audit.checker import audit_record
from audit.record import RecordWriter
from audit.snapshot_checker import check_snapshots


def make_write(value, sector, start):
    return SimpleNamespace(id=value, operation="write", sector=sector, count=1, start=start, end=start + 1,
                           error=0)


def make_image(name, values):
    return SimpleNamespace(type="image", name=name, end=30, runs=[(value, 1) for value in values])


def list_violations(snapshot_values, *later_entries):
    """Write 1 precedes the snapshot's command, 2 and then 3 run during it, and 4 follows it."""
    writes = [make_write(1, 0, 0), make_write(2, 1, 11), make_write(3, 2, 13), make_write(4, 3, 21)]
    entries = [SimpleNamespace(type="copy", name="vol@s", source="vol", start=10, end=20),
               make_image("vol@s", snapshot_values), *later_entries, SimpleNamespace(type="final_deletion")]
    return list(check_snapshots(SimpleNamespace(name="vol", requests=writes, snapshot_entries=entries,
                                                group_starts={})))


@pytest.mark.parametrize("values, is_allowed", [
    ([1, 0, 0, 0], True), ([1, 2, 0, 0], True), ([1, 2, 3, 0], True),
    ([0, 0, 0, 0], False), ([1, 0, 3, 0], False), ([1, 2, 3, 4], False), ([1, -1, 0, 0], False)])
def test_snapshot_is_a_prefix_within_its_command(values, is_allowed):
    assert (list_violations(values) == []) == is_allowed


def test_snapshot_never_changes():
    assert not list_violations([1, 2, 0, 0], make_image("vol@s", [1, 2, 0, 0]))
    assert list_violations([1, 2, 0, 0], make_image("vol@s", [1, 2, 3, 0]))


def test_clone_has_its_own_writes_and_its_source_has_none():
    clone = (SimpleNamespace(type="copy", name="clone", source="vol@s"),
             SimpleNamespace(type="write", name="clone", sector=0, count=1, value=9))
    assert not list_violations([1, 2, 0, 0], *clone, make_image("clone", [9, 2, 0, 0]))
    assert list_violations([1, 2, 0, 0], *clone, make_image("clone", [1, 2, 0, 0]))
    assert list_violations([1, 2, 0, 0], *clone, make_image("vol@s", [9, 2, 0, 0]))


@pytest.mark.parametrize("equal_ranges, is_allowed", [
    ([], True), ([(0, 1), (2, 2)], True), ([(0, 2)], False)])
def test_export_lists_each_changed_sector(equal_ranges, is_allowed):
    later_entries = (SimpleNamespace(type="copy", name="vol@t", source="vol", start=12.5, end=12.6),
                     make_image("vol@t", [1, 2, 0, 0]),
                     SimpleNamespace(type="changes", name="vol@t", base="vol@s", equal_ranges=equal_ranges))
    assert (list_violations([1, 0, 0, 0], *later_entries) == []) == is_allowed


def test_failed_group_leaves_no_single_snapshot():
    assert list_violations([1, 0, 0, 0], SimpleNamespace(type="partial_group", name="vol@g", volumes=["vol"]))


@pytest.mark.parametrize("first_value, second_value, is_allowed", [
    (0, 0, True), (1, 0, True), (1, 2, True), (0, 2, False)])
def test_group_has_a_prefix_of_the_writes_to_all_volumes(tmp_path, first_value, second_value, is_allowed):
    """During the command, write 1 is acknowledged on vol1 before write 2 is sent to vol2."""
    for write_id, value in enumerate((first_value, second_value), 1):
        volume, start = f"vol{write_id}", 10 + 2 * write_id
        requests = RecordWriter(tmp_path / f"requests.{volume}.host0.jsonl")
        requests.append(type="request", id=write_id, operation="write", sector=0, count=1, start=start)
        requests.append(type="reply", id=write_id, end=start + 1, error=0, runs=[])
        snapshots = RecordWriter(tmp_path / f"snapshots.{volume}.jsonl")
        snapshots.append(type="copy", name=f"{volume}@g", source=volume, group="g", start=10, end=20)
        snapshots.append(type="image", name=f"{volume}@g", end=30, runs=[(value, 1)])
        snapshots.append(type="final_deletion")
    assert ("snapshots" not in audit_record(tmp_path)[0]) == is_allowed
