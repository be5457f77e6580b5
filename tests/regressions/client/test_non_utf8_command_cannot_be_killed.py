"""SIGKILL does not end a blocked process whose name the kernel has cut inside a UTF-8 character.

CONTROL=1 gives the program an ASCII name.
"""

import shutil
import signal
import subprocess
import time

from harness.cluster import get_mount_point, list_names, signal_nodes, start_cluster
from harness.environment import IS_CONTROL, STATE_DIRECTORY
from harness.processes import poll_until

# The kernel keeps 15 bytes of the name. The 15th is the first byte of the umlaut.
PROGRAM_NAME = "niederschlags-uebersicht" if IS_CONTROL else "niederschlags-übersicht"
EXIT_TIMEOUT_SECONDS = 10


def test_non_utf8_command_cannot_be_killed():
    start_cluster("--servers", 6, "--mounts", 1)
    program = shutil.copy(shutil.which("mkdir"), STATE_DIRECTORY / PROGRAM_NAME)
    member_names = list_names("metadata")
    signal_nodes(signal.SIGSTOP, member_names)
    process = subprocess.Popen([program, f"{get_mount_point(0)}/output"])
    time.sleep(2)
    assert process.poll() is None, "mkdir must wait for the metadata service"
    process.kill()
    has_exited = poll_until(lambda: process.poll() is not None, EXIT_TIMEOUT_SECONDS)
    signal_nodes(signal.SIGCONT, member_names)
    assert has_exited, f"the process still runs {EXIT_TIMEOUT_SECONDS} s after SIGKILL"
