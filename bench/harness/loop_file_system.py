"""A private ext4 file system that can be frozen, so that its writers block in the kernel."""

import os
import subprocess
import tempfile
from pathlib import Path
from typing import Optional

# Runs when its standard input closes, so nothing stays frozen even if this process receives SIGKILL.
CLEANUP_SCRIPT = """read -r _
if mountpoint -q "$0/mount"; then fsfreeze --unfreeze "$0/mount"; umount --lazy "$0/mount"; fi
rm -rf --one-file-system -- "$0"
"""


def can_mount_loop_devices() -> bool:
    return os.geteuid() == 0 and os.path.exists("/dev/loop-control")


class LoopFileSystem:
    """Backed by a sparse image below TMPDIR, or on `parent`, whose freeze then stalls the device.

    Use it as a context manager."""

    def __init__(self, parent: Optional["LoopFileSystem"] = None, size: str = "8G") -> None:
        self._size = size
        parent_directory = parent.mount_point if parent else None
        self._directory = Path(tempfile.mkdtemp(prefix="sw-loop-", dir=parent_directory))
        self.mount_point: Path = self._directory / "mount"
        self._cleanup_process = subprocess.Popen(
            ["sh", "-c", CLEANUP_SCRIPT, self._directory], start_new_session=True,
            stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def __enter__(self) -> "LoopFileSystem":
        image = self._directory / "image"
        image.touch()
        self.mount_point.mkdir()
        subprocess.run(["mkfs.ext4", "-q", "-b", "4096", "-N", "2048", image, self._size], check=True)
        # A journal commit that waits for a stalled device blocks the submission of writes.
        subprocess.run(["mount", "-o", "loop,commit=1", image, self.mount_point], check=True)
        return self

    def __exit__(self, *exception: object) -> None:
        self._cleanup_process.communicate()

    def adopt_path(self, path: Path) -> None:
        """Moves the file or directory `path` onto this file system and leaves a symbolic link to it."""
        destination = self.mount_point / f"{path.parent.name}-{path.name}"
        subprocess.run(["mv", path, destination], check=True)
        subprocess.run(["sync", "--file-system", destination], check=True)
        path.symlink_to(destination)

    def freeze(self) -> None:
        self._run_fsfreeze("--freeze")

    def thaw(self) -> None:
        self._run_fsfreeze("--unfreeze")

    def _run_fsfreeze(self, option: str) -> None:
        # On any other directory, fsfreeze would freeze the file system that contains it.
        if not self.mount_point.is_mount():
            raise RuntimeError(f"{self.mount_point} is not a mount point")
        subprocess.run(["fsfreeze", option, self.mount_point], check=True)
