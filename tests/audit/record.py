"""The record of a run: a directory of JSON-lines files. Times are Unix seconds."""

import json
from types import SimpleNamespace


class RecordWriter:
    """Appends entries without buffering, so that they outlive a killed writer. Thread-safe."""

    def __init__(self, path):
        path.parent.mkdir(parents=True, exist_ok=True)
        self._file = open(path, "ab", buffering=0)

    def append(self, **fields):
        self._file.write(json.dumps(fields, separators=(",", ":")).encode() + b"\n")


def read_entries(directory, pattern):
    """Returns the entries of all files below `directory` whose names match `pattern`."""
    decoder = json.JSONDecoder(object_hook=lambda fields: SimpleNamespace(**fields))
    return [decoder.decode(line) for path in sorted(directory.rglob(pattern))
            for line in path.read_text().splitlines()]
