#!/usr/bin/env python3
"""Replaces or fails servers during a series of checkpoints, on a new cluster for each run. Every byte is verified.

It needs root, and keeps the cluster in its own namespaces and tmpfs. The last line has the slowest checkpoint of all runs.
"""

import argparse
import json
import os
import shlex
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

SERVERS_PER_ADDED_SERVER = 15
SERVERS_PER_RACK = 10
OUTAGE_SECONDS = 10
COMMAND_TIMEOUT_SECONDS = 900
FULL_FRACTION = 0.9
KEPT_CHECKPOINT_COUNT = 2
EVENTS = {
    "replace": "one server in 15 is replaced",
    "lose-server": "a server is killed, and returns after its repair",
    "kill-rack": f"a rack of {SERVERS_PER_RACK} is killed, and restarted after {OUTAGE_SECONDS} s",
    "freeze-rack": f"a rack of {SERVERS_PER_RACK} is paused for {OUTAGE_SECONDS} s",
    "fill-pool": f"coded data fills {FULL_FRACTION:.0%} of the pool; set --capacity to about 30 checkpoints in all",
}


def run_command(*arguments: object) -> str:
    command = list(map(str, arguments))
    return subprocess.run(
        command, stdout=subprocess.PIPE, text=True, timeout=COMMAND_TIMEOUT_SECONDS, check=True
    ).stdout


def list_rack(rack_index: int) -> list[str]:
    return [f"storage-{rack_index * SERVERS_PER_RACK + index}" for index in range(SERVERS_PER_RACK)]


def list_nodes(executable: Path, directory: Path) -> list[dict[str, Any]]:
    nodes: list[dict[str, Any]] = json.loads(run_command(executable, "local", "list", directory, "--json"))
    return [node for node in nodes if node["pid"] is not None]


def prepare_failure(executable: Path, directory: Path, event: str) -> str:
    """Returns the shell command that causes `event`, and ends when the servers have returned."""
    names = list_rack(1)[: 1 if event == "lose-server" else None]
    pids = " ".join(str(node["pid"]) for node in list_nodes(executable, directory) if node["name"] in names)
    command = shlex.join(map(str, [executable, "--config", directory / "admin.toml"]))
    restart = shlex.join(map(str, [executable, "local", "start", directory, *names]))
    if event == "lose-server":
        run_command(executable, "--config", directory / "admin.toml", "migration", "set", "--repair-delay", "1s")
        return f"kill -{signal.SIGKILL:d} {pids} && sleep 3 && {command} migration wait && {restart}"
    if event == "kill-rack":
        return f"kill -{signal.SIGKILL:d} {pids} && sleep {OUTAGE_SECONDS} && {restart}"
    return f"kill -{signal.SIGSTOP:d} {pids} && sleep {OUTAGE_SECONDS} && kill -{signal.SIGCONT:d} {pids} && sleep 2"


