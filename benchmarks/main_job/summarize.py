#!/usr/bin/env python3
"""Prints where the time of each step went: summarize.py DIRECTORY [LABEL...], for the archives of `run.py collect`."""

import bisect
import collections
import dataclasses
import json
import re
import statistics
import sys
import tarfile
from collections.abc import Iterable
from pathlib import Path
from typing import Any

# Metrics are up to a scrape interval old, so their differences cover this much more than the step.
METRICS_MARGIN_SECONDS = 1.7
HOST_GROUPS = {"client": "process:mount", "server": "process:storage", "service": "process:metadata"}
PROCESS_CLASSES = ["mount", "benchmark", "storage", "metadata", "map", "other", "kernel", "sampler"]
EVENT_COUNTERS = re.compile(
    r"tcp:(Retrans|TCPT|Listen|Passive)|client_(stale|resent|replaced|spare|diverted|coding_f|coded_b|written|decoded)"
    r"|storage_(stale|relayed|claim|converted|backfill_moved|rebuilt|tail|client_read|directory_syncs)"
    r"|metadata_(size_q|claim|grantor|invalidation|timed|trunc)"
)


@dataclasses.dataclass
class HostData:
    name: str
    records: list[dict[str, Any]]
    # The times and the values of each counter. Between two samples, a counter grows linearly.
    series: dict[str, tuple[list[float], list[float]]]

    @classmethod
    def load(cls, path: Path) -> "HostData":
        with tarfile.open(path) as archive:
            files = {member.name: file.read() for member in archive if (file := archive.extractfile(member))}
        series: dict[str, tuple[list[float], list[float]]] = {}
        previous_time = 0.0
        for line in files["samples.jsonl"].split(b"\n")[:-1]:
            time, changes = json.loads(line)
            for name, value in changes.items():
                times, values = series.setdefault(name, ([0.0], [0.0]))
                times += previous_time, time
                values += values[-1], value
            previous_time = time
        records = list(map(json.loads, files["records.jsonl"].splitlines()))
        return cls(path.name.removesuffix(".tar.xz"), records, series)

    def get_value(self, name: str, time: float) -> float:
        times, values = self.series.get(name, ([0.0], [0.0]))
        index = bisect.bisect_right(times, time)
        if index == len(times):
            return values[-1]
        fraction = (time - times[index - 1]) / (times[index] - times[index - 1])
        return values[index - 1] + fraction * (values[index] - values[index - 1])

    def get_increase(self, name: str, start: float, end: float) -> float:
        return max(0, self.get_value(name, end) - self.get_value(name, start))

    def get_largest_increase(self, prefix: str, start: float, end: float) -> float:
        return max((self.get_increase(name, start, end) for name in self.series if name.startswith(prefix)), default=0)

    def get_core_share(self, name: str, start: float, end: float) -> float:
        return float(self.get_increase(name, start, end) / self.records[0]["core_count"] / (end - start))

    def get_busy_share(self, start: float, end: float) -> float:
        return 1 - self.get_core_share("cpu:idle", start, end) - self.get_core_share("cpu:iowait", start, end)

    def describe_load(self, start: float, end: float) -> str:
        return (
            f"{self.name} (md5 {self.records[0]['md5_mib_per_second']:.0f} MiB/s, "
            f"cores {self.get_busy_share(start, end):.0%}, stolen {self.get_core_share('cpu:steal', start, end):.0%}, "
            f"disk {self.get_largest_increase('disk_seconds', start, end) / (end - start):.0%}, "
            f"received {self.get_largest_increase('received', start, end) / 2**20:.0f} MiB)"
        )


