"""Saving buffered bytes must not change the times that `fstat` has reported for them."""

import mmap
import os
import time

import pytest

from support import capture_error, make_depot_option, run_command, start_workers

GIT_COMMAND = ("git", "-c", "user.name=Test", "-c", "user.email=test@example.org")


def get_ctime_change(path, action):
    """Returns the nanoseconds by which `close` changes ctime after a write and `action()`."""
    with open(path, "wb", buffering=0) as file:
        file.write(b"content")
        expected_ctime_ns = os.fstat(file.fileno()).st_ctime_ns
        action()
    return path.stat().st_ctime_ns - expected_ctime_ns


def test_close_keeps_ctime(cluster):
    """`close` modifies nothing, so `stat` after it gives the ctime of an `fstat` before it."""
    cluster.create("--no-throttle", make_depot_option(ssd=4))
    assert get_ctime_change(cluster.mounts[0] / "file", lambda: time.sleep(0.1)) == 0


def test_close_keeps_ctime_of_new_file_after_failover(cluster):
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    for mount in cluster.mounts:
        (mount / "session").touch()
    cluster.kill_by_name(*(name for name, process in cluster.get_processes().items()
                           if 0 in process["leader_of"]))
    assert get_ctime_change(cluster.mounts[0] / "file", lambda: time.sleep(0.1)) == 0


def test_close_keeps_ctime_after_remote_stat(cluster):
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    assert get_ctime_change(cluster.mounts[0] / "file", (cluster.mounts[1] / "file").stat) == 0


def list_repeatedly(directory):
    while True:
        for path in directory.iterdir():
            capture_error(path.stat)


@pytest.mark.parametrize("commit_count, lister_count", [(60, 0), (10, 1)])
@pytest.mark.hard_timeout(600)  # It takes a minute on idle CPUs, and three on busy ones.
def test_git_rebase_finds_no_local_changes(cluster, tmp_path, commit_count, lister_count):
    """`git rebase` succeeds in a work tree that no other process changes."""
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=1 + lister_count)
    file_count = 40
    run_command(*GIT_COMMAND, "init", tmp_path)
    for commit_index in range(commit_count + 1):
        for file_index in range(file_count):
            (tmp_path / f"file{file_index}").write_text(f"{commit_index}\n")
        run_command(*GIT_COMMAND, "add", ".", cwd=tmp_path)
        run_command(*GIT_COMMAND, "commit", "--message", commit_index, cwd=tmp_path)
    work_tree = cluster.mounts[0] / "clone"
    run_command(*GIT_COMMAND, "clone", f"file://{tmp_path}", work_tree)
    start_workers(lambda _: list_repeatedly(cluster.mounts[1] / "clone"), lister_count)

    result = run_command(*GIT_COMMAND, "rebase", "--quiet",
                         "--force-rebase", f"HEAD~{commit_count}", cwd=work_tree, check=False,
                         timeout=150)
    assert result.returncode == 0, f"exit_code={result.returncode}, stderr={result.stderr[:100]!r}"


def test_explicit_mtime_survives_earlier_mapped_store(cluster):
    """An mtime that is set after the last store through a mapping remains after `munmap`."""
    cluster.create("--no-throttle", make_depot_option(ssd=4))
    path = cluster.mounts[0] / "file"
    path.write_bytes(bytes(mmap.PAGESIZE))
    expected_mtime = 1_000_000_000
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[0] = 1
        os.utime(file.fileno(), (expected_mtime, expected_mtime))
    mtime = path.stat().st_mtime
    assert mtime == expected_mtime, f"mtime={mtime}, expected {expected_mtime}"
