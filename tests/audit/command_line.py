"""Runs the product's command line, the audit's only interface besides NBD."""

import json
import subprocess
import time

# In the names of the snapshot operator's volumes, which the fault driver leaves alone.
CLONE_SEPARATOR = "-clone"


class CommandError(Exception):
    """A command failed or timed out."""

    def __init__(self, message, stdout=""):
        super().__init__(message)
        self.stdout = stdout


class CommandLine:
    """`selector` is the option that selects the cluster, such as ["--cluster", DIRECTORY]."""

    def __init__(self, executable, selector):
        self._executable, self._selector = executable, selector

    def run_command(self, *arguments, timeout=60):
        words = [str(word) for word in (self._executable, *arguments, *self._selector)]
        try:
            result = subprocess.run(words, capture_output=True, text=True, timeout=timeout)
        except subprocess.TimeoutExpired as error:
            raise CommandError(str(error)) from None
        if result.returncode != 0:
            raise CommandError(f"{arguments} returned {result.returncode}: {result.stderr.strip()}",
                               result.stdout)
        return result.stdout

    def query_json(self, *arguments, timeout=60):
        return json.loads(self.run_command(*arguments, "--json", timeout=timeout))

    def retry_command(self, *arguments, timeout=120):
        deadline = time.monotonic() + timeout
        while True:
            try:
                return self.run_command(*arguments, timeout=timeout)
            except CommandError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.3)

    def list_volumes(self):
        return [volume for volume in json.loads(self.retry_command("volume", "list", "--json"))
                if CLONE_SEPARATOR not in volume["name"]]

    def _wait_for_volumes(self, predicate, description, timeout, name=None):
        deadline = time.monotonic() + timeout
        while pending := [volume for volume in self.list_volumes() if name in (None, volume["name"])
                          and not (volume["refreshed"] and predicate(volume))]:
            if time.monotonic() > deadline:
                raise TimeoutError(f"volumes are not {description} after {timeout} s: {pending}")
            time.sleep(0.3)

    def wait_until_healthy(self, timeout=240):
        """Waits until every host confirms that its volumes have `replica_count` replicas, all in sync."""
        def is_healthy(volume):
            # A controller before 3.0.0 reports no count.
            return volume["state"] == "healthy" and len(volume["replicas"]) == (volume["replica_count"] or 2)

        self._wait_for_volumes(is_healthy, "healthy", timeout)

    def wait_until_ejected(self, server, timeout=120):
        def is_ejected(volume):
            return all(replica["server"] != server or replica["state"] != "in_sync"
                       for replica in volume["replicas"])

        self._wait_for_volumes(is_ejected, f"independent of {server}", timeout)

    def wait_until_serving(self, name, timeout=10):
        self._wait_for_volumes(lambda volume: volume["state"] != "stalled", "serving", timeout, name)


class SnapshotCommandLine(CommandLine):
    """Also waits for the redundancy of snapshots and clones, since a scenario may then destroy a disk."""

    def _list_degraded_names(self):
        volumes, snapshots = (json.loads(self.retry_command(noun, "list", "--json"))
                              for noun in ("volume", "snapshot"))
        return {*(volume["name"] for volume in volumes if volume["state"] != "healthy"),
                *(f"{row['volume']}@{row['name']}" for row in snapshots if row["state"] != "ready")}

    def wait_until_healthy(self, timeout=240):
        super().wait_until_healthy(timeout)
        deadline = time.monotonic() + timeout
        while names := self._list_degraded_names():
            if time.monotonic() > deadline:
                raise TimeoutError(f"{sorted(names)} are degraded after {timeout} s")
            time.sleep(0.3)
