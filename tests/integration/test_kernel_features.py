"""A mount serves each call correctly, or refuses it on a kernel that cannot."""

import errno
import mmap
import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress

import pytest

from harness.kernel import HAS_SHARED_MAPPINGS
from support import expect_errno


@pytest.mark.parametrize("protection", [mmap.PROT_READ, mmap.PROT_READ | mmap.PROT_WRITE])
@pytest.mark.parametrize("open_flags", [0, os.O_APPEND, os.O_DIRECT])
def test_shared_mapping_works_or_is_refused(directories, open_flags, protection):
    paths = [directory / "file" for directory in directories]
    expected_bytes = b"before"
    paths[1].write_bytes(expected_bytes)
    with open(os.open(paths[0], os.O_RDWR | open_flags), "rb", buffering=0) as file:
        with nullcontext() if HAS_SHARED_MAPPINGS else expect_errno(errno.ENODEV), \
                mmap.mmap(file.fileno(), 0, mmap.MAP_SHARED, protection) as mapping:
            assert mapping[:] == expected_bytes
            if protection & mmap.PROT_WRITE:
                mapping[:] = expected_bytes = b"stored"
                mapping.flush()
        assert paths[1].read_bytes() == file.read() == expected_bytes


def test_store_to_a_private_mapping_does_not_change_the_file(directories):
    paths = [directory / "file" for directory in directories]
    paths[1].write_bytes(b"before")
    with open(paths[0], "r+b") as file, mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE) as mapping:
        mapping[:2] = b"BE"
        mapping.flush()
        assert mapping[:] == b"BEfore"
    assert [path.read_bytes() for path in paths] == [b"before"] * 2


def test_program_runs_after_another_mount_has_rewritten_it(directories):
    for source, expected_status in [("/bin/true", 0), ("/bin/false", 1)] * 2:
        shutil.copy(source, directories[0] / "program")
        assert subprocess.run([directories[1] / "program"]).returncode == expected_status


@pytest.mark.parametrize("change_entry, creates", [(os.mkdir, True), (os.rmdir, False)])
def test_loser_of_a_race_sees_the_change_of_the_winner(directories, change_entry, creates):
    def change_and_look_up(path):
        with suppress(FileExistsError if creates else FileNotFoundError):
            change_entry(path)
        return path.exists()

    with ThreadPoolExecutor(4) as executor:
        for index in range(40):  # A new parent, since a shared one's entries get no timeout.
            paths = [directory / f"{index}/name" for directory in directories]
            (paths[0].parent if creates else paths[0]).mkdir(parents=True)
            assert [path.exists() for path in paths] == [not creates] * 2
            results = executor.map(change_and_look_up, paths)
            # These calls take the parent's lock next, which delays the entry's invalidation.
            list(executor.map(os.mkdir, [paths[0].with_name("a"), paths[1].with_name("b")]))
            assert list(results) == [creates] * 2, f"round {index}"
