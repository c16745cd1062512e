#!/usr/bin/python3
"""Measures the mass freeze's first seconds of load, with sparse or with written journals."""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "bench"))

from harness import Load  # noqa: E402
from harness.benchmark import create_argument_parser, start_benchmark_cluster  # noqa: E402
from harness.phase_meter import PhaseMeter  # noqa: E402

FIRST_UNUSED_JOURNAL_MIB = 44  # Of a new disk of 8 TiB in format 4.
DISK_SIZE = 8 << 40


def write_journal(path: Path) -> None:
    length_mib = 192 if "server0" in path.parts else 48
    subprocess.run(["dd", "if=/dev/zero", f"of={path}", "bs=1M", f"seek={FIRST_UNUSED_JOURNAL_MIB}",
                    f"count={length_mib}", "oflag=direct", "conv=notrunc,fsync", "status=none"], check=True)


def main() -> None:
    parser = create_argument_parser("written_journals", __doc__)
    parser.add_argument("--writes-journals", action="store_true")
    parser.add_argument("--rate", type=float, default=28000)
    parser.set_defaults(data_directory=Path("/var/tmp"))
    arguments = parser.parse_args()
    with start_benchmark_cluster(arguments, servers=9, hosts=16, disks_per_server=24,
                                 disk_size="8T") as cluster:
        paths = [path for path in cluster.directory.glob("server*/**/*")
                 if path.is_file() and os.path.getsize(path) == DISK_SIZE]
        assert len(paths) == 9 * 24
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(write_journal, paths if arguments.writes_journals else []))
        volumes = cluster.create_attached_volumes(
            400, get_servers=lambda index: ("server0", f"server{1 + index % 8}"))
        with Load(volumes, rate=arguments.rate, seed=arguments.seed, threads=3, prefill=True,
                  connections=16) as load:
            meter = PhaseMeter(cluster, [load])
            meter.start_phase("first")
            time.sleep(10)
            meter.start_phase("end")
            usage = meter.phases["first"]
            print(f"RESULT writes_journals={arguments.writes_journals} goodput_iops={usage.goodput_iops:.0f} "
                  f"device_mib_per_second={sum(usage.get_per_second('bytes').values()) / 2**20:.0f} "
                  f"journal_latency_ms={usage.get_mean_device_latency_ms('guest_journal'):.0f}")


if __name__ == "__main__":
    main()
