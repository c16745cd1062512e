"""Runs one case of the overload benchmark on a new cluster."""

import argparse
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from typing import Iterator, Optional

from .bottlenecks import BOTTLENECKS, MIB, limit_link
from .cluster import Cluster, JsonObject
from .cpu_usage import read_peak_resident_bytes
from .load import Load, LoadReport, RateMeter

FAST_SERVER, SLOW_SERVER = "server0", "server1"
FROZEN_SERVERS = {"none": None, "fast": FAST_SERVER, "slow": SLOW_SERVER}
QUIET_VOLUME = "vol0"
MAX_EJECTED_PERCENT = 10  # A replica with at most this share of its peer's capacity must be ejected.
FREEZE_SECONDS = 3
RECOVERY_SECONDS = 2
WARM_UP_SECONDS = 1
BASELINE_SECONDS = 1.5
CALIBRATION_LOAD = "depth128"


@dataclass(frozen=True)
class Case:
    bottleneck: str
    percent: int  # The slow server's limit, relative to the fast server's.
    load: str  # "2x" is an open loop at twice the capacity, and "depth16" a closed loop.
    freeze: str = "none"

    def __str__(self) -> str:
        suffix = "" if self.freeze == "none" else f"-freeze-{self.freeze}"
        return f"{self.bottleneck}-{self.percent}-{self.load}{suffix}"

    @property
    def queue_depth(self) -> Optional[int]:
        return int(self.load.removeprefix("depth")) if self.load.startswith("depth") else None

    @property
    def load_factor(self) -> float:
        """Requires an open loop."""
        return float(self.load.removesuffix("x"))

    @property
    def expects_ejection(self) -> bool:
        return self.percent <= MAX_EJECTED_PERCENT


@dataclass(frozen=True)
class Burst:
    goodput_iops: float
    ideal_iops: float  # The lower of the offered load and the capacity.
    queue_seconds: float  # A busy volume's longest wait if the bottleneck serves it at full capacity.


@dataclass(frozen=True)
class Result:
    case: Case
    capacity_iops: float
    burst: Burst
    busy_report: LoadReport
    quiet_report: LoadReport  # Has the phases "baseline", "burst" and "recovered".
    ejections: list[JsonObject]  # Events, with the "seconds" since the start of the burst.
    is_healthy_afterwards: bool
    peak_memory_mib: float  # Of any one host or server.

    def count_false_ejections(self) -> int:
        allowed_servers = {FROZEN_SERVERS[self.case.freeze], SLOW_SERVER if self.case.percent < 50 else None}
        return sum(ejection["server"] not in allowed_servers for ejection in self.ejections)


@contextmanager
def start_case(arguments: argparse.Namespace, case: Case, name: str) -> Iterator[tuple[Cluster, Load, Load]]:
    """Yields a cluster without limits, the busy volumes' load and the quiet volume's load, both paused."""
    bottleneck = BOTTLENECKS[case.bottleneck]
    with ExitStack() as stack:
        cluster = stack.enter_context(Cluster(
            arguments.data_directory, set=arguments.set, servers=2, disks_per_server=1, hosts=arguments.hosts,
            enable_partitions=bottleneck.apply_limit is limit_link))
        stack.callback(cluster.save_logs, arguments.output_directory / "logs" / name)
        volumes = cluster.create_attached_volumes(1 + arguments.busy_volumes)
        quiet_load = stack.enter_context(
            Load({QUIET_VOLUME: volumes.pop(QUIET_VOLUME)}, rate=0, seed=arguments.seed, prefill=True,
                 request_size="4K"))
        busy_load = stack.enter_context(
            Load(volumes, rate=0, seed=arguments.seed, prefill=True, working_set="64M", volume_skew=0,
                 request_size=arguments.request_size or bottleneck.request_size, zero_fraction=0,
                 write_fraction=arguments.write_fraction, closed_loop=case.queue_depth is not None,
                 queue_depth=case.queue_depth, threads=2))
        yield cluster, busy_load, quiet_load


@contextmanager
def apply_limits(cluster: Cluster, case: Case) -> Iterator[None]:
    bottleneck = BOTTLENECKS[case.bottleneck]
    with ExitStack() as stack:
        for node in cluster.get_node_names(bottleneck.role):
            limit = bottleneck.limit * (case.percent / 100 if node == SLOW_SERVER else 1)
            stack.enter_context(bottleneck.apply_limit(cluster, node, limit))
        yield


