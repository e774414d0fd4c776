"""`exnode trash purge --user` deletes only that user's files."""

import pytest

from support import (USER_ID, create_directory, create_file, format_result,
                     make_depot_option, run_command)

OWNER_ID = 1002


@pytest.mark.parametrize("purges_as_root", [True, False], ids=["root", "control_remover"])
def test_purge_keeps_the_file_of_another_owner(cluster, purges_as_root):
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(3))
    cluster.run_exnode("trash", "enable", ".")
    shared = create_directory(cluster.mounts[0] / "shared", USER_ID)
    path = create_file(shared / "thesis", b"content", OWNER_ID)
    run_command("rm", "-f", path, user=USER_ID)
    if purges_as_root:
        cluster.run_exnode("trash", "purge", shared, "--user", USER_ID, check=False)
    else:
        cluster.run_exnode("trash", "purge", shared, user=USER_ID, check=False)
    result = cluster.run_exnode("trash", "restore", path, check=False)
    assert result.returncode == 0, format_result(result)
