"""The clients that write and read the shared files."""

import errno
import os
import random
from contextlib import suppress

from harness.history import content, system_calls
from harness.history.client import (APPEND_FILES, EPOCH_FILES, LARGE_FILES, STREAM_FILES,
                                    WRITE_METHODS, XATTR_NAME, Client, Handle, Options,
                                    updates_atime)
from harness.history.system_calls import write_fully

MAX_HANDLE_COUNT = 16
LARGE_FILE_SIZE = 8 << 20
SMALL_FILE_SIZE = 24 << 10
MAX_APPEND_SIZE = 256 << 10  # below one FUSE request
STREAM_CHUNK_SIZES = (128 << 10, 1_000_000, 1 << 20, 4 << 20)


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

    def create_epoch_directory(self) -> None:
        epoch = self.get_epoch()
        if epoch != self.created_epoch:
            with suppress(FileExistsError), self.log.record_operation("mkdir", "data"):
                os.mkdir(f"data/{epoch}", dir_fd=self.root)
            self.epochs = sorted(self.list_directory("data"))
            self.created_epoch = epoch

    def choose_handle(self) -> Handle:
        """Take a handle out of the pool, or open a current or cold file."""
        self.create_epoch_directory()
        epoch = self.created_epoch
        if self.handles and self.random.random() < 0.7:
            return self.handles.pop(self.random.randrange(len(self.handles)))
        name = self.random.choice(EPOCH_FILES)
        flags = os.O_DIRECT if self.random.random() < 0.3 else 0
        if self.random.random() < 0.15:
            return self.open_file(f"data/{self.random.choice(self.epochs)}/{name}", flags)
        # Each mount only reads some files and only writes others, which changes what it caches.
        access_mode = random.Random(f"{self.options.mount}/{epoch}/{name}").choices(
            (os.O_RDONLY, os.O_WRONLY, os.O_RDWR), (5, 4, 11))[0]
        if access_mode == os.O_WRONLY or (access_mode == os.O_RDWR and self.random.random() < 0.85):
            flags |= access_mode | os.O_CREAT | (os.O_APPEND if name in APPEND_FILES else 0)
            flags |= self.random.choices((0, os.O_SYNC, os.O_DSYNC), (18, 1, 1))[0]
        return self.open_file(f"data/{epoch}/{name}", flags)

    def run_step(self) -> None:
        handle = self.choose_handle()
        name = handle.path.rsplit("/", 1)[1]
        size_limit = LARGE_FILE_SIZE if name in LARGE_FILES else SMALL_FILE_SIZE
        try:
            is_current = handle.path.startswith(f"data/{self.created_epoch}/")
            if handle.is_writable() and is_current and self.random.random() < 0.5:
                self.mutate_file(handle, name, size_limit)
                if self.random.random() < 0.12:
                    self.mutate_attribute_or_punch(handle, name, size_limit)
            elif not handle.is_readable():
                self.observe_write_only_file(handle)
            else:
                if self.random.random() < 0.5:  # first, since a read refreshes the kernel's caches
                    self.observe_without_read(handle, name, size_limit)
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
        method = "aio" if self.random.random() < 0.1 else "pwrite"
        if name in APPEND_FILES and self.random.random() < 0.02:
            with self.record_on_handle("invalid append", handle):
                system_calls.append_from_unmapped_address(handle.descriptor)
        if choice < 0.04:
            mode = 0o600 | self.random.randrange(0o100)
            with self.record_on_handle("chmod", handle, mode=mode):
                os.fchmod(handle.descriptor, mode)
        elif name in APPEND_FILES:
            length = (content.RECORD_HEADER.size + self.draw_size(MAX_APPEND_SIZE)
                      + self.random.randrange(content.WORD_SIZE))
            self.append_record(handle, length, method)
        elif choice < 0.08:
            self.truncate_file(handle, self.draw_offset(size_limit))
        else:
            # A 10+4 stripe is 2.5 MiB, so the largest writes span several.
            length = (self.draw_offset(size_limit - 8) + 8 if choice < 0.12
                      else self.draw_size(size_limit // 4))
            self.write_block(handle, self.draw_offset(size_limit - length), length, method)
        self.sync_file(handle, 0.7)

    def append_record(self, handle: Handle, length: int, method: str) -> None:
        data = content.encode_record(self.log.next_id, length)
        with self.record_on_handle("append", handle, length=length, method=method,
                                   synchronous=handle.is_synchronous()):
            # O_APPEND overrides the offset on Linux.
            write_fully(handle.descriptor, data, 0, WRITE_METHODS[method])

    def truncate_file(self, handle: Handle, size: int) -> None:
        with self.record_on_handle("truncate", handle, size=size):
            os.ftruncate(handle.descriptor, size)

    def sync_file(self, handle: Handle, probability: float) -> None:
        if self.random.random() < probability:
            with self.record_on_handle("fsync", handle):
                self.random.choice((os.fsync, os.fdatasync))(handle.descriptor)

    def mutate_attribute_or_punch(self, handle: Handle, name: str, size_limit: int) -> None:
        choice = self.random.random()
        if choice < 0.1 and not updates_atime(handle.path):
            seconds = self.random.randrange(1 << 31)
            with self.record_on_handle("utime", handle, atime=seconds * 10**9):
                system_calls.set_atime(handle.descriptor, seconds)
        elif choice < 0.25:
            owner = [self.random.randrange(1000, 1100), self.random.randrange(1000, 1100)]
            with self.record_on_handle("chown", handle, owner=owner):
                os.fchown(handle.descriptor, *owner)
        elif choice < 0.5 or name in APPEND_FILES:
            value = str(self.log.next_id)
            with self.record_on_handle("setxattr", handle, xattr=value):
                os.setxattr(handle.descriptor, XATTR_NAME, value.encode())
        else:
            length = self.draw_size(size_limit // 2)
            offset = self.draw_offset(size_limit - length)
            mode = system_calls.FALLOC_FL_KEEP_SIZE | self.random.choice((
                system_calls.FALLOC_FL_PUNCH_HOLE, system_calls.FALLOC_FL_ZERO_RANGE))
            with self.record_on_handle("punch", handle, offset=offset, length=length):
                system_calls.call_libc("fallocate", handle.descriptor, mode, offset, length)
            self.sync_file(handle, 0.7)

    def observe_without_read(self, handle: Handle, name: str, size_limit: int) -> None:
        choice = self.random.random()
        if choice < 0.15:
            self.read_xattr(handle)
            self.read_policy(handle)
        elif choice < (0.55 if name in APPEND_FILES else 0.35):
            self.seek_to_end(handle)
        elif name in APPEND_FILES:
            self.read_mapped_records(handle)
        elif choice < 0.45:
            self.find_data(handle, self.draw_offset(size_limit))
        else:
            length = min(size_limit, 512 << 10) // self.random.choice((1, 2, 8))
            # Few offsets, so that the pages are often cached.
            offset = self.random.randrange(4) * ((size_limit - length) // 24 * content.WORD_SIZE)
            self.read_file(handle, offset, length, self.random.choices(
                ("sendfile", "mmap", "aio", "copy_file_range"), (5, 6, 3, 2))[0])

    def read_mapped_records(self, handle: Handle) -> None:
        """Read the end of an append file through its mapping, up to the size that fstat returns."""
        with self.record_on_handle("read", handle, method="mmap") as result:
            size = os.fstat(handle.descriptor).st_size
            offset = max(0, size - 2 * MAX_APPEND_SIZE)
            data = handle.get_mapping().read_range(offset, size - offset)
            if offset + len(data) < size:
                raise OSError(errno.EFAULT, f"a page fault below size={size} failed")
            result.update(offset=offset, size=size, runs=content.decode_records(data, offset))

    def observe_write_only_file(self, handle: Handle) -> None:
        """Rarely, since each of these calls can make the mount cache the size."""
        choice = self.random.random()
        if choice < 0.1:
            self.seek_to_end(handle)
        elif choice < 0.2:
            self.stat_file(handle.path, handle)

    def seek_to_end(self, handle: Handle) -> None:
        with self.record_on_handle("seek", handle) as result:
            result["size"] = os.lseek(handle.descriptor, 0, os.SEEK_END)

    def find_data(self, handle: Handle, offset: int) -> None:
        """Log what SEEK_DATA skips as a read of zeros."""
        with self.record_on_handle("read", handle, offset=offset, method="SEEK_DATA") as result:
            try:
                end = os.lseek(handle.descriptor, offset, os.SEEK_DATA)
            except OSError as error:
                if error.errno != errno.ENXIO:
                    raise
                end = content.MAX_FILE_SIZE
            result["runs"] = [(offset, end, content.HOLE_ID)] * (end > offset)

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


class StreamClient(FileClient):
    """Writes or reads a large file sequentially, which engages write-behind and read-ahead."""

    def run_step(self) -> None:
        self.reopen_root()
        self.create_epoch_directory()
        path = f"data/{self.created_epoch}/{self.random.choice(STREAM_FILES)}"
        is_writer = self.random.random() < 0.35
        flags = os.O_DIRECT if self.random.random() < 0.3 else 0
        handle = self.open_file(path, flags | (os.O_RDWR | os.O_CREAT if is_writer else 0))
        chunk_size = self.random.choice(STREAM_CHUNK_SIZES)
        try:
            if is_writer:
                self.write_stream(handle, chunk_size)
            size = self.stat_file(path, handle)
            method = self.random.choice(("pread", "pread", "pread", "sendfile", "mmap", "aio"))
            for offset in range(0, size, chunk_size):
                self.read_file(handle, offset, min(chunk_size, size - offset), method)
        finally:
            self.close_file(handle)

    def write_stream(self, handle: Handle, chunk_size: int) -> None:
        if self.random.random() < 0.5:
            self.truncate_file(handle, 0)
        chunk_count = self.random.randint(1, content.MAX_FILE_SIZE // chunk_size)
        for offset in range(0, chunk_count * chunk_size, chunk_size):
            self.write_block(handle, offset, chunk_size)
            self.sync_file(handle, 0.7 / chunk_count)
