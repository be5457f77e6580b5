"""The nodes' Prometheus metrics."""

import re
import urllib.request

from harness.environment import CLUSTER_DIRECTORY


def sum_metric(role, prefix):
    """Sums the samples that start with `prefix` over the nodes of `role`."""
    opener, total = urllib.request.build_opener(urllib.request.ProxyHandler({})), 0
    for path in CLUSTER_DIRECTORY.glob(f"{role}-*.toml"):
        address = re.search(r'metrics_address = "([^"]+)"', path.read_text()).group(1)
        lines = opener.open(f"http://{address}/metrics", timeout=60).read().decode().splitlines()
        total += sum(float(line.split()[-1]) for line in lines if line.startswith(prefix))
    return total


def count_metadata_requests(method):
    return sum_metric("metadata", f'epochfs_metadata_request_duration_seconds_count{{method="{method}"}}')
