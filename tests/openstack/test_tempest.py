"""Tempest's volume tests. Their own report is /output/tempest.xml."""

import os
import subprocess
from pathlib import Path
from xml.etree import ElementTree

TEMPEST_DIRECTORY = Path("/usr/lib/python3/dist-packages/tempest/api/volume")
REPORT_PATH = Path("/output/tempest.xml")
MIN_PASSED_COUNT = 200  # Fails the run if a wrong configuration makes Tempest skip its tests.


def test_tempest_volume_tests_pass(cloud):
    result = subprocess.run(
        ["python3", "-m", "pytest", "--quiet", "-p", "no:cacheprovider", "--tb=short", "--disable-warnings",
         "--show-capture=no", "--rootdir=.", "--numprocesses=4", "--dist=loadscope",
         f"--junitxml={REPORT_PATH}"],
        cwd=TEMPEST_DIRECTORY, env={**os.environ, "TEMPEST_CONFIG_DIR": "/etc/tempest"})
    assert result.returncode == 0
    suite = ElementTree.parse(REPORT_PATH).find("testsuite")
    assert int(suite.get("tests")) - int(suite.get("skipped")) >= MIN_PASSED_COUNT
