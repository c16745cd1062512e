"""Creates, clones, exports, reverts and deletes snapshots during the faults. Records steps and contents."""

import asyncio
import contextlib
import errno
import itertools
import json
import random
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import parse_qs, unquote, urlparse

from .client import HOT_SECTOR_COUNT, SCAN_SECTOR_COUNT, SECTOR_SIZE, decode_runs, encode_sectors
from .command_line import CLONE_SEPARATOR, CommandError
from .nbd_connection import NbdConnection
from .record import RecordWriter, read_entries

MAX_SNAPSHOT_COUNT = 8  # Per operator, like the next one.
MAX_CLONE_COUNT = 3
RETRY_TIMEOUT = 150
NBD_TIMEOUT = 30
GROUP_INTERVAL = 3
GROUP_CLEANUP_TIMEOUT = 60


async def send_requests(socket_path, volume, make_requests):
    """Sends `make_requests(size_bytes)` in order on a new connection. Returns the data that they read."""
    connection = NbdConnection()
    await connection.connect(socket_path, volume)
    try:
        parts = []
        for request in make_requests(connection.size):
            error, data = await asyncio.wait_for(connection.send_request(*request), NBD_TIMEOUT)
            if error:
                raise OSError(error, f"{volume}: request {request[:3]} failed")
            parts.append(data)
        return b"".join(parts)
    finally:
        connection.close_connection()


def list_scan_requests(size_bytes):
    length = SCAN_SECTOR_COUNT * SECTOR_SIZE
    return [("read", offset, length) for offset in range(0, size_bytes, length)]


