"""A salvage keeps the data that its source fails to read only briefly."""

from threading import Timer

import nbd

from case_helpers import MIB, check_promise
from harness import connect_nbd, wait_until


def test_salvage_outlasts_a_transient_read_error(start_cluster):
    cluster = start_cluster(disks_per_server=1, disk_size="4G")
    cluster.create_volume("vol0", "16M", ("server0", "server1"))
    expected_data = b"a" * 4 * MIB
    with connect_nbd(cluster.attach_volume("vol0")) as client:
        client.pwrite(expected_data, 0)
        cluster.run("cluster", "stop", "server1")
        client.pwrite(b"b" * 4096, 8 * MIB)
    cluster.run("volume", "detach", "vol0")
    cluster.run("cluster", "kill", "server0")
    cluster.run("cluster", "start", "server1")
    cluster.run("server", "declare-lost", "server0", "--allow-data-loss")
    wait_until(lambda: cluster.run_json("status")["up_disk_count"] == 2, "the disk of server1 is up")

    salvage_arguments = ("volume", "salvage", "vol0", "--new-name", "copy", "--allow-data-loss")
    cluster.run("fault", "bad-range", "server1", "--offset", "32M", "--length", "3G", "--ops", "reads")
    clear_timer = Timer(2, cluster.run, ("fault", "clear", "server1"))
    clear_timer.start()
    result = cluster.run(*salvage_arguments, check=False)
    clear_timer.join()
    if result.returncode != 0:
        cluster.run(*salvage_arguments)
    with connect_nbd(cluster.attach_volume("copy")) as client:
        try:
            data = client.pread(len(expected_data), 0)
        except nbd.Error:
            data = None
    check_promise(data is not None, "the salvaged volume cannot read data that its source had")
    check_promise(data == expected_data, "the salvaged volume has wrong data")
