"""The mark known_bug accepts only the known failure, within its bounds."""

import os
import shutil
import subprocess
import sys
from xml.etree import ElementTree

from harness import REPOSITORY_ROOT

CASES = r"""
from case_helpers import check_promise, check_promises, known_bug

ARGUMENTS = ("reason", r"wait_ms=(?P<wait_ms>\d+)")
strict = known_bug(*ARGUMENTS, wait_ms=(2000, 3000))
race = known_bug(*ARGUMENTS, wait_ms=(2000, 3000), is_race=True)

@strict
def test_known_failure(): check_promise(False, "wait_ms=2500")
@strict
def test_pass(): pass
@race
def test_pass_of_a_race(): pass
@race
def test_above_the_bound(): check_promise(False, "wait_ms=3001")
@race
def test_longer_message(): check_promise(False, "wait_ms=2500 wrong data")
@race
def test_second_promise(): check_promises((False, "wait_ms=2500"), (False, "wrong data"))
@race
def test_setup_error(): raise AssertionError("wait_ms=2500")
"""


def test_only_the_known_failure_is_expected(tmp_path):
    (tmp_path / "test_cases.py").write_text(CASES)
    shutil.copy(REPOSITORY_ROOT / "tests/integration/conftest.py", tmp_path)
    python_path = ":".join(str(REPOSITORY_ROOT / name) for name in ("bench", "tests", "tests/integration"))
    result = subprocess.run([sys.executable, "-m", "pytest", "--junitxml=report.xml"], cwd=tmp_path,
                            env={**os.environ, "PYTHONPATH": python_path}, capture_output=True, text=True)
    assert result.returncode == 1, result.stdout
    outcomes = {case.get("name"): [child.tag for child in case]
                for case in ElementTree.parse(tmp_path / "report.xml").iter("testcase")}
    assert outcomes == {
        "test_known_failure": ["skipped"], "test_pass": ["failure"], "test_pass_of_a_race": [],
        "test_above_the_bound": ["failure"], "test_longer_message": ["failure"],
        "test_second_promise": ["failure"], "test_setup_error": ["failure"]}
