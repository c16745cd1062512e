"""Records what clients see while nodes fail, and checks the record against the promises."""

import argparse
import json
import signal
import sys
from pathlib import Path

from .checker import audit_record
from .command_line import CommandLine
from .faults import FaultDriver
from .observer import observe_cluster, record_final_state
from .runner import (DEFAULT_SERVER_BANDWIDTH, DEFAULT_VOLUME_SIZE, CompleteFaultDriver, record_local_run,
                     run_clients)


def wait_for_termination():
    signal.signal(signal.SIGTERM, lambda *_: None)
    signal.pause()


def run_check_command(options):
    """Check an existing record."""
    violations, statistics = audit_record(options.record_directory)
    print(json.dumps(statistics))
    for promise, messages in violations.items():
        print(f"VIOLATED {promise}, {len(messages)} times:", *messages[:options.max_messages], sep="\n  ")
    sys.exit(1 if violations else 0)


def run_local_command(options):
    """Record a run on a new local cluster, and check it."""
    record_local_run(options.executable, options.record_directory, options.scenarios, options.passes,
                     options.volumes, options.iops, options.seed, options.volume_size,
                     options.server_bandwidth, options.upgrade_from, options.set, options.replicas,
                     options.racks, options.snapshots, options.fencing)
    run_check_command(options)


def run_clients_command(options):
    """On a host of a deployed test cluster: overwrite new volumes and record the I/O, until SIGTERM."""
    with run_clients(json.loads(options.volume_list.read_text()), {options.host: options.socket_directory},
                     options.record_directory, options.iops, options.clock_error, options.seed):
        wait_for_termination()


def run_observe_command(options):
    """Record a deployed cluster's states until SIGTERM, and then scrub its volumes."""
    command_line = CommandLine(options.executable, ["--config", options.config])
    with observe_cluster(command_line, options.record_directory):
        wait_for_termination()
        record_final_state(command_line, options.record_directory)


def run_faults_command(options):
    """Run disk faults, moves and takeovers on a deployed test cluster."""
    command_line = CommandLine(options.executable, ["--config", options.config])
    driver = FaultDriver(command_line, options.record_directory, options.seed)
    driver.run_scenarios(options.scenarios, options.passes)


def parse_options():
    parser = argparse.ArgumentParser(prog="python3 -m tests.audit", description=__doc__)
    subparsers = parser.add_subparsers(required=True)

    def add_command(name, function):
        command = subparsers.add_parser(name, help=function.__doc__, description=function.__doc__)
        command.set_defaults(function=function)
        command.add_argument("record_directory", type=Path)
        return command

    check, local = add_command("check", run_check_command), add_command("local", run_local_command)
    clients, faults = add_command("clients", run_clients_command), add_command("faults", run_faults_command)
    observe = add_command("observe", run_observe_command)
    for command in (check, local):
        command.add_argument("--max-messages", type=int, default=10, help="per promise")
    for command in (local, observe, faults):
        command.add_argument("--executable", default="build/release/bin/sidewinder")
    for command in (observe, faults):
        command.add_argument("--config", required=True, help="the administrator's configuration file")
    for command in (local, clients, faults):
        command.add_argument("--seed", type=int, default=1)
    for command in (local, clients):
        command.add_argument("--iops", type=float, default=300, help="of the busiest volume, between bursts")
    for command, driver_class in ((local, CompleteFaultDriver), (faults, FaultDriver)):
        names = driver_class.list_scenarios()
        command.add_argument("--scenarios", nargs="+", choices=names, default=names)
        command.add_argument("--passes", type=int, default=1, help="runs of each scenario")
    local.add_argument("--volumes", type=int, default=6)
    local.add_argument("--replicas", type=int, nargs="+", choices=(2, 3), default=[2],
                       help="the replica counts of the volumes, repeated cyclically")
    local.add_argument("--fencing", nargs="+", choices=("all", "quorum"), default=["all"],
                       help="the fencing modes of the volumes, combined with each replica count in turn")
    local.add_argument("--racks", type=int, default=0, help="failure domains, of two servers each")
    local.add_argument("--snapshots", action="store_true",
                       help="also create, clone, revert and delete snapshots, and check their contents")
    local.add_argument("--upgrade-from", metavar="EXECUTABLE", help="first upgrade from this earlier release")
    local.add_argument("--volume-size", default=DEFAULT_VOLUME_SIZE)
    local.add_argument("--server-bandwidth", default=DEFAULT_SERVER_BANDWIDTH, help="lower: longer resyncs")
    local.add_argument("--set", action="append", default=[], metavar="ROLE.KEY=VALUE",
                       help="overrides a configuration key, as in `cluster up`")
    clients.add_argument("--host", required=True)
    clients.add_argument("--volume-list", type=Path, required=True, help="the output of `volume list --json`")
    clients.add_argument("--socket-directory", type=Path, default=Path("/run/sidewinder/sockets"))
    clients.add_argument("--clock-error", type=float, default=0.1, help="between machines, in seconds")
    return parser.parse_args()


if __name__ == "__main__":
    parsed_options = parse_options()
    parsed_options.function(parsed_options)
