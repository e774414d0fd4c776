"""What one mount sees of another's changes (P2, I7), and cluster-wide locks."""

import ctypes
import errno
import fcntl
import mmap
import os
import random
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import pytest

from harness.cluster import wait_until
from harness.kernel import HAS_SHARED_MAPPINGS, READ_MAPPING_FLAGS
from harness.faults import suspend_processes
from support import (MIB, generate_bytes, needs_write_back, repeat_calls, start_python,
                     uses_shared_mappings)
from system_calls import request_lock, write_asynchronously

ROUND_COUNT = 100
PAGE_SIZE = mmap.PAGESIZE


@pytest.fixture
def paths(directories):
    """One empty file, as seen through each mount."""
    (directories[0] / "file").touch()
    return [directory / "file" for directory in directories]


def make_page(number):
    return number.to_bytes(8, "little") * (PAGE_SIZE // 8)


def save_bytes(file, data, offset):
    os.pwrite(file.fileno(), data, offset)
    os.fsync(file.fileno())


def run_in_parallel(function, arguments):
    with ThreadPoolExecutor(len(arguments)) as executor:
        return list(executor.map(function, range(len(arguments)), arguments))


# Each call can make the kernel ignore the size in a reply, or apply an old one.
with_overlapping_call = pytest.mark.parametrize("overlapping_call", [
    lambda path, _: path.stat(),
    lambda path, _: open(path, "rb").close(),
    lambda path, _: path.chmod(random.choice([0o600, 0o644])),
    lambda _, descriptor: os.pwrite(descriptor, b"x", 0),
], ids=["stat", "open", "chmod", "write"])


def test_open_handle_sees_overwrites_that_keep_size_and_mtime(paths):
    with open(paths[0], "r+b") as writer, open(paths[1], "rb") as reader:
        for number in range(ROUND_COUNT):
            save_bytes(writer, make_page(number), 0)
            os.utime(writer.fileno(), ns=(1, 1))
            assert os.pread(reader.fileno(), PAGE_SIZE, 0) == make_page(number)


def test_reader_sees_each_new_writer_and_truncation(paths):
    with open(paths[1], "rb") as reader:
        for number in range(ROUND_COUNT):
            path = paths[number // 25 % 2]
            with open(path, "ab" if number % 2 else "r+b") as writer:
                save_bytes(writer, make_page(number), 0)
            for _ in range(3):
                assert os.pread(reader.fileno(), 2 * PAGE_SIZE, 0) == make_page(number)
            os.truncate(path, 0)
            assert os.pread(reader.fileno(), PAGE_SIZE, 0) == b""


def test_seek_to_the_end_follows_truncation_by_another_mount(paths):
    descriptor = os.open(paths[0], os.O_RDWR)
    for size in range(1000, 1000 + ROUND_COUNT):
        os.pwrite(descriptor, bytes(50_000), 0)
        os.fsync(descriptor)
        os.truncate(paths[1], size)
        os.pwrite(descriptor, b"unsaved", 0)
        assert os.lseek(descriptor, 0, os.SEEK_END) == size
    os.close(descriptor)


@with_overlapping_call
@pytest.mark.parametrize("mode", ["wb", "r+b"])
def test_seek_to_the_end_follows_every_size_during_other_calls(paths, mode, overlapping_call):
    with open(paths[1], mode, buffering=0) as file, \
            repeat_calls([partial(overlapping_call, paths[1], file.fileno())] * 2):
        for size in random.Random(1).choices(range(1, 50_000), k=ROUND_COUNT):
            os.truncate(paths[0], size)
            assert file.seek(0, os.SEEK_END) == size


@with_overlapping_call
def test_copy_file_range_sees_growth_during_other_calls(paths, overlapping_call):
    """Like an asynchronous read, it ends at the kernel's size without asking the mount."""
    with open(paths[0], "r+b") as writer, open(paths[1], "r+b") as source, \
            open(paths[1].with_name("copy"), "wb") as target, \
            repeat_calls([partial(overlapping_call, paths[1], source.fileno())]):
        for offset in range(100, 100 * ROUND_COUNT, 100):
            save_bytes(writer, b"x" * 100, offset)
            assert os.copy_file_range(source.fileno(), target.fileno(), 200, offset) == 100


def test_sendfile_sees_growth_while_own_appends_commit(paths):
    with open(paths[0], "ab") as writer, open(paths[1], "ab") as own_writer, \
            open(paths[1], "rb") as reader, open(os.devnull, "wb") as output, \
            repeat_calls([partial(save_bytes, own_writer, b"x", 0)]):
        for number in range(1, ROUND_COUNT):
            save_bytes(writer, make_page(number), 0)
            assert os.sendfile(output.fileno(), reader.fileno(), number * PAGE_SIZE - 1, 1) == 1


@uses_shared_mappings
def test_appending_handle_can_be_mapped(paths):
    with open(paths[0], "a+b", buffering=0) as file:
        file.write(b"appended")
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:1] = b"A"
            file.write(b" twice")
    assert paths[1].read_bytes() == b"Appended twice"


def test_mapping_sees_every_overwrite(paths):
    paths[0].write_bytes(make_page(0))
    with open(paths[0], "r+b") as writer, open(paths[1], "rb") as reader, \
            mmap.mmap(reader.fileno(), 0, READ_MAPPING_FLAGS, mmap.PROT_READ) as mapping:
        for number in range(1, ROUND_COUNT):
            assert mapping[:] == make_page(number - 1)
            save_bytes(writer, make_page(number), 0)


@pytest.mark.parametrize("reader_mode", ["rb", "r+b"])
def test_sendfile_sees_overwrites_and_appends(paths, reader_mode):
    os.truncate(paths[0], 1)
    read_end, write_end = os.pipe()
    with open(paths[0], "r+b") as writer, open(paths[1], reader_mode) as reader:
        assert os.pread(reader.fileno(), 1, 0) == b"\0"
        for number in range(ROUND_COUNT):
            offset = number // 2 * PAGE_SIZE
            save_bytes(writer, make_page(number), offset)
            assert os.sendfile(write_end, reader.fileno(), offset, PAGE_SIZE) == PAGE_SIZE
            assert os.read(read_end, PAGE_SIZE) == make_page(number)
    os.close(read_end)
    os.close(write_end)


def test_read_after_own_write_sees_growth_from_another_mount(paths):
    with open(paths[0], "r+b") as writer, open(paths[1], "r+b") as reader:
        for number in range(1, ROUND_COUNT):
            save_bytes(writer, make_page(number), number * PAGE_SIZE)
            save_bytes(reader, make_page(number), 0)
            assert os.pread(reader.fileno(), PAGE_SIZE, number * PAGE_SIZE) == make_page(number)


def test_size_during_own_commit_follows_a_truncation_by_another_mount(paths):
    with open(paths[1], "wb", buffering=0) as writer, ThreadPoolExecutor(1) as executor:
        for number in range(ROUND_COUNT):
            save_bytes(writer, b"x", PAGE_SIZE)
            os.truncate(paths[0], 1)
            os.pwrite(writer.fileno(), b"x", 0)
            commit = executor.submit(os.fsync, writer.fileno())
            time.sleep(number % 20 * 0.0001)  # Some rounds reach the commit while it is in flight.
            assert os.fstat(writer.fileno()).st_size == 1
            commit.result()


def test_pages_filled_through_a_direct_handle_are_revoked(paths):
    os.truncate(paths[0], PAGE_SIZE)
    descriptor = os.open(paths[1], os.O_RDONLY | os.O_DIRECT)
    with open(paths[0], "r+b") as writer, \
            mmap.mmap(descriptor, 0, READ_MAPPING_FLAGS, mmap.PROT_READ) as mapping:
        os.close(descriptor)
        for number in range(10):
            save_bytes(writer, make_page(number), 0)
            assert mapping[:] == make_page(number)


def test_read_that_overlaps_a_stat_sees_no_padding_of_a_growing_file(paths):
    """The file grows across several page boundaries."""
    def read_tail():
        size = os.stat(paths[1]).st_size
        assert b"\0" not in os.pread(reader.fileno(), MIB, max(0, size - 16 * PAGE_SIZE))

    with open(paths[0], "ab") as writer, open(paths[1], "rb") as reader, \
            repeat_calls([read_tail] * 3 + [paths[1].stat] * 2):
        for _ in range(3 * ROUND_COUNT):
            save_bytes(writer, b"x" * 100, 0)


@with_overlapping_call
def test_read_sees_no_zeros_while_another_mount_extends_and_shortens(paths, overlapping_call):
    def read_tail():
        assert b"\0" not in os.pread(reader.fileno(), MIB, 0)

    paths[0].write_bytes(b"x")
    with open(paths[0], "ab") as writer, open(paths[1], "r+b") as reader, \
            repeat_calls([read_tail] * 3 +
                         [partial(overlapping_call, paths[1], reader.fileno())] * 2):
        for number in range(3 * ROUND_COUNT):
            save_bytes(writer, b"x" * 100, 0)
            if number % 3 == 0:
                writer.truncate(number + 1)


def test_mapping_has_no_zeros_below_the_size_of_a_growing_file(paths):
    def read_tail():
        size = os.fstat(reader.fileno()).st_size
        assert b"\0" not in ctypes.string_at(address, size)

    paths[0].write_bytes(b"x")
    with open(paths[0], "ab") as writer, open(paths[1], "r+b") as reader, \
            mmap.mmap(reader.fileno(), 1, READ_MAPPING_FLAGS) as mapping:
        # The whole page is mapped, but the mmap object ends at the size that the file had.
        address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
        with repeat_calls([read_tail] * 3):
            for _ in range(3 * ROUND_COUNT):
                save_bytes(writer, b"x" * 10, 0)


@uses_shared_mappings
def test_msync_saves_a_shared_mapping(paths):
    os.truncate(paths[0], PAGE_SIZE)
    with open(paths[0], "r+b") as writer, mmap.mmap(writer.fileno(), 0) as mapping:
        for number in range(10):
            mapping[:] = make_page(number)
            mapping.flush()
            assert paths[1].read_bytes() == make_page(number)


@pytest.mark.parametrize("access_mode", [os.O_WRONLY, os.O_RDWR])
def test_synchronous_write_is_visible_on_return(paths, access_mode):
    descriptor = os.open(paths[0], access_mode | os.O_SYNC)
    os.write(descriptor, b"saved")
    assert paths[1].read_bytes() == b"saved"
    os.close(descriptor)


def test_namespace_changes_are_visible_on_return(directories):
    for number in range(ROUND_COUNT):
        changer, observer = directories[number % 2], directories[1 - number % 2]
        name, new_name = f"name{number}", f"new{number}"
        assert not (observer / name).exists() and not (observer / new_name).exists()
        (changer / name).mkdir() if number % 3 == 0 else (changer / name).touch()
        assert (observer / name).exists()
        (changer / name).chmod(0o700)
        assert (observer / name).stat().st_mode & 0o777 == 0o700
        assert os.listxattr(observer / name) == []
        os.setxattr(changer / name, "user.key", b"value")
        assert os.getxattr(observer / name, "user.key") == b"value"
        (changer / name).rename(changer / new_name)
        assert not (observer / name).exists() and (changer / new_name).exists()
        assert os.listdir(observer) == [new_name]
        (observer / new_name).rmdir() if number % 3 == 0 else (observer / new_name).unlink()
        assert not (changer / new_name).exists()


def test_replacement_by_rename_is_atomic(paths):
    paths[0].write_bytes(make_page(0))

    def replace_or_read(index, path):
        for number in range(ROUND_COUNT):
            if index == 0:
                path.with_name("new").write_bytes(make_page(number))
                path.with_name("new").rename(path)
            else:
                data = path.read_bytes()
                assert data == make_page(int.from_bytes(data[:8], "little"))

    run_in_parallel(replace_or_read, [paths[0], paths[1], paths[1]])


def test_open_succeeds_while_own_replacement_waits_for_a_paused_mount(cluster):
    """The mount allows the deletion of the old file before the reply to its rename arrives."""
    paths = [mount / "file" for mount in cluster.mounts]
    paths[0].write_bytes(b"old")
    paths[0].with_name("new").write_bytes(b"new")
    mount_pid = cluster.list_processes(role="mount")[1]["pid"]
    assert paths[1].exists() and paths[0].exists()
    with ThreadPoolExecutor(1) as executor:
        os.kill(mount_pid, signal.SIGSTOP)
        try:
            replacement = executor.submit(paths[0].with_name("new").rename, paths[0])
            while not replacement.done():
                assert paths[0].read_bytes() in (b"old", b"new")
                time.sleep(0.3)  # An open handle would delay the deletion.
        finally:
            os.kill(mount_pid, signal.SIGCONT)
        replacement.result()


def test_directory_times_follow_within_a_lease(directories):
    old_status = directories[1].stat()
    (directories[0] / "sub").mkdir()
    wait_until(lambda: directories[1].stat().st_nlink == 3, 10, "the link count is 3")
    assert directories[1].stat().st_mtime_ns > old_status.st_mtime_ns


def test_exclusive_create_has_one_winner_and_plain_create_no_loser(directories):
    def create_files(_, directory):
        created_numbers = []
        for number in range(ROUND_COUNT):
            os.close(os.open(directory / f"plain{number}", os.O_CREAT | os.O_WRONLY))
            try:
                os.close(os.open(directory / f"exclusive{number}", os.O_CREAT | os.O_EXCL))
                created_numbers.append(number)
            except FileExistsError:
                pass
        return created_numbers

    assert sorted(sum(run_in_parallel(create_files, directories * 2), [])) == \
        list(range(ROUND_COUNT))


@pytest.mark.parametrize("mode", ["ab", "r+b"])
def test_appends_from_two_mounts_stay_whole(paths, mode):
    def make_record(writer_index, number):
        return f"{writer_index} {number} ".encode().ljust(5000, b"x") + b"\n"

    def append_records(writer_index, path):
        with open(path, mode, buffering=0) as file:
            fcntl.fcntl(file, fcntl.F_SETFL, os.O_APPEND)
            for number in range(ROUND_COUNT):
                file.write(make_record(writer_index, number))
                if number % 7 == 0:
                    os.fsync(file.fileno())

    run_in_parallel(append_records, paths * 2)
    records = paths[1].read_bytes().splitlines(keepends=True)
    assert len(records) == 4 * ROUND_COUNT
    for writer_index in range(4):
        assert [record for record in records if record.startswith(b"%d " % writer_index)] == \
            [make_record(writer_index, number) for number in range(ROUND_COUNT)]


def test_disjoint_unaligned_writes_from_two_mounts(paths):
    data = generate_bytes(MIB, 1)
    block_size = 3001

    def write_blocks(writer_index, path):
        with open(path, "r+b", buffering=0) as file:
            for offset in range(writer_index * block_size, len(data), 4 * block_size):
                os.pwrite(file.fileno(), data[offset:offset + block_size], offset)

    run_in_parallel(write_blocks, paths * 2)
    assert paths[0].read_bytes() == paths[1].read_bytes() == data


def test_file_unlinked_by_another_mount_stays_usable(paths):
    data = generate_bytes(MIB, 2)
    paths[0].write_bytes(data)
    with open(paths[1], "r+b", buffering=0) as file:
        paths[0].unlink()
        time.sleep(3)  # Longer than the deletion of a closed file takes.
        save_bytes(file, b"tail", MIB)
        assert os.fstat(file.fileno()).st_nlink == 0
        assert file.readall() == data + b"tail"


@pytest.mark.parametrize("lock_function", [fcntl.flock, fcntl.lockf])
def test_lock_serializes_unsynced_updates(paths, lock_function):
    def increment_counter(_, path):
        with open(path, "r+b", buffering=0) as file:
            for _ in range(ROUND_COUNT):
                lock_function(file, fcntl.LOCK_EX)
                value = int(os.pread(file.fileno(), 16, 0) or 0)
                os.pwrite(file.fileno(), b"%d" % (value + 1), 0)
                lock_function(file, fcntl.LOCK_UN)

    run_in_parallel(increment_counter, paths)
    assert int(paths[0].read_bytes()) == 2 * ROUND_COUNT


def test_bursts_of_lock_requests_match_a_local_file(paths, tmp_path):
    def try_lock(file, command, lock_type, start):
        try:
            reported_type = request_lock(file.fileno(), command, lock_type, start, 2)[0]
            return reported_type == fcntl.F_UNLCK
        except BlockingIOError:
            return None

    generator = random.Random(1)
    with ExitStack() as stack:
        owners = [[stack.enter_context(open(path, "w+b")) for path in (mounted, tmp_path / "file")]
                  for mounted in paths * 2]
        for _ in range(12):
            mount_index = generator.randrange(2)
            for step in range(150):
                is_other_mount = step >= 145
                files = owners[(mount_index ^ is_other_mount) + 2 * generator.randrange(2)]
                lock_type = generator.choice([fcntl.F_RDLCK, fcntl.F_WRLCK] + [fcntl.F_UNLCK] * 2)
                is_query = lock_type != fcntl.F_UNLCK and generator.random() < 0.3
                request = (fcntl.F_OFD_GETLK if is_query else fcntl.F_OFD_SETLK, lock_type,
                           generator.randrange(8 if step > 40 else 1000))
                assert try_lock(files[0], *request) == try_lock(files[1], *request)
            for file in sum(owners, []):
                request_lock(file.fileno(), fcntl.F_OFD_SETLK, fcntl.F_UNLCK, 0, 0)


def test_mount_that_fills_a_directory_sees_names_from_another(directories):
    for round_index in range(10):
        own, other = (directory / str(round_index) for directory in directories)
        own.mkdir()
        for name in "abc":
            (own / name).touch(exist_ok=False)
        os.rename(own / "a", own / "renamed")
        assert (own / "renamed").exists() and not (own / "created").exists()
        if round_index % 2:
            (other / "created").touch()
        else:
            os.rename(other / "b", other / "created")
        assert (own / "created").exists()


def test_explicit_times_of_unsynced_file_reach_other_mount(paths):
    with open(paths[0], "wb", buffering=0) as file:
        for mtime_ns in (5, 0, 2 ** 62):
            file.write(b"x")
            os.utime(file.fileno(), ns=(1, mtime_ns))
            attributes = paths[1].stat()
            assert (attributes.st_size, attributes.st_mtime_ns) == (file.tell(), mtime_ns)
            assert attributes.st_ctime < time.time() + 1


def test_closing_any_descriptor_releases_byte_range_locks(paths):
    with open(paths[0], "r+b") as holder, open(paths[1], "r+b") as other:
        fcntl.lockf(holder, fcntl.LOCK_EX, 10, 0)
        fcntl.lockf(other, fcntl.LOCK_EX | fcntl.LOCK_NB, 10, 10)
        with pytest.raises(BlockingIOError):
            fcntl.lockf(other, fcntl.LOCK_SH | fcntl.LOCK_NB, 1, 9)
        paths[0].read_bytes()
        fcntl.lockf(other, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_signal_interrupts_a_lock_wait(paths):
    script = """if True:
        import fcntl, signal, sys
        signal.signal(signal.SIGALRM, lambda *_: sys.exit(7))
        signal.setitimer(signal.ITIMER_REAL, 0.3)
        fcntl.flock(open(sys.argv[1]), fcntl.LOCK_EX)"""
    with open(paths[0]) as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        assert subprocess.run([sys.executable, "-c", script, paths[1]], timeout=30).returncode == 7


def test_lock_waiters_leave_the_mount_responsive(paths):
    def wait_for_lock():
        with open(paths[1]) as file:
            fcntl.flock(file, fcntl.LOCK_SH)

    with ThreadPoolExecutor(100) as executor, open(paths[0]) as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        waiters = [executor.submit(wait_for_lock) for _ in range(100)]
        time.sleep(0.5)
        paths[1].with_name("other").write_bytes(b"data")
        assert not any(waiter.done() for waiter in waiters)
    for waiter in waiters:
        waiter.result()


def test_paused_mount_serves_no_stale_page(cluster):
    paths = [mount / "file" for mount in cluster.mounts]
    paths[0].write_bytes(b"old")
    script = """if True:
        import os, sys
        descriptor = os.open(sys.argv[1], os.O_RDONLY)
        print(os.pread(descriptor, 3, 0))
        sys.stdin.readline()
        print(os.pread(descriptor, 3, 0).decode())"""
    mount_pid = cluster.list_processes(role="mount")[1]["pid"]
    with start_python(script, paths[1]) as reader:
        os.kill(mount_pid, signal.SIGSTOP)
        try:
            with open(paths[0], "r+b") as writer:
                save_bytes(writer, b"new", 0)
            reader.stdin.close()
            time.sleep(0.3)  # The read starts while the mount is still paused.
        finally:
            os.kill(mount_pid, signal.SIGCONT)
        assert reader.stdout.read() == b"new\n"


def test_name_seen_on_one_mount_is_not_absent_on_another(start_cluster):
    cluster = start_cluster("--mounts", 3, "--no-throttle")
    paths = [mount / "file" for mount in cluster.mounts]
    mount_pid = cluster.list_processes(role="mount")[2]["pid"]
    with ThreadPoolExecutor(2) as executor:
        assert not paths[2].exists()
        os.kill(mount_pid, signal.SIGSTOP)  # The create waits for this mount's lease to end.
        try:
            creation = executor.submit(paths[0].touch)
            wait_until(paths[1].exists, 30, "mount1 sees the file", interval=0.001)
            exists = executor.submit(paths[2].exists)
            creation.result()
        finally:
            os.kill(mount_pid, signal.SIGCONT)
        assert exists.result()


def test_stuck_operation_can_be_killed(cluster):
    meta_pids = [process["pid"] for process in cluster.list_processes(role="meta")]
    suspend_processes(meta_pids)
    try:
        process = start_python("import os, sys; print(); os.mkdir(sys.argv[1])",
                               cluster.mounts[0] / "sub")
        time.sleep(0.5)
        process.terminate()
        assert process.wait(timeout=20) == -signal.SIGTERM
    finally:
        for pid in meta_pids:
            os.kill(pid, signal.SIGCONT)


def test_copy_file_range_sees_the_first_growth_after_a_failover(cluster):
    paths = [mount / "file" for mount in cluster.mounts]
    paths[0].touch()
    with open(paths[1], "rb") as source, open(paths[1].with_name("copy"), "wb") as target:
        for size in range(1, 4):
            leader = cluster.find_leader(0)
            cluster.kill_processes([leader])
            os.truncate(paths[0], size)
            assert os.copy_file_range(source.fileno(), target.fileno(), 10, 0, 0) == size
            cluster.start_processes([leader])


def test_lock_survives_metadata_failover(cluster):
    paths = [mount / "file" for mount in cluster.mounts]
    with open(paths[0], "wb") as holder, open(paths[1], "wb") as other:
        fcntl.flock(holder, fcntl.LOCK_EX)
        cluster.kill_processes([cluster.find_leader(0)])
        with pytest.raises(BlockingIOError):
            fcntl.flock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)
        fcntl.flock(holder, fcntl.LOCK_UN)
        fcntl.flock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_mount_that_lost_its_lock_cannot_commit(cluster):
    paths = [mount / "file" for mount in cluster.mounts]
    script = """if True:
        import fcntl, os, sys
        descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        print()
        sys.stdin.readline()
        try:
            os.write(descriptor, b"stale")
            os.fsync(descriptor)
        except OSError as error:
            sys.exit(error.errno)"""
    mount_pid = cluster.list_processes(role="mount")[1]["pid"]
    with start_python(script, paths[1]) as holder:
        os.kill(mount_pid, signal.SIGSTOP)
        try:
            with open(paths[0], "wb") as file:
                fcntl.flock(file, fcntl.LOCK_EX)
                file.write(b"fresh")
        finally:
            os.kill(mount_pid, signal.SIGCONT)
    assert holder.returncode == errno.ESTALE
    assert paths[0].read_bytes() == paths[1].read_bytes() == b"fresh"


@needs_write_back
def test_unlock_reports_the_bytes_that_it_cannot_save(cluster):
    process = cluster.list_processes(role="mount")[0]
    config = Path(process["config"])
    config.write_text('write_timeout = "1s"\n' + config.read_text())
    cluster.kill_processes([process])
    cluster.start_processes([process])
    descriptors = [os.open(mount / "file", os.O_RDWR | os.O_CREAT) for mount in cluster.mounts]
    cluster.kill_processes(cluster.list_processes(tier="ssd"))
    for lock_function in fcntl.lockf, fcntl.flock:
        lock_function(descriptors[0], fcntl.LOCK_EX)
    os.write(descriptors[0], b"lost")
    # Only the first call saves; the others report the earlier loss.
    for lock_function in fcntl.lockf, fcntl.flock:
        for operation in fcntl.LOCK_SH, fcntl.LOCK_UN:
            with pytest.raises(OSError) as error:
                lock_function(descriptors[0], operation)
            assert error.value.errno in (errno.EIO, errno.ENOSPC)
        lock_function(descriptors[1], fcntl.LOCK_EX | fcntl.LOCK_NB)
    os.close(descriptors[1])
    with pytest.raises(OSError):
        os.close(descriptors[0])


def test_stopping_a_mount_saves_unsynced_bytes(cluster):
    paths = [mount / "file" for mount in cluster.mounts]
    script = """if True:
        import mmap, os, sys
        descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
        os.write(descriptor, b"written.......")
        if sys.argv[2] == "True":
            mapping = mmap.mmap(descriptor, 0)
            mapping[8:] = b"mapped"
        else:
            os.pwrite(descriptor, b"mapped", 8)
        print()
        sys.stdin.readline()"""
    process = cluster.list_processes(role="mount")[1]
    with start_python(script, paths[1], str(HAS_SHARED_MAPPINGS)):
        os.kill(process["pid"], signal.SIGTERM)
        wait_until(lambda: cluster.list_processes(name=process["name"], running=False), 30,
                   "the mount has exited")
    assert not os.path.ismount(cluster.mounts[1])
    assert paths[0].read_bytes() == b"written.mapped"


@pytest.mark.skipif(os.geteuid() != 0, reason="other users need a mounted fusectl")
def test_mount_killed_during_a_blocked_invalidation_fails_its_callers(cluster):
    paths = [mount / "file" for mount in cluster.mounts]
    paths[0].write_bytes(bytes(MIB))
    target = cluster.list_processes(role="mount")[1]
    depot_pids = [process["pid"] for process in cluster.list_processes(role="depot", tier="ssd")]
    suspend_processes(depot_pids)
    try:
        # The page fault keeps pages locked, and the extension makes the target wait for them.
        script = """if True:
            import mmap, sys
            file = open(sys.argv[1])
            print()
            mmap.mmap(file.fileno(), 0, int(sys.argv[2]), mmap.PROT_READ).read()"""
        reader = start_python(script, paths[1], str(READ_MAPPING_FLAGS))
        time.sleep(0.2)
        with subprocess.Popen(["truncate", "--size=2M", paths[0]]):
            time.sleep(0.2)
            cluster.kill_processes([target])
        assert reader.wait(timeout=20) != 0
    finally:
        for pid in depot_pids:
            os.kill(pid, signal.SIGCONT)
    cluster.start_processes([target])
    assert paths[1].read_bytes() == bytes(2 * MIB)


@pytest.mark.parametrize("flags, mode", [(os.O_APPEND, 0o644), (os.O_TRUNC, 0o200)])
def test_create_without_o_excl_never_fails_while_another_mount_unlinks(directories, flags, mode):
    def create_or_unlink(index, directory):
        for _ in range(5 * ROUND_COUNT):
            if index < 2:
                os.close(os.open(directory / "file", os.O_CREAT | os.O_WRONLY | flags, mode))
            else:
                (directory / "file").unlink(missing_ok=True)

    run_in_parallel(create_or_unlink, directories * 2)


@pytest.mark.parametrize("earlier_contents", [[], [b"first"]])
def test_failed_asynchronous_write_keeps_the_bytes_of_another_mount(paths, earlier_contents):
    """After such a failure, the kernel truncates the file to the size that it holds."""
    descriptor = os.open(paths[0], os.O_WRONLY | os.O_DIRECT)
    for content in *earlier_contents, b"saved bytes":
        paths[1].write_bytes(content)
    assert write_asynchronously(descriptor, address=0, size=PAGE_SIZE) == -errno.EFAULT
    os.close(descriptor)
    assert paths[1].read_bytes() == b"saved bytes"


@pytest.mark.parametrize("earlier_contents", [[], [b"old"]])
def test_append_flag_of_one_write_follows_the_bytes_of_another_mount(paths, earlier_contents):
    """The kernel turns RWF_APPEND into an offset, from the size that it holds."""
    descriptor = os.open(paths[0], os.O_WRONLY)
    for content in *earlier_contents, b"first":
        paths[1].write_bytes(content)
    os.pwritev(descriptor, [b" second"], 0, os.RWF_APPEND)
    os.close(descriptor)
    assert paths[1].read_bytes() == b"first second"