def list_equal_ranges(uri, base):
    """Returns (first sector, count) of each range that the export `uri` reports as equal to `base`."""
    try:
        output = subprocess.run(["nbdinfo", f"--map=qemu:dirty-bitmap:{base}", "--json", uri], check=True,
                                capture_output=True, timeout=NBD_TIMEOUT).stdout
    except subprocess.SubprocessError as error:
        raise CommandError(f"{error} {error.stderr}") from None
    return [(extent["offset"] // SECTOR_SIZE, extent["length"] // SECTOR_SIZE)
            for extent in json.loads(output) if extent["type"] == 0]


class SnapshotOperator:
    """Owns the snapshots and the clones that descend from the volume `root`, which the clients write.

    Only the operator writes its clones, one request at a time, so their contents are known exactly.
    A creation that fails is abandoned. Every other step is repeated until it succeeds.
    """

    def __init__(self, command_line, record_directory, root, seed):
        self._cli, self._root = command_line, root
        self._record = RecordWriter(record_directory / f"snapshots.{root}.jsonl")
        self._random = random.Random(f"{seed}/snapshots/{root}")
        self._hosts = [host["name"] for host in command_line.query_json("host", "list")]
        self._numbers = itertools.count(1)
        self._snapshots, self._clones = [], []  # A snapshot's name is VOLUME@NAME.
        self._exports = []  # Snapshot and host of each export that may exist.
        # By snapshot name: None while its group's command runs, and then the record entry to adopt.
        self._group_entries = {}

    def reserve_group(self, group):
        self._group_entries[f"{self._root}@{group}"] = None

    def finish_group(self, group, entry):
        """Thread-safe, like reserve_group. An `entry` of another type than "copy" abandons the snapshot."""
        self._group_entries[f"{self._root}@{group}"] = dict(entry, source=self._root)

    def _adopt_group_snapshots(self):
        for name, entry in list(self._group_entries.items()):
            if entry:
                self._record.append(name=name, **entry)
                if entry["type"] == "copy":
                    self._snapshots.append(name)
                del self._group_entries[name]
        while len(self._snapshots) > MAX_SNAPSHOT_COUNT:
            self._delete_snapshot()

    def run_steps(self, stopped):
        steps = {self._create_snapshot: 8, self._create_clone: 3, self._write_clone: 5, self._revert_clone: 1,
                 self._read_snapshot: 2, self._read_clone: 1, self._delete_snapshot: 3, self._delete_clone: 1,
                 self._reconfigure_clone: 2, self._delete_abandoned: 1}
        while not stopped.wait(self._random.uniform(0, 0.5)):
            self._adopt_group_snapshots()
            self._random.choices(list(steps), steps.values())[0]()

    def read_and_delete_all(self):
        self._adopt_group_snapshots()
        while self._snapshots or self._clones:
            self._random.choice([self._delete_snapshot, self._delete_clone])()
        self._retry(self._delete_abandoned_once)
        self._record.append(type="final_deletion")

    def _retry(self, function):
        deadline = time.monotonic() + RETRY_TIMEOUT
        while True:
            try:
                return function()
            except (CommandError, OSError, EOFError) as error:
                self._record.append(type="retry", time=time.time(), error=repr(error))
                if getattr(error, "errno", None) == errno.ENOSPC:
                    self._delete_snapshot()
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.5)

    def _try_command(self, *arguments):
        try:
            self._cli.run_command(*arguments)
        except CommandError as error:
            self._record.append(type="refusal", time=time.time(), error=str(error))
            return False
        return True

    def _run_deletion(self, noun, name, *options):
        try:
            self._end_exports()
            if noun == "volume":
                self._cli.run_command("volume", "detach", name, "--force")
            self._cli.run_command(noun, "delete", name, "--yes", *options)
        except CommandError as error:
            if "does not exist" not in str(error):
                raise

    def _access_clone(self, name, make_requests):
        if not self._cli.query_json("volume", "show", name)["nbd_uri"]:
            self._cli.run_command("volume", "attach", name, "--host", self._random.choice(self._hosts))
        attachment = self._cli.query_json("volume", "show", name)["attachment"] or {"nbd_socket_path": ""}
        return asyncio.run(asyncio.wait_for(send_requests(attachment["nbd_socket_path"], name, make_requests),
                                            4 * NBD_TIMEOUT))

    def _record_image(self, name, clone):
        """Records the contents of `clone` as those of the snapshot or clone `name`."""
        data = self._access_clone(clone, list_scan_requests)
        self._record.append(type="image", name=name, end=time.time(), runs=decode_runs(self._root, 0, data))

    def _make_clone_name(self):
        return f"{self._root}{CLONE_SEPARATOR}{next(self._numbers)}"

    def _create_snapshot(self):
        if len(self._snapshots) >= MAX_SNAPSHOT_COUNT:
            self._delete_snapshot()
        volume = self._random.choice([self._root, self._root, *self._clones])
        name, start = f"s{next(self._numbers)}", time.time()
        if self._try_command("snapshot", "create", name, volume):
            self._snapshots.append(f"{volume}@{name}")
            self._record.append(type="copy", name=f"{volume}@{name}", source=volume, start=start,
                                end=time.time())

    def _create_clone(self):
        if len(self._clones) >= MAX_CLONE_COUNT:
            self._delete_clone()
        source = self._random.choice([self._root, *self._clones, *self._snapshots])
        name, start = self._make_clone_name(), time.time()
        option = "--from-snapshot" if "@" in source else "--from-volume"
        if self._try_command("volume", "create", name, option, source):
            self._clones.append(name)
            self._record.append(type="copy", name=name, source=source, start=start, end=time.time())

    def _write_clone(self):
        if not self._clones:
            return
        name, requests = self._random.choice(self._clones), []

        def make_requests(size_bytes):
            while len(requests) < 8:
                operation, = self._random.choices(["write", "zero", "trim"], [6, 1, 1])
                count = self._random.choice([1, 3, 8, 21, 256, 2048, 4096 if operation != "write" else 64])
                is_hot = count < HOT_SECTOR_COUNT and self._random.random() < 0.4
                limit = HOT_SECTOR_COUNT if is_hot else size_bytes // SECTOR_SIZE
                sector = self._random.randrange(0, limit - count + 1, self._random.choice([1, 8, 2048]))
                value = next(self._numbers) if operation == "write" else 0
                payload = encode_sectors(self._root, sector, count, value) if value else b""
                requests.append((operation, sector * SECTOR_SIZE, count * SECTOR_SIZE, payload))
                self._record.append(type="write", name=name, sector=sector, count=count, value=value)
            return requests

        self._retry(lambda: self._access_clone(name, make_requests))

    def _revert_clone(self):
        if not (snapshots := [name for name in self._snapshots if not name.startswith(f"{self._root}@")]):
            return
        snapshot, start = self._random.choice(snapshots), time.time()
        name = snapshot.partition("@")[0]

        def revert_clone():
            self._cli.run_command("volume", "detach", name)
            self._cli.run_command("snapshot", "revert", snapshot, "--yes", "--wait")

        self._retry(revert_clone)
        self._record.append(type="copy", name=name, source=snapshot, start=start, end=time.time())

    def _reconfigure_clone(self):
        with contextlib.suppress(CommandError, IndexError):
            volume = self._cli.query_json("volume", "show", name := self._random.choice(self._clones))
            self._try_command("volume", *self._random.choice([
                ("move", name, "--from", self._random.choice(volume["replicas"])["server"]),
                ("resize", name, "--size", volume["size_bytes"] + SCAN_SECTOR_COUNT * SECTOR_SIZE),
                ("replicas", name, self._random.choice([2, 3])), ("detach", name)]))

    def _record_scrub(self, name):
        """Compares the replicas, since a read sees only one of them."""
        try:
            output = self._cli.run_command("volume", "scrub", name, "--json")
        except CommandError as error:
            output = error.stdout  # A mismatch fails the command.
        if "mismatch_bytes" in output:
            result = json.loads(output)
            mismatch_bytes = result["mismatch_bytes"] + (result["snapshots"] or {}).get("mismatch_bytes", 0)
            self._record.append(type="scrub", name=name, end=time.time(), mismatch_bytes=mismatch_bytes)

    def _end_exports(self):
        while self._exports:
            snapshot, host = self._exports[-1]
            self._cli.run_command("snapshot", "unexport", snapshot, "--host", host)
            self._exports.pop()

    def _record_export(self, snapshot):
        """Records the contents, and the changes since another snapshot of the volume, if it has one."""
        self._end_exports()
        volume, host = snapshot.partition("@")[0], self._random.choice(self._hosts)
        bases = [name.partition("@")[2] for name in self._snapshots
                 if name.startswith(f"{volume}@") and name != snapshot]
        base = self._random.choice(bases) if bases else None
        self._exports.append((snapshot, host))
        export = self._cli.query_json("snapshot", "export", snapshot, "--host", host,
                                      *(["--since", base] if base else []))
        uri = urlparse(export["nbd_uri"])
        data = asyncio.run(asyncio.wait_for(send_requests(
            parse_qs(uri.query)["socket"][0], unquote(uri.path[1:]), list_scan_requests), 4 * NBD_TIMEOUT))
        self._record.append(type="image", name=snapshot, end=time.time(),
                            runs=decode_runs(self._root, 0, data))
        if base:
            self._record.append(type="changes", name=snapshot, base=f"{volume}@{base}",
                                equal_ranges=list_equal_ranges(export["nbd_uri"], base))
        self._end_exports()

    def _record_snapshot_image(self, snapshot):
        """Reads it through an export or a clone. Has no effect if a full disk refuses that."""
        name = self._make_clone_name()
        try:
            if self._random.random() < 0.5:
                return self._record_export(snapshot)
            self._cli.run_command("volume", "create", name, "--from-snapshot", snapshot)
        except CommandError as error:
            if "% full" not in str(error):
                raise
            return self._record.append(type="refusal", time=time.time(), error=str(error))
        self._retry(lambda: self._record_image(snapshot, name))
        self._record_scrub(name)
        self._retry(lambda: self._run_deletion("volume", name))

    def _read_snapshot(self):
        if self._snapshots:
            self._retry(lambda: self._record_snapshot_image(self._random.choice(self._snapshots)))

    def _read_clone(self):
        if self._clones:
            name = self._random.choice(self._clones)
            self._retry(lambda: self._record_image(name, name))
            self._record_scrub(name)

    def _delete_snapshot(self):
        if not self._snapshots:
            return
        snapshot = self._random.choice(self._snapshots)
        self._retry(lambda: self._record_snapshot_image(snapshot))
        self._retry(lambda: self._run_deletion("snapshot", snapshot))
        self._snapshots.remove(snapshot)

    def _delete_clone(self):
        if not self._clones:
            return
        name = self._clones.pop(self._random.randrange(len(self._clones)))
        self._retry(lambda: self._record_image(name, name))
        self._record_scrub(name)
        self._snapshots = [snapshot for snapshot in self._snapshots if not snapshot.startswith(f"{name}@")]
        self._retry(lambda: self._run_deletion("volume", name, "--delete-snapshots"))

    def _delete_abandoned_once(self):
        """Deletes what a failed command has created, or a restore of etcd has brought back."""
        for volume in self._cli.query_json("volume", "list"):
            if volume["name"].startswith(self._root + CLONE_SEPARATOR) and volume["name"] not in self._clones:
                self._run_deletion("volume", volume["name"], "--delete-snapshots")
        for snapshot in self._cli.query_json("snapshot", "list"):
            name = f"{snapshot['volume']}@{snapshot['name']}"
            if (snapshot["volume"] in (self._root, *self._clones) and name not in self._snapshots
                    and name not in self._group_entries):
                self._run_deletion("snapshot", name)

    def _delete_abandoned(self):
        with contextlib.suppress(CommandError):
            self._delete_abandoned_once()


