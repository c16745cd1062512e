"""What a volume type selects through its extra specs."""

import re
from dataclasses import dataclass, field, fields
from typing import Any, Mapping

from cinder import exception

PREFIX = "sidewinder:"


def define_setting(default: int, minimum: int, maximum: int, description: str) -> Any:
    return field(default=default,
                 metadata={"minimum": minimum, "maximum": maximum, "description": description})


@dataclass(frozen=True)
class VolumeSettings:
    """The extra spec of each field is PREFIX followed by its name."""

    replica_count: int = define_setting(2, 2, 3, "Number of replicas, each in its own failure domain.")
    iops_limit: int = define_setting(0, 0, 2**63 - 1, "Requests per second. 0 means unlimited.")
    bytes_per_second_limit: int = define_setting(0, 0, 2**63 - 1, "Bytes per second. 0 means unlimited.")


def describe_extra_specs() -> dict[str, dict[str, object]]:
    """Returns Cinder's description of each extra spec."""
    return {PREFIX + setting.name: {"title": setting.name, "type": "integer", "default": setting.default,
                                    **setting.metadata} for setting in fields(VolumeSettings)}


def parse_extra_specs(extra_specs: Mapping[str, str]) -> VolumeSettings:
    """Raises InvalidVolumeType for an unknown key with PREFIX, or a value outside its range."""
    ranges = {PREFIX + setting.name: (setting.metadata["minimum"], setting.metadata["maximum"])
              for setting in fields(VolumeSettings)}
    values = {}
    for key, text in extra_specs.items():
        if not key.startswith(PREFIX):
            continue
        if key not in ranges:
            raise exception.InvalidVolumeType(reason=f"extra spec {key!r} is not one of {', '.join(ranges)}")
        minimum, maximum = ranges[key]
        if not re.fullmatch("[0-9]{1,19}", text) or not minimum <= int(text) <= maximum:
            raise exception.InvalidVolumeType(
                reason=f"{key}={text!r} must be an integer from {minimum} to {maximum}")
        values[key.removeprefix(PREFIX)] = int(text)
    return VolumeSettings(**values)
