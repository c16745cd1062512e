"""Figures of repeated runs, shown as median (minimum-maximum)."""

import json
import statistics
from pathlib import Path
from typing import Sequence

from .benchmark import log_progress


def format_number(value: float) -> str:
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def format_samples(samples: Sequence[float]) -> str:
    if len(samples) < 2:
        return format_number(samples[0]) if samples else "-"
    median, minimum, maximum = map(format_number, (statistics.median(samples), min(samples), max(samples)))
    return f"{median} ({minimum}-{maximum})"


class ResultTable:
    def __init__(self, columns: Sequence[str]) -> None:
        self._columns = columns
        self.samples: dict[str, dict[str, list[float]]] = {}  # By row, then by column.

    def __str__(self) -> str:
        lines = [["", *self._columns]]
        for row, samples in self.samples.items():
            lines.append([row, *(format_samples(samples.get(column, [])) for column in self._columns)])
        widths = [max(map(len, cells)) for cells in zip(*lines)]
        return "\n".join("  ".join(map(str.ljust, line, widths)).rstrip() for line in lines)

    def add_sample(self, row: str, column: str, value: float) -> None:
        log_progress(f"{column}: {row}: {format_number(value)}")
        self.samples.setdefault(row, {}).setdefault(column, []).append(value)

    def save_and_print(self, output_directory: Path) -> None:
        output_directory.mkdir(parents=True, exist_ok=True)
        (output_directory / "report.json").write_text(json.dumps(self.samples, indent=1))
        print(self)
