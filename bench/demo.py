"""Runs live tiering on real files in a temporary cluster, then kills servers and verifies."""

import argparse
import hashlib
import os
import shutil
import stat
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.jobs import DEFAULT_RATES, Workload
from harness.backup import destroy_metadata, wait_for_restore_point
from harness.cluster import Cluster, get_exnode, migrate_paths, run_exnode

THREAD_COUNT = 32
# With fewer cores the jobs' rates shrink in proportion, as their queues would otherwise only grow.
FULL_RATE_CORE_COUNT = 16
LARGE_FILE_COUNT = 4
LARGE_FILE_BYTES = 128 << 20


def print_step(text: str, start_time: float = time.monotonic()) -> None:
    print(f"[{time.monotonic() - start_time:5.1f} s] {text}", flush=True)


def list_paths(root: Path) -> Iterator[Path]:
    """Yield the relative paths below `root`, each directory before its entries."""
    for directory, directory_names, file_names in os.walk(root):
        for name in directory_names + file_names:
            yield Path(directory, name).relative_to(root)


def copy_tree(source: Path, target: Path) -> None:
    target.mkdir()
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        copies = []
        for path in list_paths(source):
            if stat.S_ISDIR((source / path).lstat().st_mode):
                (target / path).mkdir()
            else:
                copies.append(executor.submit(shutil.copy2, source / path, target / path,
                                              follow_symlinks=False))
        for copy in copies:
            copy.result()


def hash_contents(path: Path) -> str:
    if path.is_symlink():
        return os.readlink(path)
    return "" if path.is_dir() else hashlib.sha256(path.read_bytes()).hexdigest()


def hash_tree(root: Path) -> dict[Path, str]:
    paths = list(list_paths(root))
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        return dict(zip(paths, executor.map(lambda path: hash_contents(root / path), paths)))


def get_attributes(root: Path) -> dict[Path, tuple[int, ...]]:
    return {path: (status.st_ino, status.st_mode, status.st_uid, status.st_gid, status.st_size,
                   status.st_mtime_ns)
            for path in list_paths(root) for status in [(root / path).lstat()]}


def check_equal(name: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise SystemExit(f"FAILED: {name} have changed")


def migrate_under_load(workload: Workload, root: Path) -> None:
    load_factor = min(1, len(os.sched_getaffinity(0)) / FULL_RATE_CORE_COUNT)
    workload.start_jobs({name: rate * load_factor for name, rate in DEFAULT_RATES.items()})
    workload.set_label("idle on mirror")
    time.sleep(2)
    labels = ["idle on mirror"]
    for policy, label in [("capacity", "mirror -> 6+3"), ("archive", "6+3 -> 10+4")]:
        workload.set_label(label)
        result = migrate_paths(policy, root)
        labels.append(label)
        print_step(f"{label}: {result['files']} files and {result['bytes'] / 1e6:.0f} MB in "
                   f"{result['seconds']:.1f} s: {result['bytes'] / 1e6 / result['seconds']:.0f} "
                   f"MB/s, {result['files'] / result['seconds']:.0f} files/s")
    labels.append("idle on 10+4")
    workload.set_label(labels[-1])
    time.sleep(2)
    latencies = workload.stop_jobs()
    class_names = sorted(latencies[labels[0]])
    print(f"\n  {'jobs p99, ms':16}" + "".join(f"{name:>9}" for name in class_names))
    for label in labels:
        print(f"  {label:16}" + "".join(
            f"{latencies[label].get(name, {}).get('p99_ms', float('nan')):9.1f}"
            for name in class_names))
    print()


def kill_servers(cluster: Cluster, large_file: Path) -> None:
    """Kill four depots that hold data fragments of `large_file`, and the leader of shard 0."""
    segment = next(segment for segment in get_exnode(large_file)["segments"]
                   if segment["data_count"] == 10)
    names = [fragment["depot"] for fragment in segment["fragments"][:4]]
    names.append(cluster.find_leader(0)["name"])
    cluster.kill_processes(row for row in cluster.list_processes() if row["name"] in names)
    print_step(f"Killed {', '.join(names)}")


def restore_metadata(cluster: Cluster) -> None:
    wait_for_restore_point(cluster)
    destroy_metadata(cluster)
    run_exnode("cluster", "restore", cluster.directory)
    cluster.start()
    print_step("Killed every process, erased all metadata disks and restored the archiver's backup")


def run_demo(cluster: Cluster, source: Path) -> None:
    def check_tree() -> None:
        check_equal("the tree's contents", hash_tree(roots[1] / "tree"), hash_tree(source))
        check_equal("the tree's attributes", get_attributes(roots[1] / "tree"), attributes)

    roots = [mount / "project" for mount in cluster.mounts]
    roots[0].mkdir()
    copy_tree(source, roots[0] / "tree")
    attributes = get_attributes(roots[0] / "tree")
    print_step(f"Copied {source}: {len(attributes)} files and directories")
    with Workload([root / "large" for root in roots]) as workload:
        workload.write_files(LARGE_FILE_COUNT, LARGE_FILE_COUNT * LARGE_FILE_BYTES)
        print_step(f"Wrote {LARGE_FILE_COUNT} files of {LARGE_FILE_BYTES >> 20} MiB; jobs on two "
                   "mounts now read, rewrite and append to them")
        migrate_under_load(workload, roots[0])
        kill_servers(cluster, roots[0] / "large/d0/f0")
        # The second mount has never read the tree, so no cache can answer for the depots.
        check_tree()
        verified_bytes = workload.verify_files()
    print_step(f"Verified the tree and {verified_bytes / 1e6:.0f} MB of large files: every byte, "
               "inode number, path, mode, owner, size and mtime")
    restore_metadata(cluster)
    check_tree()
    print_step("Verified the tree again")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tree", type=Path, default=Path("/usr/include"), help="the tree to copy")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="exnode-demo-", dir="/var/tmp") as directory:
        with Cluster(Path(directory), "--mounts", 2, "--archiver") as cluster:
            print_step(f"Started {len(cluster.list_processes())} processes with throttled tiers")
            run_demo(cluster, arguments.tree)
    print_step("Stopped the cluster. PASSED")


if __name__ == "__main__":
    main()
