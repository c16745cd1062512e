"""Connects a Sidewinder volume to a guest as a vhost-user disk."""

from typing import Any, Mapping

from lxml import etree
from nova import exception
from nova.virt.libvirt import config
from nova.virt.libvirt.volume import volume

from . import permits

ConnectionInfo = Mapping[str, Any]


class VhostUserDiskConfig(config.LibvirtConfigGuestDisk):  # type: ignore[misc]
    """Has no serial, cache mode or discard mode: libvirt refuses them, and the host daemon provides them."""

    def __init__(self, socket_path: str, target_device: str) -> None:
        super().__init__()
        self.source_type = "vhostuser"
        self.driver_name = "qemu"
        self.driver_format = "raw"
        self.target_bus = "virtio"
        self.target_dev = target_device
        self._socket_path = socket_path

    def format_dom(self) -> Any:
        disk = super().format_dom()
        source = etree.SubElement(disk, "source", type="unix", path=self._socket_path)
        etree.SubElement(source, "reconnect", enabled="yes", timeout="1")
        return disk


def check_connection_supported(connection_info: ConnectionInfo) -> None:
    """Refuses each setting that a vhost-user disk would silently ignore."""
    data = connection_info["data"]
    requested_features = {
        "read-only attachments": data.get("access_mode") == "ro",
        "encryption": data.get("encrypted"),
        "multiattach": connection_info.get("multiattach"),
        "front-end QoS specs; use the extra specs sidewinder:*_limit": data.get("qos_specs"),
    }
    for feature, is_requested in requested_features.items():
        if is_requested:
            raise exception.InvalidVolume(reason=f"Sidewinder volumes do not support {feature}")


class VhostUserVolumeDriver(volume.LibvirtBaseVolumeDriver):  # type: ignore[misc]
    """The Cinder driver has already attached the volume to this host."""

    def __init__(self, host: object) -> None:
        super().__init__(host, is_block_dev=False)

    def get_config(self, connection_info: ConnectionInfo,
                   disk_info: Mapping[str, Any]) -> VhostUserDiskConfig:
        check_connection_supported(connection_info)
        if (disk_info["bus"], disk_info["type"]) != ("virtio", "disk"):
            raise exception.InvalidVolume(
                reason=f"Sidewinder volumes need disk_bus=virtio and device_type=disk, "
                       f"not {disk_info['bus']} and {disk_info['type']}")
        return VhostUserDiskConfig(connection_info["data"]["vhost_user_socket_path"], disk_info["dev"])

    def connect_volume(self, connection_info: ConnectionInfo, instance: Any) -> None:
        """Adds the permit for a hot plug. libvirt's hook adds those of a domain that starts."""
        check_connection_supported(connection_info)
        try:
            is_running = self.host.get_guest(instance).is_active()
        except exception.InstanceNotFound:
            is_running = False
        if is_running:
            permits.add_permit(instance.uuid, connection_info["data"]["vhost_user_socket_path"])
