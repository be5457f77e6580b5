"""The headline of the status page omits that writes fail in a full pool. CONTROL=1 looks at the diagnoses instead."""

import os
import shutil
import time

import pytest
from harness.cluster import get_mount_path, get_status, spawn_node, start_cluster
from harness.environment import IS_CONTROL, MIB, STATE_DIRECTORY
from harness.files import write_file
from harness.processes import run_forked_call, run_program, wait_until


def fill_pool():
    for index in range(1000):
        write_file(get_mount_path(0, f"file-{index}"), os.urandom(MIB))


@pytest.mark.skipif(not shutil.which("chromium"), reason="chromium is not installed")
def test_page_of_a_full_pool():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16, "--capacity", "128MiB")
    spawn_node("web", "web", "--listen", "127.0.0.1:7080")
    assert run_forked_call(fill_pool, 200) == "ENOSPC"
    wait_until(lambda: any(row["kind"] == "pool_full" for row in get_status()["diagnoses"]), 60, "a full pool")
    time.sleep(1)
    options = ["--headless", "--no-sandbox", "--disable-gpu", "--disable-background-networking", "--no-first-run"]
    options += [f"--user-data-dir={STATE_DIRECTORY}/browser", "--virtual-time-budget=500"]
    document = run_program("chromium", *options, "--dump-dom", "http://127.0.0.1:7080/").stdout
    expected_text = "Writes fail with ENOSPC" if IS_CONTROL else 'class="note">The pool is full, and writes fail.'
    assert expected_text in document, document
