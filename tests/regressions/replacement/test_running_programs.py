"""Programs do not notice the replacement of their mount's process, or its failure."""

import errno
import fcntl
import mmap
import os
import signal
import subprocess
import urllib.request
from pathlib import Path

import pytest
from harness import replacement
from harness.cluster import (
    get_mount_path,
    get_mount_point,
    get_pid,
    list_session_ids,
    spawned_processes,
    start_cluster,
    stop_nodes,
)
from harness.environment import BINARY, MIB, STATE_DIRECTORY, SetupError
from harness.files import read_file, write_file
from harness.operations import mount_outside_pid_namespace
from harness.processes import Call, call_with_timeout, is_running, is_stopped, poll_until, run_program, wait_until
from harness.replacement import Program, Workload, replace_first_mount, replace_mount

# The successor's log lines before its commit.
STEPS = ["introducing the new session", "is_final=false", "is_final=true", "copied the mount's locks", "committing"]


def test_replacements_under_load():
    start_cluster("--servers", "4", "--mounts", "2")
    arguments = Path(f"/proc/{get_pid('mount-0')}/cmdline").read_text().split("\0")
    metrics_address = arguments[arguments.index("--metrics-address") + 1]
    workload = Workload()
    for _ in range(5):
        replace_first_mount()
        workload.check_progress()
    workload.stop_and_verify()
    assert len(list_session_ids("mount-0")) == 1
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    assert b"epochfs_client_epoch" in opener.open(f"http://{metrics_address}/metrics", timeout=60).read()


def test_replacements_beside_uninspected_callers():
    start_cluster("--servers", "4", "--mounts", "2")
    stop_nodes(["mount-0"], signal.SIGTERM)
    os.rmdir(get_mount_point(0))
    # The shell is process 1, and outlives the mount.
    wrapper = ["sh", "-c", '"$@"; sleep infinity', "sh"]
    mount_point = mount_outside_pid_namespace("mount-0", wrapper, ["--max-pages", "256", "--no-loop-device"])
    prefix = ["nsenter", f"--pid=/proc/{spawned_processes['mount-0'].pid}/ns/pid_for_children"]
    workload = Workload()
    for _ in range(3):
        replace_mount(mount_point, prefix)
        workload.check_progress()
    workload.stop_and_verify()


def run_until_step(text, signal_number):
    """Returns a successor that has sent itself `signal_number` at the step `text`."""
    environment = {
        "LD_PRELOAD": f"{STATE_DIRECTORY}/stop.so",
        "STOP_TEXT": text,
        "STOP_SIGNAL": str(int(signal_number)),
    }
    environment |= {"EPOCHFS_LOG": "info,epochfs_fuse::handover=debug"}
    command = [BINARY, "mount", "--replace", "--foreground", "--max-pause", "3s", get_mount_point(0)]
    # On an overloaded machine, the mount can give up before that step.
    for _ in range(5):
        process = subprocess.Popen(command, env=os.environ | environment)
        wait_until(lambda process=process: process.poll() is not None or is_stopped(process.pid), 120, text)
        if process.poll() in (None, -signal_number):
            return process
    raise SetupError(f"no successor has reached the step {text!r}")


@pytest.mark.parametrize("signal_name", ["SIGKILL", "SIGSTOP"])
def test_mount_continues_after_a_failure_at_each_step(signal_name):
    source = Path(replacement.__file__).with_name("stop_at_message.c")
    run_program("gcc", "-shared", "-fPIC", "-o", STATE_DIRECTORY / "stop.so", source)
    start_cluster("--servers", "4", "--mounts", "2")
    workload, mount_pid = Workload(), get_pid("mount-0")
    [session_id] = list_session_ids("mount-0")
    # A successor that stops before the pause has open files, and delays other mounts like any paused client.
    for step in STEPS if signal_name == "SIGKILL" else STEPS[2:]:
        successor = run_until_step(step, signal.Signals[signal_name])
        workload.check_progress()
        # The calls continue only after the mount has decided against this successor.
        successor.send_signal(signal.SIGCONT)
        assert successor.wait(120) != 0
        workload.check_progress()
        assert get_pid("mount-0") == mount_pid
        assert session_id in list_session_ids("mount-0")
    replace_first_mount()
    workload.check_progress()
    workload.stop_and_verify()


