"""Short runs of the independent audit; see tests/audit/README.md."""

import pytest

from audit.checker import audit_record
from audit.runner import record_local_run
from harness.paths import SIDEWINDER_EXECUTABLE


@pytest.mark.parametrize("scenarios", ["freeze stale_copy paused_takeover",
                                       "partition old_disk total_power_loss"])
def test_promises_hold_under_faults(tmp_path, scenarios):
    record_directory = tmp_path / "record"
    record_local_run(SIDEWINDER_EXECUTABLE, record_directory, scenarios.split(), pass_count=1, volume_count=3,
                     iops=80, seed=1)
    violations, statistics = audit_record(record_directory)
    assert not violations, f"the record and the logs are in {record_directory}"
    assert statistics["ejections"] > 0 and statistics["highest_background_share"] > 0


def test_promises_hold_for_quorum_volumes(tmp_path):
    """This seed cuts off a paused owner in both directions, so it gets reads after its successor's writes."""
    record_directory = tmp_path / "record"
    record_local_run(SIDEWINDER_EXECUTABLE, record_directory, ["quorum_mass_takeover"], pass_count=1,
                     volume_count=3, iops=80, seed=4, volume_size="4M", replica_counts=(2, 3),
                     fencing_modes=("quorum",))
    violations, statistics = audit_record(record_directory)
    assert not violations, f"the record and the logs are in {record_directory}"
    assert statistics["ejections"] > 0 and statistics["faults"]["attach"] > 0
