"""A `mount --replace` that waits for a save delays no other file, and stalls no writer."""

import os
import signal
import time

from harness.cluster import (
    get_mount_path,
    get_mount_point,
    list_session_ids,
    show_epochfs,
    signal_nodes,
    spawn_node,
    start_cluster,
)
from harness.environment import CLUSTER_DIRECTORY, MIB, STATE_DIRECTORY, log_message
from harness.processes import Worker, is_running, poll_until, start_process, wait_until


def start_waiting_successor():
    """Returns a successor that waits for the save of a log, and a rank with its open checkpoint file."""
    start_cluster("--servers", 3, "--mounts", 3, "--groups", 8, "--session-timeout", "300s")
    os.mkdir(get_mount_path(0, "step-1"))
    get_mount_path(0, "log").touch()
    job = Worker()
    job.evaluate_expression(f"os.open('{get_mount_path(1, 'log')}', os.O_RDONLY)")
    log = job.evaluate_expression(f"os.open('{get_mount_path(0, 'log')}', os.O_WRONLY)")
    rank = job.evaluate_expression(f"os.open('{get_mount_path(0, 'step-1/rank-0')}', os.O_WRONLY | os.O_CREAT)")
    assert job.evaluate_expression(f"os.write({log}, b'step 0'), os.write({rank}, b'state')") == (6, 5)
    signal_nodes(signal.SIGSTOP, ["mount-1"])
    assert job.evaluate_expression(f"os.write({log}, b'step 1')") == 6
    options = ["--replace", "--max-pause", "10s", "--foreground", "--config", CLUSTER_DIRECTORY / "client.toml"]
    successor = spawn_node("successor", "mount", get_mount_point(0), *options)
    wait_until(lambda: len(list_session_ids("mount-0")) == 2, 60, "the session of the successor")
    # A successor that opens the files at once has done so by then.
    time.sleep(2)
    return successor, job, rank


def test_killed_successor_blocks_no_save():
    successor, job, rank = start_waiting_successor()
    successor.kill()
    successor.wait()
    assert job.evaluate_expression(f"os.write({rank}, b'more'), os.close({rank})", 60) == (4, None)
    assert poll_until(lambda: len(list_session_ids("mount-0")) == 1, 60), "the successor's session has not ended"


def test_waiting_successor_keeps_no_closed_file_open():
    successor, job, rank = start_waiting_successor()
    assert job.evaluate_expression(f"os.close({rank})", 60) is None
    assert show_epochfs("checkpoint", "commit", get_mount_path(2, "step-1"), "--expect-files", 1).returncode == 0
    assert successor.poll() is None


def test_replacement_blocks_no_write_until_the_buffer_is_saved():
    """The servers need 16 s for the buffer, in which a writer should finish four writes per second."""
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16, "--disk-bandwidth", "16MiB")
    progress_path, stop_path = STATE_DIRECTORY / "progress", STATE_DIRECTORY / "stop"
    progress_path.touch()

    def write_checkpoint():
        descriptor, data = os.open(get_mount_path(0, "checkpoint"), os.O_WRONLY | os.O_CREAT), os.urandom(MIB)
        while not stop_path.exists():
            os.write(descriptor, data)
            os.truncate(progress_path, count_writes() + 1)
        os.close(descriptor)

    def count_writes():
        return progress_path.stat().st_size

    pid = start_process(write_checkpoint)
    wait_until(lambda: count_writes() > 256 + 16, 120, "a full write buffer")
    first_count = count_writes()
    # A refusal is permitted.
    show_epochfs("mount", "--replace", get_mount_point(0))
    write_count = count_writes() - first_count
    stop_path.touch()
    wait_until(lambda: not is_running(pid), 200, "the end of the writer")
    log_message(f"{write_count} writes have finished during the replacement")
    assert write_count >= 24
