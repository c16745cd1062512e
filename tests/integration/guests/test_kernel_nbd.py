"""Kernel block devices, in a Linux guest that runs the cluster. The checks share one boot."""

import time
from contextlib import contextmanager, suppress

import pytest

from case_helpers import check_promise, get_released_executable, known_bug, wait_for_promise
from harness import MAX_GUEST_WAIT_MS, SIDEWINDER_EXECUTABLE, wait_until
from harness.host_guest import HostGuest

MIB = 1 << 20


def create_device(guest, name, size="64M"):
    guest.run_sidewinder("volume", "create", name, "--size", size)
    return guest.attach_device(name)


def run_check(guest, command):
    return guest.run(f"if {command}; then echo passed; fi 2>/dev/null").endswith("passed\n")


def format_write(text, target):
    """Returns a command that writes `text` to the first sector."""
    return f"echo {text} | /usr/bin/dd of={target} bs=512 conv=sync,notrunc oflag=direct status=none"


def read_text(guest, path):
    return guest.run(f"/usr/bin/dd if={path} count=1 iflag=direct status=none").strip("\0\n")


def hold_open(guest, path):
    """Returns the device node, which a process then keeps open, and that process's id."""
    node = guest.run(f"readlink {path}").strip()
    return node, guest.run(f"exec 3<{node}; sleep 3600 >/dev/null 2>&1 & echo $!").strip()


def count_writes(guest, path):
    return int(guest.run(f"cat /sys/block/$(basename $(readlink {path}))/stat").split()[4])


def wait_for_writes(guest, path):
    target_count = count_writes(guest, path) + 50
    wait_until(lambda: count_writes(guest, path) >= target_count, "the device completes writes")


@contextmanager
def verify_io(guest, path):
    """Writes and verifies during the block. The yielded dictionary then has `max_wait_ms`."""
    process_id = guest.run(
        f"rm -f /tmp/exited; (fio --name=verify --filename={path} --thread --direct=1 --ioengine=libaio "
        "--iodepth=8 --rw=randwrite --bs=4k --size=8M --verify=crc32c --verify_backlog=32 --rate_iops=100 "
        "--loops=10000 --output-format=json --output=/tmp/report & "
        "echo $! >/tmp/pid; wait; touch /tmp/exited) >/dev/null 2>&1 & "
        "until [ -s /tmp/pid ]; do sleep 0.1; done; cat /tmp/pid; rm /tmp/pid").strip()
    result = {}
    wait_for_writes(guest, path)
    yield result
    wait_for_writes(guest, path)
    guest.run(f"kill -INT {process_id}; until [ -e /tmp/exited ]; do sleep 0.1; done")
    report = guest.read_fio_report("/tmp/report")
    assert report["error"] == 0 and report["read"]["total_ios"] > 0
    assert guest.list_io_errors() == []
    result["max_wait_ms"] = max(report[kind]["lat_ns"]["max"] for kind in ("read", "write")) / 1e6
    print(result)


def wait_until_healthy(guest, name):
    wait_until(lambda: guest.run_json("volume", "show", name)["state"] == "healthy", f"{name} is healthy")


def start_host(guest, name, **options):
    def count_starts():
        return int(guest.run(f"cat /tmp/cluster/{name}/*log | grep -c 'is listening'"))

    start_count = count_starts()
    guest.run_sidewinder("cluster", "start", name, **options)
    wait_until(lambda: count_starts() > start_count, f"{name} listens")


def check_refusals(guest):
    def expect_refusal(reason):
        with pytest.raises(RuntimeError, match=f"host1 cannot map a block device: .*{reason}"):
            guest.attach_device("refused", "host1", "--takeover")

    guest.run_sidewinder("volume", "create", "refused", "--size", "64M")
    guest.run_sidewinder("volume", "attach", "refused", "--host", "host0")
    expect_refusal("sidewinder-kernel-nbd.*modprobe nbd")
    guest.run("insmod /nbd.ko nbds_max=2")
    guest.run_sidewinder("cluster", "kill", "host1")
    start_host(guest, "host1", dropped_capability="sys_admin")
    expect_refusal("CAP_SYS_ADMIN.*sidewinder-kernel-nbd")
    guest.run_sidewinder("cluster", "kill", "host1")
    start_host(guest, "host1")
    assert guest.run_json("volume", "show", "refused")["host"] == "host0"
    assert not run_check(guest, "ls /sys/block/nbd*/backend")


