#!/usr/bin/python3
"""Replaces qemu-system-x86_64 in the sandbox, and gives a 256 MiB guest the MEMORY_SIZE of harness/guest.py.

libvirt rounds memory to MiB, and at such sizes a live migration under QEMU 7.2's software emulation can
corrupt guest memory. See journal/live-migration.md.
"""

import os
import sys

PROGRAM = "/usr/libexec/qemu-system-x86_64"

if __name__ == "__main__":
    arguments = [argument.replace('"size":268435456', '"size":268443648') for argument in sys.argv[1:]]
    if "-m" in arguments and arguments != sys.argv[1:]:
        arguments[arguments.index("-m") + 1] = "262152K"
    os.execv(PROGRAM, [PROGRAM, *arguments])
