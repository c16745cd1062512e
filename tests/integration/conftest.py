"""Fixtures that start clusters, load and guests, and remove them after the test."""

import re
import shutil
from contextlib import ExitStack

import pytest

from harness import BUILD_DIRECTORY, Cluster, Guest, Load
from scripted_clients import attach_volume

CLUSTERS_KEY = pytest.StashKey[list]()


def reject_unknown_failure(item, report, violation):
    """Turns an expected failure into a failure unless `violation` matches the test's known_bug mark."""
    known_failure = item.get_closest_marker("xfail").kwargs["known_failure"]
    if messages := known_failure.list_unknown_messages(violation):
        report.outcome = "failed"
        del report.wasxfail
        report.sections.append(("not the known failure", "\n".join(map(str, [*messages, known_failure]))))


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_runtest_makereport(item, call):
    """Checks an expected failure, and saves a failed test's node logs before its clusters are deleted."""
    report = (yield).get_result()
    if call.excinfo and hasattr(report, "wasxfail"):
        reject_unknown_failure(item, report, call.excinfo.value)
    if report.failed:
        for index, cluster in enumerate(item.stash.get(CLUSTERS_KEY, [])):
            log_directory = BUILD_DIRECTORY / "test-logs" / re.sub(r"\W", "_", f"{item.name}_{index}")
            shutil.rmtree(log_directory, ignore_errors=True)
            cluster.save_logs(log_directory)
            report.sections.append(("node logs", str(log_directory)))


@pytest.fixture
def exit_stack():
    with ExitStack() as stack:
        yield stack


@pytest.fixture
def start_cluster(request, exit_stack):
    """Returns a function that takes the arguments of Cluster and returns it started."""
    def start(**options):
        cluster = Cluster(**options)
        exit_stack.callback(cluster.close)
        request.node.stash.setdefault(CLUSTERS_KEY, []).append(cluster)
        cluster.start()
        return cluster

    return start


@pytest.fixture
def cluster(start_cluster):
    """A running cluster with the default options."""
    return start_cluster()


@pytest.fixture
def attachment(cluster):
    """The attachment on host0 of vol0, a new volume of 1 GiB."""
    cluster.create_volume("vol0", "1G")
    return attach_volume(cluster, "host0")


@pytest.fixture
def start_load(exit_stack):
    """Returns a function that takes the arguments of Load."""
    return lambda volumes, **options: exit_stack.enter_context(Load(volumes, **options))


@pytest.fixture
def start_guest(exit_stack):
    """Returns a function that takes the arguments of Guest."""
    return lambda *arguments: exit_stack.enter_context(Guest(*arguments))
