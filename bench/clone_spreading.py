#!/usr/bin/python3
"""Clones one image many times, and runs Linux guests from some of the clones while they spread."""

import argparse
import hashlib
import random
import shutil
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Optional, Sequence

from harness import Cluster, Guest, build_nbd_arguments, build_vhost_user_arguments, connect_nbd, wait_until
from harness.benchmark import Summary, create_argument_parser, log_progress, start_benchmark_cluster

MIB = 1 << 20
FILE_SIZE = 4 * MIB
SAMPLE_SIZE = 64 << 10
# Appends to a file on the clone and to a copy in the guest's memory.
WRITER_SCRIPT = ("while [ ! -e /tmp/stop ]; do head -c 5000 /dev/urandom | tee -a /tmp/log >>/mnt/log; sync; "
                 "sleep 0.2; done; touch /tmp/stopped")


def parse_arguments(command_line: Optional[Sequence[str]] = None) -> argparse.Namespace:
    parser = create_argument_parser("clone_spreading", __doc__)
    parser.add_argument("--servers", type=int, default=12, help="number of servers")
    parser.add_argument("--disks-per-server", type=int, default=2, help="each disk will hold the image")
    parser.add_argument("--clones", type=int, default=200, help="number of clones of 50 GiB")
    parser.add_argument("--image-mib", type=int, default=2048, help="size of the image, which is full")
    parser.add_argument("--guests", type=int, default=2, help="guests before the moves, and as many after")
    return parser.parse_args(command_line)