def test_idle_descriptors_keep_their_state():
    start_cluster("--servers", "3", "--mounts", "2")
    data = os.urandom(MIB)
    for name in ("unlinked", "mapped", "growing", "awaited"):
        write_file(get_mount_path(0, name), data)
    os.utime(get_mount_path(0, "growing"), (-(10**8), -(10**8)))
    unlinked, mapped, waiter = (
        os.open(get_mount_path(0, name), os.O_RDWR) for name in ("unlinked", "mapped", "awaited")
    )
    growing = os.open(get_mount_path(0, "growing"), os.O_RDONLY)
    os.unlink(get_mount_path(0, "unlinked"))
    os.mkdir(get_mount_path(0, "deleted"))
    deleted_directory = os.open(get_mount_path(0, "deleted"), os.O_RDONLY)
    os.rmdir(get_mount_path(1, "deleted"))
    mapping = mmap.mmap(mapped, MIB)
    mapping[:5] = b"store"
    holder = os.open(get_mount_path(1, "awaited"), os.O_RDWR)
    fcntl.flock(holder, fcntl.LOCK_EX)
    lock_call = Call(fcntl.flock, waiter, fcntl.LOCK_EX)

    former_pid = get_pid("mount-0")
    replace_first_mount()
    replace_first_mount()
    assert poll_until(lambda: not is_running(former_pid), 60)
    assert os.pread(unlinked, 2 * MIB, 0) == data
    assert os.fstat(deleted_directory).st_nlink == 0
    assert read_file(get_mount_path(1, "mapped")) == b"store" + data[5:]
    write_file(get_mount_path(1, "mapped"), b"write", 5)
    assert mapping[:10] == b"storewrite"
    # `sendfile` ends at the kernel's size without a request.
    write_file(get_mount_path(1, "growing"), b"more", MIB)
    assert os.sendfile(os.pipe()[1], growing, MIB, 100) == 4
    assert lock_call.is_alive(), lock_call.describe_outcome()
    fcntl.flock(holder, fcntl.LOCK_UN)
    assert lock_call.wait_for_end(60) and not lock_call.error, lock_call.describe_outcome()

    # The successor's page guard drops the pages, and aborts the connection.
    stop_nodes(["mount-0"])
    assert call_with_timeout(lambda: os.pread(unlinked, 1, 0), 60).errno in (errno.ENOTCONN, errno.ECONNABORTED)

    def has_no_pages():
        return isinstance(call_with_timeout(lambda: os.sendfile(os.pipe()[1], mapped, 0, 1), 60), OSError)

    assert poll_until(has_no_pages, 60)


def test_closed_files_that_the_kernel_knows_keep_their_state():
    """There are more than one message of the handover holds, and some of them change while they are sent."""
    start_cluster("--servers", "3", "--mounts", "2")
    idle_names, busy_names = [f"idle-{index}" for index in range(2100)], [f"busy-{index}" for index in range(20)]
    for name in idle_names + busy_names:
        os.mknod(get_mount_path(0, name))
    # These descriptors reach their inodes without a lookup, which would repair a missing entry.
    descriptors = {name: os.open(get_mount_path(0, name), os.O_PATH) for name in idle_names[::10] + busy_names}

    def grow_files(_):
        for size in range(1 << 62):
            for name in busy_names:
                descriptor = os.open(f"/proc/self/fd/{descriptors[name]}", os.O_WRONLY | os.O_APPEND)
                assert os.write(descriptor, b"x") == 1 and os.lseek(descriptor, 0, os.SEEK_CUR) == size + 1
                os.close(descriptor)
                yield

    program = Program(grow_files, 0)
    for _ in range(3):
        replace_first_mount()
        program.check_progress()
    assert program.stop() == sum(len(read_file(get_mount_path(1, name))) for name in busy_names)
    null_descriptor = os.open(os.devnull, os.O_WRONLY)
    for name in idle_names[::10]:
        descriptor = os.open(f"/proc/self/fd/{descriptors[name]}", os.O_RDONLY)
        write_file(get_mount_path(1, name), b"x")
        # `sendfile` ends at the kernel's size without a request.
        assert os.sendfile(null_descriptor, descriptor, 0, 100) == 1
        os.close(descriptor)
