"""A kernel block device that another program disconnects."""

import time

import pytest

from case_helpers import check_promise, known_bug
from harness import host_guest


@pytest.mark.parametrize("is_daemon_down", [False, pytest.param(True, marks=known_bug(
    "the next daemon reconnects a mounted device", "fsync succeeded for a lost file", is_race=True))])
def test_fsync_fails_after_another_program_disconnects_a_mounted_device(monkeypatch, is_daemon_down):
    monkeypatch.setattr(host_guest, "PROGRAMS", (*host_guest.PROGRAMS, "/usr/bin/qemu-nbd"))
    with host_guest.HostGuest("linux-image-cloud-amd64") as guest:
        guest.run("insmod /nbd.ko")
        guest.start_cluster()
        guest.run_sidewinder("volume", "create", "vol0", "--size", "64M")
        node = guest.run(f"readlink {guest.attach_device('vol0')}").strip()
        # Without background writes, the file is still dirty at the disconnect.
        guest.run(f"/usr/bin/mke2fs -q -t ext4 -E lazy_itable_init=0,lazy_journal_init=0 {node} && "
                  f"mkdir -p /mnt && mount -t ext4 -o commit=600 {node} /mnt && sync")
        guest.run("sysctl -w vm.dirty_writeback_centisecs=0 && echo content >/mnt/file")
        if is_daemon_down:
            guest.run_sidewinder("cluster", "kill", "host0")
        guest.run(f"(/usr/bin/qemu-nbd -d {node} && touch /tmp/disconnected) >/dev/null 2>&1 &")
        if is_daemon_down:  # The disconnect waits for the daemon if the device has a request.
            guest.run("for i in $(seq 50); do [ -e /tmp/disconnected ] || sleep 0.1; done")
            guest.run_sidewinder("cluster", "start", "host0")
        guest.run("until [ -e /tmp/disconnected ]; do sleep 0.1; done")
        time.sleep(2)  # Allows for a reconnect, which must not happen.
        sync_output = guest.run("/usr/bin/dd if=/dev/null of=/mnt/file conv=notrunc,fsync && echo synced; :")
        stored_text = guest.run("/usr/bin/dd if=/mnt/file iflag=direct status=none; echo")
        check_promise("synced" not in sync_output or "content" in stored_text,
                      "fsync succeeded for a lost file")
