"""A crash of the mount undoes `unlink` calls that have returned. CONTROL=1 syncs the directory first."""

import os

from harness.cluster import get_mount_point, get_pid, list_names, start_cluster
from harness.environment import IS_CONTROL, SetupError
from harness.files import write_file
from harness.processes import Worker, call_with_timeout


def test_crash_undoes_unlink():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 4)
    paths = [f"{get_mount_point(index)}/file" for index in range(2)]
    directory, worker = paths[0], Worker()
    os.mkdir(directory)
    for index in range(200):
        write_file(f"{directory}/{index}", b"a")
    pid = get_pid(list_names("mount")[0])
    sync = f"os.fsync(os.open({directory!r}, os.O_RDONLY))" if IS_CONTROL else "None"
    removals = f"[os.unlink({directory!r} + '/' + name) for name in os.listdir({directory!r})]"
    result = worker.evaluate_expression(f"len({removals}), {sync}, os.kill({pid}, 9)")
    if result != (200, None, None):
        raise SetupError(f"the removals returned {result}")
    names = call_with_timeout(lambda: os.listdir(paths[1]), 120)
    if not isinstance(names, list):
        raise SetupError(f"the listing returned {names!r}")
    assert not (names), f"{len(names)} of 200 files exist although their `unlink` has returned"
