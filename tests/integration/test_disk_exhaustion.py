"""A daemon whose disk or limits refuse writes runs, or exits with code 1 and names the cause."""

import os
import re
import resource
import select
import shutil
import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest
from fault_support import find_process, keep_killed, save_file

from harness.cluster import BIN_DIRECTORY

CLUSTER_OPTIONS = ("--no-throttle", "--migrators", 0, "--meta-nodes", 1, "--meta-shards", 2,
                   "--depots", "ssd=3,capacity=0,archive=0")
KIB = 1024


@contextmanager
def run_daemon(process, limits=()):
    """Yield the daemon once it serves or has exited. `limits` are (resource, value) pairs."""
    def set_limits():
        for limit, value in limits:
            resource.setrlimit(limit, (value, value))

    command = [BIN_DIRECTORY / "exnode", process["role"], "--config", process["config"],
               "--ready-fd", "1"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True,
                          preexec_fn=set_limits) as daemon:
        try:
            assert select.select([daemon.stdout], [], [], 60)[0]
            yield daemon
        finally:
            daemon.kill()


def check_start(process, expected_cause, limits=()):
    """Start and stop the daemon. Return whether either failed."""
    with run_daemon(process, limits) as daemon:
        daemon.terminate()
        errors = daemon.communicate(timeout=60)[1]
    assert daemon.returncode in (0, 1), errors
    assert daemon.returncode == 0 or re.search(expected_cause, errors), errors
    return daemon.returncode == 1


@contextmanager
def limit_free_space(process, free_bytes):
    filler = Path(process["data_dir"]) / "filler"
    with open(filler, "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(filler).free - free_bytes)
    try:
        yield
    finally:
        filler.unlink()


def remount_disk(process, options):
    subprocess.run(["mount", "-o", f"remount,{options}", process["data_dir"]], check=True)


@pytest.mark.parametrize("role", ["meta", "depot"])
def test_start_without_resources_names_the_cause_and_loses_nothing(start_faulty_cluster, role):
    cluster = start_faulty_cluster(*CLUSTER_OPTIONS)
    cluster.move_to_own_disk(cluster.list_processes(role=role)[0], size="128M")
    process = cluster.list_processes(role=role)[0]
    paths = [cluster.mounts[0] / f"file{index}" for index in range(20)]
    for path in paths:
        save_file(path, path.name.encode())

    with keep_killed(cluster, [process]):
        remount_disk(process, "ro")
        assert check_start(process, "Read-only file system")
        remount_disk(process, "rw")
        check_start(process, "File too large", [(resource.RLIMIT_FSIZE, KIB)])
        for descriptor_count in (12, 16, 24, 40):
            check_start(process, "Too many open files|metrics_address",
                        [(resource.RLIMIT_NOFILE, descriptor_count)])
        for free_kib in (0, 8, 24, 64):
            with limit_free_space(process, free_kib * KIB):
                check_start(process, "No space left")
        for free_inode_count in (0, 1, 3):
            usage = os.statvfs(process["data_dir"])
            remount_disk(process, f"nr_inodes={usage.f_files - usage.f_ffree + free_inode_count}")
            check_start(process, "No space left")
        remount_disk(process, "nr_inodes=100000")
    assert all(path.read_bytes() == path.name.encode() for path in paths)
    assert cluster.run_fsck()["missing_allocations"] == 0


def test_running_metadata_node_exits_when_its_disk_fills(start_faulty_cluster):
    cluster = start_faulty_cluster(*CLUSTER_OPTIONS)
    cluster.move_to_own_disk(find_process(cluster, "meta0"), size="128M")
    node = find_process(cluster, "meta0")
    directory_count = 3000  # Each takes at least 4 KiB of an 8 MiB log file.
    command = ["mkdir", *(cluster.mounts[0] / str(index) for index in range(directory_count))]
    with keep_killed(cluster, [node]), limit_free_space(node, 256 * KIB):
        with run_daemon(node) as daemon:
            # The start has freed the spare log file.
            with open(Path(node["data_dir"]) / "filler", "ab") as filler:
                os.posix_fallocate(filler.fileno(), filler.tell(),
                                   shutil.disk_usage(node["data_dir"]).free)
            writer = subprocess.Popen(command)
            assert "No space left" in daemon.communicate(timeout=120)[1]
            assert daemon.returncode == 1
    assert writer.wait(120) == 0
    assert len(os.listdir(cluster.mounts[0])) == directory_count
