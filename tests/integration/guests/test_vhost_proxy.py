"""The process that keeps a vhost-user connection open while its host daemon is down."""

import os
import resource
import shutil
import signal
import socket
import struct
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from case_helpers import GIB, MIB, get_released_executable
from harness import SIDEWINDER_EXECUTABLE, wait_until
from harness.debian_programs import unpack_qemu
from scripted_clients import (NEW_DATA, OLD_DATA, RawNbdClient, ScriptedGuest, attach_volume,
                              attach_with_standby, kill_proxies, list_proxy_ids, restart_node,
                              stop_host_and_proxies)

SUITES = ["bookworm", "trixie", "trixie-backports"]  # QEMU 7.2, 10.0 and 11.1
GET_FEATURES, SET_VRING_NUM, ADD_MEM_REG, PROXY_STATE = 1, 8, 37, 0x10001


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=2, hosts=2)


def start_qemu(exit_stack, attachment, *arguments, suite="bookworm"):
    command = ["qemu-system-x86_64"] if suite == "bookworm" else unpack_qemu(suite)
    return ScriptedGuest(exit_stack, attachment, "vhost-user", *arguments, command=command)


def start_host(cluster, name, executable):
    cluster.executable = executable
    cluster.run("cluster", "start", name)
    cluster.executable = SIDEWINDER_EXECUTABLE


def replace_host(cluster, name, executable):
    cluster.run("cluster", "stop", name)
    start_host(cluster, name, executable)


def start_slow_transfer(source, start_migration):
    """Returns once QEMU has sent the rings and the buffer of slot 1."""
    source.run_qtest("memset", 32 * MIB, 32 * MIB, 1)
    source.run_qmp("migrate-set-parameters", **{"max-bandwidth": MIB})
    start_migration()
    wait_until(lambda: source.run_qmp("query-migrate").get("ram", {}).get("transferred", 0) > MIB,
               "the buffer has been sent")


def start_slow_migration(cluster, source, destination):
    source.write_data(MIB, OLD_DATA, slot=1)
    start_slow_transfer(source, lambda: source.start_migration(destination, cluster.directory))


def start_migration_with_logged_read(cluster, exit_stack, suite="bookworm"):
    """Returns the owner's attachment, the source, whose slot 1 has read NEW_DATA, and the destination."""
    cluster.create_volume("vol0", "1G")
    owner = attach_volume(cluster, "host0")
    source = start_qemu(exit_stack, owner, suite=suite)
    standby = attach_volume(cluster, "host1", "--standby")
    destination = start_qemu(exit_stack, standby, "-incoming", "defer", suite=suite)
    source.write_data(0, NEW_DATA)
    start_slow_migration(cluster, source, destination)
    assert source.read_data(slot=1) == NEW_DATA
    return owner, source, destination


def complete_transfer(source):
    source.run_qmp("migrate-set-parameters", **{"max-bandwidth": GIB})
    wait_until(lambda: source.run_qmp("query-migrate")["status"] == "completed", "the source completes")


def complete_migration(source, destination):
    complete_transfer(source)
    source.wait_for_migration(destination)


@pytest.mark.isolated
def test_fifteen_volumes_keep_their_connections_through_restarts(cluster, start_load):
    cluster.run("cluster", "stop", "host1")
    paths = {}
    for name in (f"vol{index}" for index in range(15)):
        cluster.create_volume(name, "1G")
        paths[name] = attach_volume(cluster, "host0", name=name)["vhost_user_socket_path"]
    load = start_load(paths, interface="vhost-user", rate=1000)
    load.wait_for_writes(300)
    proxy_ids = set(list_proxy_ids(cluster))
    for action in ("kill", "stop", "kill"):
        cluster.run("cluster", action, "host0")
        cluster.run("cluster", "start", "host0")
        load.drain_requests()  # Every volume serves again, so no request waits through two restarts.
        load.set_rate(1000)
        load.wait_for_writes(300)
    assert len(proxy_ids) == 15 and set(list_proxy_ids(cluster)) == proxy_ids
    load.read_back()
    load.stop().check()


