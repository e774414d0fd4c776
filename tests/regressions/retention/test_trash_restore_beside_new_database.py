"""NT15: a removed directory's tree, and a directory that was created again with the same names."""

import pytest

from support import make_depot_option, run_command

JOB_SCRIPT = """
import os, sqlite3, sys
database = sqlite3.connect("work/db", isolation_level=None)
database.execute("pragma journal_mode=wal")
database.execute("create table results(value)")
database.execute("insert into results values (?)", (sys.argv[1],))
if sys.argv[2] == "killed":
    os._exit(0)
database.close()
"""


@pytest.mark.parametrize("outcome", ["killed", pytest.param("closed", id="control")])
def test_restore_leaves_live_database_unchanged(cluster, outcome):
    """The old database stays in the trash, as its path exists. Its log must stay there too."""
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(3))
    cluster.run_exnode("trash", "enable", ".")
    root = cluster.mounts[0]
    (root / "work").mkdir()
    run_command("/usr/bin/python3", "-c", JOB_SCRIPT, "old", outcome, cwd=root)
    run_command("sh", "-ec", "touch work/notes; rm -r work; mkdir work", cwd=root)
    run_command("/usr/bin/python3", "-c", JOB_SCRIPT, "new", "closed", cwd=root)
    cluster.run_exnode("trash", "restore", "work", check=False)
    rows = run_command("sqlite3", root / "work/db", "select * from results", check=False).stdout
    assert rows == "new\n", f"{rows=}"


@pytest.mark.parametrize("removal", ["rm -r work", "rm work/data/*"])
def test_restore_mixes_no_removal_with_new_files(cluster, removal):
    """An old index does not return beside a new table, whatever their names are."""
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(3))
    cluster.run_exnode("trash", "enable", ".")
    root = cluster.mounts[0]
    run_command("sh", "-ec", "mkdir -p work/data; echo old | tee work/data/index work/data/table; "
                f"{removal}; mkdir -p work/data; echo new > work/data/table", cwd=root)
    result = cluster.run_exnode("trash", "restore", "work", check=False)
    assert result.returncode == 1 and "work/data/table exists" in result.stderr, result.stderr
    assert [path.name for path in root.glob("work/data/*")] == ["table"]
    cluster.run_exnode("trash", "restore", "work", "--to", "copy")
    assert [path.read_text() for path in root.glob("copy/data/*")] == ["old\n"] * 2
