"""Callers outside the mount's PID namespace, and lost writes across a restart of the mount."""

import concurrent.futures
import ctypes
import errno
import fcntl
import multiprocessing
import os
import struct
import subprocess
import sys
import time
from pathlib import Path

import pytest

from support import (USER_ID, capture_error, check_precondition, create_directory, create_file,
                     libc, make_depot_option, run_command, run_workers, start_workers, wait_until)

SYS_IO_SETUP, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = 206, 208, 209
IOCB_CMD_PWRITE = 1
UNMAPPED_ADDRESS = 4096
GROUP_ID = 2000
CAPABILITY_XATTR = b"security.capability"
RECORD, RECORD_COUNT = b"record\n", 300


def create_cluster(cluster, has_pid_namespace):
    """Starts two mounts, and returns their paths. The first may run as in a container."""
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    if not has_pid_namespace:
        return cluster.mounts
    cluster.stop_processes("mount0")
    process = subprocess.Popen(
        ["unshare", "--pid", "--kill-child", "--mount-proc", cluster.binary, "mount", "--config",
         cluster.get_config_path("mount0"), "--ready-fd", "1"], stdout=subprocess.PIPE)
    check_precondition(process.stdout.read(1), "the mount did not start in a PID namespace")
    return [Path(f"/proc/{process.pid}/root{cluster.mounts[0]}"), cluster.mounts[1]]


def submit_failing_appends(path, is_finished, other_call, direct_flag_source):
    """Submits AIO appends that fail with EFAULT until `is_finished` is set."""
    descriptor = os.open(path, os.O_WRONLY | (os.O_DIRECT if direct_flag_source == "open" else 0))
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND | (os.O_DIRECT if direct_flag_source else 0))
    context = ctypes.c_ulong()
    check_precondition(libc.syscall(SYS_IO_SETUP, 1, ctypes.byref(context)) == 0, "io_setup failed")
    control_block = ctypes.create_string_buffer(struct.pack(
        "16xH2xIQQ24x", IOCB_CMD_PWRITE, descriptor, UNMAPPED_ADDRESS, 100))
    pointer = ctypes.c_void_p(ctypes.addressof(control_block))
    event, count = ctypes.create_string_buffer(32), ctypes.c_long(1)
    while not is_finished.is_set():
        if other_call:
            assert libc.fgetxattr(descriptor, CAPABILITY_XATTR, None, 0) == -1
            assert ctypes.get_errno() == errno.ENODATA
        if other_call == "removexattr":  # The requests of an ftruncate that is then killed.
            assert capture_error(os.removexattr, descriptor, CAPABILITY_XATTR)
        if libc.syscall(SYS_IO_SUBMIT, context, count, ctypes.byref(pointer)) == 1:
            libc.syscall(SYS_IO_GETEVENTS, context, count, count, event, None)


@pytest.mark.parametrize("other_call, direct_flag_source", [
    (None, "open"), ("getxattr", "open"), (None, "fcntl"), ("getxattr", "fcntl"),
    ("getxattr", None), ("removexattr", "fcntl")])
def test_failed_aio_write_keeps_synced_appends(cluster, other_call, direct_flag_source):
    """A failed AIO write removes no record that another mount has appended and synced."""
    paths = [mount / "log" for mount in create_cluster(cluster, has_pid_namespace=True)]
    paths[1].touch()
    is_finished = multiprocessing.Event()
    collect_results = start_workers(
        lambda _: submit_failing_appends(paths[0], is_finished, other_call, direct_flag_source), 1)
    time.sleep(0.5)
    with open(paths[1], "ab", buffering=0) as file:
        for _ in range(RECORD_COUNT):
            file.write(RECORD)
            os.fsync(file.fileno())
    is_finished.set()
    collect_results()
    saved_count = paths[1].read_bytes().count(RECORD)
    assert saved_count == RECORD_COUNT


