"""The health is `ok` while no client can use the namespace. With CONTROL=1, the namespace is restored first."""

from harness.cluster import get_health, get_mount_path, run_epochfs, show_epochfs, start_cluster, unmount_all
from harness.environment import IS_CONTROL, STATE_DIRECTORY
from harness.files import write_file
from harness.operations import reset_service


def test_health_of_unusable_namespace():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    write_file(get_mount_path(0, "saved"), b"saved")
    run_epochfs("backup", "namespace", STATE_DIRECTORY / "backup")
    unmount_all()
    reset_service("metadata")
    if IS_CONTROL:
        run_epochfs("restore", "namespace", STATE_DIRECTORY / "backup")
    run_epochfs("member", "list")
    show_epochfs("status")
    assert get_health() == ("ok" if IS_CONTROL else "unavailable")
