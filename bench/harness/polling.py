"""Polling with a timeout."""

import time
from typing import Callable, Optional, TypeVar

Result = TypeVar("Result")


def wait_until(predicate: Callable[[], Optional[Result]], description: str = "the predicate is true",
               timeout: float = 60, interval: float = 0.1) -> Result:
    """Returns the first truthy result of `predicate`. Raises TimeoutError after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while True:
        result = predicate()
        if result:
            return result
        if time.monotonic() >= deadline:
            raise TimeoutError(f"timeout={timeout}s expired while waiting until {description}")
        time.sleep(interval)
