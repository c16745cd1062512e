"""The check for resyncs that make no progress."""

from case_helpers import MIB, check_promise, wait_for_promise
from control_helpers import list_check_codes
from harness import connect_nbd


def test_steady_rebuild_is_not_stuck(start_cluster):
    cluster = start_cluster(servers=4, hosts=1, disks_per_server=1, server_bandwidth="20M",
                            set="controller.rebuild_delay=20s")
    cluster.create_volume("vol0", "256M", ("server0", "server1"))
    with connect_nbd(cluster.attach_volume("vol0")) as client:
        for index in range(240):  # The copy takes about 70 s.
            client.pwrite(b"a" * MIB, index * MIB)
    cluster.run("cluster", "kill", "server1")
    cluster.run("server", "declare-lost", "server1")

    def is_rebuilt():
        check_promise("RESYNC_STUCK" not in list_check_codes(cluster), "the rebuild counts as stuck")
        return cluster.get_volume("vol0")["state"] == "healthy"

    wait_for_promise(is_rebuilt, "the rebuild ends", 170)
