"""`verify` checks fragments on the groups' primaries, so that they do not cross the link of the operator's machine."""

import os

from harness.cluster import get_json, get_mount_path, start_cluster
from harness.environment import MIB
from harness.metrics import sum_metric


def test_verify_reads_no_fragment_as_a_client():
    start_cluster("--servers", 6, "--mounts", 1, "--groups", 16)
    for index in range(8):
        get_mount_path(0, f"file-{index}").write_bytes(os.urandom(8 * MIB))
    report = get_json("verify")
    assert (report["verified_bytes"], report["problems"]) == (64 * MIB, [])
    assert report["coded_bytes"] > 0
    assert sum_metric("storage", "epochfs_storage_client_read_bytes_total") == 0
