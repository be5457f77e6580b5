"""In a quiet pool, only one write needs a server, which is its group's primary and still reaches the services.

It must be excluded if it is cut off from the other servers and the mount, but not if only the mount's link has failed.
CONTROL=1 leaves the links intact.
"""

import time

from harness.cluster import get_mount_path, list_names, read_log
from harness.environment import IS_CONTROL
from harness.files import write_file
from harness.links import block_links, start_filtered_cluster
from harness.processes import start_forked_call, wait_for_forked_call
from harness.storage_faults import list_members, write_files


def start_quiet_cluster():
    """Returns the path of a file, and the name of its primary."""
    start_filtered_cluster("--servers", 4, "--mounts", 1, "--groups", 4, "--capacity", "256MiB")
    [name] = write_files(1)
    primary_name = list_members(name)[0]
    # The members first exchange their last notices.
    time.sleep(3)
    return get_mount_path(0, name), primary_name


def test_cut_off_primary_is_excluded():
    path, primary_name = start_quiet_cluster()
    if not IS_CONTROL:
        block_links([(primary_name, name) for name in list_names("storage", "mount") if name != primary_name])
    assert wait_for_forked_call(start_forked_call(lambda: write_file(path, b"new")), 90) == "ok"
    assert path.read_bytes().startswith(b"new")


def test_cut_off_mount_excludes_no_server():
    path, primary_name = start_quiet_cluster()
    log_lengths = {name: len(read_log(name)) for name in list_names("map")}
    if not IS_CONTROL:
        block_links([(primary_name, "mount-0")])
    assert wait_for_forked_call(start_forked_call(lambda: write_file(path, b"new")), 90) == "ok"
    # A cut-off server would be excluded within this time.
    time.sleep(12)
    assert not any(f"{primary_name} is partitioned" in read_log(name)[length:] for name, length in log_lengths.items())
