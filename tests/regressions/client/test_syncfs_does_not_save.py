"""`syncfs` succeeds without saving buffered writes. CONTROL=1 calls `fsync`."""

import pytest
from harness.cluster import get_mount_point, get_pid, list_names, start_cluster
from harness.environment import IS_CONTROL, KIB, SetupError, log_message
from harness.files import read_file, write_file
from harness.processes import Worker, call_with_timeout


@pytest.mark.xfail(reason="known issue")
def test_syncfs_does_not_save():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 4)
    paths = [f"{get_mount_point(index)}/file" for index in range(2)]
    old_data, new_data = b"a" * 64 * KIB, b"b" * 64 * KIB
    write_file(paths[0], old_data)
    mount_name, worker = list_names("mount")[0], Worker()
    pid = get_pid(mount_name)
    descriptor = worker.evaluate_expression(f"os.open({paths[0]!r}, os.O_WRONLY)")
    function = "__import__('ctypes').CDLL(None)." + ("fsync" if IS_CONTROL else "syncfs")
    result = worker.evaluate_expression(
        f"os.write({descriptor}, b'b' * 65536), {function}({descriptor}), os.kill({pid}, 9)"
    )
    log_message("results of the write, the sync and the kill:", result)
    if result[0] != len(new_data):
        raise SetupError(f"the write returned {result}")
    data = call_with_timeout(lambda: read_file(paths[1]), 120)
    assert not (result[1] == 0 and data != new_data), (
        f"the sync returned 0, and after the crash of the mount the read returns {repr(data)[:20]}"
    )
