"""Permission checks that overlap an update of the kernel's mode or ACL."""

import errno
import multiprocessing
import os
import signal
import time
from pathlib import Path

import pytest

from mount.test_pid_namespace import create_cluster
from names.test_stale_kernel_state import ACL_NAME, start_cluster
from small_cluster import get_pids, resume_processes, suspend_mount
from support import (USER_ID, capture_error, create_directory, run_command, start_workers,
                     switch_user)


def test_paused_mount_denies_access_after_chmod(cluster):
    directory, other_directory = (mount / "directory" for mount in start_cluster(cluster))
    (create_directory(other_directory) / "file").write_text("content")
    mount_pid = cluster.get_processes()["mount0"]["pid"]
    barrier = multiprocessing.Barrier(2, timeout=60)
    descriptor = os.open(directory, os.O_PATH)

    def open_file(_):
        switch_user(USER_ID)
        barrier.wait()
        return capture_error(lambda: os.open("file", os.O_RDONLY, dir_fd=descriptor))

    collect_results = start_workers(open_file, 1)
    time.sleep(0.7)
    other_directory.chmod(0o700)
    time.sleep(0.5)
    capture_error(os.getxattr, f"/proc/self/fd/{descriptor}", ACL_NAME)
    suspend_mount(mount_pid)
    time.sleep(0.05)
    barrier.wait()
    time.sleep(1.3)
    os.kill(mount_pid, signal.SIGCONT)
    assert collect_results() == ["EACCES"]


@pytest.mark.parametrize("changed_name, is_search", [
    ("directory", True), ("directory", False), ("directory/file", False)])
@pytest.mark.parametrize("change", ["chmod", "chown"])
def test_change_during_pause_denies_waiting_open(cluster, change, changed_name, is_search):
    """NP1: the revocation arrives with the resumed mount's renewal, beside the waiting GETATTR."""
    root, other_root = start_cluster(cluster)
    (create_directory(other_root / "directory") / "file").write_text("content")
    if change == "chown":
        os.chown(other_root / changed_name, USER_ID, USER_ID)
        (other_root / changed_name).chmod(0o700)
    mount_pid = cluster.get_processes()["mount0"]["pid"]
    barrier = multiprocessing.Barrier(2, timeout=60)
    descriptor = os.open(root / changed_name, os.O_PATH)

    def open_file(_):
        switch_user(USER_ID)
        barrier.wait()
        if is_search:
            return capture_error(lambda: os.open("file", os.O_RDONLY, dir_fd=descriptor))
        return capture_error(os.open, f"/proc/self/fd/{descriptor}", os.O_RDONLY)

    collect_results = start_workers(open_file, 1)
    time.sleep(0.7)
    suspend_mount(mount_pid)
    if change == "chown":
        os.chown(other_root / changed_name, 0, 0)
    else:
        (other_root / changed_name).chmod(0o700)
    barrier.wait()
    time.sleep(0.3)
    os.kill(mount_pid, signal.SIGCONT)
    assert collect_results() == ["EACCES"]


def find_mount_process(cluster, root):
    """For the first result of create_cluster, which may be below /proc/PID of `unshare`."""
    if root == cluster.mounts[0]:
        return get_pids(cluster)["mount0"]
    parent = root.parts[2]
    return int(Path(f"/proc/{parent}/task/{parent}/children").read_text())


