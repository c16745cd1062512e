"""Keeps a number of snapshots of each volume, and replaces the oldest ones in turn, in the background."""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Sequence

from .benchmark import Summary, log_progress
from .cluster import Cluster
from .polling import wait_until

THREAD_COUNT = 8
PAUSE_SECONDS = 0.2  # After each replacement of one thread.


class SnapshotRotation:
    """Each volume has `snapshot_count` snapshots when the constructor returns. With 0, it does nothing."""

    def __init__(self, cluster: Cluster, volumes: Sequence[str], snapshot_count: int) -> None:
        self._cluster = cluster
        self._snapshot_count = snapshot_count
        self._stopped = threading.Event()
        self._replacement_seconds: list[float] = []
        self._errors: list[str] = []
        self._backfill_seconds = 0.0
        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            for index in range(snapshot_count):
                log_progress(f"creating snapshot s{index} of each volume")
                list(executor.map(lambda name: cluster.run("snapshot", "create", f"s{index}", name), volumes))
        self._threads = [
            threading.Thread(target=self._replace_snapshots, args=(volumes[index::THREAD_COUNT],),
                             daemon=True)
            for index in range(min(THREAD_COUNT, len(volumes)) if snapshot_count else 0)]
        for thread in self._threads:
            thread.start()

    def _replace_snapshots(self, volumes: Sequence[str]) -> None:
        for index, volume in ((index, volume) for index in itertools.count() for volume in volumes):
            if self._stopped.wait(PAUSE_SECONDS):
                return
            start_time = time.monotonic()
            for words in (("create", f"s{index + self._snapshot_count}", volume),
                          ("delete", f"{volume}@s{index}", "--yes")):
                if (result := self._cluster.run("snapshot", *words, check=False)).returncode != 0:
                    log_progress(result.stderr.strip())
                    self._errors.append(result.stderr)
            self._replacement_seconds.append(time.monotonic() - start_time)

    def stop_and_wait(self, timeout: float) -> None:
        """Raises TimeoutError unless every snapshot is ready within `timeout` seconds."""
        if not self._threads:
            return
        self._stopped.set()
        for thread in self._threads:
            thread.join()
        start_time = time.monotonic()
        wait_until(lambda: all(row["state"] == "ready" for row in self._cluster.run_json("snapshot", "list")),
                   "the snapshots are ready", timeout, interval=1)
        self._backfill_seconds = time.monotonic() - start_time

    def add_results(self, summary: Summary) -> None:
        summary.add_figure("snapshots replaced", len(self._replacement_seconds),
                           f"the longest took {max(self._replacement_seconds, default=0):.1f} s")
        summary.add_requirement("failed snapshot commands", len(self._errors))
        summary.add_figure("from then until all snapshots are ready, s", self._backfill_seconds)
