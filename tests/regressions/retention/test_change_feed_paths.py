"""DR4: the paths that the change feed gives for a directory that has left the trash."""

import pytest

from support import make_depot_option, run_command


def create_cluster(cluster):
    cluster.create("--no-throttle", "--depot-capacity=64MiB", make_depot_option(3))
    return cluster.mounts[0]


def list_written_paths(cluster, cursor, *options):
    changes = cluster.query_json("changes", "--since", cursor, *options)["changes"]
    return [change["path"] for change in changes if change["kind"] == "write"]


@pytest.mark.parametrize("script", [
    pytest.param("rm -r old; {exnode} trash restore old --to new", id="restored_to_other_path"),
    pytest.param("rm -r old; {exnode} trash restore old; mv old new", id="restored_and_renamed"),
    pytest.param("mv old new", id="control"),
])
def test_path_has_current_name_of_restored_directory(cluster, script):
    """The directories of a path have their current names."""
    root = create_cluster(cluster)
    cluster.run_exnode("trash", "enable", ".", "--keep", "1d")
    (root / "old").mkdir()
    (root / "old/file").write_text("first")
    cursor = cluster.query_json("changes")["cursor"]
    run_command("sh", "-ec", script.format(exnode=cluster.binary), cwd=root)
    (root / "new/later").write_text("second")
    written_paths = list_written_paths(cluster, cursor)
    assert written_paths == ["/new/later"], f"written_paths={written_paths}"
