"""Runs the suites that have a cluster of their own."""

import os
import subprocess
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parent.parent
ISOLATION_COMMAND = ["timeout", "--verbose", "--kill-after=60", "1800", "unshare", "--mount"]
FAULT_TEST = ["target/debug/epochfs-fault-test", "run", os.environ["EPOCHFS"]]
SLAB_FAULTS = [f"{action}-{role}" for action in ("pause", "kill") for role in ("writer", "grantor", "leader")]
SUITES = {
    "faults": [*FAULT_TEST, "--servers", "12"],
    "faults-kill": [*FAULT_TEST, "--faults", "kill-everything,kill-servers", "--rounds", "2"],
    "faults-leader-links": [*FAULT_TEST, "--faults", "cut-leader-links"],
    "faults-congestion": [*FAULT_TEST, "--servers", "12", "--faults", "congest-links"],
    "faults-disks": [*FAULT_TEST, "--servers", "12", "--faults", "lose-one-disk", "--rounds", "2"],
    "faults-mounts": [*FAULT_TEST, "--faults", "replace-mount", "--rounds", "3"],
    "faults-slabs": [*FAULT_TEST, "--faults", ",".join(SLAB_FAULTS)],
    "posix": ["tests/posix/run", "--quick"],
    "applications": ["tests/applications/run", "--quick"],
    "browser": ["tests/browser/run"],
    "upgrade": ["tests/upgrade/run"],
}


@pytest.mark.slow
@pytest.mark.parametrize("name", SUITES)
def test_suite(name):
    if name == "upgrade" and not os.environ.get("EPOCHFS_PREVIOUS"):
        pytest.skip("EPOCHFS_PREVIOUS does not name a build of the previous release")
    assert subprocess.call([*ISOLATION_COMMAND, *SUITES[name]], cwd=REPOSITORY, stdin=subprocess.DEVNULL) == 0
