"""A symbolic link that has several hard links."""

import os
import time

from support import make_depot_option


def test_removal_of_one_name_keeps_the_others(cluster):
    cluster.create("--no-throttle", "--migrators", 0, make_depot_option(ssd=3))
    root = cluster.mounts[0]
    (root / "kept").symlink_to("target")
    for name in ("removed", "replaced"):
        os.link(root / "kept", root / name, follow_symlinks=False)
    (root / "removed").unlink()
    (root / "file").touch()
    (root / "file").rename(root / "replaced")
    time.sleep(1)  # The mount waits for the inode's lock after each reply.
    assert (root / "kept").lstat().st_nlink == 1
    assert os.readlink(root / "kept") == "target"
