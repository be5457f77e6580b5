#!/usr/bin/python3
"""Prints the results of `compare` as Markdown tables, and draws them as a chart."""

import argparse
import json
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from statistics import median

import matplotlib
from matplotlib.axes import Axes
from matplotlib.figure import Figure

STORED_BYTES_PER_BYTE = {"three copies": 3, "8+2 fragments": 1.25}
PEERS = ("cephfs", "cephfs-coded", "moosefs", "glusterfs", "glusterfs-coded")
SYSTEM_COLORS = {
    "epochfs": "#0b63ce",
    "epochfs-encrypted": "#0b63ce",
    "epochfs-unencrypted": "#0b63ce",
    "baseline": "#9cc3f0",
    "baseline-encrypted": "#9cc3f0",
    "baseline-unencrypted": "#9cc3f0",
    "cephfs": "#555555",
    "cephfs-coded": "#555555",
    "moosefs": "#909090",
    "glusterfs": "#c4c4c4",
    "glusterfs-coded": "#c4c4c4",
}

# The values of all runs, by system, workload and metric.
Samples = dict[tuple[str, str, str], list[float]]


@dataclass(frozen=True)
class Row:
    """One figure of the comparison."""

    title: str
    workload: str
    metric: str = "mib_per_s"
    is_charted: bool = False
    is_compared: bool = True

    def get_values(self, samples: Samples, system: str) -> list[float]:
        return samples.get((system, self.workload, self.metric), [])

    def compute_speedup(self, samples: Samples, other_systems: tuple[str, ...]) -> float | None:
        """Returns the factor by which the median of epochfs is better than the best median of `other_systems`."""
        own_values = self.get_values(samples, "epochfs")
        other_medians = [median(values) for system in other_systems if (values := self.get_values(samples, system))]
        if not self.is_compared or not own_values or not other_medians:
            return None
        if self.metric.endswith("_per_s"):
            return median(own_values) / max(other_medians)
        return min(other_medians) / median(own_values)


ROWS = (
    Row("File per process, write (MiB/s)", "checkpoint-write", is_charted=True),
    Row("File per process, write (CPU s/GiB)", "checkpoint-write", "cpu_s_per_gib", is_charted=True),
    Row("The disk alone, directly after that write (MiB/s)", "checkpoint-disk-probe", is_compared=False),
    Row("File per process, Rust library (MiB/s)", "library-write"),
    Row("Shared file, segments (MiB/s)", "segments-write", is_charted=True),
    Row("Shared file, 47,008 B records (MiB/s)", "interleaved-write", is_charted=True),
    Row("Restart read (MiB/s)", "checkpoint-read", is_charted=True),
    Row("Restart read, 47,008 B records (MiB/s)", "interleaved-read"),
    Row("Zipf reads (MiB/s)", "zipf-read", is_charted=True),
    Row("Zipf reads, p99 (ms)", "zipf-read", "p99_ms"),
    Row("Zipf reads during a checkpoint (MiB/s)", "zipf-read-during-checkpoint"),
    Row("Zipf reads during a checkpoint, p99 (ms)", "zipf-read-during-checkpoint", "p99_ms"),
    Row("Checkpoint during Zipf reads (MiB/s)", "checkpoint-during-zipf-read"),
    Row("720 B writes (MiB/s)", "small-720-write"),
    Row("8 KiB writes (MiB/s)", "small-8192-write"),
    Row("Scattered 4 KiB reads (1/s)", "scattered-read", "operations_per_s"),
    Row("Untar (files/s)", "untar", "operations_per_s"),
    Row("Creates (1/s)", "create", "operations_per_s"),
    Row("Creates two directories down (1/s)", "create-nested", "operations_per_s"),
    Row("The same without O_EXCL (1/s)", "create-nested-truncating", "operations_per_s"),
    Row("Checkpoint before a rebalance (s)", "checkpoint-before-rebalance", "seconds"),
    Row("Checkpoint during a rebalance (s)", "checkpoint-during-rebalance", "seconds"),
    Row("Rebalance (s)", "rebalance", "seconds"),
    Row("Longest call after SIGKILL (s)", "checkpoint-with-SIGKILL", "longest_call_s"),
    Row("Longest call after SIGSTOP (s)", "checkpoint-with-SIGSTOP", "longest_call_s"),
)


def load_samples(path: Path) -> dict[str, Samples]:
    """Returns the samples of each kind of storage."""
    samples: dict[str, Samples] = defaultdict(lambda: defaultdict(list))
    for line in path.read_text().splitlines():
        record = json.loads(line)
        storage, system, workload = record.pop("storage"), record.pop("system"), record.pop("workload")
        for metric, value in record.items():
            samples[storage][system, workload, metric].append(value)
    return samples


