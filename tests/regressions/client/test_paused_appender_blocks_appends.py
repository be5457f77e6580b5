"""While a mount is paused, another mount that "writes and saves a file that it has open" waits "up to 2 s".

Two mounts append lines to one log, and take no lock. One mount is paused for 15 s, up to five times. The other
mount's appends must not wait that long. CONTROL=1 uses pwrite instead of O_APPEND.
"""

import signal
import subprocess
import sys
import time

from harness.cluster import get_mount_point, signal_nodes, start_cluster
from harness.environment import IS_CONTROL, SetupError
from harness.processes import Call

PAUSE_SECONDS, LIMIT_SECONDS = 15, 8
WRITER_SOURCE = """
import os, sys, time
is_control = os.environ.get("CONTROL") == "1"
descriptor = os.open(sys.argv[1], os.O_CREAT | os.O_RDWR | (0 if is_control else os.O_APPEND))
for _ in range(1000000):
    os.pwrite(descriptor, b"line\\n", 0) if is_control else os.write(descriptor, b"line\\n")
    print(time.monotonic(), flush=True)
"""


def test_paused_appender_blocks_appends():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 64, "--capacity", "1GiB")
    outputs = [subprocess.DEVNULL, subprocess.PIPE]
    writers = [
        subprocess.Popen(
            [sys.executable, "-c", WRITER_SOURCE, mount + "/log"], stdout=output, stderr=subprocess.DEVNULL
        )
        for mount, output in zip(map(get_mount_point, range(2)), outputs)
    ]
    write_times = []
    Call(lambda: [write_times.append(float(line)) for line in writers[1].stdout])
    for _ in range(2 if IS_CONTROL else 5):
        time.sleep(3)
        if not write_times or time.monotonic() - write_times[-1] > 2:
            raise SetupError("mount-1 does not write")
        signal_nodes(signal.SIGSTOP, ["mount-0"])
        time.sleep(PAUSE_SECONDS)
        wait_seconds = time.monotonic() - write_times[-1]
        signal_nodes(signal.SIGCONT, ["mount-0"])
        print(f"at the end of the pause of mount-0, the current write on mount-1 has waited {wait_seconds:.1f} s")
        assert wait_seconds <= LIMIT_SECONDS, (
            "a paused mount blocks another mount's appends until it resumes or is evicted"
        )
