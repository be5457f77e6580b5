#!/usr/bin/env python3
"""Measures checkpoints of several shapes through mounts, on a new cluster for each run. Every byte is verified.

It prints the rate, the CPU time of the mounts and of the storage servers, and the share of the bytes that were coded.
"""

import argparse
import json
import re
import shlex
import shutil
import subprocess
import time
import urllib.request
from collections import Counter
from pathlib import Path
from typing import Any

GIB = 1 << 30
COMMAND_TIMEOUT_SECONDS = 300
COUNTER_PATTERN = r"epochfs_(?:client|storage)_(written|coded|put)_(?:bytes_total|duration_seconds_count) (\d+)"


def run_command(*arguments: object) -> str:
    command = list(map(str, arguments))
    result = subprocess.run(command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS, check=False)
    if result.returncode != 0:
        raise SystemExit(f"{shlex.join(command)} failed:\n{result.stdout}{result.stderr}")
    return result.stdout


def read_counters(nodes: list[dict[str, Any]]) -> Counter[str]:
    """Returns the CPU nanoseconds by role, the bytes that the mounts have saved and coded, and the puts."""
    counters: Counter[str] = Counter()
    for node in nodes:
        # This is the clock of clock_getcpuclockid(3).
        counters[node["role"]] += time.clock_gettime_ns((~node["pid"] << 3) | 2)
        if node["role"] in ("mount", "storage"):
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            with opener.open(f"http://{node['metrics_address']}/metrics") as response:
                matches = re.findall(COUNTER_PATTERN, response.read().decode())
            counters.update({name: int(value) for name, value in matches})
    return counters


def measure_executable(executable: Path, options: argparse.Namespace) -> None:
    directory = options.state_directory
    try:
        up_options = ["--servers", options.servers, "--mounts", options.mounts, *shlex.split(options.up_options)]
        bench = [
            executable,
            "bench",
            "checkpoint",
            *run_command(executable, "local", "up", directory, *up_options).split(),
        ]
        nodes = json.loads(run_command(executable, "local", "list", directory, "--json"))
        # The first checkpoint opens the connections, and fills the buffer pools.
        run_command(*bench, "--size", options.warm_up_size)
        for seed, case in enumerate(options.case, 1):
            command, initial_counters = [*bench, "--seed", seed, *shlex.split(case)], read_counters(nodes)
            report = json.loads(run_command(*command, "--phase", "write", "--json"))["write"]
            counters = read_counters(nodes) - initial_counters
            read_report = json.loads(run_command(*command, "--phase", "verify,delete", "--json"))["verify"]
            gib = counters["written"] / GIB
            print(
                f"{executable.name}: {case}: {report['mib_per_second']:.0f} MiB/s, "
                f"{counters['coded'] / counters['written']:.0%} coded, "
                f"{counters['coded'] / max(counters['put'], 1) / 1024:.0f} KiB of data per put, "
                f"CPU s/GiB: mounts {counters['mount'] / 1e9 / gib:.2f}, "
                f"servers {counters['storage'] / 1e9 / gib:.2f}; read {read_report['mib_per_second']:.0f} MiB/s",
                flush=True,
            )
    finally:
        if directory.exists():
            run_command(executable, "local", "down", directory)
            shutil.rmtree(directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("executables", nargs="+", type=Path, metavar="EXECUTABLE", help="several are alternated")
    parser.add_argument("--case", action="append", required=True, help="options of `epochfs bench checkpoint`")
    parser.add_argument("--runs", type=int, default=3, help="runs of each executable")
    parser.add_argument("--servers", type=int, default=12, help="storage servers")
    parser.add_argument("--mounts", type=int, default=4, help="mounts")
    parser.add_argument("--up-options", default="", help="more options of `epochfs local up`, as --up-options='...'")
    parser.add_argument("--warm-up-size", default="32MiB", help="bytes of each of 16 ranks in a first checkpoint")
    parser.add_argument("--state-directory", type=Path, default="/dev/shm/epochfs-shapes", help="it must not exist")
    options = parser.parse_args()
    if options.state_directory.exists():
        parser.error(f"--state-directory {options.state_directory} already exists")
    for executable in options.executables * options.runs:
        measure_executable(executable.resolve(), options)


if __name__ == "__main__":
    main()
