"""After `fsync` has returned on one mount, `sendfile` on another mount must return the saved bytes.

Both mounts run and are connected throughout. The metadata leader is stopped for a few seconds, which looks to the
mounts like the crash of its machine. CONTROL=1 does not stop it.
"""

import os
import signal
import time

from harness.cluster import find_leader, get_mount_path, get_pid, start_cluster
from harness.environment import IS_CONTROL
from harness.processes import signal_processes

RECORD_BYTES = 4096


class SharedFile:
    """A file that one mount extends and another one has open."""

    def __init__(self, name, writer_index, reader_index):
        self.writer = os.open(get_mount_path(writer_index, name), os.O_WRONLY | os.O_CREAT)
        self.reader, self.size = os.open(get_mount_path(reader_index, name), os.O_RDWR), 0

    def write_record(self):
        self.size += os.pwrite(self.writer, b"x" * RECORD_BYTES, self.size)

    def save_record(self):
        self.write_record()
        os.fsync(self.writer)

    def send_last_record(self):
        with open(os.memfd_create("destination"), "wb") as destination:
            return os.sendfile(destination.fileno(), self.reader, self.size - RECORD_BYTES, RECORD_BYTES)


def test_leader_pause_stale_size():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 64)
    log, reverse_log = SharedFile("log", 0, 1), SharedFile("reverse-log", 1, 0)
    for round_index in range(5):
        leader_pid = get_pid(leader := find_leader("metadata"))
        # Each mount starts a long poll when it is notified. That of mount-1 is thus 1.9 s younger than that of mount-0.
        reverse_log.save_record()
        time.sleep(1.9)
        log.save_record()
        log.write_record()
        if not IS_CONTROL:
            signal_processes(signal.SIGSTOP, [leader_pid])
        stop_time = time.monotonic()
        time.sleep(2.2 + 0.1 * (round_index % 3))
        os.fsync(log.writer)
        save_time, count = time.monotonic(), log.send_last_record()
        print(
            f"round {round_index}: fsync returned {save_time - stop_time:.2f} s after the stop of {leader}; sendfile returned {count} of {RECORD_BYTES} saved bytes"
        )
        os.kill(leader_pid, signal.SIGCONT)
        assert count == RECORD_BYTES, (
            "sendfile on a running, connected mount missed bytes that were saved before it started"
        )
        time.sleep(4)
