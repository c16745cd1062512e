"""What `volume attach`, `volume guest-config` and `volume detach` tell the operator of a hypervisor."""

import os
import pwd
import re
import shutil
import subprocess
import tempfile
import time

import pytest

from case_helpers import known_bug, wait_for_promise
from harness import connect_nbd, wait_until
from scripted_clients import kill_proxies

DOMAIN_XML = """<domain type='qemu'><name>guest</name><memory unit='MiB'>256</memory>
<memoryBacking><source type='memfd'/><access mode='shared'/></memoryBacking>
<os><type arch='x86_64'>hvm</type></os><features><acpi/></features><devices>{}</devices></domain>"""


@pytest.fixture
def libvirt_directory(exit_stack):
    return exit_stack.enter_context(tempfile.TemporaryDirectory())


@pytest.fixture
def run_virsh(exit_stack, libvirt_directory):
    """Returns a function that runs virsh against a private, unprivileged libvirt daemon."""
    directory = libvirt_directory
    options = {"env": {"PATH": "/usr/sbin:/usr/bin", "HOME": directory, "XDG_RUNTIME_DIR": directory},
               "cwd": directory}
    if os.geteuid() == 0:
        options.update(user="nobody", group=pwd.getpwnam("nobody").pw_gid, extra_groups=[])
        shutil.chown(directory, "nobody")
    subprocess.run("mkdir -p .config/libvirt && echo 'stdio_handler = \"file\"' >.config/libvirt/qemu.conf",
                   shell=True, check=True, **options)  # Otherwise virtlogd would outlive the test.
    exit_stack.callback(exit_stack.enter_context(subprocess.Popen(["libvirtd"], **options)).terminate)
    socket_path = f"{directory}/libvirt/libvirt-sock"
    wait_until(lambda: os.path.exists(socket_path), "libvirtd listens")

    def run(*arguments, xml=None):
        command = ["virsh", "-c", f"qemu+unix:///session?socket={socket_path}", *arguments]
        if xml:
            with open(f"{directory}/domain.xml", "w") as file:
                file.write(xml)
            command.append(file.name)
        return subprocess.check_output(command, text=True, timeout=120, **options)

    return run


def test_default_xml_reconnects_on_debian_libvirt(cluster, run_virsh):
    cluster.create_volume("vol0")
    attachment = cluster.run_json("volume", "attach", "vol0", "--host", "host0")
    xml = DOMAIN_XML.format(attachment["libvirt_xml"])
    run_virsh("define", "--validate", xml=xml)
    qemu_command = run_virsh("domxml-to-native", "qemu-argv", xml=xml)
    assert f"path={attachment['vhost_user_socket_path']},reconnect=1" in qemu_command


@pytest.mark.parametrize("is_restored, kills_proxy", [
    (True, True), (False, False), pytest.param(False, True, marks=known_bug(
        "libvirt 9.0 drops the option to reconnect at a hot plug", r"timeout=4s .* QEMU is connected"))])
def test_hot_plugged_disk_reconnects(cluster, exit_stack, libvirt_directory, run_virsh, is_restored,
                                     kills_proxy):
    def link_socket():
        """Makes the socket accessible to libvirt's user."""
        os.link(socket_path, link_path + ".new")
        os.chmod(link_path + ".new", 0o666)
        os.replace(link_path + ".new", link_path)

    def is_connected():
        return "disconnected" not in run_virsh("qemu-monitor-command", "guest", "--hmp", "info chardev")

    cluster.create_volume("vol0")
    attachment = cluster.run_json("volume", "attach", "vol0", "--host", "host0")
    socket_path, link_path = attachment["vhost_user_socket_path"], f"{libvirt_directory}/disk"
    try:
        link_socket()
        run_virsh("create", xml=DOMAIN_XML.format(""))
    except (OSError, subprocess.CalledProcessError) as error:
        pytest.skip(f"an unprivileged libvirt cannot run a domain with that socket: {error}")
    exit_stack.callback(run_virsh, "destroy", "guest")
    run_virsh("attach-device", "guest", xml=attachment["libvirt_xml"].replace(socket_path, link_path))
    if is_restored:
        run_virsh("save", "guest", "saved")
        run_virsh("restore", "saved")
    run_virsh("reset", "guest")  # The firmware starts the device.
    time.sleep(3)
    cluster.run("cluster", "stop", "host0")
    if kills_proxy:  # Only a restored QEMU has the option to reconnect.
        kill_proxies(cluster)
        wait_until(lambda: not is_connected(), "QEMU is disconnected")
    cluster.run("cluster", "start", "host0")
    cluster.wait_until_healthy()
    link_socket()
    wait_for_promise(is_connected, "QEMU is connected", timeout=30 if is_restored else 4)
    wait_for_promise(lambda: cluster.get_volume("vol0")["attachment"]["has_client"], "the host serves it", 10)


def test_guest_config_repeats_output_of_attach(start_cluster):
    cluster = start_cluster(servers=2, hosts=2)
    cluster.create_volume("vol0")
    result = cluster.run("volume", "attach", "vol0", "--host", "host0", "--qemu-version", "new", check=False)
    assert '--qemu-version "new" is not a version' in result.stderr
    assert "is not attached" in cluster.run("volume", "guest-config", "vol0", check=False).stderr
    for host, options in (("host0", []), ("host1", ["--standby", "--frontend", "vhost-user"])):
        expected_output = cluster.run("volume", "attach", "vol0", "--host", host, *options).stdout
        assert cluster.run("volume", "guest-config", "vol0", *options).stdout == expected_output


def test_long_names_give_distinct_serials(cluster, start_guest):
    attachments = []
    for index, frontend in enumerate(["vhost-user", "vhost-user", "nbd"]):
        name = f"customer-database-volume-{index}"
        cluster.create_volume(name)
        attachments.append(cluster.run_json("volume", "attach", name, "--host=host0", "--frontend", frontend))
    guest = start_guest([word for attachment in attachments for word in attachment["qemu_arguments"]])
    serials = [guest.run(f"cat /sys/block/vd{letter}/serial") for letter in "abc"]
    assert serials == [attachment["disk_serial"] for attachment in attachments]
    assert len(set(serials)) == 3


def test_detach_warns_of_connected_clients(start_cluster):
    def list_warned_hosts(*options):
        errors = cluster.run("volume", "detach", "vol0", *options).stderr
        return re.findall(r"warning: .* was connected to volume vol0 on (\w+)", errors)

    cluster = start_cluster(servers=2, hosts=2)
    cluster.create_attached_volumes(1)
    assert list_warned_hosts() == []
    with connect_nbd(cluster.attach_volume("vol0")):
        standby = cluster.run_json("volume", "attach", "vol0", "--host", "host1", "--standby")
        with connect_nbd(standby["nbd_uri"]):
            assert list_warned_hosts("--host", "host1") == ["host1"]
        assert list_warned_hosts() == ["host0"]
