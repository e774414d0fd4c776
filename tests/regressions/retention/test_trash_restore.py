"""Recovery from a user's mistake with `exnode trash restore` and `exnode trash purge`."""

import os
import time

import pytest

from support import (MIB, TIMEOUT_EXIT_CODE, USER_ID, check_precondition, create_directory,
                     create_file, format_result, make_content, make_depot_option, run_command)

COLLABORATOR_ID, LAB_MEMBER_ID = 1002, 1003


def create_home(cluster, has_trash=True):
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(3))
    if has_trash:
        cluster.run_exnode("trash", "enable", ".")
    return create_directory(cluster.mounts[0] / "home", USER_ID)


def run_shell(directory, script):
    return run_command("sh", "-ec", script, user=USER_ID, cwd=directory).stdout


def get_shard(path):
    return path.stat().st_ino >> 48


def remove_and_restore_study(cluster, script, is_trash_enabled_first):
    """Runs `script` in home/study, and then removes and restores that directory."""
    home = create_home(cluster, is_trash_enabled_first)
    study = create_directory(home / "study", USER_ID)
    run_shell(study, script)
    cluster.run_exnode("trash", "enable", ".")
    time.sleep(5)
    run_shell(home, "rm -rf study")
    cluster.run_exnode("trash", "restore", study, user=USER_ID)
    return study


@pytest.mark.parametrize("is_trash_enabled_first", [True, False], ids=["journal_kept", "control"])
def test_restored_database_keeps_its_commits(cluster, is_trash_enabled_first):
    """SU1: a restore does not bring back a journal that SQLite had removed to commit."""
    study = remove_and_restore_study(
        cluster, "sqlite3 r.db 'create table t(a); insert into t values (1), (2), (3)'",
        is_trash_enabled_first)
    names = sorted(os.listdir(study))
    row_count = int(run_shell(study, "sqlite3 r.db 'select count(*) from t'"))
    assert row_count == 3, f"restored names: {names}"


@pytest.mark.parametrize("is_trash_enabled_first", [True, False], ids=["locks_kept", "control"])
def test_restored_repository_accepts_a_commit(cluster, is_trash_enabled_first):
    """SU1: a restore does not bring back lock files that git had removed."""
    commit = "HOME=. git -c user.name=test -c user.email=test@example.org commit --allow-empty -m a"
    study = remove_and_restore_study(cluster, f"HOME=. git init -q; {commit}",
                                     is_trash_enabled_first)
    result = run_command("sh", "-c", commit, user=USER_ID, cwd=study, check=False)
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("removal", ["rm private/file", "rm -r private"],
                         ids=["directory_exists", "control_directory_removed"])
def test_restore_to_other_path_keeps_directory_acl(cluster, removal):
    """SU2: a member of the group whom the directory's ACL excludes cannot read the result."""
    home = create_home(cluster)
    os.chown(home, USER_ID, LAB_MEMBER_ID)
    home.chmod(0o2770)
    run_shell(home, f"mkdir -m 700 private; setfacl -m u:{COLLABORATOR_ID}:rx private; "
                    "echo secret > private/file")

    def read_as_member(path):
        return run_command("cat", path, user=LAB_MEMBER_ID, check=False).stdout

    check_precondition(not read_as_member(home / "private/file"), "the original is readable")
    run_shell(home, removal)
    cluster.run_exnode("trash", "restore", home / "private", "--to", home / "copy", user=USER_ID)
    assert not read_as_member(home / "copy/file"), run_command("getfacl", home / "copy").stdout


@pytest.mark.parametrize("removal", ["rm private/file", "rm -r private"],
                         ids=["directory_exists", "control_directory_removed"])
def test_restore_by_root_keeps_directory_owner(cluster, removal):
    """SU2: a user can read the files that root has restored for that user."""
    home = create_home(cluster)
    run_shell(home, f"mkdir -m 700 private; echo content > private/file; {removal}")
    cluster.run_exnode("trash", "restore", home / "private", "--to", home / "copy")
    assert (home / "copy").stat().st_uid == USER_ID


@pytest.mark.parametrize("tries_snapshot", [True, False], ids=["failed_snapshot_copy", "control"])
def test_failed_snapshot_restore_leaves_no_version_in_trash(cluster, tries_snapshot):
    """SU3: the partial copy of a failed snapshot restore does not pass for the removed file."""
    home = create_home(cluster)
    expected = make_content("model", 24 * MIB)
    path = create_file(home / "model.nc", expected, USER_ID)
    cluster.run_exnode("quota", "set", "--user", USER_ID, "--bytes", "40MiB")
    cluster.run_exnode("snapshot", "create", "daily")
    run_shell(home, "rm model.nc")
    if tries_snapshot:
        result = cluster.run_exnode("snapshot", "restore", "daily", path, user=USER_ID, check=False)
        check_precondition("quota" in result.stderr, format_result(result))
    cluster.run_exnode("trash", "restore", path, user=USER_ID)
    is_intact = path.read_bytes() == expected
    assert is_intact, f"size={path.stat().st_size}, expected_size={len(expected)}"


