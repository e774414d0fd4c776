"""`packaging/incremental-rsync` does not take an empty mount point for the file system."""

import os
import subprocess

import pytest

from support import (SOURCE_DIRECTORY, check_precondition, make_depot_option, run_command,
                     wait_until)


@pytest.mark.parametrize("has_cursor", [True, False])
def test_copy_survives_a_restart_of_the_mount(cluster, has_cursor):
    """A wrapper of `exnode` holds the program after `exnode changes`, until its input ends."""
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(3))
    mount, target = cluster.mounts[0], cluster.directory / "target"
    wrapper_path, marker_path = cluster.directory / "wrapper/exnode", cluster.directory / "marker"
    wrapper_path.parent.mkdir()
    wrapper_path.write_text(f'''#!/bin/sh
        '{cluster.binary}' "$@" && touch '{marker_path}' && exec cat''')
    wrapper_path.chmod(0o755)

    def make_command(program_directory):
        return ["env", f"PATH={program_directory}:{os.environ['PATH']}",
                SOURCE_DIRECTORY / "packaging/incremental-rsync", mount, target,
                cluster.directory / "cursor"]

    (mount / "home").mkdir()
    for name in "changed", "unchanged":
        (mount / "home" / name).write_bytes(b"version 1")
    run_command(*make_command(cluster.binary.parent))
    (mount / "home/changed").write_bytes(b"version 2")
    if not has_cursor:
        (cluster.directory / "cursor").unlink()
    script = subprocess.Popen(make_command(wrapper_path.parent), cwd="/", stdin=subprocess.PIPE)
    check_precondition(wait_until(marker_path.exists, 60), "`exnode changes` has not ended")
    cluster.stop_processes("mount0")
    script.communicate(timeout=60)
    assert (script.returncode, sorted(os.listdir(target / "home"))) == (1, ["changed", "unchanged"])
    cluster.start_process("mount0")
    run_command(*make_command(cluster.binary.parent))
    assert run_command("diff", "-r", mount, target, check=False).stdout == ""
