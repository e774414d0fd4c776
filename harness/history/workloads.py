"""The clients that generate load."""

import os
import random
from collections.abc import Callable
from contextlib import suppress

from harness.history import content
from harness.history.client import (APPEND_FILES, EPOCH_FILES, LARGE_FILES, NAME_DIRECTORY_COUNT,
                                    Client, Handle, Options, write_fully)

MAX_HANDLE_COUNT = 16
SMALL_FILE_SIZE = 24 << 10
MAX_APPEND_SIZE = 256 << 10  # below one FUSE request, the limit of atomicity
GROUP_MUTATION_COUNT = 25


class FileClient(Client):
    """Writes, appends to, truncates and reads the files that all clients share."""

    def __init__(self, options: Options) -> None:
        super().__init__(options)
        self.handles: list[Handle] = []
        self.created_epoch = 0
        self.epochs: list[str] = []

    def draw_size(self, limit: int) -> int:
        """Return a log-uniform multiple of the word size, up to `limit`."""
        word_count = limit // content.WORD_SIZE
        return int(word_count ** self.random.random()) * content.WORD_SIZE

    def draw_offset(self, limit: int) -> int:
        return self.random.randrange(0, limit + 1, self.random.choice((content.WORD_SIZE, 4096)))

    def choose_handle(self) -> Handle:
        """Take a handle out of the pool, or open a current or cold file."""
        epoch = self.get_epoch()
        if epoch != self.created_epoch:
            with suppress(FileExistsError), self.log.record_operation("mkdir", "data"):
                os.mkdir(f"data/{epoch}", dir_fd=self.root)
            self.epochs = sorted(self.list_directory("data"))
            self.created_epoch = epoch
        if self.handles and self.random.random() < 0.7:
            return self.handles.pop(self.random.randrange(len(self.handles)))
        name = self.random.choice(EPOCH_FILES)
        flags = os.O_DIRECT if self.random.random() < 0.3 else 0
        if self.random.random() < 0.15:
            return self.open_file(f"data/{self.random.choice(self.epochs)}/{name}", flags)
        # Each mount only reads some of the files, since a writer changes what it caches.
        is_read_only = random.Random(f"{self.options.mount}/{epoch}/{name}").random() < 0.25
        if self.random.random() < 0.85 and not is_read_only:
            flags |= os.O_RDWR | os.O_CREAT | (os.O_APPEND if name in APPEND_FILES else 0)
        return self.open_file(f"data/{epoch}/{name}", flags)

    def run_step(self) -> None:
        handle = self.choose_handle()
        name = handle.path.rsplit("/", 1)[1]
        size_limit = content.MAX_FILE_SIZE if name in LARGE_FILES else SMALL_FILE_SIZE
        try:
            is_current = handle.path.startswith(f"data/{self.created_epoch}/")
            if handle.writable and is_current and self.random.random() < 0.5:
                self.mutate_file(handle, name, size_limit)
            else:
                self.observe_file(handle, name, size_limit)
        except OSError:
            self.close_file(handle)
            raise
        # The first quarter of the pool is never evicted, so that some handles live long.
        self.handles.append(handle)
        if self.random.random() < 0.15:
            self.close_file(self.handles.pop())
        elif len(self.handles) > MAX_HANDLE_COUNT:
            self.handles.sort(key=lambda pooled: pooled.id)
            first_index = MAX_HANDLE_COUNT // 4 if self.random.random() < 0.995 else 0
            self.close_file(self.handles.pop(self.random.randrange(first_index, MAX_HANDLE_COUNT)))

    def mutate_file(self, handle: Handle, name: str, size_limit: int) -> None:
        choice = self.random.random()
        if choice < 0.04:
            mode = 0o600 | self.random.randrange(0o100)
            with self.record_on_handle("chmod", handle, mode=mode):
                os.fchmod(handle.descriptor, mode)
        elif name in APPEND_FILES:
            length = (content.RECORD_HEADER.size + self.draw_size(MAX_APPEND_SIZE)
                      + self.random.randrange(content.WORD_SIZE))
            data = content.encode_record(self.log.next_id, length)
            with self.record_on_handle("append", handle, length=length):
                write_fully(handle.descriptor, data, 0)  # O_APPEND overrides the offset on Linux
        elif choice < 0.08:
            size = self.draw_offset(size_limit)
            with self.record_on_handle("truncate", handle, size=size):
                os.ftruncate(handle.descriptor, size)
        else:
            # A 10+4 stripe is 2.5 MiB, so the largest writes span several.
            length = (self.draw_offset(size_limit - 8) + 8 if choice < 0.12
                      else self.draw_size(size_limit // 4))
            offset = self.draw_offset(size_limit - length)
            data = content.encode_block(self.log.next_id, offset, length)
            with self.record_on_handle("write", handle, offset=offset, length=length):
                write_fully(handle.descriptor, data, offset)
        if self.random.random() < 0.7:
            with self.record_on_handle("fsync", handle):
                self.random.choice((os.fsync, os.fdatasync))(handle.descriptor)

    def observe_file(self, handle: Handle, name: str, size_limit: int) -> None:
        choice = self.random.random()
        if choice < 0.2:
            self.stat_file(handle.path, handle)
        elif choice < 0.3:
            with suppress(FileNotFoundError):
                self.stat_file(handle.path)
        elif name in APPEND_FILES:
            size = self.stat_file(handle.path, handle)
            self.read_file(handle, max(0, size - 64 * self.draw_size(64 << 10)))
        else:
            length = size_limit // self.random.choice((1, 2) if name not in LARGE_FILES
                                                      else (1, 8, 8, *[32] * 8, *[512] * 8))
            self.read_file(handle, self.draw_offset(size_limit - length), length)

    def finish_run(self) -> None:
        for handle in self.handles:
            self.close_file(handle)


class NameClient(Client):
    """Mutates one group of names at a time, and looks up the groups of all clients.

    A failed mutation can still apply at any later time, so it is the last one of its group.
    """

    def __init__(self, options: Options) -> None:
        super().__init__(options)
        self.seen_groups: list[str] = []
        self.first_seen: dict[str, int] = {}
        self.start_group()

    def start_group(self) -> None:
        self.group = f"{self.log.next_id:x}"
        self.files: dict[int, int] = {}  # directory index -> ID of the create
        self.mutation_count = 0
        self.is_retained = self.random.random() < 0.05

    def run_step(self) -> None:
        choice = self.random.random()
        if choice < 0.4:
            try:
                self.mutate_group()
            except OSError:
                self.start_group()
                raise
        elif choice < 0.5 or not self.seen_groups:
            self.seen_groups = sorted(
                self.list_directory(f"names/{self.random.randrange(NAME_DIRECTORY_COUNT)}"))
            for group in self.seen_groups:
                self.first_seen.setdefault(group, len(self.first_seen))
            self.seen_groups.sort(key=self.first_seen.__getitem__)
        else:
            groups = self.seen_groups[-4:] if choice < 0.9 else self.seen_groups
            self.look_up_name(self.random.choice(groups),
                              self.random.randrange(NAME_DIRECTORY_COUNT))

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
        elif choice < 0.25 or self.files[source] == self.files.get(target):
            self.unlink_name(source)
        else:
            kind = "link" if choice < 0.6 and target not in self.files else "rename"
            call: Callable[..., None] = getattr(os, kind)
            with self.log.record_operation(kind, "names", group=self.group, source=source,
                                           index=target):
                call(self.get_path(source), self.get_path(target), src_dir_fd=self.root,
                     dst_dir_fd=self.root)
            self.files[target] = self.files[source] if kind == "link" else self.files.pop(source)

    def get_path(self, index: int) -> str:
        return f"names/{index}/{self.group}"

    def create_name(self, index: int) -> None:
        length = content.WORD_SIZE * int(8192 ** self.random.random())
        data = content.encode_block(self.log.next_id, 0, length)
        with self.log.record_operation("create", "names", group=self.group, index=index,
                                       length=length) as result:
            descriptor = os.open(self.get_path(index), os.O_WRONLY | os.O_CREAT | os.O_EXCL,
                                 0o600, dir_fd=self.root)
            try:
                result["inode"] = os.fstat(descriptor).st_ino
                write_fully(descriptor, data, 0)
            finally:
                os.close(descriptor)
        self.files[index] = result["id"]

    def unlink_name(self, index: int) -> None:
        with self.log.record_operation("unlink", "names", group=self.group, index=index):
            os.unlink(self.get_path(index), dir_fd=self.root)
        del self.files[index]
