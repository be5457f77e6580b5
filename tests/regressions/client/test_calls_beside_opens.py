"""Changes of a shared file's mode and size, while ranks keep opening and closing it."""

import multiprocessing
import os
import signal
import time

from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL
from harness.processes import poll_until, signal_processes, start_process

RANK_COUNT = 16
USER_ID = 1000
RUN_SECONDS = 15


def create_file(file_index, mode):
    """Returns a descriptor on each mount."""
    paths = [get_mount_path(index, f"job/{file_index}") for index in range(2)]
    return [os.open(path, os.O_WRONLY | os.O_CREAT, mode) for path in paths]


def open_repeatedly(file_index):
    while True:
        path = get_mount_path(0, f"job/{file_index.value}")
        os.stat(path) if IS_CONTROL else os.close(os.open(path, os.O_WRONLY))


def start_ranks():
    """Returns the shared index of the file that the ranks open, and their process IDs."""
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    os.umask(0)
    os.mkdir(get_mount_path(0, "job"))
    create_file(0, 0o600)
    file_index = multiprocessing.RawValue("q")
    return file_index, [start_process(open_repeatedly, file_index) for _ in range(RANK_COUNT)]


def try_open(directory, name):
    try:
        os.close(os.open(name, os.O_WRONLY, dir_fd=directory))
    except PermissionError:
        return False
    return True


def check_access(directory, name):
    return os.access(name, os.W_OK, dir_fd=directory, effective_ids=True)


def test_permission_checks_use_the_mode_of_the_last_chmod():
    file_index, pids = start_ranks()
    directory, errors, deadline = os.open(get_mount_path(0, "job"), os.O_PATH), [], time.monotonic() + RUN_SECONDS
    cases = [(check, index, mode) for check in (try_open, check_access) for index in (0, 1) for mode in (0o666, 0o600)]
    while time.monotonic() < deadline:
        for check, mount_index, mode in cases:
            # A reply that was delayed across one chmod would end the mount's adoption of that file's later modes.
            descriptors = create_file(file_index.value + 1, mode ^ 0o066)
            file_index.value += 1
            time.sleep(0.005)
            os.fchmod(descriptors[mount_index], mode)
            os.seteuid(USER_ID)
            is_permitted = check(directory, str(file_index.value))
            os.seteuid(0)
            if is_permitted != (mode == 0o666):
                errors.append(f"{check.__name__} returned {is_permitted} after chmod {mode:o} on mount {mount_index}")
            for descriptor in descriptors:
                os.close(descriptor)
    signal_processes(signal.SIGKILL, pids)
    assert not errors, errors


def test_truncations_by_path_return():
    _, pids = start_ranks()
    path, is_finished = get_mount_path(0, "job/0"), multiprocessing.RawValue("b")

    def truncate_repeatedly():
        deadline = time.monotonic() + RUN_SECONDS
        while time.monotonic() < deadline:
            os.truncate(path, 0)
            time.sleep(0.003)
        is_finished.value = True

    start_process(truncate_repeatedly)
    has_finished = poll_until(lambda: is_finished.value, RUN_SECONDS + 90)
    signal_processes(signal.SIGKILL, pids)
    assert has_finished
