"""Several processes on several mounts share one file while it migrates."""

import errno
import fcntl
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import get_exnode
from harness.migration_loop import keep_migrating
from harness.faults import suspend_processes
from support import MIB, expect_errno, generate_bytes, start_python

WRITER_COUNT = 16


@pytest.fixture
def paths(directories):
    """One empty file that keeps migrating, as seen through each mount."""
    (directories[0] / "file").touch()
    with keep_migrating(directories[0]):
        yield [directory / "file" for directory in directories]


def run_writers(function, paths):
    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        list(executor.map(function, range(WRITER_COUNT), paths * WRITER_COUNT))


def test_checkpoints_of_unaligned_blocks_replace_each_other(paths):
    block_size = 47_001

    def write_blocks(writer_index, path):
        with open(path, "r+b", buffering=0) as file:
            for offset in range(writer_index * block_size, len(data), WRITER_COUNT * block_size):
                os.pwrite(file.fileno(), data[offset:offset + block_size], offset)

    for checkpoint in range(3):
        data = generate_bytes(8 * MIB, checkpoint)
        run_writers(write_blocks, paths)
        assert paths[0].read_bytes() == paths[1].read_bytes() == data


def test_many_appenders_lose_and_split_no_record(paths):
    def make_records(writer_index):
        return [b"%d %d %s\n" % (writer_index, number, b"x" * (number * 997 % 20_000))
                for number in range(60)]

    def append_records(writer_index, path):
        for record in make_records(writer_index):
            with open(path, "ab", buffering=0) as file:
                file.write(record)

    run_writers(append_records, paths)
    records = paths[1].read_bytes().splitlines(keepends=True)
    assert sorted(records, key=lambda record: int(record.split()[0])) == \
        [record for writer_index in range(WRITER_COUNT) for record in make_records(writer_index)]


def test_one_of_two_deadlocked_processes_gets_edeadlk(paths):
    script = """if True:
        import fcntl, sys
        file, byte = open(sys.argv[1], "r+b"), int(sys.argv[2])
        fcntl.lockf(file, fcntl.LOCK_EX, 1, byte)
        print()
        sys.stdin.readline()
        try:
            fcntl.lockf(file, fcntl.LOCK_EX, 1, 1 - byte)
        except OSError as error:
            sys.exit(error.errno)"""
    processes = [start_python(script, path, str(byte)) for byte, path in enumerate(paths)]
    try:
        for process in processes:
            process.stdin.close()
        assert sorted(process.wait(timeout=60) for process in processes) == [0, errno.EDEADLK]
    finally:
        for process in processes:
            process.kill()


def test_locks_survive_failover_and_end_with_their_mount(cluster):
    paths = [mount / "file" for mount in cluster.mounts]
    paths[0].touch()
    script = """if True:
        import fcntl, sys
        file = open(sys.argv[1], "r+b")
        fcntl.lockf(file, fcntl.LOCK_EX)
        fcntl.flock(file, fcntl.LOCK_EX)
        print()
        sys.stdin.readline()"""
    with start_python(script, paths[1]), open(paths[0], "r+b") as file, \
            ThreadPoolExecutor(1) as executor:
        waiter = executor.submit(fcntl.lockf, file, fcntl.LOCK_EX)
        cluster.kill_processes([cluster.find_leader(0)])
        for lock_function in fcntl.lockf, fcntl.flock:
            with expect_errno(errno.EAGAIN):
                lock_function(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        assert not waiter.done()
        cluster.kill_processes([cluster.list_processes(role="mount")[1]])
        waiter.result(timeout=120)
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_read_that_is_stuck_on_a_depot_outage_can_be_interrupted(cluster):
    paths = [mount / "file" for mount in cluster.mounts]
    data = generate_bytes(MIB, 1)
    paths[0].write_bytes(data)
    depot_pids = [process["pid"] for process in cluster.list_processes(role="depot", tier="ssd")]
    suspend_processes(depot_pids)
    try:
        reader = start_python("import sys; file = open(sys.argv[1], 'rb'); print(); file.read()",
                              paths[1])
        with pytest.raises(subprocess.TimeoutExpired):
            reader.wait(timeout=0.5)
        reader.terminate()
        assert reader.wait(timeout=20) == -signal.SIGTERM
    finally:
        for pid in depot_pids:
            os.kill(pid, signal.SIGCONT)
    assert paths[1].read_bytes() == data


@pytest.mark.parametrize("command", [["cp", "-a"], ["rsync", "-aX"]], ids=["cp", "rsync"])
def test_copy_takes_attributes_but_not_the_policy(directories, command):
    source, copy = directories[0] / "source", directories[1] / "copy"
    source.mkdir()
    os.setxattr(source, "user.exnode.policy", b"archive")
    (source / "file").write_bytes(b"data")
    os.setxattr(source / "file", "user.origin", b"run 7")
    subprocess.run([*command, f"{source}/", copy], check=True, timeout=60)
    assert os.getxattr(copy / "file", "user.origin") == b"run 7"
    assert [get_exnode(path)["policy"] for path in (source / "file", copy, copy / "file")] == \
        ["archive", "mirror", "mirror"]


def test_copy_to_a_synchronous_handle_is_saved_on_return(directories):
    (directories[0] / "source").write_bytes(b"saved")
    target = os.open(directories[0] / "target", os.O_WRONLY | os.O_CREAT | os.O_DSYNC)
    with open(directories[0] / "source", "rb") as source, open(target, "wb"):
        assert os.copy_file_range(source.fileno(), target, 5) == 5
        assert (directories[1] / "target").read_bytes() == b"saved"
