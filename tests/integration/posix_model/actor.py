"""A process with one user's identity that repeats each call on one mount and a local directory."""

import math
import multiprocessing
import os
import random
import time
import traceback

from posix_model import operations
from posix_model.operations import choose_path, get_outcome

MAX_OPEN_FILES = 3
SHARED_GROUP = operations.GROUPS[-1]
REPLY_TIMEOUT = 120
# A documented limit: the kernel releases the flock and OFD locks of a description only after close
# has returned. For each file, when any actor last closed a descriptor that it had locked.
LOCKED_CLOSE_TIMES = multiprocessing.Array("d", [-math.inf] * 4096, lock=False)
RELEASE_TIMEOUT = 10


def get_file_index(pair):
    return os.fstat(pair[1]).st_ino % len(LOCKED_CLOSE_TIMES)


class Actor:
    """Each public method returns a description, the outcome on the mount and the local one."""

    def __init__(self, mount_root, local_root):
        self.roots = mount_root, local_root
        self.open_pairs = []
        self.locked_descriptors = set()

    def run_step(self, seed):
        generator = random.Random(seed)
        choice = generator.random()
        if choice < 0.3:
            return self._compare(*operations.choose_namespace_operation(generator), self.roots)
        if choice < 0.45:
            path = choose_path(generator)
            description, operation = operations.choose_attribute_operation(generator)
            return self._compare(f"{description} {path}", operation,
                                 [root / path for root in self.roots])
        if choice < 0.53 or not self.open_pairs:
            return self._open_pair(generator)
        choose = generator.choices(
            [operations.choose_data_operation, operations.choose_lock_operation,
             operations.choose_attribute_operation], [6, 3, 1])[0]
        description, operation = choose(generator)
        pair = generator.choice(self.open_pairs)
        if choose is operations.choose_lock_operation:
            self.locked_descriptors.add(pair[0])
            return self._compare_locks(f"{description} descriptor {pair[0]}", operation, pair)
        return self._compare(f"{description} descriptor {pair[0]}", operation, pair)

    def sync_files(self):
        for descriptor, _ in self.open_pairs:
            os.fsync(descriptor)
        return "sync", None, None

    @staticmethod
    def _compare(description, operation, arguments):
        return description, *(get_outcome(operation, argument) for argument in arguments)

    @classmethod
    def _compare_locks(cls, description, operation, pair):
        _, actual, expected = cls._compare(description, operation, pair)
        while actual != expected and actual in ("EAGAIN", False) and \
                time.monotonic() < LOCKED_CLOSE_TIMES[get_file_index(pair)] + RELEASE_TIMEOUT:
            actual = get_outcome(operation, pair[0])
        return description, actual, expected

    def _open_pair(self, generator):
        if len(self.open_pairs) == MAX_OPEN_FILES:
            pair = self.open_pairs.pop(generator.randrange(MAX_OPEN_FILES))
            file_index = get_file_index(pair)
            for descriptor in pair:
                os.close(descriptor)
            if pair[0] in self.locked_descriptors:
                self.locked_descriptors.remove(pair[0])
                LOCKED_CLOSE_TIMES[file_index] = time.monotonic()
        path, mode = choose_path(generator), operations.choose_mode(generator)
        flags = generator.choice([os.O_RDONLY, os.O_WRONLY, os.O_RDWR, os.O_RDWR, os.O_RDWR])
        for flag, probability in (os.O_CREAT, 0.7), (os.O_APPEND, 0.15), (os.O_SYNC, 0.1):
            flags |= flag if generator.random() < probability else 0
        pair = [get_outcome(operations.open_file, root / path, flags, mode) for root in self.roots]
        description = f"open {path} {flags:o} {mode:o}"
        if not all(isinstance(outcome, int) for outcome in pair):
            return description, *pair
        self.open_pairs.append(pair)
        return f"{description} as descriptor {pair[0]}", None, None


def serve_calls(connection, user, mount_root, local_root):
    if user != os.geteuid():
        os.setgroups([SHARED_GROUP])
        os.setgid(user)
        os.setuid(user)
    os.umask(0o002)
    actor = Actor(mount_root, local_root)
    while True:
        method, arguments = connection.recv()
        try:
            connection.send(method(actor, *arguments))
        except Exception:
            connection.send((method.__name__, traceback.format_exc(), "no exception"))


class ActorProcess:
    """A context manager. fcntl locks and credentials belong to a process, so each actor has one."""

    def __init__(self, user, mount_root, local_root):
        self.name = f"user {user} on {mount_root.parent.name}"
        self.connection, child_connection = multiprocessing.Pipe()
        self.process = multiprocessing.get_context("fork").Process(
            target=serve_calls, args=(child_connection, user, mount_root, local_root))

    def __enter__(self):
        self.process.start()
        return self

    def __exit__(self, *exception):
        self.process.kill()
        self.process.join(REPLY_TIMEOUT)

    def call_method(self, method, *arguments):
        self.connection.send((method, arguments))
        assert self.connection.poll(REPLY_TIMEOUT), f"{self.name}: {method.__name__} timed out"
        return self.connection.recv()