def get_percentile(values: Iterable[float], percent: float) -> float:
    ordered = sorted(values)
    return ordered[max(0, int(-(-len(ordered) * percent // 100)) - 1)]


def format_percentiles(values: list[float], percents: tuple[int, ...] = (50, 90, 100)) -> str:
    return " / ".join(f"{get_percentile(values, percent):.2f}" for percent in percents)


def format_histogram(counts: dict[float, float]) -> str:
    """`counts` has the cumulative number of requests for each duration in seconds."""
    total = max(counts.values())
    bounds = [min(bound for bound, count in counts.items() if count >= share * total) for share in (0.5, 0.99)]
    return f"{total:.0f} requests, median {bounds[0] * 1e3:.4g} ms, p99 {bounds[1] * 1e3:.4g} ms"


def print_calls(logs: list[dict[str, Any]], start: float) -> None:
    total_seconds = sum(times["total_seconds"] for log in logs for times in log.values())
    for call in dict.fromkeys(call for log in logs for call in log):
        all_times = [log[call] for log in logs if call in log]
        counts: collections.Counter[str] = collections.Counter()
        for times in all_times:
            counts.update(times["counts_by_microseconds"])
        cumulative_counts, count = {}, 0.0
        for microseconds in sorted(counts, key=int):
            cumulative_counts[int(microseconds) / 1e6] = count = count + counts[microseconds]
        end_times = [times["end_unix_seconds"] - start for times in all_times]
        print(
            f"  {call}: mounts done at {format_percentiles(end_times)} s; "
            f"{sum(times['total_seconds'] for times in all_times) / total_seconds:.0%} of the time in calls; "
            + format_histogram(cumulative_counts)
        )


def print_probes(probes: list[tuple[float, float]], change_time: float) -> None:
    for name, is_later in ("before", False), ("during", True):
        durations = [seconds for time, seconds in probes if (time + seconds > change_time) == is_later]
        print(f"  {len(durations)} writes {name} the change: {format_percentiles(durations, (50, 99, 100))} s")


def print_machine_time(group: str, hosts: list[HostData], start: float, end: float, gib: float, last: float) -> None:
    def format_share(name: str) -> str:
        share = statistics.mean(host.get_core_share(name, start, end) for host in hosts)
        return f"{name.partition(':')[2]} {share:.0%}"

    names = [f"process:{name}" for name in PROCESS_CLASSES] + ["cpu:softirq", "cpu:steal", "cpu:iowait", "cpu:idle"]
    shares = [text for text in map(format_share, names) if not text.endswith(" 0%")]
    thread_seconds = max(host.get_largest_increase("thread:", start, end) for host in hosts)
    disk_shares = [host.get_largest_increase("disk_seconds", start, end) / (end - start) for host in hosts]
    print(f"  {group} cores up to 90%: {', '.join(shares)}")
    print(
        f"    busy share of cores {format_percentiles([host.get_busy_share(start, end) for host in hosts])}, "
        f"of the disk {format_percentiles(disk_shares)}; "
        f"busiest thread {thread_seconds / (end - start):.0%}; "
        f"least available memory {min(host.get_value('available_memory_mib', last) for host in hosts):.0f} MiB"
    )
    costs = {name: sum(host.get_increase(f"process:{name}", start, last) for host in hosts) for name in PROCESS_CLASSES}
    costs_text = ", ".join(
        f"{name} {seconds / gib:.2f}" for name, seconds in costs.items() if gib and seconds / gib > 0.01
    )
    print(f"    CPU s per GiB of file data: {costs_text}")


def print_metrics(hosts: list[HostData], start: float, end: float) -> None:
    totals: dict[str, float] = collections.defaultdict(float)
    for host in hosts:
        for name in host.series:
            totals[name] += host.get_increase(name, start, end + METRICS_MARGIN_SECONDS)
    histograms: dict[str, dict[float, float]] = collections.defaultdict(dict)
    for name, count in totals.items():
        if match := re.fullmatch(r'(\w+)_duration_seconds_bucket\{le="(.+?)",?(.*)\}', name):
            histograms[f"{match[1]} {match[3]}"][float(match[2])] = count
    busy_histograms = sorted(histograms.items(), key=lambda item: -max(item[1].values()))[:9]
    for name, counts in busy_histograms:
        if max(counts.values()) >= 100:
            print(f"  {name.strip()} (upper bounds): {format_histogram(counts)}")
    events = (f"{name} {count:.3g}" for name, count in sorted(totals.items()) if EVENT_COUNTERS.match(name) and count)
    link_report_count = max(histograms['metadata_request method="report_links"'].values(), default=0)
    print(f"  counters: reports of failed links {link_report_count:.0f}, {', '.join(events)}")


def print_step(step: tuple[str, str], results: list[tuple[HostData, dict[str, Any]]], hosts: list[HostData]) -> None:
    records = [record for _, record in results]
    start = min(record["start_time"] for record in records if "end_times" in record)
    end_times = [time for record in records for time in record.get("end_times", [])]
    ninety_percent_time, last_time = get_percentile(end_times, 90), max(end_times)
    gib = sum(record.get("bytes", 0) for record in records) / 2**30
    first = next((record for record in records if "status" in record), records[0])
    print(
        f"{':'.join(step)} {first.get('parameters', '')} at {start:.1f}, {first.get('server_count')} servers: "
        f"{len(end_times)} done at {format_percentiles([time - start for time in end_times])} s; "
        f"{gib:.1f} GiB, {gib / (last_time - start):.2f} GiB/s; "
        f"{sum(record.get('wrong_bytes', 0) for record in records)} wrong bytes; "
        f"latest start {max(record.get('start_unix_seconds', start) for record in records) - start:.2f} s"
    )
    for error, count in collections.Counter(record["error"] for record in records if "error" in record).most_common(3):
        print(f"  FAILED on {count} hosts: {error}")
    if status := first.get("status"):
        diagnoses = dict(collections.Counter(diagnosis["kind"] for diagnosis in status["diagnoses"] or []))
        replacement_times = [round(time - start, 2) for time in first.get("replacement_times", [])]
        print(f"  epoch {status['epoch']}, {status['health']} {diagnoses}; replacement at {replacement_times}")
    if probes := [probe for record in records for probe in record.get("probes", [])]:
        print_probes(probes, first["replacement_times"][0])
    if step[0] == "delete":
        return
    print_calls([log for record in records for log in record.get("client_calls", [])], start)
    groups = {group: [host for host in hosts if name in host.series] for group, name in HOST_GROUPS.items()}
    groups["client"] = [host for host, _ in results]
    # Hosts whose servers are on standby receive next to nothing.
    received = {host.name: host.get_largest_increase("received", start, last_time) for host in groups["server"]}
    groups["server"] = [host for host in groups["server"] if received[host.name] >= max(received.values()) / 50]
    for group, members in groups.items():
        print_machine_time(group, members, start, ninety_percent_time, gib, last_time)
    print_metrics(hosts, start, last_time)
    if last_time > ninety_percent_time:
        last_results = sorted(results, key=lambda result: -max(result[1].get("end_times", [0])))[:2]
        for host, record in last_results:
            times = format_percentiles([time - start for time in record.get("end_times", [start])], (0, 50, 100))
            print(f"  last client host: its mounts at {times} s; {host.describe_load(start, last_time)}")
        for host in sorted(groups["server"], key=lambda host: -host.get_busy_share(ninety_percent_time, last_time))[:2]:
            print(f"  busiest server host after 90%: {host.describe_load(ninety_percent_time, last_time)}")
            print(f"    before: {host.describe_load(start, ninety_percent_time)}")


def main() -> None:
    hosts = [HostData.load(path) for path in sorted(Path(sys.argv[1]).rglob("*.tar.xz"))]
    for name in "md5_mib_per_second", "disk_mib_per_second":
        values = [host.records[0][name] for host in hosts if name in host.records[0]]
        print(f"{name} of {len(values)} hosts, min / median / max: {format_percentiles(values, (0, 50, 100))}")
    steps = collections.defaultdict(list)
    for host in hosts:
        for record in host.records[1:]:
            steps[record["action"], record["label"]].append((host, record))
    for step, results in sorted(steps.items(), key=lambda item: item[1][0][1]["start_time"]):
        if step[1] in sys.argv[2:] or len(sys.argv) == 2:
            print_step(step, results, hosts)


if __name__ == "__main__":
    main()
