"""One volume's part of a record, and what it implies about the replicas at a given time."""

import bisect
import math

from .client import DISCONNECTED
from .record import read_entries

# The product must not treat these as failures.
BENIGN_FAULTS = {"slow", "overload"}
# Seconds for which a fault outlasts its command: delayed operations, TCP's retransmission back-off, and
# the mount of a device that has returned.
RESIDUAL_SECONDS = {"very_slow": 3, "packet_loss": 1, "remove": 3}
# A control plane that returns grants nothing until etcd has a leader (2 s), the controller has waited for
# evidence of a restore (2 s), and the host has sent its next heartbeat (1 s).
CONTROL_STARTUP_SECONDS = 5
# Of an attach that has dropped a replica which etcd, and so the sample, still lists as in sync.
ATTACH_RECORD_WAIT_REASON = "waiting for etcd to store the membership record"


def is_control_node(name):
    return name.startswith(("controller", "etcd"))


def get_in_sync_replicas(sample):
    """Returns the server of each in-sync replica by replica id."""
    return {replica.replica_id: replica.server for replica in sample.replicas if replica.state == "in_sync"}


class VolumeHistory:
    """`group_starts` has the start of the last write that any snapshot of a group holds, by group name."""

    def __init__(self, record_directory, name, group_starts=None):
        self.name, self.group_starts = name, group_starts or {}
        self.faults = read_entries(record_directory, "faults*.jsonl")
        self.samples, self.scrubs, self.reopens = (
            [entry for entry in read_entries(record_directory, pattern) if entry.name == name]
            for pattern in ("volumes.jsonl", "scrubs.jsonl", "reopens.jsonl"))
        self.snapshot_entries = read_entries(record_directory, f"snapshots.{name}.jsonl")
        entries = {"request": [], "reply": [], "wait": [], "stall": [], "refusal": [], "final_scan": []}
        for entry in read_entries(record_directory, f"requests.{name}.*.jsonl"):
            entries[entry.type].append(entry)
        self.requests = sorted(entries["request"], key=lambda request: request.start)
        self.waits, self.stalls, self.refusals = entries["wait"], entries["stall"], entries["refusal"]
        self.has_final_scan = bool(entries["final_scan"])
        replies = {reply.id: (reply.end, reply.error, reply.runs) for reply in entries["reply"]}
        for request in self.requests:
            request.end, request.error, request.runs = replies.get(request.id, (math.inf, DISCONNECTED, []))

    def list_faults(self, start, end):
        """Returns the faults, except benign ones, that were in force at any time from `start` to `end`."""
        return [fault for fault in self.faults if fault.kind not in BENIGN_FAULTS
                and fault.start <= end and start <= fault.end + RESIDUAL_SECONDS.get(fault.kind, 0)]

    def list_impaired_nodes(self, host, start, end):
        """Returns the nodes that had a fault or were partitioned from `host` between `start` and `end`."""
        nodes = set()
        for fault in self.list_faults(start, end):
            if fault.kind != "partition" or host in fault.peers:
                nodes.update(fault.targets)
            elif host in fault.targets:
                nodes.update(fault.peers)
        return nodes

    def list_enclosing_samples(self, start, end):
        """Returns the samples from the last before `start` to the first after `end`, if both exist."""
        first = bisect.bisect_right(self.samples, start, key=lambda sample: sample.end) - 1
        last = bisect.bisect_left(self.samples, end, key=lambda sample: sample.start)
        return self.samples[first:last + 1] if first >= 0 and last < len(self.samples) else []

    def is_waiting_for_attach(self, wait):
        """Returns whether the host had served nothing since it lost power or took the volume over."""
        fault_end = max((fault.end for fault in self.list_faults(0, wait.end)
                         if fault.kind == "attach" and self.name in fault.targets
                         or fault.kind == "power-loss" and wait.host in fault.targets), default=None)
        if fault_end is None:
            return False
        first, last = (bisect.bisect(self.requests, time, key=lambda request: request.start)
                       for time in (fault_end, wait.start))
        return not any(request.host == wait.host and request.error == 0 and request.end < wait.start
                       for request in self.requests[first:last])

    def list_healthy_servers(self, host, time, is_attaching):
        """Returns the servers with a healthy in-sync replica from which `host` has to serve at `time`.

        An attach without a clean detach or a state file needs the control plane and every in-sync replica.
        So does an ejection or a restart that leaves a quorum volume one replica, and after a restore of etcd
        it needs that replica's peers too.
        """
        samples = self.list_enclosing_samples(time, time)
        impaired = self.list_impaired_nodes(host, time, time)
        if not samples or host in impaired or any(sample.host != host for sample in samples):
            return set()
        servers = {server for sample in samples for server in get_in_sync_replicas(sample).values()}
        # Such a replica shows as stale while etcd still lists it as in sync.
        rolled_back_servers = {replica.server for sample in samples for replica in sample.replicas
                               if replica.rolled_back and sample.state == "stalled"}
        recently_impaired = self.list_impaired_nodes(host, time - CONTROL_STARTUP_SECONDS, time)
        lacks_control_plane = any(map(is_control_node, recently_impaired))
        if is_attaching and ((servers | rolled_back_servers) & impaired or lacks_control_plane):
            return set()
        healthy = servers.intersection(*(get_in_sync_replicas(sample).values() for sample in samples))
        healthy -= impaired
        may_be_quorum = any("quorum" in (sample.fencing, sample.effective_fencing) for sample in samples)
        is_unverified = any(fault.kind == "unverified"
                            for fault in self.list_faults(time - CONTROL_STARTUP_SECONDS, time))
        # The owner relied on one replica before the outage, so etcd has stored that.
        is_survivor_stored = (len(servers) == 1 and samples[0].state != "stalled" and host
                              not in self.list_impaired_nodes(host, samples[0].start, time))
        needs_peer = may_be_quorum and (lacks_control_plane or is_unverified) and not is_survivor_stored
        has_peer = len(healthy) >= 2 and all(sample.wait_reason != ATTACH_RECORD_WAIT_REASON
                                             for sample in samples)
        return set() if needs_peer and not has_peer else healthy

    def get_stall_seconds(self, host, start, end):
        """Returns for how long the client on `host` was not scheduled between `start` and `end`."""
        return sum(max(0, min(end, stall.end) - max(start, stall.start))
                   for stall in self.stalls if stall.host == host)
