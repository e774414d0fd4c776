"""SU1 and SU5: trees in which real programs have run return as their last removal found them."""

import contextlib
import os
import random
import shutil
import sqlite3

import pytest

from support import USER_ID, create_directory, format_result, make_depot_option, run_command

ROUND_COUNT, STEPS_PER_ROUND = 4, 6
DIRECTORIES = (".", "data", "data/raw", "paper")
GIT = "HOME=. git -c user.name=test -c user.email=test@example.org -c gc.auto=0"
REMOVALS = ("rm -rf study", "find study -delete",
            "/usr/bin/python3 -c 'import shutil; shutil.rmtree(\"study\")'")
# One process commits and then removes the tree.
COMMIT_AND_REMOVE = """/usr/bin/python3 -c '
import shutil, sqlite3
connection = sqlite3.connect("study/last.db")
connection.executescript("create table if not exists t(a); insert into t values (1)")
connection.close()
shutil.rmtree("study")'"""


def create_home(cluster):
    cluster.create("--no-throttle", "--depot-capacity=256MiB", make_depot_option(3), mount_count=2)
    home = create_directory(cluster.mounts[0] / "home", USER_ID)
    cluster.run_exnode("trash", "enable", home, user=USER_ID)
    return home


def run_shell(directory, script):
    return run_command("sh", "-ec", script, user=USER_ID, cwd=directory).stdout


def describe_tree(root):
    return {str(path.relative_to(root)): path.is_file() and (path.stat().st_ino, path.read_bytes())
            for path in root.rglob("*")}


def run_random_step(generator, study, row_counts):
    """Runs one program in `study`, and counts its committed rows by database in `row_counts`."""
    directory = generator.choice(DIRECTORIES)
    name = f"{directory}/file{generator.randrange(3)}"
    text = generator.getrandbits(32)
    journal_mode = generator.choice(("delete", "wal"))
    database = f"{directory}/{journal_mode}.db"
    commit = (f"sqlite3 {database} 'pragma journal_mode={journal_mode}; "
              "create table if not exists t(a); insert into t values (1)'")
    script = generator.choice((
        commit,
        commit,
        f"echo {text} > paper/text; cd paper; {GIT} init -q; {GIT} add text; {GIT} commit -qm a",
        f"echo {text} > {name}.swp; echo {text} > {name}.new; mv {name}.new {name}; rm {name}.swp",
        f"echo {text} > {name}; sed -i s/1/2/ {name}",
        f"touch {name}; rm {name}",
        f"rm -rf {directory}/build; mkdir {directory}/build; touch {directory}/build/{text}"))
    run_shell(study, script)
    if script == commit:
        row_counts[database] = row_counts.get(database, 0) + 1


@pytest.mark.parametrize("seed", range(2))
def test_restore_equals_the_removed_tree(cluster, seed):
    generator = random.Random(seed)
    create_home(cluster)
    row_counts = {}
    run_shell(cluster.mounts[0] / "home", "mkdir -p study/data/raw study/paper")
    for round_index in range(ROUND_COUNT):
        for _ in range(STEPS_PER_ROUND):
            run_random_step(generator, generator.choice(cluster.mounts) / "home/study", row_counts)
        home, other_home = (mount / "home" for mount in generator.sample(cluster.mounts, 2))
        expected = describe_tree(home / "study")
        run_shell(home, REMOVALS[(seed + round_index) % len(REMOVALS)])
        if round_index % 2:
            run_shell(other_home, "mkdir -p study/data; touch study/lock; rm study/lock")
        result = cluster.run_exnode("trash", "restore", other_home / "study", user=USER_ID)
        assert describe_tree(home / "study") == expected, format_result(result)
        has_entries = bool(cluster.query_json("trash", "list", home)["entries"])
        assert ("stay in the trash" in result.stderr) == has_entries, format_result(result)
        cluster.run_exnode("trash", "restore", home / "study", user=USER_ID, check=False)
        assert describe_tree(home / "study") == expected, "the repeated restore changed the tree"
        for database, row_count in row_counts.items():
            query = f"sqlite3 study/{database} 'select count(*) from t'"
            assert int(run_shell(home, query)) == row_count, database
        run_shell(home / "study/paper", f"[ ! -e .git ] || {GIT} commit -qm b --allow-empty")


