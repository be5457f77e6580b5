"""A storage server whose outgoing large packets are dropped blocks writes for over 30 s, and `status` names no link.

CONTROL=1 drops its small outgoing packets too.
"""

import os
import time

from harness.cluster import get_mount_path, list_nodes, run_epochfs
from harness.environment import IS_CONTROL, KIB, log_message
from harness.files import write_file
from harness.links import FIRST_GROUP_ID, apply_rules, start_filtered_cluster
from harness.processes import start_forked_call, wait_for_forked_call, wait_until

TIMEOUT_SECONDS = 120
# Three failed transfers, which take 30 s, also lead to the diagnosis.
DIAGNOSIS_TIMEOUT_SECONDS = 26


def write_files(prefix):
    for index in range(20):
        write_file(get_mount_path(0, f"{prefix}-{index}"), os.urandom(64 * KIB))


def test_server_that_cannot_send_blocks_writes(name="storage-0"):
    start_filtered_cluster("--servers", 7, "--mounts", 1, "--groups", 1024)
    write_files("before")
    index, node = next((index, node) for index, node in enumerate(list_nodes()) if node["name"] == name)
    for match in (
        f"ct mark {FIRST_GROUP_ID + index} ct direction original",
        f"tcp sport {node['address'].split(':')[1]}",
    ):
        apply_rules(f"add rule ip faults input {match} meta length > {0 if IS_CONTROL else 1500} drop\n")
    start_time = time.monotonic()
    calls = [start_forked_call(lambda prefix=prefix: write_files(prefix)) for prefix in range(32)]
    wait_until(
        lambda: f"no answer from {name} to" in run_epochfs("status").stdout, DIAGNOSIS_TIMEOUT_SECONDS, "the diagnosis"
    )
    log_message(f"the diagnosis took {time.monotonic() - start_time:.1f} s")
    results = [wait_for_forked_call(call, start_time + TIMEOUT_SECONDS - time.monotonic()) for call in calls]
    log_message(f"RESULT {set(results)} after {time.monotonic() - start_time:.1f} s")
    assert set(results) == {"ok"}, f"writes wait for {name}"
