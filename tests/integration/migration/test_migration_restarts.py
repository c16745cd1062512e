"""vhost-user guests whose host daemon restarts during a migration or a pause."""

import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from case_helpers import GIB, MIB, check_promise, known_bug, wait_for_promise
from harness import wait_until
from harness.debian_programs import unpack_qemu
from scripted_clients import (NEW_DATA, OLD_DATA, ScriptedGuest, attach_volume, attach_with_standby,
                              kill_proxies, list_proxy_ids, measure_wait, restart_node, stop_host_and_proxies)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=2, hosts=2)


@pytest.fixture
def attachments(cluster):
    return attach_with_standby(cluster)


@pytest.fixture
def source(exit_stack, attachments):
    guest = ScriptedGuest(exit_stack, attachments[0], "vhost-user")
    guest.write_data(0, NEW_DATA)
    return guest


@pytest.fixture
def destination(exit_stack, attachments):
    return ScriptedGuest(exit_stack, attachments[1], "vhost-user", "-incoming", "defer")


@pytest.mark.parametrize("kills_proxy", [False, True])
def test_write_completes_after_destination_daemon_restarts(cluster, source, destination, kills_proxy):
    source.migrate_to(destination, cluster.directory)
    source.kill()
    assert destination.read_data() == NEW_DATA
    cluster.run("cluster", "stop", "host1")
    if kills_proxy:
        kill_proxies(cluster, "host1")
    destination.submit_request(0, destination.WRITE, 0, data=NEW_DATA)
    cluster.run("cluster", "start", "host1")
    check_promise(measure_wait(lambda: destination.wait_for_request(0, timeout=20)) < 20, "the write hangs")


@pytest.mark.parametrize("kills_proxy", [False, True])
@pytest.mark.parametrize("has_source_resumed", [False, True])
def test_request_runs_after_an_outage_that_covers_the_detach_of_the_source(cluster, source, destination,
                                                                           has_source_resumed, kills_proxy):
    source.migrate_to(destination, cluster.directory)
    assert destination.read_data() == NEW_DATA
    time.sleep(1.5)  # The standby has polled.
    cluster.run("cluster", "kill", "host1")
    if kills_proxy:
        kill_proxies(cluster, "host1")
    destination.submit_request(0, destination.WRITE, 0, data=OLD_DATA)
    if has_source_resumed:
        destination.run_qmp("stop")
        source.run_qmp("cont")
        source.write_data(0, NEW_DATA)
    source.kill()
    cluster.run("volume", "detach", "vol0", "--host", "host0", "--force", check=False)
    cluster.run("cluster", "start", "host1")
    timeout = 5 if has_source_resumed else 20
    has_run = measure_wait(lambda: destination.wait_for_request(0, timeout)) < timeout
    check_promise(has_run != has_source_resumed, f"has_run={has_run} for the destination's write")


@pytest.mark.parametrize("kills_proxy", [
    False, pytest.param(True, marks=known_bug("a reconnected idle guest looks like a stopped source",
                                              "the write hangs", is_race=True))])
def test_request_runs_after_a_forced_detach_of_a_standby_whose_peer_is_down(cluster, source, destination,
                                                                            kills_proxy):
    source.migrate_to(destination, cluster.directory)
    source.kill()
    assert destination.read_data() == NEW_DATA
    cluster.run("cluster", "stop", "host0")
    stop_host_and_proxies(cluster, "host1") if kills_proxy else cluster.run("cluster", "stop", "host1")
    cluster.run("cluster", "start", "host1")
    time.sleep(2)  # QEMU has reconnected.
    cluster.run("volume", "detach", "vol0", "--force")
    wait_until(lambda: not list((cluster.directory / "host1").rglob("*.vhost")), "host1 is detached")
    if kills_proxy:
        kill_proxies(cluster, "host1")
    destination.submit_request(0, destination.WRITE, 0, data=NEW_DATA)
    attach_volume(cluster, "host1")
    check_promise(measure_wait(lambda: destination.wait_for_request(0, timeout=20)) < 20, "the write hangs")


