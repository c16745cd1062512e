"""Checks the recorded contents of snapshots and clones against the writes of the clients and the operator."""

import itertools
from types import SimpleNamespace

from .linearizability import check_linearizability


def expand_runs(runs):
    return [value for value, count in runs for _ in range(count)]


def list_cut_reads(cut, values, write_starts):
    """Yields the reads of the volume that are equivalent to a cut with `values` by sector.

    The cut follows the start of each write in it, so it must hold all that were acknowledged before then.
    """
    start = max([cut.start, *(write_starts.get(value, cut.start) for value in set(values.values()))])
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
    if not cuts:
        return
    if history.snapshot_entries[-1].type != "final_deletion":
        yield "the record lacks the final read and deletion of each snapshot"
    write_starts = {request.id: request.start for request in history.requests}
    reads = [read for cut, values in cuts.values() for read in list_cut_reads(cut, values, write_starts)]
    yield from check_linearizability(history.requests + reads)


def check_image(image, cut_values, written_values):
    """Adds to `cut_values` the sectors that no earlier image has shown."""
    for sector, value in enumerate(expand_runs(image.runs)):
        expected = (written_values if sector in written_values else cut_values).setdefault(sector, value)
        if value != expected:
            yield f"{image.name} had value {value} in sector {sector} at {image.end:.3f}, expected {expected}"
            return
