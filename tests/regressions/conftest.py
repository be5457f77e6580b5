"""Runs the body of each test in its own process, with private network, mount and PID namespaces."""

import json
import subprocess
import sys

import pytest

# This ends a case whose namespaces outlast the timeout of harness/isolation.py.
TIMEOUT_COMMAND = ["timeout", "--verbose", "--signal=KILL", "--foreground", "560"]
UNSHARE_COMMAND = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]


def pytest_collection_modifyitems(items):
    # A long case that starts last would run alone.
    items.sort(key=lambda item: item.get_closest_marker("slow") is None)


def pytest_pyfunc_call(pyfuncitem):
    parameters = pyfuncitem.callspec.params if hasattr(pyfuncitem, "callspec") else {}
    # The parameter of pytest-repeat starts with an underscore.
    arguments = {name: value for name, value in parameters.items() if not name.startswith("_")}
    command = [*TIMEOUT_COMMAND, *UNSHARE_COMMAND]
    command += [sys.executable, "-Bum", "harness.isolation", pyfuncitem.path, pyfuncitem.originalname]
    result = subprocess.run(
        [*command, json.dumps(arguments)], cwd=pyfuncitem.config.rootpath, stdin=subprocess.DEVNULL, check=False
    )
    if result.returncode != 0:
        pytest.fail(f"the case has exit status {result.returncode}; its output names the cause", pytrace=False)
    return True
