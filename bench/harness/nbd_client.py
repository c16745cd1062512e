"""Single NBD requests, for tests that need an exact sequence."""

from contextlib import contextmanager
from typing import Any, Iterator

import nbd  # type: ignore[import]


@contextmanager
def connect_nbd(uri: str) -> Iterator[Any]:
    """Yields a connected libnbd handle: pread(length, offset), pwrite(data, offset), aio_pwrite, poll."""
    handle = nbd.NBD()
    handle.connect_uri(uri)
    try:
        yield handle
    finally:
        if handle.aio_is_ready():
            try:
                handle.aio_disconnect(0)
            except nbd.Error:
                pass  # The test has stopped the host.
