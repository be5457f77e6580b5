"""After an interrupted `restore namespace`, the repeated command does not list the files that were left out or
shortened.

The first command gets SIGINT while it adjusts the restored files. With CONTROL=1, it is not interrupted.
"""

import os
import re
import signal
import subprocess
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import get_json, get_mount_point, mount_all, run_epochfs, start_cluster, unmount_all
from harness.environment import BINARY, CLUSTER_DIRECTORY, IS_CONTROL, STATE_DIRECTORY, SetupError, log_message
from harness.files import read_file, write_file
from harness.operations import reset_service, wait_for_command

FILE_COUNT = 6000


def test_interrupted_restore_omits_list():
    start_cluster("--servers", 6, "--mounts", 1, "--groups", 256)
    mount, backup_path = get_mount_point(0), f"{STATE_DIRECTORY}/backup"
    names = [f"file-{index}" for index in range(FILE_COUNT)]
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda name: write_file(f"{mount}/{name}", b"x" * 1000), names))
        run_epochfs("backup", "namespace", backup_path)
        list(pool.map(lambda name: os.truncate(f"{mount}/{name}", 400), names[0::2]))
        list(pool.map(lambda name: os.unlink(f"{mount}/{name}"), names[1::2]))
    time.sleep(3)
    unmount_all()
    for attempt in range(20):
        reset_service("metadata")
        wait_for_command("client", "list", timeout=30)
        if not IS_CONTROL:
            command = subprocess.Popen(
                [BINARY, "restore", "namespace", backup_path], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
            )
            # The inode count rises while the parts are restored, and falls when the first files are left out.
            peak_count = 0
            while command.poll() is None:
                count = get_inode_count()
                if count < peak_count:
                    command.send_signal(signal.SIGINT)
                    break
                peak_count = count
            first_output = command.communicate()[0]
            log_message(
                f"attempt {attempt}: first command: status={command.returncode} output_bytes={len(first_output)}"
            )
            if command.returncode == 0:
                continue
        report = get_json("restore", "namespace", backup_path)["missing_data"]
        listed_paths = {*report["omitted_paths"], *report["shortened_sizes"], *report["quarantine_paths"]}
        mount_all()
        sizes = {entry.name: entry.stat().st_size for entry in os.scandir(mount)}
        missing_names = [name for name in names if name not in sizes and f"/{name}" not in listed_paths]
        short_names = [name for name in names if sizes.get(name, 1000) < 1000 and f"/{name}" not in listed_paths]
        log_message(f"the completed command lists {len(listed_paths)} of {FILE_COUNT} affected files")
        assert not (missing_names) and not (short_names), (
            f"{len(missing_names)} files are missing and {len(short_names)} are shortened, and no command has listed them"
        )
        return
    raise SetupError("the command ended before the signal in every attempt")


def get_inode_count():
    """Returns the highest value of `epochfs_metadata_inodes` among the members."""
    counts = [0]
    for index in range(5):
        address = re.search(
            r'(?m)^metrics_address = "(.*)"', read_file(f"{CLUSTER_DIRECTORY}/metadata-{index}.toml").decode()
        )[1]
        text = (
            urllib.request.build_opener(urllib.request.ProxyHandler({}))
            .open(f"http://{address}/metrics", timeout=5)
            .read()
            .decode()
        )
        counts += [int(float(value)) for value in re.findall(r"(?m)^\S*_inodes (\S+)$", text)]
    return max(counts)
