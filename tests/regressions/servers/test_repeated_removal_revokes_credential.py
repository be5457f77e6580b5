"""A repeated `server remove` revokes the credential that was issued for the server's successor.

With CONTROL=1, the command is not repeated.
"""

import os

from harness.cluster import get_json, run_epochfs, show_epochfs, start_cluster, stop_nodes
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL

NAME = "storage-3"


def test_repeated_removal_revokes_credential():
    start_cluster("--servers", 4, "--mounts", 0, "--groups", 4)
    os.chdir(CLUSTER_DIRECTORY)
    run_epochfs("server", "drain", NAME, "--wait")
    stop_nodes([NAME])
    run_epochfs("server", "remove", NAME)
    run_epochfs("credential", "issue", NAME)
    if not IS_CONTROL:
        show_epochfs("server", "remove", NAME).check_returncode()
    rows = [row for row in get_json("credential", "list") if row["name"] == NAME]
    assert sorted(row["state"] for row in rows) == ["revoked", "valid"], f"the credentials are {rows}"
