"""After an eviction, an old descriptor or mapping gives an error or current data, never older data.

A process has a file open and mapped when its mount is evicted. After the mount has resumed, another open on that
mount reads the file once through a mapping, and closes it. A second mount then overwrites the file and calls
fsync. The first process reads through sendfile and through its mapping. CONTROL=1 omits the eviction.
"""

import mmap
import signal
import subprocess
import sys
import time

from harness.cluster import get_mount_point, list_session_ids, signal_nodes, start_cluster
from harness.environment import IS_CONTROL, KIB, SetupError
from harness.files import write_file
from harness.processes import wait_until

FILE_BYTES = 256 * KIB
READER_SOURCE = """
import errno, mmap, os, sys
descriptor = os.open(sys.argv[1], os.O_RDONLY)
mapping = mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)
print(mapping[:4].decode(), flush=True)
sys.stdin.readline()
read_end, write_end = os.pipe()
for name, read_bytes in [("pread", lambda: os.pread(descriptor, 4, 0)),
                         ("sendfile", lambda: os.read(read_end, os.sendfile(write_end, descriptor, 0, 4))),
                         ("mmap", lambda: mapping[:4])]:
    try:
        print(name, read_bytes().decode(), flush=True)
    except OSError as error:
        print(name, errno.errorcode[error.errno], flush=True)
"""


def test_evicted_descriptor_reads_stale_pages():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 64, "--capacity", "1GiB", "--session-timeout", "5s")
    first_path, second_path = [mount + "/table" for mount in map(get_mount_point, range(2))]
    write_file(second_path, b"OLD." * (FILE_BYTES // 4))
    reader = subprocess.Popen(
        [sys.executable, "-c", READER_SOURCE, first_path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    )
    if reader.stdout.readline() != "OLD.\n":
        raise SetupError("the process did not read the file")
    if not IS_CONTROL:
        signal_nodes(signal.SIGSTOP, ["mount-0"])
        wait_until(lambda: not list_session_ids("mount-0"), 60, "the eviction of mount-0")
        signal_nodes(signal.SIGCONT, ["mount-0"])
    time.sleep(3)
    with open(first_path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
        if mapping[:4] != b"OLD.":
            raise SetupError("the new mapping has wrong bytes")
    time.sleep(1)
    write_file(second_path, b"NEW." * (FILE_BYTES // 4))
    time.sleep(10)
    output = reader.communicate("\n", timeout=60)[0]
    print(
        f"10 s after the fsync of NEW. on mount-1, the first process reads: {output.splitlines()}; exit status {reader.returncode}"
    )
    assert "OLD." not in output, (
        "a running, connected mount returned data that is older than a saved write, without an error"
    )
