"""Full tiers recover (I11), and capacity and usage figures are true."""

import errno
import itertools
import os
import random
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from fault_support import keep_killed, restart_processes
from harness.cluster import get_exnode, migrate_paths, run_exnode, run_exnode_json, wait_until
from health_support import list_used_depots, set_config
from support import CODINGS, MIB, expect_errno, generate_bytes, get_codings, needs_root

DEPOT_CAPACITY = 64 * MIB
FILE_SIZE = 48 * 1024
OPTIONS = ("--mounts", 2, "--lease-period", "5s", "--no-throttle", "--meta-shards", 3)


def shorten_write_timeout(cluster):
    """Make the first mount report ENOSPC after 2 s."""
    [mount] = cluster.list_processes(name="mount0")
    with open(mount["config"], "a") as config:
        config.write('write_timeout = "8s"\n')
    restart_processes(cluster, name="mount0")


@pytest.fixture
def small_cluster(start_cluster):
    cluster = start_cluster(*OPTIONS, "--depots", "ssd=4,capacity=9,archive=0",
                            "--depot-capacity", "64MiB")
    shorten_write_timeout(cluster)
    return cluster


def get_status(cluster):
    return run_exnode_json("status", cwd=cluster.mounts[0], check=False)


def get_tier(cluster, name):
    return next(tier for tier in get_status(cluster)["tiers"] if tier["name"] == name)


def get_tier_bytes(cluster):
    [row] = run_exnode_json("usage", "--user", os.geteuid(), cwd=cluster.mounts[0])["usage"]
    return {name: tier["bytes"] for name, tier in row["tiers"].items() if tier["bytes"]}


def fill_tier(root, size=FILE_SIZE):
    """Write files in four directories until ENOSPC, and return the paths of those saved."""
    def fill_directory(worker):
        (root / str(worker)).mkdir()
        paths = []
        with expect_errno(errno.ENOSPC):
            for index in itertools.count():
                path = root / str(worker) / f"{worker}-{index}"
                path.write_bytes(generate_bytes(size, path.name))
                paths.append(path)
        return paths

    with ThreadPoolExecutor(4) as executor:
        return sum(executor.map(fill_directory, range(4)), [])


def delete_every_third(paths):
    """Return the remaining paths."""
    for path in paths[::3]:
        path.unlink()
    return paths[1::3] + paths[2::3]


def check_contents(cluster, paths, size=FILE_SIZE):
    for path in paths:
        uncached_path = cluster.mounts[1] / path.relative_to(cluster.mounts[0])
        assert uncached_path.read_bytes() == generate_bytes(size, path.name), path


def write_when_available(path, size):
    wait_until(lambda: shutil.disk_usage(path.parent).free > 2 * size, 120, "the space is freed")
    path.write_bytes(bytes(size))


