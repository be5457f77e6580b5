"""RWF_APPEND calls that their mounts cannot inspect run concurrently with each other and with saves.

Python repeats a call after EINTR. With CONTROL=1 the mounts are in the callers' PID namespace.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import get_mount_path, start_cluster
from harness.operations import mount_outside_pid_namespace

# Records of this length do not cross a block, at which a count can be short.
RECORD_BYTES, RECORD_COUNT = 512, 300


def append_records(descriptor, name):
    records = [f"{name} {index}".encode().ljust(RECORD_BYTES) for index in range(RECORD_COUNT)]
    for index, record in enumerate(records):
        assert os.pwritev(descriptor, [record], 0, os.RWF_APPEND) == RECORD_BYTES
        if name == "inspected":
            os.fsync(descriptor)
    return records


def test_rwf_append_from_other_pid_namespace():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    paths = {"inspected": get_mount_path(0, "log"), "uninspected": f"{mount_outside_pid_namespace()}/log"}
    descriptors = [os.open(path, os.O_WRONLY | os.O_CREAT) for path in paths.values()]
    # Only a descriptor's first append cannot be recognized beside a save.
    first_record = b"first".ljust(RECORD_BYTES)
    assert os.pwritev(descriptors[1], [first_record], 0, os.RWF_APPEND) == RECORD_BYTES
    with ThreadPoolExecutor() as executor:
        expected_records = [
            record for records in executor.map(append_records, descriptors, paths) for record in records
        ]
    for descriptor in descriptors:
        os.close(descriptor)
    contents = paths["inspected"].read_bytes()
    records = [contents[offset : offset + RECORD_BYTES] for offset in range(0, len(contents), RECORD_BYTES)]
    assert sorted(records) == sorted([first_record, *expected_records])