@pytest.mark.parametrize("is_daemon_down", [False, True])
def test_proxy_ignores_sigterm_and_exits_with_qemu(cluster, exit_stack, attachment, is_daemon_down):
    guest = start_qemu(exit_stack, attachment)
    (proxy_id,) = list_proxy_ids(cluster)
    if is_daemon_down:
        cluster.run("cluster", "stop", "host0")
    os.kill(proxy_id, signal.SIGTERM)
    guest.run_qmp("stop")
    assert list_proxy_ids(cluster) == [proxy_id]
    guest.process.terminate()
    assert guest.process.wait(timeout=30) == 0
    wait_until(lambda: not list_proxy_ids(cluster), "the proxy exits")


@pytest.mark.parametrize("suite", SUITES)
def test_daemon_takes_over_the_connection_of_a_killed_proxy(cluster, exit_stack, attachment, suite):
    guest = start_qemu(exit_stack, attachment, suite=suite)
    guest.write_data(0, NEW_DATA)
    guest.run_qmp("stop")
    time.sleep(0.5)  # The proxy has forwarded the last messages, which expect no reply.
    kill_proxies(cluster)
    guest.run_qmp("cont")
    assert guest.read_data() == NEW_DATA
    assert not list_proxy_ids(cluster)
    restart_node(cluster, "host0")
    assert guest.read_data() == NEW_DATA
    assert len(list_proxy_ids(cluster)) == 1


def test_daemon_answers_the_stop_that_a_killed_proxy_has_forwarded(cluster, exit_stack, attachment):
    guest = start_qemu(exit_stack, attachment)
    guest.write_data(0, OLD_DATA)
    cluster.run("cluster", "pause", "server0", "server1")
    guest.submit_request(1, guest.WRITE, 0, data=NEW_DATA)
    wait_until(lambda: int(guest.run_qtest("readl", guest._USED_RING + 16), 16), "the write is recorded")
    with ThreadPoolExecutor() as pool:
        stop = pool.submit(guest.run_qmp, "stop")
        time.sleep(2)
        assert not stop.done()
        kill_proxies(cluster)
        cluster.run("cluster", "resume", "server0", "server1")
        stop.result(timeout=30)
    guest.run_qmp("cont")
    guest.wait_for_request(1)
    assert guest.read_data(timeout=10) == NEW_DATA


@pytest.mark.parametrize("can_start_proxy", [True, False])
def test_daemon_serves_a_new_guest_after_its_executable_is_replaced(cluster, exit_stack, attachment,
                                                                    can_start_proxy):
    executable = Path(shutil.copy(SIDEWINDER_EXECUTABLE, cluster.directory))
    replace_host(cluster, "host0", executable)
    if not can_start_proxy:  # This stands in for the process limit, which does not apply to root.
        executable.chmod(0o600)
    executable.unlink()
    executable.touch()
    guest = start_qemu(exit_stack, attachment)
    guest.write_data(0, NEW_DATA)
    assert len(list_proxy_ids(cluster)) == int(can_start_proxy)
    restart_node(cluster, "host0")
    assert guest.read_data(slot=1) == NEW_DATA


@pytest.mark.parametrize("suite", SUITES)
def test_reset_and_memory_hot_plug_need_no_daemon(cluster, exit_stack, attachment, suite):
    guest = start_qemu(exit_stack, attachment, "-m", "65544K,slots=2,maxmem=2G", suite=suite)
    guest.write_data(0, OLD_DATA)
    proxy_ids = list_proxy_ids(cluster)
    cluster.run("cluster", "kill", "host0")
    guest.submit_request(1, guest.WRITE, MIB, data=OLD_DATA)  # The reset discards it.
    guest.start_driver()
    guest.run_qmp("object-add", id="added", size=128 * MIB, share=True,
                  **{"qom-type": "memory-backend-memfd"})
    guest.run_qmp("device_add", driver="pc-dimm", memdev="added", slot=0, addr=4 * GIB)
    guest._get_buffer_address = lambda slot: 4 * GIB
    guest.submit_request(0, guest.WRITE, 0, data=NEW_DATA)
    cluster.run("cluster", "start", "host0")
    guest.wait_for_request(0)
    assert list_proxy_ids(cluster) == proxy_ids
    with RawNbdClient(attachment) as client:
        assert (client.read_data(), client.read_data(MIB)) == (NEW_DATA, bytes(len(OLD_DATA)))


