"""Calls by which the workers of a spool directory create and claim each job exactly once."""

import ctypes
import multiprocessing
import os
import signal
import time
from pathlib import Path

import pytest

from small_cluster import suspend_mount
from support import (USER_ID, capture_error, create_directory, libc, make_depot_option, run_command,
                     run_workers, start_workers, switch_user, wait_until)

AT_FDCWD, RENAME_EXCHANGE = -100, 2
JOB_COUNT = 150
CREATOR_COUNT = 16


def create_linked_file(path):
    path.touch()
    os.link(path, f"{path}.link")


@pytest.mark.parametrize("create_job, target_prefix", [
    (os.mknod, "running/"), (create_linked_file, "running/"), (os.mkdir, "queue/running"),
    (os.mknod, "/proc/self/cwd/running/")], ids=["file", "hard_link", "directory", "unknown_path"])
def test_equal_renames_succeed_on_one_mount(cluster, create_job, target_prefix):
    check_equal_renames(cluster, create_job, target_prefix, os.rename)


@pytest.mark.skipif(os.uname().machine != "x86_64", reason="needs the i386 system calls")
def test_equal_32_bit_renames_succeed_on_one_mount(cluster, tmp_path):
    run_command("cc", "-shared", "-fPIC", "-o", tmp_path / "rename.so",
                Path(__file__).with_name("rename_i386.c"))
    library = ctypes.CDLL(str(tmp_path / "rename.so"))

    def rename_path(source, target):
        if result := library.rename_i386(source.encode(), target.encode()):
            raise OSError(-result, source)

    check_equal_renames(cluster, os.mknod, "running/", rename_path)


def check_equal_renames(cluster, create_job, target_prefix, rename_path):
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    create_directory(cluster.mounts[0] / "running")
    queue = create_directory(cluster.mounts[0] / "queue")
    for index in range(JOB_COUNT):
        create_job(queue / str(index))
    barrier = multiprocessing.Barrier(2)

    def claim_jobs(worker):
        os.chdir(cluster.mounts[worker])
        errors = []
        for index in range(JOB_COUNT):
            barrier.wait()
            time.sleep(worker * (index % 30) / 10000)
            errors.append(capture_error(rename_path, f"queue/{index}", f"{target_prefix}{index}"))
        return errors

    outcomes = zip(*run_workers(claim_jobs, 2))
    assert [errors for errors in outcomes if set(errors) != {None, "ENOENT"}] == []


@pytest.mark.parametrize("prefix", [b"./", pytest.param(b"/proc/self/cwd/", marks=pytest.mark.xfail(
    reason="UC2: the kernel repeats a rename only once after ESTALE", strict=False))])
def test_each_concurrent_exchange_takes_effect(cluster, prefix):
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    for name in ("first", "second"):
        (cluster.mounts[0] / name).write_text(name)

    def exchange_names(worker):
        os.chdir(cluster.mounts[worker])
        first, second = prefix + b"first", prefix + b"second"
        return [libc.renameat2(AT_FDCWD, first, AT_FDCWD, second, RENAME_EXCHANGE)
                for _ in range(25)]

    for _ in range(10):
        assert run_workers(exchange_names, 2) == [[0] * 25] * 2
        assert (cluster.mounts[0] / "first").read_text() == "first"


def test_exclusive_create_of_paused_mount_applies_once(cluster):
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    creator, remover = cluster.mounts
    creator_pid = cluster.get_processes()["mount0"]["pid"]
    for worker in range(CREATOR_COUNT):
        create_directory(creator / str(worker))
    stop_event = multiprocessing.Event()

    def create_files(worker):
        while not stop_event.is_set():
            (creator / str(worker) / str(time.monotonic_ns())).touch(exist_ok=False)

    def remove_files(worker):
        paths = sorted((remover / str(worker)).iterdir(), reverse=True)
        for path in paths:
            path.unlink()
        return list(map(str, paths))

    for _ in range(3):
        stop_event.clear()
        collect_results = start_workers(create_files, CREATOR_COUNT)
        time.sleep(0.1)
        suspend_mount(creator_pid)
        removed_paths = sum(run_workers(remove_files, CREATOR_COUNT), [])
        stop_event.set()
        time.sleep(1)
        os.kill(creator_pid, signal.SIGCONT)
        collect_results()
        assert list(filter(os.path.exists, removed_paths)) == []


def test_create_that_waits_for_paused_mount_opens_its_removed_file(cluster):
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=3)
    check_creates_beside_paused_mount(cluster)


def test_create_beside_quota_refresh_opens_its_removed_file(cluster):
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=3)
    home = create_directory(cluster.mounts[0] / "home", USER_ID)
    cluster.run_exnode("quota", "set", "--user", USER_ID, "--inodes", "2")

    def exceed_quota(_):
        switch_user(USER_ID)
        for index in range(100):
            capture_error(os.mknod, home / str(index))
            time.sleep(0.05)

    collect_results = start_workers(exceed_quota, 1)
    time.sleep(1)
    try:
        check_creates_beside_paused_mount(cluster)
    finally:
        collect_results()


def check_creates_beside_paused_mount(cluster):
    for index in range(CREATOR_COUNT):
        create_directory(cluster.mounts[0] / str(index))
    for index in range(CREATOR_COUNT):
        (cluster.mounts[2] / str(index)).stat()
    suspend_mount(cluster.get_processes()["mount2"]["pid"])

    def create_or_remove_file(worker):
        index, mount = divmod(worker, 2)
        path = cluster.mounts[mount] / str(index) / "job"
        if mount == 0:
            return capture_error(lambda: open(path, "w").close())
        wait_until(lambda: os.listdir(path.parent), 30, 0.002)
        return capture_error(path.unlink)

    assert set(run_workers(create_or_remove_file, 2 * CREATOR_COUNT)) == {None}
