#!/usr/bin/python3
"""Runs a cluster under verified reference traffic on several machines. bench/README.md has the steps."""

import argparse
import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Sequence

from harness import SIDEWINDER_EXECUTABLE, Load, LoadReport
from harness.cluster import get_volume_size_gib
from harness.deployment import list_node_directories, place_nodes, start_node, write_deployment
from harness.machine_report import MachineReport, Step, parse_steps, print_summary, read_machine_seconds

EVENT_DELAY_SECONDS = 3  # For the hosts' last events to reach the log.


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
        volumes = run_admin_command(options, "volume", "provision", *arguments, "--host", host)
        return {volume["name"]: volume["nbd_uri"] for volume in volumes}

    hosts = [path.name for path in list_node_directories(options.directory, options.machine, "host")]
    with ThreadPoolExecutor(max_workers=2) as executor:
        uris_by_host = list(executor.map(provision_host, range(len(hosts))))
    # The load generator's rates fall in this order, so it alternates between the hosts.
    volumes = dict(item for items in zip(*(uris.items() for uris in uris_by_host)) for item in items)
    (options.output_directory / "volumes.json").write_text(json.dumps(volumes))


def run_admin_command(options: argparse.Namespace, *arguments: str) -> Any:
    return json.loads(subprocess.check_output(
        [SIDEWINDER_EXECUTABLE, *arguments, "--json", "--config", options.directory / "admin/admin.toml"]))


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def measure_cores(steps: Sequence[Step]) -> dict[str, dict[str, float]]:
    cores_by_step = {}
    for step in steps:
        sleep_until(step.start_time)
        start_seconds = read_machine_seconds()
        sleep_until(step.end_time)
        cores_by_step[step.name] = {name: (seconds - start_seconds[name]) / step.seconds
                                    for name, seconds in read_machine_seconds().items()}
    return cores_by_step


def run_load(options: argparse.Namespace, steps: Sequence[Step]) -> MachineReport:
    volumes = json.loads((options.output_directory / "volumes.json").read_text())
    with Load(volumes, rate=0, threads=options.threads, working_set=options.working_set, seed=options.seed,
              state_file=options.data_directory / "load.state", history_file=options.history_file) as load:
        for step in steps:
            sleep_until(step.start_time)
            load.start_phase(step.name)
            load.set_rate(step.rate)
        sleep_until(steps[-1].end_time)
        load.drain_requests(timeout=300)
        if options.read_back:
            load.read_back()
        return {"volumes": list(volumes), "load": load.stop().document}


def inject_faults(options: argparse.Namespace, steps: Sequence[Step]) -> MachineReport:
    def list_events(kind: str) -> list[dict[str, Any]]:
        events = [event | {"time": int(event["unix_microseconds"]) / 1e6}
                  for event in run_admin_command(options, "events", "--kind", kind, "--limit", "0")]
        return [event for event in events if event["time"] >= options.start_time]

    for step in steps:
        if step.frozen_server:
            sleep_until(step.start_time)
            run_admin_command(options, "fault", "freeze", step.frozen_server, f"--duration={step.seconds}s")
    sleep_until(steps[-1].end_time + EVENT_DELAY_SECONDS)
    volumes = run_admin_command(options, "volume", "list")
    return {"ejections": list_events("replica_ejected"),
            "last_rejoin_time": max((event["time"] for event in list_events("replica_rejoined")),
                                    default=options.start_time),
            "unhealthy_count": sum(volume["state"] != "healthy" for volume in volumes)}


def run_steps(options: argparse.Namespace) -> None:
    steps = parse_steps(options.steps, options.start_time)
    nodes = [path.name for path in list_node_directories(options.directory, options.machine)]
    roles = sorted({node.rstrip("0123456789") for node in nodes})
    report = {"machine": options.machine, "roles": roles, "steps": options.steps,
              "start_time": options.start_time}
    with ThreadPoolExecutor() as executor:
        cores = executor.submit(measure_cores, steps)
        if "host" in roles:
            report |= run_load(options, steps)
        elif "controller0" in nodes:
            report |= inject_faults(options, steps)
        report["cores"] = cores.result()
    (options.output_directory / "report.json").write_text(json.dumps(report))


def summarize_reports(options: argparse.Namespace) -> None:
    reports = [json.loads(path.read_text()) for path in options.reports]
    print_summary(reports)
    loads = [LoadReport(report["load"]) for report in reports if "load" in report]
    print(f"{sum(load.document['read_back_bytes'] for load in loads):,} bytes read back")
    failures = [load.get_failure_counts() for load in loads if load.get_failure_counts()]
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
    load = commands.add_parser("run", parents=[local], help="load those volumes and write report.json")
    load.set_defaults(run=run_steps)
    load.add_argument("--steps", nargs="+", required=True, metavar="IOPSxSECONDS[:SERVER]",
                      help="the load per host machine, and the server that is frozen meanwhile")
    load.add_argument("--start-time", type=float, required=True, help="Unix time of the first step")
    load.add_argument("--seed", type=int, default=1)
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
