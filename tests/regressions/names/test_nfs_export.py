"""An export with the block of docs/posix.md, while another mount changes the tree."""

import collections
import ctypes
import os
import signal
import time

import pytest

from names.nfs_export import CHANGE_ATTRIBUTE, NfsClient, capture_result, run_nfs_server
from support import (check_precondition, create_directory, libc, make_depot_option, run_command,
                     start_workers)

MS_NOSUID, MS_NODEV, MS_REMOUNT = 2, 4, 32


def start_cluster(cluster):
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(ssd=3),
                   mount_count=2)
    return cluster.mounts


def evict_inodes(mount):
    """A remount evicts the unused inodes of one file system, as the mount's own pruner does."""
    flags = ctypes.c_ulong(MS_REMOUNT | MS_NOSUID | MS_NODEV)
    check_precondition(libc.mount(None, bytes(mount), None, flags, None) == 0, "remount failed")


@pytest.mark.parametrize("rsync_options", [
    pytest.param(["-a"], id="rsync_archive"),
    pytest.param(["-a", "--omit-dir-times"], id="control"),
])
def test_export_shows_file_that_rsync_replaced(cluster, rsync_options):
    """rsync replaces the file by a rename, and then restores the mtime of its directory."""
    exported_mount, other_mount = start_cluster(cluster)
    source = create_directory(cluster.directory / "source")
    (source / "file").touch()
    run_command("touch", "--date=yesterday", source)

    def publish_version(content):
        (source / "file").write_bytes(content)
        run_command("rsync", *rsync_options, f"{source}/", other_mount / "data")

    publish_version(b"old")
    with run_nfs_server(exported_mount, cluster.directory / "ganesha") as client:
        directory = client.look_up(None, "export/data")

        def read_file():
            client.get_attribute(directory, CHANGE_ATTRIBUTE)  # As a client's revalidation does.
            client.list_directory(directory)
            return client.read_file(client.look_up(directory, "file"))

        check_precondition(read_file() == b"old", "the export lacks the first version")
        publish_version(b"new version")
        time.sleep(10)
        check_precondition((exported_mount / "data/file").read_bytes() == b"new version",
                           "the exported mount lacks the second version")
        assert capture_result(read_file) == b"new version"


@pytest.mark.parametrize("renaming_mount_index", [pytest.param(1, id="other_mount"),
                                                  pytest.param(0, id="control")])
def test_directory_handle_is_valid_during_renames(cluster, renaming_mount_index):
    """The directory always exists, so no call with the handle of its subdirectory may fail."""
    exported_mount, _ = mounts = start_cluster(cluster)
    renaming_mount = mounts[renaming_mount_index]
    paths = [create_directory(renaming_mount / parent) / "job" for parent in ("queued", "running")]
    (paths[0] / "output").mkdir(parents=True)
    with run_nfs_server(exported_mount, cluster.directory / "ganesha") as client:
        handle = client.look_up(None, "export/queued/job/output")
        deadline = time.monotonic() + 20

        def rename_directory(_):
            while time.monotonic() < deadline:
                paths[0].rename(paths[1])
                paths.reverse()
                time.sleep(0.02)

        wait_for_renames = start_workers(rename_directory, 1)
        outcomes = collections.Counter()
        while time.monotonic() < deadline:
            evict_inodes(exported_mount)
            result = capture_result(client.get_attribute, handle, CHANGE_ATTRIBUTE)
            outcomes[result if isinstance(result, str) else "ok"] += 1
            time.sleep(0.005)
        wait_for_renames()
    assert list(outcomes) == ["ok"], f"GETATTR results: {dict(outcomes)}"


@pytest.mark.parametrize("pause_seconds", [pytest.param(26, id="eviction"),
                                           pytest.param(5, id="control")])
def test_commit_confirms_no_lost_write(cluster, pause_seconds):
    """Two NFS clients have unstable writes in one file when the exported mount is paused."""
    exported_mount, other_mount = start_cluster(cluster)
    (other_mount / "file").touch()
    mount_pid = cluster.get_processes()["mount0"]["pid"]
    with run_nfs_server(exported_mount, cluster.directory / "ganesha") as first_client:
        second_client = NfsClient()
        handle = first_client.look_up(None, "export/file")
        first_client.write_file(handle, 0, b"first ")
        write_verifier = second_client.write_file(handle, 6, b"second")
        os.kill(mount_pid, signal.SIGSTOP)
        time.sleep(pause_seconds)
        os.kill(mount_pid, signal.SIGCONT)
        time.sleep(2)
        first_result = capture_result(first_client.commit_file, handle)
        is_confirmed = capture_result(second_client.commit_file, handle) == write_verifier
    content = (other_mount / "file").read_bytes()
    assert not is_confirmed or content[6:] == b"second", (
        f"the second COMMIT succeeded with content={content}; the first gave {first_result}")