@pytest.mark.parametrize("suite", SUITES)
def test_guest_sees_resizes_during_and_after_a_detach(cluster, exit_stack, attachment, suite):
    guest = start_qemu(exit_stack, attachment, suite=suite)
    guest.write_data(0, NEW_DATA)
    proxy_ids = list_proxy_ids(cluster)
    guest.take_configuration_interrupt()
    cluster.run("volume", "detach", "vol0")
    for size in (2 * GIB, 3 * GIB):
        cluster.run("volume", "resize", "vol0", "--size", size)
        if size == 2 * GIB:
            attach_volume(cluster, "host0")
        wait_until(guest.take_configuration_interrupt, "the guest is notified")
        assert int(guest.run_qtest("readl", guest._BAR + 0x2000), 16) * 512 == size
    assert guest.read_data() == NEW_DATA
    assert list_proxy_ids(cluster) == proxy_ids


@pytest.mark.parametrize("has_peer", [False, True])
def test_first_start_waits_for_a_daemon_only_beside_a_peer(cluster, exit_stack, attachment, monkeypatch,
                                                           has_peer):
    if has_peer:
        attach_volume(cluster, "host1", "--standby")
    with monkeypatch.context() as patch:
        patch.setattr(ScriptedGuest, "start_driver", lambda guest: None)
        guest = start_qemu(exit_stack, attachment)
    cluster.run("cluster", "kill", "host0")
    with ThreadPoolExecutor() as pool:
        start = pool.submit(guest.start_driver)
        if has_peer:
            time.sleep(1)
            assert not start.done()
        else:
            start.result(timeout=30)
        cluster.run("cluster", "start", "host0")
        start.result(timeout=30)
    guest.write_data(0, NEW_DATA)


@pytest.mark.parametrize("suite", SUITES)
def test_dirty_log_survives_restarts(cluster, exit_stack, suite):
    _, source, destination = start_migration_with_logged_read(cluster, exit_stack, suite)
    for host in ("host0", "host1", "host0"):
        cluster.run("cluster", "kill", host)
        cluster.run("cluster", "start", host)
    complete_migration(source, destination)
    assert destination.read_buffer(1) == NEW_DATA
    destination.write_data(0, OLD_DATA)


def test_log_that_starts_during_an_outage_is_not_mistaken_for_the_previous_one(cluster, exit_stack):
    owner, standby = attach_with_standby(cluster)
    source = start_qemu(exit_stack, owner)
    source.write_data(0, NEW_DATA)
    start_slow_transfer(source, lambda: source.run_qmp("migrate", uri="exec:cat >/dev/null"))
    source.read_data()
    time.sleep(1.5)  # The standby has polled.
    destination = start_qemu(exit_stack, standby, "-incoming", "defer")
    cluster.run("cluster", "kill", "host0")
    source.run_qmp("migrate_cancel")
    wait_until(lambda: source.run_qmp("query-migrate")["status"] == "cancelled", "the migration ends")
    start_slow_transfer(source, lambda: source.start_migration(destination, cluster.directory))
    cluster.run("cluster", "start", "host0")
    assert source.read_data(slot=1) == NEW_DATA
    time.sleep(1.5)
    cluster.run("cluster", "kill", "host0")
    kill_proxies(cluster)
    complete_transfer(source)
    assert not destination.wait_for_resume(timeout=3), "the destination runs without the page"


def check_guest_is_refused(cluster, guest, attachment):
    """`guest` is on host1, and the volume holds NEW_DATA."""
    log_path = cluster.directory / "host1/host.log"
    wait_until(lambda: "does not start" in log_path.read_text(), "the VM blocks", timeout=20)
    guest.kill()
    with RawNbdClient(attachment) as client:
        assert client.read_data() == NEW_DATA


