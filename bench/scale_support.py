"""What the scale_* benchmarks share."""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from bench.measurement import get_cpu_seconds
from harness.cluster import BIN_DIRECTORY, Cluster, Json, run_exnode

SITE_DEPOTS = "ssd=100,capacity=250,archive=250"


def create_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"),
                        help="where the cluster stores its data; /dev/shm for tmpfs")
    return parser


@contextmanager
def run_temporary_cluster(parent_directory: Path, *options: object) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(prefix="exnode-scale-", dir=parent_directory) as path:
        cluster = Cluster(Path(path), *options)
        try:
            cluster.start()
            yield cluster
        finally:
            cluster.stop()


def print_result(step: str, **values: object) -> None:
    """Print one line of JSON, with the machine's load average as a measure of noise."""
    rounded = {name: round(value, 4) if isinstance(value, float) else value
               for name, value in values.items()}
    print(json.dumps({"step": step, **rounded, "load_average": round(os.getloadavg()[0])}),
          flush=True)


def measure_cores(processes: list[Json], seconds: float) -> dict[str, float]:
    """Return the mean number of cores that each role uses during the next `seconds`."""
    roles = {process["role"]: [row for row in processes if row["role"] == process["role"]]
             for process in processes}
    start_time = time.monotonic()
    start_seconds = {role: get_cpu_seconds(rows) for role, rows in roles.items()}
    time.sleep(seconds)
    duration = time.monotonic() - start_time
    return {role: round((get_cpu_seconds(rows) - start_seconds[role]) / duration, 4)
            for role, rows in roles.items()}


def get_private_megabytes(processes: list[Json]) -> float:
    """Return the processes' mean resident anonymous memory."""
    kibibytes = sum(int(Path(f"/proc/{row['pid']}/status").read_text().split("RssAnon:")[1]
                        .split()[0]) for row in processes)
    return round(kibibytes * 1024 / 1e6 / len(processes), 1)


def get_config_path(cluster: Cluster, name: str) -> Path:
    return cluster.directory / "config" / name / "config.toml"


def create_top_directories(cluster: Cluster, shard_count: int, policy: str) -> None:
    """A mount places consecutive directories below the root on consecutive shards."""
    for index in range(shard_count):
        directory = cluster.mounts[0] / f"population-{index}"
        directory.mkdir()
        run_exnode("policy", "set", directory, policy)


def add_files(cluster: Cluster, file_count: int, *options: str) -> None:
    """Stop `cluster` and add files until it has `file_count`; see populate_cluster.cpp."""
    cluster.stop()
    subprocess.run([str(BIN_DIRECTORY / "populate_cluster"), str(cluster.directory),
                    "--files", str(file_count), *options], check=True, stdout=subprocess.DEVNULL)