@pytest.mark.parametrize("kills_proxy", [
    False, pytest.param(True, marks=known_bug("a stopped source's replay opens a log that is never read",
                                              "the destination blocks"))])
def test_paused_destination_resumes_after_its_source_replays(cluster, exit_stack, attachments, source,
                                                             kills_proxy):
    destination = ScriptedGuest(exit_stack, attachments[1], "vhost-user", "-incoming", "defer", "-S")
    stop_host_and_proxies(cluster) if kills_proxy else cluster.run("cluster", "stop", "host0")
    source.submit_request(0, source.READ, 0, len(NEW_DATA))
    source.migrate_to(destination, cluster.directory)
    cluster.run("cluster", "start", "host0")
    time.sleep(3)
    check_promise(destination.wait_for_resume(timeout=3, command="cont"), "the destination blocks")


def start_slow_migration(cluster, source, destination):
    """Returns once QEMU has sent the buffer of slot 1, which holds OLD_DATA."""
    source.write_data(MIB, OLD_DATA, slot=1)
    source.run_qtest("memset", 32 * MIB, 32 * MIB, 1)  # The first pass then takes 32 s.
    source.run_qmp("migrate-set-parameters", **{"max-bandwidth": MIB})
    source.start_migration(destination, cluster.directory)
    wait_until(lambda: source.run_qmp("query-migrate").get("ram", {}).get("transferred", 0) > 2 * MIB,
               "the buffer has been sent")


def complete_migration_on_source(source):
    source.run_qmp("migrate-set-parameters", **{"max-bandwidth": GIB})
    wait_until(lambda: source.run_qmp("query-migrate")["status"] == "completed", "the source completes")


def stop_source_daemon_after_logged_read(cluster, source, destination, stops_destination=False,
                                         kills_proxy=False):
    start_slow_migration(cluster, source, destination)
    if stops_destination:
        cluster.run("cluster", "stop", "host1")
    assert source.read_data(slot=1) == NEW_DATA
    cluster.run("cluster", "stop", "host0")
    if kills_proxy:
        kill_proxies(cluster)


@known_bug("only the source's daemon can tell the destination that the dirty log was not lost",
           "the destination blocks")
def test_migration_ends_while_source_daemon_is_down(cluster, source, destination):
    stop_source_daemon_after_logged_read(cluster, source, destination)
    source.run_qmp("migrate-set-parameters", **{"max-bandwidth": GIB})
    wait_until(lambda: source.run_qmp("query-migrate")["status"] == "completed", "the source completes")
    check_promise(destination.wait_for_resume(timeout=4), "the destination blocks")
    check_promise(destination.read_buffer(1) == NEW_DATA, "the read's buffer has its earlier content")


@known_bug("a paused destination sends no message before its resume, when the source may be gone",
           "the only remaining QEMU blocks")
def test_paused_guest_resumes_after_migration_ends_while_source_daemon_is_down(cluster, source, destination):
    stop_source_daemon_after_logged_read(cluster, source, destination)
    source.run_qmp("stop")
    complete_migration_on_source(source)
    source.wait_for_migration(destination)
    source.kill()  # As libvirt does, since both sides have reported success.
    check_promise(destination.wait_for_resume(timeout=3, command="cont"), "the only remaining QEMU blocks")


@pytest.mark.parametrize("is_paused", [False, True])
def test_destination_runs_once_the_source_daemon_is_back(cluster, source, destination, is_paused):
    stop_source_daemon_after_logged_read(cluster, source, destination)
    if is_paused:
        source.run_qmp("stop")
    complete_migration_on_source(source)
    if is_paused:
        source.wait_for_migration(destination)
    else:
        wait_until(lambda: "does not start" in (cluster.directory / "host1/host.log").read_text(), "it waits")
    source.kill()  # As libvirt does once both sides have reported success.
    wait_until(lambda: not list_proxy_ids(cluster), "the proxy exits")
    cluster.run("cluster", "start", "host0")
    check_promise(destination.wait_for_resume(timeout=20, command="cont" if is_paused else "query-status"),
                  "the only remaining QEMU blocks")
    check_promise(destination.read_buffer(1) == NEW_DATA, "the read's buffer has its earlier content")