def check_file_system(guest):
    path = create_device(guest, "mounted")
    guest.run(f"/usr/bin/mke2fs -q -t ext4 {path} && mount {path} /mnt")
    guest.run("head -c 8000000 /dev/urandom >/tmp/data")
    guest.run_sidewinder("cluster", "kill", "host0")
    guest.run("(cp /tmp/data /mnt && sync && touch /tmp/synced) >/dev/null 2>&1 &")
    start_host(guest, "host0")
    wait_until(lambda: run_check(guest, "test -e /tmp/synced"), "the copy completes")
    guest.run_sidewinder("volume", "resize", "mounted", "--size", "128M")
    wait_until(lambda: int(guest.run(f"blockdev --getsize64 {path}")) == 128 * MIB, "the device grows")
    with pytest.raises(RuntimeError, match="is mounted"):
        guest.run_sidewinder("volume", "detach", "mounted")
    guest.run(f"resize2fs {path} && fstrim /mnt && umount /mnt")
    guest.run_sidewinder("volume", "detach", "mounted")
    assert not run_check(guest, f"test -L {path}")
    path = guest.attach_device("mounted", "host1")
    guest.run(f"e2fsck -fn {path} && mount {path} /mnt && cmp /tmp/data /mnt/data && umount /mnt")
    guest.run(f"blkdiscard {path} && cmp -n 1048576 {path} /dev/zero")
    assert guest.list_io_errors() == []


def check_detach_guard(guest):
    def expect_refusal(reason):
        with pytest.raises(RuntimeError, match=reason):
            guest.run_sidewinder("volume", "detach", "guarded")

    def stop_process(process_id):
        guest.run(f"kill {process_id}; while grep -qs '^State:.[^Z]' /proc/{process_id}/status; do :; done")

    path = create_device(guest, "guarded")
    guest.run(f"/usr/bin/mke2fs -q -t ext4 {path}")
    process_id = guest.run(f"unshare -m sh -c 'mount {path} /mnt && touch /tmp/mounted && exec sleep 3600' "
                           ">/dev/null 2>&1 & echo $!").strip()
    wait_until(lambda: run_check(guest, "test -e /tmp/mounted"), "another mount namespace has the device")
    assert not run_check(guest, "grep -q ' /mnt ' /proc/mounts")
    expect_refusal("is mounted")
    stop_process(process_id)
    process_id = guest.run(f"exec 3>>{path}; sleep 3600 >/dev/null 2>&1 & echo $!").strip()
    expect_refusal(f"is open for writing in pid={process_id} ")
    stop_process(process_id)

    node, _ = hold_open(guest, path)  # Only the last close writes dirty pages back.
    guest.run_sidewinder("cluster", "pause", "server0", "server1")
    guest.run(f"echo dirty | /usr/bin/dd of={node} bs=4k conv=sync,notrunc status=none")
    expect_refusal("may be in use")
    guest.run_sidewinder("cluster", "resume", "server0", "server1")
    wait_until_healthy(guest, "guarded")
    guest.run(f"echo last | /usr/bin/dd of={node} bs=4k conv=sync,notrunc status=none")
    guest.run_sidewinder("volume", "detach", "guarded")
    assert read_text(guest, guest.attach_device("guarded")) == "last"


def check_superseded_destination(guest):
    source = create_device(guest, "superseded")
    destination = guest.attach_device("superseded", "host1", "--standby")
    node, _ = hold_open(guest, destination)
    guest.run_sidewinder("cluster", "pause", "controller0")  # Delays the handover.
    guest.run(f"({format_write('stale', node)}; echo $? >/tmp/superseded) >/dev/null 2>&1 &")
    wait_until(lambda: run_check(guest, f"{format_write('resumed', source)} && test -s /tmp/superseded"),
               "the destination's write ends")
    assert guest.run("cat /tmp/superseded") == "1\n"
    guest.run_sidewinder("cluster", "resume", "controller0")
    wait_until(lambda: guest.run(f"readlink {destination} || echo {node}").strip() != node, "a new device")
    guest.run(format_write("second", destination))
    assert read_text(guest, source) == "second"


