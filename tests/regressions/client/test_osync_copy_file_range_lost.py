"""Each call that writes through an O_SYNC or O_DSYNC descriptor is saved when it returns.

Each case writes 1 MiB through such a descriptor, or extends it by that much. Three seconds later the mount's process is killed, as in a crash
of the compute node, and another mount reads the files. CONTROL=1 uses `pwrite` in place of `copy_file_range`.
"""

import os
import signal
import time

from harness.cluster import get_mount_path, get_pid, list_session_ids, run_epochfs, start_cluster
from harness.environment import IS_CONTROL, MIB


def allocate_bytes(descriptor, length):
    os.posix_fallocate(descriptor, 0, length)


def test_osync_copy_file_range_lost():
    start_cluster("--servers", 12, "--mounts", 2, "--groups", 64)
    # No child process may start while the descriptors are open, because its `close` would save the files.
    session_id = list_session_ids("mount-0")[0]
    data = os.urandom(MIB)
    get_mount_path(0, "source").write_bytes(data)
    source = os.open(get_mount_path(0, "source"), os.O_RDONLY)
    write_functions = {
        "pwrite": lambda descriptor: os.pwrite(descriptor, data, 0),
        "sendfile": lambda descriptor: os.sendfile(descriptor, source, 0, MIB),
        "copy_file_range": lambda descriptor: (
            os.pwrite(descriptor, data, 0) if IS_CONTROL else os.copy_file_range(source, descriptor, MIB, 0, 0)
        ),
    }
    names = []
    for flag_name in ("O_SYNC", "O_DSYNC"):
        for call_name, write_data in write_functions.items():
            names.append(f"{call_name} with {flag_name}")
            descriptor = os.open(get_mount_path(0, names[-1]), os.O_WRONLY | os.O_CREAT | getattr(os, flag_name))
            assert write_data(descriptor) == MIB
    expected_contents = dict.fromkeys(names, data)
    for name, extend_file in {"ftruncate": os.ftruncate, "fallocate": allocate_bytes}.items():
        extend_file(os.open(get_mount_path(0, name), os.O_WRONLY | os.O_CREAT | os.O_SYNC), MIB)
        expected_contents[name] = bytes(MIB)
    time.sleep(3)
    os.kill(get_pid("mount-0"), signal.SIGKILL)
    # This only shortens the session timeout of 60 s.
    run_epochfs("client", "evict", session_id)
    lost_names = []
    for name, expected_data in expected_contents.items():
        contents = get_mount_path(1, name).read_bytes()
        print(f"{name}: the call returned {MIB}; after the crash the file has {len(contents)} bytes")
        lost_names += [name] if contents != expected_data else []
    assert not (lost_names), f"synchronous writes were lost: {', '.join(lost_names)}"
