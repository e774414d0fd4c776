"""The client that changes ACLs, and opens files and directories as other users."""

import errno
import os
import struct
import time
from contextlib import suppress

from harness.history.client import Client, Options
from harness.history.system_calls import encode_acl_entries, read_optional_xattr

ACL_NAME = "system.posix_acl_access"
ACL_USER_OBJ, ACL_USER, ACL_GROUP_OBJ, ACL_MASK, ACL_OTHER = 0x01, 0x02, 0x04, 0x10, 0x20
ACL_USERS = (2001, 2002)
TARGET_NAMES = ("file0", "file1", "directory0", "directory1")
EPOCHS_PER_GENERATION = 3
MAX_IDLE_SECONDS = 4  # longer than a cache lease


class AccessClient(Client):
    """Targets are replaced periodically, since a failed change can apply at any later time."""

    def __init__(self, options: Options) -> None:
        super().__init__(options)
        self.generation = 0

    def run_step(self) -> None:
        self.reopen_root()
        self.create_targets()
        path = f"access/{self.generation}-{self.random.choice(TARGET_NAMES)}"
        choice = self.random.random()
        if choice < 0.03:
            self.hold_working_directory()
        elif choice < 0.05:
            self.remove_nonempty_directory()
        elif choice < 0.1:
            self.set_acl(path, self.random.choice((*ACL_USERS, *ACL_USERS, None)))
        elif choice < 0.2:
            self.read_acl(path)
        else:
            self.test_access(path, self.random.choice(ACL_USERS))

    def create_targets(self) -> None:
        generation = self.get_epoch() // EPOCHS_PER_GENERATION
        for name in TARGET_NAMES * (generation != self.generation):
            with suppress(FileExistsError), self.log.record_operation("mkdir", "access"):
                if name.startswith("directory"):
                    os.mkdir(f"access/{generation}-{name}", 0o750, dir_fd=self.root)
                else:
                    os.mknod(f"access/{generation}-{name}", 0o750, dir_fd=self.root)
        self.generation = generation

    def set_acl(self, path: str, reader: int | None) -> None:
        """The mode stays the same, so that no other attribute reveals the change."""
        with self.log.record_operation("setacl", path, reader=reader):
            os.setxattr(self.get_absolute_path(path), ACL_NAME, encode_acl_entries([
                (ACL_USER_OBJ, 7, -1), *([(ACL_USER, 5, reader)] if reader else []),
                (ACL_GROUP_OBJ, 0, -1), (ACL_MASK, 5, -1), (ACL_OTHER, 0, -1)]))

    def read_acl(self, path: str) -> None:
        with self.log.record_operation("getacl", path) as result:
            value = read_optional_xattr(self.get_absolute_path(path), ACL_NAME) or b""
            result["reader"] = next((user for tag, _, user in struct.iter_unpack("<HHi", value[4:])
                                     if tag == ACL_USER), None)

    def test_access(self, path: str, user: int) -> None:
        with self.log.record_operation("access", path, user=user) as result:
            os.setgroups([])
            os.setegid(user)
            os.seteuid(user)
            try:
                os.close(os.open(path, os.O_RDONLY, dir_fd=self.root))
                result["is_granted"] = True
            except PermissionError:
                result["is_granted"] = False
            finally:
                os.seteuid(0)
                os.setegid(0)

    def remove_nonempty_directory(self) -> None:
        with self.log.record_operation("rmdir", "access"):
            try:
                os.rmdir("access", dir_fd=self.root)
            except OSError as error:
                if error.errno != errno.ENOTEMPTY:
                    raise

    def hold_working_directory(self) -> None:
        """Stay idle, so that leases lapse, in a directory that other mounts fail to remove."""
        with self.log.record_operation("open", "access") as result:
            os.chdir(self.get_absolute_path("access"))
        try:
            time.sleep(self.random.uniform(0, MAX_IDLE_SECONDS))
            with self.log.record_operation("getcwd", "access", handle=result["id"]):
                os.getcwd()
        finally:
            os.chdir("/")
