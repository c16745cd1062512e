"""Builds the guest's kernel and initramfs in build/guest from Debian packages, without installing them."""

import fcntl
import re
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import Sequence

from .paths import REPOSITORY_ROOT

IMAGE_DIRECTORY = REPOSITORY_ROOT / "build/guest"
KERNEL_PATH = IMAGE_DIRECTORY / "vmlinuz"
INITRAMFS_PATH = IMAGE_DIRECTORY / "initramfs.cpio"
READY_MARKER = "guest-is-ready"

# In dependency order.
MODULES = ("virtio_ring", "virtio", "virtio_pci_legacy_dev", "virtio_pci_modern_dev", "virtio_pci",
           "virtio_blk")
INIT_SCRIPT = f"""#!/bin/busybox sh
/bin/busybox --install -s /bin
mkdir -p /dev /proc /sys /mnt /tmp
mount -t devtmpfs dev /dev
mount -t proc proc /proc
mount -t sysfs sys /sys
for module in $(cat /modules); do insmod /$module.ko; done
stty -echo -onlcr
echo {READY_MARKER}
while read -r command; do
  sh -c "$command" </dev/null
  echo "exit-status=$?"
done
"""


def download_kernel(work_directory: Path, meta_package: str = "linux-image-cloud-amd64") -> Path:
    """Returns the root of the unpacked kernel package that `meta_package` depends on."""
    dependencies = subprocess.check_output(["apt-cache", "depends", meta_package], text=True)
    package = re.findall(r"Depends: (linux-image-\d\S+)", dependencies)[0]
    subprocess.run(["apt-get", "-qq", "download", package], cwd=work_directory, check=True)
    package_root = work_directory / "kernel"
    subprocess.run(["dpkg", "-x", next(work_directory.glob("*.deb")), package_root], check=True)
    return package_root


def build_initramfs(package_root: Path, root: Path) -> bytes:
    root.mkdir()
    for module in MODULES:
        shutil.copy(next(package_root.rglob(f"{module}.ko")), root)
    return pack_initramfs(root, MODULES)


def pack_initramfs(root: Path, modules: Sequence[str]) -> bytes:
    """Adds a shell to `root`, and an init script that loads `modules` from there."""
    (root / "bin").mkdir()
    shutil.copy("/bin/busybox", root / "bin")  # From busybox-static.
    (root / "modules").write_text(" ".join(modules))
    (root / "init").write_text(INIT_SCRIPT)
    (root / "init").chmod(0o755)
    file_list = "\n".join(str(path.relative_to(root)) for path in sorted(root.rglob("*")))
    return subprocess.check_output(["cpio", "--create", "--format=newc", "--quiet"], cwd=root,
                                   input=file_list.encode())


def build_guest_image() -> None:
    """Creates KERNEL_PATH and INITRAMFS_PATH unless they exist. Safe to call from concurrent processes."""
    IMAGE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with open(IMAGE_DIRECTORY / "lock", "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if KERNEL_PATH.exists():
            return
        with tempfile.TemporaryDirectory(dir=IMAGE_DIRECTORY) as work_directory:
            package_root = download_kernel(Path(work_directory))
            INITRAMFS_PATH.write_bytes(build_initramfs(package_root, Path(work_directory) / "initramfs"))
            next(package_root.glob("boot/vmlinuz-*")).rename(KERNEL_PATH)