def test_deletion_frees_full_tier_whatever_state_files_are_in(small_cluster):
    root = small_cluster.mounts[0]
    available_bytes = shutil.disk_usage(root).free
    paths = fill_tier(root)
    assert len(paths) * FILE_SIZE == pytest.approx(available_bytes, rel=0.03)
    for depot in get_status(small_cluster)["depots"]:
        assert depot["free_bytes"] >= DEPOT_CAPACITY // 400

    # Directory 0 awaits an unplaceable policy, the job of 1 is cancelled, and that of 2 is paused.
    for name, action in [("0", None), ("1", "cancel"), ("2", "pause")]:
        [job] = run_exnode_json("migrate", root / name, "-r", "--policy", "archive")["jobs"]
        wait_until(lambda: all(os.getxattr(path, "user.exnode.policy") == b"archive"
                               for path in (root / name).iterdir()), 60, "all files are found")
        if action:
            run_exnode("job", action, job, cwd=root)
    remaining_paths = delete_every_third(paths)
    with ExitStack() as stack:
        open_files = {}
        for path in remaining_paths[::3]:
            remaining_paths.remove(path)
            open_files[path.name] = stack.enter_context(
                open(small_cluster.mounts[1] / path.relative_to(root), "rb"))
            path.unlink()
        write_when_available(root / "new", available_bytes // 9)
        for name, file in open_files.items():
            assert file.read() == generate_bytes(FILE_SIZE, name)

    check_contents(small_cluster, remaining_paths)
    assert get_codings(remaining_paths[0]) == {CODINGS["mirror"]}
    assert list(get_tier_bytes(small_cluster)) == ["ssd"]


def test_tier_without_its_reserve_is_compacted_through_another_tier(small_cluster):
    root = small_cluster.mounts[0]
    paths = fill_tier(root)
    depots = [depot for depot in small_cluster.list_processes(role="depot")
              if depot["name"].startswith("ssd")]
    with keep_killed(small_cluster, depots):
        for depot in depots:
            set_config(depot, capacity="60MiB")

    for path in paths:
        os.truncate(path, FILE_SIZE // 4)

    write_when_available(root / "new", 20 * MIB)
    for path in paths[::20]:
        wait_until(lambda: all(name.startswith("ssd") for name in list_used_depots(path)), 60,
                   "the fragments are back on their tier")
    check_contents(small_cluster, paths, FILE_SIZE // 4)


def test_truncation_frees_full_erasure_coded_tier(small_cluster):
    root = small_cluster.mounts[0]
    run_exnode("policy", "set", root, "capacity")
    paths = fill_tier(root, 3 * MIB // 2)

    for path in paths:
        os.truncate(path, 700 * 1024)

    write_when_available(root / "new", 60 * MIB)
    check_contents(small_cluster, paths, 700 * 1024)
    assert get_codings(paths[0]) == {CODINGS["capacity"]}


def test_open_file_is_rewritten_for_three_times_the_tier_size(small_cluster):
    expected = bytearray(generate_bytes(16 * MIB, 0))
    generator = random.Random(1)
    with open(small_cluster.mounts[1] / "file", "wb", buffering=0) as file:
        file.write(expected)
        for _ in range(256):
            for offset in generator.sample(range(0, len(expected), 32768), 32):
                expected[offset:offset + 32768] = block = generator.randbytes(32768)
                os.pwrite(file.fileno(), block, offset)
            os.fsync(file.fileno())
    assert (small_cluster.mounts[0] / "file").read_bytes() == expected


def test_staged_bytes_are_compacted_while_they_cannot_be_coded(small_cluster):
    root = small_cluster.mounts[0]
    migrators = small_cluster.list_processes(role="migrator")
    small_cluster.kill_processes(migrators)
    (root / "coded").mkdir()
    run_exnode("policy", "set", root / "coded", "capacity")
    paths = [root / "coded" / str(index) for index in range(1200)]
    for path in paths:
        path.write_bytes(generate_bytes(FILE_SIZE, path.name))
    assert get_tier_bytes(small_cluster) == {"ssd": len(paths) * FILE_SIZE}
    run_exnode("depot", "drain", "capacity-0", cwd=root)
    small_cluster.start_processes(migrators)

    remaining_paths = delete_every_third(paths)

    write_when_available(root / "new", 7 * MIB)
    check_contents(small_cluster, remaining_paths)
    assert all(get_codings(path) == {(1, 3)} for path in remaining_paths[::50])


@needs_root
def test_bytes_refused_by_a_quota_are_freed(start_cluster):
    cluster = start_cluster("--no-throttle", "--depots", "ssd=3,capacity=0,archive=0")
    root = cluster.mounts[0]
    (root / "refused").touch()
    os.chown(root / "refused", 6001, 6001)
    run_exnode("quota", "set", "--user", 6001, "--bytes", "1KiB", cwd=root)

    def is_refused():
        try:
            (root / "refused").write_bytes(bytes(MIB))
        except OSError as error:
            return error.errno == errno.EDQUOT
    wait_until(is_refused, 30, "the quota applies")
    restart_processes(cluster, name="mount0")  # The next file starts a segment.
    (root / "saved").write_bytes(b"saved")
    [segment] = get_exnode(root / "saved")["segments"]
    assert all(is_refused() for _ in range(10))

    wait_until(lambda: get_exnode(root / "saved")["segments"][0]["id"] != segment["id"]
               and get_tier(cluster, "ssd")["used_bytes"] < MIB, 60, "the refused bytes are freed")
    assert (root / "saved").read_bytes() == b"saved"


@needs_root
def test_depots_that_share_a_file_system(start_cluster, tmp_path):
    cluster = start_cluster(*OPTIONS, "--depots", "ssd=5,capacity=0,archive=0")
    shorten_write_timeout(cluster)
    root = cluster.mounts[0]
    depots = cluster.list_processes(role="depot")
    cluster.kill_processes(depots)
    subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=384M", "exnode-test-disk", tmp_path])
    try:
        for depot in depots:
            os.symlink(shutil.move(depot["data_dir"], tmp_path), depot["data_dir"])
        cluster.start_processes(depots)
        wait_until(lambda: get_tier(cluster, "ssd")["capacity_bytes"] == 384 * MIB
                   and 100 * MIB < shutil.disk_usage(root).total <= 128 * MIB, 30,
                   "the file system counts once")

        paths = fill_tier(root, 192 * 1024)
        wait_until(lambda: shutil.disk_usage(root).free < MIB, 30, "df shows a full tier")
        for path in paths:
            os.truncate(path, 100 * 1024)

        write_when_available(root / "new", 8 * MIB)
        check_contents(cluster, paths, 100 * 1024)
    finally:
        subprocess.check_call(["umount", "--lazy", tmp_path])


def test_df_follows_policy_inodes_and_depot_states(small_cluster):
    root, other_root = small_cluster.mounts
    (root / "coded").mkdir()
    (root / "coded/file").write_bytes(bytes(6 * MIB))
    os.stat(other_root / "coded")
    migrate_paths("capacity", root / "coded")
    usable_bytes = 0.975 * DEPOT_CAPACITY

    def wait_for_usage(path, used_bytes, free_bytes):
        expected = pytest.approx((used_bytes, free_bytes), abs=MIB / 2)
        wait_until(lambda: shutil.disk_usage(path)[1:] == expected, 30, f"df shows {expected}")

    wait_for_usage(other_root / "coded", 6 * MIB, 6 * usable_bytes - 6 * MIB)
    wait_for_usage(root, 0, 4 * usable_bytes / 3)
    inodes = os.statvfs(root)
    assert inodes.f_files - inodes.f_ffree == 3
    run_exnode("depot", "drain", "ssd-0", cwd=root)
    wait_for_usage(root, 0, usable_bytes)
    assert get_tier(small_cluster, "ssd")["free_bytes"] == 3 * DEPOT_CAPACITY
    small_cluster.kill_processes(small_cluster.list_processes(name="capacity-0"))
    wait_for_usage(root / "coded", 6 * MIB, 0)
