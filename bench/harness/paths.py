"""Locations of the build under test. SIDEWINDER_BUILD_DIRECTORY selects a build other than build/release."""

import os
from pathlib import Path

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = REPOSITORY_ROOT / os.environ.get("SIDEWINDER_BUILD_DIRECTORY", "build/release")
SIDEWINDER_EXECUTABLE = BUILD_DIRECTORY / "bin/sidewinder"
LOAD_EXECUTABLE = BUILD_DIRECTORY / "bin/sidewinder-load"
