"""A mount with an old map gets EIO, and loses buffered writes, if another node has the address of a removed server.

SUCCESSOR selects what listens on that address afterwards: `cluster` (default; a storage server of another epochfs
cluster) or `member` (a new member of this cluster's metadata service). With CONTROL=1, nothing listens there.
"""

import os
import random
import re
import signal
import time

from harness.cluster import get_node, get_status, run_epochfs, serve_node, start_cluster, stop_nodes
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, KIB, log_message
from harness.operations import start_other_cluster


def start_successor(removed_name, address):
    if os.environ.get("SUCCESSOR", "cluster") == "cluster":
        start_other_cluster(address)
        return
    (CLUSTER_DIRECTORY / f"{removed_name}.toml").unlink()
    run_epochfs(
        "init",
        CLUSTER_DIRECTORY,
        "--metadata",
        f"metadata-new={address}",
        "--data-directory",
        CLUSTER_DIRECTORY / "data",
    )
    serve_node("metadata", "metadata-new")
    time.sleep(4)
    run_epochfs("member", "add", "metadata", address, "--replace", "metadata-4")


def find_primary(path):
    return re.search(r"storage-\d+", run_epochfs("locate", path).stdout).group()


def test_reused_address_fails_io():
    start_cluster("--servers", 6, "--mounts", 3, "--groups", 64, "--capacity", "512MiB")
    writer_mount, reader_mount, audit_mount = (CLUSTER_DIRECTORY / f"mount-{index}" for index in range(3))
    data = random.Random(1).randbytes(200 * KIB)
    write_descriptor = os.open(writer_mount / "output", os.O_WRONLY | os.O_CREAT)
    os.write(write_descriptor, data)
    os.fsync(write_descriptor)
    name = find_primary("/output")
    for index in range(200):
        (audit_mount / f"input-{index}").write_bytes(data)
        if find_primary(f"/input-{index}") == name:
            break
    read_descriptor = os.open(reader_mount / f"input-{index}", os.O_RDONLY)

    address = get_node(name)["address"]
    run_epochfs("server", "drain", name, "--wait")
    stop_nodes([name], signal.SIGTERM)
    run_epochfs("server", "remove", name)
    log_message(f"{name} at {address} is drained, stopped and removed")
    if not IS_CONTROL:
        start_successor(name, address)
        log_message(f"another node listens on {address}")
    time.sleep(2)
    status = get_status()
    log_message(f"health {status['health']}, epoch {status['epoch']}")

    failures = []
    read_errors = []
    for _ in range(5):
        try:
            if os.pread(read_descriptor, len(data), 0) != data:
                failures.append("read returned wrong data")
        except OSError as error:
            read_errors.append(error)
        time.sleep(1)
    if read_errors:
        failures.append(f"{len(read_errors)} of 5 reads of a saved file: {read_errors[0]}")
    try:
        os.write(write_descriptor, data)
        os.fsync(write_descriptor)
        os.close(write_descriptor)
    except OSError as error:
        failures.append(f"write and fsync: {error}")
    if (size := (audit_mount / "output").stat().st_size) != 2 * len(data):
        failures.append(f"the output has {size} bytes; expected {2 * len(data)}")
    for line in (CLUSTER_DIRECTORY / "logs" / "mount-0.log").read_text().splitlines()[-2:]:
        log_message(f"mount-0 log: {line[:260]}")
    assert not (failures), "" + "; ".join(failures)
