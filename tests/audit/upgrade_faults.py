"""A rolling upgrade in the changelog's order, with faults between its steps."""

from .faults import LocalFaultDriver
from .observer import record_scrubs


class UpgradeFaultDriver(LocalFaultDriver):
    def _configure_run_directory(self, server):
        path, = self._run_directories[server].parent.glob("*.toml")
        if "run_directory" not in (config := path.read_text()):
            path.write_text(f'run_directory = "{self._run_directories[server]}"\n{config}')

    def upgrade_nodes(self):
        """Restarts each daemon. `cluster start` runs it from the command line's own executable."""
        controllers = [node for node in self._control_nodes if node.startswith("controller")]
        for node in controllers + self._hosts + self._servers:
            print(f"upgrading {node}", flush=True)
            if node in self._servers:
                self._configure_run_directory(node)
                self._cli.retry_command("server", "ok-to-stop", node, "--wait")
            self._restart_nodes(node, kinds=["stop"])
            if node in self._servers:  # Its disks are converting to the new format.
                self._restart_nodes(node)
            self._cli.wait_until_healthy()
            with self._inject_disk_fault("freeze", self._random.choice(self._servers)):
                self._sleep_randomly(2, 3)
            self._take_over_all_volumes()
        record_scrubs(self._cli, self._record_directory)
