"""Unpacks programs from Debian packages into build/programs, without installing them."""

import fcntl
import subprocess
import tempfile
from pathlib import Path
from typing import Sequence

from .paths import REPOSITORY_ROOT

PROGRAM_DIRECTORY = REPOSITORY_ROOT / "build/programs"


def download_packages(suite: str, packages: Sequence[str], work_directory: Path) -> list[Path]:
    """Returns the archives of `packages` and their dependencies. Leaves the system's apt as it is.

    A `suite` such as trixie-backports takes the dependencies that it lacks from its release.
    """
    mirror_uri = subprocess.check_output(
        ["apt-get", "indextargets", "--format", "$(REPO_URI)", "Label: Debian"], text=True).split()[0]
    (work_directory / "sources.list").write_text("".join(
        f"deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] {mirror_uri} {name} main\n"
        for name in {suite, suite.removesuffix("-backports")}))
    for name in ("lists/partial", "archives/partial", "sources.list.d"):
        (work_directory / name).mkdir(parents=True)
    (work_directory / "status").touch()
    paths = {"Etc::SourceList": "sources.list", "Etc::SourceParts": "sources.list.d", "State::Lists": "lists",
             "State::Status": "status", "State::Extended_States": "extended_states", "Cache": "."}
    apt_get = ["apt-get", "-qq", *(f"-oDir::{key}={work_directory / name}" for key, name in paths.items())]
    subprocess.run([*apt_get, "update"], check=True)
    subprocess.run([*apt_get, "install", "--download-only", "--no-install-recommends",
                    "--target-release", suite, *packages], check=True)
    return sorted(work_directory.glob("archives/*.deb"))


def unpack_packages(suite: str, packages: Sequence[str]) -> Path:
    """Returns a root directory with `packages` and their dependencies. Safe in concurrent processes."""
    root = PROGRAM_DIRECTORY / "_".join([suite, *packages])
    PROGRAM_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with open(f"{root}.lock", "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not root.exists():
            with tempfile.TemporaryDirectory(dir=PROGRAM_DIRECTORY) as work_directory:
                for archive in download_packages(suite, packages, Path(work_directory)):
                    subprocess.run(["dpkg", "-x", archive, f"{work_directory}/root"], check=True)
                Path(work_directory, "root").rename(root)
    return root


def unpack_qemu(suite: str, program: str = "qemu-system-x86_64") -> list[str]:
    """Returns the command that runs `program` of that suite's QEMU with its own libraries and firmware."""
    root = unpack_packages(suite, ["qemu-system-x86", "qemu-utils", "qemu-block-extra"])
    library_directory = f"{root}/usr/lib/x86_64-linux-gnu"
    firmware_options = ["-L", f"{root}/usr/share/qemu", "-L", f"{root}/usr/share/seabios"]
    return ["env", f"QEMU_MODULE_DIR={library_directory}/qemu", f"{library_directory}/ld-linux-x86-64.so.2",
            "--library-path", library_directory, f"{root}/usr/bin/{program}",
            *(firmware_options if program.startswith("qemu-system") else [])]
