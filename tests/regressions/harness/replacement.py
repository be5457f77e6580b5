"""Replacements of a mount's process, and programs that check their results meanwhile."""

import contextlib
import fcntl
import mmap
import multiprocessing
import os
import random
import struct
import time

from harness.cluster import get_mount_path, get_mount_point, get_pid
from harness.environment import BINARY, MIB, log_message
from harness.files import read_file, try_lock, write_file
from harness.processes import poll_until, run_program

CONTEXT = multiprocessing.get_context("fork")
# It is longer than a request, and ends inside a block.
LONG_CALL_BYTES = 5 * MIB + 12345
RECORD = struct.Struct("<QQ")


def replace_mount(mount_point, prefix=()):
    """An overloaded machine can miss any pause, so it repeats the command after that refusal."""
    for _ in range(5):
        command = [*prefix, BINARY, "mount", "--replace", "--max-pause", "10s", mount_point]
        result = run_program(*command, check=False, timeout=400)
        log_message("replacement:", result.returncode, result.stderr)
        if "did not take over within" not in result.stderr and "another replacement" not in result.stderr:
            break
    assert result.returncode == 0, result.stderr


def replace_first_mount():
    former_pid = get_pid("mount-0")
    replace_mount(get_mount_point(0))
    assert get_pid("mount-0") not in (None, former_pid)


def write_long_calls(mount_index):
    descriptor = os.open(get_mount_path(mount_index, "long"), os.O_RDWR | os.O_CREAT)
    source, offset = random.randbytes(2 * LONG_CALL_BYTES), 0
    while True:
        data = source[random.randrange(LONG_CALL_BYTES) :][:LONG_CALL_BYTES]
        assert os.pwrite(descriptor, data, offset) == len(data)
        yield
        assert os.pread(descriptor, len(data), offset) == data
        offset = (offset + len(data)) % (3 * len(data))
        yield


def append_records(mount_index):
    descriptor = os.open(get_mount_path(mount_index, "log"), os.O_WRONLY | os.O_APPEND)
    for index in range(1 << 62):
        assert os.write(descriptor, RECORD.pack(mount_index, index)) == RECORD.size
        yield


def increment_mapped_counter(mount_index):
    descriptor = os.open(get_mount_path(mount_index, "counter"), os.O_RDWR)
    counter = memoryview(mmap.mmap(descriptor, 8)).cast("Q")
    while True:
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        value = counter[0]
        time.sleep(0.002)
        counter[0] = value + 1
        fcntl.lockf(descriptor, fcntl.LOCK_UN)
        yield


def cycle_names(mount_index):
    """Each call fails if it is executed twice."""
    path = get_mount_path(mount_index, f"name-{os.getpid()}")
    while True:
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL)
        os.write(descriptor, b"contents")
        os.close(descriptor)
        os.rename(path, f"{path}.renamed")
        assert read_file(f"{path}.renamed") == b"contents"
        os.unlink(f"{path}.renamed")
        yield


def hold_locks(mount_index):
    descriptor = os.open(get_mount_path(mount_index, "locked"), os.O_RDWR)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    fcntl.lockf(descriptor, fcntl.LOCK_EX)
    while True:
        # A leftover copy of its own lock would conflict with this request.
        assert try_lock(descriptor)
        yield


def probe_held_locks(mount_index):
    descriptor = os.open(get_mount_path(mount_index, "locked"), os.O_RDWR)
    while True:
        assert not try_lock(descriptor)
        with contextlib.suppress(BlockingIOError):
            fcntl.flock(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
            raise AssertionError("the flock is lost")
        yield


class Program:
    """A process that runs the steps of the generator function(mount_index)."""

    def __init__(self, function, mount_index):
        self.name = f"{function.__name__} on mount {mount_index}"
        self.step_count, self.longest_step_seconds = CONTEXT.RawValue("q"), CONTEXT.RawValue("d")
        self.should_stop = CONTEXT.RawValue("b")
        self.process = CONTEXT.Process(target=self.run_steps, args=(function(mount_index),), daemon=True)
        self.process.start()
        self.check_progress()

    def run_steps(self, steps):
        while not self.should_stop.value:
            start_time = time.monotonic()
            next(steps)
            self.longest_step_seconds.value = max(self.longest_step_seconds.value, time.monotonic() - start_time)
            self.step_count.value += 1
            time.sleep(0.002)

    def check_progress(self):
        count = self.step_count.value
        poll_until(lambda: self.step_count.value > count or not self.process.is_alive(), 120, 0.01)
        assert self.step_count.value > count, f"{self.name} is blocked or has failed"

    def stop(self):
        """Returns its number of steps."""
        self.should_stop.value = 1
        self.process.join(120)
        log_message(self.name, f"{self.step_count.value} steps, the longest {self.longest_step_seconds.value:.3f} s")
        assert self.process.exitcode == 0, f"{self.name} has the exit status {self.process.exitcode}"
        return self.step_count.value


class Workload:
    """Writers, mappings, locks and changes of names on mount 0, which share their files with mount 1."""

    def __init__(self):
        for name, data in [("log", b""), ("counter", bytes(8)), ("locked", b"")]:
            write_file(get_mount_path(0, name), data)
        self.appenders = [Program(append_records, index) for index in (0, 1)]
        self.incrementers = [Program(increment_mapped_counter, index) for index in (0, 1)]
        self.others = [Program(function, 0) for function in (write_long_calls, cycle_names, cycle_names, hold_locks)]
        self.others.append(Program(probe_held_locks, 1))

    def check_progress(self):
        for program in self.appenders + self.incrementers + self.others:
            program.check_progress()

    def stop_and_verify(self):
        for program in reversed(self.others):
            program.stop()
        record_counts = [program.stop() for program in self.appenders]
        records = list(RECORD.iter_unpack(read_file(get_mount_path(1, "log"))))
        for mount_index, count in enumerate(record_counts):
            assert [index for writer, index in records if writer == mount_index] == list(range(count))
        increment_count = sum(program.stop() for program in self.incrementers)
        assert read_file(get_mount_path(1, "counter")) == struct.pack("Q", increment_count)
        descriptor = os.open(get_mount_path(1, "locked"), os.O_RDWR)
        assert try_lock(descriptor), "a lock has outlived its process"
        fcntl.flock(descriptor, fcntl.LOCK_EX)
