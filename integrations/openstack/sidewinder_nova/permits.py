"""The privileged part of the driver. It runs in Nova's privsep daemon, which accepts only modules of Nova."""

from nova import privsep
from oslo_concurrency import processutils


@privsep.sys_admin_pctxt.entrypoint  # type: ignore[misc]
def add_permit(instance_uuid: str, socket_path: str) -> None:
    """Lets the running domain of an instance open a volume's socket."""
    processutils.execute("/usr/sbin/sidewinder-guest-access", "allow", "--", instance_uuid, socket_path)
