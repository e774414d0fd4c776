"""Logged POSIX calls on one mount, and the layout of the tree that all recorders share.

data/EPOCH/FILE    shared files; an epoch is a period of wall-clock time, after which they are cold
names/INDEX/GROUP  a group is one name in each directory, which only its creator changes
quiet/INDEX/GROUP  the same, changed so rarely that mounts cache the listings
staging/           where the directories of groups are filled and emptied, and ranges are copied to
locks/FILE         records that are read and written only under locks
access/            files and directories whose ACLs change
quota/             files of QUOTA_USER that no epoch holds
tree/              directories that all clients move into each other
workingINDEX/      parents of working directories, which are never empty and so cannot be removed
"""

import math
import os
import random
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from multiprocessing.synchronize import Event
from pathlib import Path

from harness.history import content, system_calls
from harness.history.async_queues import get_queue
from harness.history.log import Json, Log
from harness.history.system_calls import (READ_SIZE, Mapping, read_asynchronously, read_range,
                                          read_with_sendfile, write_fully)

LARGE_FILES = ("large0", "large1")
SMALL_FILES = ("small0", "small1", "small2")
APPEND_FILES = ("append0", "append1")
EPOCH_FILES = LARGE_FILES + SMALL_FILES + APPEND_FILES
STREAM_FILES = ("stream0", "stream1")
NAME_TREES = ("names", "quiet")
NAME_DIRECTORY_COUNT = 4
DIRECTORY_GROUP_SUFFIX = ".d"  # such a group's names are directories that hold one file
LOCK_RECORD_COUNT = 3
LOCK_RECORD_SIZES = {f"locks/{family}{index}": size for family in ("fcntl", "ofd", "flock")
                     for index, size in enumerate((8192, 1000))}
TREE_DIRECTORIES = ("a", "b", "c", "d", "e")
WORKING_PARENTS = tuple(f"working{index}" for index in range(8))
WORKING_NAMES = ("a", "b", "c")  # near the root, so that some are not on their parent's shard
XATTR_NAME = "user.history"
MAPPING_SIZE = 1 << 36  # above the size of any append file
POLICY_XATTR_NAME = "user.exnode.policy"
WRITE_METHODS: dict[str, Callable[[int, bytes, int], int]] = {
    "pwrite": os.pwrite, "aio": system_calls.write_asynchronously,
    "io_uring": lambda *arguments: get_queue("io_uring").write_bytes(*arguments),
    "RWF_APPEND": partial(system_calls.write_with_flags, flags=os.RWF_APPEND)}
QUOTA_USER = 3000
QUOTA_FILE = "quota"  # the prefix of the names of that user's files
QUOTA_PERMANENT_FILE_SIZE = 64 << 10
QUOTA_DELAY_SECONDS = 3  # within which a change applies; the manual says about a second


@dataclass(frozen=True)
class Options:
    root: Path  # a directory on the mount, the same one for all recorders
    log_directory: Path
    mount: str  # names the mount process, uniquely in the cluster
    seed: str
    deadline: float
    epoch_seconds: float
    operations_per_second: float


@dataclass
class Handle:
    id: int
    path: str
    descriptor: int
    flags: int
    mapping: Mapping | None = None

    def is_readable(self) -> bool:
        return not self.flags & os.O_WRONLY

    def is_writable(self) -> bool:
        return bool(self.flags & (os.O_WRONLY | os.O_RDWR))

    def is_synchronous(self) -> bool:
        return bool(self.flags & os.O_DSYNC)  # O_SYNC includes this bit

    def get_mapping(self) -> Mapping:
        """The mapping lasts as long as the handle, so that its pages can become stale."""
        self.mapping = self.mapping or Mapping(self.descriptor, MAPPING_SIZE, self.is_writable())
        return self.mapping


def is_append_file(path: str) -> bool:
    return path.endswith(APPEND_FILES)


def is_quota_file(path: str) -> bool:
    return os.path.basename(path).startswith(QUOTA_FILE)


