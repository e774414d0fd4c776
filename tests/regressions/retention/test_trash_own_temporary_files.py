"""NT10: one process removes its own journal or lock file, and a user's file beside that."""

import pytest

from support import make_depot_option, run_command

JOB_SCRIPT = """
import os, sqlite3, sys
database = sqlite3.connect("db", isolation_level=None)
database.execute(f"pragma journal_mode={sys.argv[1]}")
database.execute("create table results(value)")
for _ in range(3):
    database.execute("insert into results values (1)")
os.remove("data.csv")
"""
OWN_DATABASE_SCRIPT = """
import os, sqlite3
os.mkdir("work")
database = sqlite3.connect("work/db")
database.executescript("begin; create table results(value); insert into results values (1); commit")
database.close()
os.remove("work/db")
"""
GIT = "git -c user.name=a -c user.email=a@example.org"


def create_cluster(cluster):
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(3))
    return cluster.mounts[0]


@pytest.mark.parametrize("removal", [pytest.param("git reset --hard", id="git"),
                                     pytest.param("rm notes", id="control")])
def test_repository_accepts_commit_after_restore(cluster, removal):
    """The restore does not bring back the lock files that git had created and removed."""
    root = create_cluster(cluster)
    run_command("sh", "-ec", f"git init; {GIT} commit --allow-empty -m 1; echo 1 > notes; "
                "git add notes", cwd=root)
    cluster.run_exnode("trash", "enable", ".")
    run_command("sh", "-ec", removal, cwd=root)
    cluster.run_exnode("trash", "restore", ".", check=False)
    result = run_command("sh", "-ec", f"{GIT} commit --allow-empty -m 2", cwd=root, check=False)
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("journal_mode", ["delete", pytest.param("memory", id="control")])
def test_database_keeps_its_commits_after_restore(cluster, journal_mode):
    """The removal of data.csv does not include the journal of an earlier commit."""
    root = create_cluster(cluster)
    cluster.run_exnode("trash", "enable", ".")
    (root / "data.csv").touch()
    run_command("/usr/bin/python3", "-c", JOB_SCRIPT, journal_mode, cwd=root)
    entry, = cluster.query_json("trash", "list", "data.csv")["entries"]
    cluster.run_exnode("trash", "restore", ".", "--removal", entry["removal"])
    row_count = int(run_command("sqlite3", root / "db", "select count(*) from results").stdout)
    assert row_count == 3, f"{row_count=}"


@pytest.mark.parametrize("last_line", [pytest.param("os.rmdir('work')", id="removed_directory"),
                                       pytest.param("", id="kept_directory")])
def test_own_database_returns_without_its_journal(cluster, last_line):
    """The process has created and removed both files without a listing."""
    root = create_cluster(cluster)
    cluster.run_exnode("trash", "enable", ".")
    run_command("/usr/bin/python3", "-c", OWN_DATABASE_SCRIPT + last_line, cwd=root)
    entry, = cluster.query_json("trash", "list", "work/db")["entries"]
    cluster.run_exnode("trash", "restore", "work", "--removal", entry["removal"])
    assert [path.name for path in root.glob("work/*")] == ["db"]
    assert run_command("sqlite3", root / "work/db", "select * from results").stdout == "1\n"
