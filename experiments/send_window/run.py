#!/usr/bin/python3
"""Runs 15 volumes through a relay that forwards packets in bursts, or at a limited rate. See README.md."""

import argparse
import collections
import fcntl
import json
import multiprocessing
import os
import random
import select
import signal
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "bench"))
from harness import SIDEWINDER_EXECUTABLE, Load  # noqa: E402
from harness.deployment import list_node_directories, place_nodes, start_node, write_deployment  # noqa: E402

LOCAL_ADDRESS, RELAYED_ADDRESS = "10.9.0.1", "10.9.0.2"
TUNSETIFF, TUN_FLAGS = 0x400454CA, 0x1001


def relay_packets(device: int, max_pause_seconds: float, bytes_per_second: float) -> None:
    """Returns each packet with its addresses exchanged, which leaves its checksums valid."""
    queue: collections.deque[tuple[float, bytes]] = collections.deque()
    queue_end_time = 0.0
    while True:
        time.sleep(random.uniform(0, max_pause_seconds) + 0.0005)
        while select.select([device], [], [], 0)[0]:
            packet = os.read(device, 65536)
            queue_end_time = max(queue_end_time, time.monotonic()) + len(packet) / bytes_per_second
            queue.append((queue_end_time, packet[:12] + packet[16:20] + packet[12:16] + packet[20:]))
        packets = []
        while queue and queue[0][0] <= time.monotonic():
            packets.append(queue.popleft()[1])
        for packet in packets:
            os.write(device, packet)


def open_tunnel() -> int:
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"relay", TUN_FLAGS))
    for command in ("link set lo up", f"address add {LOCAL_ADDRESS}/24 dev relay",
                    "link set relay up mtu 9000 txqueuelen 10000"):
        subprocess.run(["ip", *command.split()], check=True)
    return device


def run_load(directory: Path, rate: float) -> None:
    volumes = json.loads(subprocess.check_output(
        [SIDEWINDER_EXECUTABLE, "volume", "provision", *(f"vol{index}=50G" for index in range(15)),
         "--host=host0", "--json", f"--config={directory}/files/admin/admin.toml"]))
    names = [volume["name"] for volume in volumes]
    with Load({volume["name"]: volume["nbd_uri"] for volume in volumes}, rate=rate, volume_skew=1.5) as load:
        time.sleep(20)
        load.discard_backlog()
        report = load.stop()
    waits = report.document["phases"]["initial"]["max_ms_by_volume"]
    print(f"{report.get_latency('all')['count']} requests; longest wait of the busiest volume "
          f"{waits[names[0]]:.0f} ms, and of the quiet half {max(waits[name] for name in names[7:]):.0f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--max-pause-seconds", type=float, default=0)
    parser.add_argument("--bytes-per-second", type=float, default=1e12)
    parser.add_argument("--rate", type=float, default=1000)
    options = parser.parse_args()
    multiprocessing.Process(target=relay_packets, daemon=True,
                            args=(open_tunnel(), options.max_pause_seconds, options.bytes_per_second)).start()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        servers = place_nodes("server", [LOCAL_ADDRESS], 2)
        others = [place_nodes(role, [LOCAL_ADDRESS])[0] for role in ("etcd", "controller", "host")]
        write_deployment(directory / "files", servers + others,
                         {"disks": ["disk.img"], "create_disk_size": "4T"})
        for server in servers:
            path = directory / "files/machines" / LOCAL_ADDRESS / server.name / "server.toml"
            text = path.read_text().replace(f'domain = "{LOCAL_ADDRESS}"', f'domain = "{server.name}"')
            path.write_text(f'data_advertise_address = "{RELAYED_ADDRESS}:{server.first_port + 1}"\n{text}')
        try:
            for node_directory in list_node_directories(directory / "files"):
                start_node(node_directory, directory, directory)
            time.sleep(8)
            run_load(directory, options.rate)
        finally:
            for path in directory.glob("*/pid"):
                os.kill(int(path.read_text()), signal.SIGKILL)
            time.sleep(1)


if __name__ == "__main__":
    main()
