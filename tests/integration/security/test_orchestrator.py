"""What an orchestrator needs from the cluster: a role of its own, and serial numbers that it chooses."""

import re

from control_helpers import list_check_codes, wait_for_control_plane
from harness.guest import build_vhost_user_arguments
from harness.paths import REPOSITORY_ROOT
from restore_helpers import restore_etcd, save_snapshot
from wire_clients import call_method

INVALID_ARGUMENT = 3
PERMISSION_DENIED = 7
SERIAL = "8f14e45f-ceea-467f-a"
ORCHESTRATOR_METHODS = {
    "CreateVolume", "AttachVolume", "HandOverVolume", "DetachVolume", "DeleteVolume", "ResizeVolume",
    "SetVolumeLimits", "CancelRequest", "GetVolume", "ListVolumes", "ListServers", "ListHosts", "GetStatus",
    "ListEvents", "SetReplicaCount", "SetVolumeFencing"}


def test_orchestrator_can_only_manage_volumes_and_read_state(cluster):
    cluster.run("certificate", "issue", "cinder", "--role", "orchestrator", "--ca-directory",
                cluster.directory / "ca", "--output-directory", cluster.directory / "orchestrator")
    methods = re.findall(r"rpc (\w+)", (REPOSITORY_ROOT / "proto/admin.proto").read_text())
    codes = {name: call_method(cluster, "orchestrator", "controller0", f"admin.AdminService/{name}", {})[0]
             for name in methods}
    assert {method for method, code in codes.items() if code != PERMISSION_DENIED} == ORCHESTRATOR_METHODS
    assert codes["GetStatus"] == 0


def test_invalid_serial_is_refused(cluster):
    for serial in ("", "x" * 21, "a b", "a,b", "<a>", "-a", "é"):
        result = cluster.run("volume", "create", "vol0", "--size", "1G", f"--serial={serial}", check=False)
        assert result.returncode != 0 and "serial" in result.stderr
    request = {1: "vol0", 2: 1 << 30, 108: "x" * 21}
    code, message = call_method(cluster, "admin", "controller0", "admin.AdminService/CreateVolume", request)
    assert code == INVALID_ARGUMENT and "serial=" in message
    assert not cluster.list_volumes()


def test_guest_sees_serial_after_restore_and_collision(cluster, start_guest):
    save_snapshot(cluster)
    names = ["x" * 63, "vol1"]
    for name in names:
        cluster.run("volume", "create", name, "--size", "1G", "--serial", SERIAL)
    restore_etcd(cluster)
    wait_for_control_plane(lambda: len(cluster.list_volumes()) == 2 and not list_check_codes(cluster),
                           "both volumes are recovered")
    attachments = [cluster.run_json("volume", "attach", name, "--host", "host0") for name in names]
    assert [attachment["disk_serial"] for attachment in attachments] == [SERIAL, SERIAL]
    guest = start_guest(build_vhost_user_arguments(attachments[1]["attachment"]["vhost_user_socket_path"]))
    assert guest.run("cat /sys/block/vda/serial") == SERIAL
