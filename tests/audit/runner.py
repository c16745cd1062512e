"""Runs the clients, the observer and the fault driver together."""

import contextlib
import itertools
import shutil
import tempfile
import time
from pathlib import Path

from .client import RecordingClient, run_client_processes
from .command_line import CommandLine, SnapshotCommandLine
from .damage_faults import DamageFaultDriver
from .fence_faults import FenceFaultDriver
from .observer import observe_cluster, record_final_state
from .overload_faults import OverloadFaultDriver
from .quorum_faults import QuorumFaultDriver
from .redundancy_faults import RedundancyFaultDriver
from .repair_faults import RepairFaultDriver
from .snapshot_operator import operate_snapshots
from .upgrade_faults import UpgradeFaultDriver

DEFAULT_SERVER_BANDWIDTH = "100M"  # Low enough for resyncs to reach their limit.
DEFAULT_VOLUME_SIZE = "16M"
# The disks are small enough to fill.
CLUSTER_OPTIONS = ["--hosts", 2, "--disk-size", "512M", "--enable-partitions", "--enable-power-loss",
                   "--set", "controller.overcommit_ratio=10"]
SERVERS_PER_RACK = 2


class CompleteFaultDriver(DamageFaultDriver, FenceFaultDriver, OverloadFaultDriver, QuorumFaultDriver,
                          RedundancyFaultDriver, RepairFaultDriver, UpgradeFaultDriver):
    """Has every scenario for a local cluster."""


def run_clients(volumes, socket_directories, record_directory, iops, clock_error, seed):
    """Runs a client process for each of `volumes` on each host of the dictionary `socket_directories`.

    The first volume gets `iops`, the second half of that, the third a third, and so on.
    """
    return run_client_processes(RecordingClient, [
        (record_directory, volume["name"], host, directory / f"{volume['volume_id']}.nbd", iops / rank,
         clock_error, seed, volume["fencing"] == "quorum")
        for host, directory in socket_directories.items() for rank, volume in enumerate(volumes, 1)])


@contextlib.contextmanager
def start_local_cluster(executable, initial_executable, record_directory, cluster_options,
                        command_line_class=CommandLine):
    """Yields the command line and the directory of a new cluster. Saves its logs in `record_directory`."""
    with tempfile.TemporaryDirectory(prefix="sw-") as directory:
        command_line = command_line_class(executable, ["--cluster", directory])
        try:
            CommandLine(initial_executable, ["--cluster", directory]).run_command(
                "cluster", "up", *CLUSTER_OPTIONS, *cluster_options, timeout=300)
            yield command_line, Path(directory)
        finally:
            command_line.run_command("cluster", "down")
            for log_file in Path(directory).glob("*/*.log"):
                shutil.copy(log_file, record_directory / f"{log_file.parent.name}.log")


def list_topology_options(rack_count, replica_count):
    """Returns the options of `cluster up`. With `rack_count`=0, there is one spare server."""
    if not rack_count:
        return ["--servers", replica_count + 1]
    server_count = rack_count * SERVERS_PER_RACK
    return ["--servers", server_count, "--disks-per-server", 1,
            *(f"--set=server{index}.failure_domain=rack{index % rack_count}"
              for index in range(server_count)),
            *(f"--set=host{index}.failure_domain=rack{index}" for index in range(2))]


def record_local_run(executable, record_directory, scenarios, pass_count, volume_count, iops, seed,
                     volume_size=DEFAULT_VOLUME_SIZE, server_bandwidth=DEFAULT_SERVER_BANDWIDTH,
                     old_executable=None, settings=(), replica_counts=(2,), rack_count=0,
                     has_snapshots=False, fencing_modes=("all",)):
    record_directory.mkdir(parents=True)
    cluster_options = [*list_topology_options(rack_count, max(replica_counts)),
                       "--server-bandwidth", server_bandwidth, *(f"--set={setting}" for setting in settings)]
    command_line_class = SnapshotCommandLine if has_snapshots else CommandLine
    with start_local_cluster(executable, old_executable or executable, record_directory, cluster_options,
                             command_line_class) as (command_line, directory):
        variants = itertools.cycle(itertools.product(fencing_modes, replica_counts))
        for index, (fencing, replica_count) in zip(range(volume_count), variants):
            command_line.run_command("volume", "create", f"vol{index}", "--size", volume_size,
                                     "--replicas", replica_count, "--fencing", fencing)
            command_line.run_command("volume", "attach", f"vol{index}", "--host", f"host{index % 2}")
        volumes = command_line.query_json("volume", "list")
        socket_directories = {host: directory / host / "run/sockets" for host in ("host0", "host1")}
        with (run_clients(volumes, socket_directories, record_directory, iops, 0, seed),
              observe_cluster(command_line, record_directory)):
            time.sleep(2)  # The record needs data and state samples from before the first fault.
            driver = CompleteFaultDriver(command_line, record_directory, seed)
            if old_executable:
                driver.upgrade_nodes()
            roots = [volume["name"] for volume in volumes if has_snapshots]
            with operate_snapshots(command_line, record_directory, roots, seed):
                driver.run_scenarios(scenarios, pass_count)
            record_final_state(command_line, record_directory)
