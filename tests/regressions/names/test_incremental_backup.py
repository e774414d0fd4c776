"""Backups that select files by their times, while another mount has a buffered write."""

import os
import time

from support import create_directory, make_depot_option, run_command


def create_tree(cluster):
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    (create_directory(cluster.mounts[0] / "tree") / "file").write_bytes(b"old old")
    return create_directory(cluster.directory / "output")


def test_incremental_tar_contains_synced_write(cluster):
    """A level 1 dump that starts after fsync and close contains the write."""
    output_directory = create_tree(cluster)
    archives = [cluster.directory / f"level{level}.tar" for level in range(2)]

    def create_archive(path):
        run_command("tar", "-g", cluster.directory / "snapshot", "-cf", path, "tree",
                    cwd=cluster.mounts[0])

    descriptor = os.open(cluster.mounts[1] / "tree/file", os.O_WRONLY)
    # A child that inherits the descriptor would flush it, so a separate process writes.
    if (pid := os.fork()) == 0:
        time.sleep(0.5)
        os.pwrite(descriptor, b"new", 0)
        (cluster.directory / "written").touch()
        time.sleep(3)
        os.fsync(descriptor)
        os.close(descriptor)
        os._exit(0)
    os.close(descriptor)
    while not (cluster.directory / "written").exists():
        time.sleep(0.01)
    time.sleep(0.05)
    create_archive(archives[0])
    assert os.waitpid(pid, 0)[1] == 0
    create_archive(archives[1])
    for path in archives:
        run_command("tar", "-g", "/dev/null", "-xf", path, cwd=output_directory)
    assert (cluster.mounts[0] / "tree/file").read_bytes() == b"new old"
    content = (output_directory / "tree/file").read_bytes()
    assert content == b"new old", f"restored {content=}"


def test_mtime_changes_with_content(cluster):
    """rsync and make compare only size and mtime, so a commit must change mtime."""
    create_tree(cluster)
    path = cluster.mounts[0] / "tree/file"
    descriptor = os.open(cluster.mounts[1] / "tree/file", os.O_WRONLY)
    os.pwrite(descriptor, b"new", 0)
    other_descriptor = os.open(path, os.O_WRONLY)
    os.pwrite(other_descriptor, b"new", 4)
    os.close(other_descriptor)
    before = path.read_bytes(), path.stat().st_mtime_ns
    os.close(descriptor)
    after = path.read_bytes(), path.stat().st_mtime_ns
    assert before[0] == after[0] or before[1] != after[1], f"{before=}, {after=}"


def test_write_replaces_earlier_explicit_mtime(cluster):
    create_tree(cluster)
    path = cluster.mounts[0] / "tree/file"
    descriptor = os.open(cluster.mounts[1] / "tree/file", os.O_WRONLY)
    os.pwrite(descriptor, b"one", 0)
    os.utime(path, (1000, 1000))
    os.pwrite(descriptor, b"two", 0)
    path.chmod(0o600)
    os.close(descriptor)
    assert path.stat().st_mtime != 1000


def test_mtime_follows_output_built_from_old_bytes(cluster):
    """make rebuilds an output only if its input has a later mtime."""
    create_tree(cluster)
    input_path, output_path = (cluster.mounts[0] / "tree" / name for name in ("file", "output"))
    descriptor = os.open(cluster.mounts[1] / "tree/file", os.O_WRONLY)
    os.pwrite(descriptor, b"new", 0)
    output_path.write_bytes(input_path.read_bytes())
    os.close(descriptor)
    assert (output_path.read_bytes() == b"new old"
            or input_path.stat().st_mtime_ns > output_path.stat().st_mtime_ns)