@pytest.mark.parametrize("has_pid_namespace", [False, True])
def test_change_during_pause_denies_waiting_checks(cluster, has_pid_namespace):
    """NP1: `access` and `chdir` send no request after the GETATTR that the kernel ignores."""
    root, other_root = create_cluster(cluster, has_pid_namespace)
    os.chdir(root)
    changes = {
        "chmod": (0, 0, 0o755, lambda path: path.chmod(0o700)),
        "chown": (USER_ID, 0, 0o700, lambda path: os.chown(path, 0, -1)),
        "chgrp": (0, USER_ID, 0o750, lambda path: os.chown(path, -1, 0)),
    }
    calls = {
        "access": lambda descriptor: check_read_access(f"/proc/self/fd/{descriptor}"),
        "chdir": os.fchdir,
        "search": lambda descriptor: os.stat("file", dir_fd=descriptor),
    }
    cases = {f"{change}-{call}": (changes[change], calls[call])
             for change in changes for call in calls}
    for name, ((user, group, mode, _), _) in cases.items():
        (create_directory(other_root / name) / "file").touch()
        os.chown(other_root / name, user, group)
        (other_root / name).chmod(mode)
    descriptors = [os.open(name, os.O_PATH) for name in cases]
    mount_pid = find_mount_process(cluster, root)
    barrier = multiprocessing.Barrier(len(cases) + 1, timeout=60)

    def run_call(index):
        switch_user(USER_ID)
        name, (_, call) = list(cases.items())[index]
        first_error = capture_error(call, descriptors[index])
        barrier.wait()
        barrier.wait()
        return name, (first_error, capture_error(call, descriptors[index]))

    collect_results = start_workers(run_call, len(cases))
    barrier.wait()
    time.sleep(0.7)
    suspend_mount(mount_pid)
    for name, ((*_, apply_change), _) in cases.items():
        apply_change(other_root / name)
    barrier.wait()
    time.sleep(0.3)
    resume_processes(mount_pid)
    assert dict(collect_results()) == dict.fromkeys(cases, (None, "EACCES"))


def test_user_whom_both_acls_deny_cannot_read(cluster):
    root = start_cluster(cluster)[0]
    for index in range(20):
        path = root / str(index)
        path.write_text("content")
        run_command("setfacl", "--set", f"u::rw,u:{USER_ID}:-,g::r,o::r", path)
        stop_event = multiprocessing.Event()

        def read_file(_):
            switch_user(USER_ID)
            errors = set()
            while not stop_event.wait(0.001):
                errors.add(capture_error(path.read_text))
            return errors

        collect_results = start_workers(read_file, 2)
        time.sleep(0.2)
        run_command("setfacl", "--set", "u::rw,g::-,o::-", path)
        stop_event.set()
        assert set.union(*collect_results()) <= {"EACCES"}


def check_read_access(name):
    if not os.access(name, os.R_OK):
        raise PermissionError(errno.EACCES, name)


DIRECTORY_CALLS = {
    "access": check_read_access,
    "search": lambda name: os.stat(f"{name}/file"),
    "opendir": os.listdir,
}


@pytest.mark.parametrize("changing_mount", [0, 1])
@pytest.mark.parametrize("has_pid_namespace", [False, True])
def test_user_whom_both_acls_deny_cannot_use_directory(cluster, has_pid_namespace, changing_mount):
    mounts = create_cluster(cluster, has_pid_namespace)
    os.chdir(mounts[0])
    permitted_calls = []
    for index, call_name in enumerate(10 * list(DIRECTORY_CALLS)):
        path = create_directory(mounts[changing_mount] / str(index))
        (path / "file").touch()
        run_command("setfacl", "--set", f"u::rwx,u:{USER_ID}:-,g::rx,o::rx", path)
        barrier, stop_event = multiprocessing.Barrier(3), multiprocessing.Event()

        def repeat_call(_):
            switch_user(USER_ID)
            errors = {capture_error(DIRECTORY_CALLS[call_name], path.name)}
            barrier.wait()
            while not stop_event.is_set():
                errors.add(capture_error(DIRECTORY_CALLS[call_name], path.name))
            return errors

        collect_results = start_workers(repeat_call, 2)
        barrier.wait()
        run_command("setfacl", "--set", "u::rwx,g::-,o::-", path)
        stop_event.set()
        if set.union(*collect_results()) != {"EACCES"}:
            permitted_calls.append(call_name)
    assert permitted_calls == [], permitted_calls
