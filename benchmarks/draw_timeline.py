#!/usr/bin/env python3
"""Draws the checkpoint and migration bandwidth across the first change of `epochfs bench cycle --json` reports."""

import argparse
import json
from pathlib import Path
from typing import Any

import matplotlib
from matplotlib.axes import Axes
from matplotlib.figure import Figure

REPLICA_COUNT = 3
# The counters arrive with heartbeats, so a rate needs several samples.
SAMPLE_SPAN = 4
SERIES = (
    ("written_bytes", REPLICA_COUNT, "checkpoint, with its copies", "#0b63ce"),
    ("read_bytes", 1, "verification and analysis reads", "#b0b0b0"),
    ("moved_bytes", 1, "migration", "#e07b00"),
)


def draw_report(axes: Axes, title: str, report: dict[str, Any]) -> None:
    event = report["events"][0]
    origin, interval_seconds = event["start_seconds"], report["settings"]["interval"]["secs"]
    first_second, last_second = -1.1 * interval_seconds, 2 * interval_seconds
    samples = [sample for sample in report["timeline"] if first_second < sample["seconds"] - origin < last_second]
    pairs = list(zip(samples, samples[SAMPLE_SPAN:], strict=False))
    times = [(old["seconds"] + new["seconds"]) / 2 - origin for old, new in pairs]
    for key, factor, label, color in SERIES:
        rates = [factor * (new[key] - old[key]) / (new["seconds"] - old["seconds"]) / 1e6 for old, new in pairs]
        axes.plot(times, rates, color=color, label=label, linewidth=1.2)
    axes.axvspan(0, event["duration_seconds"], color="#e07b00", alpha=0.08, label="change in progress")
    for interval in report["intervals"]:
        start = interval["start_seconds"] - origin
        if first_second < start < last_second - interval_seconds / 4:
            text = f"{interval['checkpoint_seconds']:.2f} s"
            axes.annotate(text, (start, 0.97), xycoords=("data", "axes fraction"), va="top", color="#0b63ce")
    axes.set(xlim=(first_second, last_second), ylabel="MB/s, all servers")
    axes.set_ylim(0, axes.get_ylim()[1] * 1.15)
    axes.set_title(title, loc="left", fontsize=9, fontweight="bold")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("chart", type=Path, help="output file, SVG or PNG")
    parser.add_argument("reports", nargs="+", metavar="TITLE=FILE", help="a report with a membership change")
    arguments = parser.parse_args()
    matplotlib.rcParams.update({"font.size": 9, "svg.fonttype": "none"})
    figure = Figure(figsize=(9, 0.6 + 2 * len(arguments.reports)), layout="constrained")
    for index, argument in enumerate(arguments.reports):
        title, _, path = argument.rpartition("=")
        axes = figure.add_subplot(len(arguments.reports), 1, index + 1)
        draw_report(axes, title, json.loads(Path(path).read_text()))
    axes.set_xlabel("seconds since the servers were added and drained")
    figure.legend(*axes.get_legend_handles_labels(), loc="outside upper center", ncols=4, frameon=False)
    figure.savefig(arguments.chart)


if __name__ == "__main__":
    main()
