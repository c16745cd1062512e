"""An attach during the Cinder driver's image copy, which Cinder allows in the status `downloading`."""

import pytest
from cinder import exception

from test_cinder_driver import (CONTEXT, FileImageService, cluster, config_path,  # noqa: F401
                                configure_cinder, driver, get_hosts, record_attachments, volume)


@pytest.mark.xfail(reason="the attach adopts the attachment of the copy", raises=pytest.fail.Exception,
                   strict=True)
def test_image_copy_keeps_an_attachment_that_was_recorded_meanwhile(cluster, driver, volume):  # noqa: F811
    class AttachingImageService(FileImageService):
        def download(self, context, image_id, file):
            super().download(context, image_id, file)
            try:
                driver.initialize_connection(volume, {"host": "host2"})
            except exception.CinderException:
                return
            record_attachments(volume, "host2")

    driver.copy_image_to_volume(CONTEXT, volume, AttachingImageService(b"n" * (1 << 20)), "image")
    if volume.volume_attachment and get_hosts(cluster, volume) != ["host2"]:
        pytest.fail("the copy has removed a recorded attachment")
