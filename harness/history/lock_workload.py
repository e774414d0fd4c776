"""The client that reads and rewrites records under file locks."""

import os
import time
from contextlib import suppress

from harness.history.client import LOCK_RECORD_COUNT, LOCK_RECORD_SIZES, Client, Handle, Options
from harness.history.system_calls import set_lock
from harness.kernel import HAS_SHARED_MAPPINGS

MAX_BURST_LENGTH = 32
MAX_HOLD_SECONDS = 0.3


class LockClient(Client):
    """Each step is a burst of critical sections on one file, long enough for its mount to get the
    file's lock delegation. The other mounts interrupt some bursts."""

    def __init__(self, options: Options) -> None:
        super().__init__(options)
        self.handles: dict[str, Handle] = {}

    def run_step(self) -> None:
        path = self.random.choice(list(LOCK_RECORD_SIZES))
        if path not in self.handles:
            self.reopen_root()
            self.handles[path] = self.open_file(path, os.O_RDWR)
        try:
            for _ in range(int(MAX_BURST_LENGTH ** self.random.random())):
                with suppress(BlockingIOError):
                    self.run_critical_section(self.handles[path])
                if path not in self.handles:
                    return
        except OSError:
            self.close_file(self.handles.pop(path))
            raise

    def run_critical_section(self, handle: Handle) -> None:
        family = handle.path.split("/")[1][:-1]
        length = LOCK_RECORD_SIZES[handle.path]
        offset = self.random.randrange(LOCK_RECORD_COUNT) * length
        mode = "exclusive" if self.random.random() < 0.7 else "shared"
        blocking = self.random.random() < 0.2
        with self.record_on_handle("lock", handle, family=family, mode=mode, offset=offset,
                                   blocking=blocking):
            set_lock(handle.descriptor, family, mode, offset, length, blocking)
        self.read_file(handle, offset, length,
                       self.random.choice(("pread", "pread", "sendfile", "mmap")))
        if mode == "exclusive":
            self.write_record(handle, offset, length)
        if self.random.random() < 0.05:  # so that most faults find a lock held over unsaved bytes
            time.sleep(self.random.uniform(0, MAX_HOLD_SECONDS))
            self.read_file(handle, offset, length)
        if self.random.random() < 0.02:
            self.close_file(self.handles.pop(handle.path))
        else:
            with self.record_on_handle("unlock", handle):
                set_lock(handle.descriptor, family, "none", offset, length)

    def write_record(self, handle: Handle, offset: int, length: int) -> None:
        """A mapping writes whole pages, so it may only write records that share none."""
        is_mapped = (length % os.sysconf("SC_PAGESIZE") == 0 and self.random.random() < 0.5
                     and HAS_SHARED_MAPPINGS)
        self.write_block(handle, offset, length, "mmap" if is_mapped else "pwrite",
                         calls_msync=is_mapped and self.random.random() < 0.5)

    def finish_run(self) -> None:
        for handle in self.handles.values():
            self.close_file(handle)
