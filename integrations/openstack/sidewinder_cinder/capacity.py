"""The cluster's capacity in the terms of Cinder's scheduler."""

from oslo_utils import units

from .admin_client import AdminClient, Message

# Cinder compares the figures with the sizes of volumes, so they are stated for the default replica count.
BYTES_PER_REPORTED_GIB = 2 * units.Gi
RESERVED_PERCENTAGE = 15  # Placement skips a disk that is over 85% full.


def count_free_bytes(server: Message) -> int:
    """Counts only the disks that can get new replicas."""
    if server.state == server.DOWN or server.draining or server.lost:
        return 0
    return sum(max(0, disk.report.capacity_bytes - disk.report.allocated_bytes) for disk in server.disks
               if disk.report.state == disk.report.UP and not disk.draining)


def read_capacity(client: AdminClient, min_reserved_percentage: int) -> dict[str, object]:
    status = client.call("GetStatus")
    free_bytes = sum(map(count_free_bytes, client.call("ListServers").servers))
    return {
        "total_capacity_gb": round(status.capacity_bytes / BYTES_PER_REPORTED_GIB, 2),
        "free_capacity_gb": round(free_bytes / BYTES_PER_REPORTED_GIB, 2),
        "provisioned_capacity_gb": round(status.provisioned_bytes / BYTES_PER_REPORTED_GIB, 2),
        "total_volumes": status.volume_count,
        "reserved_percentage": max(RESERVED_PERCENTAGE, min_reserved_percentage),
        # Cinder's scheduler rejects a thin pool with a ratio below 1.
        "max_over_subscription_ratio": max(1.0, status.overcommit_ratio),
        "thin_provisioning_support": True,
        "thick_provisioning_support": False,
    }