@pytest.mark.parametrize("kills_proxy", [False, True])
@pytest.mark.parametrize("starts_in_outage", [False, True])
def test_save_is_restored_on_another_host_only_if_its_log_was_read(cluster, exit_stack, attachment,
                                                                   starts_in_outage, kills_proxy):
    guest = start_qemu(exit_stack, attachment)
    guest.write_data(0, NEW_DATA)
    guest.write_data(MIB, OLD_DATA, slot=1)
    if starts_in_outage:
        cluster.run("cluster", "kill", "host0")
    path = cluster.directory / "saved"
    start_slow_transfer(guest, lambda: guest.run_qmp("migrate", uri=f"exec:cat >{path}"))
    if starts_in_outage:
        cluster.run("cluster", "start", "host0")
    assert guest.read_data(slot=1) == NEW_DATA
    guest.run_qtest("writeb", guest._USED_RING + 0xFFF, 1)  # In Linux, the available ring shares that page.
    cluster.run("cluster", "kill", "host0")
    if kills_proxy:
        kill_proxies(cluster)
    complete_transfer(guest)
    guest.kill()
    cluster.run("cluster", "start", "host0")
    cluster.run("volume", "detach", "vol0")
    attachment = attach_volume(cluster, "host1")
    guest = start_qemu(exit_stack, attachment, "-incoming", f"exec:cat {path}")
    if kills_proxy:
        return check_guest_is_refused(cluster, guest, attachment)
    wait_until(lambda: guest.run_qmp("query-status")["running"], "the VM runs")
    assert guest.read_buffer(1) == NEW_DATA
    guest.write_data(0, OLD_DATA)


def test_lost_log_is_detected_without_contact_between_the_hosts(start_cluster, exit_stack):
    cluster = start_cluster(servers=2, hosts=2, enable_partitions=True)
    cluster.run("cluster", "partition", "host0", "host1")
    owner, source, destination = start_migration_with_logged_read(cluster, exit_stack)
    source.run_qtest("writeb", source._USED_RING + 0xFFF, 1)
    stop_host_and_proxies(cluster, action="kill")
    complete_transfer(source)
    source.kill()
    cluster.run("cluster", "start", "host0")
    check_guest_is_refused(cluster, destination, owner)


def lose_save_log(cluster, guest):
    """Completes the save of `guest` without its daemon and proxy, and returns an attachment on host1."""
    stop_host_and_proxies(cluster, action="kill")
    complete_transfer(guest)
    guest.kill()
    cluster.run("cluster", "start", "host0")
    cluster.run("volume", "detach", "vol0")
    return attach_volume(cluster, "host1")


@pytest.mark.parametrize("suite", SUITES[:2])  # QEMU 11.1 fails a save without a connection.
@pytest.mark.parametrize("start", ["resume", "replay"])
def test_lost_log_is_detected_if_the_used_ring_was_sent_before_its_mark(cluster, exit_stack, attachment,
                                                                        suite, start):
    guest = start_qemu(exit_stack, attachment, suite=suite)
    guest.write_data(0, NEW_DATA)
    guest.write_data(MIB, OLD_DATA, slot=1)
    if start == "resume":
        guest.run_qmp("stop")
    else:
        stop_host_and_proxies(cluster)
    guest.submit_request(1, guest.READ, 0, len(NEW_DATA))
    path = cluster.directory / "saved"
    start_slow_transfer(guest, lambda: guest.run_qmp("migrate", uri=f"exec:cat >{path}"))
    guest.run_qmp("cont") if start == "resume" else cluster.run("cluster", "start", "host0")
    guest.wait_for_request(1)
    attachment = lose_save_log(cluster, guest)
    guest = start_qemu(exit_stack, attachment, "-incoming", f"exec:cat {path}", suite=suite)
    check_guest_is_refused(cluster, guest, attachment)


def test_proxy_clears_the_mark_in_memory_that_does_not_support_write_calls(cluster, exit_stack, attachment):
    guest = start_qemu(exit_stack, attachment)
    guest.write_data(0, NEW_DATA)
    path = cluster.directory / "saved"
    start_slow_transfer(guest, lambda: guest.run_qmp("migrate", uri=f"exec:cat >{path}"))
    guest.read_data(slot=1)
    # This stands in for hugetlbfs, which needs reserved pages. The rings are beyond the limit.
    resource.prlimit(*list_proxy_ids(cluster), resource.RLIMIT_FSIZE, (MIB, MIB))
    cluster.run("cluster", "kill", "host0")
    complete_transfer(guest)
    guest.kill()
    cluster.run("cluster", "start", "host0")
    guest = start_qemu(exit_stack, attachment, "-incoming", f"exec:cat {path}")
    assert guest.wait_for_resume(timeout=20)
    assert guest.read_data(timeout=10) == guest.read_buffer(1) == NEW_DATA


