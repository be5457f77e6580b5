"""The processes and the records of one host."""

import concurrent.futures
import dataclasses
import hashlib
import json
import os
import re
import shutil
import subprocess
import sys
import tarfile
import time
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Any

from layout import FIRST_MOUNT_METRICS_PORT, Layout

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
PLAIN_TCP_SCRIPT = SCRIPT_DIRECTORY.parent / "measure_plain_tcp.py"
POLL_SECONDS = 0.2
WAIT_TIMEOUT_SECONDS = 240
DISK_TEST_MIB = 128
LOG_LINE_LIMIT = 600


def wait_until(condition: Callable[[], object], description: str) -> None:
    deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {WAIT_TIMEOUT_SECONDS} s for {description}")
        time.sleep(POLL_SECONDS)


@dataclasses.dataclass
class Host:
    name: str
    executable: Path
    cluster_directory: Path
    run_directory: Path
    layout: Layout

    def list_mount_points(self) -> list[Path]:
        count = self.layout.mounts_per_host if self.name in self.layout.client_hosts else 0
        return [self.run_directory / f"mount-{index}" for index in range(count)]

    def write_record(self, **record: object) -> None:
        with open(self.run_directory / "records.jsonl", "a") as file:
            print(json.dumps(record), file=file)

    def run_admin_command(self, *arguments: str) -> Any:
        command = [str(self.executable), "--config", str(self.cluster_directory / "admin.toml"), "--json", *arguments]
        return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout or "{}")

    def list_servers(self, *states: str) -> list[int]:
        servers = self.run_admin_command("status").get("servers", [])
        return sorted(int(row["name"].removeprefix("storage-")) for row in servers if row["state"] in states)

    def start_process(self, log_name: str, *command: object) -> None:
        with open(self.run_directory / f"{log_name}.log", "a") as log:
            subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def measure_hardware(self) -> None:
        """Records the speed of one core, and the rate of direct writes by one writer per server."""
        start_time = time.process_time()
        hashlib.md5(bytes(128 << 20))
        record = {"core_count": os.cpu_count(), "md5_mib_per_second": 128 / (time.process_time() - start_time)}
        if self.name in self.layout.server_hosts:
            directory, source = Path(self.layout.data_directory) / "disk-test", self.run_directory / "random"
            directory.mkdir(parents=True)
            source.write_bytes(os.urandom(DISK_TEST_MIB << 20))
            command = ["dd", f"if={source}", "bs=4M", "oflag=direct", "conv=fsync", "status=none"]
            start_time = time.monotonic()
            writers = [
                subprocess.Popen([*command, f"of={directory / str(index)}"])
                for index in range(self.layout.servers_per_host)
            ]
            if {writer.wait() for writer in writers} != {0}:
                raise OSError(f"cannot write to {directory}")
            record["disk_mib_per_second"] = DISK_TEST_MIB * len(writers) / (time.monotonic() - start_time)
            shutil.rmtree(directory)
            source.unlink()
        self.write_record(action="hardware", **record)

    def start_nodes(self) -> None:
        """Starts this host's nodes, its receivers of plain TCP, and the sampler. It also serves after a power loss."""
        metrics_ports = [FIRST_MOUNT_METRICS_PORT + index for index, _ in enumerate(self.list_mount_points())]
        for name in self.layout.list_node_names(self.name):
            path = self.cluster_directory / f"{name}.toml"
            self.start_process(name, self.executable, "--config", path, "serve", name.partition("-")[0])
            metrics_ports.append(tomllib.loads(path.read_text())["process"]["metrics_address"].rpartition(":")[2])
        for host, port in self.layout.list_server_addresses():
            if host == self.name:
                self.start_process("plain-tcp", sys.executable, PLAIN_TCP_SCRIPT, "server", port)
        sampler_command = sys.executable, SCRIPT_DIRECTORY / "sampler.py", self.run_directory / "samples.jsonl"
        self.start_process("sampler", *sampler_command, *metrics_ports)

    def create_cluster(self, server_count: int) -> None:
        command = [str(self.executable), "cluster", "create", str(self.cluster_directory)]
        wait_until(lambda: subprocess.run(command, check=False).returncode == 0, "the creation of the cluster")
        total_count = len(self.layout.list_server_addresses())
        wait_until(lambda: len(self.list_servers("standby")) == total_count, f"{total_count} standby servers")
        self.add_servers(server_count)

    def add_servers(self, server_count: int) -> None:
        self.run_admin_command("server", "add", "--wait", *(f"storage-{index}" for index in range(server_count)))

    def start_mounts(self, write_buffer: str) -> None:
        def start_mount(index: int, path: Path) -> float:
            path.mkdir(exist_ok=True)
            self.start_process(
                "mounts",
                *(self.executable, "--config", self.cluster_directory / "client.toml", "mount", "--foreground", path),
                *("--metrics-address", f"127.0.0.1:{FIRST_MOUNT_METRICS_PORT + index}", "--read-cache", "128MiB"),
                *("--write-buffer", write_buffer),
            )
            wait_until(path.is_mount, f"a mount on {path}")
            return time.time()

        start_time, paths = time.time(), self.list_mount_points()
        if paths:
            with concurrent.futures.ThreadPoolExecutor(len(paths)) as pool:
                end_times = list(pool.map(start_mount, range(len(paths)), paths))
            self.write_record(action="mount", label="all", start_time=start_time, end_times=end_times)

    def collect_results(self, output_directory: Path) -> None:
        """Writes HOST.tar.xz, with the records, the samples, and the last lines of each log."""
        logs = {path.stem: path.read_text().splitlines() for path in self.run_directory.glob("*.log")}
        lines = [f"{name} {line}" for name, lines in logs.items() for line in lines[-LOG_LINE_LIMIT:]]
        (self.run_directory / "logs.txt").write_text(re.sub(r"(?m)^(.{400}).+", r"\1", "\n".join(lines) + "\n"))
        with tarfile.open(output_directory / f"{self.name}.tar.xz", "w:xz") as archive:
            for name in "records.jsonl", "samples.jsonl", "logs.txt":
                archive.add(self.run_directory / name, name)
