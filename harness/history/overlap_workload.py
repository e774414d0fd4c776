"""The client whose blocking calls overlap its own asynchronous requests."""

import mmap
import os
from functools import partial

from harness.history import content
from harness.history.async_queues import QUEUE_TYPES, get_queue
from harness.history.client import APPEND_FILES, SMALL_FILES, Handle
from harness.history.mapping_workload import PAGE_COUNT
from harness.history.system_calls import RWF_NOAPPEND, write_fully, write_with_flags
from harness.history.workloads import SMALL_FILE_SIZE, FileClient
from harness.kernel import HAS_NOAPPEND_FLAG, HAS_SHARED_MAPPINGS

LONG_APPEND_SIZES = range(1 << 20, 3 << 20)  # two to four FUSE requests


class OverlapClient(FileClient):
    """The mount must not take the flags or buffers of one call for those of another. The ordinary
    checks find such an error, as bytes that nobody wrote at their offset."""

    def run_step(self) -> None:
        self.reopen_root()
        self.create_epoch_directory()
        interface = self.random.choice(list(QUEUE_TYPES))
        flags = os.O_RDWR | os.O_CREAT | self.random.choice((0, os.O_DIRECT))
        choice = self.random.random()
        if choice < 0.5:
            name, run_calls = self.random.choice(APPEND_FILES), self.append_records
            flags |= self.random.choice((0, os.O_APPEND)) | self.random.choice((0, 0, os.O_SYNC))
        elif choice < 0.75 and HAS_SHARED_MAPPINGS:
            name, run_calls = "mapped", self.write_from_mapping
        else:
            name, run_calls = self.random.choice(SMALL_FILES), self.transfer_blocks
        handle = self.open_file(f"data/{self.created_epoch}/{name}", flags)
        try:
            run_calls(handle, interface)
        finally:
            self.close_file(handle)

    def append_records(self, handle: Handle, interface: str) -> None:
        """Between appends, rewrite the first bytes of the file with the value that they have."""
        has_append_flag = bool(handle.flags & os.O_APPEND)
        method = self.random.choice(("pwrite", interface)) if has_append_flag else "RWF_APPEND"
        is_long = self.random.random() < 0.15
        self.append_record(handle, self.random.choice(LONG_APPEND_SIZES) if is_long else 100,
                           method)
        self.sync_file(handle, 1)
        record_rewrite = partial(self.record_on_handle, "rewrite", handle, offset=0,
                                 length=len(content.RECORD_MAGIC),
                                 synchronous=handle.is_synchronous())
        for _ in range(self.random.randint(1, 4)):
            length = content.RECORD_HEADER.size + self.draw_size(SMALL_FILE_SIZE)
            if not has_append_flag:
                with record_rewrite(method=interface), get_queue(interface).start_transfer(
                        True, handle.descriptor, bytearray(content.RECORD_MAGIC), 0):
                    self.append_record(handle, length, method)
                continue
            self.append_record(handle, length, method)
            if HAS_NOAPPEND_FLAG:
                with record_rewrite(method="RWF_NOAPPEND"):
                    write_with_flags(handle.descriptor, content.RECORD_MAGIC, 0, RWF_NOAPPEND)
        self.sync_file(handle, 0.7)

    def write_from_mapping(self, handle: Handle, interface: str) -> None:
        """Copy a mapped page to a scratch file while reading that file, and then read the page."""
        offset = self.random.randrange(PAGE_COUNT) * mmap.PAGESIZE
        if self.stat_file(handle.path, handle) < offset + mmap.PAGESIZE:
            return
        target = self.open_scratch_file()
        try:
            write_fully(target, b"\xee" * mmap.PAGESIZE, 0)
            page = handle.get_mapping().get_view(offset, mmap.PAGESIZE)
            self.read_file(handle, offset, mmap.PAGESIZE, "mmap")
            with get_queue(interface).start_transfer(False, target, bytearray(mmap.PAGESIZE), 0):
                os.pwrite(target, page, 0)
        finally:
            os.close(target)
        self.read_file(handle, offset, mmap.PAGESIZE)

    def transfer_blocks(self, handle: Handle, interface: str) -> None:
        length = self.draw_size(SMALL_FILE_SIZE)
        self.write_block(handle, self.draw_offset(SMALL_FILE_SIZE - length), length, interface)
        self.sync_file(handle, 0.7)
        self.read_file(handle, 0, SMALL_FILE_SIZE, interface)
