"""The clients that change and read directories."""

import errno
import math
import os
import time
from collections.abc import Callable
from contextlib import suppress

from harness.history import content
from harness.history.client import (DIRECTORY_GROUP_SUFFIX, NAME_DIRECTORY_COUNT, WORKING_NAMES,
                                    WORKING_PARENTS, Client, Handle, Options)
from harness.history.system_calls import exchange_names, write_fully

GROUP_MUTATION_COUNT = 25
IDLE_SECONDS = (0.1, 0.3, 0.5, 0.5, 4)  # the last outlasts a cache lease


class NameClient(Client):
    """Mutates one group of names at a time, and looks up the groups of all clients.

    A failed mutation can still apply at any later time, so it is the last one of its group.
    """

    tree = "names"
    mutation_probability = 0.4
    listing_probability = 0.1

    def __init__(self, options: Options) -> None:
        super().__init__(options)
        self.seen_groups: list[str] = []
        self.first_seen: dict[str, int] = {}
        self.directories: dict[int, Handle] = {}
        self.start_group()

    def start_group(self) -> None:
        self.has_directories = self.random.random() < 0.25
        self.group = f"{self.log.next_id:x}" + DIRECTORY_GROUP_SUFFIX * self.has_directories
        self.files: dict[int, int] = {}  # directory index -> ID of the create
        self.mutation_count = 0
        self.is_retained = self.random.random() < 0.05

    def run_step(self) -> None:
        choice = self.random.random()
        index = self.random.randrange(NAME_DIRECTORY_COUNT)
        if choice < self.mutation_probability:
            try:
                self.mutate_group()
            except OSError:
                self.start_group()
                raise
        elif choice < self.mutation_probability + self.listing_probability or not self.seen_groups:
            self.seen_groups = sorted(self.rewind_directory(index) if self.random.random() < 0.3
                                      else self.list_directory(f"{self.tree}/{index}"))
            for group in self.seen_groups:
                self.first_seen.setdefault(group, len(self.first_seen))
            self.seen_groups.sort(key=self.first_seen.__getitem__)
        else:
            group = self.random.choice(self.seen_groups[-4:] if choice < 0.9 else self.seen_groups)
            if self.random.random() < 0.5:
                self.look_up_name(self.tree, group, index, opens_file=False)
            self.look_up_name(self.tree, group, index)

    def rewind_directory(self, index: int) -> list[str]:
        """List a directory through a descriptor that stays open."""
        path = f"{self.tree}/{index}"
        if index not in self.directories:
            with self.log.record_operation("open", self.tree) as result:
                descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY, dir_fd=self.root)
            self.directories[index] = Handle(result["id"], self.tree, descriptor, os.O_RDONLY)
        try:
            with self.record_on_handle("list", self.directories[index], path=path) as result:
                names = result["names"] = os.listdir(self.directories[index].descriptor)
        except OSError:
            self.close_file(self.directories.pop(index))
            raise
        return names

    def finish_run(self) -> None:
        for handle in self.directories.values():
            self.close_file(handle)

    def mutate_group(self) -> None:
        self.mutation_count += 1
        if self.mutation_count > GROUP_MUTATION_COUNT:
            if self.files and not self.is_retained:
                self.unlink_name(min(self.files))
            else:
                self.start_group()
            return
        source, target = self.random.sample(range(NAME_DIRECTORY_COUNT), 2)
        choice = self.random.random()
        if source not in self.files:
            self.create_name(source)
        elif choice > 0.75 and target in self.files:
            with self.log.record_operation("exchange", self.tree, group=self.group, source=source,
                                           index=target):
                self.call_on_paths(exchange_names, self.get_path(source), self.get_path(target))
            self.files[source], self.files[target] = self.files[target], self.files[source]
        elif (choice < 0.25 or self.files[source] == self.files.get(target)
              or (self.has_directories and target in self.files)):
            self.unlink_name(source)
        else:
            can_link = not self.has_directories and target not in self.files
            kind = "link" if choice < 0.6 and can_link else "rename"
            with self.log.record_operation(kind, self.tree, group=self.group, source=source,
                                           index=target):
                self.call_on_paths(getattr(os, kind), self.get_path(source), self.get_path(target))
            self.files[target] = self.files[source] if kind == "link" else self.files.pop(source)

    def call_on_paths(self, call: Callable[..., None], source: str, target: str) -> None:
        call(source, target, src_dir_fd=self.root, dst_dir_fd=self.root)

    def get_path(self, index: int) -> str:
        return f"{self.tree}/{index}/{self.group}"

    def create_name(self, index: int) -> None:
        """A directory gets its name, and loses it, by a rename, so that both are atomic."""
        length = content.WORD_SIZE * int(8192 ** self.random.random())
        data = content.encode_block(self.log.next_id, 0, length)
        path, staging_path = self.get_path(index), f"staging/{self.log.next_id:x}"
        with self.log.record_operation("create", self.tree, group=self.group, index=index,
                                       length=length) as result:
            if self.has_directories:
                os.mkdir(staging_path, dir_fd=self.root)
            descriptor = os.open(f"{staging_path}/file" if self.has_directories else path,
                                 os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600, dir_fd=self.root)
            try:
                result["inode"] = os.fstat(descriptor).st_ino
                write_fully(descriptor, data, 0)
            finally:
                os.close(descriptor)
            if self.has_directories:
                self.call_on_paths(os.rename, staging_path, path)
        self.files[index] = result["id"]

    def unlink_name(self, index: int) -> None:
        staging_path = f"staging/{self.log.next_id:x}"
        with self.log.record_operation("unlink", self.tree, group=self.group, index=index):
            if self.has_directories:
                self.call_on_paths(os.rename, self.get_path(index), staging_path)
                os.unlink(f"{staging_path}/file", dir_fd=self.root)
                os.rmdir(staging_path, dir_fd=self.root)
            else:
                os.unlink(self.get_path(index), dir_fd=self.root)
        del self.files[index]


