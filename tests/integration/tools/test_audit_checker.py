"""The audit's checker accepts a correct record, and reports a planted violation of each promise."""

import itertools
import math
import random
from types import SimpleNamespace

import pytest

from audit.checker import audit_record
from audit.client import CORRUPT_VALUE, DISCONNECTED, ZERO_VALUE, decode_sector, encode_sector
from audit.history import ATTACH_RECORD_WAIT_REASON
from audit.linearizability import check_linearizability
from audit.record import RecordWriter


class ExampleRecord:
    """server0 is down from time 10 to 20 and stale from 11 to 30. server1 is down from 19 to 25."""

    def __init__(self):
        self.requests, self.faults = [dict(type="final_scan")], []
        self.add_request("write", 1, 1)
        self.add_request("read", 2, 1)
        self.add_request("write", 10.1, 2, duration=0.6)
        self.add_request("read", 19.5, 2, duration=6)
        self.add_request("zero", 32, ZERO_VALUE)
        self.add_request("read", 33, ZERO_VALUE)
        self.add_fault("not_running", "server0", 10, 20)
        self.add_fault("not_running", "server1", 19, 25)
        self.add_fault("slow", "server1", 34, 39)
        self.add_fault("fail", "server1", 5, 6)
        self.add_fault("fail", "server1", 16, 17)
        self.add_request("read", 16.5, 2, error=5)
        self.add_fault("power-loss", "host0", 0, 0.1)
        self.volumes = [
            dict(name="vol0", host="host0", state="healthy", generation=1, start=time, end=time + 0.01,
                 fencing="all", effective_fencing="all", wait_reason="",
                 ejection_count=int(time >= 11),
                 replicas=[dict(replica_id=index, server=f"server{index}", state="in_sync", retiring=False,
                                rolled_back=False) for index in range(2)]) for time in range(40)]
        self.mark_stale(0, range(11, 30))
        self.servers = [dict(name="server0", start=index / 2, end=index / 2, bandwidth_bytes_per_second=100,
                             guest_bytes_total=index, resync_bytes_total=10 * index) for index in range(9)]
        self.scrubs = [dict(name="vol0", end=39, mismatch_bytes=0)]
        self.reopens = [dict(name="vol0", start=0, ejection_count=0)]

    def add_request(self, operation, start, value, duration=0.01, error=0):
        request_id = value if operation == "write" else 100 + len(self.requests)
        common = dict(host="host0", operation=operation, start=start)
        self.requests += [dict(type="request", id=request_id, sector=0, count=1, **common),
                          dict(type="wait", end=start + duration, **common),
                          dict(type="reply", id=request_id, end=start + duration, error=error,
                               runs=[(value, 1)] if operation == "read" and not error else [])]

    def add_fault(self, kind, target, start, end):
        self.faults.append(dict(kind=kind, targets=[target], start=start, end=end))

    def mark_stale(self, replica_index, times):
        for time in times:
            self.volumes[time]["replicas"][replica_index]["state"] = "stale"

    def list_violated_promises(self, directory):
        for name, entries in vars(self).items():
            writer = RecordWriter(directory / f"{name}.jsonl".replace("requests", "requests.vol0.host0"))
            for entry in entries:
                writer.append(**entry)
        return list(audit_record(directory)[0])


