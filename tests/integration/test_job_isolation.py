"""Jobs and tree walks end, with true figures, whatever else happens in their trees."""

import itertools
import json
import os
import random
import signal

import pytest

from harness.cluster import get_exnode, migrate_paths, run_exnode, run_exnode_json, wait_until
from support import MIB, generate_bytes, get_codings, repeat_calls, start_migration


def create_files(tree, directory_count):
    paths = [tree / f"directory{index}" / "inner" / "file" for index in range(directory_count)]
    for index, path in enumerate(paths):
        path.parent.mkdir(parents=True)
        path.write_bytes(generate_bytes(3000, index))
    return paths


@pytest.mark.parametrize("operation", ["mkdir", "rename", "link"])
def test_overlapping_jobs_end_while_entries_are_added(directories, operation):
    paths = create_files(directories[0] / "tree", 20)
    counter = itertools.count()

    def add_entry():
        index = next(counter)
        source = directories[1] / f"outside{index}"
        target = directories[1] / "tree" / f"directory{index % 20}" / f"new{index}"
        if operation == "mkdir":
            (target / "inner").mkdir(parents=True)
        elif operation == "rename":
            (source / "inner").mkdir(parents=True)
            source.rename(target)
        else:
            source.write_bytes(b"data")
            os.link(source, target)

    with repeat_calls([add_entry] * 8):
        migrations = [start_migration("archive", directories[0] / "tree") for _ in range(6)]
        errors = [migration.communicate(timeout=90)[1] for migration in migrations]
    assert [migration.returncode for migration in migrations] == [0] * 6, errors
    assert all(get_codings(path) == {(10, 4)} for path in paths)


def test_recursive_unset_tolerates_entries_that_vanish_or_move(directories):
    paths = create_files(directories[0], 40)
    generator = random.Random(3)
    counter = itertools.count()

    def cycle_directory():
        source, target = (directories[1] / f"directory{generator.randrange(40)}" /
                          f"temporary{next(counter)}" for _ in range(2))
        (source / "inner").mkdir(parents=True)
        source.rename(target)
        (target / "inner").rmdir()
        target.rmdir()

    for _ in range(2):
        migrate_paths("mirror", directories[0])
        assert get_exnode(paths[0])["explicit"]
        with repeat_calls([cycle_directory] * 6):
            run_exnode("policy", "unset", directories[0], "--recursive")
        assert not any(get_exnode(path)["explicit"] for path in paths)


def test_recursive_unset_reaches_files_whose_directories_move(directories):
    paths = create_files(directories[0], 16)
    generator = random.Random(4)

    def move_directory():
        index = generator.randrange(len(paths))
        target = directories[0] / f"directory{generator.randrange(len(paths))}" / f"moved{index}"
        paths[index] = paths[index].parent.rename(target) / "file"

    for _ in range(2):
        migrate_paths("mirror", directories[0])
        with repeat_calls([move_directory]):
            run_exnode("policy", "unset", directories[1], "--recursive")
        assert not any(get_exnode(path)["explicit"] for path in paths)


def test_stopped_waiter_gets_its_outcome_after_many_later_jobs(directories):
    path, empty_path = directories[0] / "file", directories[0] / "empty"
    path.write_bytes(generate_bytes(20 * MIB, 0))
    empty_path.touch()

    def find_job():
        jobs = run_exnode_json("job", "list", cwd=directories[0])["jobs"]
        return next((job["id"] for job in jobs if job["path"] == str(path)), None)

    migration = start_migration("capacity", path, "--bandwidth-limit", "1KB/s")
    job_id = wait_until(find_job, 30, "the job has started")
    migration.send_signal(signal.SIGSTOP)
    try:
        os.waitpid(migration.pid, os.WUNTRACED)
        run_exnode("job", "limit", job_id, 0, cwd=directories[0])
        run_exnode("job", "watch", job_id, cwd=directories[0])
        for _ in range(260):
            migrate_paths("mirror", empty_path)
    finally:
        migration.send_signal(signal.SIGCONT)
    output, errors = migration.communicate(timeout=60)
    assert migration.returncode == 0, errors
    assert json.loads(output)["bytes"] == 20 * MIB


def test_figures_of_paused_and_cancelled_job_match_the_files(start_cluster):
    mount = start_cluster("--no-throttle").mounts[0]
    paths = [mount / f"file{index}" for index in range(5)]
    for index, path in enumerate(paths):
        path.write_bytes(generate_bytes(16 * MIB if index else 1000, index))
    total_size = sum(path.stat().st_size for path in paths)

    def count_migrated_bytes():
        return sum(extent["length"] for exnode in map(get_exnode, paths)
                   for segment in exnode["segments"] if segment["policy"] == "capacity"
                   for extent in exnode["extents"] if extent["segment"] == segment["id"])

    def get_backlog():
        status = run_exnode_json("status", cwd=mount)
        return status["pending_files"], status["pending_bytes"]

    [job_id] = run_exnode_json("migrate", *paths, "--policy", "capacity", "--bandwidth-limit",
                               "1KB/s")["jobs"]
    wait_until(count_migrated_bytes, 30, "the first order is swapped")
    migrated_bytes = count_migrated_bytes()
    wait_until(lambda: get_backlog() == (4, total_size - migrated_bytes), 20, "the backlog is true")
    assert get_exnode(paths[-1])["migration"] == "queued"

    [job] = run_exnode_json("job", "pause", job_id, cwd=mount)["jobs"]
    assert (job["found_files"], job["found_bytes"]) == (5, total_size)
    wait_until(lambda: get_exnode(paths[-1])["migration"] == "paused", 20, "the file is paused")

    [job] = run_exnode_json("job", "cancel", job_id, cwd=mount)["jobs"]
    assert (job["files"], job["bytes"]) == (1, migrated_bytes)
    assert get_backlog() == (0, 0)
    assert [get_exnode(path)["migration"] for path in paths] == ["complete"] + ["cancelled"] * 4
