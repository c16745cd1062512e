"""A timed and verified writer inside a Linux guest."""

from .guest import Guest
from .polling import wait_until

# Writes block N with its own number, bypassing the page cache, and logs the guest's clock after each write.
WRITER_SCRIPT = (
    "i=0; while [ ! -e /tmp/stop ]; do printf '%4095d\\n' $i >/tmp/block; cat /tmp/block >>/tmp/expected; "
    "dd if=/tmp/block of=/dev/vda bs=4k seek=$i oflag=direct conv=notrunc status=none; "
    "read now _ </proc/uptime; echo $now >>/tmp/times; i=$((i + 1)); done; touch /tmp/stopped")


class GuestWriter:
    """Writes /dev/vda sequentially in the background. After a migration, set `guest` to the destination."""

    def __init__(self, guest: Guest) -> None:
        self.guest = guest
        guest.run(f"touch /tmp/times; ({WRITER_SCRIPT}) >/tmp/errors 2>&1 &")

    def count_writes(self) -> int:
        return int(self.guest.run("wc -l </tmp/times"))

    def wait_for_writes(self, write_count: int) -> None:
        target_count = self.count_writes() + write_count
        wait_until(lambda: self.count_writes() >= target_count, f"the guest completes {write_count} writes")

    def stop_and_verify(self) -> float:
        """Raises AssertionError on an I/O error or wrong data. Returns the longest write in milliseconds."""
        self.guest.run("touch /tmp/stop; until [ -e /tmp/stopped ]; do sleep 0.1; done")
        assert self.guest.run("cat /tmp/errors") == ""
        assert self.guest.list_io_errors() == []
        actual = self.guest.run(
            f"dd if=/dev/vda bs={4096 * self.count_writes()} count=1 iflag=direct status=none | md5sum")
        assert actual == self.guest.run("md5sum </tmp/expected")
        times = [float(line) for line in self.guest.run("cat /tmp/times").split()]
        return 1000 * max(end - start for start, end in zip(times, times[1:]))