def create_image(cluster: Cluster, size: int, seed: int) -> Path:
    """Makes the snapshot image@base: ext4 with a shell, random files and their checksums. Returns a copy."""
    root, image_path = cluster.directory / "root", cluster.directory / "image.raw"
    root.mkdir()
    shutil.copy("/bin/busybox", root)
    generator = random.Random(seed)
    with open(root / "checksums", "w") as checksums:
        for index in range((int(0.94 * size) - 20 * MIB) // FILE_SIZE):
            data = generator.randbytes(FILE_SIZE)
            (root / f"file{index}").write_bytes(data)
            print(f"{hashlib.md5(data).hexdigest()}  file{index}", file=checksums)
    subprocess.run(["/sbin/mkfs.ext4", "-q", "-d", root, image_path, f"{size // MIB}M"], check=True)
    shutil.rmtree(root)
    cluster.create_volume("image", str(size))
    subprocess.run(["nbdcopy", image_path, cluster.attach_volume("image")], check=True)
    cluster.run("volume", "detach", "image")
    cluster.run("snapshot", "create", "base", "image", "--wait")
    return image_path


def create_clone(cluster: Cluster, index: int, image_size: int) -> float:
    """Writes the clone's name after the image. Returns the seconds until that write has completed."""
    start_time = time.monotonic()
    cluster.run("volume", "create", f"vm{index}", "--from-snapshot", "image@base", "--size", "50G")
    with connect_nbd(cluster.attach_volume(f"vm{index}", f"host{index % 2}")) as client:
        client.pwrite(f"vm{index}".ljust(512).encode(), image_size)
    return time.monotonic() - start_time


def start_guest(cluster: Cluster, stack: ExitStack, name: str, uses_nbd: bool) -> Guest:
    attachment = cluster.get_volume(name)["attachment"]
    guest = stack.enter_context(Guest(build_nbd_arguments(attachment["nbd_uri"]) if uses_nbd
                                      else build_vhost_user_arguments(attachment["vhost_user_socket_path"])))
    guest.run(f"mount -t ext4 /dev/vda /mnt; ({WRITER_SCRIPT}) >/tmp/errors 2>&1 &")
    return guest


def check_guest(guest: Guest) -> None:
    """Raises RuntimeError unless the clone has every file of the image, and the guest's writes."""
    guest.run("touch /tmp/stop; until [ -e /tmp/stopped ]; do sleep 0.1; done; umount /mnt && "
              "mount -t ext4 /dev/vda /mnt && test ! -s /tmp/errors && cmp /tmp/log /mnt/log && "
              "chroot /mnt /busybox md5sum -cs checksums", timeout=900)
    if errors := guest.list_io_errors():
        raise RuntimeError(f"the guest has logged {errors}")


def has_expected_samples(name: str, uri: str, image_path: Path) -> bool:
    image_size = image_path.stat().st_size
    with connect_nbd(uri) as client, image_path.open("rb") as image:
        for offset in random.Random(name).sample(range(0, image_size, SAMPLE_SIZE), 32):
            image.seek(offset)
            if client.pread(SAMPLE_SIZE, offset) != image.read(SAMPLE_SIZE):
                return False
        return bool(client.pread(512, image_size) == name.ljust(512).encode())


def list_disks_by_clone(cluster: Cluster) -> dict[str, set[tuple[str, int]]]:
    return {name: {(replica["server"], replica["disk"]) for replica in volume["replicas"]}
            for name, volume in cluster.list_volumes().items() if name != "image"}


def count_replicas_on_fullest_disk(cluster: Cluster) -> int:
    return max(Counter(disk for disks in list_disks_by_clone(cluster).values() for disk in disks).values())


def wait_for_spreading(cluster: Cluster, max_replica_count: float, waits_for_moves: bool) -> None:
    def has_spread() -> bool:
        is_moving = waits_for_moves and len(cluster.run_json("status")["moves"]) > 0
        return not is_moving and count_replicas_on_fullest_disk(cluster) <= max_replica_count

    wait_until(has_spread, f"no disk has over {max_replica_count:.1f} replicas", timeout=900, interval=1)


def run_benchmark(arguments: argparse.Namespace) -> Summary:
    image_size = arguments.image_mib * MIB
    disk_count = arguments.servers * arguments.disks_per_server
    mean_count = 2 * arguments.clones / disk_count
    summary = Summary(f"{arguments.clones} clones of {arguments.image_mib} MiB on {disk_count} disks")
    with start_benchmark_cluster(arguments, servers=arguments.servers, hosts=2,
                                 disks_per_server=arguments.disks_per_server) as cluster, \
            ExitStack() as stack, ThreadPoolExecutor(4) as executor:
        image_path = create_image(cluster, image_size, arguments.seed)
        first_count = max(20, arguments.guests)  # Too few to spread.
        start_time = time.monotonic()
        durations = [create_clone(cluster, index, image_size) for index in range(first_count)]
        summary.add_target(f"the first {first_count} clones in turn, s", time.monotonic() - start_time, 5)
        guests = {f"vm{index}": start_guest(cluster, stack, f"vm{index}", uses_nbd=index % 2 == 1)
                  for index in range(arguments.guests)}
        source_disks = list_disks_by_clone(cluster)["vm0"]

        start_time = time.monotonic()
        durations += executor.map(lambda index: create_clone(cluster, index, image_size),
                                  range(first_count, arguments.clones))
        summary.add_figure("the others, four at a time, s", time.monotonic() - start_time)
        summary.add_target("slowest clone with its attach and first write, s", max(durations), 1)
        log_progress("waiting until the clones have spread")
        wait_for_spreading(cluster, 2 * mean_count, waits_for_moves=False)
        summary.add_figure("until no disk has over twice the mean, s", time.monotonic() - start_time)
        wait_for_spreading(cluster, max(12, 1.5 * mean_count), waits_for_moves=True)
        summary.add_figure("replicas on the fullest disk", count_replicas_on_fullest_disk(cluster),
                           f"the mean is {mean_count:.1f}")
        disks = [disk["report"] for server in cluster.list_servers().values() for disk in server["disks"]]
        image_bytes = cluster.run_json("snapshot", "show", "image@base")["allocated_bytes"]
        summary.add_requirement("space on the fullest disk, % of the image's",
                                100 * max(disk["allocated_bytes"] for disk in disks) // image_bytes, 199)

        disks_by_clone = list_disks_by_clone(cluster)
        summary.add_figure("guests that ran through a move",
                           sum(disks_by_clone[name] != source_disks for name in guests))
        spread_names = [name for name, disks in disks_by_clone.items()
                        if disks != source_disks and name not in guests]
        spread_names.sort(key=lambda name: len(disks_by_clone[name] & source_disks))
        for index, name in enumerate(spread_names[:arguments.guests]):
            guests[name] = start_guest(cluster, stack, name, uses_nbd=index % 2 == 1)
        summary.add_requirement("ejections", len(cluster.list_ejections()))
        log_progress("checking the contents without one of the source's servers")
        cluster.run("cluster", "kill", min(source_disks)[0])
        list(executor.map(check_guest, guests.values()))
        summary.add_minimum_requirement("guests that verified every file", len(guests), 2 * arguments.guests)
        summary.add_requirement("other clones with a wrong sample", sum(
            not has_expected_samples(name, volume["nbd_uri"], image_path)
            for name, volume in cluster.list_volumes().items() if name != "image" and name not in guests))
    return summary


if __name__ == "__main__":
    run_benchmark(parse_arguments()).print_and_exit()
