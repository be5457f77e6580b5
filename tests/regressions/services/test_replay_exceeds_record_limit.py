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
import urllib.request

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
from harness.processes import Call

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
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
        f"http://{get_node(name)['metrics_address']}/metrics"
    ) as reply:
        return next(
            int(line.split()[-1])
            for line in reply.read().decode().splitlines()
            if line.startswith("epochfs_raft_applied_entries")
        )


def monitor_memory(process, memory_samples):
    """Records the resident MiB of process until it exits, and kills it above MEMORY_LIMIT_MIB."""
    while process.poll() is None:
        with open(f"/proc/{process.pid}/statm") as file:
            memory_samples.append(int(file.read().split()[1]) * os.sysconf("SC_PAGE_SIZE") // MIB)
        if memory_samples[-1] > MEMORY_LIMIT_MIB:
            process.kill()
        time.sleep(0.02)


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
    for call in [Call(update_attribute, path, update_count) for path in paths]:
        assert call.wait_for_end(150) and not (call.error), (
            f"an update {call.describe_outcome()}; {read_log(member)[-400:]}"
        )
    print(f"{update_count * THREAD_COUNT} updates took {time.monotonic() - start_time:.1f} s")
    print("the log has", count_log_entries(member), "entries")
    print("raft-state has", os.stat(get_node(member)["directory"] + "/raft-state").st_blocks // 2048, "MiB")
    stop_nodes([member])
    failure_count = 0
    for start_index in range(1, START_COUNT + 1):
        process, deadline, memory_samples = (
            serve_node("metadata", member, "--default-worker-threads", "2"),
            time.monotonic() + 60,
            [0],
        )
        monitor_call = Call(monitor_memory, process, memory_samples)
        read_call = Call(lambda: struct.unpack("q", os.getxattr(paths[-1], "user.counter"))[0])
        while process.poll() is None and time.monotonic() < deadline and not read_call.wait_for_end(0.2):
            pass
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
