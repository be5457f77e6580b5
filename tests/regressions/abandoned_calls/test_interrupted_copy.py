"""An interrupted cp keeps writing after it has exited, and corrupts the file that the next cp saves.

CONTROL=1 leaves the trigger out.
"""

import os
import signal
import subprocess
import time

from harness.cluster import get_mount_point, start_cluster
from harness.environment import IS_CONTROL

ROUND_COUNT = 3
LARGE_FILE_BYTES = 256 << 20
CONTENTS = b"the file that the user has meant to copy\n" * 100


def test_interrupted_copy():
    # The limit makes one call of 256 MiB take more than 0.5 s on any machine.
    start_cluster("--servers", 6, "--mounts", 2, "--disk-bandwidth", "20MiB")
    version = subprocess.run(["cp", "--version"], capture_output=True, text=True, check=True).stdout.splitlines()[0]
    if int(version.split()[-1].split(".")[0]) < 9:
        raise RuntimeError(f"{version} does not use copy_file_range; coreutils 9.0 or later is required")
    mount_point, other_mount_point = get_mount_point(0), get_mount_point(1)
    with open(f"{other_mount_point}/large", "wb") as file:
        file.write(b"L" * LARGE_FILE_BYTES)
    with open(f"{other_mount_point}/small", "wb") as file:
        file.write(CONTENTS)

    loss_count = 0
    for round_index in range(ROUND_COUNT):
        first_copy = subprocess.Popen(["cp", f"{mount_point}/large", f"{mount_point}/target"])
        if not IS_CONTROL:
            time.sleep(0.3)
            first_copy.send_signal(signal.SIGTERM)
        first_copy.wait(100)
        subprocess.run(["cp", f"{mount_point}/small", f"{mount_point}/target"], check=True, timeout=100)
        subprocess.run(["sync", f"{mount_point}/target"], check=True, timeout=100)

        time.sleep(8)
        with open(f"{other_mount_point}/target", "rb") as file:
            contents = file.read()
        loss_count += contents != CONTENTS
        print(
            f"round {round_index}: the first cp ended with {first_copy.returncode}; saved {len(CONTENTS)} bytes; read "
            f"{len(contents)}, of which {contents.count(b'L')} are from the first source and {contents.count(0)} are zeros",
            flush=True,
        )
        os.unlink(f"{mount_point}/target")
    assert loss_count == 0, (
        f"in {loss_count} of {ROUND_COUNT} rounds, the target differs from the file that was copied last"
    )
