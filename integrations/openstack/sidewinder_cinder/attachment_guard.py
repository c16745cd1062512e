"""Keeps the calls that attach or detach one volume from undoing each other, which Cinder does not."""

from contextlib import contextmanager
from typing import Any, Iterator

from cinder import context, exception, objects
from oslo_concurrency import lockutils

Volume = Any


def read_attachments(volume: Volume) -> list[Any]:
    """Reads Cinder's database, since `volume` can be minutes old, as after the download of an image."""
    return list(objects.VolumeAttachmentList.get_all_by_volume_id(context.get_admin_context(), volume.id))


class AttachmentGuard:
    """Covers one process, since a backend has only one."""

    def __init__(self) -> None:
        self._exclusive_operations: dict[str, str] = {}  # By volume id.
        # By volume id. Cinder stores the connector of these attachments only after the driver has returned.
        self._connecting_attachment_ids: dict[str, set[str]] = {}

    @staticmethod
    def _lock_volume(volume: Volume) -> Any:
        return lockutils.lock(f"sidewinder-{volume.id}", do_log=False)

    def _check_no_exclusive_operation(self, volume: Volume) -> None:
        if operation := self._exclusive_operations.get(volume.id):
            raise exception.VolumeIsBusy(f"{operation} of volume {volume.id} is still running")

    @contextmanager
    def guard_attach(self, volume: Volume) -> Iterator[None]:
        with self._lock_volume(volume):
            self._check_no_exclusive_operation(volume)
            yield
            self._connecting_attachment_ids[volume.id] = {
                attachment.id for attachment in volume.volume_attachment if not attachment.connector}

    @contextmanager
    def guard_detach(self, volume: Volume) -> Iterator[None]:
        with self._lock_volume(volume):
            yield
            self._connecting_attachment_ids.pop(volume.id, None)

    @contextmanager
    def exclude_attachments(self, operation: str, volume: Volume) -> Iterator[None]:
        """Raises an exception if Cinder has attached the volume. Otherwise attaches fail until the exit."""
        with self._lock_volume(volume):
            self._check_no_exclusive_operation(volume)
            connecting_ids = self._connecting_attachment_ids.get(volume.id, ())
            if any(attachment.connector or attachment.id in connecting_ids
                   for attachment in read_attachments(volume)):
                raise exception.VolumeDriverException(
                    message=f"Sidewinder does not support {operation} while volume {volume.id} is attached")
            self._exclusive_operations[volume.id] = operation
        try:
            yield
        finally:
            del self._exclusive_operations[volume.id]
