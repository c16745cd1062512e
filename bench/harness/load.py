"""Runs sidewinder-load in the background and controls it through its standard input."""

import json
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Mapping, Optional

from .options import format_options
from .paths import LOAD_EXECUTABLE
from .polling import wait_until

MAX_GUEST_WAIT_MS = 2000


@dataclass(frozen=True, repr=False)
class LoadReport:
    """The final report of a run. bench/README.md describes `document`."""

    document: dict[str, Any]

    @property
    def max_latency_ms(self) -> float:
        return self.get_latency("all")["max_ms"]

    def get_latency(self, request_class: str, phase: Optional[str] = None) -> dict[str, float]:
        """Returns count, mean_ms, p50_ms, p99_ms, p999_ms and max_ms.

        `request_class` is all, write, read or overlapping_read. Without `phase`, covers the whole run.
        """
        latencies = self.document["phases"][phase] if phase else self.document["total"]
        return dict(latencies[request_class])

    def get_failure_counts(self) -> dict[str, int]:
        """Returns the non-zero counts of wrong, failed and unanswered requests."""
        names = ("wrong_read_count", "error_count", "outstanding_count", "dropped_count")
        return {name: self.document[name] for name in names if self.document[name]}

    def check(self, max_latency_ms: Optional[float] = MAX_GUEST_WAIT_MS) -> None:
        """Raises AssertionError unless every request completed correctly within `max_latency_ms`."""
        failures = [f"{name}={count}" for name, count in self.get_failure_counts().items()]
        if self.get_latency("all")["count"] == 0 and self.document["read_back_bytes"] == 0:
            failures.append("no request completed")
        if max_latency_ms is not None and self.max_latency_ms > max_latency_ms:
            failures.append(f"latency {self.max_latency_ms:.0f} ms exceeds max_latency_ms={max_latency_ms} "
                            f"(max_generator_delay_ms={self.document['max_generator_delay_ms']:.0f})")
        if failures:
            raise AssertionError("\n".join(failures + self.document["failures"]))


class Load:
    """Verified load on `volumes` (NBD URIs by name). It is running when the constructor returns.

    `options` are those of sidewinder-load, such as rate=500 or closed_loop=True. The volumes must be new,
    unless `state_file` is the one that the previous run on them wrote. With interface="vhost-user",
    `volumes` holds socket paths.
    """

    def __init__(self, volumes: Mapping[str, str], **options: object) -> None:
        targets = [f"{name}={uri}" for name, uri in volumes.items()]
        self._process = subprocess.Popen(
            [str(LOAD_EXECUTABLE), "--interactive", *format_options(options), *targets],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.get_status()

    def __enter__(self) -> "Load":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Kills the generator unless stop() has ended it."""
        if self._process.returncode is None:
            self._process.kill()
            self._process.communicate()

    def _send_command(self, command: str) -> dict[str, Any]:
        assert self._process.stdin and self._process.stdout
        print(command, file=self._process.stdin, flush=True)
        line = self._process.stdout.readline()
        if not line:
            raise RuntimeError(f"sidewinder-load exited with status {self._process.wait()}")
        reply = dict(json.loads(line))
        if "error" in reply:
            raise RuntimeError(f"sidewinder-load command `{command}` failed: {reply['error']}")
        return reply

    def get_status(self) -> dict[str, Any]:
        """Returns the report so far, without its timeline."""
        return self._send_command("status")

    def set_rate(self, requests_per_second: float) -> None:
        self._send_command(f"rate {requests_per_second}")

    def discard_backlog(self) -> None:
        """Forgets the requests that are due but unsent, because their volume's queue is full."""
        self._send_command("discard-backlog")

    def start_phase(self, name: str) -> None:
        """Reports the requests that become due from now on under `name`."""
        self._send_command(f"phase {name}")

    def expect_takeover(self, name: str) -> None:
        """Resends the failed requests of volume `name`, instead of counting errors, until redirect_volume."""
        self._send_command(f"expect-takeover {name}")

    def redirect_volume(self, name: str, uri: str) -> None:
        self._send_command(f"redirect {name} {uri}")

    def wait_for_writes(self, write_count: int, timeout: float = 60) -> None:
        """Waits until `write_count` more writes have completed."""
        def get_write_count() -> int:
            return int(self.get_status()["total"]["write"]["count"])

        target_count = get_write_count() + write_count
        wait_until(lambda: get_write_count() >= target_count, f"{write_count} writes complete", timeout)

    def drain_requests(self, timeout: float = 60) -> None:
        """Sets the rate to 0 and waits until no request is outstanding."""
        self.set_rate(0)
        wait_until(lambda: not self.get_status()["outstanding_count"], "all requests complete", timeout,
                   interval=0.02)

    def read_back(self) -> None:
        """Reads and checks every range written so far. Wrong data appears in the final report."""
        self._send_command("read-back")

    def stop(self) -> LoadReport:
        """Waits for outstanding requests and ends the run. Call check() on the result."""
        report = LoadReport(self._send_command("stop"))
        self._process.communicate()
        return report


class RateMeter:
    """Measures from its construction."""

    def __init__(self, load: Load) -> None:
        self._load = load
        self._start_status = load.get_status()

    def measure_completed_iops(self) -> float:
        start, end = self._start_status, self._load.get_status()
        request_count = end["total"]["all"]["count"] - start["total"]["all"]["count"]
        return float(request_count / (end["elapsed_seconds"] - start["elapsed_seconds"]))


def read_back(volumes: Mapping[str, str], state_file: Path) -> None:
    """Raises AssertionError unless `volumes` hold every acknowledged write recorded in `state_file`."""
    with Load(volumes, rate=0, state_file=state_file) as load:
        load.read_back()
        load.stop().check()
