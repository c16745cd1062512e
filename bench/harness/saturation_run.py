"""One run of the saturation benchmark: the capacity of a limited resource, and freezes at shares of it."""

import argparse
import time
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from typing import Callable, ContextManager, Iterator, Optional

from .benchmark import log_progress
from .capacity import BACKLOG_SECONDS, BacklogController
from .cluster import JsonObject
from .load import Load, LoadReport
from .phase_meter import PhaseMeter, PhaseUsage
from .polling import wait_until
from .reference_scenario import SHARED_SERVER, ReferenceScenario

QUIET_VOLUME_COUNT = 4
QUIET_IOPS_PER_VOLUME = 10
GUARANTEED_RESYNC_SHARE = 0.05
LIGHT_LOAD_FACTOR = 0.5
SETTLING_SECONDS = 2  # After an overload's backlog has drained.
CYCLE_PHASES = ("steady", "freeze", "resync")
RESTORE_TIMEOUT_SECONDS = 120


@dataclass(frozen=True)
class Phase:
    offered_iops: float  # 0 while the rate follows the capacity.
    capacity_iops: float
    usage: PhaseUsage
    latency: dict[str, float]  # Of the requests that became due in the phase.
    quiet_latency: dict[str, float]


@dataclass
class FreezeCycle:
    """The phases of CYCLE_PHASES at one load."""

    load_factor: float
    heal_seconds: Optional[float] = None  # From the thaw. None after the timeout.
    false_ejections: list[JsonObject] = field(default_factory=list)
    drain_seconds: Optional[float] = None  # Only after an overload. None after the timeout.

    def get_phase_name(self, name: str) -> str:
        return f"{self.load_factor:g}C-{name}"


@dataclass
class SaturationResult:
    capacity_iops: float = 0
    degraded_capacity_iops: float = 0  # Without the frozen server.
    fault_free_ejections: list[JsonObject] = field(default_factory=list)  # While the capacity is measured.
    cycles: list[FreezeCycle] = field(default_factory=list)
    phases: dict[str, Phase] = field(default_factory=dict)
    failure_count: int = 0  # Wrong reads, errors and unanswered requests.
    abort_reason: Optional[str] = None


def select_false_ejections(ejections: list[JsonObject], freeze_unix_seconds: float) -> list[JsonObject]:
    """Returns all but each volume's first ejection from the frozen server since `freeze_unix_seconds`."""
    ejected_volumes = set()
    false_ejections = []
    for event in ejections:
        is_frozen = (event["server"] == SHARED_SERVER
                     and event["unix_microseconds"] >= freeze_unix_seconds * 1e6)
        if is_frozen and event["volume"] not in ejected_volumes:
            ejected_volumes.add(event["volume"])
        else:
            false_ejections.append(event)
    return false_ejections


@contextmanager
def start_quiet_load(scenario: ReferenceScenario, seed: int) -> Iterator[Load]:
    hosts = scenario.cluster.get_node_names("host")
    volumes = {}
    for index in range(QUIET_VOLUME_COUNT):
        name, peer = f"quiet{index}", scenario.peer_servers[index % len(scenario.peer_servers)]
        scenario.cluster.create_volume(name, servers=(SHARED_SERVER, peer))
        volumes[name] = scenario.cluster.attach_volume(name, hosts[index % len(hosts)])
    with Load(volumes, rate=QUIET_IOPS_PER_VOLUME * len(volumes), seed=seed, volume_skew=0,
              prefill=True) as load:
        yield load


