"""One TCP connection to the healthy replica loses its path, in a private network namespace."""

import re
import shlex
import subprocess
import time

import pytest

from case_helpers import check_promise, wait_for_promise
from harness import MAX_GUEST_WAIT_MS, SIDEWINDER_EXECUTABLE

pytestmark = pytest.mark.isolated
# Rules of priority 1 to 99 then precede the local table.
NAMESPACE_SCRIPT = """ip link set lo up && ip rule add priority 100 lookup local && ip rule del priority 0 &&
echo ready && read -r _"""


@pytest.fixture
def namespace_prefix(exit_stack):
    """The words that run a command in a new network namespace."""
    process = exit_stack.enter_context(subprocess.Popen(
        ["unshare", "--map-root-user", "--net", "sh", "-c", NAMESPACE_SCRIPT],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE))
    if not process.stdout.readline():
        pytest.skip("needs a network namespace with routing rules")
    return ["nsenter", "--target", str(process.pid), "--user", "--net", "--preserve-credentials"]


@pytest.mark.parametrize("connection", ["control", "stream"])
def test_frozen_peer_is_ejected(start_cluster, start_load, namespace_prefix, tmp_path, connection):
    executable = tmp_path / "sidewinder"
    command = shlex.join([*namespace_prefix, str(SIDEWINDER_EXECUTABLE)])
    executable.write_text(f'#!/bin/sh\nexec {command} "$@"\n')
    executable.chmod(0o755)
    cluster = start_cluster(executable=executable, servers=2, disks_per_server=1, hosts=1)
    load = start_load(cluster.create_attached_volumes(1, "1G"), rate=50, working_set="4M")
    load.wait_for_writes(50)

    address = cluster.list_nodes()["server0"]["data_address"]
    sockets = subprocess.check_output(
        [*namespace_prefix, "ss", "-tinH", "state", "established", "dst", address], text=True)
    matches = re.findall(rf":(\d+)\s+{address}\s.*?bytes_sent:(\d+)", sockets, re.DOTALL)
    (control_port, _), (stream_port, _) = sorted(matches, key=lambda match: int(match[1]))
    port = control_port if connection == "control" else stream_port
    for selector in ("sport", "dport"):
        subprocess.run([*namespace_prefix, "ip", "rule", "add", "priority", "10", "ipproto", "tcp",
                        selector, port, "blackhole"], check=True)
    cluster.run("fault", "freeze", "server1")

    wait_for_promise(cluster.list_ejections, "an ejection", timeout=10)
    time.sleep(1)
    report = load.stop()
    ejected_servers = [event["server"] for event in cluster.list_ejections()]
    check_promise(report.max_latency_ms <= MAX_GUEST_WAIT_MS and ejected_servers == ["server1"],
                  f"max_latency_ms={report.max_latency_ms:.0f} ejected_servers={ejected_servers}")
    report.check()
