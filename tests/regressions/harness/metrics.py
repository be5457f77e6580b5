"""The nodes' Prometheus metrics."""

import re
import urllib.request

from harness.environment import CLUSTER_DIRECTORY


def sum_node_metric(name, prefix):
    """Sums the samples of the node `name` that start with `prefix`."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    address = re.search(r'metrics_address = "([^"]+)"', (CLUSTER_DIRECTORY / f"{name}.toml").read_text()).group(1)
    lines = opener.open(f"http://{address}/metrics", timeout=60).read().decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith(prefix))


def sum_metric(role, prefix):
    """Sums the samples that start with `prefix` over the nodes of `role`."""
    return sum(sum_node_metric(path.stem, prefix) for path in CLUSTER_DIRECTORY.glob(f"{role}-*.toml"))


def count_metadata_requests(method):
    return sum_metric("metadata", f'epochfs_metadata_request_duration_seconds_count{{method="{method}"}}')
