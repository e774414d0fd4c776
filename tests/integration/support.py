"""Helpers that several test modules use."""

import errno
import functools
import hashlib
import os
import random
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from harness.cluster import BIN_DIRECTORY, get_exnode
from harness.kernel import HAS_SHARED_MAPPINGS, RELEASE

MIB = 1 << 20
CODINGS = {"mirror": (1, 2), "capacity": (6, 3), "archive": (10, 4)}

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="acts as other users")
needs_write_back = pytest.mark.skipif(
    os.geteuid() != 0 or RELEASE < (6, 18), reason="this mount saves each write before it returns")


@contextmanager
def expect_errno(expected_errno):
    with pytest.raises(OSError) as raised:
        yield
    assert raised.value.errno == expected_errno


def uses_shared_mappings(test):
    """On a kernel without shared mappings, require that `test` ends with mmap's ENODEV."""
    @functools.wraps(test)
    def check_refusal(*arguments, **fixtures):
        with expect_errno(errno.ENODEV):
            test(*arguments, **fixtures)

    return test if HAS_SHARED_MAPPINGS else check_refusal


@contextmanager
def act_as(user):
    os.setegid(user)
    os.seteuid(user)
    try:
        yield
    finally:
        os.seteuid(0)
        os.setegid(0)


@contextmanager
def repeat_calls(functions):
    """Call each of `functions` in a loop on its own thread, and raise their errors at the end."""
    def repeat_call(function):
        while not stop_event.is_set():
            function()

    stop_event = threading.Event()
    with ThreadPoolExecutor(len(functions)) as executor:
        futures = [executor.submit(repeat_call, function) for function in functions]
        try:
            yield
        finally:
            stop_event.set()
        for future in futures:
            future.result()


def generate_bytes(size, seed):
    generator = random.Random(seed)
    return b"".join(generator.randbytes(min(MIB, size - start)) for start in range(0, size, MIB))


def hash_file(path):
    with open(path, "rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def get_identity(path):
    """Return the attributes that migration must not change (P3)."""
    status = os.lstat(path)
    return (status.st_ino, status.st_mode, status.st_uid, status.st_gid, status.st_size,
            status.st_blocks, status.st_mtime_ns, status.st_ctime_ns, status.st_atime_ns)


def get_codings(path):
    return {(segment["data_count"], segment["parity_count"])
            for segment in get_exnode(path)["segments"]}


def start_python(script, *arguments):
    """Start `script` and wait for its first line of output."""
    process = subprocess.Popen([sys.executable, "-uc", script, *arguments],
                               stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    process.stdout.readline()
    return process


def start_migration(policy, path, *options):
    """Start `exnode migrate --recursive --wait --json` in the background."""
    return subprocess.Popen(
        [BIN_DIRECTORY / "exnode", "migrate", path, "--policy", policy, "--recursive", "--wait",
         "--json", *options], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def list_allocations(cluster, tier):
    """Return the IDs of the allocation files that the depots of `tier` hold."""
    return {int(name, 16) for depot in cluster.list_processes(tier=tier)
            for _, _, names in os.walk(os.path.join(depot["data_dir"], "allocations"))
            for name in names}


def write_small_files(directory, file_count=1500):
    """Write files concurrently, so that they share a segment. Return each path's bytes."""
    directory.mkdir()
    files = {directory / f"file{index}": generate_bytes(100 + index % 7 * 500, index)
             for index in range(file_count)}
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(lambda path: path.write_bytes(files[path]), files))
    return files


def check_small_files(files):
    with ThreadPoolExecutor(16) as executor:
        for path, data in zip(files, executor.map(lambda path: path.read_bytes(), files)):
            assert data == files[path], path


def list_segment_ids(paths):
    return {segment["id"] for path in paths for segment in get_exnode(path)["segments"]}
