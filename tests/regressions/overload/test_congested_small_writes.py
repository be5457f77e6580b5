"""Payloads below 32 KiB need no grant, so small files that fill the servers' links get healthy servers excluded.

CONTROL=1 writes the same bytes as files of twice the length, which need grants.
"""

import pytest
from harness.checkpoints import start_checkpoint
from harness.cluster import get_status, list_nodes, start_cluster
from harness.environment import IS_CONTROL, KIB, log_message
from harness.links import apply_rules
from harness.processes import poll_until, run_program

CLIENT_COUNT = 96
FILE_COUNT, FILE_BYTES = (288, 48 * KIB) if IS_CONTROL else (576, 24 * KIB)
# The twelve servers need at least 14 s for the three copies.
LINK_RATE = "250 kbytes/second burst 50 kbytes"


@pytest.mark.xfail(reason="known issue", strict=False)
def test_congested_small_writes_cause_no_epoch():
    run_program("ip", "link", "set", "lo", "mtu", 1500, "gso_max_segs", 1)
    start_cluster("--servers", 12, "--mounts", 0, "--groups", 64, "--capacity", "4GiB")
    expected_epoch = get_status()["epoch"]
    ports = [node["address"].split(":")[1] for node in list_nodes() if node["role"] == "storage"]
    rules = "".join(f"tcp dport {port} limit rate over {LINK_RATE} drop; " for port in ports)
    apply_rules(f"table ip congestion {{ chain input {{ type filter hook input priority 0; {rules} }}; }}\n")

    checkpoint = start_checkpoint("write", CLIENT_COUNT, FILE_COUNT, FILE_BYTES)
    poll_until(lambda: checkpoint.poll() is not None, 30, interval=0.5)
    apply_rules("flush ruleset\n")
    epoch_count = get_status()["epoch"] - expected_epoch
    log_message(f"exit status {checkpoint.poll()} after {epoch_count} epochs")
    assert checkpoint.poll() in (None, 0) and epoch_count == 0
