"""A power loss leaves the sector of the file `probe` unreadable. The next probe repairs it.

The server has one directory, on ext4, whose loop device fails the reads of that sector until it is overwritten.
With CONTROL=1, all sectors are readable.
"""

import fcntl
import os
import struct

from harness.cluster import get_status, serve_node, start_cluster, stop_nodes, wait_for_health
from harness.disks import mount_faulty_disk, set_fault
from harness.environment import IS_CONTROL, STATE_DIRECTORY
from harness.processes import poll_until, run_program, wait_until
from harness.storage_faults import get_data_directory, write_files

FIBMAP = 1
SERVER_NAME = "storage-0"


def find_first_sector(path):
    with open(path, "rb") as file:
        os.fsync(file.fileno())
        return struct.unpack("i", fcntl.ioctl(file, FIBMAP, struct.pack("i", 0)))[0]


def is_readable(path):
    try:
        with open(path, "rb") as file:
            return len(file.read()) > 0
    except OSError:
        return False


def test_server_works_with_an_unreadable_sector_in_its_probe_file():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 8)
    write_files(2)
    stop_nodes([SERVER_NAME])
    directory, device_directory = get_data_directory(SERVER_NAME), f"{STATE_DIRECTORY}/device"
    os.mkdir(device_directory)
    image_path = f"{device_directory}/image"
    run_program("mkfs.ext4", "-q", "-b", 4096, "-d", directory, image_path, "1G")
    mount_faulty_disk(device_directory)
    run_program("mount", "-o", "loop", image_path, directory)
    os.rmdir(f"{directory}/lost+found")
    serve_node("storage", SERVER_NAME)
    wait_until(lambda: os.path.exists(path := f"{directory}/probe") and os.path.getsize(path), 60, "a probe")
    wait_for_health()

    stop_nodes([SERVER_NAME])
    sector_index = find_first_sector(f"{directory}/probe")
    run_program("umount", directory)
    if not IS_CONTROL:
        set_fault(device_directory, f"r sector {sector_index} image")
    run_program("mount", "-o", "loop", image_path, directory)
    try:
        serve_node("storage", SERVER_NAME)
        assert poll_until(lambda: is_readable(f"{directory}/probe"), 60), get_status()["diagnoses"]
        wait_for_health()
    finally:
        stop_nodes([SERVER_NAME])
        run_program("umount", directory)
