"""`packaging/incremental-rsync` separates a link from a file with equal attributes."""

import os

from support import SOURCE_DIRECTORY, make_depot_option, run_command


def test_copy_of_private_file_stays_private(cluster):
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(3))
    mount, target = cluster.mounts[0], cluster.directory / "target"
    command = ("env", f"PATH={cluster.binary.parent}:{os.environ['PATH']}",
               SOURCE_DIRECTORY / "packaging/incremental-rsync",
               mount, target, cluster.directory / "cursor")
    run_command("sh", "-ec", """mkdir -p top/home top/tree; cd top; echo content >home/private
        chmod 600 home/private; ln home/private tree/a; ln home/private tree/b
        cp -a tree copy""", cwd=mount)
    run_command(*command)
    run_command("sh", "-ec", "cd top; mv tree old; mv copy tree", cwd=mount)
    run_command(*command)
    (mount / "top/tree/a").chmod(0o666)
    run_command(*command)
    assert (target / "top/home/private").stat().st_mode == 0o100600
