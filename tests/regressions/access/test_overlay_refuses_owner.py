"""A user of a rootless container opens its own private file in an overlayfs whose lower directory is on the mount.

overlayfs opens the lower file with the credentials of its mounter, root of the user namespace. With CONTROL=1 the user
opens the lower file directly.
"""

import os
import subprocess

from harness.cluster import get_mount_path, start_cluster
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL
from harness.processes import wait_until

FIRST_HOST_ID, CONTAINER_USER_ID = 100000, 1000


def test_overlay_refuses_owner():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    os.chmod(CLUSTER_DIRECTORY, 0o711)
    os.mkdir(lower_directory := get_mount_path(0, "image"))
    (path := lower_directory / "private").write_text("contents")
    os.chmod(path, 0o600)
    os.chown(path, FIRST_HOST_ID + CONTAINER_USER_ID, FIRST_HOST_ID + CONTAINER_USER_ID)
    for name in ["upper", "work", "merged"]:
        os.mkdir(CLUSTER_DIRECTORY / name)
        os.chown(CLUSTER_DIRECTORY / name, FIRST_HOST_ID, FIRST_HOST_ID)
    holder = subprocess.Popen(["unshare", "--user", "--mount", "sleep", "60"])
    own_namespace = os.readlink("/proc/self/ns/user")
    wait_until(lambda: os.readlink(f"/proc/{holder.pid}/ns/user") != own_namespace, 10, "the user namespace")
    for name in ["uid_map", "gid_map"]:
        with open(f"/proc/{holder.pid}/{name}", "w") as file:
            file.write(f"0 {FIRST_HOST_ID} 65536")
    prefix = ["nsenter", "--target", str(holder.pid), "--user", "--mount"]
    options = (
        f"userxattr,lowerdir={lower_directory},upperdir={CLUSTER_DIRECTORY}/upper,workdir={CLUSTER_DIRECTORY}/work"
    )
    subprocess.run([*prefix, "mount", "-t", "overlay", "-o", options, "none", CLUSTER_DIRECTORY / "merged"], check=True)
    prefix += ["setpriv", f"--reuid={CONTAINER_USER_ID}", f"--regid={CONTAINER_USER_ID}", "--clear-groups"]
    opened_path = path if IS_CONTROL else CLUSTER_DIRECTORY / "merged" / "private"
    result = subprocess.run([*prefix, "cat", opened_path], capture_output=True, text=True, check=False)
    assert result.stdout == "contents", result.stderr
