"""A restore of etcd keeps which attachments have a block device. The checks share one boot."""

import json
import tomllib

import pytest

from case_helpers import check_promises, known_bug
from harness import host_guest, wait_until

ETCD_DIRECTORY = "/tmp/cluster/etcd0"


def save_snapshot(guest):
    output = guest.run_sidewinder("cluster", "nodes", "--json")
    address, = (node["rpc_address"] for node in json.loads(output[output.index("["):])
                if node["name"] == "etcd0")
    guest.run(f"(cd /tmp/cluster/controller0 && etcdctl --endpoints https://{address} --cacert ca.crt "
              "--cert controller.crt --key controller.key snapshot save /tmp/snapshot.db)", timeout=120)


def try_sidewinder(guest, *arguments):
    """Returns whether the command succeeds."""
    try:
        guest.run_sidewinder(*arguments)
    except RuntimeError:
        return False
    return True


def restore_etcd(guest):
    """The runbook's steps. Returns once every volume is verified."""
    guest.run_sidewinder("cluster", "stop", "controller0", "etcd0")
    config = tomllib.loads(guest.run(f"cat {ETCD_DIRECTORY}/etcd.toml").replace("\r", ""))
    keys = ("name", "initial-cluster", "initial-advertise-peer-urls")
    flags = " ".join(f"--{key}={config[key]}" for key in keys)
    data_directory = f"{ETCD_DIRECTORY}/data"
    guest.run(f"rm -r {data_directory} && etcdctl snapshot restore /tmp/snapshot.db {flags} "
              f"--data-dir {data_directory} && chown -R {host_guest.USER_ID} {data_directory}", timeout=120)
    guest.run_sidewinder("cluster", "start", "etcd0", "controller0")
    wait_until(lambda: try_sidewinder(guest, "controller", "declare-restore"), "the restore is declared")
    wait_until(lambda: "RESTORE_" not in guest.run_sidewinder("status"), "every volume is verified")


@pytest.mark.isolated
@known_bug("only a host that answers the verification gets back into device_hosts", "device_path is empty")
def test_restore_keeps_later_changes_of_block_devices(monkeypatch):
    monkeypatch.setattr(host_guest, "PROGRAMS", (*host_guest.PROGRAMS, "/usr/bin/etcdctl"))
    with host_guest.HostGuest() as guest:
        guest.run("insmod /nbd.ko")
        # With TLS, the replicas' grants name an owner that does not answer.
        guest.run_sidewinder("cluster", "up", "--servers", 2, "--hosts", 2, "--disks-per-server", 1,
                             "--disk-size", "4G")
        for name in ("mounted", "unmapped"):
            guest.run_sidewinder("volume", "create", name, "--size", "16M")
        guest.attach_device("unmapped", "host1")
        save_snapshot(guest)
        guest.run_sidewinder("volume", "detach", "unmapped")
        uri = guest.run_json("volume", "attach", "unmapped", "--host", "host1")["nbd_uri"]
        write_command = f"nbdcopy /tmp/data '{uri}'"
        guest.run(f"head -c 4096 /dev/urandom >/tmp/data && {write_command}")
        path = guest.attach_device("mounted", "host0")
        guest.run(f"/usr/bin/mke2fs -q -t ext4 {path} && mount $(readlink {path}) /mnt && sync")

        guest.run_sidewinder("cluster", "pause", "host0")
        restore_etcd(guest)
        guest.run_sidewinder("cluster", "resume", "host0")
        guest.run_sidewinder("status", "--wait", "--timeout", "120s")
        is_written = guest.run(f"if {write_command}; then echo written; fi").endswith("written\n")
        device_path = guest.run_json("volume", "show", "mounted")["attachment"]["device_path"]
        is_detached = try_sidewinder(guest, "volume", "detach", "mounted")
        check_promises((not is_detached, "the detach has removed a mounted device"),
                       (is_written, "a write through the socket fails"),
                       (device_path == path, "device_path is empty"))