def test_truncations_succeed_beside_other_mounts_appends(cluster):
    """No ftruncate from outside the namespace is taken for the rollback of a failed write."""
    paths = [mount / "log" for mount in create_cluster(cluster, has_pid_namespace=True)]
    appender = os.open(paths[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_SYNC)
    descriptor = os.open(paths[0], os.O_WRONLY)
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        for _ in range(50):
            os.write(appender, RECORD)
            list(executor.map(lambda _: os.ftruncate(descriptor, 0), range(4)))
            assert paths[1].stat().st_size == 0
            append = executor.submit(os.write, appender, RECORD)
            list(executor.map(lambda _: os.ftruncate(descriptor, 0), range(3)))
            append.result()


@pytest.mark.parametrize("is_squashed", [False, True])
def test_size_changes_remove_capabilities_of_foreign_file(cluster, is_squashed):
    paths = [mount / "file" for mount in create_cluster(cluster, has_pid_namespace=True)]
    create_file(paths[1], RECORD, USER_ID).chmod(0o666)
    if is_squashed:
        run_command(cluster.binary, "client", "squash-root", "mount0", cwd=cluster.mounts[1])
        check_precondition(wait_until(lambda: capture_error(os.chmod, paths[0], 0o666), 30),
                           "root was not squashed within 30 s")
    descriptor = os.open(paths[0], os.O_RDWR)
    for has_capability in False, True:
        for change_size, size in [(lambda: os.ftruncate(descriptor, 2), 2),
                                  (lambda: os.ftruncate(descriptor, 2), 2),
                                  (lambda: os.posix_fallocate(descriptor, 0, 4), 4),
                                  (lambda: os.copy_file_range(descriptor, descriptor, 4, 0, 4), 8),
                                  (lambda: os.truncate(paths[0], 1), 1)]:
            if has_capability:
                os.setxattr(paths[1], CAPABILITY_XATTR, struct.pack("<5I", 0x2000000, 1, 0, 0, 0))
            mtime_ns = paths[1].stat().st_mtime_ns
            change_size()
            assert (paths[1].stat().st_size, os.listxattr(paths[1])) == (size, [])
            assert paths[1].stat().st_mtime_ns > mtime_ns


def test_truncation_of_empty_file_ends_report_of_loss(cluster):
    path = create_file(create_cluster(cluster, has_pid_namespace=True)[0] / "file", b"", USER_ID)
    run_command(cluster.binary, "quota", "set", "--user", USER_ID, "--bytes", 100,
                "--mount", cluster.mounts[1])
    time.sleep(2)
    assert capture_error(os.write, os.open(path, os.O_WRONLY), bytes(200)) == "EDQUOT"
    descriptor = os.open(path, os.O_WRONLY)
    os.ftruncate(descriptor, 0)
    assert capture_error(os.fsync, descriptor) is None


def test_direct_handle_truncates_to_former_sizes(cluster):
    paths = [mount / "log" for mount in create_cluster(cluster, has_pid_namespace=True)]
    appender = os.open(paths[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_SYNC)
    descriptor = os.open(paths[0], os.O_WRONLY | os.O_DIRECT)
    for size in [0, 0, len(RECORD), len(RECORD), 2 * len(RECORD)] * 20:
        os.write(appender, RECORD)
        # EAGAIN is allowed, and needs a delay of over 20 ms inside the mount.
        assert wait_until(lambda: capture_error(os.ftruncate, descriptor, size) != "EAGAIN", 20)
        assert paths[1].stat().st_size == size


@pytest.mark.parametrize("trigger", ["pid_namespace", "mount_restart", "mount_kill"])
def test_sync_reports_lost_shell_redirection(cluster, trigger):
    """If `echo text >> file` and then `sync file` succeed, the text is saved."""
    paths = [mount / "file" for mount in create_cluster(cluster, trigger == "pid_namespace")]
    create_file(paths[1], b"old\n", USER_ID)
    run_command(cluster.binary, "quota", "set", "--user", USER_ID, "--bytes", 4,
                "--mount", cluster.mounts[1])
    time.sleep(2)
    exit_codes = [run_command("bash", "-c", 'echo new >> "$0"', paths[0], check=False).returncode]
    if trigger != "pid_namespace":
        (cluster.kill_by_name if trigger == "mount_kill" else cluster.stop_processes)("mount0")
        cluster.start_process("mount0")
    exit_codes.append(run_command("sync", paths[0], check=False).returncode)
    content = paths[1].read_bytes()
    assert any(exit_codes) or content == b"old\nnew\n", f"both succeeded, but content={content}"
    assert run_command("sync", paths[0], check=False).returncode == 0
    if trigger != "pid_namespace":
        cluster.stop_processes("mount0")
        assert os.listdir(cluster.mounts[0]) == []


def test_supplementary_groups_count_outside_pid_namespace(cluster):
    """setfacl keeps a directory's setgid bit, and two members can create one file at once."""
    mounts = create_cluster(cluster, has_pid_namespace=True)
    project = create_directory(mounts[1] / "project")
    os.chown(project, USER_ID, GROUP_ID)
    project.chmod(0o2770)
    barrier = multiprocessing.Barrier(2)

    def open_logs(index):
        os.chdir(mounts[index] / "project")
        os.setgroups([GROUP_ID])
        os.setgid(USER_ID + index)
        os.setuid(USER_ID + index)
        os.umask(0o007)
        if index == 0:
            subprocess.run(["setfacl", "-m", "u:1:rx", "."], check=True, timeout=60)
        errors = set()
        for number in range(100):
            barrier.wait()
            errors.add(capture_error(lambda: open(str(number), "a").close()))
        return errors

    errors = run_workers(open_logs, 2)
    assert (oct(project.stat().st_mode), errors) == ("0o42770", [{None}, {None}])


@pytest.mark.parametrize("is_query", [True, pytest.param(False, marks=pytest.mark.xfail(
    reason="M6: the mount cannot tell this caller's SIGKILL from a handled signal", strict=False))])
def test_sigkill_ends_call_during_outage(cluster, is_query):
    mounts = create_cluster(cluster, has_pid_namespace=True)
    is_ready = multiprocessing.Event()
    has_outage = multiprocessing.Event()

    def make_blocked_call():
        descriptor = os.open(mounts[0] / "file", os.O_WRONLY | os.O_CREAT | os.O_SYNC)
        is_ready.set()
        has_outage.wait()
        os.stat(mounts[0] / "missing") if is_query else os.write(descriptor, RECORD)

    process = multiprocessing.Process(target=make_blocked_call, daemon=True)
    process.start()
    check_precondition(is_ready.wait(30), "the caller did not open its file within 30 s")
    cluster.kill_by_name("meta0", "meta1", "meta2")
    has_outage.set()
    time.sleep(1)
    process.kill()
    process.join(20)
    assert process.exitcode is not None


def test_close_of_saved_append_succeeds_after_report(cluster):
    path = create_file(create_cluster(cluster, has_pid_namespace=True)[0] / "file", b"", USER_ID)
    run_command(cluster.binary, "quota", "set", "--user", USER_ID, "--bytes", 100,
                "--mount", cluster.mounts[1])
    time.sleep(2)
    with pytest.raises(OSError, match="quota"), open(path, "ab", buffering=0) as file:
        file.write(bytes(200))
    with open(path, "ab", buffering=0) as file:
        file.write(RECORD)
    assert path.read_bytes() == RECORD


def test_loser_of_rename_race_gets_enoent_outside_pid_namespace(cluster):
    """A repeated permission check accepts the kernel's decision for an unchanged directory."""
    mounts = create_cluster(cluster, has_pid_namespace=True)
    file_count = 200
    for name in ("queue", "claimed"):
        os.chown(create_directory(mounts[1] / name), 0, GROUP_ID)
        os.chmod(mounts[1] / name, 0o2770)
    for number in range(file_count):
        os.mknod(mounts[1] / f"queue/{number}")
    barrier = multiprocessing.Barrier(2)

    def claim_files(index):
        os.chdir(mounts[index])
        os.setgroups([GROUP_ID])
        os.setgid(USER_ID)
        os.setuid(USER_ID)
        errors = set()
        for number in range(file_count):
            barrier.wait()
            errors.add(capture_error(os.rename, f"queue/{number}", f"claimed/{number}.{index}"))
        return errors

    assert set.union(*run_workers(claim_files, 2)) == {None, "ENOENT"}


def enter_sticky_directory(cluster):
    """Changes to a sticky directory with a file of another user."""
    directory = create_directory(create_cluster(cluster, has_pid_namespace=True)[0] / "shared")
    directory.chmod(0o1777)
    create_file(directory / "file", b"", USER_ID + 1)
    os.chdir(directory)


def is_call_permitted(call, capabilities):
    result = run_command("setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups",
                         f"--inh-caps={capabilities}", f"--ambient-caps={capabilities}",
                         sys.executable, "-Ic", f"import os; os.{call}", check=False, cwd=".")
    assert result.returncode == 0 or "PermissionError" in result.stderr, result.stderr
    return result.returncode == 0


def test_capabilities_permit_attribute_changes_outside_pid_namespace(cluster):
    enter_sticky_directory(cluster)
    for call, capability in [("chmod('file', 0o600)", "+fowner"),
                             ("utime('file', (1, 1))", "+fowner"),
                             ("chown('file', 5, 5)", "+chown")]:
        assert not is_call_permitted(call, "-all"), call
        assert is_call_permitted(call, capability), call


def test_cap_fowner_overrides_sticky_bit_outside_pid_namespace(cluster):
    enter_sticky_directory(cluster)
    create_file(Path("other"), b"", USER_ID + 1)
    for call in ["setxattr('.', 'user.key', b'')", "rename('other', 'file')", "unlink('file')"]:
        assert not is_call_permitted(call, "-all"), call
        assert is_call_permitted(call, "+fowner"), call


@pytest.mark.xfail(reason="K37: the mount cannot read this caller's system call", strict=True)
def test_squashed_root_is_refused_chdir_outside_pid_namespace(cluster):
    directory = create_cluster(cluster, has_pid_namespace=True)[0] / "directory"
    directory.mkdir(0o700)
    run_command(cluster.binary, "client", "squash-root", "mount0", cwd=cluster.mounts[1])
    check_precondition(wait_until(lambda: capture_error(os.listdir, directory), 30),
                       "root was not squashed within 30 s")
    time.sleep(0.5)  # The kernel's timeouts from before the squash run out.
    assert capture_error(os.chdir, directory) == "EACCES"


@pytest.mark.xfail(reason="WD2: this lookup could be that of a rename's target", strict=False)
def test_mkdir_at_name_of_remotely_renamed_file_gives_eexist(cluster):
    contained, other = create_cluster(cluster, has_pid_namespace=True)
    (other / "old").touch()
    (contained / "old").stat()
    (other / "old").rename(other / "new")
    assert capture_error(os.mkdir, contained / "new") == "EEXIST"
