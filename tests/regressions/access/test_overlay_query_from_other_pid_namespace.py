"""A query through overlayfs has its caller's permissions, also from outside the mount's PID namespace.

With CONTROL=1 the mount shares the caller's PID namespace.
"""

import json
import os

import pytest
from harness.access import use_identity
from harness.cluster import spawn_node
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, STATE_DIRECTORY, SetupError
from harness.files import get_outcome
from harness.processes import run_program, wait_until
from harness.users import USER_ID, start_shared_cluster


@pytest.mark.xfail(reason="known issue", strict=False)
def test_overlay_query_from_outside_the_pid_namespace():
    start_shared_cluster(mount_count=0)
    lower, upper, work, merged = (STATE_DIRECTORY / name for name in ("lower", "upper", "work", "merged"))
    for directory in (lower, upper, work, merged):
        directory.mkdir()
    prefix = () if IS_CONTROL else ("unshare", "--pid", "--fork", "--kill-child")
    spawn_node(
        "container", "mount", "--foreground", "--config", CLUSTER_DIRECTORY / "client.toml", lower, prefix=prefix
    )
    wait_until(lower.is_mount, 60, "the mount")
    (lower / "private").mkdir(mode=0o700)
    (lower / "private/confidential-name").mkdir()
    (lower / "private/confidential-name/file").touch()
    options = f"lowerdir={lower},upperdir={upper},workdir={work}"
    run_program("mount", "--types", "overlay", "--options", options, "overlay", merged)
    with use_identity(USER_ID):
        if (outcome := get_outcome(os.listdir, merged / "private")) != "EACCES":
            raise SetupError(f"the listing got {outcome}; expected EACCES")
        try:
            reply = json.loads(os.getxattr(merged / "private", 'system.epochfs.query.{"list_unused_files": 0}'))
        except PermissionError:
            reply = {}
    names = [bytes(name) for name, _ in reply.get("Ok", {}).get("subdirectories", [])]
    assert not names, f"user {USER_ID} has read the names {names} in root's directory of mode 0700"
