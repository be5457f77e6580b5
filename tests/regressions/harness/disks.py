"""Small, faulty and old disks."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

from harness.cluster import signal_nodes
from harness.environment import CLUSTER_DIRECTORY, STATE_DIRECTORY
from harness.processes import run_program


def list_fuse_mounts():
    with open("/proc/self/mounts") as mounts:
        return [row[1] for row in map(str.split, mounts) if row[2].startswith(("fuse.", "fuseblk"))]


def detach_mount(path):
    run_program("umount", "--lazy", "--no-canonicalize", "--internal-only", path, check=False)


def mount_small_file_system(path, size_bytes):
    """Moves the directory `path` to a new tmpfs of `size_bytes`."""
    os.rename(path, path + ".old")
    os.mkdir(path)
    run_program("mount", "--types", "tmpfs", "--options", f"size={size_bytes}", "tmpfs", path)
    run_program("cp", "--archive", path + ".old/.", path)
    shutil.rmtree(path + ".old")


def get_free_bytes(path):
    statistics = os.statvfs(path)
    return statistics.f_bavail * statistics.f_frsize


def mount_faulty_disk(path):
    """Puts the fault layer over the directory `path`."""
    program = STATE_DIRECTORY / "faulty_disk"
    if not os.path.exists(program):
        source = Path(__file__).with_name("faulty_disk.c")
        run_program(
            "gcc",
            "-O2",
            "-o",
            program,
            source,
            *run_program("pkg-config", "--cflags", "--libs", "fuse3").stdout.split(),
        )
    os.rename(path, path + ".backing")
    os.mkdir(path)
    with open(path + ".control", "wb") as file:
        file.truncate(4096)
    subprocess.run([program, path + ".backing", path + ".control", path], check=True)


def set_fault(path, text):
    with open(path + ".control", "r+b") as file:
        file.write(text.encode().ljust(128, b"\0"))


def copy_directory(name):
    """Copies the data directory of a running node, for `restore_directory`."""
    signal_nodes(signal.SIGSTOP, [name])
    run_program("cp", "--archive", CLUSTER_DIRECTORY / "data" / name, STATE_DIRECTORY / name)
    signal_nodes(signal.SIGCONT, [name])


def restore_directory(name):
    shutil.rmtree(CLUSTER_DIRECTORY / "data" / name)
    os.rename(STATE_DIRECTORY / name, CLUSTER_DIRECTORY / "data" / name)


def overwrite_directory(name):
    """Like `restore_directory`, but the files keep their inodes, as in a block-level snapshot."""
    run_program("cp", "--archive", f"{STATE_DIRECTORY / name}/.", CLUSTER_DIRECTORY / "data" / name)


def restore_with_rsync(name):
    """Like `restore_directory`, but the files that have not changed keep their inodes."""
    target = CLUSTER_DIRECTORY / "data" / name
    run_program("rsync", "--archive", "--delete", "--checksum", f"{STATE_DIRECTORY / name}/", target)
