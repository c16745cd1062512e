"""Builds modified copies of the product outside the source tree."""

import contextlib
import re
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]


class Substitution(NamedTuple):
    """Replaces the only occurrence of `old_text`, ignoring whitespace, in the file src/`path`."""

    path: str
    old_text: str
    new_text: str

    def apply_to(self, source: str) -> str:
        pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", self.old_text)))
        result, match_count = re.subn(pattern, lambda _: self.new_text, source)
        if match_count != 1:
            raise ValueError(f"src/{self.path} has {match_count} matches of {self.old_text!r}, expected 1")
        return result


class VariantBuilder:
    def __init__(self, directory: Path, job_count: int) -> None:
        self._directory = directory
        self._job_count = job_count
        shutil.copytree(REPOSITORY_ROOT, directory, ignore=shutil.ignore_patterns("build", ".git"))
        self._run_quietly("cmake", "--preset", "release")

    def build_variant(self, target: str, substitutions: list[Substitution]) -> Path:
        """Returns the executable, which the next call overwrites."""
        original_sources: dict[Path, str] = {}
        for substitution in substitutions:
            path = self._directory / "src" / substitution.path
            original_sources.setdefault(path, path.read_text())
            path.write_text(substitution.apply_to(path.read_text()))
        self._run_quietly("ninja", "-C", "build/release", f"-j{self._job_count}", target)
        for path, source in original_sources.items():
            path.write_text(source)
        return self._directory / "build/release/bin" / target

    def _run_quietly(self, *command: str) -> None:
        result = subprocess.run(command, cwd=self._directory, stdout=subprocess.PIPE, text=True)
        if result.returncode != 0:
            raise RuntimeError(f"{command[0]} failed:\n{result.stdout}")


@contextlib.contextmanager
def open_variant_builder(job_count: int) -> Iterator[VariantBuilder]:
    with tempfile.TemporaryDirectory() as directory:
        yield VariantBuilder(Path(directory, "source"), job_count)
