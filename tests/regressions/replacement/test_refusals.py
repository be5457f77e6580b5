"""A replacement that would not be safe is refused, and the mount continues."""

import contextlib
import os
import signal

import pytest
from harness.cluster import (
    get_mount_path,
    get_mount_point,
    get_pid,
    list_names,
    run_epochfs,
    show_epochfs,
    signal_nodes,
    start_cluster,
    stop_nodes,
)
from harness.environment import BINARY, CLUSTER_DIRECTORY, MIB, STATE_DIRECTORY
from harness.files import check_file, write_file
from harness.processes import Worker, is_running, poll_until, run_program
from harness.replacement import replace_first_mount


def expect_refusal(text, *arguments, prefix=()):
    result = run_program(*prefix, BINARY, "mount", "--replace", *arguments, check=False)
    assert result.returncode != 0 and text in result.stderr, result.stderr


def test_wrong_command_changes_nothing():
    start_cluster("--servers", "3", "--mounts", "1")
    mount_point, mount_pid = get_mount_point(0), get_pid("mount-0")
    os.mkdir(directory := get_mount_path(0, "directory"))
    run_epochfs("init", STATE_DIRECTORY / "other", "--map", "127.0.0.1", "--metadata", "127.0.0.1")
    expect_refusal("not in an epochfs mount", STATE_DIRECTORY)
    expect_refusal(f"its mount point is {mount_point}", directory)
    expect_refusal("cannot be used with", "--read-only", mount_point)
    expect_refusal("cannot read the configuration file", "--config", STATE_DIRECTORY / "missing.toml", mount_point)
    expect_refusal("belongs to another cluster", "--config", STATE_DIRECTORY / "other/client.toml", mount_point)
    expect_refusal("another mount, PID or user namespace", mount_point, prefix=["unshare", "--pid", "--fork"])
    assert get_pid("mount-0") == mount_pid
    write_file(directory / "file", b"contents")
    check_file(directory / "file", b"contents")


def test_descriptor_with_a_lost_write_keeps_its_error():
    start_cluster("--servers", "3", "--mounts", "1", "--capacity", "256MiB")
    descriptor = os.open(get_mount_path(0, "file"), os.O_WRONLY | os.O_CREAT)
    with pytest.raises(OSError, match="No space left"):
        while True:
            os.write(descriptor, os.urandom(4 * MIB))
    expect_refusal("has lost a write", get_mount_point(0))
    with pytest.raises(OSError, match="No space left"):
        os.fsync(descriptor)
    with contextlib.suppress(OSError):
        os.close(descriptor)
    os.unlink(get_mount_path(0, "file"))
    # The kernel reports the last close in the background.
    assert poll_until(
        lambda: show_epochfs("mount", "--replace", "--max-pause", "10s", get_mount_point(0)).returncode == 0, 120
    )


def test_descriptor_of_an_evicted_session_prevents_the_replacement():
    start_cluster("--servers", "3", "--mounts", "1", "--session-timeout", "10s")
    worker, path = Worker(), str(get_mount_path(0, "file"))
    descriptor = worker.evaluate_expression(f"os.open({path!r}, os.O_RDWR | os.O_CREAT)")
    run_epochfs("client", "evict", "mount-0")
    os.stat(path)
    expect_refusal("belongs to an evicted session", get_mount_point(0))
    worker.evaluate_expression(f"os.close({descriptor})")
    assert poll_until(
        lambda: show_epochfs("mount", "--replace", "--max-pause", "4s", get_mount_point(0)).returncode == 0, 120
    )
    write_file(path, b"contents")
    check_file(path, b"contents")


def test_unsaved_writes_survive_a_replacement_that_times_out():
    start_cluster("--servers", "3", "--mounts", "2", "--session-timeout", "200s")
    worker, path = Worker(), str(get_mount_path(0, "file"))
    descriptor = worker.evaluate_expression(f"os.open({path!r}, os.O_RDWR | os.O_CREAT)")
    signal_nodes(signal.SIGSTOP, list_names("storage"))
    assert worker.evaluate_expression(f"os.write({descriptor}, b'contents')") == 8
    expect_refusal("found no pause", get_mount_point(0))
    signal_nodes(signal.SIGCONT, list_names("storage"))
    replace_first_mount()
    assert worker.evaluate_expression(f"os.close({descriptor})", 120) is None
    check_file(get_mount_path(1, "file"), b"contents")


def test_idle_mount_ends_during_an_outage():
    start_cluster("--servers", "3", "--mounts", "2")
    pids = [get_pid(name) for name in list_names("mount")]
    write_file(get_mount_path(0, "file"), b"contents")
    stop_nodes(list_names("metadata", "map", "storage"))
    os.kill(pids[0], signal.SIGTERM)
    run_program("umount", "--no-canonicalize", "--internal-only", CLUSTER_DIRECTORY / "mount-1")
    assert poll_until(lambda: not any(map(is_running, pids)), 60)
