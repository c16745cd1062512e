"""A seeded fault driver. It uses the command line, and the data directories of stopped servers."""

import asyncio
import contextlib
import itertools
import json
import random
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .checker import QUORUM_TAKEOVER_LIMIT
from .command_line import CommandError
from .nbd_connection import NbdConnection
from .observer import record_reopen, record_scrubs
from .record import RecordWriter

DISK_FAULTS = {
    "freeze": ["freeze"],
    "freeze_writes": ["freeze", "--ops", "writes"],
    "freeze_reads": ["freeze", "--ops", "reads"],
    "freeze_disk": ["freeze", "--disk", 0],
    "fail": ["fail"],
    "fail_reads": ["fail", "--ops", "reads"],
    "fail_randomly": ["fail", "--probability", 0.05],
    "hang": ["hang", "--probability", 0.01],
    "limit": ["limit", "--iops", 30],
    "very_slow": ["slow", "--median", "1500ms", "--p99", "3s", "--max", "3s"],
    "slow": ["slow", "--median", "20ms", "--p99", "300ms", "--max", "900ms"],
}
DYING_DISK_FAULTS = {
    "read_only": ["read-only"],
    "remove": ["remove"],
    "fail_writes": ["fail", "--ops", "writes"],
}
CRASHES = ("kill", "power-loss")
MEBIBYTE = 1 << 20


async def write_until_full(socket_path, volume):
    connection = NbdConnection()
    await connection.connect(socket_path, volume)
    for offset in range(0, connection.size, MEBIBYTE):
        error, _ = await connection.send_request("write", offset, MEBIBYTE, b"\xee" * MEBIBYTE)
        if error:
            return


