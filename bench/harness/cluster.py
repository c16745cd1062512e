"""A local cluster, driven only through the `sidewinder` command."""

import json
import os
import shutil
import subprocess
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Callable, Collection, Optional, Sequence

from .metrics import scrape_metrics
from .options import format_options
from .paths import SIDEWINDER_EXECUTABLE
from .polling import wait_until

JsonObject = dict[str, Any]

# Runs when its standard input closes, so the cluster is removed even if this process receives SIGKILL.
CLEANUP_SCRIPT = 'read -r _; "$0" cluster down --cluster "$1"; rm -rf --one-file-system -- "$1"'


def get_volume_size_gib(volume_index: int) -> int:
    """The reference sizes: 50 to 500 GiB in turn."""
    return 50 * (1 + volume_index % 10)


class CommandError(Exception):
    """A `sidewinder` command returned a non-zero exit status."""


class Cluster:
    """A cluster in a new directory below `parent_directory` (default: TMPDIR).

    `up_options` are the options of `cluster up`, such as servers=2 or disks_per_server=24. As a context
    manager, it calls start() and close(). `executable` runs each command, and each node that one starts.
    """

    def __init__(self, parent_directory: Optional[Path] = None, executable: Path = SIDEWINDER_EXECUTABLE,
                 **up_options: object) -> None:
        self.executable = executable
        self.directory = Path(tempfile.mkdtemp(prefix="sw-", dir=parent_directory))
        self._up_options = up_options
        self._cleanup_process = subprocess.Popen(
            ["sh", "-c", CLEANUP_SCRIPT, SIDEWINDER_EXECUTABLE, self.directory], start_new_session=True,
            stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def __enter__(self) -> "Cluster":
        self.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def start(self) -> None:
        self.run("cluster", "up", *format_options(self._up_options), timeout=600)

    def close(self) -> None:
        """Stops every node and deletes the directory. Idempotent."""
        if self._cleanup_process.returncode is None:
            self._cleanup_process.communicate()

    def run(self, *arguments: object, check: bool = True,
            timeout: float = 120) -> "subprocess.CompletedProcess[str]":
        """Runs `sidewinder ARGUMENTS` on this cluster. With `check`, a failure raises CommandError."""
        words = [str(argument) for argument in arguments]
        result = subprocess.run([str(self.executable), *words], stdin=subprocess.DEVNULL,
                                capture_output=True, text=True, timeout=timeout,
                                env={**os.environ, "SIDEWINDER_CLUSTER": str(self.directory)})
        if check and result.returncode != 0:
            raise CommandError(f"`sidewinder {' '.join(words)}` returned {result.returncode}: "
                               f"{result.stderr}")
        return result

    def run_json(self, *arguments: object, timeout: float = 120) -> Any:
        return json.loads(self.run(*arguments, "--json", timeout=timeout).stdout)

    def _list_by_name(self, *arguments: str) -> dict[str, JsonObject]:
        return {row["name"]: row for row in self.run_json(*arguments)}

    def list_nodes(self) -> dict[str, JsonObject]:
        return self._list_by_name("cluster", "nodes")

    def list_servers(self) -> dict[str, JsonObject]:
        return self._list_by_name("server", "list")

    def list_volumes(self) -> dict[str, JsonObject]:
        return self._list_by_name("volume", "list")

    def get_node_names(self, *roles: str) -> list[str]:
        return [name for name, node in self.list_nodes().items() if node["role"] in roles]

    def get_volume(self, name: str) -> JsonObject:
        return dict(self.run_json("volume", "show", name))

    def get_replica_states(self, name: str) -> dict[str, str]:
        """Returns the replica states of volume `name` by server name."""
        return {replica["server"]: replica["state"] for replica in self.get_volume(name)["replicas"]}

    def create_volume(self, name: str, size: str = "50G", servers: Sequence[str] = ()) -> None:
        options = format_options({"size": size, "servers": ",".join(servers) or None})
        self.run("volume", "create", name, *options)

    def attach_volume(self, name: str, host: str = "host0", takeover: bool = False,
                      timeout: float = 120) -> str:
        """Returns the NBD URI, also for a takeover that has to wait, and so returns status 1."""
        options = format_options({"host": host, "takeover": takeover})
        result = self.run("volume", "attach", name, *options, "--json", check=not takeover, timeout=timeout)
        if result.returncode != 0 and (not result.stdout or json.loads(result.stdout)["state"] != "stalled"):
            raise CommandError(f"the takeover of volume {name} failed: {result.stderr}")
        return str(json.loads(result.stdout)["nbd_uri"])

    def create_attached_volumes(
            self, count: int, size: Optional[str] = None,
            get_servers: Callable[[int], Sequence[str]] = lambda index: ()) -> dict[str, str]:
        """Creates vol0 to vol<count - 1>, attaches them to the hosts round-robin and returns URIs by name.

        Without `size`, sizes range from 50G to 500G. `get_servers` maps a volume index to its two servers.
        """
        hosts = self.get_node_names("host")

        def create_and_attach(index: int) -> tuple[str, str]:
            name = f"vol{index}"
            self.create_volume(name, size or f"{get_volume_size_gib(index)}G", get_servers(index))
            return name, self.attach_volume(name, hosts[index % len(hosts)])

        with ThreadPoolExecutor(max_workers=8) as executor:
            uris = dict(executor.map(create_and_attach, range(count)))
        self.wait_until_healthy(uris)
        return uris

    def wait_until_healthy(self, names: Optional[Collection[str]] = None, timeout: float = 120,
                           interval: float = 0.1) -> None:
        """Waits until a controller confirms that the volumes in `names` (default: all) are healthy."""
        def list_unhealthy() -> list[JsonObject]:
            return [volume for name, volume in self.list_volumes().items() if (names is None or name in names)
                    and (volume["state"] != "healthy" or not volume["refreshed"])]

        def is_healthy() -> bool:
            try:
                return not list_unhealthy()
            except CommandError:
                return False  # The control plane is starting.

        try:
            wait_until(is_healthy, "the volumes are healthy", timeout, interval)
        except TimeoutError as error:
            unhealthy = list_unhealthy()
            raise TimeoutError(f"{error}; {len(unhealthy)} are not, including {unhealthy[:3]}") from None

    def try_wait_until_healthy(self, timeout: float, interval: float = 0.5) -> bool:
        """Returns whether all volumes became healthy within `timeout` seconds."""
        try:
            self.wait_until_healthy(timeout=timeout, interval=interval)
        except TimeoutError:
            return False
        return True

    def wait_until_ejected(self, names: Collection[str], server: str, timeout: float = 60) -> None:
        """Waits until no volume in `names` has an in-sync replica on `server`."""
        def is_ejected() -> bool:
            volumes = self.list_volumes()
            return not any(replica["server"] == server and replica["state"] == "in_sync"
                           for name in names for replica in volumes[name]["replicas"])

        wait_until(is_ejected, f"the replicas on {server} are ejected", timeout)

    def list_ejections(self) -> list[JsonObject]:
        """Returns the ejection events, oldest first, once the log has every ejection that volumes count."""
        expected_count: int = sum(volume["ejection_count"] for volume in self.list_volumes().values())

        def list_events() -> list[JsonObject]:
            return list(self.run_json("events", "--kind", "replica_ejected", "--limit", 0))

        wait_until(lambda: len(list_events()) >= expected_count, f"{expected_count} ejections are logged")
        return list_events()

    def count_moves(self) -> int:
        """After a move, a volume may have no replica on the server that a benchmark would read it from."""
        return len(self.run_json("events", "--kind", "replica_move_started", "--limit", 0))

    def read_metrics(self, *node_names: str) -> dict[str, float]:
        """Returns each Prometheus metric summed over its labels and over `node_names`."""
        nodes = self.list_nodes()
        totals: dict[str, float] = defaultdict(float)
        for node_name in node_names:
            for series, value in scrape_metrics(nodes[node_name]["metrics_address"]).items():
                totals[series.partition("{")[0]] += value
        return dict(totals)

    def sum_metrics(self, role: str) -> dict[str, float]:
        """Calls read_metrics for the running nodes of `role`."""
        return self.read_metrics(*(name for name, node in self.list_nodes().items()
                                   if node["role"] == role and node["running"]))

    def save_logs(self, output_directory: Path) -> None:
        """Copies each node's log files to `output_directory`/NODE/."""
        for log_path in self.directory.glob("*/*.log"):
            if log_path.is_file():
                destination = output_directory / log_path.relative_to(self.directory)
                destination.parent.mkdir(parents=True, exist_ok=True)
                shutil.copyfile(log_path, destination)
