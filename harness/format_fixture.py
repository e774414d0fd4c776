"""Writes a small crashed cluster into an archive, which later versions must still open.

The archive holds no TLS key, and no path outside itself. It needs root.
"""

import argparse
import hashlib
import json
import mmap
import os
import stat
import subprocess
import tempfile
import time
from pathlib import Path

from harness.backup import wait_for_restore_point
from harness.cluster import (Cluster, Json, get_exnode, migrate_paths, run_exnode, run_exnode_json,
                             wait_until)
from harness.faults import erase_disk

MIB = 1 << 20
SHARD_SHIFT = 48
QUOTA_USER = 4321
STATE_FILE_NAME = "expected.json"
CLUSTER_OPTIONS = ["--depots", "ssd=3,capacity=9,archive=14", "--migrators", 1, "--meta-shards", 2,
                   "--lease-period", "5s", "--no-throttle", "--archiver"]
PACKED_FILE_COUNT = 20
# The longest periods that the commands accept.
COPY_DAYS, TRASH_DAYS = 365, 3650
# It has no age, so that it matches the same files on any date.
RULES = 'scan_interval = "1s"\n[[rule]]\nname = "raw"\npattern = "*.h5"\npolicy = "archive"\n'


def write_file(path: Path, size: int, offset: int = 0) -> None:
    """Write bytes that compress well, and yet differ in every file and 4 KiB block."""
    contents = b"".join(f"{path.parent.name}/{path.name} {start}".encode().ljust(4096, b".")
                        for start in range(offset, offset + size, 4096))[:size]
    with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o644), "wb") as file:
        file.seek(offset)
        file.write(contents)
    with open(path, "rb") as reader:
        reader.seek(offset)
        if reader.read(size) != contents:
            raise RuntimeError(f"{path} does not hold the bytes written at offset={offset}")


def populate_tree(root: Path) -> None:
    for policy in "mirror", "capacity", "archive":
        directory = root / policy
        directory.mkdir(parents=True)
        write_file(directory / "large", 5 * MIB + 1)
        write_file(directory / "large", 100, offset=MIB + 7)
        for index in range(10):
            write_file(directory / f"small{index}", 300 * index)
        migrate_paths(policy, directory)
    write_file(root / "archive/staged", 1000)
    write_file(root / "sparse", 5000)
    write_file(root / "sparse", 5000, offset=16 * MIB)
    os.truncate(root / "sparse", 17 * MIB)
    os.link(root / "capacity/small1", root / "hard-link")
    os.symlink("archive/large", root / "symbolic-link")
    os.mkfifo(root / "fifo")
    os.rename(root / "mirror/small1", root / "archive/renamed")
    os.unlink(root / "capacity/small2")
    os.chown(root / "mirror/large", QUOTA_USER, QUOTA_USER)
    os.setxattr(root / "sparse", "user.origin", b"\0\xff")
    subprocess.run(["setfacl", "--modify", f"user:{QUOTA_USER}:rx,default:group:{QUOTA_USER}:r",
                    root / "archive"], check=True)


def add_version_3_records(root: Path) -> None:
    """Rename hard links between the shards, change their ranges and times, and unset a policy."""
    directories: dict[int, Path] = {}
    for index in range(100):
        (directory := root / f"links{index}").mkdir()
        directories[directory.stat().st_ino >> SHARD_SHIFT] = directory
        if len(directories) == 2:
            break
    first, second = directories.values()
    path = first / "file"
    write_file(path, MIB)
    for name in "moved", "returned", "removed":
        os.link(path, first / name)
        os.rename(first / name, second / name)
    os.rename(second / "returned", first / "returned")
    os.link(path, first / "last")
    os.unlink(first / "last")
    os.unlink(second / "removed")
    for option, offset in ("--punch-hole", "5000"), ("--zero-range", "50000"):
        subprocess.run(["fallocate", option, "--offset", offset, "--length", "20000", path],
                       check=True)
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[100_000:100_006] = b"mapped"
        mapping.flush()
    os.utime(path, ns=(10**18, 10**18 + 1))
    run_exnode("policy", "unset", root / "capacity/small3")


def swap_segment(directory: Path, policy: str) -> None:
    """Migrate the files in `directory`, which must fill a closed segment, as a whole."""
    def list_segment_ids() -> set[int]:
        return {segment["id"] for path in directory.iterdir()
                for segment in get_exnode(path)["segments"]}

    segment_ids = list_segment_ids()
    migrate_paths(policy, directory)
    if list_segment_ids() != segment_ids:
        raise RuntimeError(f"the files in {directory} have not kept {segment_ids=}")


def add_version_4_records(root: Path) -> Json:
    """Create a project with a snapshot, trash, inode flags and a cached copy, named after `root`.

    Return the files that only the snapshot or the trash has in that state.
    """
    (root / "removed/directory").mkdir(parents=True)
    run_exnode("project", "create", root.name, root)
    for options in ("--bytes", "100MiB", "--inodes", 100), ("--tier", "ssd", "--bytes", "2MiB"):
        run_exnode("quota", "set", "--project", root.name, *options, cwd=root)
    run_exnode("trash", "enable", root, "--keep", f"{TRASH_DAYS}d")
    for name in "removed/directory/file", "overwritten", "cached", "immutable", "append-only":
        write_file(root / name, 70_000)
    os.link(root / "removed/directory/file", root / "removed/hard-link")
    migrate_paths("capacity", root / "cached")
    run_exnode("prefetch", root / "cached", "--for", f"{COPY_DAYS}d", "--wait")
    run_exnode("snapshot", "create", root.name, cwd=root)
    earlier_files = {"snapshot": describe_files(root), "trash": describe_files(root / "removed")}
    write_file(root / "overwritten", 100, offset=5007)
    os.truncate(root / "overwritten", 50_000)
    write_file(root / "cached", 100, offset=5007)
    subprocess.run(["rm", "-r", root / "removed"], check=True)
    for flag, name in ("+i", "immutable"), ("+a", "append-only"):
        subprocess.run(["chattr", flag, root / name], check=True)
    return earlier_files


