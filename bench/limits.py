"""Takes files and directories to extreme sizes, through several mounts and the command line.

Prints one JSON line per case, with each step's seconds and each role's peak memory. Compare two
values of --count to see whether the cost is proportional. Fails on any wrong answer.
"""

import argparse
import json
import os
import resource
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from bench.measurement import get_memory_by_role
from harness.cluster import Cluster, Json, migrate_paths, run_exnode, run_exnode_json
from harness.migration_loop import keep_migrating

TIMEOUT = 3600
MOUNT_COUNT = 8
PETABYTE = 10**15
DEPTH = 500
UNUSUAL_NAMES = [b"new\nline", b"\xff\xfe\x80", b"\x1b[31m", b'"quote\\', b"-r", b" ", b"{}%s",
                 b"\xc3" * 255]


def check_equal(actual: object, expected: object, subject: str) -> None:
    if actual != expected:
        raise AssertionError(f"{subject}: got {actual!r:.200}, expected {expected!r:.200}")


class Case:
    """`create` writes through `roots`; `verify` reads through the root that it is given."""

    def __init__(self, roots: list[Path], count: int) -> None:
        self.roots = roots
        self.count = count

    def create(self) -> None:
        raise NotImplementedError

    def verify(self, root: Path) -> None:
        raise NotImplementedError

    def get_extent_counts(self) -> dict[str, int]:
        """Return the files for `exnode show`, with the number of extents in each."""
        raise NotImplementedError

    def remove(self) -> None:
        subprocess.run(["rm", "-r", self.roots[1]], check=True, timeout=TIMEOUT)


class LargeDirectory(Case):
    """`count` entries, of which every 1000th holds its own name."""

    def _visit_paths(self, function: Callable[[Path], object]) -> None:
        """Use every mount, because the kernel serializes the changes to a directory on each."""
        def visit_share(root_index: int) -> None:
            for number in range(root_index, self.count, len(self.roots)):
                function(self.roots[root_index] / str(number))

        with ThreadPoolExecutor(len(self.roots)) as executor:
            list(executor.map(visit_share, range(len(self.roots))))

    def create(self) -> None:
        self._visit_paths(
            lambda path: os.mknod(path) if int(path.name) % 1000 else path.write_text(path.name))

    def remove(self) -> None:
        self._visit_paths(os.unlink)
        self.roots[0].rmdir()

    def verify(self, root: Path) -> None:
        numbers = []
        for entry in os.scandir(root):
            numbers.append(int(entry.name))
            text = Path(entry).read_text() if entry.stat().st_size else ""
            check_equal(text, "" if numbers[-1] % 1000 else entry.name, entry.path)
        check_equal(sorted(numbers), list(range(self.count)), "the listing")

    def get_extent_counts(self) -> dict[str, int]:
        return {".": 0, "0": 1}


class DeepPath(Case):
    """500 levels, with a file at every 50th. The top one is then renamed into another parent."""

    FILE_LEVELS = range(50, DEPTH + 1, 50)

    def create(self) -> None:
        path = self.roots[0]
        for level in range(1, DEPTH + 1):
            (path := path / "d").mkdir()
            if level in self.FILE_LEVELS:
                (path / "file").write_text(str(level))
        (self.roots[1] / "parent").mkdir()
        os.rename(self.roots[1] / "d", self.roots[1] / "parent/d")

    def verify(self, root: Path) -> None:
        for level in self.FILE_LEVELS:
            path = root / "parent" / ("d/" * level) / "file"
            check_equal(path.read_text(), str(level), f"the file at level {level}")

    def get_extent_counts(self) -> dict[str, int]:
        return {"parent/" + "d/" * DEPTH + "file": 1}


