"""Each way of reading updates `st_atime` for a purge on another mount, in batches, unless the caller opts out."""

import mmap
import os
import shutil
import subprocess
import time

from harness.cluster import get_mount_path, run_epochfs, start_cluster, unmount_all
from harness.environment import CLUSTER_DIRECTORY, MIB
from harness.metrics import count_metadata_requests

DAY = 86400


def create_old_file(name, size=100):
    (path := get_mount_path(0, name)).write_bytes(bytes(size))
    set_old_times(path)


def set_old_times(path):
    os.utime(path, (time.time() - 40 * DAY,) * 2, follow_symlinks=False)


def list_unused_names(directory="."):
    """Mount 2 keeps using its directory lease, so it shows a new time only after a recall."""
    entries = os.scandir(get_mount_path(2, directory))
    return {entry.name for entry in entries if entry.stat(follow_symlinks=False).st_atime < time.time() - DAY}


def wait_for_unused_names(expected, directory="."):
    """The timeout is below the 60 s after which an idle directory lease ends."""
    deadline = time.monotonic() + 45
    while (actual := list_unused_names(directory)) - expected and time.monotonic() < deadline:
        time.sleep(0.1)
    assert actual == expected


def test_each_kind_of_read_updates_the_access_time():
    start_cluster("--servers", 3, "--mounts", 3, "--groups", 16)
    unused_names = {"opened", "no-atime", "no-atime-directory", "noatime-mount", "written", "reset"}
    for name in ("small", "opened", "no-atime", "noatime-mount", "written", "reset", "last"):
        create_old_file(name)
    for name in ("large", "mapped", "sent", "cached"):
        create_old_file(name, MIB)
    shutil.copy("/bin/true", get_mount_path(0, "program"))
    os.symlink("small", get_mount_path(0, "link"))
    for name in ("directory", "no-atime-directory"):
        os.mkdir(get_mount_path(0, name))
    cached_mapping = mmap.mmap(os.open(get_mount_path(1, "cached"), os.O_RDONLY), 0, prot=mmap.PROT_READ)
    assert cached_mapping[0] == 0
    for name in ("program", "link", "directory", "no-atime-directory", "cached"):
        set_old_times(get_mount_path(0, name))
    os.mkdir(noatime_mount := CLUSTER_DIRECTORY / "noatime")
    run_epochfs("--config", CLUSTER_DIRECTORY / "client.toml", "mount", "--noatime", noatime_mount)
    assert len(list_unused_names()) == 15

    def open_file(name, flags=os.O_RDONLY):
        return os.open(get_mount_path(1, name), flags)

    (noatime_mount / "noatime-mount").read_bytes()
    subprocess.run(["umount", noatime_mount], check=True)
    open_file("opened")
    os.read(open_file("no-atime", os.O_NOATIME), 10)
    os.listdir(open_file("no-atime-directory", os.O_NOATIME))
    os.write(open_file("written", os.O_WRONLY), b"data")
    get_mount_path(1, "reset").read_bytes()
    set_old_times(get_mount_path(0, "reset"))
    for name in ("small", "large"):
        get_mount_path(1, name).read_bytes()
    for name in ("mapped", "cached"):
        assert mmap.mmap(open_file(name), 0, prot=mmap.PROT_READ)[0] == 0
    os.sendfile(os.open("/dev/null", os.O_WRONLY), open_file("sent"), 0, 10)
    subprocess.run([get_mount_path(1, "program")], check=True)
    os.listdir(get_mount_path(1, "directory"))
    os.readlink(get_mount_path(1, "link"))
    # The mount reports its reads in order, so no update of another file can follow this one.
    get_mount_path(1, "last").read_bytes()
    wait_for_unused_names(unused_names)


def test_first_read_after_a_write_updates_the_access_time_at_the_unmount():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    get_mount_path(0, "file").write_bytes(b"data")
    before = os.stat(get_mount_path(1, "file"))
    get_mount_path(1, "file").read_bytes()
    unmount_all()
    run_epochfs("local", "start", CLUSTER_DIRECTORY, "mount-0")
    after = os.stat(get_mount_path(0, "file"))
    assert after.st_atime_ns > after.st_mtime_ns
    assert (after.st_mtime_ns, after.st_ctime_ns) == (before.st_mtime_ns, before.st_ctime_ns)


def test_reads_are_reported_in_batches_and_only_once():
    start_cluster("--servers", 3, "--mounts", 4, "--groups", 16)
    os.mkdir(get_mount_path(0, "input"))
    names = [f"input/{index}" for index in range(500)]
    for name in names:
        create_old_file(name)
    start_time = time.monotonic()
    for name in names:
        get_mount_path(1, name).read_bytes()
    wait_for_unused_names(set(), "input")
    request_count = count_metadata_requests("record_accesses")
    assert 1 <= request_count <= 1 + 2 * (time.monotonic() - start_time)
    for name in names * 3:
        get_mount_path(1, name).read_bytes()
        get_mount_path(3, name).read_bytes()
    unmount_all()
    assert count_metadata_requests("record_accesses") == request_count