def start_cluster(executable: Path, directory: Path, options: argparse.Namespace) -> list[str]:
    """Returns the arguments of `bench cycle` that select its clients."""
    added_count = max(1, options.servers // SERVERS_PER_ADDED_SERVER) if options.event == "replace" else 0
    bandwidth = options.pool_mb_per_s * 1_000_000 // options.servers
    run_command(
        *[executable, "local", "up", directory, "--servers", options.servers + added_count, "--mounts", 0],
        *["--capacity", options.capacity, "--memory-limit", "256MiB", "--stripe-size", options.stripe_size],
        *["--disk-bandwidth", bandwidth],
    )
    command = [executable, "--config", directory / "admin.toml"]
    if added_names := [f"storage-{options.servers + index}" for index in range(added_count)]:
        run_command(*command, "server", "drain", "--wait", *added_names)
    if options.event.endswith("-rack"):
        for rack_index in range(options.servers // SERVERS_PER_RACK):
            run_command(*command, "server", "set", *list_rack(rack_index), "--rack", f"rack-{rack_index}")
        run_command(*command, "migration", "wait")
    mount_points = [directory / f"checkpoint-mount-{index}" for index in range(options.mounts)]
    for path in mount_points:
        path.mkdir()
        arguments = ["--read-cache", "16MiB", "--write-buffer", options.write_buffer]
        run_command(executable, "--config", directory / "client.toml", "mount", *arguments, path)
    return [f"--mount={path}" for path in mount_points] or [f"--clients={options.clients}"]


def write_older_data(command: list[object], byte_count: int) -> None:
    run_command(*command, "bench", "checkpoint", "--ranks", 16, "--size", byte_count // 16, "--phase", "write")


def get_used_fraction(command: list[object]) -> float:
    time.sleep(1)  # The figure comes from heartbeats.
    capacity = json.loads(run_command(*command, "--json", "status"))["capacity"]
    return float(1 - capacity["available_bytes"] / capacity["total_bytes"])


def fill_pool(command: list[object], checkpoint_bytes: int) -> float:
    """Leaves room for the checkpoints that the cycle keeps. Returns the used fraction with as much data as those."""
    write_older_data(command, checkpoint_bytes)
    fraction = step = get_used_fraction(command)
    while (count := (FULL_FRACTION - fraction) / step - KEPT_CHECKPOINT_COUNT) > 0.05:
        # The pool's size grows with its coded data, so each round measures the step again.
        count = min(count, max(1.0, count * 0.7))
        write_older_data(command, int(count * checkpoint_bytes))
        previous_fraction, fraction = fraction, get_used_fraction(command)
        step = (fraction - previous_fraction) / count
    return fraction + KEPT_CHECKPOINT_COUNT * step


def run_cycle(command: list[object], options: argparse.Namespace, *arguments: object) -> dict[str, Any]:
    report: dict[str, Any] = json.loads(
        run_command(
            *[*command, "--json", "bench", "cycle", "--pattern", "file-per-process", "--size", options.size_mib << 20],
            *["--readers", 10, "--read-rate", "10MB", "--interval", f"{options.interval}s", "--min-interval", "2s"],
            *["--rounds", 1, *arguments],
        )
    )
    return report


def measure_event(executable: Path, directory: Path, options: argparse.Namespace) -> dict[str, Any]:
    arguments: list[object] = [*start_cluster(executable, directory, options)]
    command: list[object] = [executable, "--config", directory / "admin.toml"]
    if options.replicated_fill > 0:
        run_command(*command, "coding", "off")
        time.sleep(1)
        write_older_data(command, options.replicated_fill * options.size_mib << 20)
        run_command(*command, "coding", "on")
    if options.event == "fill-pool":
        arguments += ["--event", "none", "--fill", 0, "--quiet-intervals", KEPT_CHECKPOINT_COUNT + 3]
        empty_report = run_cycle(command, options, *arguments)
        used_fraction = fill_pool(command, options.size_mib << 20)
        return {**run_cycle(command, options, *arguments), "empty": empty_report, "used_fraction": used_fraction}
    arguments += ["--fill", options.fill, "--quiet-intervals", options.quiet_intervals, "--event"]
    if options.event == "replace":
        arguments += ["add-drain"]
    else:
        arguments += ["command", "--event-command", prepare_failure(executable, directory, options.event)]
    return run_cycle(command, options, *arguments)


def describe_full_pool(report: dict[str, Any]) -> tuple[float, str]:
    """Returns the slowest checkpoint in the full pool as a multiple of the median in the empty one, and a summary."""
    empty_seconds = report["empty"]["quiet"]["checkpoint_seconds"]["p50"]
    ratios = [row["checkpoint_seconds"] / empty_seconds for row in report["intervals"][KEPT_CHECKPOINT_COUNT:]]
    return max(ratios), (
        f"empty {empty_seconds:.2f} s; at {report['used_fraction']:.0%} {' '.join(f'{ratio:.2f}x' for ratio in ratios)}; "
        f"{report['wrong_bytes'] + report['empty']['wrong_bytes']} wrong bytes"
    )


def describe_change(report: dict[str, Any], interval_seconds: int) -> tuple[float, str]:
    """Returns the slowest checkpoint of the change as a multiple of the quiet one, and a summary."""
    quiet, event = report["quiet"]["checkpoint_seconds"], report["events"][0]
    intervals = [interval for interval in report["intervals"] if interval["is_during_event"]]
    ratios = [interval["checkpoint_seconds"] / quiet["p50"] for interval in intervals]
    exclusion_count = sum(cause.count(" is slow") + cause.count(" is partitioned") for _, cause in report["epochs"])
    return max(ratios), (
        f"quiet {quiet['p50']:.2f} s (at most {quiet['max']:.2f}); "
        f"in the change {' '.join(f'{ratio:.2f}x' for ratio in ratios)}; "
        f"longest stall {max(interval['longest_stall_seconds'] for interval in intervals):.2f} s; "
        f"change {event['duration_seconds']:.0f} s ({event['duration_seconds'] / interval_seconds:.1f} intervals), "
        f"{event['epoch_count']} epochs, {event['moved_bytes'] / 1e6:.0f} MB moved; "
        f"{exclusion_count} exclusions; {report['wrong_bytes']} wrong bytes"
    )


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("executables", nargs="+", type=Path, metavar="EXECUTABLE", help="measured in turn")
    event_help = "; ".join(f"{name}: {description}" for name, description in EVENTS.items())
    parser.add_argument("--event", choices=EVENTS, default="replace", help=event_help)
    parser.add_argument("--runs", type=int, default=1, help="runs of each executable")
    parser.add_argument("--servers", type=int, default=300, help="servers in service")
    parser.add_argument("--clients", type=int, default=32, help="library clients, which buffer a whole checkpoint")
    parser.add_argument("--mounts", type=int, default=0, help="mounts to use instead of library clients")
    parser.add_argument("--write-buffer", default="8MiB", help="write buffer of each mount")
    parser.add_argument("--size-mib", type=int, default=1200, help="size of one checkpoint")
    parser.add_argument("--stripe-size", default="512KiB", help="stripe size of the files")
    parser.add_argument("--capacity", default="64GiB", help="disk space of each server")
    parser.add_argument("--pool-mb-per-s", type=int, default=480, help="bandwidth of all disks together")
    parser.add_argument("--fill", type=int, default=2, help="checkpoints' worth of older coded data")
    parser.add_argument("--replicated-fill", type=int, default=0, help="the same with three copies")
    parser.add_argument("--interval", type=int, default=20, help="seconds between checkpoints during the change")
    parser.add_argument("--quiet-intervals", type=int, default=3, help="checkpoints before the change")
    parser.add_argument("--report", type=Path, help="file that receives the last run's report as JSON")
    parser.add_argument("--run-directory", type=Path, help=argparse.SUPPRESS)
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    if options.run_directory is not None:
        run_command("ip", "link", "set", "lo", "up")
        run_command("mount", "-t", "tmpfs", "-o", "size=400G,mode=700", "tmpfs", options.run_directory)
        executable = Path(os.environ["MEASURED_EXECUTABLE"])
        print(json.dumps(measure_event(executable, options.run_directory / "cluster", options)))
        return
    slowest_ratio = 0.0
    for executable in options.executables * options.runs:
        os.environ["MEASURED_EXECUTABLE"] = str(executable.resolve())
        with tempfile.TemporaryDirectory() as directory:
            # The kernel ends the cluster's processes and mounts with the namespaces' first process.
            unshare = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
            report = json.loads(run_command(*unshare, sys.executable, *sys.argv, "--run-directory", directory))
        if options.report is not None:
            options.report.write_text(json.dumps(report))
        is_full_pool = options.event == "fill-pool"
        ratio, text = describe_full_pool(report) if is_full_pool else describe_change(report, options.interval)
        print(f"{executable}: {text}", flush=True)
        slowest_ratio = max(slowest_ratio, ratio)
    print(f"slowest checkpoint: {slowest_ratio:.3f}x")


if __name__ == "__main__":
    main()
