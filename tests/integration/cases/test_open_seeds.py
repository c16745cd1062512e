"""Simulator seeds that show open bugs. A change of the product's timing can make a seed miss its bug."""

import subprocess

import pytest

from case_helpers import check_promise, known_bug
from harness import BUILD_DIRECTORY

FAULTS = "add_unreadable_block,add_unreadable_block,cut_all_power,crash_server,cut_host_power,crash_host"
OPEN_BUGS = [
    ("4009807", [], "not healed", "after a restore, an unfinished ejection makes the intact replica stale"),
    ("4017198", [], "volume lost", "a creation just after an undeclared restore reuses a lost name"),
    ("506812", ["--force", FAULTS], "has shrunk", "an undeclared restore loses a resize"),
]


@pytest.mark.parametrize("seed, options, violation", [
    pytest.param(seed, options, violation, marks=known_bug(reason), id=seed)
    for seed, options, violation, reason in OPEN_BUGS])
def test_seed(seed, options, violation):
    result = subprocess.run([BUILD_DIRECTORY / "bin/sidewinder-simulate", "--seed", seed, *options],
                            capture_output=True, text=True)
    assert "of 1 seeds failed" in result.stdout
    check_promise(violation not in result.stdout, result.stdout)
    assert result.returncode == 0, result.stdout
