"""An oversized gRPC request costs its receiver a bounded amount of memory."""

import re
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest

from case_helpers import KIB, MIB, check_promise
from wire_clients import call_method


def read_peak_memory(node):
    return KIB * int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1])


@pytest.mark.isolated
@pytest.mark.parametrize("node, method", [
    ("server0", "ServerService/CreateReplica"),
    ("controller0", "admin.AdminService/CreateVolume"),
    ("controller0", "NodeService/SendHostHeartbeat"),
])
def test_large_requests_of_a_refused_caller_take_bounded_memory(cluster, node, method):
    def send_request(_):
        with suppress(KeyError):  # The reply has no status if the stream was reset.
            call_method(cluster, "host0", node, method, {100: bytes(250 * MIB)})

    initial_bytes = read_peak_memory(cluster.list_nodes()[node])
    with ThreadPoolExecutor(6) as executor:
        list(executor.map(send_request, range(6)))
    added_bytes = read_peak_memory(cluster.list_nodes()[node]) - initial_bytes
    check_promise(added_bytes < 768 * MIB, f"the requests took {added_bytes // MIB} MiB")
    cluster.create_attached_volumes(1, "64M")
