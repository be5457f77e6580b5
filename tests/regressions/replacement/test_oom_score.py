"""A mount asks for the exemption from the OOM killer before it starts its helpers, and so does its successor."""

import os
from pathlib import Path

from harness.cluster import get_pid, start_cluster
from harness.environment import STATE_DIRECTORY
from harness.processes import run_program, wait_until
from harness.replacement import replace_first_mount

# The score -1000 needs CAP_SYS_RESOURCE, so this library writes one in its place that any process may set.
LIBRARY_SOURCE = """
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t write(int descriptor, const void *data, size_t length) {
    return syscall(SYS_write, descriptor, length == 5 && !memcmp(data, "-1000", 5) ? "+321 " : data, length);
}
"""
SUBSTITUTE_SCORE = 321


def list_process_tree(process_id):
    child_ids = " ".join(path.read_text() for path in Path(f"/proc/{process_id}/task").glob("*/children")).split()
    return [process_id, *(descendant_id for child_id in child_ids for descendant_id in list_process_tree(child_id))]


def read_scores():
    """Returns those of the mount, its watchdog and its page guard."""
    try:
        process_ids = list_process_tree(get_pid("mount-0"))
        return [int(Path(f"/proc/{process_id}/oom_score_adj").read_text()) for process_id in process_ids]
    except OSError:
        return []


def test_mount_and_its_helpers_have_the_requested_score():
    (source := STATE_DIRECTORY / "score.c").write_text(LIBRARY_SOURCE)
    run_program("gcc", "-shared", "-fPIC", "-o", source.with_suffix(".so"), source)
    os.environ["LD_PRELOAD"] = str(source.with_suffix(".so"))
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    wait_until(lambda: read_scores() == [SUBSTITUTE_SCORE] * 3, 60, "the scores of the mount")
    replace_first_mount()
    wait_until(lambda: read_scores() == [SUBSTITUTE_SCORE] * 3, 60, "the scores of the successor")
