"""QR4: `rm -rf tree/* tree` is one removal, also if `*` has omitted a dot file."""

import pytest

from support import create_directory, make_depot_option, run_command


@pytest.mark.parametrize("name", [".gitignore", pytest.param("README", id="control")])
def test_restore_returns_the_whole_tree(cluster, name):
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(3))
    cluster.run_exnode("trash", "enable", ".")
    tree = create_directory(cluster.mounts[0] / "tree")
    for file_name in name, "thesis":
        (tree / file_name).write_bytes(b"content")
    run_command("sh", "-c", "rm -rf tree/* tree", cwd=cluster.mounts[0])
    cluster.run_exnode("trash", "restore", tree)
    assert sorted(path.name for path in tree.iterdir()) == [name, "thesis"]