class SparseFile(Case):
    """1 PB with data at its start, middle and end."""

    OFFSETS = [0, PETABYTE // 2, PETABYTE - 4096]

    def create(self) -> None:
        with open(self.roots[0] / "file", "wb") as file:
            for offset in self.OFFSETS:
                os.pwrite(file.fileno(), b"%4096d" % offset, offset)
        subprocess.run(["cp", "file", "copy"], cwd=self.roots[1], check=True, timeout=TIMEOUT)

    def verify(self, root: Path) -> None:
        for name in "file", "copy":
            with open(root / name, "rb") as file:
                descriptor, end = file.fileno(), 0
                status = os.fstat(descriptor)
                check_equal((status.st_size, status.st_blocks), (PETABYTE, 24), "size and blocks")
                check_equal(os.pread(descriptor, 4096, PETABYTE // 3), bytes(4096), "a hole")
                for offset in self.OFFSETS:
                    check_equal(os.lseek(descriptor, end, os.SEEK_DATA), offset, "SEEK_DATA")
                    end = os.lseek(descriptor, offset, os.SEEK_HOLE)
                    check_equal(os.pread(descriptor, end - offset, offset), b"%4096d" % offset,
                                f"the bytes at offset {offset}")

    def get_extent_counts(self) -> dict[str, int]:
        return {"file": 3, "copy": 3}


class FragmentedFile(Case):
    """`count` extents of 16 bytes with holes between them, so that none can merge."""

    def create(self) -> None:
        with open(self.roots[0] / "file", "wb") as file:
            for number in range(self.count):
                os.pwrite(file.fileno(), b"%16d" % number, 32 * number + 16)

    def verify(self, root: Path) -> None:
        expected = b"".join(bytes(16) + b"%16d" % number for number in range(self.count))
        check_equal((root / "file").read_bytes(), expected, "the contents")

    def get_extent_counts(self) -> dict[str, int]:
        return {"file": self.count}


class UnusualNames(Case):
    """Newlines, control characters and invalid UTF-8, in the names of directories and files."""

    def create(self) -> None:
        for name in map(os.fsdecode, UNUSUAL_NAMES):
            path = self.roots[0] / name / name
            path.parent.mkdir()
            path.write_bytes(os.fsencode(name))

    def verify(self, root: Path) -> None:
        check_equal(sorted(os.listdir(bytes(root))), sorted(UNUSUAL_NAMES), "the listing")
        for name in map(os.fsdecode, UNUSUAL_NAMES):
            check_equal((root / name / name).read_bytes(), os.fsencode(name), repr(name))

    def get_extent_counts(self) -> dict[str, int]:
        return {f"{name}/{name}": 1 for name in map(os.fsdecode, UNUSUAL_NAMES)}


CASES: dict[str, Callable[[list[Path], int], Case]] = {
    "entries": LargeDirectory, "depth": DeepPath, "sparse": SparseFile, "extents": FragmentedFile,
    "names": UnusualNames,
}


def check_exnodes(case: Case) -> None:
    for name, extent_count in case.get_extent_counts().items():
        path = case.roots[1] / name
        run_exnode("show", path)  # Fails unless the output is valid UTF-8.
        exnode = run_exnode_json("show", path)
        check_equal((len(exnode["extents"]), exnode["policy"], exnode["compliant"]),
                    (extent_count, "archive", True), f"the exnode of {name!r}")


def run_case(name: str, roots: list[Path], count: int) -> Json:
    """Run a case in `roots`, one empty directory through each mount; return each step's seconds."""
    @contextmanager
    def time_step(step: str) -> Iterator[None]:
        start_time = time.monotonic()
        yield
        seconds[step] = round(time.monotonic() - start_time, 2)
        print(f"{name}: {step} took {seconds[step]} s", file=sys.stderr)

    seconds: Json = {}
    case = CASES[name](roots, count)
    with keep_migrating(roots[0], pass_timeout=TIMEOUT):
        with time_step("create"):
            case.create()
        with time_step("read"):
            case.verify(roots[1])
    migrate_paths("mirror", roots[0], timeout=TIMEOUT)
    with time_step("migrate"):
        migrate_paths("archive", roots[0], timeout=TIMEOUT)
    # Paths as arguments, and the text that describes their job.
    migrate_paths("archive", *(roots[1] / path for path in case.get_extent_counts() if path != "."))
    run_exnode("job", "list", cwd=roots[1])
    run_exnode_json("job", "list", cwd=roots[1])
    with time_step("show"):
        check_exnodes(case)
    with time_step("fsck"):
        report = run_exnode_json("fsck", roots[0], timeout=TIMEOUT, check=False)
    for counter in "missing_allocations", "degraded_segments", "namespace_errors":
        check_equal(report[counter], 0, counter)
    with time_step("reread"):
        case.verify(roots[0])
    with time_step("remove"):
        case.remove()
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--count", type=int, default=1_000_000,
                        help="entries in the directory and extents in the file")
    arguments = parser.parse_args()
    for name in arguments.cases:
        with tempfile.TemporaryDirectory(prefix="exnode-") as directory, \
                Cluster(Path(directory), "--mounts", MOUNT_COUNT) as cluster:
            roots = [mount / name for mount in cluster.mounts]
            roots[0].mkdir()
            seconds = run_case(name, roots, arguments.count)
            memory = get_memory_by_role(cluster, "VmHWM")
            memory["command"] = round(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss / 1e3)
            print(json.dumps({"case": name, "seconds": seconds, "peak_mb": memory}), flush=True)


if __name__ == "__main__":
    main()
