"""Nova's libvirt driver, extended by Sidewinder volumes. Nova has no other way to add a connection type."""

from nova.virt.libvirt import driver, migration

from .shared_memory import SharedMemoryConfig, update_memory_backing
from .volume import ConnectionInfo, VhostUserVolumeDriver

CONNECTION_TYPE = "sidewinder"
driver.VOLUME_DRIVERS[CONNECTION_TYPE] = f"{VhostUserVolumeDriver.__module__}.VhostUserVolumeDriver"
migration._update_memory_backing_xml = update_memory_backing


class LibvirtDriver(driver.LibvirtDriver):  # type: ignore[misc]
    def _get_guest_memory_backing_config(self, *arguments: object, **options: object) -> SharedMemoryConfig:
        """Applies to every guest, since any may get a volume by a hot plug."""
        return SharedMemoryConfig(super()._get_guest_memory_backing_config(*arguments, **options))

    def extend_volume(self, context: object, connection_info: ConnectionInfo, instance: object,
                      requested_size: int) -> None:
        """The host daemon has already told the guest, and libvirt cannot resize a vhost-user disk."""
        if connection_info["driver_volume_type"] != CONNECTION_TYPE:
            super().extend_volume(context, connection_info, instance, requested_size)
