"""A recursive migration while its tree changes and processes fail."""

import json
import os
import random
import signal
import time

from harness.cluster import get_exnode, run_exnode_json, wait_until
from support import MIB, generate_bytes, get_codings, start_migration


def create_tree(root, directory_count, file_count):
    """Return the directories, and the content of each file's path."""
    directories = [root]
    root.mkdir()
    for index in range(directory_count):
        directories.append(directories[index // 2] / f"directory{index}")
        directories[-1].mkdir()
    files = {directories[index % len(directories)] / f"file{index}": generate_bytes(2000, index)
             for index in range(file_count)}
    for path, data in files.items():
        path.write_bytes(data)
    return directories, files


def test_job_ends_and_misses_no_file_while_files_move_to_new_directories(cluster):
    directories, files = create_tree(cluster.mounts[0] / "tree", 30, 200)
    generator = random.Random(1)
    migration = start_migration("capacity", directories[0])

    deadline = time.monotonic() + 60
    while migration.poll() is None:
        assert time.monotonic() < deadline, "renames and new directories keep the job running"
        directories.append(generator.choice(directories[:31]) / f"new{len(directories)}")
        directories[-1].mkdir()
        source = generator.choice(list(files))
        target = generator.choice(directories[-3:]) / source.name
        source.rename(target)
        files[target] = files.pop(source)

    assert json.loads(migration.communicate()[0])["files"] == 200
    for path, data in files.items():
        assert get_codings(path) == {(6, 3)}
        assert path.read_bytes() == data


def test_job_survives_its_command_a_failover_a_paused_migrator_and_a_lost_target(cluster):
    directories, files = create_tree(cluster.mounts[0] / "tree", 6, 50)
    large_path = directories[0] / "large"
    files[large_path] = generate_bytes(200 * MIB, 0)
    large_path.write_bytes(files[large_path])
    migration = start_migration("archive", directories[0], "--bandwidth-limit", "50MiB/s")
    wait_until(lambda: (10, 4) in get_codings(large_path), 30, "the job has begun")

    migration.kill()
    migration.wait()
    paused_pid = cluster.list_processes(role="migrator")[0]["pid"]
    os.kill(paused_pid, signal.SIGSTOP)
    try:
        cluster.kill_processes([cluster.find_leader(0), cluster.list_processes(tier="archive")[0]])
        # Any file may be the last: a claim of the paused migrator is repeated after its timeout.
        [job] = run_exnode_json("job", "watch", 1, cwd=cluster.mounts[0], timeout=60)["jobs"]
        assert (job["state"], job["files"]) == ("succeeded", len(files))
        assert all(get_exnode(path)["compliant"] for path in files)
    finally:
        os.kill(paused_pid, signal.SIGCONT)

    for path, data in files.items():
        assert get_codings(path) == {(10, 4)}
        assert (cluster.mounts[1] / path.relative_to(cluster.mounts[0])).read_bytes() == data
