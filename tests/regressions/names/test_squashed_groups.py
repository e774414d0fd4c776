"""NM8: squashed root keeps its supplementary groups in `exnode` commands."""

import os

import pytest

from support import (capture_error, check_precondition, create_file, make_depot_option,
                     run_command, wait_until)

GROUP_ID = 4242


@pytest.mark.parametrize("groups", [pytest.param([GROUP_ID], id="supplementary_group"),
                                    pytest.param([], id="control")])
def test_squashed_root_cannot_see_usage_of_its_group(cluster, groups):
    cluster.create("--no-throttle", "--migrators=1", make_depot_option(ssd=3), mount_count=2)
    create_file(cluster.mounts[0] / "file", b"content", GROUP_ID).chmod(0o640)
    cluster.run_exnode("client", "squash-root", "mount1")
    os.setgroups(groups)
    check_precondition(
        wait_until(lambda: capture_error((cluster.mounts[1] / "file").read_bytes) == "EACCES", 30),
        "squashed root can still read the group's file")
    result = run_command(cluster.binary, "usage", "--group", GROUP_ID, "--mount",
                         cluster.mounts[1], check=False)
    assert result.returncode == 1, result.stdout
