"""What the trash costs `rm -r`, and how long a tree takes to list, restore and purge.

Prints one line of JSON for each figure; fails on any wrong answer.
"""

import os
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Callable

from bench.paired_cost import Figures, compare_runs
from bench.scale_support import create_parser, print_result, run_temporary_cluster
from harness.cluster import Cluster, run_exnode

FILES_PER_DIRECTORY = 100


def fill_directory(directory: Path) -> None:
    directory.mkdir(parents=True)
    for index in range(FILES_PER_DIRECTORY):
        os.mknod(directory / f"file{index}")


def create_tree(root: Path, file_count: int) -> None:
    with ProcessPoolExecutor(8) as executor:
        list(executor.map(fill_directory, (root / str(index % 32) / str(index)
                                           for index in range(file_count // FILES_PER_DIRECTORY))))


def list_inodes(root: Path) -> set[str]:
    listing = subprocess.check_output(["find", root, "-printf", "%i %p\n"], text=True)
    return set(listing.splitlines())


def measure_seconds(function: Callable[[], object]) -> float:
    start_time = time.monotonic()
    function()
    return time.monotonic() - start_time


def remove_tree(root: Path) -> None:
    subprocess.run(["xargs", "-0", "-n", "1", "-P", "16", "rm", "-r"], check=True,
                   input=b"\0".join(map(bytes, root.iterdir())))
    root.rmdir()


def compare_removals(trees: list[Path], file_count: int) -> None:
    """Run `rm -r` on one directory at a time, alternately without and with the trash."""
    def remove_directory(directories: list[Path]) -> Figures:
        return {"remove_seconds": measure_seconds(
            partial(subprocess.run, ["rm", "-r", directories.pop()], check=True))}

    for tree in trees:
        create_tree(tree, file_count)
    without_trash, with_trash = (sorted(tree.glob("*/*")) for tree in trees)
    compare_runs(partial(remove_directory, without_trash), partial(remove_directory, with_trash),
                 lambda: not with_trash)


def measure_restore(tree: Path, file_count: int) -> None:
    create_tree(tree, file_count)
    inodes = list_inodes(tree)
    remove_tree(tree)
    for command in ("list", "restore"):
        print_result(command, seconds=measure_seconds(partial(run_exnode, "trash", command, tree)))
    assert list_inodes(tree) == inodes, "the restored tree has other paths or inodes"
    remove_tree(tree)
    print_result("purge", seconds=measure_seconds(partial(run_exnode, "trash", "purge", tree)))


def get_home(cluster: Cluster) -> Path:
    return cluster.mounts[0] / "home"


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--compared-files", type=int, default=20_000, help="for `rm -r`")
    parser.add_argument("--files", type=int, default=100_000, help="for the restore")
    arguments = parser.parse_args()
    with run_temporary_cluster(arguments.directory, "--no-throttle") as cluster:
        get_home(cluster).mkdir()
        run_exnode("trash", "enable", get_home(cluster))
        if arguments.compared_files:
            # Another cluster, since one that has used the trash searches for each removal's period.
            with run_temporary_cluster(arguments.directory, "--no-throttle") as other_cluster:
                compare_removals([get_home(other_cluster) / "user/compared",
                                  get_home(cluster) / "user/compared"], arguments.compared_files)
        if arguments.files:
            measure_restore(get_home(cluster) / "user/tree", arguments.files)


if __name__ == "__main__":
    main()
