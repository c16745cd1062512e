"""A server counts its device operations by purpose."""

import re

from harness import REPOSITORY_ROOT, wait_until
from harness.metrics import scrape_metrics, select_series

PREFIX = "sidewinder_server_device_"


def read_by_purpose(cluster, name):
    samples = scrape_metrics(cluster.list_nodes()["server0"]["metrics_address"])
    return select_series(samples, PREFIX + name, "purpose")


def test_operations_are_counted_by_purpose(cluster, start_load):
    volumes = cluster.create_attached_volumes(1, get_servers=lambda index: ("server0", "server1"))
    load = start_load(volumes, rate=500, prefill=True)
    load.wait_for_writes(100)
    assert read_by_purpose(cluster, "operations_total")["background_write"] == 0
    cluster.run("fault", "freeze", "server0", "--duration", "2s")
    cluster.wait_until_ejected(volumes, "server0")
    cluster.wait_until_healthy()
    load.drain_requests()
    purposes = ("guest_journal", "guest_direct_write", "background_write", "metadata_journal", "write_back",
                "journal_marker", "checksum_log", "extent_table", "checkpoint", "stored_mark", "flush",
                "progress_probe")
    wait_until(lambda: all(map(read_by_purpose(cluster, "operations_total").get, purposes)),
               "each expected purpose has an operation")

    # The operations that the freeze held.
    assert sum(read_by_purpose(cluster, "operation_seconds_total").values()) > 2
    assert read_by_purpose(cluster, "operation_bytes_total")["guest_direct_write"] >= 8 << 20
    wait_until(lambda: sum(read_by_purpose(cluster, "operation_bytes_total").values())
               == cluster.read_metrics("server0")[PREFIX + "bytes_total"],
               "the bytes by purpose equal the bytes by traffic class")


def test_each_purpose_is_documented(cluster):
    documented_names = re.findall(r"`(\w+)`", (REPOSITORY_ROOT / "docs/monitoring.md").read_text())
    purposes = set(read_by_purpose(cluster, "operations_total"))
    assert purposes and purposes <= set(documented_names)
