"""NT13: `trash list` below a directory that its caller may search, but not read."""

import pytest

from support import USER_ID, create_directory, make_depot_option, run_command


@pytest.mark.parametrize("mode", [pytest.param(0o711, id="search_only"),
                                  pytest.param(0o700, id="control")])
def test_list_hides_new_name_of_directory(cluster, mode):
    """An owner withdraws a shared directory by giving it a name that nobody can list."""
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(3))
    cluster.run_exnode("trash", "enable", ".")
    home = create_directory(cluster.mounts[0] / "home")
    shared = create_directory(home / "shared")
    shared.chmod(0o777)
    run_command("sh", "-ec", "touch file; rm file", user=USER_ID, cwd=shared)
    home.chmod(mode)
    shared.rename(home / "secret-name")
    output = cluster.run_exnode("trash", "list", user=USER_ID).stdout
    assert "secret-name" not in output, output
