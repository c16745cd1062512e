"""A host that returns to the last release while the other nodes keep the current one."""

from case_helpers import check_promise, get_released_executable
from scripted_clients import NEW_DATA, RawNbdClient, attach_volume, measure_wait, restart_node


def test_downgraded_host_serves_its_volume(start_cluster):
    executable = get_released_executable("bb4060c")
    cluster = start_cluster(servers=2)
    cluster.create_volume("vol0", "64M")
    attachment = attach_volume(cluster, "host0")
    with RawNbdClient(attachment) as client:
        client.write_data(0, NEW_DATA)
    cluster.executable, current_executable = executable, cluster.executable
    restart_node(cluster, "host0")
    cluster.executable = current_executable

    def check_data():
        with RawNbdClient(attachment, timeout=20) as client:
            assert client.read_data() == NEW_DATA

    check_promise(measure_wait(check_data) < 20, "a read on the downgraded host hangs")
