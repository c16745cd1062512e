"""Shared by the bug cases: tests that each reproduce one bug on real processes.

A case states the bug's own assertion with check_promise, and its preconditions with `assert` or wait_until.
While the bug is open, the case has the mark known_bug. A case that measures time or needs gigabytes has the
mark `pytest.mark.isolated`.
"""

import re
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

import pytest

from harness import BUILD_DIRECTORY, REPOSITORY_ROOT, SIDEWINDER_EXECUTABLE, wait_until
from harness.metrics import scrape_metrics

KIB = 1 << 10
MIB = 1 << 20
GIB = 1 << 30


class PromiseViolation(AssertionError):
    """The product misbehaved, as opposed to the test's setup. Each argument describes one failed check."""

    def __str__(self):
        return "\n".join(map(str, self.args))


def check_promise(condition, message):
    check_promises((condition, message))


def check_promises(*checks):
    """Takes pairs of a condition and a message. Reports all failures, so that a known one hides no other."""
    if messages := [message for condition, message in checks if not condition]:
        raise PromiseViolation(*messages)


@dataclass
class KnownFailure:
    patterns: tuple
    bounds: dict

    def is_known_message(self, message):
        matches = (re.fullmatch(pattern, str(message), re.DOTALL) for pattern in self.patterns)
        return any(match and all(self.bounds[name][0] <= float(value) <= self.bounds[name][1]
                                 for name, value in match.groupdict().items()) for match in matches)

    def list_unknown_messages(self, violation):
        return [message for message in violation.args if not self.is_known_message(message)]


def known_bug(reason, pattern, *further_patterns, is_race=False, **bounds):
    """Marks the test of an open bug as an expected failure.

    Each message of the test's PromiseViolation must match a pattern in full. Each named group of a pattern is
    a number, and `bounds` gives its (minimum, maximum). Any other failure fails the test, and so does a pass
    unless `is_race` is set. conftest.py applies the patterns.
    """
    patterns = (pattern, *further_patterns)
    group_names = {name for entry in patterns for name in re.compile(entry).groupindex}
    assert group_names == set(bounds), f"group_names={group_names} differ from the names of bounds={bounds}"
    return pytest.mark.xfail(reason=reason, raises=PromiseViolation, strict=not is_race,
                             known_failure=KnownFailure(patterns, bounds))


def run_disabled_test(program, test_name):
    """Runs one disabled GoogleTest case of `program`.

    Raises PromiseViolation with one message per failed assertion, on one line and without its source
    location. A crash raises AssertionError.
    """
    with tempfile.TemporaryDirectory() as directory:
        report_path = Path(directory) / "report.xml"
        result = subprocess.run([BUILD_DIRECTORY / "bin" / program, "--gtest_also_run_disabled_tests",
                                 f"--gtest_filter={test_name}", f"--gtest_output=xml:{report_path}"],
                                stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors="replace")
        print(result.stdout)
        assert report_path.exists(), f"{program} wrote no report: returncode={result.returncode}"
        cases = ElementTree.parse(report_path).findall(".//testcase[@result='completed']")
    assert len(cases) == 1, f"test_name={test_name} ran {len(cases)} tests, expected 1"
    messages = [" ".join(failure.text.partition("\n")[2].split()) for failure in cases[0].iter("failure")]
    assert result.returncode == int(bool(messages)), f"returncode={result.returncode} messages={messages}"
    if messages:
        raise PromiseViolation(*messages)


def wait_for_promise(predicate, description, timeout=60):
    """Like wait_until, but the timeout raises PromiseViolation."""
    try:
        return wait_until(predicate, description, timeout)
    except TimeoutError as error:
        raise PromiseViolation(str(error)) from None


def wait_for_request(client, cookie, timeout):
    """Returns whether the libnbd request `cookie` ends in `timeout` seconds. Raises nbd.Error if it fails."""
    deadline = time.monotonic() + timeout
    while not client.aio_command_completed(cookie):
        if time.monotonic() >= deadline:
            return False
        client.poll(20)
    return True


def get_released_executable(commit):
    """Returns the program of the release `commit`, which `./sw test` builds from the git history."""
    path = REPOSITORY_ROOT / "build/releases" / commit / "build/release/bin/sidewinder"
    if not path.exists():
        pytest.skip(f"release {commit} is not built")
    return path


def add_run_directory(cluster, server):
    path = cluster.directory / server / "server.toml"
    if "run_directory" not in (config := path.read_text()):
        path.write_text(f"run_directory = '{path.parent / 'run'}'\n{config}")


def upgrade_cluster(cluster):
    """Stops every daemon of a released program, and starts the current one on its stored data."""
    time.sleep(4)  # The host clears the intent of its last writes.
    for role in ("host", "server", "controller"):
        cluster.run("cluster", "stop", *cluster.get_node_names(role))
    cluster.executable = SIDEWINDER_EXECUTABLE
    cluster.run("cluster", "up")
    cluster.run("status", "--wait")


def find_active_etcd_follower(cluster):
    """Returns the etcd member that gets the only controller's transactions, once that is a Raft follower."""
    members = {name: node for name, node in cluster.list_nodes().items() if node["role"] == "etcd"}

    def count_transactions(name):
        return sum(value for series, value in scrape_metrics(members[name]["metrics_address"]).items()
                   if series.startswith("grpc_server_started_total") and '"Txn"' in series)

    for _ in range(20):
        initial_counts = {name: count_transactions(name) for name in members}
        cluster.run("volume", "detach", "nonexistent", check=False)  # Runs one transaction.
        member = max(members, key=lambda name: count_transactions(name) - initial_counts[name])
        if not scrape_metrics(members[member]["metrics_address"])["etcd_server_is_leader"]:
            return member
        cluster.run("cluster", "pause", member)  # The controller fails over.
        time.sleep(2.5)
        cluster.run("cluster", "resume", member)
        time.sleep(1.5)
    raise TimeoutError("the controller keeps using the Raft leader")
