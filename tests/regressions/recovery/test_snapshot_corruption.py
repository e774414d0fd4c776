"""A flipped bit in the store of one metadata node, while the other nodes catch up."""

import os
import shutil

import pytest

from support import (KIB, check_precondition, create_directory, format_result, make_content,
                     make_depot_option, run_command, run_workers, wait_until)

FILE_COUNT = 400
NODE_NAMES = ("meta0", "meta1", "meta2")
SHARD_SHIFT = 48
# With values of 60 KiB, this exceeds the 32 log files of 8 MiB that a node retains.
LONG_OUTAGE_COMMAND_COUNT = 5200


def find_leader(cluster, shard):
    processes = cluster.get_processes()
    return next((name for name in NODE_NAMES if shard in processes[name]["leader_of"]), None)


def create_shard_directories(mount):
    """Returns one directory on shard 0, and one on shard 1."""
    directories = [create_directory(mount / f"directory{index}") for index in range(2)]
    directories.sort(key=lambda directory: directory.stat().st_ino)
    shards = [directory.stat().st_ino >> SHARD_SHIFT for directory in directories]
    check_precondition(shards == [0, 1], f"shards={shards}")
    return directories


def fill_log(directory, command_count):
    for _ in range(command_count):
        os.setxattr(directory, "user.value", bytes(60 * KIB))


def flip_table_bit(cluster, name):
    """Flips one bit in the middle of the largest table file of shard 0 on node `name`."""
    paths = (cluster.get_data_directory(name) / "shards" / "0").glob("*/*.sst")
    path = max(paths, key=lambda path: path.stat().st_size)
    offset = path.stat().st_size // 2
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


def replace_data_directory(cluster, name):
    cluster.stop_processes(name)
    shutil.rmtree(cluster.get_data_directory(name))
    cluster.get_data_directory(name).mkdir(mode=0o700)
    cluster.start_process(name)


def create_idle_store(cluster):
    """Returns a directory of shard 0 whose files are in table files, and one of shard 1."""
    cluster.create("--no-throttle", "--meta-shards=2", make_depot_option(ssd=4))
    idle_directory, busy_directory = create_shard_directories(cluster.mounts[0])

    def create_files(worker_index):
        for index in range(worker_index, FILE_COUNT, 8):
            (idle_directory / make_content(index, 100).hex()).write_bytes(b"x")

    run_workers(create_files, 8)
    cluster.stop()  # Writes the table files, and empties all caches.
    cluster.start_all()
    check_precondition(wait_until(lambda: cluster.get_health() == "ok", 30), "health is not ok")
    return idle_directory, busy_directory


@pytest.mark.hard_timeout(600)  # It takes a minute on idle CPUs, and three on busy ones.
def test_corruption_stays_on_one_node(cluster):
    """Replacing the only disk that had a flipped bit leaves every file readable."""
    idle_directory, busy_directory = create_idle_store(cluster)
    fill_log(busy_directory, LONG_OUTAGE_COMMAND_COUNT)  # Completes the compactions of shard 0.
    corrupt_name = find_leader(cluster, 0)
    flip_table_bit(cluster, corrupt_name)

    def has_caught_up():
        if not cluster.get_processes()[corrupt_name]["running"]:
            replace_data_directory(cluster, corrupt_name)
        return cluster.get_health() == "ok"

    # The files of shard 0 do not change, so no compaction reads the table, as for cold metadata.
    for name in sorted(set(NODE_NAMES) - {corrupt_name}):
        cluster.stop_processes(name)
        fill_log(busy_directory, LONG_OUTAGE_COMMAND_COUNT)
        cluster.start_process(name)
        assert wait_until(has_caught_up, 30), f"{name} did not catch up within 30 s"
    replace_data_directory(cluster, corrupt_name)
    assert wait_until(has_caught_up, 30), f"{corrupt_name} did not catch up within 30 s"

    result = run_command("find", idle_directory, "-type", "f", "-exec", "cat", "{}", "+",
                         timeout=30, check=False)
    processes = cluster.get_processes()
    dead_names = [name for name in NODE_NAMES if not processes[name]["running"]]
    errors = [line for line in cluster.read_logs("meta*").splitlines() if "Corruption" in line]
    assert not dead_names, f"dead_names={dead_names}, corrupt_name={corrupt_name}, errors={errors}"
    assert result.stdout == "x" * FILE_COUNT, format_result(result)


def test_scrub_reports_corrupt_store(cluster):
    """`status` names a node whose table file is corrupt, although no request reads that file."""
    create_idle_store(cluster)
    cluster.stop_processes("meta1")
    flip_table_bit(cluster, "meta1")
    cluster.start_process("meta1", check=False)

    def is_reported():
        # A node that reads the block for another reason exits instead.
        return ("meta1 has a corrupt store of shards 0" in str(cluster.query_json("status"))
                or not cluster.get_processes()["meta1"]["running"])

    assert wait_until(is_reported, 30), f"status={cluster.query_json('status')}"
    assert "Corruption" in cluster.read_logs("meta1")
