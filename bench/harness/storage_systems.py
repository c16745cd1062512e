"""Sidewinder, its peers and the raw disk, each with two durable copies on the same backing files."""

import os
import subprocess
import tempfile
import uuid
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Iterator, Optional, Sequence

from .cluster import Cluster
from .paths import SIDEWINDER_EXECUTABLE
from .polling import wait_until
from .throughput import Target, fill_volumes

# Without quickack, delayed acknowledgements hold each of QEMU's requests for 40 ms.
QUICKACK_SCRIPT = ("ip link set lo up && ip route change local 127.0.0.1 dev lo table local proto kernel "
                   'scope host src 127.0.0.1 quickack 1 && exec "$@"')


@dataclass(frozen=True)
class BackingFiles:
    """Fully written files, so that no system pays for the file system's block allocation."""

    directory: Path
    paths_by_server: Sequence[Sequence[Path]]

    def list_paths(self) -> list[Path]:
        return [path for paths in self.paths_by_server for path in paths]

    def get_raw_target(self, size: int) -> Target:
        return Target([{"ioengine": "io_uring", "filename": path, "sync": "dsync"}
                       for path in self.list_paths()], size)

    def erase_contents(self) -> None:
        for path in self.list_paths():
            with path.open("r+b", buffering=0) as file:
                while remaining_bytes := path.stat().st_size - file.tell():
                    file.write(bytes(min(remaining_bytes, 1 << 24)))
                os.fsync(file.fileno())


@contextmanager
def create_backing_files(parent_directory: Optional[Path], size: int, server_count: int = 2,
                         disks_per_server: int = 1) -> Iterator[BackingFiles]:
    with tempfile.TemporaryDirectory(prefix="sw-", dir=parent_directory) as directory:
        files = BackingFiles(Path(directory), [
            [Path(directory, f"server{server}-disk{disk}.img") for disk in range(disks_per_server)]
            for server in range(server_count)])
        fill_volumes(files.get_raw_target(size))
        yield files


def create_cluster(files: BackingFiles, transport: str, settings: Sequence[str],
                   executable: Path = SIDEWINDER_EXECUTABLE, host_count: int = 1) -> Cluster:
    """Returns a cluster that will format `files`. As in production, it has no fault injection layer."""
    files.erase_contents()
    disk_settings = [f"server{index}.disks={[str(path) for path in paths]}"
                     for index, paths in enumerate(files.paths_by_server)]
    return Cluster(files.directory, executable, servers=len(files.paths_by_server), hosts=host_count,
                   transport=transport, disks_per_server=len(files.paths_by_server[0]),
                   set=[*disk_settings, "server.fault_injection=false", *settings])


def check_no_ejection(cluster: Cluster) -> None:
    if ejections := cluster.list_ejections():
        raise RuntimeError(f"the figures of executable={cluster.executable} are for one copy: {ejections}")


def get_cluster_target(cluster: Cluster, volume_names: Sequence[str], volume_size: int,
                       connections_per_volume: int = 1) -> Target:
    volumes = [cluster.get_volume(name) for name in volume_names]
    pids_by_role: dict[str, list[int]] = {}
    for node in cluster.list_nodes().values():
        if node["running"]:
            pids_by_role.setdefault(node["role"], []).append(node["pid"])
    return Target([{"ioengine": "nbd", "uri": volume["nbd_uri"]} for volume in volumes]
                  * connections_per_volume, volume_size, pids_by_role,
                  [volume["attachment"]["vhost_user_socket_path"] for volume in volumes])


def start_daemon(stack: ExitStack, *command: object) -> int:
    """Returns the pid of a process that is killed when `stack` exits."""
    process = stack.enter_context(subprocess.Popen([str(word) for word in command]))
    stack.callback(process.kill)
    return process.pid


