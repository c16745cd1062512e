"""Operations on snapshots, each of which can be repeated after any failure."""

import re
import time

from cinder import exception
from oslo_config import cfg
from oslo_log import log

from .admin_client import AdminClient, ApiError
from .volume_operations import ignore_not_found, remove_stale_attachments, retry_refusals

LOG = log.getLogger(__name__)

MIN_REVERT_POLL_INTERVAL_SECONDS = 0.02
MAX_REVERT_POLL_INTERVAL_SECONDS = 0.5


def create_snapshot(client: AdminClient, volume_name: str, name: str) -> None:
    def try_create() -> None:
        try:
            client.call("CreateSnapshot", name=volume_name, snapshot=name)
        except ApiError as error:
            if error.code != "ALREADY_EXISTS":
                raise
            with ignore_not_found():
                client.call("GetSnapshot", name=volume_name, snapshot=name)
                return
            raise ApiError("ABORTED", f"an earlier request still creates {volume_name}@{name}") from error

    retry_refusals(try_create)


def delete_snapshot(client: AdminClient, volume_name: str, name: str) -> None:
    """Gives up a failed revert to it, since Cinder deletes a volume only after its snapshots."""
    def try_delete() -> None:
        if client.call("GetSnapshot", name=volume_name, snapshot=name).revert_error:
            LOG.warning("Abandoning the failed revert to %s@%s", volume_name, name)
            client.call("AbandonRevert", name=volume_name, snapshot=name)
        client.call("DeleteSnapshot", name=volume_name, snapshot=name)

    with ignore_not_found():
        retry_refusals(try_delete)


def delete_unrecorded_snapshots(client: AdminClient, volume_name: str) -> None:
    """Prepares the deletion of a volume, which Cinder requests only once it has no record of a snapshot.

    One with a name of Cinder's remains from an interrupted creation, or a restore of etcd has brought it
    back. Any other one is an operator's, and raises VolumeIsBusy.
    """
    pattern = re.escape(cfg.CONF.snapshot_name_template).replace("%s", "[0-9a-f-]{36}")
    with ignore_not_found():
        names = [snapshot.name for snapshot in client.call("ListSnapshots", volume=volume_name).snapshots]
        if foreign_names := [name for name in names if not re.fullmatch(pattern, name)]:
            raise exception.VolumeIsBusy(f"volume {volume_name} has snapshots that Cinder did not create: "
                                         f"{', '.join(foreign_names)}")
        for name in names:
            LOG.warning("Deleting snapshot %s@%s, of which Cinder has no record", volume_name, name)
            delete_snapshot(client, volume_name, name)


def revert_volume(client: AdminClient, volume_name: str, name: str) -> None:
    """Returns once the volume can be attached. The wait continues through an outage, as the revert does."""
    def try_start() -> None:
        remove_stale_attachments(client, volume_name, expected_hosts=())
        client.call("RevertSnapshot", name=volume_name, snapshot=name)

    retry_refusals(try_start)
    interval = MIN_REVERT_POLL_INTERVAL_SECONDS
    while not has_revert_ended(client, volume_name, name):
        time.sleep(interval)
        interval = min(1.125 * interval, MAX_REVERT_POLL_INTERVAL_SECONDS)


def has_revert_ended(client: AdminClient, volume_name: str, name: str) -> bool:
    try:
        snapshot = client.call("GetSnapshot", name=volume_name, snapshot=name)
    except ApiError as error:
        if not error.is_outcome_unknown:
            raise
        LOG.warning("The state of the revert of volume %s is unknown: %s", volume_name, error)
        return False
    if snapshot.revert_error:
        raise ApiError("FAILED_PRECONDITION",
                       f"volume {volume_name} is partly reverted: {snapshot.revert_error}")
    return not snapshot.is_revert_target
