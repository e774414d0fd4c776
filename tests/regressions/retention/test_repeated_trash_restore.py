"""NT8: `trash restore` of a directory that is back already."""

import pytest

from support import make_depot_option, run_command


@pytest.mark.parametrize("repeats_restore", [pytest.param(True, id="repeated"),
                                             pytest.param(False, id="control")])
def test_repeated_restore_keeps_later_commit(cluster, repeats_restore):
    """The same command does not bring back the journal of a commit that followed the first."""
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(3))
    cluster.run_exnode("trash", "enable", ".")
    work = cluster.mounts[0] / "work"
    work.mkdir()
    run_command("sqlite3", work / "db", "create table results(value)")
    run_command("rm", "-r", work)
    cluster.run_exnode("trash", "restore", work)
    run_command("sqlite3", work / "db", "insert into results values (1)")
    if repeats_restore:
        cluster.run_exnode("trash", "restore", work, check=False)
    row_count = int(run_command("sqlite3", work / "db", "select count(*) from results").stdout)
    assert row_count == 1, f"{row_count=}"