def describe_file(path: Path) -> Json:
    status = path.lstat()
    description: Json = {field: getattr(status, f"st_{field}") for field in [
        "ino", "mode", "uid", "gid", "nlink", "size", "blocks", "mtime_ns", "ctime_ns"]}
    if stat.S_ISLNK(status.st_mode):
        return {**description, "target": os.readlink(path)}
    if stat.S_ISREG(status.st_mode):
        description["sha256"] = hashlib.sha256(path.read_bytes()).hexdigest()
    return {**description,
            "xattrs": {name: os.getxattr(path, name).hex() for name in os.listxattr(path)}}


def describe_files(mount: Path) -> Json:
    return {str(path.relative_to(mount)): describe_file(path) for path in mount.rglob("*")}


def describe_settings(mount: Path) -> Json:
    return {"policies": {str(path.relative_to(mount)): get_exnode(path)["policy"]
                         for path in mount.rglob("*") if path.is_file() or path.is_dir()},
            "rules": run_exnode("rules", "show", cwd=mount).stdout,
            "quotas": run_exnode_json("quota", "list", cwd=mount)}


def describe_version_4_settings(mount: Path) -> Json:
    return {"projects": run_exnode_json("project", "list", cwd=mount),
            "limits": run_exnode_json("limit", "list", cwd=mount),
            "retention": run_exnode_json("changes", "retention", cwd=mount),
            "flags": subprocess.check_output("lsattr -R projects | sort", shell=True, cwd=mount,
                                             text=True)}


def list_changes(mount: Path, cursor: str) -> list[Json]:
    changes: list[Json] = run_exnode_json("changes", "--since", cursor, cwd=mount)["changes"]
    return changes


def populate_cluster(cluster: Cluster) -> None:
    """A clean stop puts one tree in RocksDB and the depots' indexes; the other stays in logs."""
    [mount] = cluster.mounts
    cluster.add_setting([node["name"] for node in cluster.list_processes(role="meta")],
                        f"segment_swap_min_files = {PACKED_FILE_COUNT}")
    run_exnode("changes", "retention", "--keep", "36500d", cwd=mount)
    cursor = run_exnode("changes", cwd=mount).stdout.strip()
    (mount / "packed").mkdir()
    for index in range(PACKED_FILE_COUNT):
        write_file(mount / f"packed/{index}", 100 * (index + 1))
    cluster.stop()  # Closes their segment.
    cluster.start()
    swap_segment(mount / "packed", "capacity")
    populate_tree(mount / "flushed")
    add_version_3_records(mount / "flushed")
    earlier_files = {"flushed": add_version_4_records(mount / "projects/flushed")}
    run_exnode("rules", "apply", "/dev/stdin", input=RULES, cwd=mount)
    run_exnode("quota", "set", "--user", QUOTA_USER, "--bytes", "12MiB", cwd=mount)
    run_exnode("limit", "set", "--user", QUOTA_USER, "--operations", 10_000, cwd=mount)
    run_exnode("snapshot", "schedule", "scheduled", "--every", f"{TRASH_DAYS}d", "--keep", 2,
               cwd=mount)
    cluster.stop()
    # The archive then has a copy of each shard, and the changes after it.
    erase_disk(*cluster.list_processes(role="archiver"))
    cluster.start()
    wait_for_restore_point(cluster)
    swap_segment(mount / "packed", "archive")
    populate_tree(mount / "unflushed")
    add_version_3_records(mount / "unflushed")
    earlier_files["unflushed"] = add_version_4_records(mount / "projects/unflushed")
    wait_until(lambda: f'"bytes": {2 * (5 * MIB + 1)}' in json.dumps(
        run_exnode_json("quota", "list", cwd=mount)), 30, "the quota counts both trees")
    state = {"files": describe_files(mount), "settings": describe_settings(mount),
             "version_4_settings": describe_version_4_settings(mount), "time": time.time(),
             "earlier_files": earlier_files, "cursor": cursor,
             "changes": list_changes(mount, cursor),
             "snapshots": run_exnode_json("snapshot", "list", cwd=mount)}
    (cluster.directory / STATE_FILE_NAME).write_text(json.dumps(state, indent=1))
    wait_for_restore_point(cluster)


def create_fixture(archive_path: Path) -> None:
    with tempfile.TemporaryDirectory() as directory:
        with Cluster(Path(directory), *CLUSTER_OPTIONS) as cluster:
            populate_cluster(cluster)
            cluster.kill_processes(cluster.list_processes())
        archive_path.parent.mkdir(exist_ok=True)
        subprocess.run(["tar", "--create", "--xz", "--file", archive_path, "--sparse",
                        "--directory", directory, "--exclude=*.pem", "--exclude=LOG*",
                        "--exclude=pacing", "cluster.json", STATE_FILE_NAME, "config", "data",
                        "mnt0"], check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("archive", type=Path, help="the .tar.xz file to write")
    create_fixture(parser.parse_args().archive)


if __name__ == "__main__":
    main()
