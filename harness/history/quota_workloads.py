"""The clients that change a quota and write under it. A quota discards buffered writes on a healthy
cluster, which tests how a loss is reported."""

import mmap
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from harness.history.client import (QUOTA_DELAY_SECONDS, QUOTA_FILE, QUOTA_PERMANENT_FILE_SIZE,
                                    QUOTA_USER, Handle)
from harness.history.control import CommandClient
from harness.history.system_calls import Mapping, write_fully
from harness.history.workloads import FileClient
from harness.kernel import HAS_SHARED_MAPPINGS

PAGE_COUNT = 8
FILE_SIZE = PAGE_COUNT * mmap.PAGESIZE
PWRITE_PROBABILITY = 0.65
READ_METHODS = ("pread", "pread", "sendfile", "mmap", "aio")
UNSAVED_SECONDS = (0, 0, 0.05, 0.3, 2.5)  # the last outlasts the delay of background write-back


class QuotaClient(CommandClient):
    """Puts QUOTA_USER over and under its quota. A cluster runs only one."""

    def run_step(self) -> None:
        self.reopen_root()
        is_exceeded = self.random.random() < 0.5
        arguments = (("set", "--bytes", QUOTA_PERMANENT_FILE_SIZE // 2) if is_exceeded
                     else self.random.choice((("set", "--bytes", "1TB"), ("remove",))))
        with self.log.record_operation("quota", is_exceeded=is_exceeded):
            self.execute_on_mount("quota", *arguments, "--user", QUOTA_USER)
        time.sleep(QUOTA_DELAY_SECONDS + self.random.uniform(0.2, 2))
        self.reopen_root()
        self.grow_file("quota/quota-probe")

    def grow_file(self, path: str) -> None:
        with self.log.record_operation("grow", path):
            descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600,
                                 dir_fd=self.root)
            try:
                os.fchown(descriptor, QUOTA_USER, QUOTA_USER)
                write_fully(descriptor, b"q" * mmap.PAGESIZE, 0)
            finally:
                os.close(descriptor)


class QuotaFileClient(FileClient):
    """Writes files of QUOTA_USER, reads them back unsaved, and syncs them through a new handle."""

    def run_step(self) -> None:
        self.reopen_root()
        self.create_epoch_directory()
        shared_path = f"data/{self.created_epoch}/{QUOTA_FILE}"
        private_path = f"{shared_path}-{self.log.client_id:x}"
        choice = self.random.uniform(0, 1 if HAS_SHARED_MAPPINGS else PWRITE_PROBABILITY)
        path = shared_path if choice < 0.3 else private_path
        with self.open_owned_file(path) as handle:
            if choice < 0.8:
                if self.random.random() < 0.1:
                    self.read_between_writes(handle)
                else:
                    self.write_without_sync(handle, is_mapped=choice > PWRITE_PROBABILITY)
                self.sync_through_new_handle(path)
                self.read_file(handle, 0)
                return
            self.truncate_file(handle, FILE_SIZE)
            with self.record_on_handle("map", handle):
                mapping = Mapping(handle.descriptor, FILE_SIZE, writable=True)
        handle.mapping = mapping
        try:
            self.write_block(handle, *self.draw_pages(), "mmap")
        finally:
            mapping.unmap_pages()
            self.sync_through_new_handle(path)

    @contextmanager
    def open_owned_file(self, path: str) -> Iterator[Handle]:
        handle = self.open_file(path, os.O_RDWR | os.O_CREAT)
        try:
            with self.record_on_handle("chown", handle, owner=[QUOTA_USER, QUOTA_USER]):
                os.fchown(handle.descriptor, QUOTA_USER, QUOTA_USER)
            if self.random.random() < 0.5:  # since a quota does not refuse overwrites
                self.truncate_file(handle, self.draw_offset(FILE_SIZE // 2))
            yield handle
        finally:
            self.close_file(handle)

    def draw_pages(self) -> tuple[int, int]:
        """Return the offset and length of a range of whole pages."""
        first, last = sorted(self.random.sample(range(PAGE_COUNT + 1), 2))
        return first * mmap.PAGESIZE, (last - first) * mmap.PAGESIZE

    def write_without_sync(self, handle: Handle, is_mapped: bool) -> None:
        if is_mapped:
            self.truncate_file(handle, FILE_SIZE)
        self.write_block(handle, *self.draw_pages(), "mmap" if is_mapped else "pwrite")
        self.read_file(handle, 0)
        time.sleep(self.random.choice(UNSAVED_SECONDS))
        # The first range often misses the write, whose loss must then not fail the read.
        for offset, length in self.draw_pages(), (0, FILE_SIZE):
            if self.random.random() < 0.5:
                self.read_file(handle, offset, length, self.random.choice(READ_METHODS))

    def read_between_writes(self, handle: Handle) -> None:
        """The loss of both writes must not fail this read."""
        self.truncate_file(handle, FILE_SIZE)
        first, middle, last = sorted(self.random.sample(range(0, FILE_SIZE, mmap.PAGESIZE), 3))
        for offset in first, last:
            self.write_block(handle, offset, mmap.PAGESIZE)
        with suppress(OSError):
            self.sync_file(handle, 1)
        self.read_file(handle, middle, mmap.PAGESIZE, self.random.choice(READ_METHODS))

    def sync_through_new_handle(self, path: str) -> None:
        handle = self.open_file(path, self.random.choice((os.O_RDONLY, os.O_RDWR)))
        try:
            self.sync_file(handle, 1)
            self.read_file(handle, 0)
        finally:
            self.close_file(handle)
