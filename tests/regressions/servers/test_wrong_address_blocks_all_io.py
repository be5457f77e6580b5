"""Adding a server whose address leads to another storage server blocks all reads and writes for 90 s, with health
ok.

The files of two new servers are copied to each other's machines. With MISTAKE=dns, the host name of one new
server resolves to an existing server instead. CONTROL=1 makes no mistake.
"""

import os
import time
from pathlib import Path

import pytest
from harness.cluster import get_status, run_epochfs, show_epochfs
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, STATE_DIRECTORY, log_message
from harness.machines import deploy_cluster, measure_io, start_host_node


@pytest.mark.slow
def test_wrong_address_blocks_all_io():
    mistake = None if IS_CONTROL else os.environ.get("MISTAKE", "swap")
    deploy_cluster()
    run_epochfs("init", CLUSTER_DIRECTORY, "--storage", "s6,s7", "--data-directory", f"{STATE_DIRECTORY}/disk")
    if mistake == "dns":
        hosts = Path("/etc/hosts").read_text().replace("10.9.0.16 s6", "10.9.0.10 s6")
        Path("/etc/hosts").write_text(hosts)
    start_host_node("storage", "storage-6", "s7" if mistake == "swap" else "s6")
    start_host_node("storage", "storage-7", "s6" if mistake == "swap" else "s7")
    time.sleep(8)
    show_epochfs("status")
    status = show_epochfs("server", "add", "storage-6", "storage-7").returncode
    assert status == 0 or mistake
    time.sleep(1)
    read, write, health_counts = measure_io(130)
    log_message(
        f"(exit status, seconds, output) of the read: {read}; of the write: {write}; health meanwhile: {health_counts}"
    )
    epoch = get_status()["epoch"]
    time.sleep(10)
    log_message(f"epochs in the next 10 s: {get_status()['epoch'] - epoch}")
    assert not (read[0]) and not (write[0]) and max(read[1], write[1]) <= 30, (
        f"the read took {read[1]} s and the write {write[1]} s; the health was {health_counts}"
    )
