"""Checks a record against each promise. Each check_* function yields one message per violation."""

import errno
import itertools
import math
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from .client import DISCONNECTED
from .history import VolumeHistory, get_in_sync_replicas
from .linearizability import check_linearizability
from .record import read_entries
from .snapshot_checker import check_snapshots, get_group_starts

WAIT_LIMIT = 2.0
QUORUM_TAKEOVER_LIMIT = 10.0
BACKGROUND_FRACTION = 0.2
# An ejection may follow the end of its cause by one request's wait.
EJECTION_DELAY = WAIT_LIMIT
# A client whose write has waited this long for a handover loses its right to write if the other host writes.
HANDOVER_WAIT_LIMIT = 0.5
# The kinds of fault that explain an error, by its number and by whether the request is a read.
ERROR_CAUSES = {
    (errno.ENOSPC, False): {"full_disk"},
    (errno.EIO, False): {"fail", "fail_randomly", "fail_writes", "read_only", "remove"},
    (errno.EIO, True): {"fail", "fail_randomly", "fail_reads", "remove"},
}


def measure_healthy_wait(history, wait):
    """Returns the longest part of `wait`, in seconds, throughout which one in-sync replica was healthy."""
    is_attaching = history.is_waiting_for_attach(wait)
    step_count = math.ceil((wait.end - wait.start) / 0.05)
    healthy_since, longest = {}, 0
    for step in range(step_count + 1):
        time = wait.start + (wait.end - wait.start) * step / step_count
        healthy_since = {server: healthy_since.get(server, time)
                         for server in history.list_healthy_servers(wait.host, time, is_attaching)}
        longest = max(longest, time - min(healthy_since.values(), default=time))
    return longest


def check_wait_limit(history):
    for wait in history.waits:
        if wait.healthy_seconds > WAIT_LIMIT:
            stall_seconds = history.get_stall_seconds(wait.host, wait.start, wait.end)
            yield (f"a {wait.operation} on {wait.host} waited from {wait.start:.3f} to {wait.end:.3f}, "
                   f"{wait.healthy_seconds:.2f} s of that with a healthy in-sync replica; "
                   f"the client was not scheduled for {stall_seconds:.2f} s")


def check_quorum_takeovers(history):
    """The command's exit status does not prove that the successor serves, so a write must succeed there."""
    for fault in history.faults:
        successor = getattr(fault, "successor", None)
        if successor and history.name in fault.targets and not any(
                request.host == successor and request.operation != "read" and request.error == 0
                and fault.start < request.end <= fault.start + QUORUM_TAKEOVER_LIMIT
                for request in history.requests):
            yield f"{successor} acknowledged no write within {QUORUM_TAKEOVER_LIMIT} s of {fault.start:.3f}"


def list_superseded_periods(history):
    """Yields (host, start, end) for each write that waited for a handover while the other host resumed."""
    for fault in history.faults:
        if fault.kind != "two_writers" or history.name not in fault.targets:
            continue
        writes = [request for request in history.requests
                  if request.operation != "read" and fault.start <= request.start <= fault.end]
        for write in writes:
            if write.end - write.start >= HANDOVER_WAIT_LIMIT and any(
                    other.host != write.host and other.error == 0 and write.start < other.start < write.end
                    and other.end >= write.start + HANDOVER_WAIT_LIMIT for other in writes):
                yield write.host, write.start, fault.end


def check_errors(history):
    """Allows an error only if the disks of all in-sync replicas return it, or the client is fenced."""
    superseded_periods = list(list_superseded_periods(history))
    for request in history.requests:
        if request.error in (0, DISCONNECTED):
            continue
        if request.error == errno.EIO and request.operation != "read" and any(
                host == request.host and start <= request.end <= end
                for host, start, end in superseded_periods):
            continue
        faults = history.list_faults(request.start, request.end)
        causes = ERROR_CAUSES.get((request.error, request.operation == "read"), ())
        failing = {server for fault in faults if fault.kind in causes for server in fault.targets}
        if all(sample.host == request.host and not failing.issuperset(get_in_sync_replicas(sample).values())
               for sample in history.list_enclosing_samples(request.start, request.end)):
            yield f"a {request.operation} on {request.host} got error {request.error} at {request.end:.3f}"


