#!/usr/bin/env python3
"""Replaces one server in 15 during a series of checkpoints, on a new cluster for each run. Every byte is verified.

It needs root, and keeps the cluster in its own namespaces and tmpfs. The last line has the slowest checkpoint of all runs.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

SERVERS_PER_ADDED_SERVER = 15
COMMAND_TIMEOUT_SECONDS = 900


def run_command(*arguments: object) -> str:
    command = list(map(str, arguments))
    return subprocess.run(
        command, stdout=subprocess.PIPE, text=True, timeout=COMMAND_TIMEOUT_SECONDS, check=True
    ).stdout


def start_cluster(executable: Path, directory: Path, options: argparse.Namespace) -> list[str]:
    """Returns the arguments of `bench cycle` that select its clients."""
    added_count = max(1, options.servers // SERVERS_PER_ADDED_SERVER)
    bandwidth = options.pool_mb_per_s * 1_000_000 // options.servers
    run_command(
        *[executable, "local", "up", directory, "--servers", options.servers + added_count, "--mounts", 0],
        *["--capacity", "64GiB", "--memory-limit", "256MiB", "--stripe-size", options.stripe_size],
        *["--disk-bandwidth", bandwidth],
    )
    added_names = [f"storage-{options.servers + index}" for index in range(added_count)]
    run_command(executable, "--config", directory / "admin.toml", "server", "drain", "--wait", *added_names)
    mount_points = [directory / f"checkpoint-mount-{index}" for index in range(options.mounts)]
    for path in mount_points:
        path.mkdir()
        arguments = ["--read-cache", "16MiB", "--write-buffer", options.write_buffer]
        run_command(executable, "--config", directory / "client.toml", "mount", *arguments, path)
    return [f"--mount={path}" for path in mount_points] or [f"--clients={options.clients}"]


def run_cycle(executable: Path, directory: Path, options: argparse.Namespace) -> dict[str, Any]:
    client_arguments = start_cluster(executable, directory, options)
    command = [executable, "--config", directory / "admin.toml"]
    if options.replicated_fill > 0:
        run_command(*command, "coding", "off")
        time.sleep(1)
        rank_bytes = (options.replicated_fill * options.size_mib << 20) // 100
        run_command(*command, "bench", "checkpoint", "--ranks", 100, "--size", rank_bytes, "--phase", "write")
        run_command(*command, "coding", "on")
    report: dict[str, Any] = json.loads(
        run_command(
            *[*command, "--json", "bench", "cycle", "--pattern", "file-per-process", *client_arguments],
            *["--size", options.size_mib << 20, "--fill", options.fill, "--readers", 10, "--read-rate", "10MB"],
            *["--interval", f"{options.interval}s", "--min-interval", "2s", "--rounds", 1],
            *["--quiet-intervals", options.quiet_intervals, "--event", "add-drain"],
        )
    )
    return report


def describe_report(report: dict[str, Any], interval_seconds: int) -> tuple[float, str]:
    """Returns the slowest checkpoint of the change as a multiple of the quiet one, and a summary."""
    quiet_seconds, event = report["quiet"]["checkpoint_seconds"]["p50"], report["events"][0]
    intervals = [interval for interval in report["intervals"] if interval["is_during_event"]]
    ratios = [interval["checkpoint_seconds"] / quiet_seconds for interval in intervals]
    return max(ratios), (
        f"quiet {quiet_seconds:.2f} s; in the change {' '.join(f'{ratio:.2f}x' for ratio in ratios)}; "
        f"longest stall {max(interval['longest_stall_seconds'] for interval in intervals):.2f} s; "
        f"change {event['duration_seconds']:.0f} s ({event['duration_seconds'] / interval_seconds:.1f} intervals), "
        f"{event['epoch_count']} epochs, {event['moved_bytes'] / 1e6:.0f} MB moved; {report['wrong_bytes']} wrong bytes"
    )


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("executables", nargs="+", type=Path, metavar="EXECUTABLE", help="measured in turn")
    parser.add_argument("--runs", type=int, default=1, help="runs of each executable")
    parser.add_argument("--servers", type=int, default=300, help="servers in service")
    parser.add_argument("--clients", type=int, default=32, help="library clients, which buffer a whole checkpoint")
    parser.add_argument("--mounts", type=int, default=0, help="mounts to use instead of library clients")
    parser.add_argument("--write-buffer", default="8MiB", help="write buffer of each mount")
    parser.add_argument("--size-mib", type=int, default=1200, help="size of one checkpoint")
    parser.add_argument("--stripe-size", default="512KiB", help="stripe size of the files")
    parser.add_argument("--pool-mb-per-s", type=int, default=480, help="bandwidth of all disks together")
    parser.add_argument("--fill", type=int, default=2, help="checkpoints' worth of older coded data")
    parser.add_argument("--replicated-fill", type=int, default=0, help="the same with three copies")
    parser.add_argument("--interval", type=int, default=20, help="seconds between checkpoints during the change")
    parser.add_argument("--quiet-intervals", type=int, default=3, help="checkpoints before the change")
    parser.add_argument("--run-directory", type=Path, help=argparse.SUPPRESS)
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    if options.run_directory is not None:
        run_command("ip", "link", "set", "lo", "up")
        run_command("mount", "-t", "tmpfs", "-o", "size=400G,mode=700", "tmpfs", options.run_directory)
        executable = Path(os.environ["MEASURED_EXECUTABLE"])
        print(json.dumps(run_cycle(executable, options.run_directory / "cluster", options)))
        return
    slowest_ratio = 0.0
    for executable in options.executables * options.runs:
        os.environ["MEASURED_EXECUTABLE"] = str(executable.resolve())
        with tempfile.TemporaryDirectory() as directory:
            # The kernel ends the cluster's processes and mounts with the namespaces' first process.
            unshare = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
            report = json.loads(run_command(*unshare, sys.executable, *sys.argv, "--run-directory", directory))
        ratio, text = describe_report(report, options.interval)
        print(f"{executable}: {text}", flush=True)
        slowest_ratio = max(slowest_ratio, ratio)
    print(f"slowest checkpoint: {slowest_ratio:.3f}x")


if __name__ == "__main__":
    main()
