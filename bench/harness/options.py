"""Conversion of keyword arguments to command-line options."""

from typing import Mapping


def format_options(options: Mapping[str, object]) -> list[str]:
    """Maps disk_size="1T" to `--disk-size 1T`, True to a flag and a list to a repeated option.

    Omits False and None.
    """
    arguments = []
    for name, values in options.items():
        option = "--" + name.replace("_", "-")
        for value in values if isinstance(values, list) else [values]:
            if value is True:
                arguments.append(option)
            elif value is not None and value is not False:
                arguments += [option, str(value)]
    return arguments
