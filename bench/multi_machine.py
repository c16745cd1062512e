#!/usr/bin/python3
"""Runs a cluster under verified reference traffic on several machines. bench/README.md has the steps."""

import argparse
import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import SIDEWINDER_EXECUTABLE, Load, LoadReport
from harness.cluster import get_volume_size_gib
from harness.deployment import list_node_directories, place_nodes, start_node, write_deployment


def prepare_files(options: argparse.Namespace) -> None:
    nodes = (place_nodes("etcd", options.control_machines)
             + place_nodes("controller", options.control_machines)
             + place_nodes("server", options.server_machines, options.servers_per_machine)
             + place_nodes("host", options.host_machines, options.hosts_per_machine))
    write_deployment(options.directory, nodes, {
        "disks": [f"disk{index}.img" for index in range(options.disks_per_server)],
        "create_disk_size": options.disk_size, "disk_bandwidth": "500M",
        "bandwidth": options.server_bandwidth})


def start_nodes(options: argparse.Namespace) -> None:
    for node_directory in list_node_directories(options.directory, options.machine):
        start_node(node_directory, options.data_directory, options.output_directory)


def attach_volumes(options: argparse.Namespace) -> None:
    def provision_host(host_index: int) -> dict[str, str]:
        host = hosts[host_index]
        arguments = [f"{host}-vol{index}={get_volume_size_gib(index * len(hosts) + host_index)}G"
                     for index in range(options.volumes_per_host)]
        output = subprocess.check_output(
            [SIDEWINDER_EXECUTABLE, "volume", "provision", *arguments, "--host", host, "--json",
             "--config", options.directory / "admin/admin.toml"])
        return {volume["name"]: volume["nbd_uri"] for volume in json.loads(output)}

    hosts = [path.name for path in list_node_directories(options.directory, options.machine, "host")]
    with ThreadPoolExecutor(max_workers=2) as executor:
        uris_by_host = list(executor.map(provision_host, range(len(hosts))))
    # The load generator's rates fall in this order, so it alternates between the hosts.
    volumes = dict(item for items in zip(*(uris.items() for uris in uris_by_host)) for item in items)
    (options.output_directory / "volumes.json").write_text(json.dumps(volumes))


def run_load(options: argparse.Namespace) -> None:
    volumes = json.loads((options.output_directory / "volumes.json").read_text())
    with Load(volumes, rate=0, threads=options.threads, working_set=options.working_set,
              state_file=options.data_directory / "load.state", history_file=options.history_file) as load:
        time.sleep(max(0, options.start_time - time.time()))
        for index, step in enumerate(options.steps):
            rate, seconds = step.split("x")
            load.start_phase(f"{index}:{step}")
            load.set_rate(float(rate))
            time.sleep(float(seconds))
        load.drain_requests(timeout=300)
        if options.read_back:
            load.read_back()
        (options.output_directory / "report.json").write_text(json.dumps(load.stop().document))


def summarize_reports(options: argparse.Namespace) -> None:
    reports = [LoadReport(json.loads(path.read_text())) for path in options.reports]
    print("Latencies are those of the worst machine.")
    for phase in sorted(name for name in reports[0].document["phases"] if ":" in name):
        seconds = float(phase.split("x")[1])
        request_count = sum(report.get_latency("all", phase)["count"] for report in reports)
        print(f"step {phase}: {request_count / seconds:,.0f} IOPS due")
        for request_class in ("write", "read", "overlapping_read"):
            latencies = [report.get_latency(request_class, phase) for report in reports]
            print(f"  {request_class:17}", *(f"{name}={max(latency[name] for latency in latencies):.1f}"
                                             for name in ("p50_ms", "p99_ms", "max_ms")))
    print(f"{sum(report.document['read_back_bytes'] for report in reports):,} bytes read back")
    failures = [report.get_failure_counts() for report in reports if report.get_failure_counts()]
    if failures:
        sys.exit(f"FAILED: {failures}")
    print("No wrong read, error or unanswered request.")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)

    prepare = commands.add_parser("prepare", help="write the certificates and configuration of every node")
    prepare.set_defaults(run=prepare_files)
    prepare.add_argument("directory", type=Path)
    for role in ("control", "server", "host"):
        prepare.add_argument(f"--{role}-machines", nargs="+", required=True, metavar="IP_ADDRESS")
    for name, default in (("servers-per-machine", 1), ("hosts-per-machine", 1), ("disks-per-server", 24)):
        prepare.add_argument(f"--{name}", type=int, default=default)
    prepare.add_argument("--disk-size", default="4T")
    prepare.add_argument("--server-bandwidth", default="1G")

    local = argparse.ArgumentParser(add_help=False)
    local.add_argument("directory", type=Path)
    local.add_argument("--machine", required=True, metavar="IP_ADDRESS")
    local.add_argument("--data-directory", type=Path, required=True)
    local.add_argument("--output-directory", type=Path, required=True)
    start = commands.add_parser("start", parents=[local], help="start this machine's nodes")
    start.set_defaults(run=start_nodes)
    attach = commands.add_parser("attach", parents=[local], help="create volumes for this machine's hosts")
    attach.set_defaults(run=attach_volumes)
    attach.add_argument("--volumes-per-host", type=int, default=15)
    load = commands.add_parser("load", parents=[local], help="load those volumes and write report.json")
    load.set_defaults(run=run_load)
    load.add_argument("--steps", nargs="+", required=True, metavar="IOPSxSECONDS", help="for this machine")
    load.add_argument("--start-time", type=float, default=0, help="Unix time of the first step")
    load.add_argument("--threads", type=int, default=2)
    load.add_argument("--working-set", default="4M")
    load.add_argument("--read-back", action="store_true")
    load.add_argument("--history-file", type=Path, help="write one CSV row per attempt")

    summarize = commands.add_parser("summarize", help="combine the machines' report.json files")
    summarize.set_defaults(run=summarize_reports)
    summarize.add_argument("reports", nargs="+", type=Path)
    return parser.parse_args()


if __name__ == "__main__":
    parsed_options = parse_options()
    parsed_options.run(parsed_options)
