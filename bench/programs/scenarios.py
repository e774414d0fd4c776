"""Each scenario runs programs in one directory through two mounts, and returns its result."""

import hashlib
import os
import shutil
import subprocess
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from harness.cluster import wait_until

PROJECT_DIRECTORY = Path(__file__).resolve().parents[2]
PROGRAM_DIRECTORY = Path(__file__).resolve().parent
PROGRAM_TIMEOUT = 3600
SQLITE_TRANSACTION_COUNT = 200
LOG_LINE_COUNT = 1000


@dataclass(frozen=True)
class Workspace:
    first: Path  # An empty directory.
    second: Path  # The same directory through another mount.
    sources: Path  # Local and shared by all runs: the result of create_sources.
    scratch: Path  # Local and empty.
    build_target: str


def run_program(*command: object, directory: Path | None = None, text: str | None = None) -> str:
    """Return the output. A warning on stderr, such as "file changed as we read it", is an error."""
    result = subprocess.run(list(map(str, command)), cwd=directory, input=text, capture_output=True,
                            errors="surrogateescape", timeout=PROGRAM_TIMEOUT)
    if result.returncode != 0 or result.stderr:
        raise RuntimeError(f"{command[0]} exited with {result.returncode}: "
                           f"{result.stderr[:1000] or result.stdout[-1000:]}")
    return result.stdout


