"""Scenarios for the evidence in `run_directory`: fences, state files and the position in etcd's history."""

import contextlib
import shutil
import time

from .faults import CRASHES
from .history import CONTROL_STARTUP_SECONDS
from .recovery_faults import RecoveryFaultDriver


class FenceFaultDriver(RecoveryFaultDriver):
    def _choose_volume_nodes(self):
        """Returns the first volume's owner, the other host and its servers, once it is healthy."""
        self._cli.wait_until_healthy()
        volume = self._get_volume(self._volumes[0])
        servers = [replica["server"] for replica in volume["replicas"]]
        self._random.shuffle(servers)
        return volume["host"], next(host for host in self._hosts if host != volume["host"]), *servers

    def _require_takeover(self, host):
        with self._record_fault("attach", self._volumes[0]):
            self._cli.run_command("volume", "attach", self._volumes[0], "--host", host, "--takeover",
                                  timeout=20)
            self._cli.wait_until_serving(self._volumes[0])

    def _take_over_siblings(self, owner, new_owner, servers):
        """Leaves `owner` only the first volume on `servers`.

        A copy of a disk stays current for the other volumes of a paused owner. They would write to it, and
        the return of the real disk would destroy the only copy of those writes.
        """
        for volume in self._cli.list_volumes():
            if (volume["name"] != self._volumes[0] and volume["host"] == owner
                    and {replica["server"] for replica in volume["replicas"]} <= servers):
                with self._record_fault("attach", volume["name"]):
                    self._cli.retry_command("volume", "attach", volume["name"], "--host", new_owner,
                                            "--takeover")
        self._cli.wait_until_healthy()

    def run_frozen_takeover_scenario(self):
        """The frozen server crashes before it stores the fence. The old host then reaches only that one."""
        owner, new_owner, frozen, *peers = self._choose_volume_nodes()
        self._sleep_randomly(2, 3)  # After a restart, the peer is known to be current once it stores a write.
        with contextlib.ExitStack() as isolation:
            with self._interrupt_nodes(owner, kinds=["pause"]), self._inject_disk_fault("freeze", frozen):
                self._require_takeover(new_owner)
                self._sleep_randomly(1, 3)
                isolation.enter_context(self._partition_nodes([owner], [*peers, *self._control_nodes]))
                isolation.enter_context(self._partition_nodes([new_owner], [frozen]))
                self._restart_nodes(frozen)
            self._sleep_randomly()

    def run_rolled_back_fence_scenario(self):
        """A paused owner resumes when its only in-sync server has the files from before the takeover."""
        owner, new_owner, survivor, *peers = self._choose_volume_nodes()
        self._take_over_siblings(owner, new_owner, {survivor, *peers})
        with contextlib.ExitStack() as old_disks, self._interrupt_nodes(*peers, kinds=["kill"]):
            self._sleep_randomly()
            with contextlib.ExitStack() as isolation:
                with self._interrupt_nodes(owner, kinds=["pause"]):
                    with self._interrupt_nodes(survivor, kinds=["stop"]):
                        snapshot = self._copy_data_directory(survivor)
                        run_snapshot = self._copy_run_directory(survivor)
                    self._require_takeover(new_owner)
                    self._sleep_randomly(2, 3)
                    old_disks.enter_context(self._record_fault("old_disk", survivor))
                    isolation.enter_context(self._partition_nodes([owner, survivor], self._control_nodes))
                    with self._interrupt_nodes(survivor, kinds=CRASHES):
                        self._swap_data_directory(survivor, snapshot)
                        if self._random.random() < 0.5:
                            self._restore_run_directory(survivor, run_snapshot)
                self._sleep_randomly()
            with self._interrupt_nodes(survivor, kinds=["kill"]):
                self._swap_data_directory(survivor, snapshot)
            repairs = old_disks.pop_all()
        with repairs:
            self._cli.wait_until_healthy()
        shutil.rmtree(snapshot)

    def _copy_run_directory(self, node):
        """Returns the content of each file by name."""
        return {path.name: path.read_bytes() for path in self._run_directories[node].glob("*")
                if path.is_file()}

    def _restore_run_directory(self, node, contents):
        """Overwrites the files, or replaces them with new inodes."""
        keeps_inodes = self._random.random() < 0.5
        for name, content in contents.items():
            path = self._run_directories[node] / name
            if not keeps_inodes:
                path.unlink(missing_ok=True)
            path.write_bytes(content)

    def run_copied_state_files_scenario(self):
        """A host starts on state files from before an ejection, and reaches only the stale replica."""
        owner, _, stale, *survivors = self._choose_volume_nodes()
        with self._interrupt_nodes(owner, kinds=["pause"]):
            snapshot = self._copy_run_directory(owner)
        with contextlib.ExitStack() as survivor_outage:
            with self._record_fault("attach", *self._volumes), contextlib.ExitStack() as host_outage:
                with self._interrupt_nodes(stale, kinds=["kill"]):
                    self._sleep_randomly(2, 3)
                    host_outage.enter_context(self._interrupt_nodes(owner, kinds=["kill"]))
                    survivor_outage.enter_context(self._interrupt_nodes(*survivors, *self._control_nodes))
                self._restore_run_directory(owner, snapshot)
            self._sleep_randomly()

    def run_restart_without_controller_scenario(self):
        """Every daemon restarts, some with replicas that a move has just created."""
        self._cli.wait_until_healthy()
        self._move_volumes()
        self._sleep_randomly(0, 3)
        with self._interrupt_nodes(*self._control_nodes):
            for nodes in (self._servers, self._servers + self._hosts):
                self._restart_nodes(*nodes, kinds=["kill", "stop"])
                self._sleep_randomly()

    def run_reboot_without_controller_scenario(self):
        """Requests may wait for the control plane, but no longer."""
        with self._record_fault("unconfirmed", *self._servers):
            with self._interrupt_nodes(*self._control_nodes):
                self._restart_nodes(*self._servers, kinds=["power-loss"])
                self._sleep_randomly(0, 12)
            time.sleep(CONTROL_STARTUP_SECONDS)
        self._sleep_randomly()

    def run_reboot_during_etcd_restore_scenario(self):
        """No server has a confirmed fence when the controller verifies the volumes."""
        with contextlib.ExitStack() as reboot, contextlib.ExitStack() as outage:
            with self._roll_back_etcd():
                self._cli.wait_until_healthy()
                self._take_over_volumes()
                self._move_volumes()
                self._sleep_randomly(0, 3)
                nodes = self._servers + self._hosts[:self._random.randint(0, len(self._hosts))]
                reboot.enter_context(self._record_fault("unconfirmed", *self._servers))
                outage.enter_context(self._interrupt_nodes(*nodes, kinds=["power-loss"]))
            outage.close()
            self._cli.wait_until_healthy()

    def run_undeclared_etcd_restore_scenario(self):
        """Only the hosts' files show the restore: every daemon restarts, and the survivor returns last."""
        _, _, stale, *survivors = self._choose_volume_nodes()
        with self._interrupt_nodes("etcd0", kinds=["stop"]):
            snapshot = self._copy_data_directory("etcd0")
        self._cli.wait_until_healthy()
        self._take_over_all_volumes()
        with contextlib.ExitStack() as survivor_outage:
            with self._interrupt_nodes(stale, kinds=["kill"]):
                self._sleep_randomly()
                survivor_outage.enter_context(self._record_fault("unverified"))
                survivor_outage.enter_context(self._interrupt_nodes(*survivors, kinds=["kill"]))
                others = sorted({*self._servers, *self._hosts, *self._control_nodes} - {stale, *survivors})
                with self._interrupt_nodes(*others, kinds=["kill"]):
                    self._swap_data_directory("etcd0", snapshot)
            self._sleep_randomly(8, 10)
        shutil.rmtree(snapshot)
        self._cli.wait_until_healthy()
