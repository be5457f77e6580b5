"""The check of a checkpoint must not walk to the root for each name of each hard link, which takes many minutes here."""

import os

from harness.cluster import get_mount_path, run_epochfs, start_cluster

DEPTH, NAME_COUNT, FILE_COUNT = 1500, 64, 32


def test_deep_checkpoint_of_hard_links_is_committed():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 8)
    (root := get_mount_path(0, "step")).mkdir()
    os.chdir(root)
    for _ in range(DEPTH):
        os.mkdir("d")
        os.chdir("d")
    for member_index in range(NAME_COUNT):
        os.mkdir(str(member_index))
        for index in range(FILE_COUNT):
            if member_index == 0:
                os.mknod(f"0/{index}")
            else:
                os.link(f"0/{index}", f"{member_index}/{index}")
    os.chdir("/")
    run_epochfs("checkpoint", "commit", root, "--expect-files", NAME_COUNT * FILE_COUNT)
