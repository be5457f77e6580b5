"""Clocks that a case can set, for all processes or for one node."""

import os

from harness.cluster import get_pid, list_names
from harness.environment import STATE_DIRECTORY, SetupError
from harness.processes import run_program
from harness.users import start_shared_cluster

DAY_SECONDS = 86400
OFFSET_PATH = STATE_DIRECTORY / "clock-offset"
# Adds the seconds in the symbolic link OFFSET_PATH-PID, or else in OFFSET_PATH, to the wall clock,
# and those in OFFSET_PATH-boot-PID to CLOCK_BOOTTIME.
CLOCK_SOURCE = f"""
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {{
    int result = syscall(SYS_clock_gettime, clock, time);
    char own_path[256], text[32] = {{0}};
    if (clock == CLOCK_BOOTTIME) {{
        snprintf(own_path, sizeof own_path, "{OFFSET_PATH}-boot-%d", getpid());
        if (readlink(own_path, text, 31) > 0) time->tv_sec += atol(text);
    }}
    if (clock != CLOCK_REALTIME) return result;
    snprintf(own_path, sizeof own_path, "{OFFSET_PATH}-%d", getpid());
    if (readlink(own_path, text, 31) > 0 || readlink("{OFFSET_PATH}", text, 31) > 0) time->tv_sec += atol(text);
    return result;
}}
"""


def start_cluster_with_clock_offsets(*options, **keywords):
    """The nodes that start later also have the adjustable clock."""
    (source := STATE_DIRECTORY / "clock.c").write_text(CLOCK_SOURCE)
    run_program("gcc", "-shared", "-fPIC", "-o", source.with_suffix(".so"), source)
    os.environ["LD_PRELOAD"] = str(source.with_suffix(".so"))
    start_shared_cluster(*options, **keywords)


def replace_offset(path, seconds):
    temporary_path = OFFSET_PATH.with_suffix(".new")
    temporary_path.symlink_to(str(seconds))
    temporary_path.rename(path)


def set_passed_time(seconds):
    """Makes `seconds` have passed for the running metadata members, and on each wall clock without an own offset."""
    for pid in filter(None, map(get_pid, list_names("metadata"))):
        replace_offset(f"{OFFSET_PATH}-boot-{pid}", seconds)
    set_clock_offset(seconds)


def set_clock_offset(seconds, node_name=None):
    """Without `node_name`, it applies to each process that has no own offset."""
    if node_name and not get_pid(node_name):
        raise SetupError(f"{node_name} does not run")
    replace_offset(f"{OFFSET_PATH}-{get_pid(node_name)}" if node_name else OFFSET_PATH, seconds)
