"""A mapping on a stopped mount returns old data after a save. With CONTROL=1, the mount runs."""

import signal
import time

from harness.cluster import get_mount_point, list_names, signal_nodes, start_cluster
from harness.environment import IS_CONTROL, KIB, SetupError, log_message
from harness.files import write_file
from harness.processes import Worker, call_with_timeout


def test_stopped_mount_maps_old_pages():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 4)
    paths = [f"{get_mount_point(index)}/file" for index in range(2)]
    old_data, new_data = b"a" * 64 * KIB, b"b" * 64 * KIB
    write_file(paths[0], old_data)
    mount_name, worker = list_names("mount")[1], Worker()
    expression = f"(mapping := __import__('mmap').mmap(os.open({paths[1]!r}, os.O_RDONLY), 0, prot=1))[:4]"
    if worker.evaluate_expression(expression) != old_data[:4]:
        raise SetupError("the first read of the mapping failed")
    time.sleep(1)
    worker.evaluate_expression("mapping[:4]")
    if not IS_CONTROL:
        signal_nodes(signal.SIGSTOP, [mount_name])
    error = call_with_timeout(lambda: write_file(paths[0], new_data), 120)
    log_message("error of the save:", error)
    worker.send_expression("mapping[:4]")
    result = call_with_timeout(worker.process.stdout.readline, 5)
    log_message("mapping:", repr(result))
    assert not (error is None and result == "b'aaaa'\n"), (
        "a read of the mapping that started after the save returns the old data"
    )