@pytest.mark.parametrize("daemon_returns", [True, False])
def test_destination_does_not_run_without_a_page_after_both_daemons_stop(cluster, source, destination,
                                                                         daemon_returns):
    stop_source_daemon_after_logged_read(cluster, source, destination, stops_destination=True,
                                         kills_proxy=True)
    if daemon_returns:
        cluster.run("cluster", "start", "host1")
    source.run_qmp("migrate-set-parameters", **{"max-bandwidth": GIB})
    wait_until(lambda: source.run_qmp("query-migrate")["status"] == "completed", "the source completes")
    check_promise(not destination.wait_for_resume(timeout=3), "the destination runs without the page")


@pytest.mark.parametrize("daemon_returns, restarts_destination",
                         [(True, False), (False, False), (False, True)])
def test_completed_read_migrates_after_source_daemon_stops(cluster, source, destination, daemon_returns,
                                                           restarts_destination):
    if restarts_destination:
        restart_node(cluster, "host1")
    stop_source_daemon_after_logged_read(cluster, source, destination, kills_proxy=True)
    if daemon_returns:
        cluster.run("cluster", "start", "host0")
        source.read_data()
    time.sleep(0.2)
    source.run_qmp("migrate-set-parameters", **{"max-bandwidth": GIB})
    if not daemon_returns:  # QEMU has lost the page. The destination must not run, so the source can resume.
        wait_until(lambda: source.run_qmp("query-migrate")["status"] == "completed", "the source completes")
        cluster.run("cluster", "start", "host0")
        check_promise(not destination.wait_for_resume(timeout=4), "the destination runs without the page")
        source.run_qmp("cont")
        destination = source
        assert source.read_data() == NEW_DATA
    else:
        source.wait_for_migration(destination)
    check_promise(destination.read_buffer(1) == NEW_DATA, "the read's buffer has its earlier content")


def test_destination_stays_blocked_after_its_daemon_restarts_and_the_source_is_reset(cluster, source,
                                                                                     destination):
    stop_source_daemon_after_logged_read(cluster, source, destination, kills_proxy=True)
    complete_migration_on_source(source)
    time.sleep(2)
    restart_node(cluster, "host1")
    cluster.run("cluster", "start", "host0")
    time.sleep(2.5)
    source.run_qmp("system_reset")
    check_promise(not destination.wait_for_resume(timeout=5), "the destination runs without the page")


@pytest.mark.parametrize("suite", ["bookworm", "trixie"])
@pytest.mark.parametrize("action", ["reset", "pause"])
def test_paused_destination_gets_its_disk_only_if_the_log_was_sent(cluster, exit_stack, attachments, action,
                                                                   suite):
    source, destination = (
        ScriptedGuest(exit_stack, attachment, "vhost-user", *arguments,
                      command=["qemu-system-x86_64"] if suite == "bookworm" else unpack_qemu(suite))
        for attachment, arguments in zip(attachments, [[], ["-incoming", "defer", "-S"]]))
    source.write_data(0, NEW_DATA)
    stop_source_daemon_after_logged_read(cluster, source, destination, kills_proxy=True)
    if action == "reset":
        complete_migration_on_source(source)
    cluster.run("cluster", "start", "host0")
    wait_until(lambda: cluster.get_volume("vol0")["attachment"]["has_client"], "QEMU reconnects")
    source.run_qmp("system_reset" if action == "reset" else "stop")
    if action == "reset":
        if destination.wait_for_resume(timeout=3, command="cont"):
            log_path = cluster.directory / "host1/host.log"
            wait_for_promise(lambda: "does not start" in log_path.read_text(), "it blocks", 15)
        return
    complete_migration_on_source(source)
    source.wait_for_migration(destination)
    source.kill()
    check_promise(destination.wait_for_resume(timeout=20, command="cont"), "the destination blocks")
    assert destination.read_buffer(1) == NEW_DATA