def check_faults(guest):
    path = create_device(guest, "faults")
    for action in ("kill", "stop"):
        with verify_io(guest, path) as result:
            start_time = time.monotonic()
            # The pause leaves requests in the socket, which the kernel has to repeat.
            if action == "kill":
                guest.run_sidewinder("cluster", "pause", "host0")
            guest.run_sidewinder("cluster", action, "host0")
            start_host(guest, "host0")
            outage_ms = 1000 * (time.monotonic() - start_time)
        assert result["max_wait_ms"] < outage_ms + MAX_GUEST_WAIT_MS
    wait_until_healthy(guest, "faults")
    with verify_io(guest, path) as result:
        guest.run_sidewinder("fault", "freeze", "server0")
    assert result["max_wait_ms"] < MAX_GUEST_WAIT_MS
    guest.run_sidewinder("fault", "clear", "server0")
    wait_until_healthy(guest, "faults")
    reconnect_count = guest.run("dmesg | grep -c 'reconnected socket'")
    with verify_io(guest, path) as result:
        guest.run_sidewinder("cluster", "pause", "server0", "server1")
        time.sleep(4)
        guest.run_sidewinder("cluster", "resume", "server0", "server1")
    assert result["max_wait_ms"] > 4000
    assert guest.run("dmesg | grep -c 'reconnected socket'") == reconnect_count
    wait_until_healthy(guest, "faults")


def check_live_migration(guest):
    source = create_device(guest, "migrated")
    destination = guest.attach_device("migrated", "host1", "--standby")
    node, _ = hold_open(guest, destination)
    guest.run(format_write("destination", node))
    guest.run(format_write("resumed", source))
    assert not run_check(guest, format_write("stale", node))

    wait_until(lambda: guest.run(f"readlink {destination} || echo {node}").strip() != node, "a new device")
    assert read_text(guest, destination) == "resumed"
    guest.run(format_write("second", destination))
    guest.run_sidewinder("volume", "detach", "migrated", "--host", "host0")
    assert not run_check(guest, f"test -L {source}")
    assert read_text(guest, destination) == "second"

    socket = f"'nbd+unix:///?socket={destination.removesuffix('.device')}.nbd'"
    assert not run_check(guest, f"head -c 512 /dev/zero | nbdcopy - {socket}")
    assert guest.run(f"nbdcopy {socket} - | head -c 6; echo") == "second\n"


def check_missed_detach_of_standby(guest):
    """The daemon reaches no controller, so the next attach is all that it learns."""
    source = create_device(guest, "missed")
    path = guest.attach_device("missed", "host1", "--standby")
    node, _ = hold_open(guest, path)
    guest.run_sidewinder("cluster", "kill", "host1")
    with pytest.raises(RuntimeError, match="use --force"):  # The device may be mounted.
        guest.run_sidewinder("volume", "detach", "missed", "--host", "host1")
    guest.run_sidewinder("volume", "detach", "missed", "--host", "host1", "--force")
    guest.run(format_write("current", source))
    guest.run("sed -i '/^controllers/s/:[0-9]*/:1/' /tmp/cluster/host1/host.toml")
    start_host(guest, "host1")
    assert guest.run(f"readlink {path}").strip() == node
    assert guest.attach_device("missed", "host1", "--standby") == path
    assert guest.run(f"readlink {path}").strip() != node
    assert not run_check(guest, format_write("stale", node))
    assert read_text(guest, path) == "current"


def check_device_older_than_state_file(guest):
    """A daemon that stores an assignment and is killed before it unmaps would leave the same state."""
    def restart_host(sed_script):
        guest.run_sidewinder("cluster", "kill", "host0")
        guest.run(f"sed -i '{sed_script}' /tmp/cluster/host0/host.toml")
        start_host(guest, "host0")

    path = create_device(guest, "outdated")
    node, _ = hold_open(guest, path)
    restart_host("s,run/sockets,run/other,")  # This daemon does not know the device.
    guest.run(format_write("current", guest.attach_device("outdated", "host1", "--takeover")))
    guest.attach_device("outdated", "host0", "--takeover")
    restart_host("s,run/other,run/sockets,")
    assert not run_check(guest, format_write("stale", node))
    wait_until(lambda: run_check(guest, f"test -b {path}"), "the path returns")
    assert read_text(guest, path) == "current"
    guest.run_sidewinder("volume", "detach", "outdated")
    guest.run("dmesg -c")  # The later checks expect no I/O error in the log.


