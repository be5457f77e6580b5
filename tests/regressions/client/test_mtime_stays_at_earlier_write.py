"""`st_mtime` stays at the earlier of two mounts' consecutive writes.

A proxy delays the metadata service's replies to the second writer, whose estimate of the service's clock therefore
lags. With CONTROL=1 the proxy adds no delay.
"""

import os
import time

import pytest
from harness.cluster import get_mount_path, list_names, start_cluster
from harness.environment import IS_CONTROL, STATE_DIRECTORY
from harness.processes import run_program
from harness.proxy import mount_behind_proxy

DELAY_SECONDS = 0 if IS_CONTROL else 0.5
# Sets the wall clock of a process back by 60 s.
SLOW_CLOCK_SOURCE = """#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec -= 60;
    return result;
}
"""


def test_mtime_stays_at_earlier_write():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    check_modification_times()


@pytest.mark.xfail(reason="known issue; the case can miss its race", strict=False)
def test_mtime_with_unsynchronized_clocks():
    (source := STATE_DIRECTORY / "slow_clock.c").write_text(SLOW_CLOCK_SOURCE)
    run_program("gcc", "-shared", "-fPIC", "-o", source.with_suffix(".so"), source)
    os.environ["LD_PRELOAD"] = str(source.with_suffix(".so"))
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    del os.environ["LD_PRELOAD"]
    check_modification_times(cluster_lag_seconds=60)


def check_modification_times(cluster_lag_seconds=0):
    paths = [
        get_mount_path(0, "file"),
        mount_behind_proxy(list_names("metadata"), lambda connection_index: DELAY_SECONDS) / "file",
    ]
    first, second = (os.open(path, os.O_RDWR | os.O_CREAT) for path in paths)
    # Overlapping reads and writes end the leases, whose transfer would order the writes.
    for descriptor in [first, second] * 2:
        os.pwrite(descriptor, b"x", 0)
        os.pread(descriptor, 1, 0)
    for _ in range(6):
        os.pwrite(first, b"a", 0)
        time.sleep(0.1)
        time_between_writes = time.time_ns() - cluster_lag_seconds * 10**9
        time.sleep(0.1)
        os.pwrite(second, b"b", 0)
        lag_seconds = (time_between_writes - os.fstat(first).st_mtime_ns) / 1e9
        assert lag_seconds <= 0, f"st_mtime is {lag_seconds:.3f} s before a time between the two writes"
