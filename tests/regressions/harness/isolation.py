"""Runs one case as `python -m harness.isolation FILE FUNCTION ARGUMENTS_JSON`, as process 1 of new namespaces."""

import enum
import json
import os
import runpy
import select
import shutil
import signal
import subprocess
import sys
import traceback

import pytest

from harness.disks import detach_mount, list_fuse_mounts
from harness.environment import CLUSTER_DIRECTORY, STATE_DIRECTORY

CASE_TIMEOUT_SECONDS = 500


class Outcome(enum.IntEnum):
    """The exit status of a case. Every other status is also an ERROR."""

    PASSED = 0
    ERROR = 1
    CHECK_FAILED = 10
    SYSTEM_CALL_FAILED = 11
    SKIPPED = 12
    EXPECTED_FAILURE = 13


def classify_exception(exception):
    match exception:
        case pytest.skip.Exception():
            return Outcome.SKIPPED
        case pytest.xfail.Exception():
            return Outcome.EXPECTED_FAILURE
        case AssertionError() | pytest.fail.Exception():
            return Outcome.CHECK_FAILED
        case OSError():
            return Outcome.SYSTEM_CALL_FAILED
    return Outcome.ERROR


def prepare_namespaces():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    # The new mount namespace must not keep the FUSE mounts of other programs in use.
    for path in list_fuse_mounts():
        detach_mount(path)
    subprocess.run(["mount", "--types", "tmpfs", "tmpfs", "/run"], check=True)
    STATE_DIRECTORY.mkdir()
    os.chdir(STATE_DIRECTORY)
    os.environ["EPOCHFS_CONFIG"] = str(CLUSTER_DIRECTORY / "admin.toml")


def run_case(path, function_name, arguments):
    """Returns the Outcome."""
    case_pid = os.getpid()
    try:
        runpy.run_path(path)[function_name](**arguments)
    except BaseException as exception:  # noqa: BLE001 - pytest.fail raises one.
        traceback.print_exc()
        if os.getpid() != case_pid:
            os._exit(2)
        if log_directory := os.environ.get("LOG_DIRECTORY"):
            shutil.copytree(CLUSTER_DIRECTORY / "logs", f"{log_directory}/{function_name}", dirs_exist_ok=True)
        return classify_exception(exception)
    return Outcome.PASSED


def end_namespaces(status):
    """The exit of process 1 kills all other processes. A deadlocked mount ends only once its connection is aborted."""
    for path in list_fuse_mounts():
        subprocess.run(["umount", "--force", "--lazy", "--no-canonicalize", "--internal-only", path], check=False)
    os._exit(status)


def main():
    prepare_namespaces()
    # The exit of the case can block in the close of a file, so it sends its status through a pipe.
    status_reader, status_writer = os.pipe()
    if (case_pid := os.fork()) == 0:
        status = run_case(sys.argv[1], sys.argv[2], json.loads(sys.argv[3]))
        os.write(status_writer, bytes([status]))
        os._exit(status)
    # The kernel reaps the detached nodes.
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    ready_descriptors = select.select([status_reader, os.pidfd_open(case_pid)], [], [], CASE_TIMEOUT_SECONDS)[0]
    if status_reader in ready_descriptors:
        end_namespaces(os.read(status_reader, 1)[0])
    print("a signal has ended the case" if ready_descriptors else f"timeout of {CASE_TIMEOUT_SECONDS} s")
    end_namespaces(Outcome.ERROR)


if __name__ == "__main__":
    main()
