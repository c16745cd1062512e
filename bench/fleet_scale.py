#!/usr/bin/python3
"""The control plane at fleet size: real controllers and etcd, and hosts and servers without a data path.

A few real hosts and two real servers run verified load throughout. Meanwhile automatic moves take replicas
out of their hosts' racks.
"""

import argparse
import json
import math
import os
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from typing import Iterator, Optional, Sequence

from harness import BUILD_DIRECTORY, Cluster, CommandError, Load, wait_until
from harness.benchmark import Summary, create_argument_parser, log_progress, start_benchmark_cluster
from harness.cluster import JsonObject
from harness.cpu_usage import read_cpu_seconds, read_resident_bytes
from harness.metrics import fetch_url, scrape_metrics
from harness.options import format_options
from harness.timeline import save_timeline

FROZEN_SERVER = "fake0-server0"
VOLUMES_PER_REAL_HOST = 15
TARGET_BACKLOG_SECONDS = 30
BACKLOG_TIMEOUT_SECONDS = 120


def parse_arguments(command_line: Optional[Sequence[str]] = None) -> argparse.Namespace:
    parser = create_argument_parser("fleet_scale", __doc__)
    parser.add_argument("--hosts", type=int, default=4000, help="fake host count")
    parser.add_argument("--servers", type=int, default=300, help="fake server count, with 24 disks each")
    parser.add_argument("--racks", type=int, default=30, help="failure domain count of the fake nodes")
    parser.add_argument("--volumes", type=int, default=60_000, help="volume count")
    parser.add_argument("--clients", type=int, default=80, help="concurrent clients that create and attach")
    parser.add_argument("--processes", type=int, default=40,
                        help="processes that share the nodes; TLS handshakes limit each to about 100")
    parser.add_argument("--etcd-members", type=int, default=3, choices=(3, 5), help="etcd member count")
    parser.add_argument("--steady-seconds", type=float, default=20, help="duration of the CPU measurement")
    parser.add_argument("--quiet-seconds", type=float, default=5,
                        help="a backlog has ended once no call fails or takes over 1 s for this long")
    parser.add_argument("--real-hosts", type=int, default=4, help="real host count, with 15 volumes each")
    parser.add_argument("--real-rate", type=float, default=2000, help="requests per second of the real hosts")
    return parser.parse_args(command_line)


def read_process_usage(pid: int) -> tuple[float, float]:
    """Returns CPU seconds and resident MiB."""
    return read_cpu_seconds(pid), read_resident_bytes(pid) / 2**20


