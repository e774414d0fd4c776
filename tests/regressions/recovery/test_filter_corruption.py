"""AS2 and AS3: a flipped bit in a metadata store, outside the data blocks of its table files."""

import os
import shutil
import signal
import time

import pytest

from support import (KIB, check_precondition, create_directory, format_result,
                     make_content, make_depot_option, run_workers, wait_until)

FILE_COUNT = 400
NODE_NAMES = ("meta0", "meta1", "meta2")
SHARD_SHIFT = 48
FOOTER_SIZE, BLOCK_TRAILER_SIZE = 53, 5
# With values of 60 KiB, this exceeds the 32 log files of 8 MiB that a node retains.
LOG_OVERFLOW_COMMAND_COUNT = 5200


def read_varint(data, offset):
    """Returns the value at `offset`, and the offset after it."""
    value = shift = 0
    while data[offset] & 0x80:
        value, shift, offset = value | (data[offset] & 0x7F) << shift, shift + 7, offset + 1
    return value | data[offset] << shift, offset + 1


def find_filter_offset(table):
    """Returns an offset in the last filter partition, which precedes its top-level index."""
    metaindex_offset, _ = read_varint(table, len(table) - FOOTER_SIZE + 1)
    key_suffix = b"BuiltinBloomFilter"
    handle_offset = table.index(key_suffix, metaindex_offset) + len(key_suffix)
    return read_varint(table, handle_offset)[0] - BLOCK_TRAILER_SIZE - 16


def flip_store_bit(cluster, name, target):
    """Flips one "data", "filter" or "manifest" bit of shard 0 on node `name`; returns the path."""
    pattern = "*/MANIFEST-*" if target == "manifest" else "*/*.sst"
    paths = (cluster.get_data_directory(name) / "shards" / "0").glob(pattern)
    path = max(paths, key=lambda path: path.stat().st_size)
    content = path.read_bytes()
    offset = {"data": len(content) // 2, "manifest": 100}.get(target) or find_filter_offset(content)
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([content[offset] ^ 1]), offset)
    return path


def create_cluster(cluster):
    """Returns one directory with FILE_COUNT files on shard 0, and an empty one on shard 1."""
    cluster.create("--no-throttle", "--depot-capacity=128MiB", "--meta-shards=2", "--migrators=1",
                   make_depot_option(4))
    directories = [create_directory(cluster.mounts[0] / f"directory{index}") for index in range(2)]
    directories.sort(key=lambda directory: directory.stat().st_ino)
    shards = [directory.stat().st_ino >> SHARD_SHIFT for directory in directories]
    check_precondition(shards == [0, 1], f"shards={shards}")

    def create_files(worker_index):
        for index in range(worker_index, FILE_COUNT, 8):
            (directories[0] / make_content(index, 100).hex()).touch()

    run_workers(create_files, 8)
    cluster.stop()  # Writes the table files.
    cluster.start_all()
    check_precondition(wait_until(lambda: cluster.get_health() == "ok", 30), "health is not ok")
    return directories


def replace_data_directory(cluster, name):
    cluster.stop_processes(name)
    shutil.rmtree(cluster.get_data_directory(name))
    cluster.get_data_directory(name).mkdir(mode=0o700)
    cluster.start_process(name)


def overflow_log(directory):
    for _ in range(LOG_OVERFLOW_COMMAND_COUNT):
        os.setxattr(directory, "user.value", bytes(60 * KIB))


def find_leader_and_follower(cluster):
    """Returns the names of shard 0's leader, and of a node that leads no shard."""
    processes = cluster.get_processes()
    return (next(name for name in NODE_NAMES if 0 in processes[name]["leader_of"]),
            next(name for name in NODE_NAMES if not processes[name]["leader_of"]))


def list_log_lines(cluster, name, text):
    return [line for line in cluster.read_logs(name).splitlines() if text in line]


@pytest.mark.parametrize("target", ["filter", "manifest", pytest.param("data", id="control")])
def test_scrub_finds_flipped_bit(cluster, target):
    """After a scrub, `status` names the node. The message also gives the result of a restart."""
    create_cluster(cluster)
    cluster.stop_processes("meta2")
    cluster.start_process("meta2")
    flip_store_bit(cluster, "meta2", target)  # The scrub begins 2 s after the start.
    time.sleep(12)
    problems = cluster.query_json("status")["problems"]
    cluster.stop_processes("meta2")
    restart = cluster.run_exnode("cluster", "start", cluster.directory, "meta2", check=False)
    assert "meta2" in str(problems), f"problems={problems}, restart: {format_result(restart)}"


@pytest.mark.parametrize("target", ["filter", pytest.param("data", id="control")])
def test_replaced_node_catches_up_beside_a_corrupt_leader(cluster, target):
    """A leader with a corrupt checkpoint exits, so that the intact replica sends the snapshot."""
    idle_directory, busy_directory = create_cluster(cluster)
    overflow_log(busy_directory)
    for path in idle_directory.iterdir():  # Loads the filters into the leader's block cache.
        path.chmod(0o600)
    leader_name, replaced_name = find_leader_and_follower(cluster)
    flip_store_bit(cluster, leader_name, target)
    replace_data_directory(cluster, replaced_name)

    def is_resolved():
        return not cluster.get_processes()[leader_name]["running"] or cluster.get_health() == "ok"

    time.sleep(5)
    has_resolved = wait_until(is_resolved, 40, interval=1)
    refusals = list_log_lines(cluster, replaced_name, "refusing a snapshot")
    assert has_resolved, (f"leader_name={leader_name}, refusal_count={len(refusals)}, "
                          f"problems={cluster.query_json('status')['problems']}, {refusals[-1:]}")


@pytest.mark.parametrize("target", ["filter", pytest.param("data", id="control")])
def test_second_snapshot_does_not_spread_corruption(cluster, target):
    """A node that has an intact copy of a table file from an earlier snapshot keeps it intact."""
    idle_directory, busy_directory = create_cluster(cluster)
    overflow_log(busy_directory)
    leader_name, follower_name = find_leader_and_follower(cluster)
    replace_data_directory(cluster, follower_name)
    time.sleep(3)
    check_precondition(wait_until(lambda: cluster.get_health() == "ok", 30), "health is not ok")
    check_precondition(find_leader_and_follower(cluster)[0] == leader_name, "the leader changed")
    follower_pid = cluster.get_processes()[follower_name]["pid"]
    os.kill(follower_pid, signal.SIGSTOP)
    time.sleep(12)  # The leader closes its connection, so no socket buffer takes the next entries.
    for path in list(idle_directory.iterdir())[:20]:
        path.chmod(0o600)
    overflow_log(busy_directory)
    corrupt_path = flip_store_bit(cluster, leader_name, target)
    corrupt_content = corrupt_path.read_bytes()
    os.kill(follower_pid, signal.SIGCONT)
    time.sleep(10)
    follower_paths = (cluster.get_data_directory(follower_name) / "shards" / "0").glob("*/*.sst")
    has_spread = any(path.read_bytes() == corrupt_content for path in follower_paths)
    problems = cluster.query_json("status")["problems"]
    cluster.stop_processes(leader_name, follower_name)
    for name in (leader_name, follower_name):
        cluster.start_process(name, check=False)
    time.sleep(2)
    processes = cluster.get_processes()
    assert not has_spread, (f"{follower_name} has corrupt {corrupt_path.name} of {leader_name}, "
                            f"problems={problems}, running after a restart: "
                            f"{[name for name in NODE_NAMES if processes[name]['running']]}")
