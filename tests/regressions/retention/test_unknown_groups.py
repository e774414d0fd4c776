"""RT9: permission checks of `exnode` commands for a caller whose groups the mount cannot read."""

import os
import subprocess

import pytest

from support import (USER_ID, check_precondition, create_directory, create_file, make_depot_option,
                     run_command)

STUDENT_ID = 1002
STUDENT_GROUP_ID = 2000
NAMESPACE_CASES = [pytest.param(True, id="pid_namespace"), pytest.param(False, id="control")]


def start_mount(cluster, has_pid_namespace):
    """Returns a mount point of the host. Its process may run in a PID namespace."""
    cluster.create("--no-throttle", "--depot-capacity=64MiB", make_depot_option(3), mount_count=2)
    cluster.stop_processes("mount1")
    shared_directory = create_directory(cluster.directory / "shared")
    run_command("mount", "--bind", "--make-shared", shared_directory, shared_directory)
    mount_point = create_directory(shared_directory / "mount")
    prefix = ["unshare", "--pid", "--kill-child", "--mount-proc", "--propagation", "unchanged"]
    process = subprocess.Popen(
        [*(prefix if has_pid_namespace else []), cluster.binary, "mount", "--config",
         cluster.get_config_path("mount1"), "--mount-point", mount_point, "--ready-fd", "1"],
        stdout=subprocess.PIPE)
    check_precondition(process.stdout.read(1), "the mount did not start")
    return mount_point


def run_as_student(*arguments):
    return run_command("setpriv", "--reuid", STUDENT_ID, "--regid", STUDENT_ID, "--groups",
                       STUDENT_GROUP_ID, *arguments, check=False)


@pytest.mark.parametrize("has_pid_namespace", NAMESPACE_CASES)
@pytest.mark.parametrize("denial", [f"setfacl -m g:{STUDENT_GROUP_ID}:--- exam",
                                    f"chgrp {STUDENT_GROUP_ID} exam; chmod 705 exam"],
                         ids=["acl", "mode"])
def test_snapshot_restore_refuses_denied_group(cluster, has_pid_namespace, denial):
    """A member of a group that a directory denies cannot copy its files out of a snapshot."""
    root = start_mount(cluster, has_pid_namespace)
    exam = create_directory(cluster.mounts[0] / "exam", USER_ID)
    create_file(exam / "answers", b"secret", USER_ID)
    run_command("sh", "-ec", denial, cwd=cluster.mounts[0])
    cluster.run_exnode("snapshot", "create", "daily")
    check_precondition(run_as_student("cat", root / "exam/answers").returncode != 0,
                       "the live file is readable")
    copy = create_directory(cluster.directory / "student", STUDENT_ID) / "copy"
    run_as_student(cluster.binary, "snapshot", "restore", "daily", root / "exam", "--to", copy)
    assert not (copy / "answers").exists(), f"the student read {(copy / 'answers').read_bytes()}"


@pytest.mark.parametrize("has_pid_namespace", NAMESPACE_CASES)
def test_trash_restore_refuses_denied_group(cluster, has_pid_namespace):
    """A member of a group that may not write a directory cannot restore a file into it."""
    root = start_mount(cluster, has_pid_namespace)
    directory = create_directory(cluster.mounts[0] / "graded", USER_ID)
    os.chown(directory, USER_ID, STUDENT_GROUP_ID)
    directory.chmod(0o757)
    home = create_directory(cluster.mounts[0] / "home", STUDENT_ID)
    cluster.run_exnode("trash", "enable", home)
    create_file(home / "essay", b"late", STUDENT_ID).unlink()
    check_precondition(run_as_student("touch", root / "graded/file").returncode != 0,
                       "the directory is writable")
    run_as_student(cluster.binary, "trash", "restore", root / "home/essay", "--to",
                   root / "graded/essay")
    assert os.listdir(directory) == [], f"names={os.listdir(directory)}"


@pytest.mark.parametrize("has_pid_namespace", NAMESPACE_CASES)
def test_snapshot_restore_accepts_granted_group(cluster, has_pid_namespace):
    """A member of a supplementary group restores what that may read, or learns why it cannot."""
    root = start_mount(cluster, has_pid_namespace)
    path = create_file(cluster.mounts[0] / "notes", b"content", USER_ID)
    os.chown(path, USER_ID, STUDENT_GROUP_ID)
    path.chmod(0o640)
    cluster.run_exnode("snapshot", "create", "daily")
    check_precondition(run_as_student("cat", root / "notes").returncode == 0,
                       "the live file is unreadable")
    copy = create_directory(cluster.directory / "student", STUDENT_ID) / "copy"
    result = run_as_student(cluster.binary, "snapshot", "restore", "daily", root / "notes", "--to",
                            copy)
    assert (result.returncode, copy.exists()) == ((1, False) if has_pid_namespace else (0, True))
    assert ("cannot read the groups" in result.stderr) == has_pid_namespace, result.stderr
    # No group can lose a right that the group and all others have.
    path.chmod(0o644)
    cluster.run_exnode("snapshot", "create", "later")
    result = run_as_student(cluster.binary, "snapshot", "restore", "later", root / "notes", "--to",
                            copy.with_name("later"))
    assert result.returncode == 0, result.stderr
