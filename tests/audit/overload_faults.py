"""Scenarios in which neighbours with deep queues saturate disks or links."""

import contextlib
import itertools
import os
import signal
import time

from .client import DeepQueueClient, run_client_processes
from .faults import LocalFaultDriver
from .observer import record_scrubs

# Queue depth, sectors per request and fraction of writes.
SMALL_REQUEST_LOADS = [(1024, 8, 1), (256, 8, 0.05), (128, 8, 0.5)]
LARGE_REQUEST_LOADS = [(16, 2048, 1), (128, 256, 0.5), (256, 128, 0.05), (1024, 64, 1)]


class OverloadFaultDriver(LocalFaultDriver):
    _neighbour_indexes = itertools.count()

    @contextlib.contextmanager
    def _run_neighbours(self, loads):
        """Runs a recorded client with one of `loads` on each of one to three temporary volumes."""
        names, clients = [], []
        for servers in list(itertools.combinations(self._servers, 2))[:self._random.randint(1, 3)]:
            name, host = f"busy{next(self._neighbour_indexes)}", self._random.choice(self._hosts)
            socket_path = self._attach_new_volume(name, "16M", servers, host)
            load = self._random.choice(loads)
            print(f"  {name} on {host} and {servers}: load={load}", flush=True)
            names.append(name)
            clients.append((self._record_directory, name, host, socket_path, *load))
        # A forked client would keep the pipes of the observer's commands open.
        with run_client_processes(DeepQueueClient, clients, start_method="spawn"):
            yield
        record_scrubs(self._cli, self._record_directory)
        for name in names:
            self._delete_volume(name)

    def _run_overload(self, loads, nodes, limit_node, remove_limits):
        """Every node gets over half of any other's capacity, so only the freeze can explain an ejection."""
        self._cli.wait_until_healthy()
        with contextlib.ExitStack() as neighbours, self._record_fault("overload", *nodes):
            for node in nodes:
                capacity_fraction = self._random.choice([1, 0.85, 0.6])
                print(f"  {node}: capacity_fraction={capacity_fraction}", flush=True)
                limit_node(node, capacity_fraction)
            self._sleep_randomly(2, 3)
            neighbours.enter_context(self._run_neighbours(loads))
            self._sleep_randomly(8, 10)
            server = self._random.choice(self._servers)
            with self._record_fault("freeze", server):  # `fault clear` would also end the limit.
                self._cli.retry_command("fault", "freeze", server, "--duration", "3s")
                self._sleep_randomly(3, 3)
            self._sleep_randomly()
            remove_limits()

    def _overload_disks(self, loads, option, capacity):
        def limit_disks(server, fraction):
            self._cli.retry_command("fault", "limit", server, option, int(capacity * fraction))

        self._run_overload(loads, self._servers, limit_disks, lambda: self._clear_disk_faults(*self._servers))

    def _overload_links(self, nodes):
        def limit_link(node, fraction):
            self._cli.run_command("cluster", "limit-link", node, "--bandwidth", f"{20 * fraction:.0f}M")

        self._run_overload(LARGE_REQUEST_LOADS, nodes, limit_link,
                           lambda: self._cli.run_command("cluster", "heal"))

    def run_disk_iops_overload_scenario(self):
        self._overload_disks(SMALL_REQUEST_LOADS, "--iops", 2000)

    def run_disk_bandwidth_overload_scenario(self):
        self._overload_disks(LARGE_REQUEST_LOADS, "--bandwidth", 60 << 20)

    def run_server_link_overload_scenario(self):
        self._overload_links(self._servers)

    def run_host_link_overload_scenario(self):
        self._overload_links(self._hosts)

    def run_starved_server_outage_scenario(self):
        """A loaded server runs for 50 ms of every 350 ms, and then fails. Its peers stay healthy."""
        self._cli.wait_until_healthy()
        server = self._random.choice(self._get_volume(self._volumes[0])["replicas"])["server"]
        pid = next(node["pid"] for node in self._cli.query_json("cluster", "nodes") if node["name"] == server)
        with self._run_neighbours([(16, 8, 1)]), self._record_fault("starvation", server):
            self._sleep_randomly(2, 3)
            for _ in range(12):
                time.sleep(0.05)
                os.kill(pid, signal.SIGSTOP)
                time.sleep(0.3)
                os.kill(pid, signal.SIGCONT)
            with self._random.choice([self._interrupt_nodes(server, kinds=["pause"]),
                                      self._inject_disk_fault("freeze", server)]):
                self._sleep_randomly(5, 6)
