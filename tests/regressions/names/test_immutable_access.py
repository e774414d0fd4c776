"""access(2) on a file with `chattr +i`."""

import os

import pytest

from support import known_bug, make_depot_option, run_command


@known_bug("SU13")
@pytest.mark.parametrize("is_immutable", [True, False], ids=["immutable", "control"])
def test_immutable_file_is_not_writable(cluster, is_immutable):
    """SU13: as on ext4, `test -w` and an editor see that the file cannot be written."""
    cluster.create("--no-throttle", make_depot_option(3))
    path = cluster.mounts[0] / "file"
    path.write_text("content")
    run_command("chattr", "+i" if is_immutable else "-i", path)
    assert os.access(path, os.W_OK) != is_immutable
