"""Quotas, and the commands and queries that a mount accepts as extended attributes."""

import json
import os

from harness.cluster import get_json, get_mount_path, run_epochfs
from harness.environment import SetupError


def create_quota_tree(name, *options):
    """Creates a directory that every user may write, with the quota of `options`."""
    path = get_mount_path(0, name)
    path.mkdir()
    path.chmod(0o777)
    run_epochfs("quota", "set", path, *options)
    return path


def get_quota(path):
    return get_json("quota", "show", path)


def send_command(directory, command):
    """See "Send a command from a program" in docs/users/commands-through-a-mount.md."""
    os.setxattr(directory, "system.epochfs.command", json.dumps(command).encode())


def send_query(path, query):
    reply = json.loads(os.getxattr(path, f"system.epochfs.query.{json.dumps(query)}"))
    if "Err" in reply:
        raise SetupError(f"the query {query} has failed: {reply['Err']}")
    return reply["Ok"]
