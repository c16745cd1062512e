"""Checks that each sector is an atomic register, by the zones of Gibbons and Korach (1997).

A write and the reads of its value form a group. If one member ends before another starts, the value must
be current for the whole time between: a forward zone. Otherwise it must be current at some instant at which
all members are in progress: a backward zone. A history is linearizable exactly if no read precedes its write,
no forward zones overlap and no backward zone lies inside a forward zone.
"""

import bisect
import itertools
import math
from collections import defaultdict

from .client import DISCONNECTED, ZERO_VALUE


def check_linearizability(requests):
    """Yields one message for each sector whose history in `requests` is not linearizable."""
    writes, reads = defaultdict(list), defaultdict(list)
    for request in requests:
        if request.operation == "read":
            first_sector = request.sector
            for value, count in request.runs:
                access = (request.start, request.end, value)
                for sector in range(first_sector, first_sector + count):
                    reads[sector].append(access)
                first_sector += count
        else:
            # An unanswered write takes effect before its connection ends or never; a failed one at any time.
            end = request.end if request.error in (0, DISCONNECTED) else math.inf
            value = request.id if request.operation == "write" else ZERO_VALUE
            access = (request.start, end, value, request.error == 0)
            for sector in range(request.sector, request.sector + request.count):
                writes[sector].append(access)
    for sector in sorted(reads):
        data_read = {value for _, _, value in reads[sector]} - {ZERO_VALUE}
        sector_writes = [(start, end, value, is_acknowledged or value in data_read)
                         for start, end, value, is_acknowledged in writes[sector]]
        message = check_zones(sector_writes, reads[sector]) or check_zeroes(sector_writes, reads[sector])
        if message:
            yield f"sector {sector}: {message}"


def check_zones(writes, reads):
    write_starts = {value: start for start, _, value, _ in writes}
    groups = {value: (end, start) for start, end, value, took_effect in writes
              if value != ZERO_VALUE and took_effect}
    # Zeroes do not identify their write, so each access with that value is a group of its own.
    backward_zones = [(start, end, value) for start, end, value, took_effect in writes
                      if value == ZERO_VALUE and took_effect]
    for start, end, value in reads:
        if value == ZERO_VALUE:
            backward_zones.append((start, end, value))
        elif write_starts.get(value, math.inf) > end:
            return f"the read at {start:.3f} returned value {value}, which had not been written"
        else:
            first_end, last_start = groups[value]
            groups[value] = (min(first_end, end), max(last_start, start))
    forward_zones = sorted((end, start, value) for value, (end, start) in groups.items() if end < start)
    backward_zones += [(start, end, value) for value, (end, start) in groups.items() if end >= start]
    conflicts = [(first, second) for first, second in itertools.pairwise(forward_zones)
                 if second[0] < first[1]]
    for zone in backward_zones:
        index = bisect.bisect_left(forward_zones, zone[:1]) - 1
        if index >= 0 and zone[1] < forward_zones[index][1]:
            conflicts.append((forward_zones[index], zone))
    return f"two values were current at once; (start, end, value): {conflicts[0]}" if conflicts else None


def check_zeroes(writes, reads):
    """Checks that data does not revert to zeroes without a discard or write-zeroes request."""
    zero_writes = [(start, end) for start, end, value, _ in writes if value == ZERO_VALUE]
    data_accesses = sorted([(start, end) for start, end, value in reads if value != ZERO_VALUE]
                           + [(start, end) for start, end, value, took_effect in writes
                              if value != ZERO_VALUE and took_effect])
    first_ends = list(itertools.accumulate((end for _, end in reversed(data_accesses)), min))[::-1]
    for read_start, read_end, value in reads:
        if value == ZERO_VALUE:
            zeroed_time = max((end for start, end in zero_writes if start <= read_end), default=-math.inf)
            index = bisect.bisect_right(data_accesses, (zeroed_time, math.inf))
            if index < len(first_ends) and first_ends[index] < read_start:
                return f"the read at {read_start:.3f} returned zeroes after data at {first_ends[index]:.3f}"
    return None
