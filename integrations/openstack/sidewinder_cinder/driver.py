"""Adapts Cinder's driver interface to the operations of volume_operations and snapshot_operations."""

import time
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Iterator, Mapping, NoReturn, Optional

from cinder import exception, interface, utils
from cinder.image import image_utils
from cinder.volume import configuration, driver, volume_utils
from oslo_config import cfg
from oslo_log import log
from oslo_utils import units

from . import snapshot_operations, volume_operations
from .admin_client import AdminClient, ApiError
from .attachment_guard import AttachmentGuard
from .capacity import read_capacity
from .volume_settings import describe_extra_specs, parse_extra_specs

LOG = log.getLogger(__name__)

# Cinder's classes have no type information.
Context = Any
ImageService = Any
Snapshot = Any
Volume = Any
Connector = Mapping[str, Any]

CONNECTION_TYPE = "sidewinder"  # Selects Nova's volume driver.
SERIAL_LENGTH = 20  # virtio-blk truncates the volume's UUID to this.
OPTIONS = [
    cfg.StrOpt("sidewinder_config_file", default="/etc/cinder/sidewinder/orchestrator.toml",
               help="Lists the controllers and the certificate, in the format of Sidewinder's admin.toml."),
    cfg.StrOpt("sidewinder_image_host", default="$host",
               help="Name of the Sidewinder host daemon on this machine, through which images are copied."),
    # kernel-nbd needs no driver in Nova. It is off because it is slower, and gives the host daemon root's
    # capabilities. Choose it where Nova cannot be extended. See journal/openstack.md.
    cfg.StrOpt("sidewinder_frontend", default="vhost-user", choices=("vhost-user", "kernel-nbd"),
               help="How volumes reach guests. kernel-nbd is slower, and needs no Nova driver."),
    cfg.IntOpt("sidewinder_call_timeout", default=40, min=1,
               help="Seconds for which one API call is retried. Keep it below rpc_response_timeout."),
]
cfg.CONF.register_opts(OPTIONS, group=configuration.SHARED_CONF_GROUP)


@contextmanager
def run_operation(operation: str, subject: str) -> Iterator[None]:
    """Converts ApiError to Cinder's exception, and logs the duration."""
    start_time = time.monotonic()
    try:
        yield
    except ApiError as error:
        raise exception.VolumeBackendAPIException(data=str(error)) from error
    LOG.info("%s of %s took %.1f ms", operation, subject, 1000 * (time.monotonic() - start_time))


def list_recorded_hosts(volume: Volume) -> list[str]:
    """Returns the host of each attachment that has one in Cinder's database."""
    return [attachment.connector["host"] for attachment in volume.volume_attachment
            if attachment.connector and "host" in attachment.connector]


def refuse_operation(operation: str) -> NoReturn:
    raise exception.VolumeDriverException(message=f"Sidewinder does not support {operation}")


