"""NT3 to NT7: what `trash restore` brings back of a removed directory, and what it reports."""

import os

import pytest

from support import USER_ID, create_directory, format_result, make_depot_option, run_command

OTHER_USER_ID = 1002
JOB_SCRIPT = """
import glob, os, shutil, sqlite3, subprocess, sys
for path in glob.glob("work/*.tmp"):
    os.remove(path)
database = sqlite3.connect("work/db", isolation_level=None)
database.execute("create table results(value)")
for _ in range(3):
    database.execute("insert into results values (1)")
database.close()
subprocess.run(sys.argv[1:], check=True)
shutil.rmtree("work")
"""


def create_home(cluster):
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(3))
    cluster.run_exnode("trash", "enable", ".")
    return create_directory(cluster.mounts[0] / "home", USER_ID)


def run_shell(directory, script, user=USER_ID, check=True):
    return run_command("sh", "-ec", script, user=user, cwd=directory, check=check)


@pytest.mark.parametrize("command", [pytest.param("ls work", id="listing_by_other_process"),
                                     pytest.param("true", id="control")])
def test_restored_database_keeps_its_commits(cluster, command):
    """NT3: the journal was gone before the job listed and removed the directory."""
    home = create_home(cluster)
    run_shell(home, "mkdir work; touch work/old.tmp")
    run_command("/usr/bin/python3", "-c", JOB_SCRIPT, *command.split(), user=USER_ID, cwd=home)
    cluster.run_exnode("trash", "restore", home / "work", user=USER_ID)
    names = sorted(os.listdir(home / "work"))
    row_count = int(run_shell(home, "sqlite3 work/db 'select count(*) from results'").stdout)
    assert row_count == 3, f"{row_count=}, restored names: {names}"


@pytest.mark.parametrize("mode", [pytest.param(0o700, id="closed_parent"),
                                  pytest.param(0o755, id="control")])
def test_owner_restores_tree_from_closed_directory(cluster, mode):
    """NT4: the owner gets the tree's files, or a message."""
    home = create_home(cluster)
    lab = create_directory(cluster.mounts[0] / "lab")
    lab.chmod(0o777)
    run_shell(lab, "mkdir work; touch work/file; rm -r work")
    lab.chmod(mode)
    result = cluster.run_exnode("trash", "restore", lab / "work", "--to", home / "work",
                                user=USER_ID, check=False)
    assert (home / "work/file").exists() or result.stderr, format_result(result)


@pytest.mark.parametrize("owner", [pytest.param(OTHER_USER_ID, id="other_owner"),
                                   pytest.param(USER_ID, id="control")])
def test_restore_reports_entries_of_other_users(cluster, owner):
    """NT5: a restore says that a part of the removal stays in the trash."""
    home = create_home(cluster)
    run_shell(home, "mkdir work; touch work/first work/second")
    os.chown(home / "work/second", owner, owner)
    run_command("rm", "-r", home / "work")
    result = cluster.run_exnode("trash", "restore", home / "work", user=USER_ID, check=False)
    assert (home / "work/second").exists() or result.stderr, format_result(result)


@pytest.mark.parametrize("later_script", [pytest.param("mkdir -m 777 work", id="foreign_directory"),
                                          pytest.param("true", id="control")])
def test_restore_gives_no_other_user_write_access(cluster, later_script):
    """NT6: a user who could not write the removed directory cannot replace its restored files."""
    scratch = create_directory(create_home(cluster).parent / "scratch")
    scratch.chmod(0o1777)
    run_shell(scratch, "mkdir -m 755 work; echo original > work/run.sh; rm -r work")
    run_shell(scratch, later_script, OTHER_USER_ID)
    cluster.run_exnode("trash", "restore", scratch / "work", user=USER_ID, check=False)
    result = run_shell(scratch, "rm work/run.sh", OTHER_USER_ID, check=False)
    assert result.returncode != 0, f"user {OTHER_USER_ID} has removed the restored file"


@pytest.mark.parametrize("lists_others", [pytest.param(True, id="other_listings"),
                                          pytest.param(False, id="control")])
def test_restore_undoes_removal_in_batches(cluster, lists_others):
    """NT7: one process lists a directory again after each batch, as Go's os.RemoveAll does.

    In a large tree, it lists thousands of subdirectories between those two listings.
    """
    work = create_directory(create_home(cluster) / "work")
    directories = [create_directory(work / str(index)) for index in range(120)]
    for directory in directories:
        (directory / "first").touch()
        (directory / "second").touch()
    while directories:
        directory = directories.pop()
        while names := os.listdir(directory):
            for other_directory in directories if lists_others and len(names) == 2 else ():
                os.listdir(other_directory)
            (directory / names[0]).unlink()
        directory.rmdir()
    work.rmdir()
    result = cluster.run_exnode("trash", "restore", work, check=False)
    file_count = len(list(work.glob("*/*")))
    assert file_count == 240, f"{file_count=}, {format_result(result)}"
