"""bench/saturation.py runs, measures a known capacity, and fails each requirement that a result breaks."""

import dataclasses
import json
import re

import pytest

import saturation
from harness.benchmark import Summary
from harness.phase_meter import PhaseUsage
from harness.saturation_report import add_result
from harness.saturation_run import FreezeCycle, Phase, SaturationResult, select_false_ejections

NORMAL_LATENCY = {"p50_ms": 1, "p99_ms": 10, "max_ms": 500}


@pytest.mark.isolated
def test_short_run_measures_the_capacity_of_a_link(tmp_path):
    summary = saturation.run_benchmark(saturation.parse_arguments(
        "--resources link --limit 8000000 --volumes 4 --hosts 1 --disks-per-server 1 --metadata-factor 0.02 "
        "--max-capacity-seconds 3 --steady-seconds 1 --freeze-seconds 1 --load-factors 0.3 --seed 1 "
        f"--output-directory {tmp_path}".split()))
    assert summary.failure_count == 0, str(summary)
    report = json.loads((tmp_path / "link-0/report.json").read_text())
    # A request sends about 7 KiB to each server, so the link carries about 1,100 per second.
    assert 300 < report["capacity_iops"] < 1700
    assert report["phases"]["0.3C-resync"]["usage"]["counters"]["operations"]["background_write"] > 0
    assert (tmp_path / "saturation.png").exists()


def test_only_the_first_ejection_of_a_frozen_replica_is_expected():
    early, first, repeated, of_peer = ejections = [
        {"volume": volume, "server": server, "unix_microseconds": seconds * 10**6}
        for volume, server, seconds in [("a", "server0", 1), ("a", "server0", 3), ("a", "server0", 4),
                                        ("b", "server1", 5)]]
    assert select_false_ejections(ejections, freeze_unix_seconds=2) == [early, repeated, of_peer]


def build_usage(goodput_iops):
    return PhaseUsage(0, {"load": {"seconds": 1, "requests": goodput_iops}})


def list_failed_requirements(phase_name="light", cycle_changes=None, **phase_changes):
    phase = Phase(1000, 1000, build_usage(1000), NORMAL_LATENCY, NORMAL_LATENCY)
    cycles = [FreezeCycle(factor, **{"heal_seconds": 1, "drain_seconds": 1, **(cycle_changes or {})})
              for factor in (0.85, 2)]
    phases = {cycle.get_phase_name(name): phase for cycle in cycles
              for name in ("steady", "freeze", "resync", "recovered")}
    phases |= {"light": phase, phase_name: dataclasses.replace(phase, **phase_changes)}
    summary = Summary("title")
    add_result(summary, "resource", SaturationResult(1000, 1000, cycles=cycles, phases=phases), 60)
    return re.findall(r"^ +(.*?: \w+).*FAILED", str(summary), re.MULTILINE)


def test_each_requirement_has_a_verdict():
    long_wait = NORMAL_LATENCY | {"max_ms": 2001}
    assert list_failed_requirements() == []
    assert list_failed_requirements("0.85C-resync", latency=long_wait) == ["0.85 C: longest"]
    assert list_failed_requirements("2C-resync", latency=long_wait) == []
    assert list_failed_requirements("2C-resync", quiet_latency=long_wait) == ["2 C: longest"]
    assert list_failed_requirements("2C-freeze", usage=build_usage(899)) == ["2 C: goodput"]
    assert list_failed_requirements("2C-recovered", latency=NORMAL_LATENCY | {"p99_ms": 71}) == [
        "0.5 C after 2 C: p99"]
    assert list_failed_requirements(cycle_changes={"heal_seconds": None}) == ["0.85 C: from", "2 C: from"]
    assert list_failed_requirements(cycle_changes={"drain_seconds": None}) == ["0.5 C after 2 C: drain"]
    assert list_failed_requirements(cycle_changes={"false_ejections": [{"detail": "late"}]}) == [
        "0.85 C: false", "2 C: false"]