PLANTED_VIOLATIONS = {
    "linearizability/lost_write": lambda record: record.add_request("read", 31, 1),
    "linearizability/data_becomes_zeroes": lambda record: record.add_request("read", 31, ZERO_VALUE),
    "linearizability/lost_discard": lambda record: record.add_request("read", 34, 2),
    "linearizability/future_value": lambda record: record.add_request("read", 3, 2),
    "linearizability/corruption": lambda record: record.add_request("read", 3, CORRUPT_VALUE),
    "saved_writes/early_acknowledgement": lambda record: record.add_fault("not_running", "server0", 0.5, 1.5),
    "wait_limit/degraded": lambda record: record.add_request("read", 12, 2, duration=2.01),
    "wait_limit/after_the_survivor_returns": lambda record: record.add_request("read", 24, 2, duration=3.2),
    "takeover_limit/no_write": lambda record: record.faults.append(
        dict(kind="attach", targets=["vol0"], successor="host0", start=21, end=21.1)),
    "errors/all_copies_stalled": lambda record: record.add_request("read", 19.5, 2, error=5),
    "errors/one_copy_works": lambda record: record.add_request("read", 5.5, 1, error=5),
    "errors/disk_not_full": lambda record: record.add_request("write", 3, 3, error=28),
    "false_refusal/only_guest": lambda record: record.requests.append(
        dict(type="refusal", host="host0", start=0, end=35)),
    "last_copy/ejected": lambda record: record.mark_stale(1, [21]),
    "false_ejection/slow_replica": lambda record: record.mark_stale(1, [36]),
    "false_ejection/between_samples": lambda record: record.volumes[-1].update(ejection_count=2),
    "reopen_ejection/restarted_server": lambda record: record.reopens[0].update(ejection_count=1),
    "stale_copy/read": lambda record: record.add_request("read", 22, 2),
    "convergence/mismatch": lambda record: record.scrubs[0].update(mismatch_bytes=512),
    "convergence/no_final_read": lambda record: record.requests.pop(0),
    "background_limit/21_percent": lambda record: record.servers[-1].update(resync_bytes_total=81),
}


def test_accepts_a_correct_record(tmp_path):
    assert ExampleRecord().list_violated_promises(tmp_path) == []


@pytest.mark.parametrize("violation", PLANTED_VIOLATIONS)
def test_reports_a_planted_violation(tmp_path, violation):
    record = ExampleRecord()
    PLANTED_VIOLATIONS[violation](record)
    assert record.list_violated_promises(tmp_path) == [violation.split("/")[0]]


@pytest.mark.parametrize("is_ejected", [True, False])
def test_saved_writes_looks_past_a_stalled_takeover(tmp_path, is_ejected):
    record = ExampleRecord()
    record.add_fault("not_running", "server0", 35.1, 35.9)
    record.add_request("write", 35.5, 3)
    record.volumes[36].update(state="stalled", generation=2)
    for sample in record.volumes[37:]:
        sample.update(generation=2, ejection_count=1 + is_ejected)
    assert record.list_violated_promises(tmp_path) == ([] if is_ejected else ["saved_writes"])


@pytest.mark.parametrize("host_fault, is_rolled_back, is_allowed", [
    ("power-loss", True, True), ("power-loss", False, False), ("kill", True, False)])
def test_only_an_attach_may_wait_for_a_rolled_back_replica(tmp_path, host_fault, is_rolled_back, is_allowed):
    record = ExampleRecord()
    record.add_fault(host_fault, "host0", 33.5, 33.6)
    record.add_fault("old_disk", "server0", 33.5, 39)
    record.add_request("read", 34.5, ZERO_VALUE, duration=3)
    record.mark_stale(0, range(34, 38))
    for sample in record.volumes[34:38]:
        sample.update(state="stalled")
        sample["replicas"][0].update(rolled_back=is_rolled_back)
    assert record.list_violated_promises(tmp_path) == ([] if is_allowed else ["wait_limit"])


@pytest.mark.parametrize("write_time, is_justified", [(31, False), (34, True)])
def test_refusal_needs_a_write_of_another_host_after_the_last_own_one(tmp_path, write_time, is_justified):
    record = ExampleRecord()
    record.add_request("zero", write_time, ZERO_VALUE)
    record.requests[-3].update(host="host1")
    record.requests.append(dict(type="refusal", host="host0", start=0, end=35))
    assert record.list_violated_promises(tmp_path) == ([] if is_justified else ["false_refusal"])


@pytest.mark.parametrize("wait, resume_time, error_time, is_allowed", [
    (0.6, 35.55, 36, True), (0.6, 35.1, 36, False), (0.4, 35.1, 36, False), (0.6, 35.55, 38, False)])
