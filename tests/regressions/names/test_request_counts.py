"""How many requests the shards receive for changes, shared open files and a contended lock."""

import fcntl
import multiprocessing
import os

from support import make_depot_option, run_workers, wait_until

FILE_COUNT = 200
MOUNT_COUNT = 6
LOCK_COUNT = 300


def count_requests(cluster, operation):
    return cluster.sum_metric(f'exnode_meta_request_seconds_count{{.*operation="{operation}".*}}',
                              role="meta")


def test_uncontended_change_needs_no_declaration(cluster):
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    path, new_path = cluster.mounts[0] / "file", cluster.mounts[0] / "renamed"
    operations = ["create", "set_attributes", "rename", "remove", "declare_intent"]

    def count_extra_requests():
        initial_count = sum(count_requests(cluster, operation) for operation in operations)
        for _ in range(FILE_COUNT):
            os.mknod(path, 0o644)
            path.chmod(0o600)
            path.rename(new_path)
            new_path.unlink()
        final_count = sum(count_requests(cluster, operation) for operation in operations)
        return final_count - initial_count - 4 * FILE_COUNT

    # A new cluster takes a moment to reach the current format version.
    assert wait_until(lambda: 0 <= count_extra_requests() < FILE_COUNT // 2, 20)


def test_change_is_confirmed_by_its_reply(cluster):
    cluster.create("--no-throttle", make_depot_option(ssd=4))
    path = cluster.mounts[0] / "file"
    path.touch()

    def has_confirmed_replies():
        initial_count = count_requests(cluster, "confirm_index")
        for index in range(FILE_COUNT):
            path.chmod(0o600 + index % 2)
        return count_requests(cluster, "confirm_index") - initial_count < FILE_COUNT

    # How many replies are confirmed depends on how closely the last replica follows.
    assert wait_until(has_confirmed_replies, 60)


def test_commit_is_confirmed_by_its_reply(cluster):
    """The only replica of a shard has each entry when it replies."""
    cluster.create("--no-throttle", make_depot_option(ssd=4), "--meta-nodes=1")
    descriptor = os.open(cluster.mounts[0] / "file", os.O_WRONLY | os.O_CREAT | os.O_SYNC)
    initial_count = count_requests(cluster, "confirm_index")
    for _ in range(FILE_COUNT):
        os.write(descriptor, b"record")
    assert count_requests(cluster, "confirm_index") - initial_count < FILE_COUNT // 2


def test_write_to_open_file_causes_no_request_of_other_mounts(cluster):
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=MOUNT_COUNT)
    writer, *readers = (os.open(mount / "file", os.O_RDWR | os.O_CREAT) for mount in cluster.mounts)
    initial_count = count_requests(cluster, "get_inodes")
    for size in range(1, FILE_COUNT + 1):
        os.pwrite(writer, b"x", size - 1)
        os.fsync(writer)
        assert [os.fstat(reader).st_size for reader in readers] == [size] * len(readers)
    assert count_requests(cluster, "get_inodes") - initial_count < FILE_COUNT * len(readers) // 2


def test_contended_lock_is_shared_evenly_without_refused_commits(cluster):
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=MOUNT_COUNT)
    (cluster.mounts[0] / "file").touch()
    lock_counts = multiprocessing.RawArray("q", MOUNT_COUNT)
    barrier = multiprocessing.Barrier(MOUNT_COUNT)
    initial_count = count_requests(cluster, "set_lock")

    def take_locks(index):
        descriptor = os.open(cluster.mounts[index] / "file", os.O_RDWR)
        barrier.wait()
        while sum(lock_counts) < LOCK_COUNT:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            lock_counts[index] += 1
            fcntl.flock(descriptor, fcntl.LOCK_UN)

    run_workers(take_locks, MOUNT_COUNT)
    assert count_requests(cluster, "set_lock") - initial_count < 3 * sum(lock_counts)
    assert min(lock_counts) > LOCK_COUNT // MOUNT_COUNT // 2
