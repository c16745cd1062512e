"""The daemons' metrics are valid, and include those that the alert rules use."""

import re
import subprocess
import urllib.request

from harness import REPOSITORY_ROOT


def test_daemons_export_metrics_of_alert_rules(cluster):
    cluster.create_attached_volumes(1)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    exported_text = ""
    for name in ("controller0", "server0", "host0"):
        url = "http://" + cluster.list_nodes()[name]["metrics_address"]
        assert opener.open(f"{url}/health").read() == b"ok\n"
        text = opener.open(f"{url}/metrics").read().decode()
        subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
        exported_text += text

    rules = (REPOSITORY_ROOT / "packaging/prometheus/alerts.yml").read_text()
    name_pattern = re.compile(r"sidewinder_\w+")
    missing_names = set(name_pattern.findall(rules)) - set(name_pattern.findall(exported_text))
    assert missing_names == {"sidewinder_cluster_health_check_failing"}  # Only failing checks have a sample.
    assert 'le="2.09' in exported_text