def list_partial_group(command_line, group, volumes):
    """Returns the volumes with a snapshot of the failed `group`, if some but not all keep one."""
    deadline = time.monotonic() + GROUP_CLEANUP_TIMEOUT
    while True:
        holders = [snapshot["volume"] for snapshot in json.loads(
            command_line.retry_command("snapshot", "list", "--json")) if snapshot["name"] == group]
        if len(holders) in (0, len(volumes)):
            return []
        if time.monotonic() > deadline:
            return holders
        time.sleep(0.3)


def create_groups(command_line, operators, stopped):
    """Takes snapshots of each host's volumes in turn, and passes them to `operators`, by volume name."""
    hosts = itertools.cycle(host["name"] for host in command_line.query_json("host", "list"))
    for group in (f"g{number}" for number in itertools.count()):
        if stopped.wait(GROUP_INTERVAL):
            return
        host = next(hosts)
        volumes = [volume["name"] for volume in command_line.list_volumes()
                   if volume["host"] == host and volume["name"] in operators]
        if len(volumes) < 2:
            continue
        for name in volumes:
            operators[name].reserve_group(group)
        start = time.time()
        try:
            command_line.run_command("snapshot", "create", group, *volumes)
            entry = dict(type="copy", group=group, start=start, end=time.time())
        except CommandError as error:
            holders = list_partial_group(command_line, group, volumes)
            entry = dict(type="partial_group" if holders else "refusal", volumes=holders, error=str(error))
        for name in volumes:
            operators[name].finish_group(group, entry)