def test_only_a_superseded_writer_gets_errors(tmp_path, wait, resume_time, error_time, is_allowed):
    record = ExampleRecord()
    record.add_fault("two_writers", "vol0", 34, 37)
    record.add_request("zero", 35, ZERO_VALUE, duration=wait)
    record.add_request("zero", resume_time, ZERO_VALUE)
    record.requests[-3].update(host="host1")
    record.add_request("zero", error_time, ZERO_VALUE, error=5)
    assert record.list_violated_promises(tmp_path) == ([] if is_allowed else ["errors"])


@pytest.mark.parametrize("fencing, outage_start, wait_start, restarts_host, is_allowed", [
    ("quorum", 10.2, 10.3, False, True), ("all", 10.2, 10.3, False, False),
    ("quorum", 12.2, 12.5, False, False), ("quorum", 12.2, 12.5, True, True)])
def test_quorum_volume_needs_the_control_plane_only_to_start_relying_on_one_replica(
        tmp_path, fencing, outage_start, wait_start, restarts_host, is_allowed):
    record = ExampleRecord()
    record.add_fault("not_running", "controller0", outage_start, 15.5)
    if restarts_host:
        record.add_fault("kill", "host0", 12.3, 12.4)
    record.add_request("read", wait_start, 2, duration=3)
    record.volumes = [dict(sample, fencing=fencing, effective_fencing=fencing) for sample in record.volumes
                      if not outage_start < sample["start"] < 15.5]
    assert record.list_violated_promises(tmp_path) == ([] if is_allowed else ["wait_limit"])


@pytest.mark.parametrize("wait_reason, outage_end, is_allowed", [
    (ATTACH_RECORD_WAIT_REASON, 34, True), (ATTACH_RECORD_WAIT_REASON, 29, False), ("", 34, False)])
def test_quorum_attach_that_has_dropped_a_returning_replica_waits_only_for_the_control_plane(
        tmp_path, wait_reason, outage_end, is_allowed):
    record = ExampleRecord()
    record.add_fault("not_running", "controller0", 28, outage_end)
    record.add_request("read", 34.5, ZERO_VALUE, duration=3)
    for sample in record.volumes[34:38]:
        sample.update(state="stalled", fencing="quorum", wait_reason=wait_reason)
    assert record.list_violated_promises(tmp_path) == ([] if is_allowed else ["wait_limit"])


def test_overload_excuses_no_wait_or_ejection(tmp_path):
    record = ExampleRecord()
    for server in ("server0", "server1"):
        record.add_fault("overload", server, 34, 39)
    record.add_request("read", 35, ZERO_VALUE, duration=2.1)
    record.mark_stale(1, [36])
    assert record.list_violated_promises(tmp_path) == ["wait_limit", "false_ejection"]


def test_torn_and_misdirected_sectors_are_corrupt():
    assert decode_sector("vol0", 1, encode_sector("vol0", 1, 7)) == 7
    for data in (encode_sector("vol1", 1, 7), encode_sector("vol0", 2, 7),
                 bytes(256) + encode_sector("vol0", 1, 7)[256:]):
        assert decode_sector("vol0", 1, data) == CORRUPT_VALUE


def search_linearization(requests, value=ZERO_VALUE):
    """Returns whether some order of `requests`, without any of the unanswered ones, is valid."""
    first_end = min((request.end for request in requests), default=math.inf)
    for request in requests:
        others = [other for other in requests if other is not request]
        is_valid = request.start <= first_end and (request.operation != "read" or request.id == value)
        if (is_valid and search_linearization(others, request.id)
                or request.error and search_linearization(others, value)):
            return True
    return not requests


def test_zone_check_agrees_with_exhaustive_search():
    generator = random.Random(1)
    outcomes = []
    for _ in range(3000):
        requests = []
        for operation, index in itertools.product(["write", "read"], [1, 2, 3]):
            value = index if operation == "write" else generator.randint(0, 3)
            start = generator.uniform(0, 10)
            requests.append(SimpleNamespace(
                operation=operation, id=value, runs=[(value, 1)], sector=0, count=1, start=start,
                end=start + generator.uniform(0, 8),
                error=generator.choice([0, DISCONNECTED]) if operation == "write" else 0))
        outcomes.append(search_linearization(requests))
        assert outcomes[-1] == (not list(check_linearizability(requests))), requests
    assert 300 < sum(outcomes) < 2700
