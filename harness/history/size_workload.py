"""The client that races truncations, extensions and stats of one file."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event

from harness.history.client import Client, Handle, Options
from harness.history.content import WORD_SIZE
from harness.history.workloads import SMALL_FILE_SIZE, FileClient

BURST_INTERVAL_SECONDS = 2
BURST_SECONDS = 0.15
MAX_STATS_PER_TRUNCATION = 16
STAT_INTERVAL_SECONDS = 0.0001


class SizeClient(FileClient):
    """The clients of all mounts begin each burst at the same wall-clock time. Some extend the file,
    and the others truncate it while a second thread calls stat."""

    def __init__(self, options: Options) -> None:
        super().__init__(options)
        self.observer = Client(options)
        self.executor = ThreadPoolExecutor(1)

    def run_step(self) -> None:
        time.sleep(-time.time() % BURST_INTERVAL_SECONDS)
        self.reopen_root()
        self.observer.reopen_root()
        self.create_epoch_directory()
        change_size = self.random.choice((self.extend_file, self.truncate_during_stats))
        handle = self.open_file(f"data/{self.created_epoch}/size", os.O_RDWR | os.O_CREAT)
        try:
            deadline = time.monotonic() + BURST_SECONDS
            while (start_time := time.monotonic()) < deadline:
                change_size(handle)
                # Varies the phase between the mounts, at any latency.
                time.sleep(self.random.uniform(0, min(time.monotonic(), deadline) - start_time))
        finally:
            self.close_file(handle)

    def extend_file(self, handle: Handle) -> None:
        self.write_block(handle, SMALL_FILE_SIZE + self.draw_offset(SMALL_FILE_SIZE), WORD_SIZE)
        self.sync_file(handle, 1)

    def truncate_during_stats(self, handle: Handle) -> None:
        stop = Event()
        stats = self.executor.submit(self.repeat_stat, handle.path, stop)
        try:
            self.truncate_file(handle, self.draw_offset(SMALL_FILE_SIZE))
        finally:
            stop.set()
            stats.result()
        self.stat_file(handle.path)

    def repeat_stat(self, path: str, stop: Event) -> None:
        for _ in range(MAX_STATS_PER_TRUNCATION):
            if stop.wait(STAT_INTERVAL_SECONDS):
                return
            self.observer.stat_file(path)
