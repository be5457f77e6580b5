"""Runs each test of the Rust programs that scripts/test has built."""

import json
import subprocess
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parent.parent
BUILD_MESSAGES_PATH = REPOSITORY / "target/test-build.json"
# These tests of mount_semantics also run as an ordinary user, on unprivileged mounts.
UNPRIVILEGED_PREFIXES = ("atomicity::", "asynchronous_io::", "callers::", "replacement::")
# No other test's namespace gets a copy of this test's mounts, which would keep them in use.
ISOLATION_COMMAND = ["timeout", "--verbose", "--signal=KILL", "3000", "unshare", "--mount"]


def list_test_names(executable, *options):
    output = subprocess.check_output([executable, "--list", "--format=terse", *options], text=True)
    return [line.removesuffix(": test") for line in output.splitlines()]


def list_cases():
    for message in map(json.loads, BUILD_MESSAGES_PATH.read_text().splitlines()):
        if message["reason"] != "compiler-artifact" or not message["profile"]["test"]:
            continue
        executable, directory = message["executable"], Path(message["manifest_path"]).parent
        program_name = message["target"]["name"]
        root_names = list_test_names(executable, "--ignored")
        for name in list_test_names(executable):
            case_id, command = f"{directory.name}/{program_name}/{name}", [executable, "--exact", name]
            # A simulation has virtual time, so it takes only the cores that tests of real processes leave idle.
            prefix = ["chrt", "--idle", "0"] if directory.name in ("simulator", "model") else []
            yield pytest.param([*prefix, *command, "--include-ignored"], directory, id=case_id)
            if program_name == "mount_semantics" and name.startswith(UNPRIVILEGED_PREFIXES) and name not in root_names:
                user_command = [REPOSITORY / "tests/callers/run-as-user", *command]
                yield pytest.param(user_command, directory, id=f"{case_id}/unprivileged")


@pytest.mark.parametrize(("command", "directory"), list(list_cases()))
def test_rust(command, directory):
    # The output goes to pytest's file, because a daemon would keep a pipe open.
    assert subprocess.call([*ISOLATION_COMMAND, *command], cwd=directory, stdin=subprocess.DEVNULL) == 0