@pytest.mark.parametrize("is_other_shard", [True, False], ids=["other_shard", "control"])
def test_restore_past_project_quota_fails(cluster, is_other_shard):
    """SU4: a restore that would exceed the target's project quota ends, and names the quota."""
    home = create_home(cluster)
    lab = create_directory(home / "lab", USER_ID)
    cluster.run_exnode("project", "create", "lab", lab)
    cluster.run_exnode("quota", "set", "--project", "lab", "--bytes", "1MiB")
    directories = (create_directory(home / f"d{index}", USER_ID) for index in range(64))
    source = next(path for path in directories
                  if (get_shard(path) != get_shard(lab)) == is_other_shard)
    create_file(source / "file", bytes(2 * MIB), USER_ID).unlink()
    result = cluster.run_exnode("trash", "restore", source / "file", "--to", lab / "file",
                                user=USER_ID, timeout=20, check=False)
    assert result.returncode != TIMEOUT_EXIT_CODE and "quota" in result.stderr, \
        format_result(result)


@pytest.mark.parametrize("later_script", [
    pytest.param("mkdir out; touch out/job.lock; rm out/job.lock", id="later_removal"),
    pytest.param("mkdir out; rmdir out", id="removed_again"),
    pytest.param("mkdir out", id="control"),
])
def test_restore_does_not_skip_a_tree_silently(cluster, later_script):
    """SU5: a restore brings back the removed tree, or says that entries stay in the trash."""
    home = create_home(cluster)
    run_shell(home, f"mkdir -p out/plots; echo 1 > out/result; echo 2 > out/plots/figure; "
                    f"rm -r out; {later_script}")
    result = cluster.run_exnode("trash", "restore", home / "out", user=USER_ID, check=False)
    is_restored = (home / "out/result").exists() and (home / "out/plots/figure").exists()
    assert is_restored or result.stderr, f"exit_code={result.returncode}, stdout={result.stdout!r}"


@pytest.mark.parametrize("age", ["0s", pytest.param("1s", id="control")])
def test_purge_spares_entries_older_than_since(cluster, age):
    """SU11: `--since 0s` is refused or selects nothing."""
    home = create_home(cluster)
    run_shell(home, "echo 1 > file; rm file")
    time.sleep(2)
    cluster.run_exnode("trash", "purge", home, "--since", age, user=USER_ID, check=False)
    assert len(cluster.query_json("trash", "list", home)["entries"]) == 1


@pytest.mark.parametrize("suffix", ["/", pytest.param("/.", id="control")])
def test_trailing_slash_follows_symbolic_link(cluster, suffix):
    """SU12: `link/`, as the shell completes it, names the directory, as it does for `usage`."""
    home = create_home(cluster)
    run_shell(home, "mkdir lab; ln -s lab link; echo 1 > lab/file; rm lab/file")
    entries = cluster.query_json("trash", "list", f"{home}/link{suffix}", user=USER_ID)["entries"]
    assert len(entries) == 1


@pytest.mark.parametrize("command", ["trash restore", "snapshot restore daily"],
                         ids=["trash", "snapshot"])
@pytest.mark.parametrize("target", ["recovered/", pytest.param("recovered/file", id="control")],
                         ids=["slash", "control"])
def test_target_with_trailing_slash_is_no_file(cluster, command, target):
    """SU12: like cp, a restore of a file to `recovered/` makes no file named `recovered`."""
    home = create_home(cluster)
    run_shell(home, "echo 1 > file")
    cluster.run_exnode("snapshot", "create", "daily")
    run_shell(home, "rm file")
    cluster.run_exnode(*command.split(), home / "file", "--to", f"{home}/{target}", user=USER_ID,
                       check=False)
    assert not (home / "recovered").is_file()


def test_failed_copy_of_a_tree_leaves_no_partial_file(cluster):
    """SU3: a file that exceeds the quota is neither in the copy nor in the trash."""
    home = create_home(cluster)
    tree = create_directory(home / "tree", USER_ID)
    create_file(tree / "large", bytes(24 * MIB), USER_ID)
    create_file(tree / "empty", b"", USER_ID)
    cluster.run_exnode("quota", "set", "--user", USER_ID, "--bytes", "40MiB")
    cluster.run_exnode("snapshot", "create", "daily")
    result = cluster.run_exnode("snapshot", "restore", "daily", tree, "--to", home / "copy",
                                user=USER_ID, check=False)
    assert result.returncode == 1 and "copy/large" in result.stderr, format_result(result)
    assert (sorted(os.listdir(home)), os.listdir(home / "copy")) == (["copy", "tree"], ["empty"])
    assert cluster.query_json("trash", "list", home)["entries"] == []
