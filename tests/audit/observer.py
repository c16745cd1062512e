"""Records volume states and server counters, as an operator sees them."""

import contextlib
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from .command_line import CommandError
from .record import RecordWriter

SAMPLE_INTERVAL = 0.2
RECORDED_FIELDS = {
    "volume": ("name", "host", "state", "wait_reason", "generation", "ejection_count", "replicas", "fencing",
               "effective_fencing"),
    "server": ("name", "state", "bandwidth_bytes_per_second", "guest_bytes_total", "resync_bytes_total"),
}


def record_samples(command_line, record_directory, noun, stopped):
    """Records each row of `NOUN list` that its node confirmed between `start` and `end`."""
    record = RecordWriter(record_directory / f"{noun}s.jsonl")
    while not stopped.wait(SAMPLE_INTERVAL):
        with contextlib.suppress(CommandError):  # Faults include the control plane.
            start = time.time()
            rows = command_line.query_json(noun, "list", timeout=5)
            end = time.time()
            for row in rows:
                if row["refreshed"]:
                    record.append(start=start, end=end, **{key: row[key] for key in RECORDED_FIELDS[noun]})


@contextlib.contextmanager
def observe_cluster(command_line, record_directory):
    stopped = threading.Event()
    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(record_samples, command_line, record_directory, noun, stopped)
                   for noun in RECORDED_FIELDS]
        try:
            yield
        finally:
            stopped.set()
        for future in futures:
            future.result()


@contextlib.contextmanager
def record_reopen(command_line, record_directory):
    """Records each volume's ejections from the start of the block until the repairs after it have ended."""
    counts = {volume["name"]: volume["ejection_count"] for volume in command_line.list_volumes()
              if volume["refreshed"]}
    start = time.time()
    yield
    command_line.wait_until_healthy()
    record = RecordWriter(record_directory / "reopens.jsonl")
    for volume in command_line.list_volumes():
        if volume["name"] in counts:
            record.append(name=volume["name"], start=start,
                          ejection_count=volume["ejection_count"] - counts[volume["name"]])


def record_scrubs(command_line, record_directory):
    """Waits for all repairs, then records a scrub of each volume."""
    def scrub_volume(volume):
        result = json.loads(command_line.retry_command("volume", "scrub", volume["name"], "--json"))
        record.append(name=volume["name"], end=time.time(), mismatch_bytes=result["mismatch_bytes"])

    command_line.wait_until_healthy()
    record = RecordWriter(record_directory / "scrubs.jsonl")
    with ThreadPoolExecutor() as executor:
        list(executor.map(scrub_volume, command_line.list_volumes()))


def record_final_state(command_line, record_directory):
    """Records the last scrubs, and the event log for diagnosis."""
    record_scrubs(command_line, record_directory)
    events = command_line.retry_command("events", "--limit", 10000, "--json")
    (record_directory / "events.json").write_text(events)
