#!/usr/bin/env python3
"""Prints one line for each event of `epochfs bench cycle --json` reports, with its checkpoints and their stalls."""

import argparse
import json
import re
from collections import Counter
from itertools import pairwise
from pathlib import Path
from typing import Any

VERDICT_PATTERN = re.compile(r"is (down|partitioned|slow|unstable)")


def format_checkpoints(intervals: list[dict[str, Any]], quiet_seconds: float) -> str:
    """Returns each checkpoint's time as a multiple of `quiet_seconds`, and its longest stall in seconds."""
    measured = [interval for interval in intervals if interval["checkpoint_seconds"] is not None]
    return " ".join(
        f"{interval['checkpoint_seconds'] / quiet_seconds:.2f}x/{interval['longest_stall_seconds']:.2f}"
        for interval in measured
    )


def split_by_event(intervals: list[dict[str, Any]]) -> list[list[dict[str, Any]]]:
    """Returns each event's intervals. At least one quiet interval must precede each event."""
    parts: list[list[dict[str, Any]]] = []
    for previous, interval in pairwise(intervals):
        if interval["is_during_event"]:
            parts.extend([] if previous["is_during_event"] else [[]])
            parts[-1].append(interval)
    return parts


def print_report(path: Path) -> None:
    report = json.loads(path.read_text())
    quiet_seconds = (report["quiet"]["checkpoint_seconds"] or {}).get("p50", 0.0)
    quiet_stall_seconds = (report["quiet"]["longest_stall_seconds"] or {}).get("p50", 0.0)
    read_p99s = [(report[key]["read_latency_seconds"] or {}).get("p99", 0.0) for key in ("quiet", "during_event")]
    verdicts = [verdict for _, cause in report["epochs"] for verdict in VERDICT_PATTERN.findall(cause)]
    print(
        f"{path.stem}: quiet {quiet_seconds:.2f} s, stall {quiet_stall_seconds:.2f} s;",
        f"read p99 {1000 * read_p99s[0]:.1f} and {1000 * read_p99s[1]:.1f} ms;",
        f"verdicts {dict(Counter(verdicts))};",
        f"{report['wrong_bytes']} wrong bytes",
    )
    for event, intervals in zip(report["events"], split_by_event(report["intervals"]), strict=True):
        print(
            f" {event['event']} {event['duration_seconds']:.0f} s,",
            f"{event['moved_bytes'] / 1e6:.0f}/{event['planned_bytes'] / 1e6:.0f} MB:",
            format_checkpoints(intervals, quiet_seconds),
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reports", nargs="+", type=Path, metavar="FILE")
    for path in parser.parse_args().reports:
        print_report(path)


if __name__ == "__main__":
    main()
