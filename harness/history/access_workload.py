"""The client that changes ACLs, and opens files and directories as other users."""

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
# Each is a file whose directory holds only its hard links.
LINKED_TARGET_NAMES = tuple(f"linked{index}/0" for index in range(24))
NEWEST_LINK_XATTR_NAME = "user.newest_link"  # of that directory
EPOCHS_PER_GENERATION = 3
MAX_IDLE_SECONDS = 4  # longer than a cache lease


class AccessClient(Client):
    """Targets are replaced periodically, since a failed change can apply at any later time."""

    def __init__(self, options: Options) -> None:
        super().__init__(options)
        self.generation = 0
        self.last_readers: dict[str, int] = {}  # by linked target

    def run_step(self) -> None:
        self.reopen_root()
        self.create_targets()
        path = f"access/{self.generation}-{self.random.choice(TARGET_NAMES)}"
        choice = self.random.random()
        if choice < 0.02:
            time.sleep(self.random.uniform(0, MAX_IDLE_SECONDS))
        elif choice < 0.08:
            self.set_acl(path)
        elif choice < 0.18:
            self.read_acl(path)
        elif choice < 0.6:
            self.use_linked_target(
                f"access/{self.generation}-{self.random.choice(LINKED_TARGET_NAMES)}")
        else:
            self.test_access(path, path, self.random.choice(ACL_USERS))

    def create_targets(self) -> None:
        generation = self.get_epoch() // EPOCHS_PER_GENERATION
        if generation == self.generation:
            return
        for name in TARGET_NAMES:
            self.create_inode(f"access/{generation}-{name}", 0o750, name.startswith("directory"))
        for name in LINKED_TARGET_NAMES:
            path = f"access/{generation}-{name}"
            self.create_inode(os.path.dirname(path), 0o755, is_directory=True)
            self.create_inode(path, 0o750, is_directory=False)
        self.generation = generation
        self.last_readers.clear()

    def create_inode(self, path: str, mode: int, is_directory: bool) -> None:
        with suppress(FileExistsError), self.log.record_operation("mkdir", "access"):
            if is_directory:
                os.mkdir(path, mode, dir_fd=self.root)
            else:
                os.mknod(path, mode, dir_fd=self.root)

    def use_linked_target(self, path: str) -> None:
        """Each change of the ACL adds a name, and each test uses the newest one, since the kernel
        drops an ACL when it revalidates or lists a name that it knows. Uses are so rare that a
        failover can end the lease between two."""
        directory = os.path.dirname(path)
        if self.random.random() < 0.3:
            self.set_acl(path)
            with self.log.record_operation("link", path) as result:
                name = f"{result['id']:x}"
                os.link(path, f"{directory}/{name}", src_dir_fd=self.root, dst_dir_fd=self.root)
                os.setxattr(self.get_absolute_path(directory), NEWEST_LINK_XATTR_NAME,
                            name.encode())
            return
        with self.log.record_operation("getxattr", path):
            value = read_optional_xattr(self.get_absolute_path(directory), NEWEST_LINK_XATTR_NAME)
        link_path = f"{directory}/{value.decode()}" if value else path
        # The last reader is first, since a refusal makes the kernel fetch the ACL again.
        for user in sorted(ACL_USERS, key=lambda user: user != self.last_readers.get(path)):
            if self.test_access(path, link_path, user):
                self.last_readers[path] = user
                return

    def set_acl(self, path: str) -> None:
        """The mode stays the same, so that no other attribute reveals the change."""
        reader = self.random.choice((*ACL_USERS, *ACL_USERS, None))
        with self.log.record_operation("setacl", path, reader=reader):
            os.setxattr(self.get_absolute_path(path), ACL_NAME, encode_acl_entries([
                (ACL_USER_OBJ, 7, -1), *([(ACL_USER, 5, reader)] if reader else []),
                (ACL_GROUP_OBJ, 0, -1), (ACL_MASK, 5, -1), (ACL_OTHER, 0, -1)]))

    def read_acl(self, path: str) -> None:
        with self.log.record_operation("getacl", path) as result:
            value = read_optional_xattr(self.get_absolute_path(path), ACL_NAME) or b""
            result["reader"] = next((user for tag, _, user in struct.iter_unpack("<HHi", value[4:])
                                     if tag == ACL_USER), None)

    def test_access(self, path: str, link_path: str, user: int) -> bool:
        """Return whether `user` can open `link_path`, a name of target `path`."""
        with self.log.record_operation("access", path, user=user) as result:
            os.setgroups([])
            os.setegid(user)
            os.seteuid(user)
            try:
                os.close(os.open(link_path, os.O_RDONLY, dir_fd=self.root))
                result["is_granted"] = True
            except PermissionError:
                result["is_granted"] = False
            finally:
                os.seteuid(0)
                os.setegid(0)
        return bool(result["is_granted"])