def test_paused_destination_without_a_page_does_not_run_after_a_reset(cluster, exit_stack, attachments,
                                                                      source):
    destination = ScriptedGuest(exit_stack, attachments[1], "vhost-user", "-incoming", "defer", "-S")
    stop_source_daemon_after_logged_read(cluster, source, destination, kills_proxy=True)
    complete_migration_on_source(source)
    cluster.run("cluster", "start", "host0")
    wait_until(lambda: "disconnected" not in str(source.run_qmp("query-chardev")), "QEMU reconnects")
    source.run_qmp("system_reset")
    check_promise(not destination.wait_for_resume(timeout=10, command="cont"), "it runs without the page")


@pytest.mark.parametrize("kills_proxy", [
    False, pytest.param(True, marks=known_bug("the source cannot tell it from a reset after the migration",
                                              "the destination blocks"))])
def test_guest_that_is_reset_in_its_migration_after_a_restart_starts_its_disk(cluster, source, destination,
                                                                              kills_proxy):
    stop_source_daemon_after_logged_read(cluster, source, destination, kills_proxy=kills_proxy)
    cluster.run("cluster", "start", "host0")
    wait_until(lambda: "disconnected" not in str(source.run_qmp("query-chardev")), "QEMU reconnects")
    source.run_qmp("system_reset")
    complete_migration_on_source(source)
    source.wait_for_migration(destination)
    time.sleep(1.5)  # The standby has polled.
    source.kill()
    assert destination.read_buffer(1) == NEW_DATA
    with ThreadPoolExecutor() as pool:
        start = pool.submit(destination.start_driver)
        log_path = cluster.directory / "host1/host.log"
        wait_until(lambda: start.done() or "does not start" in log_path.read_text(), "it starts or blocks")
        if is_blocked := not start.done():
            destination.kill()  # Ends the call.
    check_promise(not is_blocked, "the destination blocks")
    start.result()
    assert destination.read_data() == NEW_DATA


@known_bug("a detach of the standby excludes its clients, so an incoming QEMU must not run",
           "the destination blocks")
def test_destination_runs_after_it_is_attached_again_during_a_migration(cluster, source, destination):
    start_slow_migration(cluster, source, destination)
    assert source.read_data(slot=1) == NEW_DATA
    time.sleep(0.2)
    cluster.run("volume", "detach", "vol0", "--host", "host1")
    attach_volume(cluster, "host1", "--standby")
    time.sleep(3)
    complete_migration_on_source(source)
    check_promise(destination.wait_for_resume(timeout=4), "the destination blocks")
    assert destination.read_data() == NEW_DATA


def test_destination_does_not_run_without_its_disk_after_it_is_attached_again(cluster, source, destination):
    start_slow_migration(cluster, source, destination)
    cluster.run("volume", "detach", "vol0", "--host", "host1")
    attach_volume(cluster, "host1", "--standby")
    complete_migration_on_source(source)
    if destination.wait_for_resume(timeout=3):
        check_promise(measure_wait(lambda: destination.read_data(timeout=6)) < 6, "it runs without its disk")
    else:
        source.run_qmp("cont")
        assert source.read_data() == NEW_DATA


@pytest.mark.parametrize("action", ["reset", "reattach"])
def test_destination_without_a_page_stays_blocked(cluster, source, destination, action):
    stop_source_daemon_after_logged_read(cluster, source, destination, kills_proxy=True)
    complete_migration_on_source(source)
    wait_until(lambda: "does not start" in (cluster.directory / "host1/host.log").read_text(), "it blocks")
    cluster.run("cluster", "start", "host0")
    wait_until(lambda: cluster.get_volume("vol0")["attachment"]["has_client"], "QEMU reconnects")
    if action == "reset":
        time.sleep(1)
        source.run_qmp("system_reset")
    else:
        cluster.run("volume", "detach", "vol0", "--host", "host1")
        attach_volume(cluster, "host1", "--standby")
    check_promise(not destination.wait_for_resume(timeout=3), "the destination runs without the page")


