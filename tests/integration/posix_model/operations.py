"""Random system calls. Each is a function that runs once on the mount and once locally."""

import errno
import fcntl
import mmap
import os
import stat
import zlib

from harness.kernel import HAS_SHARED_MAPPINGS, READ_MAPPING_FLAGS
from system_calls import (FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, RENAME_EXCHANGE,
                          RENAME_NOREPLACE, allocate_range, encode_acl_entries, rename_with_flags,
                          request_lock)

MAX_OFFSET = 300_000
MAX_EXPLICIT_TIME_NS = 10**18  # In 2001, so it differs from any time that a clock sets.
USERS = [0, 4001, 4002]
GROUPS = [0, 4001, 4002, 4003]
ACL_NAMES = ["system.posix_acl_access", "system.posix_acl_default"]
XATTR_NAMES = ["user.a", "user.b", "trusted.a", "unknown.a"]


def get_outcome(function, *arguments):
    try:
        return function(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]


def describe_bytes(data):
    return len(data), zlib.crc32(data)


def describe_status(status):
    """Omit a directory's size, which is unspecified, and its link count and time, which may lag."""
    identity = oct(status.st_mode), status.st_uid, status.st_gid
    if stat.S_ISDIR(status.st_mode):
        return identity
    mtime = status.st_mtime_ns if status.st_mtime_ns < MAX_EXPLICIT_TIME_NS else "recent"
    return *identity, status.st_size, status.st_nlink, mtime


def describe_xattrs(target):
    return {name: get_outcome(os.getxattr, target, name) for name in os.listxattr(target)}


def open_file(path, flags, mode=0o666):
    """O_NONBLOCK keeps the open of a FIFO from waiting for its other end."""
    descriptor = os.open(path, flags | os.O_NONBLOCK, mode)
    if stat.S_ISREG(os.fstat(descriptor).st_mode):
        return descriptor
    os.close(descriptor)
    raise OSError(errno.EMEDIUMTYPE, f"{path} is not a regular file")


def use_file(path, flags, function, mode=0o666):
    descriptor = open_file(path, flags, mode)
    try:
        return function(descriptor)
    finally:
        os.close(descriptor)


def read_whole_file(descriptor):
    return describe_bytes(os.pread(descriptor, os.fstat(descriptor).st_size + 1, 0))


def read_around_holes(descriptor):
    """Read as `cp --sparse` does. The granularity of holes is unspecified; the bytes are not."""
    os.pread(descriptor, 1, 0)  # Fails on a write-only descriptor, even if there are only holes.
    data = bytearray(os.fstat(descriptor).st_size)
    end = 0
    while (start := get_outcome(os.lseek, descriptor, end, os.SEEK_DATA)) != "ENXIO":
        end = os.lseek(descriptor, start, os.SEEK_HOLE)
        data[start:end] = os.pread(descriptor, end - start, start)
    return describe_bytes(data)


def access_mapping(descriptor, offset, data, should_write):
    if not os.fstat(descriptor).st_size:
        return None
    protection = mmap.PROT_READ | (mmap.PROT_WRITE if should_write else 0)
    with mmap.mmap(descriptor, 0, READ_MAPPING_FLAGS, protection) as mapping:
        start = offset % len(mapping)
        end = min(start + len(data), len(mapping))
        old_data = mapping[start:end]
        if should_write:
            mapping[start:end] = data[:end - start]
            mapping.flush()
    if should_write:  # Not every local file system sets mtime for a store to a mapping.
        os.pwrite(descriptor, data[:1 if HAS_SHARED_MAPPINGS else end - start], start)
    return describe_bytes(old_data)


def copy_range(descriptor, offset, length):
    """Copy a range to just after itself, in as many calls as the file system needs."""
    length = min(length, os.fstat(descriptor).st_size - offset)
    copied_size = 0
    while copied_size < length:
        start = offset + copied_size
        copied_size += os.copy_file_range(descriptor, descriptor, length - copied_size, start,
                                          start + length)
    return copied_size


def remove_acl(target, name):
    if not os.stat(target).st_mode & stat.S_ISGID:  # tmpfs may then clear the bit; ext4 does not.
        os.removexattr(target, name)


def choose_path(generator, names=("d0", "d1", "f0", "f0", "f1", "f2")):
    directories = generator.choices(["d0", "d1"], k=generator.choice([0, 0, 0, 1, 1, 2]))
    return "/".join(directories + [generator.choice(names)])


def choose_mode(generator):
    """Mostly permissive, so that most calls get past the permission checks."""
    cleared_bits = generator.getrandbits(9) & generator.getrandbits(9) & generator.getrandbits(9)
    return 0o777 & ~cleared_bits | (generator.getrandbits(3) & generator.getrandbits(3)) << 9


def choose_acl(generator):
    def choose_bits():
        return generator.getrandbits(3) | generator.getrandbits(3)

    entries = [(0x01, 7, -1), (0x04, choose_bits(), -1), (0x20, choose_bits(), -1)]
    if generator.random() < 0.8:
        entries += [(0x02, choose_bits(), generator.choice(USERS)), (0x10, choose_bits(), -1),
                    (0x08, choose_bits(), generator.choice(GROUPS))]
    return encode_acl_entries(sorted(entries))


def choose_operation(generator, operations):
    """`operations` holds (weight, description, function) rows; return the last two of one."""
    return generator.choices(operations, [row[0] for row in operations])[0][1:]


