"""What a volume type selects through its extra specs."""

import re
from dataclasses import dataclass, field, fields
from typing import Any, Mapping

from cinder import exception

PREFIX = "sidewinder:"


def define_setting(default: int, minimum: int, maximum: int, description: str) -> Any:
    return field(default=default, metadata={"type": "integer", "minimum": minimum, "maximum": maximum,
                                            "description": description})


@dataclass(frozen=True)
class VolumeSettings:
    """The extra spec of each field is PREFIX followed by its name."""

    replica_count: int = define_setting(2, 2, 3, "Number of replicas, each in its own failure domain.")
    iops_limit: int = define_setting(0, 0, 2**63 - 1, "Requests per second. 0 means unlimited.")
    bytes_per_second_limit: int = define_setting(0, 0, 2**63 - 1, "Bytes per second. 0 means unlimited.")
    fencing: str = field(default="", metadata={
        "type": "string", "enum": ["all", "quorum"],
        "description": "With quorum, an evacuation may skip one server. The default is the cluster's."})


def describe_extra_specs() -> dict[str, dict[str, object]]:
    """Returns Cinder's description of each extra spec."""
    return {PREFIX + setting.name: {"title": setting.name, "default": setting.default, **setting.metadata}
            for setting in fields(VolumeSettings)}


def parse_value(key: str, text: str, schema: Mapping[str, Any]) -> Any:
    if "enum" in schema:
        if text not in schema["enum"]:
            raise exception.InvalidVolumeType(reason=f"{key}={text!r} must be {' or '.join(schema['enum'])}")
        return text
    if not re.fullmatch("[0-9]{1,19}", text) or not schema["minimum"] <= int(text) <= schema["maximum"]:
        raise exception.InvalidVolumeType(
            reason=f"{key}={text!r} must be an integer from {schema['minimum']} to {schema['maximum']}")
    return int(text)


def parse_extra_specs(extra_specs: Mapping[str, str]) -> VolumeSettings:
    """Raises InvalidVolumeType for an unknown key with PREFIX, or an invalid value."""
    schemas = describe_extra_specs()
    values = {}
    for key, text in extra_specs.items():
        if not key.startswith(PREFIX):
            continue
        if key not in schemas:
            raise exception.InvalidVolumeType(reason=f"extra spec {key!r} is not one of {', '.join(schemas)}")
        values[key.removeprefix(PREFIX)] = parse_value(key, text, schemas[key])
    return VolumeSettings(**values)
