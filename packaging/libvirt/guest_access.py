#!/usr/bin/python3
"""Tells the host daemon which volumes each confined libvirt domain may open.

A permit is an empty file VOLUME_ID.LABEL, where LABEL is the domain's AppArmor profile. The package installs
this program as sidewinder-guest-access, and links it into libvirt's hooks.
"""

import argparse
import fcntl
import os
import re
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Iterable
from xml.etree import ElementTree

PERMIT_DIRECTORY = Path("/run/sidewinder-guests")
STATUS_DIRECTORY = Path("/run/libvirt/qemu")  # libvirt's description of each running domain.
SOCKET_PATTERN = re.compile(r"(?:.*/)?([0-9a-f]{16})\.(?:nbd|vhost)")


@dataclass(frozen=True)
class Domain:
    name: str
    uuid: str
    volume_ids: frozenset[str]

    @property
    def label(self) -> str:
        return f"libvirt-{self.uuid}"


def parse_domain(element: ElementTree.Element) -> Domain:
    """Reads only the sources of disks, since a tenant may choose other texts, such as the description."""
    paths = [source.get("path", "") for source in element.findall("devices/disk//source")]
    paths += [host.get("socket", "") for host in element.findall("devices/disk//source/host")]
    matches = filter(None, map(SOCKET_PATTERN.fullmatch, paths))
    return Domain(element.findtext("name", ""), element.findtext("uuid", ""),
                  frozenset(match[1] for match in matches))


def list_running_domains() -> list[Domain]:
    domains: list[Domain] = []
    for path in STATUS_DIRECTORY.glob("*.xml"):
        try:
            domains += map(parse_domain, ElementTree.parse(path).findall("domain"))
        except FileNotFoundError:
            pass  # The domain has just stopped.
    return domains


def add_permits(domain: Domain, volume_ids: Iterable[str]) -> None:
    """Also removes each volume's permits for other domains that have unplugged it."""
    for volume_id in volume_ids:
        permit = PERMIT_DIRECTORY / f"{volume_id}.{domain.label}"
        for other_permit in set(PERMIT_DIRECTORY.glob(f"{volume_id}.*")) - {permit}:
            if not any(other_permit.name == f"{volume_id}.{other.label}" and volume_id in other.volume_ids
                       for other in list_running_domains()):
                other_permit.unlink()
        permit.touch()


def replace_permits(domain: Domain, volume_ids: frozenset[str]) -> None:
    add_permits(domain, volume_ids)
    for permit in PERMIT_DIRECTORY.glob(f"*.{domain.label}"):
        if permit.name.partition(".")[0] not in volume_ids:
            permit.unlink()


def lock_permits() -> None:
    """Holds the lock until the process exits."""
    PERMIT_DIRECTORY.mkdir(exist_ok=True)
    PERMIT_DIRECTORY.chmod(0o711)
    fcntl.flock(os.open(PERMIT_DIRECTORY, os.O_RDONLY), fcntl.LOCK_EX)


def run_hook(operation: str) -> None:
    """libvirt calls `prepare` before a boot, a restore and an incoming migration."""
    if operation in ("prepare", "reconnect", "release"):
        domain = parse_domain(ElementTree.parse(sys.stdin.buffer).getroot())
        lock_permits()
        replace_permits(domain, frozenset() if operation == "release" else domain.volume_ids)


def parse_socket_path(path: str) -> str:
    if not (match := SOCKET_PATTERN.fullmatch(path)):
        raise argparse.ArgumentTypeError(f"{path!r} is not a volume's socket; see `sidewinder volume show`")
    return match[1]


def run_command() -> None:
    parser = argparse.ArgumentParser(description="Sets which volumes a confined libvirt domain may open.")
    commands = parser.add_subparsers(dest="command", required=True)
    allow = commands.add_parser("allow", help="let a running domain open a socket, before a hot plug")
    allow.add_argument("domain", help="name or UUID")
    allow.add_argument("volume_id", metavar="socket", type=parse_socket_path, help="path of either socket")
    commands.add_parser("refresh", help="let each running domain open exactly the disks that it has")
    arguments = parser.parse_args()
    lock_permits()
    domains = list_running_domains()
    if arguments.command == "refresh":
        for domain in domains:
            replace_permits(domain, domain.volume_ids)
        return
    matching_domains = [domain for domain in domains if arguments.domain in (domain.name, domain.uuid)]
    if not matching_domains:
        sys.exit(f"error: domain={arguments.domain!r} is not running; it gets its permits when it starts")
    add_permits(matching_domains[0], [arguments.volume_id])


if __name__ == "__main__":
    try:
        if Path(sys.argv[0]).parent.name == "qemu.d":
            run_hook(operation=sys.argv[2])
        else:
            run_command()
    except (OSError, ElementTree.ParseError) as error:
        sys.exit(f"error: {error}")
