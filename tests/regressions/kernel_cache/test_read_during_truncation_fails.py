"""A paused mount may delay other mounts' calls, but must not make them fail.

Mount 2 has a file open for reading, and is stopped for about 12 s. Mount 1 shrinks the file from 20,000 to 10,000
bytes while mount 0 zeroes its first bytes four times. Another process on mount 0 reads the first 10,000 bytes,
which exist throughout. CONTROL=1 does not stop mount 2.
"""

import ctypes
import mmap
import os
import signal
import subprocess
import threading
import time

from harness.cluster import get_mount_path, get_pid, start_cluster
from harness.environment import IS_CONTROL
from harness.processes import signal_processes

FALLOC_FL_ZERO_RANGE, PAUSE_SECONDS = 16, 12
KEPT_DATA = bytes(100) + b"x" * 9900


def read_with_sendfile(descriptor):
    destination, count = os.memfd_create("destination"), 0
    while count < len(KEPT_DATA) and (
        part_count := os.sendfile(destination, descriptor, count, len(KEPT_DATA) - count)
    ):
        count += part_count
    return os.pread(destination, len(KEPT_DATA), 0)


def read_with_mapping(descriptor):
    return mmap.mmap(descriptor, len(KEPT_DATA), prot=mmap.PROT_READ)[:]


def start_process(function, delay_seconds):
    if pid := os.fork():
        return pid
    time.sleep(delay_seconds)
    try:
        os._exit(function() or 0)
    except OSError as error:
        os._exit(error.errno)


def run_case(name, read_data):
    get_mount_path(0, name).write_bytes(KEPT_DATA * 2)
    descriptor = os.open(get_mount_path(0, name), os.O_RDWR)
    # The descriptor of mount 2 is in another process, so that no child inherits it.
    holder = subprocess.Popen(
        ["sh", "-c", 'exec 3< "$0"; echo; read line', get_mount_path(2, name)],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    holder.stdout.readline()
    os.pread(descriptor, 1, 0)
    pids = [
        start_process(lambda: read_data(descriptor) != KEPT_DATA, 0.3),
        start_process(lambda: os.truncate(get_mount_path(1, name), len(KEPT_DATA)), 0.1),
    ]
    if not IS_CONTROL:
        signal_processes(signal.SIGSTOP, [get_pid("mount-2")])
    # The saves wait for mount 2, so its pause ends independently of them.
    timer = threading.Timer(PAUSE_SECONDS, os.kill, [get_pid("mount-2"), signal.SIGCONT])
    timer.start()
    fallocate = ctypes.CDLL(None).fallocate
    for _ in range(4):
        assert fallocate(descriptor, FALLOC_FL_ZERO_RANGE, ctypes.c_long(0), ctypes.c_long(100)) == 0
    timer.join()
    status, *other_statuses = [os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) for pid in pids]
    assert not any(other_statuses), f"truncate failed with {other_statuses}"
    holder.communicate(b"\n")
    return signal.Signals(-status).name if status < 0 else {0: "ok", 1: "wrong bytes"}.get(status, os.strerror(status))


def test_read_during_truncation_fails():
    start_cluster("--servers", 3, "--mounts", 3, "--groups", 64)
    results = []
    for round_index in range(3):
        for read_data in (read_with_sendfile, read_with_mapping):
            results.append(run_case(name := f"{read_data.__name__}-{round_index}", read_data))
            print(f"{name}: {results[-1]}")
        if set(results) != {"ok"}:
            break
    failures = [result for result in results if result != "ok"]
    assert not (failures), (
        f"{len(failures)} of {len(results)} reads of bytes that exist throughout failed: {sorted(set(failures))}"
    )
