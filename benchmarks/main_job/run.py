#!/usr/bin/env python3
"""Runs this host's part of the main job. Run each command on all hosts at once; benchmarks/README.md has the order.

Steps:
  write:LABEL:PATTERN:RANKS_PER_MOUNT:MIB_PER_MOUNT[:RECORD_SIZE]    a checkpoint
  replace:LABEL:...                the same, while servers are added and drained
  verify:LABEL, delete:LABEL       reads it through other hosts; removes it
  migrate:LABEL                    waits for the end of the migration
  stall:LABEL:SECONDS              times small synced writes of one mount per host, while servers are replaced
  tcp:LABEL:MIB_PER_MOUNT:STREAMS  sends its fragments over plain TCP, on that many connections per mount at once
"""

import argparse
import resource
from pathlib import Path

from host import Host
from layout import Layout
from steps import StepRunner


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("executable", type=Path)
    parser.add_argument("cluster_directory", type=Path, help="the output of layout.py")
    parser.add_argument("run_directory", type=Path, help="for mount points, logs and records")
    parser.add_argument("host", help="this host's name in the layout")
    commands = parser.add_subparsers(dest="command", required=True)
    start = commands.add_parser("start", help="measures the hardware, starts the nodes and creates the cluster")
    start.add_argument("server_count", type=int, help="the other servers stay on standby")
    commands.add_parser("restart", help="starts the nodes again after a power loss")
    commands.add_parser("grow", help="puts more servers into service").add_argument("server_count", type=int)
    commands.add_parser("mount").add_argument("--write-buffer", default="256MiB")
    steps = commands.add_parser("steps")
    steps.add_argument("steps", nargs="+")
    steps.add_argument("--hosts", type=int, help="only this many client hosts take part")
    steps.add_argument("--replaced", type=int, default=20, help="servers that a replacement adds, and drains")
    steps.add_argument("--preparation", type=float, default=2.5, help="seconds from a barrier to the step's start")
    steps.add_argument("--replacement-delay", type=float, default=2, help="seconds from the start to the replacement")
    steps.add_argument("--timeout", type=float, default=120, help="seconds for each step")
    commands.add_parser("collect").add_argument("output_directory", type=Path)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    layout = Layout.load(arguments.cluster_directory)
    paths = (path.resolve() for path in (arguments.executable, arguments.cluster_directory, arguments.run_directory))
    executable, cluster_directory, run_directory = paths
    host = Host(arguments.host, executable, cluster_directory, run_directory, layout)
    is_operator = host.name == layout.service_hosts[0]
    run_directory.mkdir(parents=True, exist_ok=True)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    match arguments.command:
        case "start":
            host.measure_hardware()
            host.start_nodes()
            if is_operator:
                host.create_cluster(arguments.server_count)
        case "restart":
            host.start_nodes()
        case "grow" if is_operator:
            host.add_servers(arguments.server_count)
        case "mount":
            host.start_mounts(arguments.write_buffer)
        case "steps" if host.name in (hosts := layout.client_hosts[: arguments.hosts]):
            times = arguments.preparation, arguments.replacement_delay, arguments.timeout
            runner = StepRunner(host, len(hosts), arguments.replaced, *times)
            for step in arguments.steps:
                runner.run_step(step)
        case "collect":
            host.collect_results(arguments.output_directory)


if __name__ == "__main__":
    main()
