"""Closed-loop measurements with fio or the vhost-user driver, with the CPU use of every process."""

import json
import subprocess
import time
from dataclasses import dataclass, field
from typing import Any, Mapping, Sequence

from .cpu_usage import read_cpu_seconds
from .options import format_options
from .paths import BUILD_DIRECTORY

WARM_UP_SECONDS = 1


@dataclass(frozen=True)
class Workload:
    pattern: str  # A value of fio's --rw.
    request_size: int
    queue_depth: int
    fio_options: Mapping[str, object] = field(default_factory=lambda: {"norandommap": True})

    def is_write(self) -> bool:
        return self.pattern.endswith("write")


@dataclass(frozen=True)
class Target:
    """The volumes of a running storage system."""

    fio_jobs: Sequence[Mapping[str, object]]
    volume_size: int
    pids_by_role: Mapping[str, Sequence[int]] = field(default_factory=dict)
    vhost_user_sockets: Sequence[str] = ()


@dataclass(frozen=True)
class Measurement:
    iops: float
    mean_latency_us: float
    cores_by_role: Mapping[str, float]


def build_fio_command(target: Target, **options: object) -> list[str]:
    command = ["fio", "--thread", "--group_reporting", "--output-format=json", "--direct=1", "--randrepeat=0",
               f"--size={target.volume_size}"]
    for job_options in [options, *(dict(name="job") | dict(job) for job in target.fio_jobs)]:
        command += [f"--{name}" if value is True else f"--{name}={value}"
                    for name, value in job_options.items()]
    return command


def run_fio(target: Target, **options: object) -> None:
    subprocess.run(build_fio_command(target, **options), stdout=subprocess.DEVNULL, check=True)


def fill_volumes(target: Target) -> None:
    run_fio(target, rw="write", bs="1m", iodepth=8)


def verify_random_writes(target: Target) -> None:
    """Raises CalledProcessError unless a sample of random writes reads back intact."""
    run_fio(Target(target.fio_jobs[:1], target.volume_size), rw="randwrite", bs="4k", iodepth=128,
            number_ios=2000, verify="crc32c", verify_state_save=0)


def run_clients(commands: Sequence[Sequence[str]], target: Target,
                seconds: float) -> tuple[list[Any], dict[str, float]]:
    """Returns the JSON output of each command, and the cores in use for `seconds` after the warm-up."""
    clients = [subprocess.Popen(command, stdout=subprocess.PIPE, text=True) for command in commands]
    pids_by_role = dict(target.pids_by_role, client=[client.pid for client in clients])

    def read_seconds_after(delay: float) -> tuple[float, dict[str, float]]:
        time.sleep(delay)
        return time.monotonic(), {role: sum(map(read_cpu_seconds, pids))
                                  for role, pids in pids_by_role.items()}

    start_time, start_seconds = read_seconds_after(WARM_UP_SECONDS)
    end_time, end_seconds = read_seconds_after(seconds)
    outputs = [client.communicate()[0] for client in clients]
    for client, output in zip(clients, outputs):
        if client.returncode != 0:
            raise subprocess.CalledProcessError(client.returncode, client.args, output)
    # fio's NBD engine prints a line before the document.
    return ([json.loads(output[output.index("{"):]) for output in outputs],
            {role: (end_seconds[role] - start_seconds[role]) / (end_time - start_time)
             for role in pids_by_role})


def measure_with_fio(target: Target, workload: Workload, seconds: int) -> Measurement:
    command = build_fio_command(target, rw=workload.pattern, bs=workload.request_size,
                                iodepth=workload.queue_depth, time_based=True, runtime=seconds,
                                ramp_time=WARM_UP_SECONDS, **workload.fio_options)
    documents, cores_by_role = run_clients([command], target, seconds)
    result = documents[0]["jobs"][0]["write" if workload.is_write() else "read"]
    return Measurement(result["iops"], result["lat_ns"]["mean"] / 1000, cores_by_role)


def measure_with_vhost_driver(target: Target, workload: Workload, seconds: int) -> Measurement:
    """Requires a random `workload.pattern`."""
    options = format_options({"queue_depth": workload.queue_depth, "request_size": workload.request_size,
                              "write_fraction": int(workload.is_write()), "working_set": target.volume_size,
                              "seconds": WARM_UP_SECONDS + seconds, "skip_fill": True})
    documents, cores_by_role = run_clients(
        [[str(BUILD_DIRECTORY / "bin/sidewinder-vhost-driver"), socket_path, *options]
         for socket_path in target.vhost_user_sockets], target, seconds)
    iops = sum(document["iops"] for document in documents)
    mean_latency_ms = sum(document["mean_ms"] * document["iops"] for document in documents) / iops
    return Measurement(iops, 1000 * mean_latency_ms, cores_by_role)
