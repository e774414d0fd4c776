"""The client that reads saved files back from snapshots and from the trash, and that tries to
change an immutable file."""

import os
import shutil
import subprocess
import tempfile
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from harness.history.client import Options
from harness.history.control import CommandClient

PENDING_TREE_COUNT = 3
FILE_NAMES = ("a/file", "b/file", "b/other")
IMMUTABLE_DATA = b"immutable"
Files = dict[str, bytes]


@dataclass
class RemovedTree:
    name: str  # of its directory and of its snapshot
    snapshot_files: Files
    removed_files: Files


def read_files(directory: Path) -> Files:
    return {str(path.relative_to(directory)): path.read_bytes()
            for path in directory.glob("*/*")}


class RecoveryClient(CommandClient):
    """Each step writes a tree, creates a snapshot, and overwrites and removes the tree. A later
    step restores both states. A cluster runs only one, which deletes all other snapshots."""

    def __init__(self, options: Options) -> None:
        super().__init__(options)
        self.directory = options.root / "recovery"
        self.trees: deque[RemovedTree] = deque()
        self.has_trash = False
        self.immutable_path: Path | None = None

    def run_step(self) -> None:
        if len(self.trees) >= PENDING_TREE_COUNT or (self.trees and self.random.random() < 0.2):
            self.restore_tree(self.trees.popleft())
        self.delete_snapshots()
        if not self.has_trash:
            self.directory.mkdir(exist_ok=True)
            self.execute_command("trash", "enable", self.directory, "--keep", "1d")
            self.has_trash = True
        name = str(time.time_ns())
        self.change_immutable_file(name)
        files = self.write_files(name, dict.fromkeys(FILE_NAMES, b""))
        self.execute_on_mount("snapshot", "create", name)
        removed_files = self.write_files(name, files)
        shutil.rmtree(self.directory / name)
        self.trees.append(RemovedTree(name, files, removed_files))

    def finish_run(self) -> None:
        while self.trees:
            with suppress(OSError):
                self.restore_tree(self.trees.popleft())
        with suppress(OSError):
            self.delete_snapshots()

    def change_immutable_file(self, name: str) -> None:
        """Create the file on the first call. Every change of it must fail."""
        if self.immutable_path is None:
            new_path = self.directory / f"immutable-{name}"
            new_path.write_bytes(IMMUTABLE_DATA)
            if subprocess.run(["chattr", "+i", new_path], capture_output=True).returncode != 0:
                return
            self.immutable_path = new_path
        path = self.immutable_path
        changes: list[Callable[[], object]] = [path.unlink, partial(path.write_bytes, b""),
                                               partial(path.rename, self.options.root / name)]
        with self.log.record_operation("change_immutable", path.name) as result:
            with suppress(PermissionError):
                self.random.choice(changes)()
                result["has_changed"] = True
                return
            result["has_changed"] = path.read_bytes() != IMMUTABLE_DATA

    def write_files(self, name: str, old_files: Files) -> Files:
        """Save new bytes at a random offset of each file, and return the new contents."""
        files = {}
        for path, old_data in old_files.items():
            os.makedirs((self.directory / name / path).parent, exist_ok=True)
            offset = self.random.randint(0, len(old_data))
            data = self.random.randbytes(self.random.choice((100, 500_000)))
            with open(self.directory / name / path, "r+b" if old_data else "xb") as file:
                file.seek(offset)
                file.write(data)
            files[path] = old_data[:offset] + data + old_data[offset + len(data):]
        return files

    def restore_tree(self, tree: RemovedTree) -> None:
        path = self.directory / tree.name
        with (self.log.record_operation("restore", tree.name) as result,
              tempfile.TemporaryDirectory() as directory):
            self.execute_command("snapshot", "restore", tree.name, path, "--to", f"{directory}/old")
            result["P8"] = read_files(Path(directory, "old")) == tree.snapshot_files
            self.execute_command("trash", "restore", path)
            result["P7"] = read_files(path) == tree.removed_files
        shutil.rmtree(path)
        self.execute_command("trash", "purge", path)

    def delete_snapshots(self) -> None:
        """Delete those that no pending tree needs, such as one whose creation seemed to fail."""
        for snapshot in self.execute_on_mount("snapshot", "list")["snapshots"]:
            if all(tree.name != snapshot["name"] for tree in self.trees):
                self.execute_command("snapshot", "delete", snapshot["name"], "--mount",
                                     self.options.root)