def choose_namespace_operation(generator):
    """Return a description and a function of the root directory."""
    path, other = choose_path(generator), choose_path(generator)
    directory = choose_path(generator, ["d0", "d1"])
    mode, size = choose_mode(generator), generator.randrange(MAX_OFFSET)
    data = generator.randbytes(generator.randrange(20_000))
    flags = os.O_WRONLY | os.O_CREAT | generator.choice([0, os.O_TRUNC, os.O_APPEND, os.O_EXCL])
    rename_flags = generator.choice([0, 0, RENAME_NOREPLACE, RENAME_EXCHANGE])
    link_target = choose_path(generator)
    return choose_operation(generator, [
        (4, f"mkdir {directory} {mode:o}", lambda root: os.mkdir(root / directory, mode)),
        (2, f"rmdir {path}", lambda root: os.rmdir(root / path)),
        (4, f"unlink {path}", lambda root: os.unlink(root / path)),
        (4, f"rename {path} {other} {rename_flags}",
         lambda root: rename_with_flags(root / path, root / other, rename_flags)),
        (2, f"link {path} {other}",
         lambda root: os.link(root / path, root / other, follow_symlinks=False)),
        (0.4, f"symlink {link_target} {path}", lambda root: os.symlink(link_target, root / path)),
        (0.2, f"mkfifo {path} {mode:o}", lambda root: os.mkfifo(root / path, mode)),
        (1, f"readlink {path}", lambda root: os.readlink(root / path)),
        (2, f"listdir {directory}", lambda root: sorted(os.listdir((root / directory).parent))),
        (4, f"write_file {path} {flags:o} {mode:o} {len(data)}",
         lambda root: use_file(root / path, flags, lambda file: os.write(file, data), mode)),
        (2, f"read_file {path}", lambda root: use_file(root / path, os.O_RDONLY, read_whole_file)),
        (1, f"truncate {path} {size}", lambda root: os.truncate(root / path, size)),
        (1, f"access {path} {mode & 7}", lambda root: os.access(root / path, mode & 7)),
        (4, f"lstat {path}", lambda root: describe_status(os.lstat(root / path))),
    ])


def choose_attribute_operation(generator):
    """Return a description and a function of a path or descriptor."""
    mode, time_ns = choose_mode(generator), generator.randrange(MAX_EXPLICIT_TIME_NS)
    user, group = generator.choice(USERS + [-1] * 3), generator.choice(GROUPS + [-1])
    name, acl_name = generator.choice(XATTR_NAMES), generator.choice(ACL_NAMES)
    value, acl = generator.randbytes(generator.randrange(100)), choose_acl(generator)
    flags = generator.choice([0, 0, os.XATTR_CREATE, os.XATTR_REPLACE])
    return choose_operation(generator, [
        (4, f"chmod {mode:o}", lambda target: os.chmod(target, mode)),
        (3, f"chown {user} {group}", lambda target: os.chown(target, user, group)),
        (3, f"utime {time_ns}", lambda target: os.utime(target, ns=(time_ns, time_ns))),
        (1, "utime now", os.utime),
        (3, f"setxattr {name} {flags}", lambda target: os.setxattr(target, name, value, flags)),
        (1, f"getxattr {name}", lambda target: os.getxattr(target, name)),
        (1, f"removexattr {name}", lambda target: os.removexattr(target, name)),
        (3, f"set_acl {acl_name} {acl.hex()}", lambda target: os.setxattr(target, acl_name, acl)),
        (1, f"remove_acl {acl_name}", lambda target: remove_acl(target, acl_name)),
        (3, "listxattr", describe_xattrs),
        (4, "stat", lambda target: describe_status(os.stat(target))),
    ])


def choose_data_operation(generator):
    """Return a description and a function of a descriptor."""
    offset, length = generator.randrange(MAX_OFFSET), generator.randrange(1, 70_000)
    data = generator.randbytes(length)
    mode = generator.choice([0, FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE])
    description, operation = choose_operation(generator, [
        (6, "pwrite", lambda file: os.pwrite(file, data, offset)),
        (1, "fsync", os.fsync),
        (2, "ftruncate", lambda file: os.ftruncate(file, offset)),
        (2, f"fallocate {mode}", lambda file: allocate_range(file, mode, offset, length)),
        (1, "copy_file_range", lambda file: copy_range(file, offset, length)),
        (2, "write_mapping", lambda file: access_mapping(file, offset, data, True)),
        (2, "read_mapping", lambda file: access_mapping(file, offset, data, False)),
        (3, "pread", lambda file: describe_bytes(os.pread(file, length, offset))),
        (3, "read_whole_file", read_whole_file),
        (2, "read_around_holes", read_around_holes),
        (1, "seek_end", lambda file: os.lseek(file, 0, os.SEEK_END)),
        (3, "fstat", lambda file: describe_status(os.fstat(file))),
    ])
    return f"{description} {offset} {length}", operation


def choose_lock_operation(generator):
    """Return a description and a function of a descriptor."""
    lock = (generator.choice([fcntl.F_RDLCK, fcntl.F_WRLCK, fcntl.F_UNLCK]),
            generator.randrange(8), generator.randrange(5))
    set_command, get_command = generator.choice([(fcntl.F_SETLK, fcntl.F_GETLK),
                                                 (fcntl.F_OFD_SETLK, fcntl.F_OFD_GETLK)])
    tested_lock = generator.choice([fcntl.F_RDLCK, fcntl.F_WRLCK]), *lock[1:]
    flags = generator.choice([fcntl.LOCK_SH, fcntl.LOCK_EX, fcntl.LOCK_UN]) | fcntl.LOCK_NB
    return choose_operation(generator, [
        (4, f"set_lock {set_command} {lock}", lambda file: request_lock(file, set_command, *lock)),
        # Which of several conflicting locks is reported is unspecified.
        (2, f"test_lock {get_command} {tested_lock}",
         lambda file: request_lock(file, get_command, *tested_lock)[0] == fcntl.F_UNLCK),
        (2, f"flock {flags}", lambda file: fcntl.flock(file, flags)),
    ])
