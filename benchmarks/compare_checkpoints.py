#!/usr/bin/env python3
"""Times a checkpoint and its restart read in both layouts, on new clusters of epochfs and of its peers.

It needs root, and drops the machine's page cache before each read. Every byte is verified. The rates are in MiB/s.
"""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

SYSTEMS_DIRECTORY = Path(__file__).resolve().parent / "systems"
PEERS = ["cephfs", "cephfs-coded", "glusterfs", "glusterfs-coded", "moosefs"]
PATTERNS = ["file-per-process", "slabs"]
SERVER_COUNT, MOUNT_COUNT, RANK_COUNT = 12, 4, 16
COMMAND_TIMEOUT_SECONDS = 600


def run_command(*arguments: object, **variables: str) -> str:
    command = list(map(str, arguments))
    result = subprocess.run(
        command,
        capture_output=True,
        text=True,
        env=os.environ | variables,
        timeout=COMMAND_TIMEOUT_SECONDS,
        check=False,
    )
    if result.returncode != 0:
        raise SystemExit(f"{' '.join(command)} failed:\n{result.stdout[-1000:]}{result.stderr[-1000:]}")
    return result.stdout


def rest_disk(options: argparse.Namespace) -> None:
    os.sync()
    time.sleep(options.rest_seconds)


def measure_disk(options: argparse.Namespace) -> dict[str, float]:
    """Returns the rates of direct I/O from huge pages, for as many bytes as 8+2 fragments take."""
    options.state_directory.mkdir()
    command = [
        *("fio", "--name=data", f"--directory={options.state_directory}", f"--numjobs={RANK_COUNT}"),
        *(f"--size={options.rank_mib * 10 // 8}M", "--direct=1", "--bs=2M", "--iomem_align=2M", "--fallocate=none"),
        *("--group_reporting", "--output-format=json"),
    ]

    def run_fio(direction: str, *arguments: str) -> float:
        output = run_command(*command, f"--rw={direction}", *arguments, GLIBC_TUNABLES="glibc.malloc.hugetlb=1")
        return float(json.loads(output)["jobs"][0][direction]["bw"]) / 1024

    try:
        rest_disk(options)
        return {"write": run_fio("write", "--create_on_open=1", "--end_fsync=1"), "read": run_fio("read")}
    finally:
        shutil.rmtree(options.state_directory)


def measure_mounts(options: argparse.Namespace, mount_points: list[str]) -> dict[str, float]:
    def run_phase(phase: str, pattern: str, seed: int) -> Any:
        arguments = ["--ranks", RANK_COUNT, "--size", f"{options.rank_mib}MiB", "--pattern", pattern, "--seed", seed]
        command = [options.generator, "bench", "checkpoint", *mount_points, *arguments, "--phase", phase, "--json"]
        return json.loads(run_command(*command))[phase]["mib_per_second"]

    # This one opens the connections, and fills the buffer pools.
    run_phase("write", PATTERNS[0], 0)
    rates = {}
    for seed, pattern in enumerate(options.pattern or PATTERNS, 1):
        if pattern == "slabs":
            # Concurrent creates of one file fail on MooseFS.
            Path(mount_points[0], f"checkpoint-{seed}").mkdir()
            Path(mount_points[0], f"checkpoint-{seed}", "slabs-0").touch()
        rest_disk(options)
        rates[f"{pattern} write"] = run_phase("write", pattern, seed)
        os.sync()
        Path("/proc/sys/vm/drop_caches").write_text("3")
        rates[f"{pattern} read"] = run_phase("verify", pattern, seed)
    return rates


def measure_system(options: argparse.Namespace, system: str) -> dict[str, float]:
    if system == "disk":
        return measure_disk(options)
    if system in PEERS:
        script = SYSTEMS_DIRECTORY / system.removesuffix("-coded")
        variables = {"SERVER_GIB": os.environ.get("SERVER_GIB", "3")}
        variables |= {"DATA_FRAGMENT_COUNT": "8"} if system.endswith("-coded") else {}
    else:
        script, variables = SYSTEMS_DIRECTORY / "epochfs", {"EPOCHFS": str(Path(system).resolve())}
    try:
        sizes = ["--servers", SERVER_COUNT, "--mounts", MOUNT_COUNT]
        mount_points = run_command(script, "up", options.state_directory, *sizes, **variables).splitlines()
        return measure_mounts(options, mount_points)
    finally:
        if options.state_directory.exists():
            run_command(script, "down", options.state_directory, **variables)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    system_help = f"an epochfs executable, one of {', '.join(PEERS)}, or `disk` for the limit of direct I/O"
    parser.add_argument("systems", nargs="+", metavar="SYSTEM", help=system_help)
    parser.add_argument("--generator", type=Path, default="target/release/epochfs", help="it runs `epochfs bench`")
    parser.add_argument("--runs", type=int, default=3, help="alternating runs of each system")
    parser.add_argument("--rank-mib", type=int, default=96, help=f"size of each of the {RANK_COUNT} ranks' data")
    parser.add_argument("--pattern", action="append", choices=PATTERNS, help="a layout to measure instead of both")
    parser.add_argument("--rest-seconds", type=float, default=0, help="idle time of the disk before each timed write")
    parser.add_argument("--state-directory", type=Path, default="/dev/shm/epochfs-compare", help="it must not exist")
    options = parser.parse_args()
    if options.state_directory.exists():
        parser.error(f"--state-directory {options.state_directory} already exists")
    for executable in [options.generator, *(system for system in options.systems if system not in [*PEERS, "disk"])]:
        if not Path(executable).is_file():
            parser.error(f"{executable} is neither an executable nor a known system")
    options.generator = options.generator.resolve()
    return options


def main() -> None:
    options = parse_options()
    all_rates: dict[tuple[str, str], list[float]] = defaultdict(list)
    for system in options.systems * options.runs:
        rates = measure_system(options, system)
        print(f"{system}: {', '.join(f'{name} {rate:.0f}' for name, rate in rates.items())}", flush=True)
        for name, rate in rates.items():
            all_rates[system, name].append(rate)
    if options.runs > 1:
        print("minimum / median / maximum")
        for (system, name), values in all_rates.items():
            print(f"{system}: {name}: {min(values):.0f} / {statistics.median(values):.0f} / {max(values):.0f}")


if __name__ == "__main__":
    main()