def test_journal_of_the_removing_process_stays_in_the_trash(cluster):
    home = create_home(cluster)
    run_shell(home, f"mkdir study; {COMMIT_AND_REMOVE}")
    cluster.run_exnode("trash", "restore", home / "study", user=USER_ID)
    assert os.listdir(home / "study") == ["last.db"]
    with contextlib.closing(sqlite3.connect(home / "study/last.db")) as connection:
        assert connection.execute("select count(*) from t").fetchone() == (1,)


def test_program_that_lists_again_after_each_name_makes_one_removal(cluster):
    home = create_home(cluster)
    run_shell(home, "mkdir study; touch study/a study/b study/c")
    while names := os.listdir(home / "study"):
        os.unlink(home / "study" / names[0])
    os.rmdir(home / "study")
    cluster.run_exnode("trash", "restore", home / "study")
    assert sorted(os.listdir(home / "study")) == ["a", "b", "c"]


def test_several_removals_need_a_selection(cluster):
    home = create_home(cluster)
    run_shell(home, "mkdir -p study/raw; touch study/a study/raw/b study/c; "
                    "sqlite3 study/r.db 'create table t(a)'; rm study/a study/raw/b; rm study/c")

    def restore(*options):
        return cluster.run_exnode("trash", "restore", home / "study", *options, user=USER_ID,
                                  check=False)

    removals = {os.path.basename(entry["path"]): entry["removal"]
                for entry in cluster.query_json("trash", "list", home)["entries"]}
    for result in restore(), restore("--removal", "123"):
        assert result.returncode == 1 and sorted(describe_tree(home / "study")) == ["r.db", "raw"]
        assert all(f"--removal {removal}" in result.stderr for removal in removals.values())
    result = restore("--removal", removals["a"])
    assert sorted(describe_tree(home / "study")) == ["a", "r.db", "raw", "raw/b"]
    assert result.returncode == 0 and "2 other entries" in result.stderr, format_result(result)
    assert restore("--removal", "all").returncode == 0
    assert cluster.query_json("trash", "list", home)["entries"] == []


def test_selected_removal_brings_back_the_directories_of_others(cluster):
    home = create_home(cluster)
    run_shell(home, "mkdir -p study/raw; touch study/raw/a; rm study/raw/a; rmdir -p study/raw")
    entry = cluster.query_json("trash", "list", home)["entries"][-1]
    cluster.run_exnode("trash", "restore", home / "study", "--removal", entry["removal"],
                       user=USER_ID)
    assert (home / "study/raw/a").exists()


@pytest.mark.parametrize("path", ["notes", "notes/inner/file"])
def test_restore_refuses_a_new_directory_that_admits_more_users(cluster, path):
    home = create_home(cluster)
    run_shell(home, "mkdir -m 700 notes; mkdir notes/inner; echo secret > notes/inner/file; "
                    "rm -r notes; mkdir -m 755 notes")
    result = cluster.run_exnode("trash", "restore", home / path, user=USER_ID, check=False)
    assert result.returncode == 1 and "admits other users" in result.stderr, format_result(result)
    assert os.listdir(home / "notes") == []
    (home / "notes").chmod(0o700)
    cluster.run_exnode("trash", "restore", home / path, user=USER_ID)
    assert (home / "notes/inner/file").read_text() == "secret\n"


def test_repeated_restore_to_another_path_adds_no_earlier_version(cluster):
    home = create_home(cluster)
    for name in ("earlier", "later"):
        create_directory(home / "study").joinpath(name).touch()
        shutil.rmtree(home / "study")
    for _ in range(2):
        cluster.run_exnode("trash", "restore", home / "study", "--to", home / "copy", check=False)
        assert os.listdir(home / "copy") == ["later"]