def check_refusals(history):
    """A host may refuse a VM only if another host's guest sent a write since that VM's last answered one."""
    for refusal in history.refusals:
        last_write_time = max([refusal.start, *(
            request.start for request in history.requests
            if request.host == refusal.host and request.operation != "read" and request.error == 0
            and request.end < refusal.end)])
        if not any(request.host != refusal.host and request.operation != "read"
                   and request.start < refusal.end and request.end > last_write_time
                   for request in history.requests):
            yield f"{refusal.host} refused its VM at {refusal.end:.3f}, although no other guest had written"


def check_last_copy(history):
    """Only an injected old disk may take the last in-sync replica, which must show as rolled back."""
    for sample in history.samples:
        old_disk_servers = {server for fault in history.list_faults(sample.start, sample.end)
                            if fault.kind == "old_disk" for server in fault.targets}
        is_rolled_back = sample.state == "stalled" and any(
            replica.server in old_disk_servers and replica.rolled_back for replica in sample.replicas)
        if not get_in_sync_replicas(sample) and not is_rolled_back:
            yield f"no replica is in sync at {sample.end:.3f}"


def check_ejections(history):
    """Requires a fault on the server of each ejected replica. Slowness and host faults are no cause."""
    last_serving = None  # A stalled attach shows etcd's set, which may lack the previous host's ejection.
    for before, after in itertools.pairwise(history.samples):
        if last_serving is None or before.state != "stalled":
            last_serving = before
        in_sync = get_in_sync_replicas(before)
        ejected = {replica.server for replica in after.replicas
                   if replica.replica_id in in_sync and replica.state != "in_sync" and not replica.retiring}
        if not ejected and after.ejection_count <= before.ejection_count:
            continue
        start = last_serving.start - EJECTION_DELAY
        impaired = {node for host in (last_serving.host, after.host)
                    for node in history.list_impaired_nodes(host, start, after.end)}
        if ejected - impaired or impaired.isdisjoint(replica.server for replica in before.replicas):
            yield (f"{sorted(ejected) or 'a replica'} was ejected without a fault between {before.start:.3f} "
                   f"and {after.end:.3f}; the client was not scheduled for "
                   f"{history.get_stall_seconds(after.host, start, after.end):.2f} s")


def check_reopens(history):
    """Allows no ejection, not even within EJECTION_DELAY of the server's restart."""
    for reopen in history.reopens:
        if reopen.ejection_count > 0:
            yield f"the power loss or takeover of the host at {reopen.start:.3f} ejected a replica"


def list_requests_during_outages(history):
    """Yields each request that succeeded while nodes were not running, those nodes and its samples."""
    outages = [fault for fault in history.faults if fault.kind == "not_running"]
    for request in history.requests:
        nodes = {node for outage in outages if outage.start < request.start and request.end < outage.end
                 for node in outage.targets}
        if nodes and request.error == 0:
            if samples := history.list_enclosing_samples(request.start, request.end):
                yield request, nodes, samples


def get_later_ejection_count(history, samples):
    """Skips a later owner's stalled attach, since etcd's count may lack the previous host's ejection."""
    last = samples[-1]
    if last.state == "stalled" and last.generation != samples[0].generation:
        last = next((sample for sample in history.samples
                     if sample.start > last.start and sample.state != "stalled"), last)
    return last.ejection_count


def check_saved_writes(history):
    """A replica whose server cannot have stored an acknowledged write must have left the in-sync set."""
    for request, stopped_nodes, samples in list_requests_during_outages(history):
        servers = stopped_nodes.intersection(*(get_in_sync_replicas(sample).values() for sample in samples))
        has_ejection = samples[0].ejection_count != get_later_ejection_count(history, samples)
        if request.operation != "read" and servers and not has_ejection:
            yield f"a write was acknowledged at {request.end:.3f} without the in-sync {sorted(servers)}"