def test_destination_does_not_run_without_a_read_that_a_reconnect_replayed(cluster, source, destination):
    start_slow_migration(cluster, source, destination)
    stop_host_and_proxies(cluster)
    source.submit_request(1, source.READ, 0, len(NEW_DATA))
    cluster.run("cluster", "start", "host0")
    source.wait_for_request(1)
    time.sleep(1.5)  # The standby has polled.
    stop_host_and_proxies(cluster)
    complete_migration_on_source(source)
    check_promise(not destination.wait_for_resume(timeout=2) or destination.read_buffer(1) == NEW_DATA,
                  "the destination runs without the page")


def test_guest_that_was_paused_during_a_restart_in_its_migration_resumes(cluster, source, destination):
    stop_source_daemon_after_logged_read(cluster, source, destination)
    source.run_qmp("stop")
    cluster.run("cluster", "start", "host0")
    wait_until(lambda: cluster.get_volume("vol0")["attachment"]["has_client"], "QEMU reconnects")
    complete_migration_on_source(source)
    check_promise(destination.wait_for_resume(timeout=10, command="cont"), "the destination blocks")
    assert destination.read_buffer(1) == NEW_DATA


@pytest.mark.parametrize("action, has_standby",
                         [("lose", False), ("lose", True), ("reconnect", False), ("cancel", False),
                          ("proxy", False)])
def test_restored_guest_writes_only_if_its_save_has_every_completed_read(cluster, exit_stack, action,
                                                                         has_standby):
    cluster.create_volume("vol0", "1G")
    attachment = attach_volume(cluster, "host0")
    if has_standby:
        attach_volume(cluster, "host1", "--standby")
    guest = ScriptedGuest(exit_stack, attachment, "vhost-user")
    guest.write_data(0, NEW_DATA)
    guest.write_data(MIB, OLD_DATA, slot=1)
    guest.run_qtest("memset", 32 * MIB, 32 * MIB, 1)
    guest.run_qmp("migrate-set-parameters", **{"max-bandwidth": MIB})
    path = cluster.directory / "saved"
    guest.run_qmp("migrate", uri=f"exec:cat >{path}")
    wait_until(lambda: guest.run_qmp("query-migrate").get("ram", {}).get("transferred", 0) > MIB,
               "the buffer has been sent")
    assert guest.read_data(slot=1) == NEW_DATA
    guest.run_qtest("writeb", guest._USED_RING + 0xFFF, 1)  # In Linux, the available ring shares that page.
    cluster.run("cluster", "stop", "host0")
    if action != "proxy":
        kill_proxies(cluster)
    if action == "cancel":
        guest.run_qmp("migrate_cancel")
    if action in ("reconnect", "cancel"):
        cluster.run("cluster", "start", "host0")
        guest.read_data()
    if action == "cancel":
        guest.run_qmp("migrate", uri=f"exec:cat >{path}.new")
        path = f"{path}.new"
    complete_migration_on_source(guest)
    guest.kill()
    if action in ("lose", "proxy"):
        cluster.run("cluster", "start", "host0")
    guest = ScriptedGuest(exit_stack, attachment, "vhost-user", "-incoming", f"exec:cat {path}")
    if action == "lose":
        log_path = cluster.directory / "host0/host.log"
        wait_for_promise(lambda: "does not start" in log_path.read_text(), "the restored VM blocks", 15)
        guest.kill()
        guest = ScriptedGuest(exit_stack, attachment, "vhost-user")
    else:
        wait_until(lambda: guest.run_qmp("query-status")["running"], "the VM runs")
        assert guest.read_buffer(1) == NEW_DATA
    guest.write_data(0, NEW_DATA)


def test_disk_works_after_a_pause_while_the_daemon_is_stalled(cluster, source):
    cluster.run("cluster", "pause", "host0")
    with ThreadPoolExecutor() as pool:
        pause = pool.submit(source.run_qmp, "stop")
        time.sleep(1)
        cluster.run("cluster", "kill", "host0")
        pause.result()
    cluster.run("cluster", "start", "host0")
    source.run_qmp("cont")
    check_promise(measure_wait(lambda: source.read_data(timeout=20)) < 20, "the read hangs")


def test_disk_works_after_daemon_restarts_during_pause(cluster, source):
    source.run_qmp("stop")
    restart_node(cluster, "host0")
    time.sleep(3)
    source.run_qmp("cont")
    check_promise(measure_wait(lambda: source.read_data(timeout=20)) < 20, "the read hangs")