def updates_atime(path: str) -> bool:
    """The other files are read with O_NOATIME, so that no read explains a change of their atime."""
    return path.endswith("1")


class Client:
    """Paths are relative to a descriptor of the root, so that no call can reach the local
    directory under the mount point while the mount restarts."""

    def __init__(self, options: Options, final: bool = False) -> None:
        self.options = options
        self.log = Log(options.log_directory, options.mount)
        self.random = random.Random(options.seed)
        self.marker: Json = {"final": True} if final else {}
        self.root = -1

    def run_step(self) -> None:
        raise NotImplementedError

    def finish_run(self) -> None:
        """Release what the steps left open."""

    def run_until_stopped(self, stop: Event) -> None:
        while time.time() < self.options.deadline and not stop.is_set():
            try:
                if self.root < 0:
                    self.open_root()
                self.run_step()
            except FileNotFoundError:
                pass
            except OSError:
                self.close_root()
                time.sleep(0.05)
            time.sleep(self.random.expovariate(self.options.operations_per_second))
        self.finish_run()

    def open_root(self) -> None:
        self.root = os.open(self.options.root, os.O_PATH)

    def close_root(self) -> None:
        if self.root >= 0:
            os.close(self.root)
        self.root = -1

    def reopen_root(self) -> None:
        """For a client whose steps are so far apart that a whole fault can lie between two."""
        self.close_root()
        self.open_root()

    def get_absolute_path(self, path: str) -> str:
        """For the calls that take no directory descriptor."""
        return f"/proc/self/fd/{self.root}/{path}"

    def get_epoch(self) -> int:
        return int(time.time() / self.options.epoch_seconds)

    def list_directory(self, path: str) -> list[str]:
        with self.log.record_operation("list", path.split("/")[0], path=path,
                                       **self.marker) as result:
            descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY, dir_fd=self.root)
            try:
                names = result["names"] = os.listdir(descriptor)
            finally:
                os.close(descriptor)
        return names

    def list_tree(self, path: str) -> list[str]:
        """Return the paths of the directories below `path`, except those that move meanwhile."""
        paths = []
        with suppress(FileNotFoundError):
            for name in self.list_directory(path):
                paths += [f"{path}/{name}", *self.list_tree(f"{path}/{name}")]
        return paths

    def open_file(self, path: str, flags: int) -> Handle:
        with self.log.record_operation("open", path, create=bool(flags & os.O_CREAT),
                                       flags=oct(flags)) as result:
            descriptor = os.open(path, flags | (0 if updates_atime(path) else os.O_NOATIME), 0o600,
                                 dir_fd=self.root)
            result["mount_id"] = system_calls.get_mount_id(descriptor)
        return Handle(result["id"], path, descriptor, flags)

    @contextmanager
    def record_on_handle(self, kind: str, handle: Handle, **arguments: object) -> Iterator[Json]:
        with self.log.record_operation(kind, handle.path, handle=handle.id, **arguments,
                                       **self.marker) as result:
            yield result

    def close_file(self, handle: Handle) -> None:
        with suppress(OSError), self.record_on_handle("close", handle):
            if handle.mapping:
                handle.mapping.unmap_pages()
            os.close(handle.descriptor)

    def write_block(self, handle: Handle, offset: int, length: int, method: str = "pwrite",
                    calls_msync: bool = False) -> None:
        """`method` is "mmap" or a key of WRITE_METHODS."""
        data = content.encode_block(self.log.next_id, offset, length)
        with self.record_on_handle(
                "write", handle, offset=offset, length=length, method=method,
                synchronous=calls_msync if method == "mmap" else handle.is_synchronous()):
            if method == "mmap":
                handle.get_mapping().write_range(data, offset)
            else:
                write_fully(handle.descriptor, data, offset, WRITE_METHODS[method])
            if calls_msync:
                handle.get_mapping().sync_pages()

    def read_file(self, handle: Handle, offset: int, length: float = math.inf,
                  method: str = "pread") -> None:
        decode = content.decode_records if is_append_file(handle.path) else content.decode_blocks
        with self.record_on_handle("read", handle, offset=offset, method=method,
                                   length=None if length == math.inf else length) as result:
            if method == "mmap":
                data = handle.get_mapping().read_range(offset, int(length))
            else:
                data = read_range(handle.descriptor, offset, length, {
                    "pread": os.pread, "sendfile": read_with_sendfile, "aio": read_asynchronously,
                    "io_uring": self.read_with_ring,
                    "copy_file_range": self.read_with_copy}[method])
            result["runs"] = decode(data, offset)
            if len(data) < length:
                result["eof"] = offset + len(data)

    def read_with_ring(self, descriptor: int, length: int, offset: int) -> bytes:
        return get_queue("io_uring").read_bytes(descriptor, length, offset)

    def open_scratch_file(self) -> int:
        return os.open(f"staging/copy-{self.log.client_id:x}", os.O_RDWR | os.O_CREAT, 0o600,
                       dir_fd=self.root)

    def read_with_copy(self, descriptor: int, length: int, offset: int) -> bytes:
        """Like os.pread, through copy_file_range, which needs a target on the same mount."""
        target = self.open_scratch_file()
        try:
            return read_range(target, 0, os.copy_file_range(descriptor, target, length, offset, 0))
        finally:
            os.close(target)

    def stat_file(self, path: str, handle: Handle | None = None) -> int:
        """Log the attributes, through `handle` if given, and return the size."""
        with (self.record_on_handle("stat", handle) if handle
              else self.log.record_operation("stat", path)) as result:
            status = os.fstat(handle.descriptor) if handle else os.stat(path, dir_fd=self.root)
            result.update(inode=status.st_ino, size=status.st_size, mode=status.st_mode & 0o7777,
                          owner=[status.st_uid, status.st_gid],
                          times=[status.st_mtime_ns, status.st_ctime_ns,
                                 None if updates_atime(path) else status.st_atime_ns])
            if not updates_atime(path):
                result["atime"] = status.st_atime_ns
        return status.st_size

    def read_xattr(self, handle: Handle) -> None:
        with self.record_on_handle("getxattr", handle) as result:
            value = system_calls.read_optional_xattr(handle.descriptor, XATTR_NAME)
            result["xattr"] = None if value is None else value.decode("latin-1")

    def read_policy(self, handle: Handle) -> None:
        with self.record_on_handle("getpolicy", handle) as result:
            result["policy"] = os.getxattr(handle.descriptor, POLICY_XATTR_NAME).decode()

    def audit_file(self, path: str) -> None:
        """Log the attributes and all bytes of `path`, if it exists."""
        with suppress(FileNotFoundError):
            handle = self.open_file(path, os.O_RDONLY)
            try:
                size = self.stat_file(path, handle)
                self.read_xattr(handle)
                self.read_policy(handle)
                # In parts, because the time to decode a read counts as its stall.
                offsets = range(0, size + 1 if path.endswith(STREAM_FILES) else 1, READ_SIZE)
                for offset in offsets:
                    self.read_file(handle, offset, math.inf if offset == offsets[-1] else READ_SIZE)
            finally:
                self.close_file(handle)

    def look_up_name(self, tree: str, group: str, index: int, opens_file: bool = True) -> None:
        """Without `opens_file`, the kernel can answer from its caches."""
        path = f"{tree}/{index}/{group}" + "/file" * group.endswith(DIRECTORY_GROUP_SUFFIX)
        with suppress(FileNotFoundError), self.log.record_operation(
                "lookup", tree, group=group, index=index, **self.marker) as result:
            if not opens_file:
                result["inode"] = os.stat(path, dir_fd=self.root).st_ino
                return
            descriptor = os.open(path, os.O_RDONLY, dir_fd=self.root)
            try:
                result["opened"] = True
                status = os.fstat(descriptor)
                result.update(inode=status.st_ino, link_count=status.st_nlink,
                              runs=content.decode_blocks(read_range(descriptor, 0, math.inf), 0))
            finally:
                os.close(descriptor)
