"""The schemas of stored records and of messages between nodes keep everything that a release has used."""

import re
import subprocess
from pathlib import Path

from wire_clients import decode_message

REPOSITORY_ROOT = Path(__file__).parents[3]
RELEASED_SCHEMA_PATH = REPOSITORY_ROOT / "tests/fixtures/schema-v1.txt"
REPEATED_LABEL = 3


# The integer keys in this file are the field numbers of google/protobuf/descriptor.proto.
def decode_name(data):
    return data.decode().replace(".sidewinder.pb.", "")


def describe_enum(scope, enum):
    for value in map(decode_message, enum[2]):
        yield f"{scope}{decode_name(enum[1][0])} {value[2][0]}"


def describe_message(scope, message):
    name = scope + decode_name(message[1][0])
    for field in map(decode_message, message[2]):
        field_type = decode_name(field[6][0]) if field[6] else f"type{field[5][0]}"
        yield f"{name} {field[3][0]} {field_type}{'[]' if field[4] == [REPEATED_LABEL] else ''}"
    for reserved in map(decode_message, message[9]):
        yield from (f"{name} {number} reserved" for number in range(reserved[1][0], reserved[2][0]))
    for nested_message in map(decode_message, message[3]):
        yield from describe_message(f"{name}.", nested_message)
    for enum in map(decode_message, message[4]):
        yield from describe_enum(f"{name}.", enum)


def describe_schema(root):
    """Yields one line for each field, enumerator and method. Fields and enumerators may be renamed."""
    paths = sorted(str(path.relative_to(root)) for path in root.glob("proto/*.proto") if path.stem != "etcd")
    descriptors = subprocess.check_output(["protoc", "--descriptor_set_out=/dev/stdout", *paths], cwd=root)
    for file in map(decode_message, decode_message(descriptors)[1]):
        scope = decode_name(b"." + file[2][0] + b".")
        for message in map(decode_message, file[4]):
            yield from describe_message(scope, message)
        for enum in map(decode_message, file[5]):
            yield from describe_enum(scope, enum)
        for service in map(decode_message, file[6]):
            for method in map(decode_message, service[2]):
                yield scope + " ".join(map(decode_name, service[1] + method[1] + method[2] + method[3]))


def test_released_fields_are_unchanged_or_reserved():
    current_lines = set(describe_schema(REPOSITORY_ROOT))
    assert [line for line in RELEASED_SCHEMA_PATH.read_text().splitlines()
            if not {line, re.sub(r"\S+$", "reserved", line)} & current_lines] == []


if __name__ == "__main__":
    released_lines = set(RELEASED_SCHEMA_PATH.read_text().splitlines())
    print(*(line for line in describe_schema(REPOSITORY_ROOT) if line not in released_lines), sep="\n")
