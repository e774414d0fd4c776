"""SU5 and RT6: which entries `trash restore` selects, and the directories that it creates."""

import os
import shutil
import signal
import subprocess

import pytest

from support import (USER_ID, check_precondition, create_directory, make_depot_option, run_command,
                     wait_until)

OTHER_USER_ID = 1002
LAB_GROUP_ID = 2000


def create_home(cluster):
    cluster.create("--no-throttle", "--depot-capacity=64MiB", make_depot_option(3))
    home = create_directory(cluster.mounts[0] / "home", USER_ID)
    cluster.run_exnode("trash", "enable", home, "--keep", "1d", user=USER_ID)
    return home


def run_shell(directory, script):
    return run_command("sh", "-ec", script, user=USER_ID, cwd=directory)


def read_tree(root):
    return {str(path.relative_to(root)): path.read_text().strip()
            for path in root.rglob("*") if path.is_file()}


@pytest.mark.parametrize("later_script", [
    pytest.param("touch results/lock; rm results/lock", id="removed_file"),
    pytest.param("echo 1 > results/log; sed -i s/1/2/ results/log", id="replaced_file"),
    pytest.param("touch results/log", id="control"),
])
def test_restore_into_recreated_directory(cluster, later_script):
    """SU5: a restore takes the newest version of each name at or below the path."""
    home = create_home(cluster)
    run_shell(home, "mkdir -p results/run; echo a > results/a; echo b > results/run/b; "
                    f"rm -r results; mkdir results; {later_script}")
    result = cluster.run_exnode("trash", "restore", home / "results", user=USER_ID, check=False)
    files = read_tree(home / "results")
    assert (files.get("a"), files.get("run/b")) == ("a", "b"), (
        f"files={files}, exit_code={result.returncode}, output={result.stdout + result.stderr!r}")


@pytest.mark.parametrize("has_directory", [pytest.param(True, id="existing_directory"),
                                           pytest.param(False, id="control")])
def test_restore_by_id_selects_that_version(cluster, has_directory):
    """SU5: `--id` restores the files of the selected version of a directory, or fails."""
    home = create_home(cluster)
    for version in ("first", "second"):
        run_shell(home, f"mkdir results; echo {version} > results/table; rm -r results")
    entries = cluster.query_json("trash", "list", home, user=USER_ID)["entries"]
    oldest_entry = min((entry for entry in entries if entry["type"] == "directory"),
                       key=lambda entry: entry["removed_at"])
    if has_directory:
        run_shell(home, "mkdir results")
    result = cluster.run_exnode("trash", "restore", home / "results", "--id", oldest_entry["id"],
                                user=USER_ID, check=False)
    files = read_tree(home / "results")
    assert files == ({"table": "first"} if result.returncode == 0 else {}), (
        f"files={files}, exit_code={result.returncode}, output={result.stdout!r}")


@pytest.mark.parametrize("has_later_directory", [pytest.param(True, id="later_directory"),
                                                 pytest.param(False, id="control")])
def test_restore_of_one_file_brings_back_its_own_directory(cluster, has_later_directory):
    """SU5: a file from a directory of mode 0700 does not return into a later one of mode 0755."""
    home = create_home(cluster)
    run_shell(home, "mkdir -m 700 notes; echo private > notes/file; rm -r notes")
    if has_later_directory:
        run_shell(home, "mkdir notes; rmdir notes")
    cluster.run_exnode("trash", "restore", home / "notes/file", user=USER_ID)
    result = run_command("cat", home / "notes/file", user=OTHER_USER_ID, check=False)
    assert result.returncode != 0, (
        f"user {OTHER_USER_ID} read {result.stdout!r}; mode={(home / 'notes').stat().st_mode:o}")


@pytest.mark.parametrize("options", [pytest.param(("--to", "copy"), id="other_target"),
                                     pytest.param((), id="control")])
def test_interrupted_restore_can_be_repeated(cluster, options):
    """RT6: the same command completes a restore that a signal has interrupted."""
    home = create_home(cluster)
    depth = 300  # A restore takes one round trip for each level.
    (leaf_directory := home.joinpath("tree", *["d"] * depth)).mkdir(parents=True)
    (leaf_directory / "file").write_text("content")
    shutil.rmtree(home / "tree")
    command = [cluster.binary, "trash", "restore", "tree", *options]
    target = home / (options[1] if options else "tree")
    process = subprocess.Popen(command, cwd=home)
    wait_until(target.exists, 10, interval=0.001)
    process.send_signal(signal.SIGTERM)
    process.wait(10)
    restored_path = target.joinpath(*["d"] * depth, "file")
    check_precondition(not restored_path.exists(), "the restore ended before the signal")
    result = run_command(*command, cwd=home, check=False)
    assert restored_path.exists(), f"exit_code={result.returncode}, stderr={result.stderr!r}"


@pytest.mark.parametrize("removal", [pytest.param("rm lab/file", id="existing_directory"),
                                     pytest.param("rm -r lab", id="control")])
def test_restore_to_other_path_keeps_group_of_directory(cluster, removal):
    """RT6: `--to` does not pass the rights of a directory's group to the caller's primary group."""
    home = create_home(cluster)
    lab = create_directory(home / "lab", USER_ID)
    os.chown(lab, USER_ID, LAB_GROUP_ID)
    lab.chmod(0o750)
    run_shell(home, f"echo private > lab/file; {removal}")
    run_command("setpriv", "--reuid", USER_ID, "--regid", USER_ID, "--groups", LAB_GROUP_ID,
                cluster.binary, "trash", "restore", "lab", "--to", "copy", cwd=home)
    result = run_command("setpriv", "--reuid", OTHER_USER_ID, "--regid", USER_ID, "--clear-groups",
                         "cat", home / "copy/file", check=False)
    status = (home / "copy").stat()
    assert result.returncode != 0, (
        f"user {OTHER_USER_ID} read {result.stdout!r}; "
        f"gid={status.st_gid}, mode={status.st_mode:o}")
