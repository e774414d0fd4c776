"""Seeded random system calls on two mounts, compared with a local directory, during migration."""

import itertools
import os
import random
import stat
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from harness.cluster import migrate_paths
from support import CODINGS

STEP_COUNT = 1500
MAX_OFFSET = 300_000
MAX_OPEN_FILES = 8


@contextmanager
def keep_migrating(directory):
    should_stop = threading.Event()

    def migrate_repeatedly():
        for policy in itertools.cycle(CODINGS):
            migrate_paths(policy, directory)
            if should_stop.is_set():
                return

    with ThreadPoolExecutor(1) as executor:
        migration = executor.submit(migrate_repeatedly)
        try:
            yield
        finally:
            should_stop.set()
        migration.result()


def get_outcome(function, *arguments):
    try:
        return function(*arguments)
    except OSError as error:
        return f"errno {error.errno}"


def describe_status(status):
    """Omit a directory's size, which is unspecified, and link count, which may lag."""
    if stat.S_ISDIR(status.st_mode):
        return status.st_mode
    return status.st_mode, status.st_size, status.st_nlink


def describe_tree(root):
    return {str(path.relative_to(root)): (describe_status(path.lstat()),
                                          path.is_file() and path.read_bytes())
            for path in root.rglob("*")}


def append_bytes(path, data):
    with open(path, "ab") as file:
        file.write(data)


def choose_path(generator):
    directories = generator.choices(["d0", "d1"], k=generator.choice([0, 0, 1, 1, 2]))
    return "/".join(directories + [generator.choice(["d0", "d1", "f0", "f1", "f2"])])


def choose_path_operation(generator):
    """Return a name and a function of the root directory."""
    path, other_path = choose_path(generator), choose_path(generator)
    data = generator.randbytes(generator.randrange(20_000))
    size, mode = generator.randrange(MAX_OFFSET), 0o700 | generator.randrange(0o100)
    operations = {
        "mkdir": lambda root: os.mkdir(root / path[:-2] / f"d{size % 2}"),
        "rmdir": lambda root: os.rmdir(root / path),
        "unlink": lambda root: os.unlink(root / path),
        "rename": lambda root: os.rename(root / path, root / other_path),
        "link": lambda root: os.link(root / path, root / other_path),
        "write": lambda root: (root / path).write_bytes(data),
        "append": lambda root: append_bytes(root / path, data),
        "truncate": lambda root: os.truncate(root / path, size),
        "chmod": lambda root: os.chmod(root / path, mode),
        "read": lambda root: (root / path).read_bytes(),
        "stat": lambda root: describe_status(os.stat(root / path)),
        "list": lambda root: sorted(os.listdir((root / path).parent)),
    }
    name = generator.choice(list(operations))
    return f"{name} {path} {other_path}", operations[name]


def choose_descriptor_operation(generator):
    """Return a name and a function of the descriptor."""
    offset, length = generator.randrange(MAX_OFFSET), generator.randrange(1, 70_000)
    data = generator.randbytes(length)
    operations = {
        "pwrite": lambda descriptor: (os.pwrite(descriptor, data, offset), os.fsync(descriptor)),
        "ftruncate": lambda descriptor: os.ftruncate(descriptor, offset),
        "pread": lambda descriptor: os.pread(descriptor, length, offset),
        "read_all": lambda descriptor: os.pread(descriptor, 2 * MAX_OFFSET, 0),
        "fstat": lambda descriptor: describe_status(os.fstat(descriptor)),
    }
    name = generator.choice(list(operations))
    return f"{name} {offset} {length}", operations[name]


def open_pair(generator, mount_root, local_root):
    """Return the descriptors of one file on the mount and locally, or None if it cannot open."""
    path = choose_path(generator)
    flags = os.O_CREAT | generator.choice([os.O_RDONLY, os.O_WRONLY, os.O_RDWR, os.O_RDWR,
                                           os.O_RDWR | os.O_APPEND])
    actual, expected = (get_outcome(os.open, root / path, flags)
                        for root in (mount_root, local_root))
    if isinstance(actual, int) and isinstance(expected, int):
        return actual, expected
    assert actual == expected, f"open {path}"
    return None


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_two_mounts_behave_like_one_local_directory(directories, tmp_path, seed):
    generator = random.Random(seed)
    open_pairs = []
    with keep_migrating(directories[0]):
        for step in range(STEP_COUNT):
            mount_root, choice = generator.choice(directories), generator.random()
            if choice < 0.08:
                open_pairs += filter(None, [open_pair(generator, mount_root, tmp_path)])
                if len(open_pairs) > MAX_OPEN_FILES:
                    for descriptor in open_pairs.pop(generator.randrange(len(open_pairs))):
                        os.close(descriptor)
                continue
            if choice < 0.4 and open_pairs:
                name, operation = choose_descriptor_operation(generator)
                arguments = generator.choice(open_pairs)
            else:
                name, operation = choose_path_operation(generator)
                arguments = mount_root, tmp_path
            actual, expected = (get_outcome(operation, argument) for argument in arguments)
            assert actual == expected, f"step {step}: {name}"
    for descriptor in itertools.chain.from_iterable(open_pairs):
        os.close(descriptor)
    assert describe_tree(directories[0]) == describe_tree(directories[1]) == describe_tree(tmp_path)