class QuietNameClient(NameClient):
    tree = "quiet"
    mutation_probability = 0.02
    listing_probability = 0.4


class TreeClient(Client):
    """Moves directories into each other, racing with the other mounts to create a cycle."""

    def run_step(self) -> None:
        self.reopen_root()
        if not (paths := self.list_tree("tree")):
            return
        source = self.random.choice(paths)
        parent = self.random.choice(
            ["tree", *(path for path in paths if not f"{path}/".startswith(f"{source}/"))])
        target = f"{parent}/{os.path.basename(source)}"
        with suppress(FileNotFoundError), self.log.record_operation(
                "move", "tree", source=source, target=target) as result:
            try:
                os.rename(source, target, src_dir_fd=self.root, dst_dir_fd=self.root)
            except OSError as error:
                if error.errno != errno.EINVAL:
                    raise
                result["is_cycle"] = True


class WorkingDirectoryClient(Client):
    """Uses working directories that other mounts fail to remove or replace. All clients change to
    the next parent every wall-clock second, so that each is idle long enough to be cached."""

    def run_step(self) -> None:
        second = math.ceil(time.time())
        time.sleep(max(0, second - time.time()))
        self.reopen_root()
        parent = WORKING_PARENTS[second % len(WORKING_PARENTS)]
        source, target = (f"{parent}/{WORKING_NAMES[index % len(WORKING_NAMES)]}"
                          for index in (second, second + 1))
        path = self.random.choice((source, target, target, f"{target}/child"))
        with self.log.record_operation("open", "working", path=path) as change:
            os.chdir(self.get_absolute_path(path))
        try:
            if self.random.random() < 0.4:
                time.sleep(self.random.uniform(0, 0.2))
                self.attempt_removal(source, target)
            time.sleep(self.random.choice(IDLE_SECONDS))
            with self.log.record_operation("getcwd", "working", handle=change["id"],
                                           path=path) as result:
                result["absolute_path"] = os.getcwd()
        finally:
            os.chdir("/")

    def attempt_removal(self, source: str, target: str) -> None:
        method = self.random.choice(("rmdir", "rename"))
        with self.log.record_operation("remove", "working", path=target, method=method) as result:
            try:
                if method == "rmdir":
                    os.rmdir(target, dir_fd=self.root)
                else:
                    os.rename(source, target, src_dir_fd=self.root, dst_dir_fd=self.root)
            except OSError as error:
                if error.errno != errno.ENOTEMPTY:
                    raise
                result["is_refused"] = True