def list_disks_with_layers(command_line, servers):
    return [(server, disk["report"]["snapshots"]) for server in servers
            for disk in command_line.query_json("server", "show", server)["disks"]
            if disk["report"] and disk["report"].get("snapshots")]


def delete_orphans(command_line, servers):
    for server in servers:
        if command_line.query_json("server", "show", server)["orphaned_replicas"]:
            print(command_line.run_command("server", "delete-orphans", server, "--allow-data-loss"))


def wait_until_layers_are_freed(command_line, record_directory, timeout=120):
    """Omits the servers that were declared lost, since they keep their replicas for a salvage.

    Only an old copy of etcd or of a disk may leave orphans of deleted clones, which need a command.
    """
    faults = read_entries(record_directory, "faults*.jsonl")
    servers = {server["name"] for server in command_line.query_json("server", "list")}.difference(*(
        fault.targets for fault in faults if fault.kind == "declared_loss"))
    allows_orphans = any(fault.kind in ("etcd_restore", "unverified", "old_disk") for fault in faults)
    deadline = time.monotonic() + timeout
    while disks := list_disks_with_layers(command_line, servers):
        if time.monotonic() > deadline:
            raise TimeoutError(f"disks still have layers {timeout} s after the last deletion: {disks}")
        if allows_orphans:
            delete_orphans(command_line, servers)
        time.sleep(0.3)


@contextlib.contextmanager
def operate_snapshots(command_line, record_directory, roots, seed):
    """Runs an operator for each of `roots`. Afterwards they delete everything, and the space must return."""
    stopped = threading.Event()
    operators = [SnapshotOperator(command_line, record_directory, root, seed) for root in roots]
    with ThreadPoolExecutor(len(operators) + 1) as executor:
        futures = [executor.submit(operator.run_steps, stopped) for operator in operators]
        if operators:
            futures.append(executor.submit(create_groups, command_line, dict(zip(roots, operators)), stopped))
        try:
            yield
        finally:
            stopped.set()
        for future in futures:
            future.result()
        command_line.wait_until_healthy()
        list(executor.map(SnapshotOperator.read_and_delete_all, operators))
    if operators:
        wait_until_layers_are_freed(command_line, record_directory)