def check_detach_and_index_reuse(guest):
    path = create_device(guest, "first")
    guest.run(format_write("first", path))
    node, process_id = hold_open(guest, path)
    guest.run_sidewinder("volume", "detach", "first")
    assert guest.attach_device("first") == path
    assert not run_check(guest, format_write("stale", node))
    assert read_text(guest, path) == "first"

    guest.run(f"kill {process_id}")
    guest.run_sidewinder("volume", "detach", "first")
    other_path = create_device(guest, "second")
    assert guest.run(f"readlink {other_path}").strip() == node
    assert not run_check(guest, f"test -L {path}")
    assert read_text(guest, other_path) == ""
    assert guest.run_json("volume", "attach", "first", "--host", "host0")["device_path"] is None


def check_missed_takeover(guest):
    """A write waits in the kernel while the volume leaves its host and is written elsewhere."""
    path = create_device(guest, "fenced")
    node, process_id = hold_open(guest, path)
    guest.run_sidewinder("cluster", "kill", "host0")
    guest.run(f"({format_write('stale', node)}; echo $? >/tmp/status) >/dev/null 2>&1 &")
    other_path = guest.attach_device("fenced", "host1", "--takeover")
    guest.run(format_write("current", other_path))
    assert not run_check(guest, "test -e /tmp/status")
    start_host(guest, "host0")
    wait_until(lambda: run_check(guest, "test -s /tmp/status"), "the write ends")
    assert guest.run("cat /tmp/status") == "1\n"
    assert not run_check(guest, f"test -L {path}")
    assert guest.attach_device("fenced", "host0", "--takeover") == path
    assert not run_check(guest, format_write("stale", node))
    assert read_text(guest, path) == "current"
    guest.run(f"kill {process_id}")


def check_lost_run_directory(guest):
    """As after a reboot, the same path leads to a new device."""
    path = create_device(guest, "rebooted")
    guest.run(format_write("saved", path))
    node, _ = hold_open(guest, path)
    guest.run_sidewinder("cluster", "kill", "host0")
    guest.run("rm -r /tmp/cluster/host0/run/*")
    start_host(guest, "host0")
    wait_until(lambda: run_check(guest, f"test -b {path}"), "the path returns")
    assert not run_check(guest, format_write("stale", node))
    assert read_text(guest, path) == "saved"


@pytest.mark.isolated
def test_kernel_block_device():
    with HostGuest() as guest:
        try:
            guest.start_cluster()
            for check in (check_refusals, check_device_older_than_state_file, check_file_system, check_faults,
                          check_live_migration, check_superseded_destination, check_detach_guard,
                          check_detach_and_index_reuse, check_missed_takeover,
                          check_lost_run_directory, check_missed_detach_of_standby):
                start_time = time.monotonic()
                check(guest)
                print(f"{check.__name__} took {time.monotonic() - start_time:.1f} s")
        except Exception:
            print(guest.run("dmesg | tail -n 40; tail -n 40 /tmp/cluster/host*/*log; true", timeout=20))
            raise


def get_device_size(guest, path):
    return 512 * int(guest.run(f"cat /sys/block/$(basename $(readlink {path}))/size"))


def interrupt_resize(guest, process_id, path, command):
    """Pauses the daemon while the driver holds the netlink mutex and waits for it. Then runs `command`."""
    tasks = f"/proc/{process_id}/task/*"
    is_in_driver = (f"grep -qs nbd_genl {tasks}/stack "
                    f"$(cat {tasks}/children 2>/dev/null | sed -E 's,[0-9]+,/proc/&/stack,g')")
    size_path = f"/sys/block/$(basename $(readlink {path}))/size"
    for _ in range(10):  # The pause can miss that moment.
        size = get_device_size(guest, path) + MIB
        guest.run(f"rm -f /tmp/result; (until {is_in_driver} || grep -qx {size // 512} {size_path}; do :; "
                  f"done; kill -STOP {process_id}; sleep 0.3; {is_in_driver} && {command}; result=$?; "
                  f"kill -CONT {process_id}; echo $result >/tmp/result) >/dev/null 2>&1 &")
        with suppress(RuntimeError):  # The host may not answer.
            guest.run_sidewinder("volume", "resize", "resized", "--size", size)
        wait_until(lambda: run_check(guest, "test -s /tmp/result"), "the pause ends")
        if guest.run("cat /tmp/result") == "0\n":
            return size
        wait_until(lambda: get_device_size(guest, path) == size, "the device grows")
    pytest.fail("no pause fell into the driver's wait")


