#!/usr/bin/env python3
"""Runs the phases of `epochfs bench metadata` on a new cluster for each executable in turn, and prints what each costs.

CPU times are in microseconds per file, or per rank for the phases `open` and `share`. With --mounts, it needs root.
"""

import argparse
import json
import re
import shutil
import subprocess
import time
import urllib.request
from collections import Counter
from pathlib import Path
from typing import Any

# The servers apply deletions, and the mounts send their releases, after the last call has returned.
SETTLE_SECONDS = 1.5
BENCHMARK_FLAGS = ["fsync", "look-up", "sparse", "directory-per-rank"]
LOG_METRICS = {"log_entries": "count", "changes": "sum"}


def run_command(*command: object) -> str:
    return subprocess.run(list(map(str, command)), check=True, stdout=subprocess.PIPE, text=True).stdout


def read_thread_seconds(nodes: list[dict[str, Any]]) -> Counter[tuple[str, str, str]]:
    """Returns the CPU time of each thread, by its node, its name and its ID."""
    seconds: Any = Counter()
    for node in nodes:
        for path in Path(f"/proc/{node['pid']}/task").iterdir():
            try:
                key = (node["name"], (path / "comm").read_text().strip(), path.name)
                seconds[key] = int((path / "schedstat").read_text().split()[0]) / 1e9
            except OSError:
                continue
    return Counter(seconds)


def read_metrics(directory: Path, node_name: str) -> dict[str, float]:
    match = re.search(r'^metrics_address = "(.*)"', (directory / f"{node_name}.toml").read_text(), re.MULTILINE)
    if not match:
        raise RuntimeError(f"{node_name}.toml has no metrics_address")
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{match[1]}/metrics") as response:
        rows = (line.rsplit(" ", 1) for line in response.read().decode().splitlines() if not line.startswith("#"))
        return {key: float(value) for key, value in rows}


def count_requests(metrics: dict[str, float]) -> Counter[str]:
    """Returns the number of requests of each method, of log entries, and of their changes."""
    counts = Counter({name: int(metrics[f"epochfs_metadata_batch_changes_{key}"]) for name, key in LOG_METRICS.items()})
    for key, value in metrics.items():
        if match := re.fullmatch(r'epochfs_metadata_request_duration_seconds_count\{method="(\w+)"\}', key):
            counts[match[1]] = int(value)
    return counts


def measure_phase(executable: str, arguments: argparse.Namespace, phase: str) -> dict[str, object]:
    directory = arguments.state_directory
    nodes = json.loads(run_command(executable, "local", "list", directory, "--json"))
    member_names = [node["name"] for node in nodes if node["role"] == "metadata"]
    leader_name = next(name for name in member_names if read_metrics(directory, name)["epochfs_raft_is_leader"])
    targets = [directory / f"mount-{index}" for index in range(arguments.mounts)] or ["--clients", arguments.clients]
    options = ["--seed", 1, "--files", arguments.files, "--size", arguments.size, "--ranks", arguments.ranks]
    options += [f"--{flag}" for flag in BENCHMARK_FLAGS if getattr(arguments, flag.replace("-", "_"))]
    command = [arguments.generator or executable, "--config", directory / "admin.toml", "bench", "metadata", "--json"]
    initial_seconds, initial_counts = read_thread_seconds(nodes), count_requests(read_metrics(directory, leader_name))
    report = json.loads(run_command(*command, *targets, *options, "--phase", phase))["phases"][0]
    time.sleep(SETTLE_SECONDS)
    seconds = read_thread_seconds(nodes) - initial_seconds
    request_counts = count_requests(read_metrics(directory, leader_name)) - initial_counts
    operation_count = report["operation_count"]

    def sum_microseconds(node_prefix: str) -> float:
        total_seconds = sum(value for (name, *_), value in seconds.items() if name.startswith(node_prefix))
        return round(float(total_seconds / operation_count * 1e6), 1)

    leader_threads = [(key[1], value) for key, value in seconds.most_common() if key[0] == leader_name]
    return {
        "phase": phase,
        "seconds": round(report["wall_seconds"], 2),
        "per_second": round(report["operations_per_second"]),
        **{key: round(report[key], 2) for key in ["open_seconds", "close_seconds"] if report.get(key)},
        "leader": sum_microseconds(leader_name),
        "leader_threads": [f"{name} {value / operation_count * 1e6:.1f}" for name, value in leader_threads[:5]],
        "members": sum_microseconds("metadata"),
        "servers": sum_microseconds("storage"),
        "mounts": sum_microseconds("mount"),
        "requests": {name: round(count / operation_count, 2) for name, count in request_counts.most_common(5)},
    }


def start_cluster(executable: str, arguments: argparse.Namespace) -> None:
    directory = arguments.state_directory
    options = ["--servers", arguments.servers, "--mounts", arguments.mounts, "--memory-limit", "256MiB"]
    run_command(executable, "local", "up", directory, *options)
    if not arguments.busy_poll:
        run_command(executable, "local", "down", directory)
        for path in directory.glob("*.toml"):
            path.write_text(re.sub(r"^(# )?busy_poll = .*", "busy_poll = false", path.read_text(), flags=re.MULTILINE))
        run_command(executable, "local", "up", directory, *options)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("state_directory", type=Path, help="a new directory for the cluster")
    parser.add_argument("executables", nargs="+")
    parser.add_argument("--generator", help="the executable that runs the benchmark; by default, the cluster's")
    parser.add_argument("--servers", type=int, default=12)
    parser.add_argument("--mounts", type=int, default=0, help="0 uses library clients")
    parser.add_argument("--clients", type=int, default=48)
    parser.add_argument("--ranks", type=int, default=6144)
    parser.add_argument("--files", type=int, default=768_000)
    parser.add_argument("--size", default="512B")
    for flag in BENCHMARK_FLAGS:
        parser.add_argument(f"--{flag}", action="store_true", help="see `epochfs bench metadata --help`")
    parser.add_argument("--phases", default="create,stat,delete")
    parser.add_argument("--busy-poll", action="store_true", help="keep the polling, whose idle time counts as CPU time")
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    if arguments.state_directory.exists():
        parser.error(f"state_directory {arguments.state_directory} exists")
    for executable in arguments.executables * arguments.runs:
        try:
            start_cluster(executable, arguments)
            for phase in arguments.phases.split(","):
                print(json.dumps({"executable": executable, **measure_phase(executable, arguments, phase)}), flush=True)
        finally:
            run_command(executable, "local", "down", arguments.state_directory)
            shutil.rmtree(arguments.state_directory)


if __name__ == "__main__":
    main()
