"""Runs the body of each test in its own process, with private network, mount and PID namespaces."""

import json
import subprocess
import sys
from pathlib import Path

import pytest
from harness.environment import SetupError
from harness.isolation import Outcome

CASE_DIRECTORY = Path(__file__).parent
# This ends a case whose namespaces outlast the timeout of harness/isolation.py.
TIMEOUT_COMMAND = ["timeout", "--verbose", "--signal=KILL", "--foreground", "560"]
UNSHARE_COMMAND = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]


def pytest_itemcollected(item):
    # Without `raises`, pytest would take a SetupError for the expected failure.
    for marker in item.iter_markers("xfail"):
        marker.kwargs.setdefault("raises", AssertionError)


def pytest_pyfunc_call(pyfuncitem):
    __tracebackhide__ = True
    parameters = pyfuncitem.callspec.params if hasattr(pyfuncitem, "callspec") else {}
    # The parameter of pytest-repeat starts with an underscore.
    arguments = {name: value for name, value in parameters.items() if not name.startswith("_")}
    command = [*TIMEOUT_COMMAND, *UNSHARE_COMMAND]
    command += [sys.executable, "-Bum", "harness.isolation", pyfuncitem.path, pyfuncitem.originalname]
    status = subprocess.call([*command, json.dumps(arguments)], cwd=CASE_DIRECTORY, stdin=subprocess.DEVNULL)
    match status:
        case Outcome.PASSED:
            return True
        case Outcome.CHECK_FAILED:
            raise AssertionError("a check of the case has failed; its output names the cause")
        case Outcome.SYSTEM_CALL_FAILED:
            raise OSError("a system call of the case has failed; its output names the cause")
        case Outcome.SKIPPED:
            pytest.skip("the machine lacks a prerequisite of the case")
        case Outcome.EXPECTED_FAILURE:
            pytest.xfail("known issue of this kernel")
    raise SetupError(f"the case has exit status {status}; its output names the cause")
