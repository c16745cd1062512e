"""Handovers while a host or a server is silent."""

import time

import pytest

from case_helpers import MIB, check_promise
from harness import wait_until
from scripted_clients import (MAX_WAIT, NEW_DATA, OLD_DATA, RawNbdClient, attach_with_standby, measure_wait,
                              restart_node)

HANG_TIMEOUT = 15


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=2, hosts=2, enable_partitions=True)


def check_wait(request, max_wait=MAX_WAIT):
    wait = measure_wait(request)
    check_promise(wait <= max_wait, f"a request waited {wait:.2f} s")


def connect_clients(cluster, exit_stack):
    """Returns a client of the owner, which has written OLD_DATA, and one of the standby."""
    clients = [exit_stack.enter_context(RawNbdClient(attachment, timeout=HANG_TIMEOUT))
               for attachment in attach_with_standby(cluster)]
    clients[0].write_data(0, OLD_DATA)
    return clients


@pytest.mark.isolated
def test_read_takes_the_volume_from_an_owner_that_reaches_no_server(cluster, exit_stack):
    _, destination = connect_clients(cluster, exit_stack)
    cluster.run("cluster", "partition", "host0", "server0,server1")
    check_wait(destination.read_data)
    assert destination.read_data() == OLD_DATA


def test_restarted_owner_that_reaches_no_server_hands_over(cluster, exit_stack):
    source, destination = connect_clients(cluster, exit_stack)
    source.close()
    cluster.run("cluster", "partition", "host0", "server0,server1")
    restart_node(cluster, "host0")
    check_wait(lambda: destination.write_data(MIB, NEW_DATA), max_wait=10)
    assert destination.read_data() == OLD_DATA


@pytest.mark.isolated
def test_owner_that_reaches_no_server_gives_up_the_write_of_a_closed_connection(cluster, exit_stack):
    source, destination = connect_clients(cluster, exit_stack)
    cluster.run("cluster", "partition", "host0", "server0,server1")
    source.send_request(source.WRITE, 0, data=OLD_DATA)
    time.sleep(0.5)
    source.close()
    check_wait(lambda: destination.write_data(0, NEW_DATA))
    cluster.run("cluster", "heal")
    time.sleep(2)
    assert destination.read_data() == NEW_DATA


@pytest.mark.isolated
def test_handover_from_a_restarted_owner_does_not_wait_for_a_silent_server(cluster, exit_stack):
    source, destination = connect_clients(cluster, exit_stack)
    source.close()
    cluster.run("cluster", "pause", "server1")
    restart_node(cluster, "host0")
    check_wait(lambda: destination.write_data(0, NEW_DATA))


def test_source_needs_one_server_after_the_destination_is_detached_before_it_serves(cluster, exit_stack):
    source, destination = connect_clients(cluster, exit_stack)
    cluster.run("fault", "freeze", "server0")  # Keeps the destination from storing a record.
    cluster.run("cluster", "pause", "server1")
    destination.send_request(destination.WRITE, MIB, data=NEW_DATA)
    log_path = cluster.directory / "host1/host.log"
    wait_until(lambda: "state=OPENING" in log_path.read_text(), "the destination opens the volume")
    time.sleep(1)
    destination.close()
    cluster.run("volume", "detach", "vol0", "--host", "host1")
    assert "event=volume_serving" not in log_path.read_text()
    cluster.run("fault", "clear", "server0")
    check_wait(lambda: source.write_data(MIB, OLD_DATA), max_wait=10)
    assert (source.read_data(), source.read_data(MIB)) == (OLD_DATA, OLD_DATA)