@interface.volumedriver
class SidewinderDriver(driver.VolumeDriver):  # type: ignore[misc]
    """Stores nothing: each Cinder volume or snapshot is Sidewinder's of the same name."""

    VERSION = "3.1.0"

    def __init__(self, *arguments: object, **options: object) -> None:
        super().__init__(*arguments, **options)
        self.configuration.append_config_values(OPTIONS)
        self._guard = AttachmentGuard()

    @staticmethod
    def get_driver_options() -> list[Any]:
        return OPTIONS

    @property
    def _maps_devices(self) -> bool:
        return bool(self.configuration.sidewinder_frontend == "kernel-nbd")

    def do_setup(self, context: Context) -> None:
        path = Path(self.configuration.sidewinder_config_file)
        try:
            self._client = AdminClient(path, self.configuration.sidewinder_call_timeout)
        except (OSError, KeyError, TypeError, ValueError) as error:
            raise exception.InvalidInput(reason=f"sidewinder_config_file={path}: {error!r}") from error

    def check_for_setup_error(self) -> None:
        """Cinder never repeats a failed setup, so only a refusal fails it, and an outage does not."""
        with run_operation("setup", "the backend"):
            try:
                self._client.call("GetStatus")
            except ApiError as error:
                if not error.is_outcome_unknown:
                    raise
                LOG.error("No controller answers: %s", error)

    def _init_vendor_properties(self) -> tuple[dict[str, dict[str, object]], str]:
        return describe_extra_specs(), "sidewinder"

    def _update_volume_stats(self) -> None:
        stats: dict[str, object] = {
            "volume_backend_name": self.configuration.safe_get("volume_backend_name") or "sidewinder",
            "vendor_name": "Sidewinder",
            "driver_version": self.VERSION,
            "storage_protocol": CONNECTION_TYPE,
            "multiattach": False,
            "online_extend_support": not self._maps_devices,  # Nova cannot extend the type "local".
            "shared_targets": False,
        }
        try:
            stats |= read_capacity(self._client, self.configuration.reserved_percentage)
            stats["backend_state"] = "up"
        except ApiError as error:
            LOG.error("Reporting no capacity, because %s", error)
            stats |= {"backend_state": "down", "total_capacity_gb": 0, "free_capacity_gb": 0}
        self._stats = stats

    def _create_volume(self, operation: str, volume: Volume, **source: str) -> None:
        if volume.encryption_key_id:
            refuse_operation("encrypted volume types")
        settings = parse_extra_specs(volume.volume_type.extra_specs)
        with run_operation(operation, volume.name):
            volume_operations.create_volume(self._client, volume.name, volume.size * units.Gi,
                                            volume.id[:SERIAL_LENGTH], settings, **source)

    def create_volume(self, volume: Volume) -> None:
        self._create_volume("create_volume", volume)

    def create_volume_from_snapshot(self, volume: Volume, snapshot: Snapshot) -> None:
        self._create_volume("create_volume_from_snapshot", volume, source_volume=snapshot.volume_name,
                            source_snapshot=snapshot.name)

    def create_cloned_volume(self, volume: Volume, src_vref: Volume) -> None:
        self._create_volume("create_cloned_volume", volume, source_volume=src_vref.name)

    def delete_volume(self, volume: Volume) -> None:
        with run_operation("delete_volume", volume.name):
            snapshot_operations.delete_unrecorded_snapshots(self._client, volume.name)
            volume_operations.delete_volume(self._client, volume.name)

    def delete_group(self, context: Context, group: Any,
                     volumes: list[Volume]) -> tuple[dict[str, str], list[dict[str, str]]]:
        """Cinder's generic version takes VolumeIsBusy for a success, and destroys the volume's record."""
        updates = [{"id": volume.id, "status": self._delete_group_member(volume)} for volume in volumes]
        is_empty = all(update["status"] == "deleted" for update in updates)
        return {"status": group.status if is_empty else "error"}, updates

    def _delete_group_member(self, volume: Volume) -> str:
        """Returns the volume's new status."""
        try:
            self.delete_volume(volume)
        except exception.CinderException as error:
            LOG.error("Keeping volume %s and its group, because %s", volume.id, error)
            return "available" if isinstance(error, exception.VolumeIsBusy) else "error"
        utils.clean_volume_file_locks(volume.id, self)
        return "deleted"

    def extend_volume(self, volume: Volume, new_size: int) -> None:
        with run_operation("extend_volume", volume.name):
            volume_operations.grow_volume(self._client, volume.name, int(new_size) * units.Gi)

    def retype(self, context: Context, volume: Volume, new_type: Any, diff: object, host: object) -> bool:
        settings = parse_extra_specs(new_type.extra_specs)
        with run_operation("retype", volume.name):
            current_volume = volume_operations.get_volume(self._client, volume.name)
            volume_operations.apply_settings(self._client, current_volume, settings)
        return True

    def create_export(self, context: Context, volume: Volume, connector: Connector) -> None:
        """A volume has no export apart from its attachments."""

    def ensure_export(self, context: Context, volume: Volume) -> None:
        """The controllers restore attachments."""

    def remove_export(self, context: Context, volume: Volume) -> None:
        """See create_export."""

    def validate_connector(self, connector: Connector) -> None:
        if not connector.get("host") or not isinstance(connector["host"], str):
            raise exception.InvalidConnectorException(missing="host")

    def initialize_connection(self, volume: Volume, connector: Connector) -> dict[str, object]:
        with self._guard.guard_attach(volume), run_operation("initialize_connection", volume.name):
            endpoint = volume_operations.attach_volume(self._client, volume.name, connector["host"],
                                                       list_recorded_hosts(volume), self._maps_devices)
        if self._maps_devices:
            return {"driver_volume_type": "local",
                    "data": {"volume_id": volume.id, "device_path": endpoint.device_path, "discard": True}}
        return {"driver_volume_type": CONNECTION_TYPE,
                "data": {"volume_id": volume.id, "vhost_user_socket_path": endpoint.vhost_user_socket_path}}

    def terminate_connection(self, volume: Volume, connector: Optional[Connector], force: bool = False,
                             **options: object) -> bool:
        """Without a connector, detaches every host. Returns whether another attachment keeps the host."""
        if connector:
            self.validate_connector(connector)
        host = connector["host"] if connector else ""
        if not force and list_recorded_hosts(volume).count(host) > 1:
            return True
        with self._guard.guard_detach(volume), run_operation("terminate_connection", volume.name):
            volume_operations.detach_volume(self._client, volume.name, host)
        return False

    @contextmanager
    def _attach_locally(self, operation: str, volume: Volume) -> Iterator[str]:
        """Yields an NBD URI on this machine."""
        host = self.configuration.sidewinder_image_host
        with self._guard.exclude_attachments(operation, volume), run_operation(operation, volume.name):
            # Also ensures that the copy of an earlier cinder-volume process has ended.
            volume_operations.remove_stale_attachments(self._client, volume.name, expected_hosts=())
            try:
                yield volume_operations.attach_volume(self._client, volume.name, host, ()).nbd_uri
            finally:
                volume_operations.detach_volume(self._client, volume.name, host)

    def copy_image_to_volume(self, context: Context, volume: Volume, image_service: ImageService,
                             image_id: str) -> None:
        with self._attach_locally("copy_image_to_volume", volume) as nbd_uri:
            image_utils.fetch_to_raw(context, image_service, image_id, nbd_uri,
                                     self.configuration.volume_dd_blocksize, size=volume.size,
                                     run_as_root=False)

    def copy_volume_to_image(self, context: Context, volume: Volume, image_service: ImageService,
                             image_meta: Mapping[str, Any]) -> None:
        with image_utils.temporary_file() as path:  # Cinder inspects and uploads only files.
            with self._attach_locally("copy_volume_to_image", volume) as nbd_uri:
                utils.execute("qemu-img", "convert", "-f", "raw", "-O", "raw", nbd_uri, path)
            volume_utils.upload_volume(context, image_service, image_meta, path, volume, run_as_root=False)

    def create_snapshot(self, snapshot: Snapshot) -> None:
        with run_operation("create_snapshot", snapshot.name):
            snapshot_operations.create_snapshot(self._client, snapshot.volume_name, snapshot.name)

    def delete_snapshot(self, snapshot: Snapshot) -> None:
        with run_operation("delete_snapshot", snapshot.name):
            snapshot_operations.delete_snapshot(self._client, snapshot.volume_name, snapshot.name)

    def snapshot_revert_use_temp_snapshot(self) -> bool:
        """A revert can be repeated, and another snapshot would be refused on a disk that is nearly full."""
        return False

    def revert_to_snapshot(self, context: Context, volume: Volume, snapshot: Snapshot) -> None:
        operation = "revert_to_snapshot"
        with self._guard.exclude_attachments(operation, volume), run_operation(operation, volume.name):
            snapshot_operations.revert_volume(self._client, volume.name, snapshot.name)
