"""The client that changes a sparse file through a shared mapping, without locks."""

import mmap
import os
from contextlib import suppress

from harness.history import content
from harness.history.client import Handle
from harness.history.system_calls import write_fully
from harness.history.workloads import FileClient

PAGE_COUNT = 64
SLOT_SIZE = 64


class MappingClient(FileClient):
    """Each mount stores and writes only in its own slot of each page, because overlapping stores of
    two mounts may interleave within a word. All mounts read all slots."""

    slot_offset: int | None = None

    def claim_slot(self) -> int:
        for offset in range(0, mmap.PAGESIZE, SLOT_SIZE):
            with suppress(FileExistsError):
                os.mkdir(f"staging/slot-{offset}", dir_fd=self.root)
                return offset
        raise RuntimeError(f"all slots of size={SLOT_SIZE} in a page are claimed")

    def run_step(self) -> None:
        self.reopen_root()
        self.create_epoch_directory()
        if self.slot_offset is None:
            self.slot_offset = self.claim_slot()
        handle = self.open_file(f"data/{self.created_epoch}/mapped", os.O_RDWR | os.O_CREAT)
        try:
            self.write_block(handle, PAGE_COUNT * mmap.PAGESIZE + self.slot_offset, SLOT_SIZE)
            self.sync_file(handle, 1)
            page_offset = self.random.randint(0, PAGE_COUNT) * mmap.PAGESIZE
            for _ in range(self.random.randint(1, 8)):
                self.change_slot(handle, page_offset + self.slot_offset)
                self.observe_page(handle, page_offset)
                self.sync_file(handle, 0.2)
        finally:
            self.close_file(handle)

    def change_slot(self, handle: Handle, slot_offset: int) -> None:
        length = self.draw_size(SLOT_SIZE)
        offset = slot_offset + self.draw_offset(SLOT_SIZE - length)
        choice = self.random.random()
        if choice < 0.3:
            self.write_block(handle, offset, length)
        elif choice < 0.8:
            self.write_block(handle, offset, length, "mmap", calls_msync=choice < 0.4)
        else:
            self.read_into_mapping(handle, offset, length)

    def read_into_mapping(self, handle: Handle, offset: int, length: int) -> None:
        """Store a block by reading it from another file of the same mount."""
        source = self.open_scratch_file()
        try:
            write_fully(source, content.encode_block(self.log.next_id, offset, length), 0)
            with self.record_on_handle("write", handle, offset=offset, length=length,
                                       method="mmap", synchronous=False):
                handle.get_mapping().fill_range(source, offset, length)
        finally:
            os.close(source)

    def observe_page(self, handle: Handle, offset: int) -> None:
        """Not always, since a read makes the kernel write the page back."""
        choice = self.random.random()
        if choice < 0.25:
            self.find_data(handle, self.draw_offset(offset))
        elif choice < 0.6:
            self.read_file(handle, offset, mmap.PAGESIZE,
                           self.random.choice(("pread", "mmap", "sendfile", "copy_file_range")))