def test_idle_disk_needs_no_dirty_log(cluster, exit_stack, attachment):
    guest = start_qemu(exit_stack, attachment)
    guest.write_data(0, NEW_DATA)
    path = cluster.directory / "saved"
    start_slow_transfer(guest, lambda: guest.run_qmp("migrate", uri=f"exec:cat >{path}"))
    guest = start_qemu(exit_stack, lose_save_log(cluster, guest), "-incoming", f"exec:cat {path}")
    assert guest.wait_for_resume(timeout=20)
    assert guest.read_data(slot=1, timeout=10) == NEW_DATA


def test_driver_that_notifies_only_for_zero_flags_works_during_a_migration(exit_stack, attachment,
                                                                           monkeypatch):
    guest = start_qemu(exit_stack, attachment)
    start_slow_transfer(guest, lambda: guest.run_qmp("migrate", uri="exec:cat >/dev/null"))
    run_qtest = guest.run_qtest

    def run_without_suppressed_notification(command, *arguments):
        is_notification = (command, arguments[0]) == ("writew", guest._BAR + 0x3000)
        if not is_notification or int(run_qtest("readw", guest._USED_RING), 16) == 0:
            return run_qtest(command, *arguments)

    monkeypatch.setattr(guest, "run_qtest", run_without_suppressed_notification)
    for data in (OLD_DATA, NEW_DATA):
        guest.write_data(0, data, timeout=10)
        assert guest.read_data(slot=1, timeout=10) == data


@pytest.mark.parametrize("is_upgrade", [False, True])
@pytest.mark.parametrize("suite", SUITES[:2])
def test_guest_that_was_paused_before_its_reconnect_completes_its_migration(cluster, exit_stack, suite,
                                                                            is_upgrade):
    if is_upgrade:
        replace_host(cluster, "host0", get_released_executable("bb4060c"))
    _, source, destination = start_migration_with_logged_read(cluster, exit_stack, suite)
    cluster.run("cluster", "stop", "host0") if is_upgrade else stop_host_and_proxies(cluster)
    source.run_qmp("stop")
    cluster.run("cluster", "start", "host0")
    wait_until(lambda: list_proxy_ids(cluster), "QEMU reconnects")
    # Sending all memory again takes 2 s, in which the daemon finds that QEMU has read the log.
    source.run_qmp("migrate-set-parameters", **{"max-bandwidth": 16 * MIB})
    source.wait_for_migration(destination)
    source.kill()
    assert destination.wait_for_resume(timeout=10, command="cont"), "the destination blocks"
    assert destination.read_buffer(1) == NEW_DATA
    assert destination.read_data(timeout=10) == NEW_DATA


def test_guest_that_was_paused_at_its_reconnect_can_be_saved(cluster, exit_stack, attachment):
    guest = start_qemu(exit_stack, attachment)
    guest.write_data(0, NEW_DATA)
    stop_host_and_proxies(cluster)
    guest.run_qmp("stop")
    cluster.run("cluster", "start", "host0")
    wait_until(lambda: list_proxy_ids(cluster), "QEMU reconnects")
    path = cluster.directory / "saved"
    guest.run_qmp("migrate", uri=f"exec:cat >{path}")
    complete_transfer(guest)
    guest.kill()
    guest = start_qemu(exit_stack, attachment, "-incoming", f"exec:cat {path}")
    wait_until(lambda: guest.run_qmp("query-status")["status"] == "paused", "the VM is restored")
    guest.run_qmp("cont")
    assert guest.read_data() == NEW_DATA


