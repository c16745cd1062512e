"""Fixtures of the tests that run.sh runs."""

import subprocess
from pathlib import Path

import pytest

from harness.guest_image import INITRAMFS_PATH, KERNEL_PATH
from processes import LOG_DIRECTORY
from services import Cloud

IMAGE_ID = "00000000-0000-4000-8000-000000000001"  # Also in tempest.conf.


def pytest_configure():
    if not LOG_DIRECTORY.is_dir() or Path(__file__).parent != Path("/source/tests/openstack"):
        raise pytest.UsageError("these tests replace system files, so start them with tests/openstack/run.sh")


def build_boot_image(directory):
    """Returns a qcow2 image of 32 MiB that boots the guest of harness/guest_image.py."""
    (directory / "syslinux.cfg").write_text(
        "default vmlinuz initrd=initrd console=ttyS0 loglevel=1 no_timer_check\n")
    subprocess.run(["bash", "-ec", f"""
        truncate --size 32M disk.raw
        mformat -i disk.raw -t 64 -h 16 -s 63
        mcopy -i disk.raw {KERNEL_PATH} syslinux.cfg ::
        mcopy -i disk.raw {INITRAMFS_PATH} ::initrd
        syslinux --install disk.raw
        qemu-img convert -O qcow2 disk.raw disk.qcow2"""], cwd=directory, check=True)
    return (directory / "disk.qcow2").read_bytes()


@pytest.fixture(scope="session")
def cloud(tmp_path_factory):
    """The running services, with the image IMAGE_ID and the flavor "small"."""
    cloud = Cloud()
    cloud.image_id = IMAGE_ID
    cloud.api.post("image", "/v2/images", id=IMAGE_ID, name="guest", disk_format="qcow2",
                   container_format="bare", visibility="public")
    cloud.api.request("PUT", "image", f"/v2/images/{IMAGE_ID}/file", "application/octet-stream",
                      data=build_boot_image(tmp_path_factory.mktemp("image")))
    cloud.api.post("compute", "/flavors",
                   flavor={"id": "small", "name": "small", "ram": 256, "vcpus": 1, "disk": 1})
    yield cloud
    cloud.cluster.save_logs(LOG_DIRECTORY / "sidewinder")
