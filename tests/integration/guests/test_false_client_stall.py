"""NBD clients that wait for stalled servers while others wait for the volume's memory."""

import time
from concurrent.futures import ThreadPoolExecutor

from case_helpers import MIB, check_promise
from scripted_clients import RawNbdClient


def write_and_wait(attachment, offset, write_count, length):
    with RawNbdClient(attachment) as client:
        for _ in range(write_count):
            client.send_request(client.WRITE, offset, data=b"x" * length)
        for _ in range(write_count):
            client.receive_reply()


def test_client_that_waits_for_the_servers_is_not_closed_as_stalled(cluster, attachment):
    servers = cluster.get_node_names("server")
    with ThreadPoolExecutor(18) as executor:
        for _ in range(3):
            cluster.run("cluster", "pause", *servers)
            futures = [executor.submit(write_and_wait, attachment, index * 4 * MIB, 3, 4 * MIB)
                       for index in range(8)]
            time.sleep(0.1)
            futures += [executor.submit(write_and_wait, attachment, index * 32 * MIB, 1, 32 * MIB)
                        for index in range(1, 11)]
            time.sleep(1.2)  # Exceeds the stall timeout of 1 s.
            cluster.run("cluster", "resume", *servers)
            errors = [error for future in futures if (error := future.exception())]
            log_text = (cluster.directory / "host0/host.log").read_text()
            check_promise("closing a stalled NBD connection" not in log_text,
                          "a responsive client was closed as stalled")
            assert not errors
