"""The programs, paths and settings of a case."""

import os
import time
from pathlib import Path

BINARY = os.environ["EPOCHFS"]
# The previous release, for the cases that upgrade a cluster.
OLD_BINARY = os.environ.get("EPOCHFS_PREVIOUS")
# A control run leaves the trigger out, so it must pass even where the bug exists.
IS_CONTROL = os.environ.get("CONTROL") == "1"

# Each case has a private tmpfs at /run.
STATE_DIRECTORY = Path("/run/epochfs-case")
CLUSTER_DIRECTORY = STATE_DIRECTORY / "cluster"

KIB, MIB, GIB = 1 << 10, 1 << 20, 1 << 30
START_TIME = time.monotonic()


class SetupError(Exception):
    """A step before the checked behaviour has failed."""


def log_message(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)
