"""Scenarios for the controller's own repairs and moves. Most need `--set controller.rebuild_delay=3s`."""

import asyncio
import contextlib

from .faults import CRASHES, LocalFaultDriver, write_until_full


class RepairFaultDriver(LocalFaultDriver):
    @contextlib.contextmanager
    def _lose_host(self):
        """Stops the first host for about as long as its suspension takes, and throughout the block."""
        self._cli.wait_until_healthy()
        self._sleep_randomly(1, 2)  # A suspension needs a write since each server's restart.
        names = [volume["name"] for volume in self._cli.list_volumes() if volume["host"] == self._hosts[0]]
        with self._record_fault("attach", *names), self._interrupt_nodes(self._hosts[0], kinds=CRASHES):
            self._sleep_randomly(5, 12)
            yield
        self._sleep_randomly(2, 3)

    def run_suspended_owner_scenario(self):
        """The owner returns during a rebuild that another host runs, or after it."""
        with self._lose_host(), self._interrupt_nodes(self._servers[0]):
            self._sleep_randomly(3, 12)

    def run_suspended_owner_takeover_scenario(self):
        with self._lose_host():
            self._move_volumes()
            self._take_over_volumes()
            self._sleep_randomly(0, 2)

    def run_crash_during_suspension_scenario(self):
        with self._lose_host():
            self._move_volumes()
            running_nodes = self._servers + self._hosts[1:] + self._control_nodes
            for _ in range(3):
                self._restart_nodes(self._random.choice(running_nodes))
                self._sleep_randomly(0.2, 2)

    def run_cancelled_rebuild_scenario(self):
        """A server returns about when its rebuilds start, and any other node crashes."""
        self._cli.wait_until_healthy()
        with self._interrupt_nodes(self._servers[0]):
            self._sleep_randomly(5, 10)
        self._sleep_randomly(0, 2)
        self._restart_nodes(self._random.choice(self._servers[1:] + self._hosts + self._control_nodes))

    def run_maintenance_scenario(self):
        """The maintenance may end before the outage."""
        self._cli.retry_command("server", "maintenance", self._servers[0], "--duration", "8s")
        with self._interrupt_nodes(self._servers[0]):
            self._sleep_randomly(2, 6)
            self._restart_nodes(self._random.choice(self._hosts + self._control_nodes), kinds=["kill"])
            self._sleep_randomly(2, 6)

    def run_flapping_server_scenario(self):
        for _ in range(6):
            with self._inject_disk_fault("freeze", self._servers[0]):
                self._sleep_randomly(2, 3)
            self._sleep_randomly(1, 2)

    def run_space_pressure_scenario(self):
        """An overcommitted disk fills to the limit for automatic moves, and a node crashes during them."""
        self._cli.wait_until_healthy()
        servers = self._servers[:2]
        with self._record_fault("full_disk", *self._servers):
            socket_path = self._attach_new_volume("filler", "1G", servers, self._hosts[0])
            asyncio.run(asyncio.wait_for(write_until_full(socket_path, "filler"), 120))
            for _ in range(3):
                self._sleep_randomly(2, 4)
                self._restart_nodes(self._random.choice(self._servers + self._hosts + self._control_nodes))
            self._delete_volume("filler")
            self._sleep_randomly()
            self._cli.wait_until_healthy()
