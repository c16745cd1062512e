"""Drives local clusters, verified load and Linux guests for benchmarks and integration tests."""

from .cluster import Cluster, CommandError
from .guest import Guest, build_nbd_arguments, build_vhost_user_arguments
from .load import MAX_GUEST_WAIT_MS, Load, LoadReport, read_back
from .nbd_client import connect_nbd
from .paths import BUILD_DIRECTORY, LOAD_EXECUTABLE, REPOSITORY_ROOT, SIDEWINDER_EXECUTABLE
from .polling import wait_until

__all__ = [
    "BUILD_DIRECTORY", "LOAD_EXECUTABLE", "MAX_GUEST_WAIT_MS", "REPOSITORY_ROOT", "SIDEWINDER_EXECUTABLE",
    "Cluster", "CommandError", "Guest", "Load", "LoadReport",
    "build_nbd_arguments", "build_vhost_user_arguments", "connect_nbd", "read_back", "wait_until",
]