@pytest.mark.parametrize("suite", ["bookworm", "trixie", "trixie-backports"])
def test_disk_survives_further_restart_after_daemon_crashes_before_its_start(cluster, exit_stack, attachments,
                                                                             suite):
    source, destination = (
        ScriptedGuest(exit_stack, attachment, "vhost-user", *arguments,
                      command=["qemu-system-x86_64"] if suite == "bookworm" else unpack_qemu(suite))
        for attachment, arguments in zip(attachments, [[], ["-incoming", "defer"]]))
    cluster.run("cluster", "kill", "host1")
    cluster.run("cluster", "start", "host1")
    source.write_data(0, NEW_DATA)
    source.migrate_to(destination, cluster.directory)
    for _ in range(2):
        wait = measure_wait(lambda: destination.write_data(0, NEW_DATA, timeout=20))
        check_promise(wait < 20, "the write hangs")
        restart_node(cluster, "host1")


def test_idle_guest_that_was_paused_during_a_restart_resumes_on_the_destination(cluster, source, destination):
    stop_host_and_proxies(cluster)
    source.run_qmp("stop")
    cluster.run("cluster", "start", "host0")
    wait_until(lambda: cluster.get_volume("vol0")["attachment"]["has_client"], "QEMU reconnects")
    source.migrate_to(destination, cluster.directory)
    check_promise(destination.wait_for_resume(timeout=10, command="cont"), "the destination blocks")
    assert destination.read_data() == NEW_DATA


def test_idle_guest_migrates_after_its_request_was_replayed(cluster, exit_stack, attachments):
    command = unpack_qemu("trixie-backports")
    source = ScriptedGuest(exit_stack, attachments[0], "vhost-user", command=command)
    destination = ScriptedGuest(exit_stack, attachments[1], "vhost-user", "-incoming", "defer",
                                command=command)
    stop_host_and_proxies(cluster)
    source.submit_request(0, source.WRITE, 0, data=NEW_DATA)
    cluster.run("cluster", "start", "host0")
    source.wait_for_request(0)
    source.start_migration(destination, cluster.directory)
    wait_for_promise(lambda: source.run_qmp("query-migrate")["status"] == "completed", "it completes", 10)
    assert destination.read_data() == NEW_DATA


def restart_daemon_while_a_pause_drains(cluster, disks):
    source = disks[0]
    cluster.run("cluster", "pause", "server0", "server1")
    for disk in disks:
        disk.submit_request(1, disk.WRITE, MIB, data=OLD_DATA)
    with ThreadPoolExecutor() as pool:
        time.sleep(0.2)
        pause = pool.submit(source.run_qmp, "stop")
        time.sleep(0.5)
        cluster.run("cluster", "kill", "host0")
        pause.result()
    cluster.run("cluster", "resume", "server0", "server1")
    cluster.run("cluster", "start", "host0")
    source.run_qmp("cont")


def test_disk_works_after_daemon_restarts_while_a_pause_drains(cluster, source):
    restart_daemon_while_a_pause_drains(cluster, [source])
    check_promise(measure_wait(lambda: source.wait_for_request(1, timeout=20)) < 20, "the write hangs")
    assert source.read_data(MIB) == OLD_DATA


@known_bug("QEMU 7.2 does not initialize a vhost-user connection that it lost while the VM was paused",
           "the read hangs", is_race=True)
def test_disk_works_after_the_proxy_dies_with_the_daemon(cluster, source):
    source.run_qmp("stop")
    stop_host_and_proxies(cluster)
    cluster.run("cluster", "start", "host0")
    time.sleep(2)
    source.run_qmp("cont")
    check_promise(measure_wait(lambda: source.read_data(timeout=6)) < 6, "the read hangs")


