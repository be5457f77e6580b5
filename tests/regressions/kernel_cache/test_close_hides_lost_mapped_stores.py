"""In a full pool, close succeeds after stores to a mapping of a shared file were lost, and a read gets their ENOSPC.

Mount 1 has two files open for reading. Mount 0 fills a mapping of each and unmaps it, and the pages do not fit in
the pool. It then calls pread and close on the first file, and fsync, fsync and close on the second. With
CONTROL=1 no other mount has the files open, so the pages pass through the write buffer.
"""

import contextlib
import ctypes
import errno
import mmap
import os
import time

from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL, MIB

libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
CALLS = {"pread": lambda descriptor: os.pread(descriptor, 1, 0), "fsync": os.fsync, "close": os.close}


def get_result(call_name, descriptor):
    try:
        CALLS[call_name](descriptor)
        return "success"
    except OSError as error:
        return errno.errorcode[error.errno]


def test_close_hides_lost_mapped_stores():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16, "--capacity", "128MiB")
    sequences, descriptors, failure_count = [["pread", "close"], ["fsync", "fsync", "close"]], [], 0
    for index in range(len(sequences)):
        descriptors.append(descriptor := os.open(get_mount_path(0, f"file-{index}"), os.O_RDWR | os.O_CREAT))
        os.ftruncate(descriptor, 4 * MIB)
        os.fsync(descriptor)
        if not IS_CONTROL:
            os.open(get_mount_path(1, f"file-{index}"), os.O_RDONLY)
    filler = os.open(get_mount_path(1, "filler"), os.O_WRONLY | os.O_CREAT | os.O_SYNC)
    with contextlib.suppress(OSError):
        for _ in range(256):
            os.write(filler, b"f" * MIB)
    for index, (call_names, descriptor) in enumerate(zip(sequences, descriptors)):
        length = ctypes.c_size_t(4 * MIB)
        address = libc.mmap(
            None, length, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, ctypes.c_long(0)
        )
        ctypes.memset(address, ord("A"), 4 * MIB)
        libc.munmap(ctypes.c_void_p(address), length)
        time.sleep(1)
        results = [(name, get_result(name, descriptor)) for name in call_names]
        with open(get_mount_path(1, f"file-{index}"), "rb") as file:
            lost_bytes = 4 * MIB - file.read().count(b"A")
        print(f"file-{index}: {lost_bytes} bytes are lost; {results}")
        assert lost_bytes > 0, "the pool is not full"
        failure_count += any(name != "pread" and result == "success" for name, result in results)
    assert failure_count == 0, f"fsync or close succeeded after the loss in {failure_count} of {len(sequences)} files"
