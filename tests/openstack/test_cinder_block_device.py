"""The Cinder driver with sidewinder_frontend = kernel-nbd. This machine's kernel maps no device."""

import json
import subprocess
import sys
from xml.etree import ElementTree

import pytest
from cinder import exception
from os_brick.initiator.connector import InitiatorConnector
from oslo_config import cfg

from test_cinder_driver import (cluster, config_path, configure_cinder, driver, get_hosts,  # noqa: F401
                                record_attachments, volume)

# Nova and Cinder cannot be imported by one process.
PRINT_NOVA_DISK = """
import json, sys
from unittest import mock
from nova import objects
objects.register_all()
from nova.virt.libvirt.driver import VOLUME_DRIVERS
from oslo_utils import importutils

connection = json.loads(sys.argv[1])
driver = importutils.import_object(VOLUME_DRIVERS[connection["driver_volume_type"]], mock.Mock())
driver.host.find_secret.return_value = None
print(driver.get_config(connection, {"type": "disk", "dev": "vda", "bus": "virtio"}).to_xml())
"""


@pytest.fixture
def device_hosts(driver, monkeypatch):  # noqa: F811
    """Selects the front end, and answers for the hosts that were asked for a device. Returns those hosts."""
    cfg.CONF.set_override("sidewinder_frontend", "kernel-nbd", driver.configuration.config_group)
    hosts = []
    call = driver._client.call

    def call_without_device(method, **fields):
        if fields.pop("maps_device", False):
            hosts.append(fields["host"])
        reply = call(method, **fields)
        for endpoint in (reply.attachment, reply.standby) if hasattr(reply, "attachment") else ():
            if endpoint.host in hosts:
                endpoint.device_path = endpoint.nbd_socket_path.replace(".nbd", ".device")
        return reply

    monkeypatch.setattr(driver._client, "call", call_without_device)
    return hosts


def test_nova_accepts_both_hosts_of_a_migration(cluster, driver, volume, device_hosts):  # noqa: F811
    for host in ("host0", "host1", "host1"):
        connection = driver.initialize_connection(volume, {"host": host})
        record_attachments(volume, *device_hosts)
        path = connection["data"]["device_path"]
        assert f"/{host}/" in path and path.endswith(".device")

        disk = ElementTree.fromstring(subprocess.check_output(
            [sys.executable, "-c", PRINT_NOVA_DISK, json.dumps(connection)]))
        assert (disk.get("type"), disk.find("source").get("dev")) == ("block", path)
        assert {("cache", "none"), ("discard", "unmap")} <= set(disk.find("driver").items())
        connector = InitiatorConnector.factory(connection["driver_volume_type"], root_helper="")
        assert connector.connect_volume(connection["data"])["path"] == path
    assert device_hosts == get_hosts(cluster, volume) == ["host0", "host1"]
    assert not driver.get_volume_stats(refresh=True)["online_extend_support"]


def test_attachment_without_a_device_is_refused(cluster, driver, volume, device_hosts):  # noqa: F811
    cluster.attach_volume(volume.name, "host0")
    with pytest.raises(exception.VolumeIsBusy, match="another front end"):
        driver.initialize_connection(volume, {"host": "host0"})
