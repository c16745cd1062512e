"""A rebuild does not pass its source's transient read errors on as a reliable replica."""

from threading import Timer

import nbd

from case_helpers import MIB, check_promise
from control_helpers import list_events
from harness import connect_nbd, wait_until


def test_stop_after_a_rebuild_with_transient_read_errors_keeps_the_data(start_cluster):
    cluster = start_cluster(disks_per_server=1, disk_size="4G")
    cluster.create_volume("vol0", "16M", ("server0", "server1"))
    expected_data = b"a" * MIB
    with connect_nbd(cluster.attach_volume("vol0")) as client:
        client.pwrite(expected_data, 0)
    cluster.run("volume", "detach", "vol0")
    cluster.run("cluster", "kill", "server1")
    cluster.run("fault", "bad-range", "server0", "--offset", "32M", "--length", "3G", "--ops", "reads")
    cluster.run("server", "declare-lost", "server1", "--allow-data-loss")
    wait_until(lambda: list_events(cluster, "repair_attached"), "the rebuild starts")
    clear_timer = Timer(2, cluster.run, ("fault", "clear", "server0"))
    clear_timer.start()
    cluster.run("status", "--wait", "--timeout", "60s")
    clear_timer.join()
    wait_until(lambda: not cluster.get_volume("vol0")["repair_host"], "the rebuild ends")

    if cluster.run("server", "ok-to-stop", "server0", check=False).returncode == 0:
        cluster.run("cluster", "stop", "server0")
    with connect_nbd(cluster.attach_volume("vol0")) as client:
        try:
            data = client.pread(len(expected_data), 0)
        except nbd.Error:
            data = None
    check_promise(data is not None, "ok-to-stop has accepted the only server that can read the data")
    check_promise(data == expected_data, "vol0 has wrong data")