class FleetRun:
    def __init__(self, arguments: argparse.Namespace, cluster: Cluster, load: Load,
                 processes: list["subprocess.Popen[str]"], summary: Summary) -> None:
        self._arguments = arguments
        self._cluster = cluster
        self._load = load
        self._processes = processes
        self._summary = summary

    def send_command(self, command: str = "counters") -> Counter[str]:
        """Runs `command` in every process of fake nodes, and returns the sums of their counters."""
        for process in self._processes:
            print(command, file=process.stdin, flush=True)
        counters: Counter[str] = Counter()
        for process in self._processes:
            line = process.stdout and process.stdout.readline()
            if not line:
                raise RuntimeError(f"sidewinder-fake-fleet exited with status {process.wait()}")
            counters.update(json.loads(line))
        return counters

    @contextmanager
    def _measure_time(self, name: str, target_seconds: Optional[float] = None) -> Iterator[None]:
        start_time = time.monotonic()
        yield
        milliseconds = round(1000 * (time.monotonic() - start_time))
        log_progress(f"{name}: {milliseconds} ms, load average {os.getloadavg()[0]:.0f}")
        if target_seconds:
            self._summary.add_target(f"{name}, ms", milliseconds, 1000 * target_seconds)
        else:
            self._summary.add_figure(f"{name}, ms", milliseconds)

    def _wait_for_status(self, degraded_volume_count: int = 0) -> None:
        """Waits until a current status shows every node up and only that many volumes unhealthy."""
        def is_reached() -> bool:
            try:
                status = self._cluster.run_json("status")
            except CommandError:
                return False
            return bool(status["refreshed"] and status["up_host_count"] == status["host_count"]
                        and status["up_server_count"] == status["server_count"]
                        and status["degraded_volume_count"] == degraded_volume_count
                        and status["healthy_volume_count"] == status["volume_count"] - degraded_volume_count)

        wait_until(lambda: not self.send_command()["pending_count"], "every node has reported", 120, 0.01)
        wait_until(is_reached, f"{degraded_volume_count} volumes are degraded", 120, 0.01)

    def _measure_backlog(self, phase: str, fault_time: float) -> None:
        """The backlog ends when no report or job waits, and --quiet-seconds without a slow call follow."""
        def count_late_calls() -> int:
            counters = self.send_command()
            return counters["failed_call_count"] + counters["slow_report_count"]

        def find_backlog_end_time() -> Optional[float]:
            late_call_count = count_late_calls()
            if (self.send_command()["pending_count"]
                    or self._cluster.sum_metrics("controller")["sidewinder_controller_jobs"]
                    or self._cluster.sum_metrics("host")["sidewinder_host_controller_reachable"]
                    < self._arguments.real_hosts):
                return None
            end_time = time.monotonic()
            time.sleep(self._arguments.quiet_seconds)
            return end_time if count_late_calls() == late_call_count else None

        name = f"{phase}: backlog ends, s"
        try:
            end_time = wait_until(find_backlog_end_time, timeout=BACKLOG_TIMEOUT_SECONDS)
            self._summary.add_target(name, end_time - fault_time, TARGET_BACKLOG_SECONDS)
        except TimeoutError:
            self._summary.add_requirement(name, math.inf, BACKLOG_TIMEOUT_SECONDS)

    def populate_fleet(self) -> None:
        self._wait_for_status()
        self._load.start_phase("populate")
        with self._measure_time("create and attach all volumes", 300):
            self.send_command("populate")
            self._wait_for_status()

    def measure_steady_state(self, seconds: float) -> None:
        self._load.start_phase("steady")
        nodes = self._cluster.list_nodes()
        start_usage = {name: read_process_usage(node["pid"]) for name, node in nodes.items()}
        time.sleep(seconds)
        for role in ("controller", "etcd"):
            usage = {name: read_process_usage(nodes[name]["pid"]) for name in nodes if name.startswith(role)}
            cpu_seconds = max(usage[name][0] - start_usage[name][0] for name in usage)
            self._summary.add_figure(f"busiest {role}, % of a core", 100 * cpu_seconds / seconds)
            self._summary.add_figure(f"largest {role}, MiB", round(max(size for _, size in usage.values())))

    def measure_queries(self, phase: str) -> None:
        with self._measure_time(f"{phase}: status", 1):
            self._cluster.run("status")
        with self._measure_time(f"{phase}: volume list --json", 5):
            output = self._cluster.run("volume", "list", "--json").stdout
        self._summary.add_target(f"{phase}: volumes not refreshed",
                                 sum(not volume["refreshed"] for volume in json.loads(output)), 0)

    def measure_searches(self) -> None:
        """Times the commands and the dashboard views with which an operator finds one volume."""
        volumes = self._cluster.run_json("volume", "list")
        name, host = volumes[0]["name"], volumes[0]["host"]
        for command, target_seconds in (
                (f"volume show {name}", 1), (f"events --volume {name}", 1),
                ("server list", 1), ("host list", 1),
                (f"volume list --host {host} --sort bandwidth", 1), ("volume list --state degraded", 5),
                (f"volume list --server {FROZEN_SERVER} --sort iops", 1),
                (f"volume list --server {FROZEN_SERVER} --disk 0 --sort iops", 1),
                ("volume list --sort latency --limit 20", 5), ("volume list --sort iops --limit 20", 5)):
            with self._measure_time(command, target_seconds):
                self._cluster.run(*command.split())

        dashboard_url = self._cluster.run_json("cluster", "up")["dashboard_url"]
        for path, target_seconds in (
                ("snapshot", 1), (f"snapshot?volume={name}", 1), ("volumes", 1),
                (f"volumes?state=all&offset={len(volumes) - 50}", 1), (f"volumes?state=all&search={name}", 1),
                (f"volumes?state=all&server={FROZEN_SERVER}&sort=iops", 1),
                ("volumes?state=all&sort=iops", 5)):
            with self._measure_time(f"dashboard /{path}", target_seconds):
                response = json.loads(fetch_url(f"{dashboard_url}/{path}"))

        def list_fake_iops(rows: list[JsonObject]) -> list[int]:
            return [row["activity"]["write_iops"] for row in rows if row["name"].startswith("fake")]

        busiest_iops = list_fake_iops(response["volumes"])
        expected_iops = sorted(list_fake_iops(volumes), reverse=True)[:max(len(busiest_iops), 1)]
        self._summary.add_requirement("wrong lists of busiest volumes", int(busiest_iops != expected_iops))

    def measure_ejections(self, phase: str, target_seconds: Optional[float] = None) -> None:
        with self._measure_time(f"{phase}: all ejections visible", target_seconds):
            ejection_count = self.send_command(f"eject {FROZEN_SERVER}")["replica_count"]
            self._wait_for_status(ejection_count)
        mean_count = 2 * self._arguments.volumes // self._arguments.servers
        tolerance = max(mean_count // 10, 30)  # Placement is less even in a small fleet.
        self._summary.add_minimum_requirement(f"{phase}: ejections", ejection_count, mean_count - tolerance)
        self.send_command(f"rejoin {FROZEN_SERVER}")
        self._wait_for_status()

    def measure_reconnection(self) -> None:
        """The real hosts restart under load, which replaces their connections to controllers and servers."""
        real_hosts = self._cluster.get_node_names("host")
        self._load.start_phase("reconnect")
        start_time = time.monotonic()
        with self._measure_time("all hosts reconnect"), ThreadPoolExecutor(1) as executor:
            reconnection = executor.submit(self.send_command, "reconnect")
            self._cluster.run("cluster", "kill", *real_hosts)
            self._cluster.run("cluster", "start", *real_hosts)
            reconnection.result()
            self._wait_for_status()
        self._measure_backlog("reconnect", start_time)

    def measure_node_loss(self, phase: str, name: str) -> None:
        """Ejects at the moment of the kill, so the time includes the failover."""
        self._load.start_phase(phase.replace(" ", "-"))
        start_time = time.monotonic()
        self._cluster.run("cluster", "kill", name)
        self.measure_ejections(phase)
        self.measure_queries(phase)
        self._measure_backlog(phase, start_time)
        self._cluster.run("cluster", "start", name)


def find_etcd_leader(cluster: Cluster) -> Optional[str]:
    for name, node in cluster.list_nodes().items():
        if node["role"] == "etcd" and scrape_metrics(node["metrics_address"])["etcd_server_is_leader"]:
            return name
    return None


def run_scenarios(arguments: argparse.Namespace, cluster: Cluster, run: FleetRun, summary: Summary) -> None:
    run.populate_fleet()
    run.measure_steady_state(arguments.steady_seconds)
    for index in range(3):
        run.measure_queries(f"run {index + 1}")
        run.measure_ejections(f"run {index + 1}", 2)
    run.measure_searches()
    run.measure_reconnection()
    run.measure_node_loss("etcd leader killed", wait_until(lambda: find_etcd_leader(cluster)))
    run.measure_node_loss("controller killed", cluster.run_json("status")["leader"])
    wait_until(lambda: not cluster.sum_metrics("controller")["sidewinder_controller_jobs"], "no job is left")
    run.measure_ejections("after the faults", 2)
    counters = run.send_command()
    summary.add_figure("heartbeats", counters["heartbeat_count"])
    summary.add_figure("calls that nodes had to repeat", counters["failed_call_count"])
    summary.add_requirement("calls denied to an owner", counters["denied_call_count"])
    status = cluster.run_json("status")
    summary.add_requirement("replicas being rebuilt", status["moving_volume_count"] - sum(
        move["cause"] == "move_cause_failure_domain" for move in status["moves"]))
    summary.add_figure("replicas that automatic moves took out of their hosts' racks",
                       counters["moved_replica_count"])


def start_fake_nodes(arguments: argparse.Namespace, cluster: Cluster, index: int) -> "subprocess.Popen[str]":
    controllers = [node["rpc_address"] for node in cluster.list_nodes().values()
                   if node["role"] == "controller"]
    counts = {name: len(range(index, getattr(arguments, name), arguments.processes))
              for name in ("hosts", "servers", "volumes", "clients")}
    options = {"cluster": cluster.directory, "controller": controllers, "name_prefix": f"fake{index}-",
               "racks": arguments.racks}
    command = [str(BUILD_DIRECTORY / "bin/sidewinder-fake-fleet"), *format_options({**options, **counts})]
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


def run_benchmark(arguments: argparse.Namespace) -> Summary:
    title = "Fleet: {hosts} hosts, {servers} servers, {volumes} volumes".format(**vars(arguments))
    summary = Summary(title)
    with start_benchmark_cluster(arguments, servers=2, hosts=arguments.real_hosts, controllers=3,
                                 disk_size="4T", etcd_members=arguments.etcd_members) as cluster, \
            ExitStack() as stack:
        volumes = cluster.create_attached_volumes(VOLUMES_PER_REAL_HOST * arguments.real_hosts)
        load = stack.enter_context(Load(volumes, rate=arguments.real_rate))
        processes = [stack.enter_context(start_fake_nodes(arguments, cluster, index))
                     for index in range(arguments.processes)]
        run_scenarios(arguments, cluster, FleetRun(arguments, cluster, load, processes, summary), summary)
        load.read_back()
        report = load.stop()
        summary.add_requirement("ejections on the real hosts",
                                sum(cluster.get_volume(name)["ejection_count"] for name in volumes))
        summary.add_wait_requirement(report)
        summary.add_load_correctness(report)
    save_timeline(report, title, arguments.output_directory)
    return summary


if __name__ == "__main__":
    run_benchmark(parse_arguments()).print_and_exit()