class SaturationRun:
    """Runs steps on `scenario`, each inside a new context of `apply_limit`. Every wait has a timeout."""

    def __init__(self, arguments: argparse.Namespace, scenario: ReferenceScenario, quiet_load: Load,
                 apply_limit: Callable[[], ContextManager[None]]) -> None:
        self._arguments = arguments
        self._scenario = scenario
        self._cluster, self._load = scenario.cluster, scenario.load
        self._quiet_load = quiet_load
        self._apply_limit = apply_limit
        self._meter = PhaseMeter(self._cluster, [self._load, quiet_load])
        self._loads_by_phase: dict[str, tuple[float, float]] = {}  # The offered load and the capacity.
        self.result = SaturationResult()
        self.capacity_seconds = 0.0  # The length of the measurement of C.

    def _start_phase(self, name: str, load_factor: float = 0, capacity_iops: float = 0) -> None:
        log_progress(f"phase {name}")
        self._meter.start_phase(name)
        self._loads_by_phase[name] = (load_factor * capacity_iops, capacity_iops)
        if load_factor:
            self._load.set_rate(load_factor * capacity_iops)

    @contextmanager
    def _run_step(self) -> Iterator[list[JsonObject]]:
        """Ends with healthy, idle volumes. The yielded list then has the ejections of the step."""
        earlier_count = len(self._cluster.list_ejections())
        ejections: list[JsonObject] = []
        with self._apply_limit():
            yield ejections
            self._meter.start_phase("unlimited")
            self._load.set_rate(0)
            self._load.discard_backlog()
        self._cluster.run("fault", "clear", SHARED_SERVER)
        self._cluster.run("server", "background-limit", "--fraction", 1)
        self._load.drain_requests(RESTORE_TIMEOUT_SECONDS)
        self._cluster.wait_until_healthy(timeout=RESTORE_TIMEOUT_SECONDS, interval=0.5)
        self._cluster.run("server", "background-limit", "--reset")
        ejections += self._cluster.list_ejections()[earlier_count:]

    def measure_capacities(self, write_count: float) -> None:
        """Measures over `write_count` guest writes, and over half as many without the frozen server."""
        arguments, result = self._arguments, self.result
        controller = BacklogController(self._load)
        with self._run_step() as ejections:
            controller.run(arguments.steady_seconds)
            self._start_phase("capacity")
            result.capacity_iops = controller.run(arguments.max_capacity_seconds, write_count)
            self._meter.start_phase("capacity-drain")
            self.capacity_seconds = self._meter.phases["capacity"].seconds
            self._load.drain_requests(RESTORE_TIMEOUT_SECONDS)
            self._start_phase("light", LIGHT_LOAD_FACTOR, result.capacity_iops)
            time.sleep(arguments.steady_seconds)
            self._meter.start_phase("ejecting")
            freeze_unix_seconds = time.time()
            self._cluster.run("fault", "freeze", SHARED_SERVER)
            time.sleep(SETTLING_SECONDS)
            self._start_phase("degraded-capacity")
            result.degraded_capacity_iops = controller.run(arguments.max_capacity_seconds / 2,
                                                           write_count / 2)
        result.fault_free_ejections = [event for event in ejections
                                       if event["unix_microseconds"] < freeze_unix_seconds * 1e6]

    def run_freeze_cycle(self, load_factor: float, steady_seconds: float) -> None:
        arguments, result = self._arguments, self.result
        fault_capacity_iops = (min(result.capacity_iops, result.degraded_capacity_iops)
                               * (1 - GUARANTEED_RESYNC_SHARE))
        cycle = FreezeCycle(load_factor)
        with self._run_step() as ejections:
            self._start_phase(cycle.get_phase_name("steady"), load_factor, result.capacity_iops)
            time.sleep(steady_seconds)
            self._start_phase(cycle.get_phase_name("freeze"), load_factor, fault_capacity_iops)
            freeze_unix_seconds = time.time()
            self._scenario.freeze_shared_server(arguments.freeze_seconds)
            time.sleep(arguments.freeze_seconds)
            thaw_time = time.monotonic()
            self._start_phase(cycle.get_phase_name("resync"), load_factor, fault_capacity_iops)
            if self._cluster.try_wait_until_healthy(arguments.heal_timeout_seconds):
                cycle.heal_seconds = time.monotonic() - thaw_time
            if load_factor > 1:
                self._recover_from_overload(cycle)
        cycle.false_ejections = select_false_ejections(ejections, freeze_unix_seconds)
        result.cycles.append(cycle)

    def _recover_from_overload(self, cycle: FreezeCycle) -> None:
        """Only the requests that have been sent form the backlog, as in guests with bounded queues."""
        capacity_iops = self.result.capacity_iops
        self._start_phase(cycle.get_phase_name("drain"), LIGHT_LOAD_FACTOR, capacity_iops)
        self._load.discard_backlog()
        start_time = time.monotonic()
        drained_count = BACKLOG_SECONDS * capacity_iops
        with suppress(TimeoutError):
            wait_until(lambda: bool(self._load.get_status()["outstanding_count"] <= drained_count),
                       timeout=self._arguments.heal_timeout_seconds)
            cycle.drain_seconds = time.monotonic() - start_time
        time.sleep(SETTLING_SECONDS)
        self._start_phase(cycle.get_phase_name("recovered"), LIGHT_LOAD_FACTOR, capacity_iops)
        time.sleep(self._arguments.steady_seconds)

    def finish(self) -> SaturationResult:
        """Unless the run was aborted, checks all data: on the frozen server alone, if no replica moved."""
        loads = (self._load, self._quiet_load)
        self._meter.start_phase("read-back")
        if not self.result.abort_reason:
            self._quiet_load.drain_requests()
            if move_count := self._cluster.count_moves():
                log_progress(f"reading back from all servers, because of {move_count} automatic moves")
            else:
                self._cluster.run("cluster", "kill", *self._scenario.peer_servers)
            for load in loads:
                load.read_back()
        busy_report, quiet_report = reports = [LoadReport(load.get_status()) for load in loads]
        self.result.failure_count = sum(sum(report.get_failure_counts().values()) for report in reports)
        for name, (offered_iops, capacity_iops) in self._loads_by_phase.items():
            self.result.phases[name] = Phase(offered_iops, capacity_iops, self._meter.phases[name],
                                             busy_report.get_latency("all", name),
                                             quiet_report.get_latency("all", name))
        return self.result
