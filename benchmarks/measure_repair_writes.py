#!/usr/bin/env python3
"""Counts the file data that an idle cluster writes to repair a lost disk, and then a lost server. Every byte is verified.

The data is one checkpoint. The counts do not include the servers' indexes, and do not depend on the machine's load.
"""

import argparse
import json
import os
import re
import shutil
import signal
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

from measure_replacement import list_nodes, run_command

FAILED_SERVER = "storage-1"
DISK_COUNT = 10
RANK_COUNT = 16
REPAIR_TIMEOUT_SECONDS = 300


def sum_written_bytes(directory: Path, names: list[str]) -> float:
    opener, total = urllib.request.build_opener(urllib.request.ProxyHandler({})), 0.0
    for name in names:
        (address,) = re.findall(r'metrics_address = "([^"]+)"', (directory / f"{name}.toml").read_text())
        text = opener.open(f"http://{address}/metrics", timeout=60).read().decode()
        total += sum(map(float, re.findall(r"^\w+directory_written_bytes_total\S* (\S+)", text, re.MULTILINE)))
    return total


def wait_until(is_done: Callable[[], bool]) -> None:
    deadline = time.monotonic() + REPAIR_TIMEOUT_SECONDS
    while not is_done():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the repair has not finished within {REPAIR_TIMEOUT_SECONDS} s")
        time.sleep(0.5)


def measure_repairs(executable: Path, directory: Path, options: argparse.Namespace) -> None:
    def run_json(*arguments: object) -> Any:
        return json.loads(run_command(executable, "--config", directory / "admin.toml", "--json", *arguments))

    def kill_server() -> None:
        (pid,) = (node["pid"] for node in list_nodes(executable, directory) if node["name"] == FAILED_SERVER)
        os.kill(pid, signal.SIGKILL)
        wait_until(lambda: any(not row["is_up"] for row in run_json("status")["servers"]))

    def report_repair(subject: str, lost_bytes: int, initial_bytes: float, names: list[str]) -> None:
        run_json("migration", "wait")
        time.sleep(2)  # The metrics follow the heartbeats.
        written_bytes = sum_written_bytes(directory, names) - initial_bytes
        print(
            f"{subject}: {written_bytes / 1e6:.1f} MB for {lost_bytes / 1e6:.1f} MB, {written_bytes / lost_bytes:.2f}x"
        )

    names = [node["name"] for node in list_nodes(executable, directory) if node["role"] == "storage"]
    other_names = [name for name in names if name != FAILED_SERVER]
    run_json("coding", options.coding)
    time.sleep(1)
    checkpoint = ["bench", "checkpoint", "--seed", 1, "--ranks", RANK_COUNT]
    checkpoint += ["--size", (options.size_mib << 20) // RANK_COUNT]
    run_json(*checkpoint, "--phase", "write")
    time.sleep(2)

    # The restart resets the failed server's counters.
    disk = max(run_json("disk", "list", FAILED_SERVER), key=lambda disk: disk["stored_bytes"])
    initial_bytes = sum_written_bytes(directory, other_names)
    kill_server()
    shutil.rmtree(disk["directory"])
    run_command(executable, "local", "start", directory, FAILED_SERVER)

    def is_disk_repaired() -> bool:
        rows = run_json("disk", "list", FAILED_SERVER)
        return any(row["state"] == "failed" and row["stored_bytes"] == 0 for row in rows)

    wait_until(is_disk_repaired)
    report_repair("disk", disk["stored_bytes"], initial_bytes, names)

    lost_bytes = sum(row["stored_bytes"] for row in run_json("disk", "list", FAILED_SERVER))
    initial_bytes = sum_written_bytes(directory, other_names)
    kill_server()
    run_json("server", "remove", "--lost", FAILED_SERVER)
    report_repair("server", lost_bytes, initial_bytes, other_names)
    run_json(*checkpoint, "--phase", "verify")
    run_json("verify")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("directory", type=Path, help="new directory for the cluster, which is removed afterwards")
    parser.add_argument("executable", type=Path)
    parser.add_argument("--servers", type=int, default=24, help=f"servers, each with {DISK_COUNT} disks")
    parser.add_argument("--size-mib", type=int, default=1024, help="size of the checkpoint")
    parser.add_argument("--coding", choices=["on", "off"], default="on", help="off stores three copies")
    options = parser.parse_args()
    options.directory.mkdir()
    try:
        run_command(
            *[options.executable, "local", "up", options.directory, "--servers", options.servers, "--mounts", 0],
            *["--directories", DISK_COUNT, "--capacity", "16GiB", "--stripe-size", "4MiB", "--groups", 1024],
        )
        measure_repairs(options.executable, options.directory, options)
    finally:
        run_command(options.executable, "local", "down", options.directory)
        shutil.rmtree(options.directory)


if __name__ == "__main__":
    main()