def start_qemu_quorum(stack: ExitStack, files: BackingFiles, volume_size: int) -> Target:
    """Starts two write-through NBD servers and a quorum of them, in a new network namespace."""
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=files.directory)))
    pids: list[int] = []

    def start_storage_daemon(*options: str) -> None:
        launcher = (["nsenter", f"--target={pids[0]}", "--user", "--net", "--preserve-credentials"] if pids
                    else ["unshare", "--map-root-user", "--net", "sh", "-c", QUICKACK_SCRIPT, "sh"])
        pid_path = directory / f"{len(pids)}.pid"
        pids.append(start_daemon(stack, *launcher, "qemu-storage-daemon", f"--pidfile={pid_path}", *options,
                                 "--export=nbd,id=export,node-name=disk,writable=on,writethrough=on"))
        wait_until(pid_path.exists, "qemu-storage-daemon listens")

    replica_options = []
    for index, path in enumerate(files.list_paths()):
        port = 10810 + index
        start_storage_daemon(f"--blockdev=file,node-name=disk,filename={path},cache.direct=on,aio=io_uring",
                             f"--nbd-server=addr.type=inet,addr.host=127.0.0.1,addr.port={port}")
        replica_options.append(f"--blockdev=nbd,node-name=replica{index},export=disk,server.type=inet,"
                               f"server.host=127.0.0.1,server.port={port}")
    start_storage_daemon(*replica_options, "--blockdev=quorum,node-name=disk,children.0=replica0,"
                         "children.1=replica1,vote-threshold=1,read-pattern=fifo",
                         f"--nbd-server=addr.type=unix,addr.path={directory}/nbd")
    return Target([{"ioengine": "nbd", "uri": f"nbd+unix:///disk?socket={directory}/nbd"}], volume_size,
                  {"server": pids[:-1], "host": pids[-1:]})


def format_ceph_config(directory: Path, cluster_id: uuid.UUID, paths: Sequence[Path]) -> str:
    lines = ["[global]", f"fsid={cluster_id}", "mon_host=v2:127.0.0.1:3300", "public_addr=127.0.0.1",
             "cluster_addr=127.0.0.1", "auth_cluster_required=none", "auth_service_required=none",
             "auth_client_required=none", "osd_crush_chooseleaf_type=0", "osd_pool_default_size=2",
             "osd_pool_default_min_size=1", "rbd_cache=false", f"run_dir={directory}",
             f"crash_dir={directory}", f"log_file={directory}/$name.log",
             f"mon_cluster_log_file={directory}/cluster.log", f"mon_data={directory}/mon",
             f"osd_data={directory}/osd$id", "err_to_stderr=false"]
    for index, path in enumerate(paths):
        lines += [f"[osd.{index}]", f"bluestore_block_path={path}"]
    return "\n".join(lines) + "\n"


def start_ceph(stack: ExitStack, files: BackingFiles, volume_size: int) -> Target:
    """Starts a monitor and two BlueStore OSDs on loopback, without authentication. Sets CEPH_CONF."""
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=files.directory)))
    cluster_id = uuid.uuid4()
    config_path = directory / "ceph.conf"
    config_path.write_text(format_ceph_config(directory, cluster_id, files.list_paths()))
    os.environ["CEPH_CONF"] = str(config_path)  # fio's RBD engine has no option for it.
    files.erase_contents()

    def run_command(command: str) -> None:
        subprocess.run(command.split(), cwd=directory, stdout=subprocess.DEVNULL, check=True, timeout=120)

    run_command(f"monmaptool --create --fsid {cluster_id} --addv a [v2:127.0.0.1:3300] monmap")
    run_command("ceph-mon -i a --mkfs --monmap monmap")
    monitor_pid = start_daemon(stack, "ceph-mon", "-f", "-i", "a")
    osd_pids = []
    for index in range(len(files.list_paths())):
        (directory / f"osd{index}").mkdir()
        run_command("ceph osd create")
        run_command(f"ceph-osd -i {index} --mkfs --no-mon-config")
        osd_pids.append(start_daemon(stack, "ceph-osd", "-f", "-i", index))
    run_command("ceph osd pool create rbd 64")
    run_command("rbd pool init rbd")
    run_command(f"rbd create volume --size {volume_size >> 20}M")
    return Target([{"ioengine": "rbd", "pool": "rbd", "rbdname": "volume"}], volume_size,
                  {"server": osd_pids, "controller": [monitor_pid]})
