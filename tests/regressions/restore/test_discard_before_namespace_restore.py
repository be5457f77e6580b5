"""`discard-lost-data` beside an emptied metadata service makes lost data read as zeros, and no list names its file.

The namespace has been restored once before, so its IDs are above those of an emptied service. With CONTROL=1,
`restore namespace` precedes the discard.
"""

import errno
import random
import time

from harness.cluster import (
    get_json,
    get_mount_path,
    mount_all,
    run_epochfs,
    show_epochfs,
    start_cluster,
    stop_nodes,
    unmount_all,
    wait_for_health,
)
from harness.environment import IS_CONTROL, MIB, STATE_DIRECTORY
from harness.files import read_file, write_file
from harness.operations import reset_service, restore_namespace, wait_for_command
from harness.processes import call_with_timeout


def test_discard_before_namespace_restore():
    start_cluster("--servers", 6, "--mounts", 1, "--groups", 16)
    run_epochfs("coding", "off")
    run_epochfs("backup", "namespace", backup_path := STATE_DIRECTORY / "backup")
    restore_namespace(backup_path)
    write_file(path := get_mount_path(0, "file"), data := random.randbytes(MIB))
    run_epochfs("backup", "namespace", backup_path)

    lost_names = get_json("locate", "/file")["stripes"][0]["servers"]
    stop_nodes(lost_names[:1])
    time.sleep(3)
    write_file(path, data[:4096])
    unmount_all()
    stop_nodes(lost_names[1:])
    reset_service("metadata")
    time.sleep(3)

    if IS_CONTROL:
        wait_for_command("server", "remove", *lost_names, "--lost", "--accept-data-loss")
        run_epochfs("restore", "namespace", backup_path)
    listing = show_epochfs("locate", "--damaged")
    assert "/file" in listing.stdout or "restore namespace" in listing.stderr
    wait_for_command("server", "remove", *lost_names, "--lost", "--accept-data-loss")
    show_epochfs("discard-lost-data")
    show_epochfs("restore", "namespace", backup_path).check_returncode()
    show_epochfs("discard-lost-data")
    mount_all()
    wait_for_health()
    show_epochfs("locate", "--damaged")
    show_epochfs("verify")
    result = call_with_timeout(lambda: read_file(path), 90)
    assert not isinstance(result, bytes), f"the read returns {len(result)} bytes, of which {result.count(0)} are zero"
    assert result.errno == errno.EIO
