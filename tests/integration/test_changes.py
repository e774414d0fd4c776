"""The change feed, and the incremental rsync that it drives."""

import contextlib
import os
import random
import shutil
from pathlib import Path

import pytest
from support import repeat_calls

from harness.backup import wait_for_restore_point
from harness.cluster import BIN_DIRECTORY, migrate_paths, wait_until
from harness.commands import run_command

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the feed needs an administrator")

SCRIPT_PATH = Path(__file__).resolve().parents[2] / "packaging/incremental-rsync"
NAMES = ["a", "b", "c", "d e", "f\n\\x41", os.fsdecode(b"\xff"), "[*]"]


def get_cursor(cluster):
    return cluster.query_json("changes")["cursor"]


def read_changes(cluster, cursor, *options):
    return cluster.query_json("changes", "--since", cursor, *options)


def get_error(cluster, cursor):
    result = cluster.run_exnode("changes", "--since", cursor, check=False)
    return result.returncode == 1 and not result.stdout and result.stderr


def test_lists_each_change_and_no_migration_or_read(shared_cluster, directories):
    directory = directories[0]
    (directory / "old").mkdir()
    for name in ("appended", "renamed", "removed", "mode", "old/file"):
        (directory / name).write_bytes(b"bytes")
    cursor = get_cursor(shared_cluster)
    migrate_paths("capacity", directory)
    (directories[1] / "appended").read_bytes()
    assert read_changes(shared_cluster, cursor) == {"changes": [], "has_more": False,
                                                    "cursor": cursor}
    with open(directory / "appended", "ab") as file:
        file.write(b"more")
    (directory / "renamed").rename(directory / "moved")
    (directory / "old/file").unlink()
    (directory / "old").rename(directory / "new")
    (directory / "removed").unlink()
    (directory / "mode").chmod(0o600)
    os.setxattr(directory / "mode", "user.key", b"value")
    (directory / 'link"\n').symlink_to("mode")

    # A renamed directory on another shard than its parent also records its new name there.
    changes = [change for change in read_changes(shared_cluster, cursor)["changes"]
               if (change["kind"], change["path"]) != ("links_changed", f"/{directory.name}/new")]
    assert [(change["kind"], change["path"].removeprefix(f"/{directory.name}/"))
            for change in changes] == [
        ("write", "appended"), ("rename", "moved"), ("remove", "new/file"), ("rename", "new"),
        ("remove", "removed"), ("attributes", "mode"), ("attributes", "mode"),
        ("create", 'link"\\x0a')]
    assert changes[0]["inode"] == (directory / "appended").stat().st_ino
    assert changes[3]["old_path"] == f"/{directory.name}/old"
    assert f"/renamed -> /{directory.name}/moved" in shared_cluster.run_exnode(
        "changes", "--since", cursor).stdout


def test_pages_miss_and_repeat_nothing_through_failover(cluster):
    batch, paths, created_paths = {"cursor": get_cursor(cluster)}, [], []

    def create_directory():
        created_paths.append(f"/{len(created_paths) % 8}/{len(created_paths)}"
                             if len(created_paths) >= 8 else f"/{len(created_paths)}")
        os.mkdir(f"{cluster.mounts[1]}{created_paths[-1]}")

    def read_page():
        batch.update(read_changes(cluster, batch["cursor"], "--limit", 70))
        assert len(batch["changes"]) <= 70
        paths.extend(change["path"] for change in batch["changes"])
        return len(paths)

    with repeat_calls([create_directory]):
        for shard in (0, 1):
            expected_count = len(paths) + 100
            wait_until(lambda: read_page() > expected_count, 60, "more changes arrive", 0)
            cluster.kill_processes([leader := cluster.find_leader(shard)])
            read_page()
            cluster.start_processes([leader])
    wait_until(lambda: read_page() and not batch["has_more"], 60, "the feed is read", 0)
    assert sorted(paths) == sorted(created_paths)


