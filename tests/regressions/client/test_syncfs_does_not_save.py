"""`syncfs` saves buffered writes, for which the mount needs a loop device. CONTROL=1 calls `fsync`."""

import contextlib
import os
import signal
from pathlib import Path

import pytest
from harness.cluster import get_mount_point, get_pid, list_names, start_cluster, start_nodes, stop_nodes
from harness.environment import BINARY, CLUSTER_DIRECTORY, IS_CONTROL, KIB, SetupError, log_message
from harness.files import read_file, write_file
from harness.processes import Call, Worker, call_with_timeout, is_running, run_program, wait_until


@pytest.fixture(autouse=True)
def require_loop_devices():
    if not os.access("/dev/loop-control", os.W_OK):
        pytest.skip("the case needs loop devices")


def build_mount_command(mount_point):
    os.mkdir(mount_point)
    return [BINARY, "--config", CLUSTER_DIRECTORY / "client.toml", "mount", mount_point]


def read_loop_state(device_number):
    """Returns a value that changes when the loop device is freed, also if another mount has taken it since."""
    return Path(f"/sys/dev/block/{os.major(device_number)}:{os.minor(device_number)}/diskseq").read_text()


def test_unmount_frees_the_loop_device():
    start_cluster("--servers", 3, "--mounts", 0, "--groups", 4)
    run_program(*build_mount_command("mount"))
    source = run_program("findmnt", "--noheadings", "--output", "SOURCE,FSTYPE", "mount").stdout.split()
    assert source == [str(CLUSTER_DIRECTORY / "client.toml"), "fuseblk.epochfs"]
    device_number = os.stat("mount").st_dev
    initial_state = read_loop_state(device_number)
    run_program("umount", "mount")
    wait_until(lambda: read_loop_state(device_number) != initial_state, 60, "the release of the loop device")


@pytest.mark.parametrize("kills_helpers_first", [False, True])
def test_killed_mount_ends_as_the_last_process_of_its_namespace(kills_helpers_first):
    """A container's end kills the mount, its watchdog and its page guard in any order."""
    start_cluster("--servers", 3, "--mounts", 0, "--groups", 4)
    run_program("unshare", "--mount", *build_mount_command("mount"))

    def list_processes():
        paths = Path("/proc").glob("[0-9]*/ns/mnt")
        return [int(path.parts[2]) for path in paths if path.exists() and not path.samefile("/proc/self/ns/mnt")]

    wait_until(lambda: len(list_processes()) == 3, 60, "the watchdog and the page guard")
    pid = min(list_processes())
    device_number = os.stat(f"/proc/{pid}/root{os.getcwd()}/mount").st_dev
    # Only the watchdog could end a call of the mount on itself.
    command = f"cat /proc/{pid}/task/*/comm"
    wait_until(lambda: "probe" not in run_program("sh", "-c", command, check=False).stdout, 60, "the end of the probe")
    initial_state, process_ids = read_loop_state(device_number), sorted(list_processes(), reverse=kills_helpers_first)
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    for process_id in process_ids:
        # The mount's exit can end a helper first.
        with contextlib.suppress(ProcessLookupError):
            os.kill(process_id, signal.SIGKILL)
        wait_until(lambda process_id=process_id: not is_running(process_id), 60, f"the exit of {process_id}")
    wait_until(lambda: read_loop_state(device_number) != initial_state, 60, "the release of the loop device")


@pytest.mark.parametrize("has_loop_device", [True, pytest.param(False, marks=pytest.mark.xfail(reason="known issue"))])
def test_syncfs_does_not_save(has_loop_device):
    if not has_loop_device:
        run_program("mount", "--bind", "/dev/null", "/dev/loop-control")
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 4, "--session-timeout", "20s")
    paths = [f"{get_mount_point(index)}/file" for index in range(2)]
    old_data, new_data = b"a" * 64 * KIB, b"b" * 64 * KIB
    write_file(paths[0], old_data)
    mount_name, worker = list_names("mount")[0], Worker()
    pid = get_pid(mount_name)
    descriptor = worker.evaluate_expression(f"os.open({paths[0]!r}, os.O_WRONLY)")
    function = "__import__('ctypes').CDLL(None)." + ("fsync" if IS_CONTROL else "syncfs")
    # A running server would get the write if the kill came a second late.
    stopped_names = [] if has_loop_device or IS_CONTROL else list_names("storage")
    stop_nodes(stopped_names)
    result = worker.evaluate_expression(
        f"os.write({descriptor}, b'b' * 65536), {function}({descriptor}), os.kill({pid}, 9)"
    )
    if stopped_names:
        wait_until(lambda: not is_running(pid), 60, "the exit of the mount")
        start_nodes(stopped_names)
    log_message("results of the write, the sync and the kill:", result)
    if result[0] != len(new_data):
        raise SetupError(f"the write returned {result}")
    data = call_with_timeout(lambda: read_file(paths[1]), 120)
    assert not (result[1] == 0 and data != new_data), (
        f"the sync returned 0, and after the crash of the mount the read returns {repr(data)[:20]}"
    )


def test_syncfs_saves_mapped_stores():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 4, "--session-timeout", "20s")
    # The kernel skips the dirty pages while it has too many background requests. This setting stands for 49,151 of them.
    os.mkdir("connections")
    run_program("mount", "-t", "fusectl", "none", "connections")
    device_number = os.stat(get_mount_point(0)).st_dev
    Path(f"connections/{os.major(device_number) << 20 | os.minor(device_number)}/congestion_threshold").write_text("0")
    file_count, worker = 20, Worker()
    for index in range(file_count):
        write_file(f"{get_mount_point(0)}/{index}", b"a" * KIB)
    paths = f"[f'{get_mount_point(0)}/{{index}}' for index in range({file_count})]"
    worker.evaluate_expression(f"len(descriptors := [os.open(path, os.O_RDWR) for path in {paths}])", 120)
    worker.evaluate_expression("len(mappings := [__import__('mmap').mmap(file, 0) for file in descriptors])", 120)
    store = f"sum(mapping.write(b'b' * {KIB}) for mapping in mappings)"
    function = "__import__('ctypes').CDLL(None)." + ("fsync" if IS_CONTROL else "syncfs")
    sync = f"any(map({function}, descriptors[: {file_count if IS_CONTROL else 1}]))"
    result = worker.evaluate_expression(f"{store}, {sync}, os.kill({get_pid('mount-0')}, 9)", 120)
    assert result == (file_count * KIB, False, None)
    old_indexes = [index for index in range(file_count) if read_file(f"{get_mount_point(1)}/{index}") != b"b" * KIB]
    assert old_indexes == [], f"{len(old_indexes)} files lack their stores"


def test_syncfs_waits_for_the_writes_of_a_killed_process():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 4, "--session-timeout", "20s")
    write_file(path := f"{get_mount_point(0)}/file", b"a" * 64 * KIB)
    writer = Worker()
    descriptor = writer.evaluate_expression(f"os.open('{path}', os.O_WRONLY)")
    stop_nodes(server_names := list_names("storage"))
    assert writer.evaluate_expression(f"os.write({descriptor}, b'b' * {64 * KIB})") == 64 * KIB
    writer.process.kill()
    writer.process.wait()
    sync = Call(run_program, "sync", "--file-system", get_mount_point(0))
    assert not sync.wait_for_end(2), f"without a storage server, sync has {sync.describe_outcome()}"
    start_nodes(server_names)
    assert sync.wait_for_end(120) and not sync.error, sync.describe_outcome()
    stop_nodes(["mount-0"])
    assert read_file(f"{get_mount_point(1)}/file") == b"b" * 64 * KIB
