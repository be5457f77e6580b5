"""A query through overlayfs reveals nothing that its caller may not see."""

import json
import os

from harness.access import use_identity
from harness.cluster import get_mount_path
from harness.commands import create_quota_tree
from harness.environment import IS_CONTROL, STATE_DIRECTORY, SetupError
from harness.files import get_outcome, write_file
from harness.processes import run_program
from harness.users import OTHER_ID, USER_ID, start_shared_cluster


def query_as_user(path, query):
    """Returns the reply, or None after a refusal."""
    with use_identity(USER_ID):
        try:
            return json.loads(os.getxattr(path, f"system.epochfs.query.{json.dumps(query)}")).get("Ok")
        except OSError:
            return None


def test_queries_through_overlayfs_have_the_permissions_of_their_caller():
    start_shared_cluster()
    tree = create_quota_tree("software", "--bytes", "1GiB")
    (tree / "private").mkdir(mode=0o700)
    (tree / "private/confidential-name").mkdir()
    (tree / "private/confidential-name/file").touch()
    with use_identity(OTHER_ID):
        write_file(tree / "file", b"x" * 12345)
    upper, work, merged = (STATE_DIRECTORY / name for name in ("upper", "work", "merged"))
    for directory in (upper, work, merged):
        directory.mkdir()
    options = f"lowerdir={get_mount_path(0, '')},upperdir={upper},workdir={work}"
    run_program("mount", "--types", "overlay", "--options", options, "overlay", merged)
    path = (tree if IS_CONTROL else merged / "software") / "private"
    with use_identity(USER_ID):
        if (outcome := get_outcome(os.listdir, path)) != "EACCES":
            raise SetupError(f"the listing of {path} got {outcome}; expected EACCES")

    page = query_as_user(path, {"list_unused_files": 0})
    report = query_as_user(path, {"get_quota": {"user_id": OTHER_ID}})
    names = [bytes(name) for name, _ in page["subdirectories"]] if page else []
    assert not names and not report, (
        f"user {USER_ID} has read the names {names} in root's directory of mode 0700, "
        f"and the usage {report and report['user']} of user {OTHER_ID}"
    )
