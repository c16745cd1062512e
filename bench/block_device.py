#!/usr/bin/python3
"""Compares the kernel block device with the NBD socket, inside a guest that runs the cluster.

The guest's CPU is emulated, so only the ratios carry over to a real host.
"""

import argparse
import statistics

from harness.host_guest import HostGuest

# The pattern, the request size and the queue depth.
WORKLOADS = (("randread", "4k", 1), ("randwrite", "4k", 1), ("randread", "4k", 32), ("randwrite", "4k", 32),
             ("read", "1M", 4), ("write", "1M", 4))


def measure_iops(guest: HostGuest, target: str, workload: tuple[str, str, int], seconds: int) -> float:
    pattern, request_size, depth = workload
    guest.run(f"fio --name=measure --thread {target} --rw={pattern} --bs={request_size} --iodepth={depth} "
              f"--size=64M --time_based --runtime={seconds} --output-format=json --output=/tmp/report")
    report = guest.read_fio_report("/tmp/report")
    return float(report["read"]["iops"] + report["write"]["iops"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=3, help="duration of each run")
    parser.add_argument("--repeats", type=int, default=3, help="alternating runs of each front end")
    arguments = parser.parse_args()
    with HostGuest() as guest:
        guest.run("insmod /nbd.ko")
        guest.start_cluster()
        for name in ("socket", "device"):
            guest.run_sidewinder("volume", "create", name, "--size", "64M")
        uri = guest.run_json("volume", "attach", "socket", "--host", "host0")["nbd_uri"]
        targets = (f"--ioengine=nbd --uri='{uri}'",
                   f"--ioengine=libaio --direct=1 --filename={guest.attach_device('device')}")
        for target in targets:
            guest.run(f"fio --name=fill --thread {target} --rw=write --bs=1M --size=64M --verify=crc32c")
        print("| Workload | Socket IOPS | Device IOPS | Ratio, median | Ratio, range |")
        for workload in WORKLOADS:
            runs = [[measure_iops(guest, target, workload, arguments.seconds) for target in targets]
                    for _ in range(arguments.repeats)]
            ratios = [device_iops / socket_iops for socket_iops, device_iops in runs]
            socket_iops, device_iops = (statistics.median(column) for column in zip(*runs))
            print("| {} {} depth {}".format(*workload), f"| {socket_iops:.0f} | {device_iops:.0f}",
                  f"| {statistics.median(ratios):.2f} | {min(ratios):.2f} to {max(ratios):.2f} |", flush=True)


if __name__ == "__main__":
    main()
