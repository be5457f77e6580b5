"""`locate --damaged` prints the same path for files whose names differ only in bytes that are not UTF-8."""

import json
import os

from harness.cluster import get_mount_path, list_names, run_epochfs, start_cluster, stop_nodes
from harness.files import write_file
from harness.processes import wait_until


def list_damaged_paths():
    output = run_epochfs("locate", "--damaged", "--json", check=False).stdout
    paths = [file["path"] for file in json.loads(output or "[]")]
    return paths if len(paths) == 2 else None


def test_locate_merges_names():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 8)
    for name in (b"b\xe4r", b"b\xf6r"):
        write_file(get_mount_path(0, os.fsdecode(name)), b"data")
    stop_nodes(list_names("storage"))
    paths = wait_until(list_damaged_paths, 90, "a list of both files")
    assert paths == [r"/b\xe4r", r"/b\xf6r"], paths
