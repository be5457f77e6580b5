"""The steps that all client hosts run together. Barrier files in the file system itself give each its start time."""

import concurrent.futures
import dataclasses
import json
import os
import random
import signal
import subprocess
import sys
import time
import zlib
from typing import Any

from host import PLAIN_TCP_SCRIPT, Host, wait_until

STATUS_FIELDS = "health", "epoch", "migration", "coding", "diagnoses", "groups"
PROBE_BYTES = 4096
PROBE_INTERVAL_SECONDS = 0.05
# Each probe writes to one of this many stripes, which are in different groups.
PROBE_STRIPE_COUNT = 64
PROBE_STRIDE_BYTES = 16 << 20


@dataclasses.dataclass
class StepRunner:
    host: Host
    host_count: int
    replaced_count: int
    preparation_seconds: float
    replacement_delay_seconds: float
    timeout_seconds: float

    def get_host_index(self) -> int:
        return self.host.layout.client_hosts.index(self.host.name)

    def wait_for_all_hosts(self, name: str) -> dict[str, Any]:
        """Returns the step's start time and the active servers, which the first host publishes when all are ready."""
        mount_point = self.host.list_mount_points()[0]
        if not mount_point.is_mount():
            raise OSError(f"{mount_point} is not mounted")
        directory = mount_point / "barriers" / name
        start_path = directory.with_name(f"{name}.start")
        directory.mkdir(parents=True, exist_ok=True)
        (directory / self.host.name).touch()
        if self.get_host_index() == 0:
            wait_until(lambda: len(os.listdir(directory)) == self.host_count, f"{self.host_count} hosts at {name}")
            server_mask = sum(1 << index for index in self.host.list_servers("active"))
            # The target of a link needs no storage server and appears atomically, but has at most 4,095 bytes.
            start_path.symlink_to(f"{time.time() + self.preparation_seconds} {server_mask}")
        wait_until(start_path.is_symlink, str(start_path))
        start_time, mask_text = os.readlink(start_path).split()
        server_mask = int(mask_text)
        servers = [index for index in range(server_mask.bit_length()) if server_mask >> index & 1]
        return {"time": float(start_time), "servers": servers}

    def run_step(self, step: str) -> None:
        action, label, *parameters = step.split(":")
        record: dict[str, Any] = {"action": action, "label": label}
        start = self.wait_for_all_hosts(f"{action}-{label}")
        record |= {
            "parameters": ":".join(parameters),
            "start_time": start["time"],
            "server_count": len(start["servers"]),
        }
        if action == "tcp":
            record |= self.finish_process(self.start_plain_tcp(start, *parameters))
        elif action == "stall":
            with concurrent.futures.ThreadPoolExecutor(1) as pool:
                replacement = pool.submit(self.replace_servers, start) if self.get_host_index() == 0 else None
                record |= self.probe_writes(label, start["time"], float(parameters[0]))
                record |= replacement.result() if replacement else {}
        elif action in ("write", "replace", "verify"):
            parameter_path = self.host.run_directory / f"{label}.parameters"
            if action != "verify":
                parameter_path.write_text(":".join(parameters))
            record["parameters"] = parameter_path.read_text()
            process = self.start_benchmark(action == "verify", label, record["parameters"], start["time"])
            if action == "replace" and self.get_host_index() == 0:
                record |= self.replace_servers(start)
            record |= self.finish_process(process)
        elif self.get_host_index() == 0:
            record["start_time"] = time.time()
            self.run_operator_step(action, label)
            record["end_times"] = [time.time()]
        if self.get_host_index() == 0:
            status = self.host.run_admin_command("status")
            record["status"] = {name: status.get(name) for name in STATUS_FIELDS}
            seconds = max(record.get("end_times", [time.time()])) - record["start_time"]
            print(f"{step}: {seconds:.1f} s here; epoch {status.get('epoch')}, {status.get('health')}", flush=True)
        if "error" in record:
            record.setdefault("end_times", [time.time()])
            print(f"{step}: {record['error']}", file=sys.stderr, flush=True)
        self.host.write_record(**record)

    def run_operator_step(self, action: str, label: str) -> None:
        if action == "delete":
            path = self.host.list_mount_points()[0] / f"checkpoint-{zlib.crc32(label.encode())}"
            subprocess.run([self.host.executable, "remove-tree", path], check=False, stdout=subprocess.DEVNULL)
        elif action == "migrate":
            self.host.run_admin_command("migration", "wait", "--timeout", f"{self.timeout_seconds:.0f}s")
        else:
            raise ValueError(f"action is {action}; expected write, replace, verify, delete, migrate, stall or tcp")

    def start_benchmark(self, is_verification: bool, label: str, parameters: str, start_time: float) -> Any:
        """A verification reads the ranks of the host that is halfway around."""
        pattern, ranks_per_mount, mount_mib, *record_size = parameters.split(":")
        mount_points = self.host.list_mount_points()
        rank_count = len(mount_points) * int(ranks_per_mount)
        first_rank = (self.get_host_index() + is_verification * self.host_count // 2) % self.host_count * rank_count
        return start_process(
            *(self.host.executable, "--json", "bench", "checkpoint", *mount_points, "--placement", "consecutive"),
            *("--phase", "verify" if is_verification else "write", "--seed", zlib.crc32(label.encode())),
            *("--pattern", pattern, "--size", int(float(mount_mib) * 2**20) // int(ranks_per_mount)),
            *("--ranks", rank_count * self.host_count, "--only-ranks", f"{first_rank}-{first_rank + rank_count - 1}"),
            *("--start-at", f"{start_time:.3f}", *(f"--record-size={size}" for size in record_size)),
        )

    def start_plain_tcp(self, start: dict[str, Any], mount_mib: str, stream_count: str) -> Any:
        addresses = self.host.layout.list_server_addresses()
        mount_count = self.host.layout.mounts_per_host
        return start_process(
            *(sys.executable, PLAIN_TCP_SCRIPT, "client", mount_mib, "--start-at", start["time"]),
            *("--streams", stream_count),
            *("--clients", mount_count, "--first-client", self.get_host_index() * mount_count, "--addresses"),
            *("{}:{}".format(*addresses[index]) for index in start["servers"]),
        )

    def probe_writes(self, label: str, start_time: float, seconds: float) -> dict[str, Any]:
        """Returns the start and the duration of small writes with `fdatasync` through this host's first mount."""
        probes = []
        with open(self.host.list_mount_points()[0] / f"stall-{label}-{self.host.name}", "wb", buffering=0) as file:
            file.truncate(PROBE_STRIPE_COUNT * PROBE_STRIDE_BYTES)
            time.sleep(max(0, start_time - time.time()))
            while (probe_time := time.time()) < start_time + seconds:
                offset = random.randrange(PROBE_STRIPE_COUNT) * PROBE_STRIDE_BYTES
                os.pwrite(file.fileno(), os.urandom(PROBE_BYTES), offset)
                os.fdatasync(file.fileno())
                probes.append((probe_time, time.time() - probe_time))
                time.sleep(PROBE_INTERVAL_SECONDS)
        return {"probes": probes, "end_times": [time.time()]}

    def replace_servers(self, start: dict[str, Any]) -> dict[str, Any]:
        """Adds servers that are not in service, and drains the active ones that follow them."""
        added = self.host.list_servers("standby", "drained")[: self.replaced_count]
        drained = sorted(start["servers"], key=lambda index: index < max(added, default=0))[: len(added)]
        time.sleep(max(0, start["time"] + self.replacement_delay_seconds - time.time()))
        request_time = time.time()
        added_names, drained_names = ([f"storage-{index}" for index in indexes] for indexes in (added, drained))
        self.host.run_admin_command("server", "add", *added_names, "--drain", *drained_names)
        return {"added": added, "drained": drained, "replacement_times": [request_time, time.time()]}

    def finish_process(self, process: Any) -> dict[str, Any]:
        try:
            output, errors = process.communicate(timeout=self.preparation_seconds + self.timeout_seconds)
        except subprocess.TimeoutExpired:
            os.killpg(process.pid, signal.SIGKILL)
            return {"error": f"no result after {self.timeout_seconds} s", "end_times": [time.time()]}
        record: dict[str, Any] = json.loads(output or "{}")
        if report := record.get("write") or record.get("verify"):
            calls = report["client_calls"]
            record = {name: report[name] for name in ("bytes", "wrong_bytes", "client_calls", "start_unix_seconds")}
            record["end_times"] = [max(times["end_unix_seconds"] for times in log.values()) for log in calls]
        return record | ({"error": errors[-500:]} if process.returncode else {})


def start_process(*command: object) -> subprocess.Popen[str]:
    return subprocess.Popen(
        list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, process_group=0
    )
