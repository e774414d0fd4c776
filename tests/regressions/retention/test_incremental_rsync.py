"""`packaging/incremental-rsync` copies every file that the change feed names."""

import os

import pytest

from support import SOURCE_DIRECTORY, known_bug, make_depot_option, run_command

MTIME_NS = 1_700_000_000 * 10**9


def run_incremental_rsync(cluster):
    script = SOURCE_DIRECTORY / "packaging/incremental-rsync"
    run_command("env", f"PATH={cluster.binary.parent}:{os.environ['PATH']}", script,
                cluster.mounts[0], cluster.directory / "target", cluster.directory / "cursor")


def save_file(path, content, mtime_ns):
    path.parent.mkdir(exist_ok=True)
    path.write_bytes(content)
    os.utime(path, ns=(mtime_ns, mtime_ns))


@known_bug("SU7")
@pytest.mark.parametrize("change, mtime_step_ns", [
    pytest.param("overwrite", 0, id="overwrite_with_restored_mtime"),
    pytest.param("rename", 0, id="rename_of_extracted_directory"),
    pytest.param("overwrite", 10**9, id="control_overwrite_with_later_mtime"),
    pytest.param("rename", 10**9, id="control_rename_with_later_mtime"),
])
def test_copy_has_new_bytes_of_equal_size_and_mtime(cluster, change, mtime_step_ns):
    """Files of one tar archive, and reproducible builds, often have equal sizes and mtimes."""
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(3))
    mount = cluster.mounts[0]
    save_file(mount / "current/table", b"version 1", MTIME_NS)
    save_file(mount / "next/table", b"version 2", MTIME_NS + mtime_step_ns)
    run_incremental_rsync(cluster)
    if change == "overwrite":
        run_command("cp", "-p", mount / "next/table", mount / "current/table")
    else:
        (mount / "current").rename(mount / "previous")
        (mount / "next").rename(mount / "current")
    run_incremental_rsync(cluster)
    copied_content = (cluster.directory / "target/current/table").read_bytes()
    assert copied_content == b"version 2", f"{copied_content=}"
