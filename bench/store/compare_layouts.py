#!/usr/bin/python3
"""Runs each store workload on each layout in turn, and prints medians and ranges as Markdown tables."""

import argparse
import json
import statistics
import subprocess
import tempfile
from pathlib import Path

DEFAULT_PROGRAM = Path(__file__).parents[2] / "build/release/bin/sidewinder-store-benchmark"
WRITES = "--write-fraction 1 --hot-block-fraction 0"
READS = "--write-fraction 0 --hot-block-fraction 0 --prefill"
REFERENCE = "--volumes 16 --volume-size 128M --prefill"
SEQUENTIAL = "--request-size 256K --sequential --queue-depth 32"
WORKLOADS = {
    "write-4k": f"{WRITES} --prefill --request-size 4K",
    "write-4k-depth-1": f"{WRITES} --prefill --request-size 4K --queue-depth 1",
    "write-512": f"{WRITES} --prefill --request-size 512",
    "write-64k": f"{WRITES} --prefill --request-size 64K --queue-depth 32",
    "write-sequential": f"{WRITES} --prefill {SEQUENTIAL}",
    "first-write-4k": f"{WRITES} --request-size 4K --warmup 0s --duration 2s",
    "first-write-sequential": f"{WRITES} {SEQUENTIAL} --volume-size 3G --warmup 0s --duration 800ms",
    "read-4k": f"{READS} --request-size 4K",
    "read-sequential": f"{READS} {SEQUENTIAL}",
    "reference": REFERENCE,
    "reference-depth-1": f"{REFERENCE} --queue-depth 1",
    "burst": f"{REFERENCE} --burst --rate 5000 --queue-depth 8192 --duration 10s",
}
METRICS = [
    "iops", "mib_per_second", "write_p50_ms", "write_p99_ms", "write_max_ms", "disk_bytes_per_byte",
    "user_us_per_request", "system_us_per_request", "recovery_ms",
]


def run_load(program: Path, directory: str, layout: str, options: str) -> dict[str, float]:
    command = [str(program), "load", "--directory", directory, "--layout", layout, *options.split()]
    if "--duration" not in options:
        command += ["--duration", "3s"]
    report: dict[str, float] = json.loads(subprocess.check_output(command))
    return report


def run_workload(program: Path, directory: str, layout: str, options: str) -> dict[str, float]:
    """Runs on a fully written file, and so first fills any holes in it."""
    disk_path = Path(directory) / "store-benchmark.disk"
    if not disk_path.exists() or disk_path.stat().st_blocks * 512 < 0.999 * disk_path.stat().st_size:
        run_load(program, directory, "raw", "--prefill --volume-size 4G --warmup 0s --duration 0s")
    return run_load(program, directory, layout, options)


def format_number(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def format_cell(reports: list[dict[str, float]], metric: str) -> str:
    values = [report[metric] for report in reports if metric in report]
    if not values:
        return "-"
    median, minimum, maximum = map(format_number, (statistics.median(values), min(values), max(values)))
    return f"{median} ({minimum}-{maximum})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=DEFAULT_PROGRAM)
    parser.add_argument("--layouts", default="raw,journal")
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=WORKLOADS)
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    print(f"| workload | layout | {' | '.join(METRICS)} |\n|{' --- |' * (len(METRICS) + 2)}")
    with tempfile.TemporaryDirectory() as directory:
        for workload in arguments.workloads:
            reports: dict[str, list[dict[str, float]]] = {name: [] for name in arguments.layouts.split(",")}
            for layout in list(reports) * arguments.runs:
                report = run_workload(arguments.program, directory, layout, WORKLOADS[workload])
                reports[layout].append(report)
            for layout in reports:
                cells = [format_cell(reports[layout], metric) for metric in METRICS]
                print(f"| {workload} | {layout} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