def test_disk_works_after_daemon_dies_during_a_reconnect(cluster, source):
    source.process.send_signal(signal.SIGSTOP)
    restart_node(cluster, "host0")
    cluster.run("cluster", "pause", "host0")
    source.process.send_signal(signal.SIGCONT)
    time.sleep(2)
    cluster.run("cluster", "kill", "host0")
    cluster.run("cluster", "start", "host0")
    check_promise(measure_wait(lambda: source.read_data(timeout=6)) < 6, "the read hangs")


def test_destination_does_not_run_without_the_result_of_a_replayed_read(cluster, source, destination):
    source.run_qtest("memset", 32 * MIB, 32 * MIB, 1)
    stop_host_and_proxies(cluster)
    source.submit_request(1, source.READ, 0, len(NEW_DATA))
    cluster.run("cluster", "pause", "server0", "server1")
    cluster.run("cluster", "start", "host0", check=False)
    wait_until(lambda: cluster.get_volume("vol0")["attachment"]["has_client"], "QEMU reconnects")
    source.run_qmp("migrate-set-parameters", **{"max-bandwidth": MIB})
    source.start_migration(destination, cluster.directory)
    wait_until(lambda: source.run_qmp("query-migrate").get("ram", {}).get("transferred", 0) > MIB,
               "the buffer has been sent")
    cluster.run("cluster", "resume", "server0", "server1")
    source.wait_for_request(1)
    time.sleep(1.5)  # The standby has polled.
    stop_host_and_proxies(cluster)
    source.run_qmp("migrate-set-parameters", **{"max-bandwidth": GIB})
    wait_until(lambda: source.run_qmp("query-migrate")["status"] == "completed", "the source completes")
    check_promise(not destination.wait_for_resume(timeout=3), "the destination runs without the page")


def test_two_disks_work_after_daemon_restarts_while_a_pause_drains(cluster, exit_stack, attachments):
    cluster.create_volume("vol1", "1G")
    path = attach_volume(cluster, "host0", name="vol1")["vhost_user_socket_path"]
    guest = ScriptedGuest(exit_stack, attachments[0], "vhost-user", "-chardev",
                          f"socket,id=disk2,path={path},reconnect=1",
                          "-device", "vhost-user-blk-pci,chardev=disk2,addr=5")
    disks = [guest, guest.start_second_driver()]
    for disk in disks:
        disk.read_data()
    restart_daemon_while_a_pause_drains(cluster, disks)
    for disk in disks:
        check_promise(measure_wait(lambda: disk.wait_for_request(1, timeout=8)) < 8, "a write hangs")


def test_paused_guest_keeps_its_disk_through_a_restart(cluster, attachments, source):
    source.run_qmp("stop")
    restart_node(cluster, "host0")
    with socket.socket(socket.AF_UNIX) as second_client:
        second_client.settimeout(10)
        second_client.connect(attachments[0]["vhost_user_socket_path"])
        check_promise(measure_wait(lambda: second_client.recv(1)) < 10, "a second front end was admitted")
    assert cluster.get_volume("vol0")["attachment"]["has_client"]
    source.run_qmp("cont")
    assert source.read_data() == NEW_DATA


@pytest.mark.parametrize("kills_proxy", [False, pytest.param(True, marks=known_bug(
    "QEMU saves a disconnected disk with a request as inconsistent", "the destination QEMU has exited"))])
def test_paused_guest_migrates_after_daemon_returns(cluster, source, destination, kills_proxy):
    stop_host_and_proxies(cluster) if kills_proxy else cluster.run("cluster", "stop", "host0")
    source.submit_request(0, source.WRITE, 0, data=NEW_DATA)
    source.run_qmp("stop")
    cluster.run("cluster", "start", "host0")
    time.sleep(3)
    source.start_migration(destination, cluster.directory)
    wait_until(lambda: source.run_qmp("query-migrate")["status"] in ("completed", "failed"), "it ends")
    time.sleep(2)
    check_promise(destination.process.poll() is None, "the destination QEMU has exited")


@pytest.mark.parametrize("kills_proxy", [False, pytest.param(True, marks=known_bug(
    "QEMU saves a disconnected disk with a request as inconsistent", "the restoring QEMU has exited"))])
