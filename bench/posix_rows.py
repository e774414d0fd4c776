"""The rows of the POSIX benchmark, on a directory of any file system."""

import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.cluster import BIN_DIRECTORY, Json

LOAD_GENERATOR = os.environ.get("POSIX_LOAD", BIN_DIRECTORY / "posix_load")
MEBIBYTE_BLOCKS = 256
MEGABYTES_PER_BLOCK = 4096 / 1e6
THREAD_COUNT = 16
TIMEOUT = 600


def time_command(*command: object) -> float:
    start_time = time.monotonic()
    subprocess.run(list(map(str, command)), check=True, stdout=subprocess.DEVNULL, timeout=TIMEOUT,
                   env={**os.environ, "LC_ALL": "C"})
    return time.monotonic() - start_time


def create_source_tree(directory: Path) -> None:
    """Write a Git repository of 1,000 files with log-normal sizes in 50 directories."""
    generator = random.Random(1)
    for index in range(1000):
        path = directory / f"module{index % 5}/package{index % 45}/file{index}"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(generator.randbytes(int(generator.lognormvariate(8.5, 1.2))))
    git = ["git", "-C", directory, "-c", "user.name=bench", "-c", "user.email=bench@localhost"]
    for arguments in ("init -q -b main", "add .", "commit -q -m files", "gc -q"):
        time_command(*git, *arguments.split())


