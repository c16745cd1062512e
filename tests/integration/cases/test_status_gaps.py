"""What the event log, the metrics and a volume's record show is complete."""

import subprocess
import time

from case_helpers import check_promise, wait_for_promise
from harness import SIDEWINDER_EXECUTABLE, wait_until
from harness.metrics import scrape_metrics
from restore_helpers import restore_etcd, save_snapshot


def test_follower_prints_the_events_after_a_restore(start_cluster, exit_stack, tmp_path):
    cluster = start_cluster(servers=2, disks_per_server=1)
    cluster.create_volume("vol0", "64M")
    save_snapshot(cluster)
    output_path = tmp_path / "events.txt"
    command = [SIDEWINDER_EXECUTABLE, "events", "--follow", "--cluster", cluster.directory]
    follower = exit_stack.enter_context(
        subprocess.Popen(command, stdout=exit_stack.enter_context(output_path.open("w"))))
    exit_stack.callback(follower.kill)
    for iops_limit in range(1000, 1040):
        cluster.run("volume", "limit", "vol0", "--iops", iops_limit)
    wait_until(lambda: "iops_limit=1039" in output_path.read_text(), "the follower has caught up")
    restore_etcd(cluster)
    wait_for_promise(lambda: "etcd_restored" in output_path.read_text(), "the restore is printed", 20)
    check_promise(output_path.read_text().count("volume_created") == 1, "an old event is printed again")


def test_expiry_metric_includes_the_ca(start_cluster, tmp_path):
    def count_remaining_days():
        metrics = scrape_metrics(cluster.list_nodes()["host0"]["metrics_address"])
        return (metrics["sidewinder_certificate_expiry_time_seconds"] - time.time()) / 86400

    cluster = start_cluster(servers=2, disks_per_server=1)
    subprocess.run(["openssl", "x509", "-in", "ca.crt", "-signkey", "ca.key", "-days", "2",
                    "-out", tmp_path / "ca.crt"], cwd=cluster.directory / "ca", check=True)
    (cluster.directory / "host0/ca.crt").write_bytes((tmp_path / "ca.crt").read_bytes())
    wait_for_promise(lambda: 1 < count_remaining_days() <= 2, "the metric shows the expiry of the CA", 15)