def test_guest_that_is_paused_before_its_reconnect_can_be_saved_and_restored(cluster, exit_stack, attachments,
                                                                             source, kills_proxy):
    stop_host_and_proxies(cluster) if kills_proxy else cluster.run("cluster", "stop", "host0")
    source.submit_request(0, source.READ, 0, len(NEW_DATA))
    source.run_qmp("stop")
    cluster.run("cluster", "start", "host0")
    time.sleep(3)
    path = cluster.directory / "saved"
    source.run_qmp("migrate", uri=f"exec:cat >{path}")
    complete_migration_on_source(source)
    source.kill()
    guest = ScriptedGuest(exit_stack, attachments[0], "vhost-user", "-incoming", "defer")
    guest.run_qmp("migrate-incoming", uri=f"exec:cat {path}")
    time.sleep(2)
    check_promise(guest.process.poll() is None, "the restoring QEMU has exited")


@pytest.mark.parametrize("kills_proxy", [False, pytest.param(True, marks=known_bug(
    "QEMU 11.1 crashes if it saves a disconnected disk", "the source QEMU has crashed"))])
def test_qemu_11_survives_a_save_while_the_daemon_is_down(cluster, exit_stack, attachments, kills_proxy):
    guest = ScriptedGuest(exit_stack, attachments[0], "vhost-user", command=unpack_qemu("trixie-backports"))
    stop_host_and_proxies(cluster) if kills_proxy else cluster.run("cluster", "stop", "host0")
    guest.run_qmp("stop")
    guest.run_qmp("migrate", uri="exec:cat >/dev/null")
    time.sleep(2)
    check_promise(guest.process.poll() is None, "the source QEMU has crashed")


def test_guest_sees_resize_during_pause_after_migration(cluster, exit_stack, attachments, source):
    time.sleep(1)
    source.take_configuration_interrupt()
    source.run_qmp("stop")
    cluster.run("volume", "resize", "vol0", "--size", "2G")
    destination = ScriptedGuest(exit_stack, attachments[1], "vhost-user", "-incoming", "defer")
    source.migrate_to(destination, cluster.directory)
    destination.run_qmp("cont")
    wait_for_promise(destination.take_configuration_interrupt, "the guest is notified", timeout=5)


@pytest.mark.parametrize("has_source_written", [False, True])
def test_request_in_the_ring_runs_if_destination_daemon_restarted_before(cluster, exit_stack, attachments,
                                                                         has_source_written):
    command = unpack_qemu("trixie")
    source = ScriptedGuest(exit_stack, attachments[0], "vhost-user", command=command)
    destination = ScriptedGuest(exit_stack, attachments[1], "vhost-user", "-incoming", "defer",
                                command=command)
    restart_node(cluster, "host1")
    time.sleep(3)
    if has_source_written:
        source.write_data(MIB, NEW_DATA)
    cluster.run("volume", "limit", "vol0", "--bandwidth", "32M")
    for slot in range(1, 7):
        source.submit_request(slot, source.READ, 32 * MIB * slot, 32 * MIB)
    source.submit_request(0, source.WRITE, 0, data=OLD_DATA)
    source.migrate_to(destination, cluster.directory)
    source.kill()
    cluster.run("volume", "limit", "vol0", "--bandwidth", 0)
    check_promise(measure_wait(lambda: destination.wait_for_request(0, timeout=20)) < 20, "the write hangs")


@pytest.mark.parametrize("trigger", ["owner_restart", "handover"])
def test_running_guest_on_standby_survives_daemon_restart(cluster, source, destination, trigger):
    if trigger == "handover":
        guest, host = source, "host0"
        cluster.run("volume", "handover", "vol0", "--host", "host1")
    else:
        guest, host = destination, "host1"
        source.migrate_to(destination, cluster.directory)
        source.kill()
        time.sleep(1)
        restart_node(cluster, "host0")
    time.sleep(3)
    assert guest.read_data() == NEW_DATA
    stop_host_and_proxies(cluster, host)
    guest.submit_request(0, guest.WRITE, 0, data=NEW_DATA)
    cluster.run("cluster", "start", host)
    check_promise(measure_wait(lambda: guest.wait_for_request(0, timeout=20)) < 20, "the write hangs")
