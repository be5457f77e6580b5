"""A storage server that cannot connect to the metadata service frees no deleted data, and nothing reports that.

A firewall on s3 drops its connections to port 7200. CONTROL=1 has no firewall.
"""

import time
from pathlib import Path

import pytest
from harness.cluster import get_status, show_epochfs
from harness.environment import IS_CONTROL, STATE_DIRECTORY, log_message
from harness.machines import deploy_cluster
from harness.processes import run_shell


@pytest.mark.slow
def test_unreported_link_keeps_deleted_data():
    deploy_cluster()
    if not IS_CONTROL:
        rules = "table inet test { chain output { type filter hook output priority 0; tcp dport 7200 drop; }; }"
        status, output = run_shell(f"echo '{rules}' | ip netns exec s3 nft -f -")
        assert status == 0, output
    status, output = run_shell(
        f"for index in 1 2 3 4; do cp {STATE_DIRECTORY}/data {STATE_DIRECTORY}/mount-0/checkpoint && "
        f"rm {STATE_DIRECTORY}/mount-0/checkpoint || exit 1; done; rm {STATE_DIRECTORY}/mount-0/saved"
    )
    assert status == 0, output
    health_values = set()
    for _ in range(90):
        time.sleep(1)
        health_values.add(get_status()["health"])
    show_epochfs("status")
    status = get_status()
    server = next(server for server in status["servers"] if server["name"] == "storage-3")
    used_mebibytes = (server["stored_bytes"] + server["coding"]["fragment_bytes"]) >> 20
    verify_status = show_epochfs("verify").returncode
    log_message("log of storage-3:\n" + Path(f"{STATE_DIRECTORY}/storage-3-on-s3.log").read_text())
    assert not (used_mebibytes > 16 and not status["diagnoses"]), (
        f"90 s after the deletion of all files, storage-3 holds {used_mebibytes} MiB; the health was "
        f"{health_values} without a diagnosis, and verify has exit status {verify_status}"
    )
