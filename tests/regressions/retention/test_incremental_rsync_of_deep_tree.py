"""One user's deep tree does not stop `packaging/incremental-rsync`."""

import os

import pytest

from support import SOURCE_DIRECTORY, format_result, known_bug, make_depot_option, run_command


@known_bug("QO9")
@pytest.mark.parametrize("depth", [30, 10], ids=["beyond_path_max", "control"])
def test_cursor_advances_beside_a_deep_tree(cluster, depth):
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(3))
    command = ("env", f"PATH={cluster.binary.parent}:{os.environ['PATH']}",
               SOURCE_DIRECTORY / "packaging/incremental-rsync", cluster.mounts[0],
               cluster.directory / "target", cluster.directory / "cursor")
    run_command(*command)
    os.chdir(cluster.mounts[0])
    for _ in range(depth):
        os.mkdir("n" * 200)
        os.chdir("n" * 200)
    run_command(*command, check=False)
    result = run_command(*command, check=False)
    assert result.returncode == 0, format_result(result)
