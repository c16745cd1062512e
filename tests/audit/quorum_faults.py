"""Scenarios in which attaches of quorum volumes skip a server. Volumes in the default mode stay or wait."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from .checker import QUORUM_TAKEOVER_LIMIT
from .recovery_faults import RecoveryFaultDriver


class QuorumFaultDriver(RecoveryFaultDriver):
    def _choose_isolated_nodes(self):
        """Returns a healthy volume's owner, the other host and one of its servers. Prefers quorum volumes."""
        self._cli.wait_until_healthy()
        names = self._list_quorum_volumes(*self._hosts) or self._volumes
        volume = self._get_volume(self._random.choice(names))
        return (volume["host"], next(host for host in self._hosts if host != volume["host"]),
                self._random.choice(volume["replicas"])["server"])

    def _isolate_nodes(self, *nodes):
        others = [node for node in self._servers + self._hosts + self._control_nodes if node not in nodes]
        return self._partition_nodes(list(nodes), others)

    def _list_quorum_volumes(self, *hosts):
        return [volume["name"] for volume in self._cli.list_volumes()
                if volume["host"] in hosts and volume["effective_fencing"] == "quorum"]

    def _try_takeover(self, name, host):
        with self._record_fault("attach", name):
            self._try_command("volume", "attach", name, "--host", host, "--takeover",
                              timeout=QUORUM_TAKEOVER_LIMIT)

    def _take_over_concurrently(self, names, host, take_over_volume):
        start = time.time()
        with ThreadPoolExecutor(len(self._volumes)) as executor:
            list(executor.map(take_over_volume, names, [host] * len(names)))
        print(f"  {len(names)} takeovers in {time.time() - start:.1f} s", flush=True)

    def run_quorum_mass_takeover_scenario(self):
        """The old host keeps running or resumes from a pause, and reaches only the skipped server."""
        owner, successor, server = self._choose_isolated_nodes()
        names = self._list_quorum_volumes(owner)
        with contextlib.ExitStack() as pause, self._isolate_nodes(owner, server):
            if self._random.random() < 0.5:
                pause.enter_context(self._interrupt_nodes(owner, kinds=["pause"]))
            self._sleep_randomly(0, 2)
            self._take_over_concurrently(names, successor, self._require_quorum_takeover)
            self._sleep_randomly(1, 2)
            pause.close()
            self._sleep_randomly(2, 3)
            if self._random.random() < 0.5:
                self._restart_nodes(self._random.choice([owner, server]), kinds=["kill"])
                self._sleep_randomly(2, 3)

    def run_quorum_takeover_during_changes_scenario(self):
        """The isolation interrupts moves and changes of the mode, so a takeover may have to wait."""
        owner, successor, server = self._choose_isolated_nodes()
        volumes = self._cli.list_volumes()
        names = [volume["name"] for volume in volumes if volume["host"] == owner]
        self._move_volumes()
        with ThreadPoolExecutor(len(names)) as executor:
            with self._interrupt_nodes(server, kinds=["pause"]):
                for name in names:
                    executor.submit(self._try_command, "volume", "fencing", name,
                                    self._random.choice(["all", "quorum"]))
                self._sleep_randomly(0, 1)
            with self._isolate_nodes(owner, server):
                self._take_over_concurrently(names, successor, self._try_takeover)
                self._sleep_randomly()
        for volume in volumes:
            self._cli.retry_command("volume", "fencing", volume["name"], volume["fencing"])

    def run_quorum_takeover_during_election_scenario(self):
        """A node of the control plane fails between the isolation and the takeovers."""
        owner, successor, server = self._choose_isolated_nodes()
        names = self._list_quorum_volumes(owner)
        with self._isolate_nodes(owner, server):
            with self._interrupt_nodes(self._random.choice(self._control_nodes), kinds=["kill", "pause"]):
                self._sleep_randomly(0, 3)
            self._take_over_concurrently(names, successor, self._try_takeover)
            self._sleep_randomly()

    def run_degraded_control_outage_scenario(self):
        """A volume that already relies on one replica needs no control plane, in either mode."""
        self._cli.wait_until_healthy()
        _, *peers = (replica["server"] for replica in self._get_volume(self._volumes[0])["replicas"])
        with self._interrupt_nodes(*peers):
            self._sleep_randomly(3, 4)
            with self._interrupt_nodes(*self._control_nodes):
                self._sleep_randomly()
            self._sleep_randomly(1, 2)

    def run_site_power_loss_scenario(self):
        """One server returns only after every quorum volume serves, which may take one command."""
        _, _, dead_server = self._choose_isolated_nodes()
        names = self._list_quorum_volumes(*self._hosts)
        nodes = [node for node in self._servers + self._hosts + self._control_nodes if node != dead_server]
        with contextlib.ExitStack() as server_outage:
            with self._interrupt_nodes(*nodes, kinds=["power-loss"]):
                server_outage.enter_context(self._interrupt_nodes(dead_server, kinds=["power-loss"]))
            with self._record_fault("unconfirmed", *self._control_nodes):
                self._sleep_randomly(8, 10)
                self._try_command("controller", "confirm-etcd")
            for name in names:
                self._cli.wait_until_serving(name, timeout=QUORUM_TAKEOVER_LIMIT)
            self._sleep_randomly()
