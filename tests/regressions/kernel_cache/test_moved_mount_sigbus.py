"""A mapping returns every saved byte, also if the mount is no longer at the path at which it was mounted.

Each trigger uses a mount of its own. A process then maps a saved file of 10,000 bytes, and reads all of it.
CONTROL=1 leaves the mounts where they are.
"""

import contextlib
import mmap
import os
import signal
import subprocess

from harness.cluster import get_mount_path, start_cluster
from harness.environment import BINARY, CLUSTER_DIRECTORY, IS_CONTROL

FILE_BYTES = 10000


def move_mount(path):
    (new_path := path.parent.with_name(f"{path.parent.name}-moved")).mkdir()
    subprocess.run(["mount", "--move", path, new_path], check=True)


def rename_parent_directory(path):
    path.parent.rename(path.parent.with_name(f"{path.parent.name}-renamed"))


def bind_and_unmount(path):
    (new_path := path.parent.with_name(f"{path.parent.name}-bound")).mkdir()
    subprocess.run(["mount", "--bind", path, new_path], check=True)
    subprocess.run(["umount", path], check=True)
    return new_path


def detach_mount(path):
    subprocess.run(["umount", "--lazy", path], check=True)


def read_mapping(descriptor):
    """Reads the file's mapping in a child process, and returns "ok" or the name of the signal that ended it."""
    if not (pid := os.fork()):
        os._exit(mmap.mmap(descriptor, FILE_BYTES, prot=mmap.PROT_READ)[:] != b"x" * FILE_BYTES)
    status = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
    return signal.Signals(-status).name if status < 0 else ["ok", "wrong bytes"][status]


def test_moved_mount_sigbus():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 64)
    failures = []
    for trigger in (rename_parent_directory, move_mount, bind_and_unmount, detach_mount):
        (mount_point := CLUSTER_DIRECTORY / trigger.__name__ / "mount").mkdir(parents=True)
        subprocess.run(
            [BINARY, "mount", mount_point, "--config", CLUSTER_DIRECTORY / "client.toml"],
            check=True,
            stderr=subprocess.DEVNULL,
        )
        directory = None if trigger is bind_and_unmount else os.open(mount_point, os.O_RDONLY)
        new_path = None if IS_CONTROL else trigger(mount_point)
        directory = directory or os.open(new_path or mount_point, os.O_RDONLY)
        for case in ("closed file", "file that another mount has open for writing", "file that this mount has shrunk"):
            name = f"{trigger.__name__} {case}"
            get_mount_path(0, name).write_bytes(b"x" * FILE_BYTES * (2 if "shrunk" in case else 1))
            with open(get_mount_path(0, name), "r+b") if "another" in case else contextlib.nullcontext():
                descriptor = os.open(name, os.O_RDWR if "shrunk" in case else os.O_RDONLY, dir_fd=directory)
                if "shrunk" in case:
                    os.ftruncate(descriptor, FILE_BYTES)
                result = read_mapping(descriptor)
                os.close(descriptor)
            print(f"{trigger.__name__}, {case}: {result}")
            failures += [result] if result != "ok" else []
    assert not (failures), (
        f"{len(failures)} of 12 readers of a mapping of saved data failed with {sorted(set(failures))}"
    )
