"""Conversion of keyword arguments to command-line options."""

from typing import Mapping


def format_options(options: Mapping[str, object]) -> list[str]:
    """Maps disk_size="1T" to `--disk-size 1T` and True to a bare flag. Omits False and None."""
    arguments = []
    for name, value in options.items():
        if value is not None and value is not False:
            arguments.append("--" + name.replace("_", "-"))
            if value is not True:
                arguments.append(str(value))
    return arguments
