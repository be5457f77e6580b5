"""A read gives EIO at once if one copy of a block is corrupt, and the two valid copies are briefly unreachable.

It must wait for them for 60 s, as it does if no copy is reachable. With CONTROL=1, the copy is not corrupted.
"""

import os
import re
import signal
import time

from harness.cluster import get_mount_path, run_epochfs, start_cluster, start_nodes, stop_nodes
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, KIB, SetupError, log_message
from harness.files import check_file, write_file
from harness.processes import start_forked_call, wait_for_forked_call

DATA, OUTAGE_SECONDS = os.urandom(128 * KIB), 15


def corrupt_copy(name):
    for path in (CLUSTER_DIRECTORY / "data" / name).rglob("segment-*"):
        if (offset := path.read_bytes().find(DATA[:64])) >= 0:
            with open(path, "r+b") as file:
                os.pwrite(file.fileno(), bytes([DATA[0] ^ 1]), offset)
            return
    raise SetupError(f"no segment of {name} has the data")


def test_corrupt_copy_fails_read_early():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 64, "--capacity", "256MiB")
    write_file(get_mount_path(0, "file"), DATA)
    location = run_epochfs("locate", get_mount_path(0, "file")).stdout
    corrupt_name, *valid_names = sorted(set(re.findall(r"storage-\d+", location)))
    time.sleep(1)
    if not IS_CONTROL:
        corrupt_copy(corrupt_name)
    stop_nodes(valid_names, signal.SIGTERM)

    def read_and_log():
        start_time = time.monotonic()
        try:
            check_file(get_mount_path(1, "file"), DATA)
        finally:
            log_message(f"the read ended after {time.monotonic() - start_time:.1f} s")

    call = start_forked_call(read_and_log)
    time.sleep(OUTAGE_SECONDS)
    start_nodes(valid_names)
    result = wait_for_forked_call(call, 60)
    time.sleep(3)
    check_file(get_mount_path(1, "file"), DATA)
    assert result == "ok", f"the read gave {result}, although two valid copies returned after {OUTAGE_SECONDS} s"
