"""`packaging/incremental-rsync` copies every file that the change feed names."""

import os
import random

import pytest

from support import SOURCE_DIRECTORY, make_depot_option, run_command

MTIME_NS = 1_700_000_000 * 10**9


def run_incremental_rsync(cluster, check=True):
    script = SOURCE_DIRECTORY / "packaging/incremental-rsync"
    return run_command("env", f"PATH={cluster.binary.parent}:{os.environ['PATH']}", script,
                       cluster.mounts[0], cluster.directory / "target",
                       cluster.directory / "cursor", check=check)


def save_file(path, content, mtime_ns):
    path.parent.mkdir(exist_ok=True)
    path.write_bytes(content)
    os.utime(path, ns=(mtime_ns, mtime_ns))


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


def test_run_fails_without_its_target(cluster):
    """An absent or empty target, as of a disk that is not mounted, does not advance the cursor."""
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(3))
    target, cursor_path = cluster.directory / "target", cluster.directory / "cursor"
    save_file(cluster.mounts[0] / "first/table", b"1", MTIME_NS)
    run_incremental_rsync(cluster)
    cursor = cursor_path.read_text()
    save_file(cluster.mounts[0] / "second/table", b"2", MTIME_NS)
    target.rename(cluster.directory / "disk")
    for _ in range(2):
        assert "absent or empty" in run_incremental_rsync(cluster, check=False).stderr
        assert cursor_path.read_text() == cursor
        target.mkdir(exist_ok=True)


@pytest.mark.parametrize("seed", range(2))
def test_copy_equals_source_after_restores_and_renames(cluster, seed):
    """Top-level directories are on different shards, and all files have one size and mtime."""
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(3))
    cluster.run_exnode("trash", "enable", ".")
    mount, generator = cluster.mounts[0], random.Random(seed)
    for index in range(4):
        (mount / f"top{index}").mkdir()

    def draw_directory():
        return mount / f"top{generator.randrange(4)}" / generator.choice("ab")

    for round_index in range(6):
        for _ in range(12):
            source, target, choice = draw_directory(), draw_directory(), generator.randrange(5)
            if choice < 2 or not source.exists():
                save_file(source / generator.choice("xy"), generator.randbytes(8), MTIME_NS)
            elif choice == 2 and not target.exists():
                source.rename(target)
            elif choice == 3 and target.exists() and (source / "x").exists():
                (source / "x").rename(target / "y")
            else:
                run_command("rm", "-r", source)
                if not target.exists():
                    cluster.run_exnode("trash", "restore", source, "--to", target)
        run_incremental_rsync(cluster)
        differences = run_command("diff", "-r", mount, cluster.directory / "target", check=False)
        assert differences.returncode == 0, f"{round_index=}: {differences.stdout}"
