"""Changes to a tree, or to the cluster, while a recursive job has not finished its scan."""

import itertools
import os
from concurrent.futures import ThreadPoolExecutor

from support import SHARD_SHIFT, check_precondition, make_depot_option, wait_until

TREE_DEPTH = 300
SHARD_COUNT = 16


def start_paused_job(cluster, file_names):
    """Pauses a job between the root of its tree and the files. Returns the job's ID, and
    descriptors of the root and of the files' directory."""
    cluster.create("--no-throttle", "--meta-shards=2", make_depot_option(ssd=4), lease_seconds=20)
    cluster.run_exnode("policy", "create", "four", "--copies=4", "--tier=ssd")
    for job_id in range(1, 6):
        tree = cluster.mounts[0] / f"tree{job_id}"
        tree.mkdir()
        root = bottom = os.open(tree, os.O_RDONLY)
        for _ in range(TREE_DEPTH):
            os.mkdir("d", dir_fd=bottom)
            bottom = os.open("d", os.O_RDONLY, dir_fd=bottom)
        for name in file_names:
            with open(os.open(name, os.O_CREAT | os.O_WRONLY, dir_fd=bottom), "wb") as file:
                file.write(b"content")
        with ThreadPoolExecutor() as executor:
            start = executor.submit(cluster.run_exnode, "migrate", tree, "--policy=four", "-r")
            wait_until(lambda: "does not exist" not in cluster.run_exnode(
                "job", "pause", job_id, check=False).stderr, 20, 0)
            start.result()
        wait_until(lambda: cluster.query_json("show", tree)["policy"] == "four", 20)
        if not wait_until(lambda: show_file(cluster, bottom, ".")["policy"] == "four", 2):
            return job_id, root, bottom
    check_precondition(False, "every scan ended before its pause")


def show_file(cluster, directory, name):
    return cluster.query_json("show", f"{os.readlink(f'/proc/self/fd/{directory}')}/{name}")


def finish_job(cluster, job_id):
    cluster.run_exnode("job", "resume", job_id)
    cluster.run_exnode("job", "watch", job_id, timeout=120)


def test_job_finds_files_that_move_to_new_shards(cluster):
    shards = range(2, SHARD_COUNT)
    job_id, root, bottom = start_paused_job(cluster, map(str, shards))

    def move_file(shard):
        for index in itertools.count():
            name = f"{shard}-{index}"
            os.mkdir(name, dir_fd=root)
            if os.stat(name, dir_fd=root).st_ino >> SHARD_SHIFT == shard:
                os.rename(str(shard), f"{name}/file", src_dir_fd=bottom, dst_dir_fd=root)
                return f"{name}/file"

    names = []
    with ThreadPoolExecutor() as executor:
        for shard in shards:
            move = executor.submit(move_file, shard)
            cluster.run_exnode("meta", "shards", shard + 1, "--mount", cluster.mounts[0])
            names.append(move.result())
    finish_job(cluster, job_id)
    assert [name for name in names if show_file(cluster, root, name)["policy"] != "four"] == []


def test_older_job_does_not_undo_unset(cluster):
    job_id, _, bottom = start_paused_job(cluster, ["file"])
    cluster.run_exnode("policy", "unset", f"tree{job_id}", "--recursive")
    finish_job(cluster, job_id)
    file = show_file(cluster, bottom, "file")
    assert (file["policy"], file["explicit"]) == ("four", False)

    cluster.run_exnode("migrate", f"tree{job_id}", "--policy=four", "--recursive", "--wait")
    assert show_file(cluster, bottom, "file")["explicit"]
