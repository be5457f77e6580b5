#!/usr/bin/env python3
"""Creates the files of a cluster for the main job, and `layout.json`, which assigns the processes to the hosts."""

import argparse
import dataclasses
import json
import re
import subprocess
from pathlib import Path

FIRST_PLAIN_TCP_PORT = 7500
FIRST_MOUNT_METRICS_PORT = 9000


@dataclasses.dataclass
class Layout:
    service_hosts: list[str]
    server_hosts: list[str]
    client_hosts: list[str]
    servers_per_host: int
    mounts_per_host: int
    data_directory: str

    @classmethod
    def load(cls, cluster_directory: Path) -> "Layout":
        return cls(**json.loads((cluster_directory / "layout.json").read_text()))

    def list_server_addresses(self) -> list[tuple[str, int]]:
        """Returns the host and the plain TCP port of each server, in the order of the servers' names."""
        return [
            (host, FIRST_PLAIN_TCP_PORT + index) for host in self.server_hosts for index in range(self.servers_per_host)
        ]

    def list_node_names(self, host: str) -> list[str]:
        service_indexes = [index for index, name in enumerate(self.service_hosts) if name == host]
        server_indexes = [index for index, (name, _) in enumerate(self.list_server_addresses()) if name == host]
        return [f"{role}-{index}" for role in ("map", "metadata") for index in service_indexes] + [
            f"storage-{index}" for index in server_indexes
        ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable")
    parser.add_argument("cluster_directory", type=Path)
    for name in "--service-hosts", "--server-hosts", "--client-hosts":
        parser.add_argument(name, nargs="+", required=True)
    parser.add_argument("--servers-per-host", type=int, default=1)
    parser.add_argument("--mounts-per-host", type=int, default=1)
    parser.add_argument("--data-directory", required=True)
    parser.add_argument("--capacity", required=True, help="disk space of each server")
    parser.add_argument("--worker-threads", type=int, default=2, help="of each server and mount")
    parser.add_argument("--domain-per-server", action="store_true", help="by default, each host is a failure domain")
    arguments = parser.parse_args()
    layout = Layout(**{field.name: getattr(arguments, field.name) for field in dataclasses.fields(Layout)})
    directory: Path = arguments.cluster_directory
    subprocess.run(
        [arguments.executable, "init", directory, "--map", ",".join(layout.service_hosts)]
        + ["--storage", ",".join(host for host, _ in layout.list_server_addresses())]
        + ["--data-directory", layout.data_directory, "--capacity", arguments.capacity],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    for path in [directory / "client.toml", *directory.glob("storage-*.toml")]:
        text = re.sub("(?m)^# worker_threads.*", f"worker_threads = {arguments.worker_threads}", path.read_text())
        path.write_text(re.sub("(?m)^failure_domain.*", "", text) if arguments.domain_per_server else text)
    (directory / "layout.json").write_text(json.dumps(dataclasses.asdict(layout)))


if __name__ == "__main__":
    main()