def measure_capacity(arguments: argparse.Namespace, bottleneck: str) -> float:
    """Returns the requests per second of two equal replicas: the higher of a measurement and arithmetic."""
    case = Case(bottleneck, 100, CALIBRATION_LOAD)
    with start_case(arguments, case, f"{bottleneck}-capacity") as (cluster, load, _):
        with apply_limits(cluster, case):
            measured_iops = run_closed_loop(load, arguments.seconds)
    return max(measured_iops, 0 if arguments.request_size else BOTTLENECKS[bottleneck].nominal_iops)


def run_closed_loop(load: Load, seconds: float) -> float:
    """Returns the completed requests per second."""
    load.set_rate(1)
    time.sleep(WARM_UP_SECONDS)
    meter = RateMeter(load)
    time.sleep(seconds - WARM_UP_SECONDS)
    return meter.measure_completed_iops()


def run_burst(arguments: argparse.Namespace, case: Case, load: Load, capacity_iops: float) -> Burst:
    """Returns once the backlog has drained."""
    if case.queue_depth:
        goodput_iops = run_closed_loop(load, arguments.seconds)
        load.drain_requests(timeout=600)
        return Burst(goodput_iops, capacity_iops, case.queue_depth * arguments.busy_volumes / capacity_iops)
    # A higher factor offers the same work in less time, so every overload saturates for equally long.
    factor = case.load_factor
    start_time = time.monotonic()
    load.set_rate(factor * capacity_iops)
    time.sleep(arguments.seconds / max(1, factor))
    arrival_seconds = time.monotonic() - start_time
    load.drain_requests(timeout=600)
    elapsed_seconds = time.monotonic() - start_time
    request_count = load.get_status()["total"]["all"]["count"]
    ideal_seconds = max(arrival_seconds, request_count / capacity_iops)
    return Burst(request_count / elapsed_seconds, request_count / ideal_seconds,
                 ideal_seconds - arrival_seconds)


@contextmanager
def schedule_freeze(cluster: Cluster, server: Optional[str], delay_seconds: float) -> Iterator[None]:
    """Freezes `server`, if given, after `delay_seconds`. The context ends no earlier than the freeze."""
    def freeze_server() -> None:
        if server:
            time.sleep(delay_seconds)
            cluster.run("fault", "freeze", server, "--duration", f"{FREEZE_SECONDS}s")
            time.sleep(FREEZE_SECONDS)

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(freeze_server)
        yield
        future.result()


def run_case(arguments: argparse.Namespace, case: Case, full_capacity_iops: float) -> Result:
    capacity_iops = full_capacity_iops * (1 if case.expects_ejection else case.percent / 100)
    with start_case(arguments, case, str(case)) as (cluster, busy_load, quiet_load):
        with apply_limits(cluster, case):
            quiet_load.start_phase("baseline")
            quiet_load.set_rate(min(50, 0.2 * capacity_iops / (1 + arguments.busy_volumes)))
            time.sleep(BASELINE_SECONDS)
            quiet_load.start_phase("burst")
            start_unix_time = time.time()
            with schedule_freeze(cluster, FROZEN_SERVERS[case.freeze], 0.4 * arguments.seconds):
                burst = run_burst(arguments, case, busy_load, capacity_iops)
            quiet_load.start_phase("recovering")
            time.sleep(RECOVERY_SECONDS)
            quiet_load.start_phase("recovered")
            time.sleep(BASELINE_SECONDS)
            quiet_load.drain_requests()
        is_healthy = True
        try:
            cluster.wait_until_healthy(timeout=60)
        except TimeoutError:
            is_healthy = False
        busy_load.read_back()
        quiet_load.read_back()
        ejections = [{**event, "seconds": event["unix_microseconds"] / 1e6 - start_unix_time}
                     for event in cluster.list_ejections()]
        peak_bytes = max(read_peak_resident_bytes(node["pid"]) for node in cluster.list_nodes().values()
                         if node["role"] in ("host", "server"))
        return Result(case, capacity_iops, burst, busy_load.stop(), quiet_load.stop(), ejections, is_healthy,
                      peak_bytes / MIB)
