"""Live tiering on real processes: P3, P4 and F1."""

import errno
import itertools
import json
import os
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support import (CODINGS, MIB, generate_bytes, get_codings, get_identity, list_allocations,
                     start_migration)

from bench.jobs import Workload
from harness.cluster import get_exnode, migrate_paths, run_exnode, wait_until

COPIED_BYTES = "exnode_migrator_copied_bytes_total"


@pytest.mark.sanitizer
@pytest.mark.parametrize("source,target", itertools.permutations(CODINGS, 2))
def test_migration_changes_only_the_layout(directories, source, target):
    run_exnode("policy", "set", directories[0], source)
    sizes = [0, 1, 4095, 16384, 256 * 1024 + 1, 1536 * 1024, 2560 * 1024 - 1, 9 * MIB + 17]
    contents = {f"file{size}": generate_bytes(size, size) for size in sizes}
    for name, data in contents.items():
        (directories[0] / name).write_bytes(data)
    with open(directories[0] / "sparse", "wb") as file:
        file.seek(5 * MIB)
        file.write(b"end")
    contents["sparse"] = bytes(5 * MIB) + b"end"
    identities = {name: get_identity(directories[1] / name) for name in contents}

    result = migrate_paths(target, directories[0])

    assert result["files"] == len(contents)
    assert result["bytes"] == sum(sizes) + 3
    for name, data in contents.items():
        path = directories[1] / name
        assert get_identity(path) == identities[name]
        assert get_codings(path) == ({CODINGS[target]} if data else set())
        assert get_exnode(path)["compliant"]
        assert path.read_bytes() == data


def test_archive_segment_has_seven_fragments_in_each_room(directories):
    path = directories[0] / "file"
    path.write_bytes(generate_bytes(6 * MIB, 1))
    migrate_paths("archive", path)
    segments = get_exnode(path)["segments"]
    assert segments
    for segment in segments:
        fragments = segment["fragments"]
        assert len({fragment["depot"] for fragment in fragments}) == 14
        assert {fragment["tier"] for fragment in fragments} == {"archive"}
        assert sorted(fragment["room"] for fragment in fragments) == ["a"] * 7 + ["b"] * 7


def test_small_files_share_segments(directories):
    paths = [directories[0] / f"file{index}" for index in range(40)]
    for index, path in enumerate(paths):
        path.write_bytes(generate_bytes(16384, index))
    migrate_paths("capacity", directories[0])
    segment_ids = {segment["id"] for path in paths for segment in get_exnode(path)["segments"]}
    assert 1 <= len(segment_ids) <= 4


def test_short_write_is_staged_and_coded_later(directories):
    run_exnode("policy", "set", directories[0], "archive")
    path = directories[0] / "file"
    path.write_bytes(b"short")
    assert get_codings(path) == {(1, 4)}
    assert get_exnode(path)["compliant"]
    wait_until(lambda: get_codings(path) == {(10, 4)}, 90, "the staged bytes are coded")
    assert (directories[1] / "file").read_bytes() == b"short"


@pytest.mark.sanitizer
def test_jobs_on_two_mounts_get_right_answers_during_migration(directories):
    with Workload(directories) as workload:
        workload.write_files(200, 64 * MIB, is_heavy_tailed=True, seed=1)
        workload.start_jobs({name: 20 for name in ["read", "rewrite", "append", "create", "stat",
                                                   "chmod", "rename"]})
        for policy in ["capacity", "archive", "mirror"] * 2:
            assert migrate_paths(policy, directories[0])["files"] >= 200
            time.sleep(0.3)
        assert len(workload.stop_jobs()["unlabeled"]) == 7
        assert workload.verify_files() >= 63 * MIB


