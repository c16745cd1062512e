"""The audit's check of snapshots accepts each allowed content, and finds each kind of wrong one."""

from types import SimpleNamespace

import pytest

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
    return list(check_snapshots(SimpleNamespace(name="vol", requests=writes, snapshot_entries=entries)))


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
