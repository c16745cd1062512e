"""Scenarios with damaged and dying disks."""

import contextlib
import functools

from .client import CORRUPT_VALUE, SECTOR_SIZE, STAMP, ZERO_VALUE, decode_sector
from .faults import CRASHES, LocalFaultDriver
from .observer import record_scrubs

BLOCK_SIZE = 4096
# A store keeps written blocks in memory until its next checkpoint, so an earlier scrub can miss damage.
CHECKPOINT_SECONDS = 6


class DamageFaultDriver(LocalFaultDriver):
    def _is_guest_sector(self, data):
        write_id, sector, _ = STAMP.unpack_from(data)
        return write_id != ZERO_VALUE and any(decode_sector(name, sector, data) != CORRUPT_VALUE
                                              for name in self._volumes)

    def _sample_data_offsets(self, server, count):
        """Yields each disk's index, and up to `count` offsets of guest data in its journal and extents."""
        for index, path in enumerate(sorted(self._data_directories[server].glob("disk*"))):
            with open(path, "rb") as disk:
                blocks = enumerate(iter(functools.partial(disk.read, BLOCK_SIZE), b""))
                offsets = [number * BLOCK_SIZE for number, block in blocks
                           if self._is_guest_sector(block[:SECTOR_SIZE])]
            if offsets:
                yield index, self._random.sample(offsets, min(count, len(offsets)))

    @contextlib.contextmanager
    def _damage_server(self, kind):
        """Yields the server to damage. Then restarts it or moves replicas, and has a scrub repair it."""
        self._cli.wait_until_healthy()
        server = self._random.choice(self._get_volume(self._volumes[0])["replicas"])["server"]
        with self._record_fault(kind, server):
            yield server
            action = self._random.choice(["none", "move", "restart"])
            print(f"  {server}: action={action}", flush=True)
            if action == "move":
                self._move_volumes()
            elif action == "restart":
                self._restart_nodes(server)
            self._sleep_randomly()
            self._clear_disk_faults(server)
            self._sleep_randomly(CHECKPOINT_SECONDS, CHECKPOINT_SECONDS)
            self._cli.wait_until_healthy()
            for name in self._volumes:
                self._cli.retry_command("volume", "scrub", name)
        record_scrubs(self._cli, self._record_directory)

    def run_flipped_bits_scenario(self):
        with self._damage_server("flip") as server:
            for disk, offsets in self._sample_data_offsets(server, 500):
                options = [f"--offset={offset + self._random.randrange(BLOCK_SIZE)}" for offset in offsets]
                self._cli.run_command("fault", "flip", server, "--disk", disk, *options)

    def run_bad_ranges_scenario(self):
        with self._damage_server("bad_range") as server:
            for disk, offsets in self._sample_data_offsets(server, 8):
                for offset in offsets:
                    operations = self._random.choice(["reads", "writes", "all"])
                    self._cli.retry_command("fault", "bad-range", server, "--disk", disk, "--offset", offset,
                                            "--length", "16K", "--ops", operations)

    def _damage_writes(self, kind):
        with self._damage_server(kind) as server:
            self._cli.retry_command("fault", kind, server, "--probability", 0.02)
            self._sleep_randomly()

    def run_lost_writes_scenario(self):
        self._damage_writes("lose-writes")

    def run_misdirected_writes_scenario(self):
        self._damage_writes("misdirect-writes")

    def run_dying_disk_scenario(self):
        for kind in ("read_only", "remove"):
            with self._inject_disk_fault(kind, self._random.choice(self._servers)):
                self._sleep_randomly()
            self._sleep_randomly(0, 4)

    def run_dying_survivor_scenario(self):
        """The last in-sync replicas' disks fail while the stale replicas return, and then recover."""
        kind = self._random.choice(["read_only", "remove", "fail_writes"])
        with contextlib.ExitStack() as disk_fault:
            with self._interrupt_nodes(self._servers[0]):
                self._sleep_randomly(2, 3)
                disk_fault.enter_context(self._inject_disk_fault(kind, self._servers[1]))
            self._sleep_randomly()
        self._cli.wait_until_healthy()

    def run_read_only_last_copy_scenario(self):
        """The last in-sync replicas' disks stay read-only until other replicas have taken over."""
        self._cli.wait_until_healthy()
        *stale, survivor = (replica["server"] for replica in self._get_volume(self._volumes[0])["replicas"])
        with contextlib.ExitStack() as disk_fault:
            with self._interrupt_nodes(*stale, kinds=CRASHES):
                self._sleep_randomly(2, 3)
                disk_fault.enter_context(self._inject_disk_fault("read_only", survivor))
                self._sleep_randomly(1, 2)
                self._restart_nodes(self._hosts[0], kinds=["kill"])
                if self._random.random() < 0.5:
                    disk_fault.enter_context(self._record_fault("empty_disk", stale[0]))
                    for path in self._data_directories[stale[0]].iterdir():
                        path.unlink()
            self._cli.wait_until_ejected(survivor)
            self._sleep_randomly()
        self._cli.wait_until_healthy()
