"""A metadata service continues after a crash once its members have started.

56 threads of one mount each update an 8-byte extended attribute of their own file, 12,880 times in all. Each file
also has four attributes of 65,000 bytes, which is within the documented 256 KiB. The metadata member is then
killed and started. It must serve again. CONTROL=1 makes the four attributes 100 bytes long.

The service is reduced to one member with `member remove`, because each member needs about 4 GB in tmpfs and 6.3
GB of memory here. Every member of a larger service replays the same log.
"""

import os
import signal
import struct
import time

import pytest
from harness.cluster import (
    find_leader,
    get_mount_point,
    get_node,
    list_names,
    read_log,
    run_epochfs,
    serve_node,
    start_cluster,
    stop_nodes,
)
from harness.environment import GIB, IS_CONTROL, MIB
from harness.metrics import sum_node_metric
from harness.processes import Call, poll_while_progressing

# With 56 files, all updates are in the same 4 MiB batch of the replay.
THREAD_COUNT, UPDATE_COUNT = 56, 12880
MEMORY_LIMIT_MIB, START_COUNT = 7200, 3
VALUE_BYTES = 100 if IS_CONTROL else 65000


def update_attribute(path, update_count):
    descriptor = os.open(path, os.O_RDONLY)
    for index in range(update_count):
        os.setxattr(descriptor, "user.counter", struct.pack("q", index + 1))
    os.close(descriptor)


def count_log_entries(name):
    return int(sum_node_metric(name, "epochfs_raft_applied_entries"))


def read_processor_seconds(process):
    """Returns the CPU time of `process` in whole seconds. An idle member needs minutes for one."""
    with open(f"/proc/{process.pid}/stat") as file:
        return sum(map(int, file.read().rsplit(")", 1)[1].split()[11:13])) // os.sysconf("SC_CLK_TCK")


def monitor_memory(process, memory_samples):
    """Records the resident MiB of process until it exits, and kills it above MEMORY_LIMIT_MIB."""
    while process.poll() is None:
        with open(f"/proc/{process.pid}/statm") as file:
            memory_samples.append(int(file.read().split()[1]) * os.sysconf("SC_PAGE_SIZE") // MIB)
        if memory_samples[-1] > MEMORY_LIMIT_MIB:
            process.kill()
        time.sleep(0.02)


def wait_for_replay(process, read_call):
    """Returns when `process` has exited, `read_call` has ended, or `process` has been idle for a minute."""
    poll_while_progressing(
        lambda: process.poll() is not None or not read_call.is_alive(),
        lambda: process.poll() is None and read_processor_seconds(process),
    )


@pytest.mark.skipif(
    os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") < 20 * GIB, reason="needs 20 GiB of memory"
)
def test_replay_exceeds_record_limit():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 64, "--capacity", "1GiB")
    member = find_leader("metadata")
    for name in list_names("metadata"):
        if name != member:
            run_epochfs("member", "remove", "metadata", name)
            stop_nodes([name], signal.SIGTERM)
    paths = [f"{get_mount_point(0)}/file-{index}" for index in range(THREAD_COUNT)]
    for path in paths:
        with open(path, "wb") as file:
            file.write(b"saved data")
        for index in range(4):
            os.setxattr(path, f"user.large-{index}", os.urandom(VALUE_BYTES))
    start_time, update_count = time.monotonic(), UPDATE_COUNT // THREAD_COUNT
    calls = [Call(update_attribute, path, update_count) for path in paths]
    poll_while_progressing(lambda: not any(call.is_alive() for call in calls), lambda: count_log_entries(member))
    for call in calls:
        assert call.wait_for_end(0) and not call.error, (
            f"an update {call.describe_outcome()}; {read_log(member)[-400:]}"
        )
    print(f"{update_count * THREAD_COUNT} updates took {time.monotonic() - start_time:.1f} s")
    print("the log has", count_log_entries(member), "entries")
    print("raft-state has", os.stat(get_node(member)["directory"] + "/raft-state").st_blocks // 2048, "MiB")
    stop_nodes([member])
    failure_count = 0
    for start_index in range(1, START_COUNT + 1):
        process, memory_samples = serve_node("metadata", member, "--default-worker-threads", "2"), [0]
        monitor_call = Call(monitor_memory, process, memory_samples)
        read_call = Call(lambda: struct.unpack("q", os.getxattr(paths[-1], "user.counter"))[0])
        wait_for_replay(process, read_call)
        # The member can answer for a moment before its first transaction fails.
        monitor_call.wait_for_end(10)
        print(
            f"start {start_index}: {max(memory_samples)} MiB of memory, exit status {process.poll()}, getxattr "
            f"{read_call.describe_outcome()}; last log line: {read_log(member).splitlines()[-1][:200]}"
        )
        if process.poll() is None and read_call.result == update_count:
            break
        failure_count += 1
        stop_nodes([member])
    assert not (failure_count), f"the metadata member did not serve after {failure_count} of {start_index} starts"
