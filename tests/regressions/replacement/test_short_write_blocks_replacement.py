"""A program that has got a short count, and keeps its descriptor, does not prevent `mount --replace`.

With CONTROL=1 the program also writes the rest, which fails.
"""

import pytest
from harness.cluster import get_mount_path, get_mount_point, show_epochfs
from harness.commands import create_quota_tree
from harness.environment import IS_CONTROL, MIB, SetupError
from harness.processes import Worker
from harness.users import start_shared_cluster


@pytest.mark.xfail(reason="known issue", strict=False)
def test_replacement_after_a_short_write():
    start_shared_cluster()
    create_quota_tree("run", "--bytes", "10MiB")
    job = Worker()
    descriptor = job.evaluate_expression(f"os.open('{get_mount_path(0, 'run/state')}', os.O_WRONLY | os.O_CREAT)")
    count = job.evaluate_expression(f"os.write({descriptor}, bytes({20 * MIB}))")
    if not 0 < count < 20 * MIB:
        raise SetupError(f"the write returned {count}; expected a short count")
    if IS_CONTROL:
        job.evaluate_expression(f"os.write({descriptor}, bytes({20 * MIB - count}))")
    result = show_epochfs("mount", "--replace", get_mount_point(0), timeout=120)
    assert result.returncode == 0, f"an idle mount has refused: {result.stderr}"
