"""`local up` leaves an existing directory at mode 0755, so every local user can read and write the mounts.

CONTROL=1 lets `local up` create the directory.
"""

import os

from harness.cluster import show_epochfs
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, STATE_DIRECTORY, log_message
from harness.processes import run_shell


def test_local_directory_keeps_mode():
    os.umask(0o022)
    os.chmod(STATE_DIRECTORY, 0o755)
    if not IS_CONTROL:
        os.mkdir(CLUSTER_DIRECTORY)
    result = show_epochfs("local", "up", CLUSTER_DIRECTORY, "--servers", 3, "--mounts", 1, "--groups", 64)
    if result.returncode and not IS_CONTROL and "mode" in result.stderr:
        return
    assert result.returncode == 0 and run_shell(f"echo saved > {CLUSTER_DIRECTORY}/mount-0/file")[0] == 0
    status, output = run_shell(
        f"setpriv --reuid 65534 --regid 65534 --clear-groups sh -c "
        f"'cat {CLUSTER_DIRECTORY}/mount-0/file && touch {CLUSTER_DIRECTORY}/mount-0/other'"
    )
    mode = os.stat(CLUSTER_DIRECTORY).st_mode & 0o777
    log_message(f"as user 65534: exit status {status} {output}")
    assert mode == 0o700, (
        f"the directory has mode {mode:04o}, and another user's read and create have exit status {status}"
    )
