"""Guest memory that the host daemon can map, as vhost-user requires."""

from typing import Any

from lxml import etree
from nova.virt.libvirt import config, migration

update_memory_backing_as_nova = migration._update_memory_backing_xml


class SharedMemoryConfig(config.LibvirtConfigGuestMemoryBacking):  # type: ignore[misc]
    """Extends Nova's `original` memory backing, which may be None."""

    def __init__(self, original: object) -> None:
        super().__init__()
        if original is not None:
            self.__dict__.update(original.__dict__)
        self.sharedaccess = True

    def format_dom(self) -> Any:
        backing = super().format_dom()
        if not self.filesource and not self.hugepages:
            etree.SubElement(backing, "source", type="memfd")  # libvirt's default would be a file on disk.
        return backing


def update_memory_backing(domain: Any, migrate_data: object) -> Any:
    """Replaces Nova's step of a live migration, which removes the elements of SharedMemoryConfig."""
    is_shared = domain.find("memoryBacking/access[@mode='shared']") is not None
    is_file_backed = domain.find("memoryBacking/source[@type='file']") is not None
    return domain if is_shared and not is_file_backed else update_memory_backing_as_nova(domain, migrate_data)
