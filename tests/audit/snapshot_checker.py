"""Checks the recorded contents of snapshots and clones against the writes of the clients and the operator."""

import itertools
from types import SimpleNamespace

from .linearizability import check_linearizability


def expand_runs(runs):
    return [value for value, count in runs for _ in range(count)]


def get_cut_start(cut, values, write_starts):
    return max([cut.start, *(write_starts.get(value, cut.start) for value in set(values))])


def get_group_starts(history):
    """Returns by group name the start of the last write that this volume's snapshot in the group holds."""
    write_starts = {request.id: request.start for request in history.requests}
    cuts = {entry.name: entry for entry in history.snapshot_entries if hasattr(entry, "group")}
    return {cut.group: get_cut_start(cut, (value for value, _ in image.runs), write_starts)
            for image in history.snapshot_entries if image.type == "image" and (cut := cuts.get(image.name))}


def list_cut_reads(cut, values, write_starts, group_starts):
    """Yields the reads of the volume that are equivalent to a cut with `values` by sector.

    The cut follows the start of each write in it, so it must hold all that were acknowledged before then.
    The cut of a group follows the writes in each of the group's snapshots.
    """
    start = max(get_cut_start(cut, values.values(), write_starts),
                group_starts.get(getattr(cut, "group", None), 0))
    runs = itertools.groupby(enumerate(sorted(values)), lambda pair: (pair[1] - pair[0], values[pair[1]]))
    for (_, value), run in runs:
        sectors = [sector for _, sector in run]
        yield SimpleNamespace(operation="read", start=min(start, cut.end), end=cut.end, sector=sectors[0],
                              runs=[(value, len(sectors))])


def check_snapshots(history):
    """A *cut* is a snapshot or a clone of the clients' volume. All else is a cut plus recorded writes."""
    cuts, states = {}, {}  # A state is a cut's name, and the values written since by sector.
    for entry in history.snapshot_entries:
        if entry.type == "copy" and entry.source == history.name:
            cuts[entry.name], states[entry.name] = (entry, {}), (entry.name, {})
        elif entry.type == "copy":
            states[entry.name] = (states[entry.source][0], dict(states[entry.source][1]))
        elif entry.type == "write":
            states[entry.name][1].update(
                dict.fromkeys(range(entry.sector, entry.sector + entry.count), entry.value))
        elif entry.type == "image":
            cut_name, written_values = states[entry.name]
            yield from check_image(entry, cuts[cut_name][1], written_values)
        elif entry.type == "scrub" and entry.mismatch_bytes:
            yield f"the replicas of {entry.name} differ in {entry.mismatch_bytes} bytes"
        elif entry.type == "partial_group":
            yield f"the failed snapshot {entry.name} exists on only {entry.volumes}"
    for entry in history.snapshot_entries:
        if entry.type == "changes":
            yield from check_changes(entry, *(cuts[states[name][0]][1] | states[name][1]
                                              for name in (entry.name, entry.base)))
    if not cuts:
        return
    if history.snapshot_entries[-1].type != "final_deletion":
        yield "the record lacks the final read and deletion of each snapshot"
    write_starts = {request.id: request.start for request in history.requests}
    reads = [read for cut, values in cuts.values()
             for read in list_cut_reads(cut, values, write_starts, history.group_starts)]
    yield from check_linearizability(history.requests + reads)


def check_image(image, cut_values, written_values):
    """Adds to `cut_values` the sectors that no earlier image has shown."""
    for sector, value in enumerate(expand_runs(image.runs)):
        expected = (written_values if sector in written_values else cut_values).setdefault(sector, value)
        if value != expected:
            yield f"{image.name} had value {value} in sector {sector} at {image.end:.3f}, expected {expected}"
            return


def check_changes(changes, values, base_values):
    """The export `changes` must list each sector in which its snapshot differs from the base."""
    for first_sector, count in changes.equal_ranges:
        for sector in range(first_sector, first_sector + count):
            if sector in values and values[sector] != base_values.get(sector, values[sector]):
                yield f"{changes.name} differs from {changes.base} in sector {sector}, which is not listed"
                return