def test_cursor_covers_new_shards_and_expires(cluster):
    cursor = get_cursor(cluster)
    shard_count = cluster.query_json("status")["shards"]
    cluster.run_exnode("meta", "shards", shard_count + 1, "--mount", cluster.mounts[0])
    paths = []

    def create_file():
        paths.append(cluster.mounts[0] / str(len(paths)) / "file")
        paths[-1].parent.mkdir()
        paths[-1].touch(exist_ok=False)
        return paths[-1].stat().st_ino >> 48 == shard_count

    wait_until(create_file, 30, "the new shard has a file")
    assert len(read_changes(cluster, cursor)["changes"]) == 2 * len(paths)
    last_cursor = get_cursor(cluster)
    assert cluster.query_json("changes", "retention", "--keep", "1s")["keep_seconds"] == 1
    assert "expired" in wait_until(lambda: get_error(cluster, cursor), 30, "the cursor expires")
    assert read_changes(cluster, last_cursor)["changes"] == []


def test_cursor_before_a_restore_is_refused(start_cluster):
    cluster = start_cluster("--archiver", "--no-throttle", "--depots", "ssd=3")
    cursor = get_cursor(cluster)
    (cluster.mounts[0] / "file").touch()
    wait_for_restore_point(cluster)
    cluster.stop()
    for process in cluster.list_processes(role="meta"):
        shutil.rmtree(process["data_dir"])
    cluster.run_exnode("cluster", "restore", cluster.directory)
    cluster.start_all()
    assert "predates a restore" in get_error(cluster, cursor)
    assert read_changes(cluster, get_cursor(cluster))["changes"] == []


def test_refusals_name_the_cause(shared_cluster):
    cursor = get_cursor(shared_cluster)
    for arguments, user, exit_code, message in [
        ([], 6201, 1, "only root"),
        (["--since", cursor], 6201, 1, "only root"),
        (["retention", "--keep", "1s"], 6201, 1, "only root"),
        (["--since", cursor[:-8]], 0, 2, "not a cursor"),
        (["--since", "yesterday"], 0, 2, "not a cursor"),
        (["--since", ""], 0, 2, "not a cursor"),
        (["--limit", "5"], 0, 2, "--since"),
        (["retention", "--keep", "0"], 0, 2, "at least 1s"),
    ]:
        result = shared_cluster.run_exnode("changes", *arguments, user=user, check=False)
        assert result.returncode == exit_code and message in result.stderr, arguments


def change_randomly(root, generator):
    """Make one call on paths that often exist."""
    def draw_path():
        directory = generator.choice([Path(path) for path, _, _ in sorted(os.walk(root))])
        return directory / generator.choice(NAMES)

    def append_bytes():
        with open(path, "ab") as file:
            file.write(generator.randbytes(generator.randrange(100)))

    path, other_path = draw_path(), draw_path()
    with contextlib.suppress(OSError):
        generator.choice([
            append_bytes, append_bytes, path.mkdir, path.mkdir, path.unlink,
            lambda: shutil.rmtree(path), lambda: os.truncate(path, 10),
            lambda: path.rename(other_path), lambda: path.rename(other_path),
            lambda: path.symlink_to("/nonexistent/target"),
            lambda: path.chmod(generator.randrange(0o777)),
            lambda: os.utime(path, (1, generator.randrange(10**9))),
            lambda: os.setxattr(path, "user.key", generator.randbytes(4)),
        ])()


def test_incremental_rsync_equals_a_full_one(start_cluster, tmp_path):
    cluster = start_cluster("--no-throttle", "--depots", "ssd=3")
    mount, target, generator = cluster.mounts[0], tmp_path / "copy", random.Random(1)
    environment = {**os.environ, "PATH": f"{BIN_DIRECTORY}:{os.environ['PATH']}"}
    for name in ("tree", "links", "other_links"):
        (mount / name).mkdir()
    (mount / "links/0").write_bytes(b"linked")
    for round_index in range(6):
        for _ in range(50):
            change_randomly(mount / "tree", generator)
        # From the fifth round on, the file has more names than its inode records.
        for directory in ("links", "other_links"):
            os.link(mount / "links/0", mount / directory / f"link{round_index}")
        if round_index % 3 == 2:
            (mount / "links/0").write_bytes(b"x" * round_index)
        run_command(SCRIPT_PATH, mount, target, tmp_path / "cursor", environment=environment)
        differences = run_command("rsync", "-aHAX", "--checksum", "--delete", "--dry-run",
                                  "--itemize-changes", "--modify-window=-1", f"{mount}/", target)
        assert not differences.stdout, f"{round_index=}"