def format_number(value: float) -> str:
    return f"{value:,.0f}" if value >= 99.5 else f"{value:.{3 if value >= 1 else 2}g}"


def format_range(values: list[float]) -> str:
    if len(values) < 2:
        return "".join(map(format_number, values))
    return f"{format_number(min(values))} / **{format_number(median(values))}** / {format_number(max(values))}"


def print_table(header: list[str], rows: list[list[str]]) -> None:
    for cells in (header, ["---"] * len(header), *rows):
        print(f"| {' | '.join(cells)} |")
    print()


def list_systems(samples: Samples) -> list[str]:
    return [system for system in SYSTEM_COLORS if any(key[0] == system for key in samples)]


def print_comparison(storage: str, samples: Samples) -> None:
    systems = list_systems(samples)
    table = []
    for row in ROWS:
        ranges = [format_range(row.get_values(samples, system)) for system in systems]
        speedups = [row.compute_speedup(samples, others) for others in (PEERS, ("baseline",))]
        if any(ranges):
            table.append([row.title, *ranges, *(f"{speedup:.2f}x" if speedup else "" for speedup in speedups)])
    print_table([f"On {storage}", *systems, "To best peer", "To baseline"], table)


def print_roofline(storage: str, samples: Samples) -> None:
    workloads = [key[1] for key in samples if key[0] == "roofline" and key[2] == "mib_per_s"]
    if not workloads:
        return
    metrics = ("mib_per_s", "cpu_s_per_gib")
    table = [[name, *(format_range(samples["roofline", name, metric]) for metric in metrics)] for name in workloads]
    print_table([f"Roofline on {storage}", "MiB/s", "CPU s/GiB"], table)
    if create_rates := samples.get(("roofline", "fuse-create", "operations_per_s")):
        print(f"Four null FUSE mounts create {format_range(create_rates)} files per second.\n")
    write_rates = [median(samples["roofline", name, "mib_per_s"]) for name in workloads if "storage-write" in name]
    own_values = ROWS[0].get_values(samples, "epochfs")
    if write_rates and own_values:
        for layout, factor in STORED_BYTES_PER_BYTE.items():
            limit = max(write_rates) / factor
            fraction = median(own_values) / limit
            print(f"The write limit for {layout} is {limit:,.0f} MiB/s; epochfs reaches {fraction:.0%}.\n")


def draw_bars(axes: Axes, row: Row, samples: Samples) -> None:
    """Draws each system's median as a bar, and its range as a line."""
    for system in list_systems(samples):
        if values := row.get_values(samples, system):
            center = median(values)
            deviations = [[center - min(values)], [max(values) - center]]
            bars = axes.barh(system, center, xerr=deviations, color=SYSTEM_COLORS[system], error_kw={"linewidth": 0.8})
            axes.bar_label(bars, [format_number(center)], padding=3)
    axes.invert_yaxis()
    axes.margins(x=0.25)
    axes.set_xticks([])
    axes.spines[["top", "right", "bottom"]].set_visible(False)


def draw_chart(samples_by_storage: dict[str, Samples], path: Path) -> None:
    matplotlib.rcParams.update({"font.size": 9, "svg.fonttype": "none"})
    rows = [row for row in ROWS if row.is_charted]
    figure = Figure(figsize=(4.6 * len(samples_by_storage), 1.4 * len(rows)), layout="constrained")
    grid = figure.add_gridspec(len(rows), len(samples_by_storage))
    for column_index, (storage, samples) in enumerate(samples_by_storage.items()):
        for row_index, row in enumerate(rows):
            if not any(row.get_values(samples, system) for system in SYSTEM_COLORS):
                continue
            axes = figure.add_subplot(grid[row_index, column_index])
            axes.set_title(f"{row.title}, {storage}", loc="left", fontsize=9, fontweight="bold")
            draw_bars(axes, row, samples)
    figure.savefig(path)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path, help="results.jsonl of a run")
    parser.add_argument("chart", type=Path, help="output file, SVG or PNG")
    arguments = parser.parse_args()
    samples_by_storage = load_samples(arguments.results)
    if not samples_by_storage:
        parser.error(f"{arguments.results} has no results")
    for storage, samples in samples_by_storage.items():
        print_comparison(storage, samples)
        print_roofline(storage, samples)
    draw_chart(samples_by_storage, arguments.chart)


if __name__ == "__main__":
    main()
