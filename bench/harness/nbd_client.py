"""Single NBD requests, for tests that need an exact sequence."""

import time
from contextlib import contextmanager
from typing import Any, Iterator

import nbd  # type: ignore[import]


def open_handle(uri: str, timeout: float) -> Any:
    deadline = time.monotonic() + timeout
    while True:
        handle = nbd.NBD()
        try:
            handle.connect_uri(uri)
            return handle
        except nbd.Error:
            if time.monotonic() >= deadline:
                raise
        time.sleep(0.02)


@contextmanager
def connect_nbd(uri: str, timeout: float = 0) -> Iterator[Any]:
    """Yields a connected libnbd handle: pread(length, offset), pwrite(data, offset), aio_pwrite, poll.

    Retries a failed connection for `timeout` seconds.
    """
    handle = open_handle(uri, timeout)
    try:
        yield handle
    finally:
        if handle.aio_is_ready():
            try:
                handle.aio_disconnect(0)
            except nbd.Error:
                pass  # The test has stopped the host.
