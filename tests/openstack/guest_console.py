"""The shell of a Nova instance, and a verified writer inside it."""

import hashlib
import socket
from xml.etree import ElementTree

from harness import Guest, wait_until
from harness.guest_image import READY_MARKER
from processes import TIMEOUT_SECONDS

FIRST_BLOCK = 16384  # Behind the boot image.


class InstanceConsole(Guest):
    """Guest.run() for an instance. Connect again after a migration or a reboot."""

    def __init__(self, cloud, server_id):
        self.host = cloud.hosts[cloud.api.wait_for_server(server_id, "ACTIVE")["OS-EXT-SRV-ATTR:host"]]
        self.domain = ElementTree.fromstring(self.host.run("virsh", "dumpxml", server_id))
        source = self.domain.find("devices/serial/source")
        self._console = socket.create_connection((source.get("host"), int(source.get("service"))))

    def close(self):
        self._console.close()

    def run(self, command, timeout=TIMEOUT_SECONDS):
        return super().run(command, timeout)

    def find_disk(self, volume_id):
        """Waits for the disk whose serial OpenStack derives from `volume_id`, and returns its name."""
        command = f"grep -l {volume_id[:20]} /sys/block/vd*/serial 2>/dev/null || true"
        return wait_until(lambda: self.run(command), "the guest has the disk", TIMEOUT_SECONDS).split("/")[3]

    def get_disk_size(self, disk):
        return 512 * int(self.run(f"cat /sys/block/{disk}/size"))


def wait_for_boot(cloud, server_id):
    """Returns the console once its log on the instance's current host shows a boot."""
    host = cloud.hosts[cloud.api.wait_for_server(server_id, "ACTIVE")["OS-EXT-SRV-ATTR:host"]]
    log_path = f"/var/lib/nova/instances/{server_id}/console.log"
    wait_until(lambda: READY_MARKER in host.run("cat", log_path), "the guest has booted",
               TIMEOUT_SECONDS, interval=1)
    return InstanceConsole(cloud, server_id)


def format_block_command(pattern):
    """Returns a command that prints the 4 KiB of block number $i."""
    return f"printf '{pattern}%4094d\\n' $i"


class DiskWriter:
    """Writes numbered blocks that start with the character `pattern`, and reads each back at once."""

    def __init__(self, console, disk, pattern):
        self.disk = disk
        self._pattern = pattern
        self._path = path = f"/tmp/{disk}-{pattern}"
        dd = "dd bs=4k count=1 status=none"
        console.run(
            f"touch {path}.times; (i=0; while [ ! -e {path}.stop ]; do "
            f"{format_block_command(pattern)} >{path}; "
            f"{dd} if={path} of=/dev/{disk} seek=$(({FIRST_BLOCK} + i)) oflag=direct conv=notrunc; "
            f"{dd} if=/dev/{disk} skip=$(({FIRST_BLOCK} + i)) iflag=direct | cmp - {path}; "
            f"read now _ </proc/uptime; echo $now >>{path}.times; i=$((i + 1)); done; touch {path}.stopped) "
            f">{path}.errors 2>&1 &")

    def count_writes(self, console):
        """Returns how many blocks are acknowledged, and requires that none has failed."""
        write_count = int(console.run(f"wc -l <{self._path}.times"))
        assert console.run(f"cat {self._path}.errors") == ""
        assert console.list_io_errors() == []
        return write_count

    def wait_for_writes(self, console, added_count):
        target_count = self.count_writes(console) + added_count
        wait_until(lambda: self.count_writes(console) >= target_count,
                   f"{self.disk} has {target_count} blocks", TIMEOUT_SECONDS, interval=0.5)

    def stop(self, console):
        console.run(f"touch {self._path}.stop; until [ -e {self._path}.stopped ]; do sleep 0.1; done")

    def get_longest_cycle_seconds(self, console):
        times = [float(line) for line in console.run(f"cat {self._path}.times").split()]
        return max(end - start for start, end in zip(times, times[1:]))

    def verify_blocks(self, console, disk, block_count):
        """`disk` is the volume's current name in the guest of `console`."""
        expected = "".join(f"{self._pattern}{index:4094}\n" for index in range(block_count))
        actual = console.run(f"dd if=/dev/{disk} bs=4k skip={FIRST_BLOCK} count={block_count} iflag=direct "
                             "status=none | sha256sum")
        assert actual.split()[0] == hashlib.sha256(expected.encode()).hexdigest()
