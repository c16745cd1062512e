"""Shared by the bug cases: tests that each reproduce one bug on real processes.

A case states the bug's own assertion with check_promise, and its preconditions with `assert` or wait_until.
While the bug is open, the case has the mark known_bug. A case that measures time or needs gigabytes has the
mark `pytest.mark.isolated`.
"""

import subprocess
import time

import pytest

from harness import BUILD_DIRECTORY, REPOSITORY_ROOT, SIDEWINDER_EXECUTABLE, wait_until
from harness.metrics import scrape_metrics

KIB = 1 << 10
MIB = 1 << 20
GIB = 1 << 30


class PromiseViolation(AssertionError):
    """The product misbehaved, as opposed to the test's setup."""


def check_promise(condition, message):
    if not condition:
        raise PromiseViolation(message)


def known_bug(reason):
    """Marks an open bug's test. Only PromiseViolation is expected; a pass is allowed, as a race can hide."""
    return pytest.mark.xfail(reason=reason, raises=PromiseViolation, strict=False)


def run_disabled_test(program, test_name):
    """Runs one disabled GoogleTest case of `program`. Its failure raises PromiseViolation."""
    result = subprocess.run([BUILD_DIRECTORY / "bin" / program, "--gtest_also_run_disabled_tests",
                             f"--gtest_filter={test_name}"], capture_output=True, text=True)
    assert "1 test from 1 test suite ran" in result.stdout
    check_promise(result.returncode == 0, result.stdout)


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
