"""Removes two costs of a burst that exist only because all nodes share one machine and its memory."""

import os
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Sequence

from .cluster import Cluster
from .polling import wait_until

BUSY_HOST_COUNT = 8  # The hosts of the busiest volumes, which keep their weight.
HOST_NICE_VALUE = 10  # A ninth of the default weight.
JOURNAL_BYTES_PER_REQUEST = 8000
JOURNAL_SECONDS = 8  # How long a slow disk's journal may hold a request.


def lower_host_weights(cluster: Cluster) -> None:
    """Keeps hundreds of hosts from starving the servers and the load generator.

    Linux shares CPU time equally between sessions ("The autogroup feature" in sched(7)), and each node has
    its own. All disk threads of a server would thus weigh as much as one nearly idle host.
    """
    def set_nice_value(path: Path) -> bool:
        try:
            return path.write_text(str(HOST_NICE_VALUE)) > 0
        except BlockingIOError:  # The kernel accepts ten changes a second from unprivileged users.
            return False

    hosts = [node for node in cluster.list_nodes().values() if node["role"] == "host"]
    for host in hosts[BUSY_HOST_COUNT:]:
        for path in Path(f"/proc/{host['pid']}").glob("autogroup"):
            wait_until(partial(set_nice_value, path), f"{path} is written")


def preallocate_journals(cluster: Cluster, servers: Sequence[str], request_rate: float) -> None:
    """Allocates the start of each disk file, as far as `request_rate` on all of `servers` fills the journal.

    A device needs no allocation. On tmpfs it would take several cores in the first seconds of a burst.
    """
    paths = [path for server in servers for path in (cluster.directory / server).glob("data/disk*.img")]
    byte_count = int(request_rate * JOURNAL_BYTES_PER_REQUEST * JOURNAL_SECONDS / len(paths))

    def allocate_file(path: Path) -> None:
        with path.open("r+b") as disk_file:
            os.posix_fallocate(disk_file.fileno(), 0, byte_count)

    with ThreadPoolExecutor(max_workers=4) as executor:
        list(executor.map(allocate_file, paths))