def check_stale_copies(history):
    """No request may succeed while only the servers of stale replicas run."""
    for request, stopped_nodes, samples in list_requests_during_outages(history):
        if all(stopped_nodes.issuperset(get_in_sync_replicas(sample).values()) for sample in samples):
            yield f"a {request.operation} succeeded at {request.end:.3f} with every in-sync server stopped"


def check_convergence(history):
    if not history.scrubs or not history.has_final_scan or not history.samples:
        yield "the record lacks the state samples, the final scrub or the final read of the whole volume"
    for scrub in history.scrubs:
        if scrub.mismatch_bytes:
            yield f"the in-sync replicas differ in {scrub.mismatch_bytes} bytes at {scrub.end:.3f}"


VOLUME_CHECKS = {
    "linearizability": lambda history: check_linearizability(history.requests),
    "saved_writes": check_saved_writes,
    "wait_limit": check_wait_limit,
    "takeover_limit": check_quorum_takeovers,
    "errors": check_errors,
    "false_refusal": check_refusals,
    "last_copy": check_last_copy,
    "false_ejection": check_ejections,
    "reopen_ejection": check_reopens,
    "stale_copy": check_stale_copies,
    "convergence": check_convergence,
    "snapshots": check_snapshots,
}


def list_background_shares(record_directory):
    """Yields (share, server, time): lower bounds of the resync share of some one-second window."""
    recent_samples = defaultdict(list)
    for last in read_entries(record_directory, "servers.jsonl"):
        for first in recent_samples[last.name]:
            capacity = last.bandwidth_bytes_per_second * math.ceil(last.end - first.start)
            if last.guest_bytes_total > first.guest_bytes_total:
                yield (last.resync_bytes_total - first.resync_bytes_total) / capacity, last.name, last.end
        recent_samples[last.name] = recent_samples[last.name][-20:] + [last]


def read_group_starts(record_directory, name):
    has_snapshots = any(record_directory.rglob(f"snapshots.{name}.jsonl"))
    return get_group_starts(VolumeHistory(record_directory, name)) if has_snapshots else {}


def audit_volume(record_directory, group_starts, name):
    history = VolumeHistory(record_directory, name, group_starts)
    for wait in history.waits:
        wait.healthy_seconds = measure_healthy_wait(history, wait)
    violations = [(promise, f"{name}: {message}")
                  for promise, check in VOLUME_CHECKS.items() for message in check(history)]
    counts = Counter(request.operation if request.error == 0 else f"error {request.error}"
                     for request in history.requests)
    counts.update(f"operator {entry.type}" for entry in history.snapshot_entries)
    counts["refusals"] = len(history.refusals)
    counts["ejections"] = sum(after.ejection_count - before.ejection_count
                              for before, after in itertools.pairwise(history.samples))
    return violations, counts, max((wait.healthy_seconds for wait in history.waits), default=0)


def audit_record(record_directory):
    """Returns the violation messages by promise, and statistics that show what the run exercised."""
    names = sorted({path.name.split(".")[1] for path in record_directory.rglob("requests.*.jsonl")})
    if not names:
        raise ValueError(f"record_directory {record_directory} holds no requests")
    with ProcessPoolExecutor(min(len(names), 8)) as executor:
        group_starts = {}
        for starts in executor.map(partial(read_group_starts, record_directory), names):
            group_starts |= {group: max(start, group_starts.get(group, 0)) for group, start in starts.items()}
        results = executor.map(partial(audit_volume, record_directory, group_starts), names)
        messages, counts, waits = zip(*results)
    violations = defaultdict(list)
    for promise, message in itertools.chain(*messages):
        violations[promise].append(message)
    shares = list(list_background_shares(record_directory))
    for share, server, time in shares:
        if share > BACKGROUND_FRACTION:
            violations["background_limit"].append(f"{server}: resync used {share:.1%} before {time:.3f}")
    return dict(violations), {
        **sum(counts, Counter()),
        "longest_healthy_wait_seconds": round(max(waits), 3),
        "highest_background_share": round(max(shares, default=[0])[0], 4),
        "faults": dict(Counter(fault.kind for fault in read_entries(record_directory, "faults*.jsonl"))),
    }
