"""Scenarios with declarations of loss and restores of etcd. None of them may lose a saved write."""

import contextlib
import shutil

from .faults import CRASHES, LocalFaultDriver


class RecoveryFaultDriver(LocalFaultDriver):
    @contextlib.contextmanager
    def _lose_server(self):
        """Yields the server to declare lost, and afterwards puts it back into service."""
        self._cli.wait_until_healthy()
        server = self._random.choice(self._get_volume(self._volumes[0])["replicas"])["server"]
        with self._record_fault("declared_loss", server):
            yield server
            self._cli.wait_until_healthy()
        self._cli.retry_command("server", "drain", server, "--cancel")
        self._move_volumes()

    def run_declared_loss_scenario(self):
        with self._lose_server() as server, self._interrupt_nodes(server):
            self._sleep_randomly(0, 3)
            self._cli.retry_command("server", "declare-lost", server)
            self._sleep_randomly(0, 3)

    def run_declared_loss_with_host_scenario(self):
        """The host stops before the server, so the remaining replicas have every saved write."""
        with (self._lose_server() as server, self._interrupt_nodes(self._hosts[0], kinds=["power-loss"]),
              self._interrupt_nodes(server, kinds=CRASHES)):
            self._take_over_volumes(timeout=4)
            self._cli.retry_command("server", "declare-lost", server, "--allow-data-loss")
            self._sleep_randomly(0, 4)

    @contextlib.contextmanager
    def _roll_back_etcd(self):
        """Takes a snapshot of etcd before the block, and restores it afterwards as the runbook says."""
        with self._interrupt_nodes("etcd0", kinds=["stop"]):
            snapshot = self._copy_data_directory("etcd0")
        yield
        with self._record_fault("etcd_restore", *self._control_nodes):
            with self._interrupt_nodes(*self._control_nodes, kinds=["kill"]):
                self._swap_data_directory("etcd0", snapshot)
            self._cli.retry_command("controller", "declare-restore")
        shutil.rmtree(snapshot)

    def _swap_data_directory(self, node, other_directory):
        data_directory = self._data_directories[node]
        previous_directory = data_directory.rename(data_directory.with_name("previous"))
        other_directory.rename(data_directory)
        previous_directory.rename(other_directory)

    def run_etcd_restore_scenario(self):
        with self._roll_back_etcd():
            self._cli.wait_until_healthy()
            self._take_over_volumes()
            self.run_move_scenario()
        self._restart_nodes(self._random.choice(self._servers + self._hosts), kinds=["kill"])
        self._sleep_randomly()
        self._cli.wait_until_healthy()

    def run_old_last_copy_scenario(self):
        """After a restore of etcd, the survivor starts on old disks, and then on its current ones."""
        self._cli.wait_until_healthy()
        survivor, *peers = (replica["server"] for replica in self._get_volume(self._volumes[0])["replicas"])
        with self._interrupt_nodes(survivor, kinds=["pause"]):
            snapshot = self._copy_data_directory(survivor)
        with self._roll_back_etcd():
            self._sleep_randomly(2, 3)
        self._sleep_randomly()
        self._cli.wait_until_healthy()
        with contextlib.ExitStack() as old_disks:
            with self._interrupt_nodes(*peers, kinds=["kill"]):
                self._sleep_randomly()
                old_disks.enter_context(self._record_fault("old_disk", survivor))
                with self._interrupt_nodes(survivor, *self._hosts, kinds=CRASHES):
                    self._swap_data_directory(survivor, snapshot)
            self._sleep_randomly()
            with self._interrupt_nodes(survivor, kinds=["kill"]):
                self._swap_data_directory(survivor, snapshot)
            self._cli.wait_until_healthy()
        shutil.rmtree(snapshot)
