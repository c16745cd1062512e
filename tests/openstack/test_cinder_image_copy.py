"""Attaches during the Cinder driver's other calls. Cinder allows them in the status `downloading`."""

import copy
import threading
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from cinder import exception

from test_cinder_driver import (CONTEXT, FileImageService, cluster, config_path,  # noqa: F401
                                configure_cinder, driver, get_hosts, make_snapshot, record_attachments,
                                volume)


@pytest.mark.parametrize("host", ["host2", "host0"])
def test_attach_is_refused_during_an_image_copy(cluster, driver, volume, host):  # noqa: F811
    class AttachingImageService(FileImageService):
        def download(self, context, image_id, file):
            super().download(context, image_id, file)
            with pytest.raises(exception.VolumeIsBusy, match="still running"):
                driver.initialize_connection(volume, {"host": host})

    driver.copy_image_to_volume(CONTEXT, volume, AttachingImageService(b"n" * (1 << 20)), "image")
    driver.initialize_connection(volume, {"host": host})
    assert get_hosts(cluster, volume) == [host]


def test_image_copy_and_revert_keep_an_earlier_attachment(cluster, driver, volume):  # noqa: F811
    def check_calls_are_refused():
        with pytest.raises(exception.VolumeDriverException, match="is attached"):
            driver.copy_image_to_volume(CONTEXT, old_volume, FileImageService(bytes(512)), "image")
        with pytest.raises(exception.VolumeDriverException, match="is attached"):
            driver.revert_to_snapshot(CONTEXT, old_volume, snapshot)
        assert get_hosts(cluster, volume) == ["host0"]

    old_volume, snapshot = copy.deepcopy(volume), make_snapshot(volume)
    driver.create_snapshot(snapshot)
    record_attachments(volume, None)  # As during Nova's rebuild.
    driver.copy_image_to_volume(CONTEXT, volume, FileImageService(bytes(512)), "image")
    driver.initialize_connection(volume, {"host": "host0"})
    check_calls_are_refused()  # Cinder has yet to store the connector.
    record_attachments(volume, "host0")
    check_calls_are_refused()


def test_slow_detach_does_not_remove_the_next_attachment(cluster, driver, volume, monkeypatch):  # noqa: F811
    call, is_delayed, may_continue = driver._client.call, threading.Event(), threading.Event()

    def delay_first_detach(method, **fields):
        if method == "DetachVolume" and not is_delayed.is_set():
            is_delayed.set()
            may_continue.wait()
        return call(method, **fields)

    def detach_and_attach():
        driver.terminate_connection(volume, {"host": "host0"})
        driver.initialize_connection(volume, {"host": "host0"})

    driver.initialize_connection(volume, {"host": "host0"})
    monkeypatch.setattr(driver._client, "call", delay_first_detach)
    monkeypatch.setattr("eventlet.tpool.execute", lambda function, *arguments: function(*arguments))
    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(driver.terminate_connection, volume, {"host": "host0"})]
        is_delayed.wait()
        futures.append(executor.submit(detach_and_attach))
        wait(futures[1:], timeout=2)
        may_continue.set()
    assert [future.result() for future in futures] == [False, None]
    assert get_hosts(cluster, volume) == ["host0"]