@pytest.mark.parametrize("is_paused", [False, True])
def test_guest_survives_an_upgrade_and_a_downgrade(cluster, exit_stack, attachment, is_paused):
    released_executable = get_released_executable("bb4060c")
    replace_host(cluster, "host0", released_executable)
    guest = start_qemu(exit_stack, attachment)
    guest.write_data(0, bytes(len(NEW_DATA)))
    steps = [(SIDEWINDER_EXECUTABLE, 1), (SIDEWINDER_EXECUTABLE, 1), (released_executable, 0),
             (SIDEWINDER_EXECUTABLE, 1)]
    for index, (executable, proxy_count) in enumerate(steps):
        data = bytes([index + 1]) * len(NEW_DATA)
        if is_paused:
            guest.run_qmp("stop")
        cluster.run("cluster", "stop", "host0")
        guest.submit_request(0, guest.WRITE, 0, data=data)
        start_host(cluster, "host0", executable)
        guest.run_qmp("cont")
        guest.wait_for_request(0)
        assert guest.read_data(slot=1) == data
        assert len(list_proxy_ids(cluster)) == proxy_count


@pytest.mark.parametrize("released_host", ["host0", "host1"])
def test_guest_migrates_to_and_from_a_released_host(cluster, exit_stack, released_host):
    replace_host(cluster, released_host, get_released_executable("bb4060c"))
    _, source, destination = start_migration_with_logged_read(cluster, exit_stack)
    restart_node(cluster, "host1" if released_host == "host0" else "host0")
    complete_migration(source, destination)
    source.kill()
    assert destination.read_buffer(1) == NEW_DATA
    destination.write_data(0, OLD_DATA)
    assert destination.read_data(slot=1) == OLD_DATA


def send_message(connection, message_type, payload=b"", descriptors=()):
    socket.send_fds(connection, [struct.pack("III", message_type, 1, len(payload)) + payload], descriptors)


def add_too_many_regions(connection):
    with open(os.memfd_create("memory"), "wb") as memory:
        memory.truncate(4096)
        for address in range(0, 513 * 4096, 4096):
            send_message(connection, ADD_MEM_REG, struct.pack("5Q", 0, address, 4096, address, 0),
                         [memory.fileno()])


@pytest.mark.parametrize("is_daemon_down", [False, True])
def test_invalid_message_ends_only_its_connection(cluster, exit_stack, attachment, is_daemon_down):
    for send_input in (lambda connection: send_message(connection, PROXY_STATE, bytes(16)),
                       lambda connection: send_message(connection, 99),
                       lambda connection: send_message(connection, SET_VRING_NUM, struct.pack("II", 256, 1)),
                       lambda connection: send_message(connection, SET_VRING_NUM, b"x"),
                       lambda connection: connection.sendall(struct.pack("III", GET_FEATURES, 1, GIB)),
                       add_too_many_regions):
        with socket.socket(socket.AF_UNIX) as connection:
            connection.settimeout(30)
            wait_until(lambda: connection.connect_ex(attachment["vhost_user_socket_path"]) == 0, "it listens")
            send_message(connection, GET_FEATURES)
            assert len(connection.recv(20)) == 20
            if is_daemon_down:
                cluster.run("cluster", "kill", "host0")
            send_input(connection)
            assert connection.recv(1) == b""
        wait_until(lambda: not list_proxy_ids(cluster), "the proxy exits")
        if is_daemon_down:
            cluster.run("cluster", "start", "host0")
    start_qemu(exit_stack, attachment).write_data(0, NEW_DATA)


def test_proxy_that_holds_its_own_connection_ends_at_the_detach(cluster, exit_stack, attachment):
    script = ("import socket, struct, sys; connection = socket.socket(socket.AF_UNIX); "
              "connection.connect(sys.argv[1]); "  # SET_BACKEND_REQ_FD and GET_FEATURES follow.
              "socket.send_fds(connection, [struct.pack('<III', 21, 1, 0)], [connection.fileno()]); "
              "connection.sendall(struct.pack('<III', 1, 1, 0)); assert connection.recv(20)")
    subprocess.run([sys.executable, "-c", script, attachment["vhost_user_socket_path"]], check=True)
    exit_stack.callback(lambda: list_proxy_ids(cluster) and kill_proxies(cluster))
    cluster.run("volume", "detach", "vol0")
    wait_until(lambda: not list_proxy_ids(cluster), "the proxy has exited", 10)
    ScriptedGuest(exit_stack, attach_volume(cluster, "host0"), "vhost-user").write_data(0, NEW_DATA)