class FaultDriver:
    """Runs the scenarios that any cluster supports. Each `run_*_scenario` method is one scenario."""

    def __init__(self, command_line, record_directory, seed):
        self._cli, self._record_directory = command_line, record_directory
        self._record = RecordWriter(record_directory / "faults.jsonl")
        self._random = random.Random(seed)
        self._servers, self._hosts, self._volumes = (
            [row["name"] for row in command_line.query_json(noun, "list")]
            for noun in ("server", "host", "volume"))

    @classmethod
    def list_scenarios(cls):
        return [name[len("run_"):-len("_scenario")] for name in dir(cls) if name.endswith("_scenario")]

    def run_scenarios(self, names, pass_count):
        """Runs each scenario `pass_count` times. Half of them start before the repairs have ended."""
        for _ in range(pass_count):
            for name in self._random.sample(names, len(names)):
                print(f"{time.time():.1f} {name}", flush=True)
                for nodes in (self._servers, self._hosts, self._volumes):
                    self._random.shuffle(nodes)  # A scenario uses the first elements.
                getattr(self, f"run_{name}_scenario")()
                self._sleep_randomly(0.2, 3)
                if self._random.random() < 0.5:
                    record_scrubs(self._cli, self._record_directory)

    def _sleep_randomly(self, minimum=3, maximum=5):
        time.sleep(self._random.uniform(minimum, maximum))

    @contextlib.contextmanager
    def _record_fault(self, kind, *targets, **fields):
        start = time.time()
        try:
            yield
        finally:
            self._record.append(kind=kind, targets=targets, start=start, end=time.time(), **fields)

    @contextlib.contextmanager
    def _inject_disk_fault(self, kind, *servers):
        command, *options = (DISK_FAULTS | DYING_DISK_FAULTS)[kind]
        with self._record_fault(kind, *servers):
            for server in servers:
                self._cli.retry_command("fault", command, server, *options)
            yield
            self._clear_disk_faults(*servers)

    def _clear_disk_faults(self, *servers):
        for server in servers:
            self._cli.retry_command("fault", "clear", server)

    def _try_command(self, *arguments, timeout=60):
        """Runs an operator's command that the product may refuse in the present state."""
        try:
            self._cli.run_command(*arguments, timeout=timeout)
        except CommandError as error:
            print(f"  refused: {error}", flush=True)

    def _get_volume(self, name):
        return json.loads(self._cli.retry_command("volume", "show", name, "--json"))

    def _attach_new_volume(self, name, size, servers, host):
        """Returns the path of its NBD socket."""
        self._cli.retry_command("volume", "create", name, "--size", size, "--servers", ",".join(servers))
        self._cli.retry_command("volume", "attach", name, "--host", host)
        return self._get_volume(name)["attachment"]["nbd_socket_path"]

    def _delete_volume(self, name):
        self._cli.retry_command("volume", "detach", name)
        self._cli.retry_command("volume", "delete", name, "--yes")

    def _move_volumes(self):
        for name in self._volumes[:3]:
            source = self._random.choice(self._get_volume(name)["replicas"])["server"]
            self._try_command("volume", "move", name, "--from", source)

    def _grow_volumes(self, names, added_bytes):
        for name in names:
            size = self._get_volume(name)["size_bytes"] + added_bytes
            self._try_command("volume", "resize", name, "--size", size)

    def _take_over_volumes(self, timeout=60):
        """Attaches half of the volumes to the second host."""
        def take_over_volume(name):
            with self._record_fault("attach", name):
                self._try_command("volume", "attach", name, "--host", self._hosts[1], "--takeover",
                                  timeout=timeout)

        with ThreadPoolExecutor() as executor:
            list(executor.map(take_over_volume, self._volumes[::2]))

    def _require_quorum_takeover(self, name, host):
        with self._record_fault("attach", name, successor=host):
            self._cli.run_command("volume", "attach", name, "--host", host, "--takeover",
                                  timeout=QUORUM_TAKEOVER_LIMIT)

    def run_freeze_scenario(self):
        with self._inject_disk_fault("freeze", self._servers[0]):
            self._sleep_randomly()

    def run_disk_faults_scenario(self):
        for kind in self._random.sample(list(DISK_FAULTS), 4):
            with self._inject_disk_fault(kind, self._random.choice(self._servers)):
                self._sleep_randomly()
            self._sleep_randomly(0, 4)

    def run_slow_scenario(self):
        with self._inject_disk_fault("slow", *self._servers[:self._random.randint(1, len(self._servers))]):
            self._sleep_randomly(6, 10)

    def run_slow_survivor_scenario(self):
        with self._inject_disk_fault("slow", *self._servers[1:]):
            self.run_freeze_scenario()

    def run_double_freeze_scenario(self):
        with self._inject_disk_fault("freeze", self._servers[1]):
            self._sleep_randomly(0, 1)
            self.run_freeze_scenario()
            self._sleep_randomly(0, 3)

    def run_move_scenario(self):
        self._move_volumes()
        self._sleep_randomly(0, 2)
        self.run_freeze_scenario()

    def run_drain_scenario(self):
        self._cli.retry_command("server", "drain", self._servers[0], "--wait", timeout=240)
        self._cli.retry_command("server", "drain", self._servers[0], "--cancel")
        self._try_command("server", "rebalance")

    def run_resize_scenario(self):
        with self._inject_disk_fault("freeze", self._servers[0]):
            self._grow_volumes(self._volumes[:2], MEBIBYTE)
            self._sleep_randomly(0, 2)

    def run_background_saturation_scenario(self):
        self._cli.wait_until_healthy()
        deadline = time.monotonic() + 8

        def scrub_repeatedly(name):
            while time.monotonic() < deadline:
                self._cli.retry_command("volume", "scrub", name)

        with ThreadPoolExecutor(len(self._volumes)) as executor:
            list(executor.map(scrub_repeatedly, self._volumes))

    def run_takeover_scenario(self):
        self._take_over_volumes()


