#!/usr/bin/env python3
"""Records this machine's counters until it is stopped: sampler.py OUTPUT_FILE METRICS_PORT...

Each line is a JSON array of the time and the counters that have changed since the previous line.
"""

import collections
import json
import os
import re
import sys
import threading
import time
import urllib.request
from pathlib import Path

SAMPLE_SECONDS = 0.25
SCRAPE_SECONDS = 1.0
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
TCP_COUNTERS = ["ActiveOpens", "PassiveOpens", "CurrEstab", "OutSegs", "RetransSegs", "TCPTimeouts", "ListenOverflows"]
IGNORED_METRICS = re.compile(
    r'#|epochfs_metadata_request_duration_seconds_(sum|count)|epochfs_node_info|.*(server|directory)="[^0-9]'
)


def read_machine_counters() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split("\n", 1)[0].split()[1:]
    counters = {f"cpu:{state}": int(count) / TICKS_PER_SECOND for state, count in zip(CPU_STATES, ticks)}
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, *fields = line.split()
        counters |= {f"received:{name}": int(fields[0]), f"sent:{name}": int(fields[8])}
    for _, _, name, *fields in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
        if not name.startswith("loop"):
            counters |= {f"disk_seconds:{name}": int(fields[9]) / 1000, f"disk_written:{name}": int(fields[6]) * 512}
    for path in "/proc/net/snmp", "/proc/net/netstat":
        lines = Path(path).read_text().splitlines()
        for names, values in zip(lines[::2], lines[1::2]):
            pairs = zip(names.split(), values.split())
            counters |= {f"tcp:{name}": int(value) for name, value in pairs if name in TCP_COUNTERS}
    for resource in Path("/proc/pressure").glob("*"):
        counters[f"pressure:{resource.name}"] = int(resource.read_text().split()[4].removeprefix("total=")) / 1e6
    counters["available_memory_mib"] = int(Path("/proc/meminfo").read_text().splitlines()[2].split()[1]) // 1024
    return counters


def classify_process(pid: str) -> str:
    """Returns the role of an epochfs process, `benchmark`, `kernel` or `other`."""
    arguments = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
    if "serve" in arguments:
        return arguments[arguments.index("serve") + 1]
    if "--foreground" in arguments:
        return "mount"
    if "bench" in arguments or any(argument.endswith("measure_plain_tcp.py") for argument in arguments):
        return "benchmark"
    return "sampler" if int(pid) == os.getpid() else "other" if arguments[0] else "kernel"


def read_cpu_seconds(stat_path: str) -> float:
    with open(stat_path, "rb", buffering=0) as file:
        fields = file.read(1024).rpartition(b")")[2].split()
    return (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND


class ProcessTimes:
    """Adds up the CPU time of each class of processes, including those that have ended."""

    def __init__(self) -> None:
        self.processes: dict[str, tuple[str, float]] = {}
        self.totals: dict[str, float] = collections.defaultdict(float)

    def read_counters(self) -> dict[str, float]:
        previous, self.processes = self.processes, {}
        for pid in filter(str.isdigit, os.listdir("/proc")):
            try:
                name, previous_seconds = previous.get(pid) or (classify_process(pid), 0.0)
                seconds = read_cpu_seconds(f"/proc/{pid}/stat")
                self.processes[pid] = name, seconds
                self.totals[f"process:{name}"] += seconds - previous_seconds
                if name in ("map", "metadata"):
                    for thread in os.listdir(f"/proc/{pid}/task"):
                        self.totals[f"thread:{name}:{thread}"] = read_cpu_seconds(f"/proc/{pid}/task/{thread}/stat")
            except (FileNotFoundError, ProcessLookupError, IndexError):
                continue
        return {name: round(seconds, 2) for name, seconds in self.totals.items()}


def scrape_metrics(ports: list[str], totals: dict[str, float]) -> None:
    """Keeps in `totals` the sums of the processes' metrics. A process that does not answer keeps its last values."""
    opener, texts = urllib.request.build_opener(urllib.request.ProxyHandler({})), {}
    while True:
        time.sleep(SCRAPE_SECONDS)
        for port in ports:
            try:
                texts[port] = opener.open(f"http://127.0.0.1:{port}/metrics", timeout=1).read().decode()
            except OSError:
                continue
        sums: dict[str, float] = collections.defaultdict(float)
        for line in "".join(texts.values()).splitlines():
            if not IGNORED_METRICS.match(line):
                name, _, value = line.rpartition(" ")
                sums[name.removeprefix("epochfs_")] += float(value)
        totals.update({name: round(value, 3) for name, value in sums.items()})


def main() -> None:
    metrics: dict[str, float] = {}
    previous: dict[str, float] = {}
    process_times = ProcessTimes()
    threading.Thread(target=scrape_metrics, args=(sys.argv[2:], metrics), daemon=True).start()
    os.nice(-10)
    with open(sys.argv[1], "a", buffering=1) as output:
        while True:
            sample_time, counters = time.time(), read_machine_counters() | process_times.read_counters() | metrics
            changes = {name: value for name, value in counters.items() if previous.get(name, 0) != value}
            print(json.dumps([round(sample_time, 3), changes], separators=(",", ":")), file=output)
            previous = counters
            time.sleep(SAMPLE_SECONDS - time.time() % SAMPLE_SECONDS)


if __name__ == "__main__":
    main()