def hash_file(path: Path) -> str:
    with open(path, "rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def create_sources(sources: Path) -> None:
    """Clone this project, and add one file of each kind that an archiver must preserve."""
    run_program("git", "clone", "--quiet", PROJECT_DIRECTORY, sources / "repository")
    tree = sources / "tree"
    shutil.copytree(sources / "repository", tree, ignore=shutil.ignore_patterns(".git"))
    os.link(tree / "README.md", tree / "docs/hard_link")
    os.symlink("../README.md", tree / "docs/symbolic_link")
    os.mkfifo(tree / "fifo")
    (tree / os.fsdecode(b"new\nline \xff")).write_bytes(os.urandom(3_000_000))
    with open(tree / "sparse", "wb") as file:
        os.pwrite(file.fileno(), b"end", 20_000_000)
    os.setxattr(tree / "Makefile", "user.origin", b"\0binary\xff")
    run_program("setfacl", "--modify", "user:4001:rw", tree / "Makefile")
    run_program("setfacl", "--default", "--modify", "group:4002:rx", tree / "docs")


def list_differences(source: Path, copy: Path) -> str:
    """Compare contents, modes, owners, file times, hard links, ACLs and extended attributes."""
    return run_program("rsync", "-aHAX", "--checksum", "--delete", "--dry-run", "--itemize-changes",
                       f"{source}/", f"{copy}/")


def run_git(space: Workspace) -> str:
    run_program("git", "clone", "--quiet", "--no-local", space.sources / "repository", space.first)
    run_program("git", "gc", "--quiet", directory=space.second)
    commands = [["fsck", "--full", "--strict"], ["status", "--porcelain"], ["rev-parse", "HEAD"]]
    return "".join(run_program("git", *command, directory=space.first) for command in commands)


def run_build(space: Workspace) -> str:
    """Build this project without the compiler cache, and return the symbols of its libraries."""
    shutil.copytree(space.sources / "repository", space.first, dirs_exist_ok=True,
                    ignore=shutil.ignore_patterns(".git"))
    run_program("cmake", "--preset", "release", directory=space.first)
    build = ["env", "CCACHE_DISABLE=1", "ninja", "-C", "build/release", "-j8", space.build_target]
    run_program(*build, directory=space.first)
    if "no work to do" not in run_program(*build, directory=space.first):
        raise RuntimeError("a second build had work to do, so the file times are wrong")
    libraries = sorted(path.name for path in space.second.glob("build/release/*.a"))
    return run_program("nm", "--extern-only", "--just-symbols", "--quiet", *libraries,
                       directory=space.second / "build/release")


def run_tar(space: Workspace) -> str:
    tar = ["tar", "--format=posix", "--xattrs", "--acls", "--sparse", "--preserve-permissions"]
    archive = space.scratch / "archive.tar"
    for source, target in (space.sources, space.first), (space.second, space.scratch):
        run_program(*tar, "--create", "--file", archive, "tree", directory=source)
        run_program(*tar, "--extract", "--file", archive, directory=target)
    return list_differences(space.sources / "tree", space.scratch / "tree")


def run_rsync(space: Workspace) -> str:
    for source, target in (space.sources, space.first), (space.second, space.scratch):
        run_program("rsync", "-aHAX", source / "tree", target)
    return list_differences(space.sources / "tree", space.scratch / "tree")


def run_sqlite(space: Workspace) -> str:
    """Two writers each insert the successor of the largest key, so a lost update leaves a gap."""
    def run_sql(directory: Path, statements: str) -> str:
        return run_program("sqlite3", "-bail", "-cmd", ".timeout 600000", directory / "database",
                           text=statements)

    run_sql(space.first, "CREATE TABLE rows(key, value); CREATE INDEX by_key ON rows(key);")
    transactions = SQLITE_TRANSACTION_COUNT * """BEGIN IMMEDIATE;
        INSERT INTO rows SELECT coalesce(max(key), 0) + 1, randomblob(3000) FROM rows; COMMIT;\n"""
    with ThreadPoolExecutor(2) as executor:
        list(executor.map(run_sql, [space.first, space.second], [transactions] * 2))
    return run_sql(space.second, "PRAGMA integrity_check; SELECT count(*), sum(key) FROM rows;")


def run_hdf5(space: Workspace) -> str:
    run_program(sys.executable, PROGRAM_DIRECTORY / "hdf5_writer.py", space.first / "output.h5")
    return hash_file(space.second / "output.h5")


def run_mpi_io(space: Workspace) -> str:
    run_program("mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "-n", 4,
                "--mca", "btl", "self,vader", "--mca", "oob_tcp_if_include", "lo",
                "--mca", "plm", "isolated",
                sys.executable, PROGRAM_DIRECTORY / "parallel_writer.py",
                space.first / "checkpoint", space.second / "checkpoint")
    return hash_file(space.second / "checkpoint")


def run_fio(space: Workspace) -> str:
    """Write and verify through one mount, then verify again through the other."""
    fio = ["fio", "--name=verify", "--rw=randwrite", "--bsrange=4k-256k", "--size=64M",
           "--numjobs=2", "--verify=crc32c", "--verify_fatal=1", "--end_fsync=1",
           "--fallocate=none"]
    run_program(*fio, f"--directory={space.first}", directory=space.scratch)
    run_program(*fio, f"--directory={space.second}", "--verify_only", directory=space.scratch)
    return str(sorted((path.name, path.stat().st_size) for path in space.second.iterdir()))


def run_tail(space: Workspace) -> str:
    """Follow a growing log. A zero or a gap in what tail printed changes the result."""
    output_path = space.scratch / "output"
    command = ["tail", "--follow", "--lines=+1", "--sleep-interval=0.01", str(space.second / "log")]
    with open(space.first / "log", "ab", buffering=0) as log, open(output_path, "wb") as output, \
            subprocess.Popen(command, stdout=output) as tail:
        try:
            size = 0
            for number in range(LOG_LINE_COUNT):
                size += log.write(b"%d %s\n" % (number, b"x" * (number * 37 % 5000)))
                if number % 5 == 4:
                    os.fsync(log.fileno())
            wait_until(lambda: output_path.stat().st_size >= size, 60, "tail has printed the log",
                       interval=0.005)
        finally:
            tail.kill()
    return hash_file(output_path)


SCENARIOS: dict[str, Callable[[Workspace], str]] = {
    "git": run_git, "build": run_build, "tar": run_tar, "rsync": run_rsync, "sqlite": run_sqlite,
    "hdf5": run_hdf5, "mpi-io": run_mpi_io, "fio": run_fio, "tail": run_tail,
}
