"""Draws the faults of the chaos run. The draws depend only on the seed, never on the cluster's behaviour."""

import random
from dataclasses import dataclass

SERVERS = [f"server{index}" for index in range(3)]
HOSTS = [f"host{index}" for index in range(3)]
CONTROLLERS = [f"controller{index}" for index in range(2)]
ETCD_MEMBERS = [f"etcd{index}" for index in range(3)]
NODES = SERVERS + HOSTS + CONTROLLERS + ETCD_MEMBERS
VOLUME_COUNT = 9

PROCESS_FAULTS = [("kill", "start"), ("stop", "start"), ("power-loss", "start"), ("pause", "resume")]
DISK_FAULTS = [
    ("freeze", ""), ("freeze", "--ops writes"), ("freeze", "--ops reads"), ("hang", "--probability 0.01"),
    ("slow", "--median 20ms --p99 300ms --max 900ms"), ("slow", "--median 1500ms --p99 1500ms --max 1500ms"),
    ("limit", "--iops 20"),
]
DISK_ERRORS = [("fail", ""), ("fail", "--ops reads"), ("fail", "--probability 0.05")]


@dataclass(frozen=True)
class Fault:
    start_command: str
    end_command: str = ""


@dataclass(frozen=True)
class Step:
    command: str  # Arguments of `sidewinder`.
    delay_seconds: float  # After the command.


@dataclass(frozen=True)
class Round:
    """Overlapping faults that start on a healthy cluster.

    In a bounded round they affect one server and the control plane, so every volume keeps a healthy replica
    and the 2 s bound applies. In other rounds they affect any node, so I/O may wait.
    """

    is_bounded: bool
    steps: list[Step]


def make_process_fault(start_verb: str, end_verb: str, nodes: list[str]) -> Fault:
    return Fault(f"cluster {start_verb} {' '.join(nodes)}", f"cluster {end_verb} {' '.join(nodes)}")


class FaultSchedule:
    def __init__(self, seed: int) -> None:
        self._random = random.Random(seed)

    def draw_round(self, round_index: int) -> Round:
        is_bounded = round_index % 2 == 1
        server = self._random.choice(SERVERS)
        faults = [self._draw_bounded_fault(server) if is_bounded else self._draw_unbounded_fault()
                  for _ in range(self._random.randint(2, 6))]
        if round_index % 10 == 0:
            # A write that was acknowledged before it was durable is lost only if both replicas lose power.
            faults.insert(0, make_process_fault("power-loss", "start", NODES))
        commands = [fault.start_command for fault in faults]
        for fault in faults:
            if fault.end_command:
                end_index = commands.index(fault.start_command) + self._random.randint(1, 4)
                commands.insert(end_index, fault.end_command)
        return Round(is_bounded, [Step(command, self._draw_delay()) for command in commands])

    def _draw_delay(self) -> float:
        """Covers the times before, during and after an ejection."""
        return self._random.uniform(0, self._random.choice((0.1, 0.8, 3)))

    def _draw_bounded_fault(self, server: str) -> Fault:
        return self._random.choice([
            self._draw_process_fault([server]),
            self._draw_disk_fault(server, DISK_FAULTS),
            self._draw_disk_fault(server, DISK_FAULTS + DISK_ERRORS),
            self._draw_partition([server], self._draw_subset(HOSTS + CONTROLLERS)),
            self._draw_control_plane_fault(),
        ])

    def _draw_unbounded_fault(self) -> Fault:
        """Omits DISK_ERRORS, since an error of the last in-sync replica may reach the guest."""
        side = self._random.sample(NODES, self._random.randint(1, len(NODES) // 2))
        volume = f"vol{self._random.randrange(VOLUME_COUNT)}"
        return self._random.choice([
            self._draw_process_fault(self._draw_subset(SERVERS)),
            self._draw_process_fault(self._draw_subset(HOSTS)),
            self._draw_process_fault([self._random.choice(SERVERS), self._random.choice(HOSTS)]),
            self._draw_disk_fault(self._random.choice(SERVERS), DISK_FAULTS),
            self._draw_partition(side, [node for node in NODES if node not in side]),
            self._draw_control_plane_fault(),
            Fault(f"volume attach {volume} --host {self._random.choice(HOSTS)} --takeover"),
        ])

    def _draw_control_plane_fault(self) -> Fault:
        return self._random.choice([
            self._draw_process_fault(self._draw_subset(CONTROLLERS + ETCD_MEMBERS)),
            self._draw_partition(self._draw_subset(CONTROLLERS), self._draw_subset(HOSTS + ETCD_MEMBERS)),
        ])

    def _draw_subset(self, nodes: list[str]) -> list[str]:
        return self._random.sample(nodes, self._random.randint(1, len(nodes)))

    def _draw_process_fault(self, nodes: list[str]) -> Fault:
        start_verb, end_verb = self._random.choice(PROCESS_FAULTS)
        return make_process_fault(start_verb, end_verb, nodes)

    def _draw_disk_fault(self, server: str, choices: list[tuple[str, str]]) -> Fault:
        kind, options = self._random.choice(choices)
        disk_option = self._random.choice(("", "", "--disk 0", "--disk 1"))
        return Fault(f"fault {kind} {server} {options} {disk_option}", f"fault clear {server}")

    def _draw_partition(self, *sides: list[str]) -> Fault:
        source, destination = (",".join(side) for side in self._random.sample(sides, 2))
        direction_option = self._random.choice(("", "--one-way"))
        return Fault(f"cluster partition {source} {destination} {direction_option}", "cluster heal")
