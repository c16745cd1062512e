"""Private cgroups that limit the CPU time or the device operations of processes."""

import os
import subprocess
import tempfile
from pathlib import Path

CGROUP_ROOT = Path("/sys/fs/cgroup")

# Runs when its standard input closes, so the cgroup is removed even if this process receives SIGKILL.
CLEANUP_SCRIPT = """read -r _
for attempt in $(seq 100); do
  for pid in $(cat "$0/cgroup.procs"); do echo "$pid" > "$0/../cgroup.procs"; done
  rmdir "$0" && exit
  sleep 0.1
done
"""


def is_version_1() -> bool:
    return (CGROUP_ROOT / "cpu/cgroup.procs").exists()


def can_create_cgroups() -> bool:
    if is_version_1():
        return all(os.access(CGROUP_ROOT / controller, os.W_OK) for controller in ("cpu", "blkio"))
    control_path = CGROUP_ROOT / "cgroup.subtree_control"
    return os.access(control_path, os.W_OK) and {"cpu", "io"} <= set(control_path.read_text().split())


class Cgroup:
    """A context manager. `controller` is "cpu" or "blkio", and matters only to version 1 of cgroups."""

    def __init__(self, controller: str) -> None:
        parent_directory = CGROUP_ROOT / controller if is_version_1() else CGROUP_ROOT
        self._directory = Path(tempfile.mkdtemp(prefix="sw-", dir=parent_directory))
        self._cleanup_process = subprocess.Popen(
            ["sh", "-c", CLEANUP_SCRIPT, self._directory], start_new_session=True,
            stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def __enter__(self) -> "Cgroup":
        return self

    def __exit__(self, *exception: object) -> None:
        self._cleanup_process.communicate()

    def _write_file(self, name: str, value: object) -> None:
        (self._directory / name).write_text(str(value))

    def add_process(self, pid: int) -> None:
        self._write_file("cgroup.procs", pid)

    def set_write_iops_limit(self, path: Path, iops: int) -> None:
        """Limits the writes to the device that holds `path`. An `iops` of 0 removes the limit."""
        device = path.stat().st_dev
        device_number = f"{os.major(device)}:{os.minor(device)}"
        if is_version_1():
            self._write_file("blkio.throttle.write_iops_device", f"{device_number} {iops}")
        else:
            self._write_file("io.max", f"{device_number} wiops={iops or 'max'}")

    def set_cpu_limit(self, core_count: float, period_seconds: float) -> None:
        period_microseconds = round(period_seconds * 1e6)
        quota_microseconds = round(core_count * period_microseconds)
        if is_version_1():
            self._write_file("cpu.cfs_period_us", period_microseconds)
            self._write_file("cpu.cfs_quota_us", quota_microseconds)
        else:
            self._write_file("cpu.max", f"{quota_microseconds} {period_microseconds}")