def test_hot_file_migrates_in_one_pass(cluster):
    initial_size = 128 * MIB
    expected = bytearray(generate_bytes(initial_size, 1))
    path, other_path = (mount / "hot" for mount in cluster.mounts)
    path.write_bytes(expected)
    is_done = threading.Event()

    def append_blocks():
        appended = bytearray()
        with open(other_path, "ab", buffering=0) as file:
            while not is_done.is_set():
                block = generate_bytes(20000, len(appended))
                file.write(block)
                os.fsync(file.fileno())
                appended += block
        return appended

    def rewrite_blocks():
        generator = random.Random(2)
        written_bytes = 0
        with open(path, "r+b", buffering=0) as file:
            while not is_done.is_set():
                block = generator.randbytes(generator.randrange(1, 65536))
                offset = generator.randrange(initial_size - len(block))
                os.pwrite(file.fileno(), block, offset)
                os.fsync(file.fileno())
                expected[offset:offset + len(block)] = block
                written_bytes += len(block)
        return written_bytes

    with ThreadPoolExecutor() as executor:
        appender, rewriter = executor.submit(append_blocks), executor.submit(rewrite_blocks)
        try:
            wait_until(lambda: path.stat().st_size > initial_size, 30, "the jobs run")
            migrate_paths("capacity", path, timeout=120)
            exnode = get_exnode(path)
            copied_bytes = cluster.sum_metric(COPIED_BYTES, role="migrator")
        finally:
            is_done.set()

    assert exnode["compliant"]
    assert {segment["policy"] for segment in exnode["segments"]} == {"capacity"}
    # Each byte that was ever written may be copied once; a second pass would exceed their sum.
    new_bytes = len(appender.result()) + rewriter.result()
    assert initial_size - rewriter.result() <= copied_bytes <= initial_size + new_bytes
    assert other_path.read_bytes() == expected + appender.result()


def test_killed_migrator_loses_nothing_and_leaves_no_orphans(start_cluster):
    cluster = start_cluster("--mounts", 2, "--lease-period", "5s")
    target, survivor = cluster.list_processes(role="migrator")
    with Workload([mount / "data" for mount in cluster.mounts]) as workload:
        workload.write_files(4, 1024 * MIB, seed=1)
        cluster.kill_processes([survivor])
        migration = start_migration("archive", workload.roots[0])
        target_allocations = wait_until(lambda: list_allocations(cluster, "archive"), 30,
                                        "the copy has begun")
        os.kill(target["pid"], signal.SIGKILL)
        deadline = time.monotonic() + 5
        time.sleep(0.3)
        target_allocations |= list_allocations(cluster, "archive")  # Appends that were in flight.
        assert migration.poll() is None
        cluster.start_processes([survivor])

        time.sleep(deadline - time.monotonic())
        remaining = target_allocations & list_allocations(cluster, "archive")
        output, errors = migration.communicate(timeout=200)
        assert migration.returncode == 0, errors
        assert json.loads(output)["files"] == 4
        paths = list(workload.roots[0].glob("*/*"))
        referenced = {fragment["allocation"] for path in paths
                      for segment in get_exnode(path)["segments"]
                      for fragment in segment["fragments"]}
        assert target_allocations - referenced, "the kill left no orphan to reclaim"
        assert remaining <= referenced
        assert all(get_codings(path) == {(10, 4)} for path in paths)
        assert workload.verify_files() == 1024 * MIB
    wait_until(lambda: not list_allocations(cluster, "ssd"), 10, "the sources are reclaimed")
    report = cluster.run_fsck()
    assert (report["orphan_allocations"], report["missing_allocations"]) == (0, 0)


def test_too_few_depots_fail_writes_and_delay_migration(cluster):
    data = generate_bytes(5 * MIB, 1)
    path = cluster.mounts[0] / "file"
    path.write_bytes(data)
    directory = cluster.mounts[0] / "archived"
    directory.mkdir()
    run_exnode("policy", "set", directory, "archive")
    depots = cluster.list_processes(tier="archive")[:3]
    cluster.kill_processes(depots)
    wait_until(lambda: "cannot be placed" in run_exnode("policy", "explain", "archive",
                                                        cwd=directory).stdout,
               30, "the depots are marked down")

    migration = start_migration("archive", path)
    # Five staged copies would fit, but staging is no way around P4.
    with pytest.raises(OSError) as error:
        (directory / "refused").write_bytes(b"short")
    assert error.value.errno in (errno.EIO, errno.ENOSPC)
    assert "requires 14 depots" in cluster.read_logs("mount0")
    assert migration.poll() is None
    assert not get_exnode(path)["compliant"]
    assert (cluster.mounts[1] / "file").read_bytes() == data

    cluster.start_processes(depots)
    _, errors = migration.communicate(timeout=60)
    assert migration.returncode == 0, errors
    assert "delayed" in errors and "requires 14 depots" in errors
    assert get_codings(path) == {(10, 4)}
    (directory / "accepted").write_bytes(b"short")
    assert (cluster.mounts[1] / "archived/accepted").read_bytes() == b"short"
