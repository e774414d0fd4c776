"""Clients whose callers are killed in a call, and whose handles outlive an eviction."""

import errno
import os
import signal
from collections.abc import Callable

from harness.history import content
from harness.history.client import WRITE_METHODS, Handle
from harness.history.system_calls import write_fully
from harness.history.workloads import SMALL_FILE_SIZE, FileClient

MIN_KILL_DELAY_SECONDS = 0.0001
MAX_KILL_DELAY_SECONDS = 0.1
OPEN_EPOCH_COUNT = 3


class KilledCallerClient(FileClient):
    """Changes a file from child processes that a timer kills, and then uses the same handle."""

    def run_step(self) -> None:
        self.reopen_root()
        self.create_epoch_directory()
        handle = self.open_file(f"data/{self.created_epoch}/killed",
                                os.O_RDWR | os.O_CREAT | self.random.choice((0, os.O_DIRECT)))
        try:
            self.write_block(handle, self.draw_offset(SMALL_FILE_SIZE), self.draw_size(4096))
            self.change_file_in_child(handle)
            self.sync_file(handle, 0.5)
            self.read_file(handle, 0)
        finally:
            self.close_file(handle)

    def change_file_in_child(self, handle: Handle) -> None:
        offset, length = self.draw_offset(SMALL_FILE_SIZE), self.draw_size(SMALL_FILE_SIZE)
        data = content.encode_block(self.log.next_id, offset, length)
        choice = self.random.random()
        if choice < 0.4:
            self.call_in_child("fsync", handle, lambda: os.fsync(handle.descriptor))
        elif choice < 0.5:
            self.call_in_child("truncate", handle, lambda: os.ftruncate(handle.descriptor, offset),
                               size=offset)
        else:
            method = self.random.choice(("pwrite", "io_uring"))  # An exit waits for no ring.
            self.call_in_child(
                "write", handle,
                lambda: write_fully(handle.descriptor, data, offset, WRITE_METHODS[method]),
                offset=offset, length=length, method=method)

    def call_in_child(self, kind: str, handle: Handle, call: Callable[[], None],
                      **arguments: object) -> None:
        """Log ECANCELED if the timer killed the child."""
        delay = MIN_KILL_DELAY_SECONDS * (
            MAX_KILL_DELAY_SECONDS / MIN_KILL_DELAY_SECONDS) ** self.random.random()
        try:
            with self.record_on_handle(kind, handle, kill_delay=delay, **arguments):
                if (child_pid := os.fork()) == 0:
                    os._exit(call_with_timer(call, delay))
                if exit_code := os.waitstatus_to_exitcode(os.waitpid(child_pid, 0)[1]):
                    raise OSError(errno.ECANCELED if exit_code == -signal.SIGALRM else exit_code,
                                  f"the child ended with {exit_code=}")
        except OSError as error:
            if error.errno != errno.ECANCELED:
                raise


def call_with_timer(call: Callable[[], None], delay: float) -> int:
    """Return the errno of `call`, or 0. SIGALRM ends the process if it takes over `delay` s."""
    signal.setitimer(signal.ITIMER_REAL, delay)
    try:
        call()
        return 0
    except OSError as error:
        return error.errno or errno.EIO
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)


class OldHandleClient(FileClient):
    """Keeps resizing the files of several epochs, through handles that it opened in each."""

    def run_step(self) -> None:
        self.reopen_root()
        self.create_epoch_directory()
        path = f"data/{self.created_epoch}/resized"
        if all(handle.path != path for handle in self.handles):
            self.handles.append(self.open_file(path, os.O_RDWR | os.O_CREAT))
        if len(self.handles) > OPEN_EPOCH_COUNT:
            self.close_file(self.handles.pop(0))
        handle = self.random.choice(self.handles)
        try:
            if self.random.random() < 0.4:
                self.truncate_file(handle, self.draw_offset(SMALL_FILE_SIZE))
            else:
                self.write_block(handle, self.draw_offset(SMALL_FILE_SIZE), self.draw_size(4096))
                self.sync_file(handle, 1)
            self.read_file(handle, 0)
        except OSError:
            self.handles.remove(handle)
            self.close_file(handle)
            raise