@known_bug("the driver accepts no reconnect while a resize waits for requests",
           "the kill has failed requests of the resized device", is_race=True)
@pytest.mark.isolated
def test_daemon_that_is_killed_during_a_resize_exits():
    with HostGuest("linux-image-6.12-cloud-amd64") as guest:
        guest.run("insmod /nbd.ko")
        guest.start_cluster()
        path, other_path = create_device(guest, "resized"), create_device(guest, "other")
        guest.run_sidewinder("volume", "limit", "resized", "--iops", 25)  # Each request then waits for 0.6 s.
        guest.run(f"fio --name=load --thread --filename={path} --direct=1 --ioengine=libaio --rw=randwrite "
                  "--iodepth=16 --offset=1M --time_based --runtime=600 >/dev/null 2>&1 &")
        wait_for_writes(guest, path)
        process_id = int(guest.run("ps -o pid,args | awk '/[h]ost0.host.toml/ { print $1 }'"))
        size = interrupt_resize(guest, process_id, path, "sleep 2")
        wait_until(lambda: get_device_size(guest, path) == size, "the busy device grows")
        assert guest.list_io_errors() == []
        wait_for_writes(guest, path)

        size = interrupt_resize(guest, process_id, path, f"kill -KILL {process_id}")
        kill_time = time.monotonic()
        guest.run(f"({format_write('other', other_path)}; echo $? >/tmp/status) >/dev/null 2>&1 &")
        has_files = f"ls /proc/{process_id}/task/*/fd | grep -q '^[0-9]'"
        wait_for_promise(lambda: not run_check(guest, has_files), "the daemon closes its files", timeout=10)
        start_host(guest, "host0")
        wait_until(lambda: run_check(guest, "test -s /tmp/status"), "the other device's write ends")
        print(f"the other device waited {time.monotonic() - kill_time:.1f} s")
        assert (guest.run("cat /tmp/status"), read_text(guest, other_path)) == ("0\n", "other")
        wait_until(lambda: run_check(guest, format_write("resized", path)), "the resized device works again")
        assert (get_device_size(guest, path), read_text(guest, path)) == (size, "resized")

        # With the timeouts of the resize, this write would fail after 2 s.
        guest.run_sidewinder("cluster", "kill", "host0")
        guest.run(f"rm /tmp/status; ({format_write('late', path)}; echo $? >/tmp/status) >/dev/null 2>&1 &")
        time.sleep(3)
        start_host(guest, "host0")
        wait_until(lambda: run_check(guest, "test -s /tmp/status"), "the write ends")
        assert (guest.run("cat /tmp/status"), read_text(guest, path)) == ("0\n", "late")
        check_promise(not guest.list_io_errors(), "the kill has failed requests of the resized device")


@pytest.mark.isolated
def test_resize_fails_no_request_behind_a_limit():
    with HostGuest("linux-image-6.12-cloud-amd64") as guest:
        guest.run("insmod /nbd.ko")
        guest.start_cluster()
        path = create_device(guest, "limited")
        guest.run_sidewinder("volume", "limit", "limited", "--iops", 2)  # Each request then waits for 16 s.
        guest.run(f"fio --name=load --thread --filename={path} --direct=1 --ioengine=psync --rw=randwrite "
                  "--numjobs=32 --size=32M --time_based --runtime=600 >/dev/null 2>&1 &")
        wait_until(lambda: count_writes(guest, path) >= 4, "the device completes writes")
        guest.run_sidewinder("volume", "resize", "limited", "--size", "128M")
        wait_until(lambda: get_device_size(guest, path) == 128 * MIB or guest.list_io_errors(),
                   "the device grows")
        assert guest.list_io_errors() == []


def test_released_host_is_refused_before_a_takeover(start_cluster):
    cluster = start_cluster(executable=get_released_executable("bb4060c"), servers=2, hosts=2)
    cluster.create_volume("vol0", "64M")
    cluster.attach_volume("vol0", "host0")
    cluster.run("cluster", "stop", "controller0")
    cluster.executable = SIDEWINDER_EXECUTABLE
    cluster.run("cluster", "start", "controller0")
    cluster.wait_until_healthy()
    result = cluster.run("volume", "attach", "vol0", "--host", "host1", "--frontend", "kernel-nbd",
                         "--takeover", check=False)
    assert result.returncode == 1 and "its daemon is older than 3.0" in result.stderr
    assert cluster.get_volume("vol0")["host"] == "host0"
