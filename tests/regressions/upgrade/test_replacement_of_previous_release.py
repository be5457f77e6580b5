"""`mount --replace` takes over a mount of the previous release, with its open files and its known inodes."""

import pytest
from harness.cluster import get_mount_path, get_mount_point, get_pid, show_epochfs, start_cluster
from harness.environment import OLD_BINARY
from harness.processes import Worker, is_running, wait_until


@pytest.mark.skipif(not OLD_BINARY, reason="EPOCHFS_PREVIOUS does not name a build of the previous release")
def test_replacement_of_previous_release():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16, binary=OLD_BINARY)
    worker, former_pid = Worker(), get_pid("mount-0")
    get_mount_path(0, "directory").mkdir()
    get_mount_path(0, "directory/closed").write_text("closed")
    worker.evaluate_expression(f"os.chdir('{get_mount_path(0, 'directory')}')")
    descriptor = worker.evaluate_expression("os.open('output', os.O_RDWR | os.O_CREAT)")
    assert worker.evaluate_expression(f"os.write({descriptor}, b'first')") == 5
    assert show_epochfs("mount", "--replace", "--max-pause", "10s", get_mount_point(0)).returncode == 0
    wait_until(lambda: not is_running(former_pid), 60, "the exit of the former process")
    assert worker.evaluate_expression(f"os.write({descriptor}, b' second')") == 7
    assert worker.evaluate_expression(f"os.pread({descriptor}, 20, 0)") == b"first second"
    assert worker.evaluate_expression("open('closed').read()") == "closed"