class Rows:
    """Each measure method adds figures to `results`. `drop_caches` precedes each cold row."""

    def __init__(self, root: Path, drop_caches: Callable[[], None], seconds: float) -> None:
        self.root = root
        self.drop_caches = drop_caches
        self.seconds = seconds
        self.results: dict[str, float] = {}

    def run_groups(self, groups: list[str]) -> None:
        for group in groups:
            known_count = len(self.results)
            GROUPS[group](self)
            for row, value in list(self.results.items())[known_count:]:
                print(f"{row}: {value:.2f}", file=sys.stderr)

    def run_load(self, operation: str, name: str, **options: float) -> Json:
        (self.root / name).mkdir(exist_ok=True)
        command = [LOAD_GENERATOR, operation, self.root / name,
                   *(f"--{option}={value}" for option, value in options.items())]
        result: Json = json.loads(subprocess.check_output(list(map(str, command)), timeout=TIMEOUT))
        return result

    def record_rate(self, row: str, operation: str, name: str, **options: float) -> Json:
        """Record operations a second, or megabytes a second if `row` ends in MB/s."""
        result = self.run_load(operation, name, **options)
        scale = options.get("blocks", 1) * MEGABYTES_PER_BLOCK if row.endswith("MB/s") else 1
        self.results[row] = result["per_second"] * scale
        return result

    def record_streams(self, label: str, operation: str) -> None:
        for count, mebibytes in ((1, 1024), (8, 256)):
            self.record_rate(f"{label} x{count} MB/s", operation, f"streams{count}", threads=count,
                             count=mebibytes, blocks=MEBIBYTE_BLOCKS)

    def measure_streams(self) -> None:
        self.record_streams("write+fsync", "write")
        self.drop_caches()
        self.record_streams("cold read", "read")
        self.record_rate("warm read 1M MB/s", "read", "streams1", count=1024,
                         blocks=MEBIBYTE_BLOCKS)
        self.record_rate("warm read 4K /s", "random-read", "streams1", count=1024 * MEBIBYTE_BLOCKS,
                         seconds=self.seconds / 2)
        self.drop_caches()
        self.record_rate("cold random 4K x16 /s", "random-read", "streams8", threads=THREAD_COUNT,
                         files=8, count=128 * MEBIBYTE_BLOCKS, seconds=self.seconds)

    def measure_fragmentation(self) -> None:
        """Write 64 MiB in 4 KiB pieces, rewrite them all in random order, and read the result."""
        block_count = 64 * MEBIBYTE_BLOCKS
        self.record_rate("unsynced write 4K /s", "write", "fragmented", count=block_count)
        self.record_rate("random rewrite 4K /s", "random-write", "fragmented", count=block_count,
                         seed=2)
        self.drop_caches()
        self.record_rate("fragmented read MB/s", "read", "fragmented", count=64,
                         blocks=MEBIBYTE_BLOCKS, seed=2)

    def measure_appends(self) -> None:
        for count in (1, THREAD_COUNT):
            result = self.record_rate(f"append+fsync x{count} /s", "append-fsync",
                                      f"appends{count}", threads=count, seconds=self.seconds)
            for percentile in ("p50", "p99"):
                self.results[f"append+fsync x{count} {percentile} ms"] = result[f"{percentile}_ms"]
            self.run_load("read", f"appends{count}", threads=count, count=result["min_count"])

    def measure_interference(self) -> None:
        """Time small syncs while four streams write through the same mount."""
        with ThreadPoolExecutor() as executor:
            streams = executor.submit(self.run_load, "write", "neighbours", threads=4, count=512,
                                      blocks=MEBIBYTE_BLOCKS, seconds=2)
            time.sleep(0.2)
            result = self.run_load("append-fsync", "target", seconds=1)
            megabytes = streams.result()["per_second"] * MEBIBYTE_BLOCKS * MEGABYTES_PER_BLOCK
        self.results["write x4 beside fsync MB/s"] = megabytes
        self.results["fsync in streams p50 ms"] = result["p50_ms"]

    def measure_small_files(self) -> None:
        for operation, count in (("create-write", 1), ("create-write-fsync", THREAD_COUNT),
                                 ("create-write", THREAD_COUNT)):
            name = f"{operation}{count}"
            result = self.record_rate(f"{operation} x{count} /s", operation, name, threads=count,
                                      seconds=self.seconds)
        self.drop_caches()
        self.record_rate("cold open-read x16 /s", "open-read", name, threads=THREAD_COUNT,
                         count=result["min_count"], seconds=self.seconds)

    def measure_metadata(self) -> None:
        file_count = self.record_rate("create x16 /s", "create", "metadata", threads=THREAD_COUNT,
                                      seconds=self.seconds)["min_count"]
        self.record_rate("shared create x16 /s", "create", "listing", threads=THREAD_COUNT,
                         count=10_000 // THREAD_COUNT, shared=1)
        self.drop_caches()
        self.results["cold ls -l s"] = time_command("ls", "-l", self.root / "listing")
        if (entry_count := len(os.listdir(self.root / "listing"))) != 10_000:
            raise RuntimeError(f"the listing has entry_count={entry_count}, expected 10000")
        for operation in ("stat", "chmod", "rename", "unlink"):
            file_count = self.record_rate(f"{operation} x16 /s", operation, "metadata",
                                          threads=THREAD_COUNT, count=file_count,
                                          seconds=self.seconds)["min_count"]

    def measure_changes(self) -> None:
        """Time the changes of one thread, each of which waits for the previous one."""
        file_count = 0
        for operation in ("create", "chmod", "rename", "unlink"):
            options = {"count": file_count} if file_count else {}
            file_count = self.record_rate(f"{operation} x1 /s", operation, "changes",
                                          seconds=self.seconds, **options)["min_count"]

    def measure_tools(self) -> None:
        with tempfile.TemporaryDirectory() as directory:
            source, archive = Path(directory, "source"), Path(directory, "source.tar")
            create_source_tree(source)
            self.results["git clone s"] = time_command("git", "clone", "-q", f"file://{source}",
                                                       self.root / "git")
            shutil.rmtree(source / ".git")
            self.results["cp -r s"] = time_command("cp", "-r", source, self.root / "cp")
            time_command("tar", "cf", archive, "-C", source, ".")
            (self.root / "tar").mkdir()
            self.results["tar x s"] = time_command("tar", "xf", archive, "-C", self.root / "tar")
            self.drop_caches()
            self.results["cold diff -r s"] = time_command("diff", "-r", source, self.root / "cp")
            for name in ("git", "tar"):
                time_command("diff", "-r", "--exclude=.git", source, self.root / name)
            self.results["rm -r s"] = time_command("rm", "-r", self.root / "tar")


GROUPS = {name.removeprefix("measure_"): method for name, method in vars(Rows).items()
          if name.startswith("measure_")}
