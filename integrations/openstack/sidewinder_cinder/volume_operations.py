"""Operations that bring a volume into a target state, so that each can be repeated after any failure."""

import time
from contextlib import contextmanager
from functools import partial
from typing import Callable, Collection, Iterator, TypeVar

from cinder import exception
from oslo_log import log

from .admin_client import AdminClient, ApiError, Message
from .volume_settings import VolumeSettings

LOG = log.getLogger(__name__)
Result = TypeVar("Result")

# The controller refuses some calls while a host's daemon restarts, or until a stalled replica is ejected.
REFUSAL_TIMEOUT_SECONDS = 5.0
REFUSAL_RETRY_INTERVAL_SECONDS = 0.25


def retry_refusals(operation: Callable[[], Result]) -> Result:
    deadline = time.monotonic() + REFUSAL_TIMEOUT_SECONDS
    while True:
        try:
            return operation()
        except ApiError as error:
            if error.code not in ("FAILED_PRECONDITION", "ABORTED") or time.monotonic() >= deadline:
                raise
        time.sleep(REFUSAL_RETRY_INTERVAL_SECONDS)


@contextmanager
def ignore_not_found() -> Iterator[None]:
    try:
        yield
    except ApiError as error:
        if error.code != "NOT_FOUND":
            raise


def get_volume(client: AdminClient, name: str) -> Message:
    """Unless the result is `refreshed`, it does not show that a change is needless."""
    volume = client.call("GetVolume", name=name)
    if volume.refreshed:
        return volume
    # A controller that is cut off from etcd fails this call, which moves the client to the next one.
    client.call("ListSnapshots", volume=name, page_size=1)
    return client.call("GetVolume", name=name)


def get_endpoints(volume: Message) -> dict[str, Message]:
    """Returns the standby and then the owner, by host name."""
    return {endpoint.host: endpoint for endpoint in (volume.standby, volume.attachment) if endpoint.host}


def create_volume(client: AdminClient, name: str, size_bytes: int, serial: str, settings: VolumeSettings,
                  **source: str) -> None:
    """`source` has the fields source_volume and source_snapshot of a clone."""
    clone_fields: dict[str, object] = {**source, "uses_default_fencing": True} if source else {}
    try:
        volume = client.call("CloneVolume" if source else "CreateVolume", name=name, size_bytes=size_bytes,
                             disk_serial=serial, replica_count=settings.replica_count,
                             fencing=settings.fencing, **clone_fields)
    except ApiError as error:
        if error.code != "ALREADY_EXISTS":
            raise
        volume = get_volume(client, name)
        if (volume.size_bytes, volume.disk_serial) != (size_bytes, serial):
            raise
    apply_settings(client, volume, settings)


def apply_settings(client: AdminClient, volume: Message, settings: VolumeSettings) -> None:
    may_be_outdated = not volume.refreshed
    if may_be_outdated or volume.replica_count != settings.replica_count:  # First, as it can lack space.
        client.call("SetReplicaCount", name=volume.name, replica_count=settings.replica_count)
    if settings.fencing and (may_be_outdated or volume.fencing != settings.fencing):
        client.call("SetVolumeFencing", name=volume.name, fencing=settings.fencing)
    limits = {"iops_limit": settings.iops_limit, "bytes_per_second_limit": settings.bytes_per_second_limit}
    if may_be_outdated or any(getattr(volume, key) != limit for key, limit in limits.items()):
        client.call("SetVolumeLimits", name=volume.name, **limits)


def grow_volume(client: AdminClient, name: str, size_bytes: int) -> None:
    """The volume may already be larger, after a growth whose reply Cinder did not get."""
    size_bytes = max(size_bytes, get_volume(client, name).size_bytes)
    retry_refusals(partial(client.call, "ResizeVolume", name=name, size_bytes=size_bytes))


def delete_volume(client: AdminClient, name: str) -> None:
    def try_delete() -> None:
        volume = remove_stale_attachments(client, name, expected_hosts=())
        client.call("DeleteVolume", name=name, volume_id=volume.volume_id)

    with ignore_not_found():
        retry_refusals(try_delete)


def attach_volume(client: AdminClient, name: str, host: str, recorded_hosts: Collection[str],
                  maps_device: bool = False) -> Message:
    """Returns the endpoint on `host`. It is a standby if one of Cinder's `recorded_hosts` is the owner."""
    def try_attach() -> Message:
        volume = remove_stale_attachments(client, name, expected_hosts={host, *recorded_hosts})
        if host not in get_endpoints(volume):
            volume = client.call("AttachVolume", name=name, host=host, standby=bool(volume.attachment.host),
                                 maps_device=maps_device)
        elif not volume.refreshed or get_endpoints(volume)[host].is_unconfirmed:
            raise ApiError("FAILED_PRECONDITION", f"the attachment of volume {name} to {host} is unconfirmed")
        if host not in get_endpoints(volume):
            raise ApiError("ABORTED", f"a concurrent request detached volume {name} from {host}")
        if volume.state == volume.STALLED:
            LOG.warning("The I/O of volume %s on %s waits: %s", name, host, volume.wait_reason)
        endpoint = get_endpoints(volume)[host]
        if bool(endpoint.device_path) != maps_device:
            raise exception.VolumeIsBusy(f"volume {name} has another front end on {host}; detach it first")
        if endpoint.device_error:
            raise ApiError("FAILED_PRECONDITION", f"{host} has no block device: {endpoint.device_error}")
        return endpoint

    return retry_refusals(try_attach)


def detach_volume(client: AdminClient, name: str, host: str) -> None:
    """An empty `host` means every host. One that does not answer is fenced, as in an evacuation."""
    with ignore_not_found():
        try:
            retry_refusals(partial(client.call, "DetachVolume", name=name, host=host))
        except ApiError as error:
            if error.code != "FAILED_PRECONDITION":
                raise
            LOG.warning("Fencing the host of volume %s, because %s", name, error)
            client.call("DetachVolume", name=name, host=host, force=True)


def remove_stale_attachments(client: AdminClient, name: str, expected_hosts: Collection[str]) -> Message:
    """Detaches the other hosts, which an interrupted call can leave behind, and returns the volume.

    Cinder has not asked for that, so it requires each to confirm that it has no client, and is never forced.
    """
    volume = get_volume(client, name)
    stale_endpoints = [endpoint for host, endpoint in get_endpoints(volume).items()
                       if host not in expected_hosts]
    for endpoint in stale_endpoints:
        if not volume.refreshed or endpoint.is_unconfirmed:
            command = f"sidewinder volume detach {name} --host {endpoint.host} --force"
            raise ApiError("FAILED_PRECONDITION",
                           f"volume {name} may be in use on {endpoint.host}; if it is not, run `{command}`")
        if endpoint.has_client or endpoint.has_lost_client:
            raise exception.VolumeIsBusy(f"volume {name} has a client on {endpoint.host}; stop that first")
    for endpoint in stale_endpoints:
        LOG.warning("Detaching volume %s from %s, where Cinder expects no attachment", name, endpoint.host)
        client.call("DetachVolume", name=name, host=endpoint.host)
    return get_volume(client, name) if stale_endpoints else volume
