"""Fails the disk of a running depot, or fills a tier, and logs whether the cluster reacts."""

import errno
import fcntl
import itertools
import os
import random
import re
import shutil
import struct
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from harness import faults
from harness.cluster import Json, get_exnode, migrate_paths, run_exnode, run_exnode_json, wait_until
from harness.history.log import Log

DISK_KINDS = ("disk errors", "read-only disk", "hung disk")
FS_IOC_SHUTDOWN = 0x8004587D
FS_SHUTDOWN_FLAGS_NOLOGFLUSH = 2
IMAGE_SIZE = 16 << 30
DETECTION_TIMEOUT = 30
REBUILD_TIMEOUT = 120
COLD_FILE_SIZE = 8 << 20
FULL_TIER = "ssd"
FREE_BYTES_PER_DEPOT = 384 << 20
FILLER_THREAD_COUNT = 8
FILLER_SIZES = (16 << 10, 100_000, 256 << 10, 1 << 20)
RETAINED_FILE_INTERVAL = 10
RESUMPTION_TIMEOUT = 120


def record_wait(log: Log, kind: str, subject: str, predicate: Callable[[], object], timeout: float,
                description: str) -> None:
    """Log a timeout as the error of operation `kind`, and let the run continue."""
    with suppress(TimeoutError), log.record_operation(kind, subject) as result:
        result["evidence"] = wait_until(predicate, timeout, description, interval=0.5)


@contextmanager
def use_loop_disk(cluster: faults.FaultyCluster, depot: Json) -> Iterator[None]:
    """Restart `depot` with its data on an ext4 loop device, and on an empty disk at the end."""
    image_path = cluster.directory / f"{depot['name']}.image"
    cluster.kill_processes([depot])
    with image_path.open("wb") as image:
        image.truncate(IMAGE_SIZE)
    subprocess.run(["mkfs.ext4", "-q", "-d", depot["data_dir"], image_path], check=True)
    subprocess.run(["mount", "-o", "loop,noinit_itable,errors=remount-ro", image_path,
                    depot["data_dir"]], check=True)
    try:
        image_path.unlink()
        os.chmod(depot["data_dir"], 0o700)
        # Without the preloaded library, which aborts if it cannot read the bytes of its undo log.
        run_exnode("cluster", "start", cluster.directory, depot["name"])
        yield
        cluster.kill_processes(cluster.list_processes(name=depot["name"], running=True))
    finally:
        subprocess.run(["umount", "--lazy", depot["data_dir"]], check=True)
    faults.erase_disk(depot)
    cluster.start_processes([depot])


@contextmanager
def fail_disk(kind: str, path: str) -> Iterator[None]:
    """`kind` is one of DISK_KINDS. Only a hung disk works again at the end."""
    if not os.path.ismount(path):
        raise ValueError(f"data_dir={path} is not on its own disk; call use_loop_disk")
    with ExitStack() as stack:
        if kind == "hung disk":
            subprocess.run(["fsfreeze", "--freeze", path], check=True)
            stack.callback(subprocess.check_call, ["fsfreeze", "--unfreeze", path])
        elif kind == "read-only disk":
            subprocess.run(["mount", "-o", "remount,abort", path], check=True)
        else:
            descriptor = os.open(path, os.O_RDONLY)
            stack.callback(os.close, descriptor)
            fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", FS_SHUTDOWN_FLAGS_NOLOGFLUSH))
        yield


def list_depots(path: Path) -> list[str]:
    """Omit the data fragments of a short segment that hold no byte, and so are never rebuilt."""
    return sorted({fragment["depot"] for segment in get_exnode(path)["segments"]
                   for index, fragment in enumerate(segment["fragments"])
                   if index >= segment["data_count"]
                   or index * segment["cell_size"] < segment["length"]})


def create_cold_file(mount: Path, policy: str) -> Path:
    """Return a file that no client reads or migrates, so that only a repair moves its fragments."""
    path = mount / "cold"
    path.write_bytes(os.urandom(COLD_FILE_SIZE))
    migrate_paths(policy, path)
    return path


def run_disk_failure(log: Log, kind: str, depot: Json, cold_path: Path) -> None:
    """`depot` is within use_loop_disk, and holds a fragment of `cold_path`."""
    name = depot["name"]

    def list_reports() -> list[str]:
        status = run_exnode_json("status", "--mount", cold_path.parent)
        return [problem for problem in map(str, status["problems"])
                if status["health"] != "ok" and re.search(rf"\b{name}\b", problem)]

    with fail_disk(kind, depot["data_dir"]):
        record_wait(log, "detect", name, list_reports, DETECTION_TIMEOUT,
                    f"status reports the {kind} of {name}")
        record_wait(log, "rebuild", name, lambda: name not in list_depots(cold_path),
                    REBUILD_TIMEOUT, f"a fragment is rebuilt after the {kind} of {name}")
    time.sleep(2 if kind == "hung disk" else 0)  # lets the blocked writes complete late


def generate_filler(path: Path) -> bytes:
    generator = random.Random(path.name)
    return generator.randbytes(generator.choice(FILLER_SIZES))


def write_filler(path: Path) -> bool:
    """Return whether `path` was saved, as opposed to refused with ENOSPC."""
    try:
        path.write_bytes(generate_filler(path))
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise
        return False
    return True


def run_full_tier(cluster: faults.FaultyCluster, log: Log) -> None:
    """Fill FULL_TIER with small files, and delete most files of each segment. A quarter as many
    must then fit again. The tier's depots must be on their own disks, which shrink meanwhile."""
    directory = cluster.mounts[0] / "filler"
    directory.mkdir()
    new_paths = map(directory.joinpath, map(str, itertools.count()))

    def fill_tier(file_limit: int | None = None) -> list[Path]:
        return list(itertools.takewhile(write_filler, itertools.islice(new_paths, file_limit)))

    with ExitStack() as stack:
        for depot in cluster.list_processes(tier=FULL_TIER):
            stack.enter_context(cluster.fill_disk(depot, FREE_BYTES_PER_DEPOT))
        with ThreadPoolExecutor(FILLER_THREAD_COUNT) as executor:
            paths = list(itertools.chain(*executor.map(fill_tier, [None] * FILLER_THREAD_COUNT)))
        retained_paths = paths[::RETAINED_FILE_INTERVAL]
        for path in set(directory.iterdir()).difference(retained_paths):
            path.unlink()
        expected_count = len(retained_paths) + len(paths) // 4 + 1

        def has_resumed() -> bool:
            retained_paths.extend(fill_tier(expected_count - len(retained_paths)))
            return len(retained_paths) == expected_count

        record_wait(log, "resume", FULL_TIER, has_resumed, RESUMPTION_TIMEOUT,
                    f"a quarter of file_count={len(paths)} fits after most were deleted")
    log.record_event("verify", FULL_TIER, file_count=len(retained_paths), damaged_files=[
        path.name for path in retained_paths
        if (cluster.mounts[1] / "filler" / path.name).read_bytes() != generate_filler(path)])
    shutil.rmtree(directory)