class LocalFaultDriver(FaultDriver):
    """Adds the scenarios that need the `cluster` commands."""

    def __init__(self, command_line, record_directory, seed):
        super().__init__(command_line, record_directory, seed)
        nodes = command_line.query_json("cluster", "nodes")
        self._data_directories = {node["name"]: Path(node["data_directory"]) for node in nodes}
        self._run_directories = {node["name"]: Path(node["run_directory"]) for node in nodes}
        self._control_nodes = [node["name"] for node in nodes if node["role"] in ("controller", "etcd")]

    @contextlib.contextmanager
    def _interrupt_nodes(self, *nodes, kinds=("kill", "pause", "power-loss", "stop")):
        kind = self._random.choice(kinds)
        start = time.time()
        self._cli.run_command("cluster", kind, *nodes)
        with self._record_fault("not_running", *nodes):
            yield
        self._cli.run_command("cluster", "resume" if kind == "pause" else "start", *nodes)
        self._record.append(kind=kind, targets=nodes, start=start, end=time.time())

    def _restart_nodes(self, *nodes, kinds=CRASHES):
        with self._interrupt_nodes(*nodes, kinds=kinds):
            pass

    @contextlib.contextmanager
    def _partition_nodes(self, *sides):
        first, second = self._random.sample(sides, 2)
        options = self._random.choice([[], ["--one-way"]])
        with self._record_fault("partition", *first, peers=second, options=options):
            self._cli.run_command("cluster", "partition", ",".join(first), ",".join(second), *options)
            yield
            self._cli.run_command("cluster", "heal")

    def run_server_outage_scenario(self):
        with self._interrupt_nodes(self._servers[0]):
            self._sleep_randomly()

    @contextlib.contextmanager
    def _migrate_volumes(self):
        """Guests write on both hosts throughout the block, so the ownership alternates."""
        owners = {name: self._get_volume(name)["host"] for name in self._volumes[:3]}
        with self._record_fault("two_writers", *owners):
            for name, owner in owners.items():
                standby = next(host for host in self._hosts if host != owner)
                self._cli.retry_command("volume", "attach", name, "--host", standby, "--standby")
            self._sleep_randomly(1, 3)
            yield
            for name, owner in owners.items():
                self._cli.retry_command("volume", "detach", name, "--host", owner)
            self._sleep_randomly(2, 3)
            self._restart_nodes(*self._hosts, kinds=["kill"])  # A superseded client becomes a new VM.

    def run_live_migration_scenario(self):
        with self._migrate_volumes():
            self.run_server_outage_scenario()

    def run_degraded_reattach_scenario(self):
        with self._interrupt_nodes(self._servers[0]):
            self._sleep_randomly(1, 2)
            for name in self._volumes[:2]:
                with self._record_fault("attach", name):
                    self._cli.retry_command("volume", "detach", name, "--force")
        for name in self._volumes[:2]:
            self._cli.retry_command("volume", "attach", name, "--host", self._hosts[0])

    def run_silence_while_slow_scenario(self):
        with self._inject_disk_fault("slow", *self._servers):
            self._sleep_randomly()
            with self._interrupt_nodes(self._servers[0], kinds=["pause"]):
                self._sleep_randomly()

    def run_host_crash_while_slow_scenario(self):
        """A server stalls while the hosts still reconcile their replicas."""
        with self._inject_disk_fault("slow", *self._servers):
            self._sleep_randomly(1, 2)
            self._restart_nodes(*self._hosts, kinds=["kill"])
            self._sleep_randomly(0, 2)
            with self._random.choice([self._interrupt_nodes(self._servers[0], kinds=["pause"]),
                                      self._inject_disk_fault("freeze", self._servers[0])]):
                self._sleep_randomly()

    def run_reopen_while_slow_scenario(self):
        """The hosts crash or are taken over with ejections prepared. No fault can explain an ejection."""
        self._cli.wait_until_healthy()
        with self._inject_disk_fault("slow", *self._servers):
            for _ in range(4):
                self._sleep_randomly(2, 3)
                self._restart_nodes(*self._hosts, kinds=["kill"])
            self._sleep_randomly(2, 3)
            self._take_over_volumes()
            self._sleep_randomly()

    def run_host_outage_scenario(self):
        with self._interrupt_nodes(self._hosts[0]):
            self._sleep_randomly(0, 3)

    def run_total_power_loss_scenario(self):
        hosts = self._hosts[:self._random.randint(0, len(self._hosts))]
        self._restart_nodes(*self._servers, *hosts, kinds=["power-loss"])

    def run_control_outage_scenario(self):
        with self._interrupt_nodes(*self._control_nodes), self._interrupt_nodes(self._servers[0]):
            self._sleep_randomly(0, 3)
            self._restart_nodes(self._hosts[0], kinds=["kill"])
            self._sleep_randomly()

    def run_partition_scenario(self):
        others = self._random.choice([self._hosts[:1], self._hosts + self._control_nodes])
        with self._partition_nodes(self._servers[:1], others):
            self._sleep_randomly()

    def run_isolated_takeover_scenario(self):
        unreachable = self._control_nodes + self._servers[:self._random.randint(0, len(self._servers))]
        with self._partition_nodes(self._hosts[:1], unreachable):
            self._sleep_randomly(0, 2)
            self._take_over_volumes()
            self._sleep_randomly()

    def run_split_takeover_scenario(self):
        """The new host reaches only a server whose ejection etcd has not heard of."""
        with self._partition_nodes(self._hosts[:1], self._control_nodes + self._servers[:1]):
            self._sleep_randomly(2, 3)
            with self._partition_nodes(self._hosts[1:], self._servers[1:]):
                self._take_over_volumes(timeout=4)
                self._sleep_randomly(1, 2)

    def run_diverged_replicas_scenario(self):
        """The hosts crash when their last writes have reached one replica only, before an ejection."""
        for _ in range(3):
            self._cli.wait_until_healthy()
            with contextlib.ExitStack() as host_outage:
                with self._interrupt_nodes(self._random.choice(self._servers), kinds=["kill"]):
                    host_outage.enter_context(self._interrupt_nodes(*self._hosts, kinds=CRASHES))
                self._sleep_randomly(0, 1)
            self._sleep_randomly(1, 2)
        record_scrubs(self._cli, self._record_directory)

    def run_paused_takeover_scenario(self):
        with self._interrupt_nodes(self._hosts[0], kinds=["pause", "kill"]):
            self._take_over_volumes()
            self._sleep_randomly(1, 2)

    def run_stale_copy_scenario(self):
        """Leaves only stale replicas reachable, and restarts the hosts."""
        with contextlib.ExitStack() as survivor_outage:
            with self._interrupt_nodes(self._servers[0]):
                self._sleep_randomly(0.4, 3)
                survivor_outage.enter_context(self._interrupt_nodes(*self._servers[1:]))
            self._sleep_randomly(0, 2)
            self._restart_nodes(*self._hosts)
            self._sleep_randomly()

    def run_crash_during_move_scenario(self):
        self._move_volumes()
        for _ in range(3):
            self._sleep_randomly(0.2, 2)
            self._restart_nodes(self._random.choice(self._servers + self._hosts + self._control_nodes))

    def _take_over_all_volumes(self):
        def take_over_volume(volume):
            host = next(host for host in self._hosts if host != volume["host"])
            with self._record_fault("attach", volume["name"]):
                self._try_command("volume", "attach", volume["name"], "--host", host, "--takeover")

        with ThreadPoolExecutor() as executor:
            list(executor.map(take_over_volume, self._cli.list_volumes()))

    def run_interrupted_resync_scenario(self):
        """Interrupts a resync until it ends. The partition leaves writes that only the source has stored."""
        target, *sources = self._servers

        def crash_partitioned_hosts():
            with contextlib.ExitStack() as host_outage, self._partition_nodes([target], self._hosts):
                self._sleep_randomly(0, 0.7)
                host_outage.enter_context(self._interrupt_nodes(*self._hosts, kinds=CRASHES))

        interruptions = {
            "hosts": lambda: self._restart_nodes(*self._hosts),
            "partitioned_hosts": crash_partitioned_hosts,
            "takeover": self._take_over_all_volumes,
            "server": lambda: self._restart_nodes(self._random.choice(self._servers)),
            "hosts_and_target": lambda: self._restart_nodes(target, *self._hosts),
            "hosts_and_sources": lambda: self._restart_nodes(*sources, *self._hosts),
        }
        self._cli.wait_until_healthy()
        with self._interrupt_nodes(target):
            self._sleep_randomly(5, 8)
        for name in self._random.choices(list(interruptions), [3, 2, 3, 1, 1, 1], k=6):
            self._sleep_randomly(1, 2.5)
            states = [volume["state"] for volume in self._cli.list_volumes()]
            if set(states) == {"healthy"}:
                break
            print(f"  {time.time():.1f} {name}, resyncing={states.count('resyncing')}", flush=True)
            interruptions[name]()
        record_scrubs(self._cli, self._record_directory)

    def run_reopen_after_server_restart_scenario(self):
        """The hosts lose power or are taken over once a restarted server has stored new writes."""
        self._cli.wait_until_healthy()
        self._restart_nodes(self._servers[0])
        self._sleep_randomly(1, 3)
        with record_reopen(self._cli, self._record_directory):
            if self._random.random() < 0.5:
                self._restart_nodes(*self._hosts, kinds=["power-loss"])
            else:
                self._take_over_all_volumes()
            self._sleep_randomly(2, 3)

    def _replace_disks(self, kind, replacement):
        """Restarts the first server from the directory `replacement`, once it holds no last copy."""
        server = self._servers[0]
        self._cli.wait_until_healthy()
        with self._record_fault(kind, server):
            with self._interrupt_nodes(server, kinds=["kill"]):
                shutil.rmtree(self._data_directories[server])
                replacement.rename(self._data_directories[server])
                if self._random.random() < 0.5:
                    self._restart_nodes(self._hosts[0], kinds=["kill"])
            self._sleep_randomly()
            self._cli.wait_until_healthy()

    def _copy_data_directory(self, node):
        snapshot = self._data_directories[node].with_name("snapshot")
        subprocess.run(["cp", "-a", "--sparse=always", self._data_directories[node], snapshot], check=True)
        return snapshot

    def run_old_disk_scenario(self):
        with self._interrupt_nodes(self._servers[0], kinds=["pause"]):
            snapshot = self._copy_data_directory(self._servers[0])
        self._sleep_randomly(1, 3)
        self._replace_disks("old_disk", snapshot)

    def run_empty_disk_scenario(self):
        empty_directory = self._data_directories[self._servers[0]].with_name("empty")
        empty_directory.mkdir()
        self._replace_disks("empty_disk", empty_directory)

    def run_full_disk_scenario(self):
        self._cli.wait_until_healthy()
        servers = self._servers[:2]
        with self._record_fault("full_disk", *servers):
            socket_path = self._attach_new_volume("filler", "1G", servers, self._hosts[0])
            asyncio.run(asyncio.wait_for(write_until_full(socket_path, "filler"), 120))
            self._grow_volumes(self._volumes, 2 * MEBIBYTE)
            self._restart_nodes(*self._hosts, kinds=["kill"])  # Clients learn the size when they reconnect.
            self._sleep_randomly()
            self._delete_volume("filler")
            self._sleep_randomly()
            self._cli.wait_until_healthy()

    def run_all_disks_full_scenario(self):
        """With snapshots, overwrites then fail too, and only deletions return space."""
        self._cli.wait_until_healthy()
        with self._record_fault("full_disk", *self._servers):
            socket_paths = {
                f"filler{index}": self._attach_new_volume(f"filler{index}", "512M", servers, self._hosts[0])
                for index, servers in enumerate(itertools.permutations(self._servers[:3], 2))}
            for name, socket_path in socket_paths.items():
                asyncio.run(asyncio.wait_for(write_until_full(socket_path, name), 120))
            for _ in range(3):
                self._sleep_randomly(3, 6)
                self._restart_nodes(self._random.choice(self._servers + self._hosts))
            for name in socket_paths:
                self._delete_volume(name)
            self._sleep_randomly()
            self._cli.wait_until_healthy()
