"""A Linux guest that runs a whole local cluster, so that its hosts can map kernel block devices."""

import fcntl
import json
import lzma
import os
import re
import shlex
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from .guest import KERNEL_ARGUMENTS, Guest
from .guest_image import IMAGE_DIRECTORY, download_kernel, pack_initramfs
from .paths import REPOSITORY_ROOT, SIDEWINDER_EXECUTABLE

# Another choice is linux-image-6.12-cloud-amd64.
KERNEL_PACKAGE = os.environ.get("SIDEWINDER_GUEST_KERNEL", "linux-image-cloud-amd64")
# The shell prefers busybox's programs, whose dd writes through the page cache despite oflag=direct.
PROGRAMS = ("/usr/bin/etcd", "/usr/bin/fio", "/usr/bin/nbdcopy", "/usr/bin/setpriv", "/sbin/mke2fs",
            "/sbin/e2fsck", "/sbin/resize2fs", "/bin/dd")
USER_ID = 999
CPU_MODEL = "qemu64,+popcnt,+ssse3,+sse4.1,+sse4.2"  # The level x86-64-v2. A server needs POPCNT.


def unpack_kernel(package: str) -> Path:
    """Returns a directory with vmlinuz and nbd.ko. Safe to call from concurrent processes."""
    directory = IMAGE_DIRECTORY / package
    directory.mkdir(parents=True, exist_ok=True)
    with open(directory / "lock", "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not (directory / "vmlinuz").exists():
            with tempfile.TemporaryDirectory(dir=directory) as work_directory:
                package_root = download_kernel(Path(work_directory), package)
                module = next(package_root.rglob("nbd.ko*"))
                content = module.read_bytes()
                if module.suffix == ".xz":
                    content = lzma.decompress(content)
                (directory / "nbd.ko").write_bytes(content)
                next(package_root.glob("boot/vmlinuz-*")).rename(directory / "vmlinuz")
    return directory


def copy_programs(root: Path) -> None:
    """Copies the programs, and their libraries, from this machine."""
    programs = [str(SIDEWINDER_EXECUTABLE), *PROGRAMS]
    (root / "usr/bin").mkdir(parents=True)
    subprocess.run(["strip", "-o", root / "usr/bin/sidewinder", SIDEWINDER_EXECUTABLE], check=True)
    for program in PROGRAMS:
        shutil.copy(program, root / "usr/bin")
    libraries = subprocess.run(["ldd", *programs], capture_output=True, text=True).stdout
    for library in set(re.findall(r"(/\S+) \(0x", libraries)):
        (root / library[1:]).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(library, root / library[1:])


def read_packaged_capabilities() -> list[str]:
    """Returns those that sidewinder-kernel-nbd grants, as setpriv names them."""
    text = (REPOSITORY_ROOT / "packaging/kernel_nbd/capabilities.conf").read_text()
    (names,) = re.findall(r"AmbientCapabilities=([A-Z_ ]+)", text)
    return [name.removeprefix("CAP_").lower() for name in names.split()]


class HostGuest(Guest):
    """Has no nbd driver until `insmod /nbd.ko`. Its cluster has only the packaged capabilities."""

    def __init__(self, kernel_package: str = KERNEL_PACKAGE) -> None:
        kernel_directory = unpack_kernel(kernel_package)
        with tempfile.TemporaryDirectory() as work_directory:
            root, initramfs = Path(work_directory, "root"), Path(work_directory, "initramfs")
            copy_programs(root)
            shutil.copy(kernel_directory / "nbd.ko", root)
            initramfs.write_bytes(pack_initramfs(root, modules=()))
            # With two emulated CPUs, Linux would read every time from the HPET, which is slow.
            kernel_arguments = f"{KERNEL_ARGUMENTS} tsc=reliable mitigations=off"
            super().__init__(["-smp", "2", "-cpu", CPU_MODEL, "-append", kernel_arguments], memory_size="2G",
                             boot_files=(kernel_directory / "vmlinuz", initramfs))
        self.run("ip link set lo up && chmod 755 / && chmod 1777 /tmp")

    def run_sidewinder(self, *arguments: object, dropped_capability: str = "") -> str:
        capabilities = ",".join(f"+{name}" for name in read_packaged_capabilities()
                                if name != dropped_capability)
        return self.run(
            f"ulimit -l unlimited; PATH=/usr/bin:/bin /usr/bin/setpriv --reuid {USER_ID} --regid {USER_ID} "
            f"--clear-groups --no-new-privs --inh-caps {capabilities} --ambient-caps {capabilities} "
            f"sidewinder {shlex.join(map(str, arguments))} --cluster /tmp/cluster", timeout=300)

    def run_json(self, *arguments: object) -> Any:
        output = self.run_sidewinder(*arguments, "--json")
        return json.loads(output[output.index("{"):])  # Warnings precede the document.

    def start_cluster(self, *options: str) -> None:
        self.run_sidewinder("cluster", "up", "--servers", 2, "--disks-per-server", 1, "--disk-size", "4G",
                            "--hosts", 2, "--transport", "plaintext", *options)

    def attach_device(self, volume_name: str, host: str = "host0", *options: str) -> str:
        """Returns the device's path."""
        return str(self.run_json("volume", "attach", volume_name, "--host", host, "--frontend", "kernel-nbd",
                                 *options)["device_path"])

    def read_fio_report(self, path: str) -> Any:
        """Returns the first job."""
        output = self.run(f"tr -d ' \\n' <{path}; echo")
        return json.loads(output[output.index("{"):])["jobs"][0]
