"""A cluster on several machines: its certificates and configuration files, and the start of its processes.

The files of node NODE on the machine with address ADDRESS are in DIRECTORY/machines/ADDRESS/NODE.
"""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Mapping, Sequence

from .options import format_options
from .paths import SIDEWINDER_EXECUTABLE

FIRST_PORT_BY_ROLE = {"etcd": 2379, "controller": 7400, "server": 7500, "host": 8000}
PORTS_PER_NODE = 3


@dataclass(frozen=True)
class Node:
    role: str
    name: str
    machine: str
    first_port: int

    def get_address(self, port_index: int = 0) -> str:
        return f"{self.machine}:{self.first_port + port_index}"


def place_nodes(role: str, machines: Sequence[str], nodes_per_machine: int = 1) -> list[Node]:
    return [Node(role, f"{role}{machine_index * nodes_per_machine + slot}", machine,
                 FIRST_PORT_BY_ROLE[role] + PORTS_PER_NODE * slot)
            for machine_index, machine in enumerate(machines) for slot in range(nodes_per_machine)]


def run_certificate_command(*arguments: str, **options: object) -> None:
    subprocess.run([SIDEWINDER_EXECUTABLE, "certificate", *arguments, *format_options(options)], check=True,
                   stdout=subprocess.DEVNULL)


def write_config(directory: Path, role: str, config: Mapping[str, object]) -> None:
    tls_config = {"tls.ca_file": "ca.crt", "tls.certificate_file": f"{role}.crt",
                  "tls.key_file": f"{role}.key"}
    lines = [f"{key} = {json.dumps(value)}\n" for key, value in {**config, **tls_config}.items()]
    (directory / f"{role}.toml").write_text("".join(lines))


def build_etcd_arguments(node: Node, members: Sequence[Node]) -> list[str]:
    flags = {"name": node.name, "pre-vote": "true", "auto-compaction-retention": "5m", "logger": "zap",
             "enable-grpc-gateway": "false",
             "initial-cluster": ",".join(f"{peer.name}=https://{peer.get_address(1)}" for peer in members)}
    for name, port_index in (("listen-client-urls", 0), ("advertise-client-urls", 0), ("listen-peer-urls", 1),
                             ("initial-advertise-peer-urls", 1)):
        flags[name] = f"https://{node.get_address(port_index)}"
    for prefix in ("", "peer-"):
        flags |= {f"{prefix}cert-file": "etcd.crt", f"{prefix}key-file": "etcd.key",
                  f"{prefix}trusted-ca-file": "ca.crt", f"{prefix}client-cert-auth": "true"}
    return [f"--{name}={value}" for name, value in flags.items()]


def write_deployment(directory: Path, nodes: Sequence[Node], server_config: Mapping[str, object]) -> None:
    """Creates `directory` with a CA, admin/admin.toml and the files of `nodes`."""
    def list_addresses(role: str) -> list[str]:
        return [node.get_address() for node in nodes if node.role == role]

    def write_node(node: Node) -> None:
        node_directory = directory / "machines" / node.machine / node.name
        node_directory.mkdir(parents=True)
        run_certificate_command("issue", node.name, role=node.role, ca_directory=directory / "ca",
                                output_directory=node_directory,
                                address=node.machine if node.role == "etcd" else None)
        if node.role == "etcd":
            arguments = build_etcd_arguments(node, [peer for peer in nodes if peer.role == "etcd"])
            (node_directory / "arguments.json").write_text(json.dumps(arguments))
            return
        config: dict[str, object] = {"name": node.name, "listen_address": node.get_address(),
                                     "metrics_address": node.get_address(2)}
        if node.role == "controller":
            config["etcd_endpoints"] = list_addresses("etcd")
        else:
            config |= {"controllers": list_addresses("controller"), "run_directory": "run"}
        if node.role == "server":
            config |= {"data_listen_address": node.get_address(1), "failure_domain": node.machine,
                       "fault_injection": True, **server_config}
        if node.role == "host":
            config["socket_directory"] = "run/sockets"
        write_config(node_directory, node.role, config)

    (directory / "admin").mkdir(parents=True)
    run_certificate_command("create-ca", ca_directory=directory / "ca")
    run_certificate_command("issue", "admin", role="admin", ca_directory=directory / "ca",
                            output_directory=directory / "admin")
    write_config(directory / "admin", "admin", {"controllers": list_addresses("controller")})
    with ThreadPoolExecutor() as executor:
        list(executor.map(write_node, nodes))


def list_node_directories(directory: Path, machine: str = "*", role: str = "") -> list[Path]:
    return sorted(directory.glob(f"machines/{machine}/{role}*"))


def start_node(node_directory: Path, data_directory: Path, log_directory: Path) -> None:
    """Copies a node's files to `data_directory`/NODE and starts its process there, writing the file `pid`."""
    working_directory = data_directory.resolve() / node_directory.name
    working_directory.mkdir(parents=True, exist_ok=True)
    subprocess.run(["cp", "--recursive", node_directory, data_directory], check=True)
    role = node_directory.name.rstrip("0123456789")
    if role == "etcd":
        command = ["etcd", "--data-dir=data", *json.loads((node_directory / "arguments.json").read_text())]
    else:
        command = [SIDEWINDER_EXECUTABLE, role, "--config", working_directory / f"{role}.toml"]
    with open(log_directory / f"{node_directory.name}.log", "ab") as log_file:
        process = subprocess.Popen(command, cwd=working_directory, stdin=subprocess.DEVNULL, stdout=log_file,
                                   stderr=log_file, start_new_session=True)
    (working_directory / "pid").write_text(str(process.pid))
