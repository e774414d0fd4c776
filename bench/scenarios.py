"""One function for each row of the main job. Each gets its own cluster and checks every byte."""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from bench.jobs import DEFAULT_RATES, Workload
from bench.measurement import (compare_latencies, evict_depot_files, get_memory_by_role,
                               measure_idle_cores, prepare_measurement, summarize_rates,
                               time_migration)
from bench.streams import sample_limited_migration, time_writers
from harness.cluster import Cluster, Json, migrate_paths, run_exnode, wait_until

Arguments = argparse.Namespace

TRANSITIONS = [("mirror", "capacity"), ("capacity", "archive"), ("archive", "mirror")]
# Logical MB/s that the throttled tiers of a local cluster can take: depots x bandwidth / overhead.
TIER_LIMITS = {"capacity": 12 * 250 / 1.5, "archive": 16 * 120 / 1.4}
HOT_FILE_RATES = {"read": 400.0, "rewrite": 400.0, "append": 100.0}


@contextmanager
def start_cluster(arguments: Arguments, directory: Path,
                  is_throttled: bool = False) -> Iterator[Cluster]:
    options = ["--mounts", "2", "--lease-period", "5s", *arguments.cluster_option]
    if not is_throttled:
        options.append("--no-throttle")
    with tempfile.TemporaryDirectory(prefix="exnode-bench-", dir=directory) as path:
        with Cluster(Path(path), *options) as cluster:
            if arguments.depot_option:
                for depot in cluster.list_processes(role="depot"):
                    with open(depot["config"], "a") as config:
                        print(*arguments.depot_option, sep="\n", file=config)
                cluster.stop()
                cluster.start()
            yield cluster


@contextmanager
def write_data_set(cluster: Cluster, file_count: int, total_bytes: int,
                   is_heavy_tailed: bool = False, name: str = "data") -> Iterator[Workload]:
    """Verifies the data set on exit."""
    with Workload([mount / name for mount in cluster.mounts]) as workload:
        workload.write_files(file_count, total_bytes, is_heavy_tailed)
        yield workload
        workload.verify_files()


def measure_transitions(arguments: Arguments, directory: Path, file_count: int, total_bytes: int,
                        is_throttled: bool = False) -> Json:
    with start_cluster(arguments, directory, is_throttled) as cluster:
        result: Json = {"idle_private_memory_mb": get_memory_by_role(cluster, "RssAnon")}
        with write_data_set(cluster, file_count, total_bytes) as workload:
            for source, target in TRANSITIONS[:arguments.transitions]:
                prepare_measurement(cluster)
                result.setdefault("idle_cores", measure_idle_cores(cluster))
                result[f"{source}_to_{target}"] = summarize_rates(
                    time_migration(cluster, workload.roots[0], target))
        return {**result, "peak_memory_mb": get_memory_by_role(cluster, "VmHWM")}


def measure_disk_limit(directory: Path, total_bytes: int) -> float:
    """Return the logical MB/s of the direct I/O that moves `total_bytes` from mirror to 6+3.

    Many disks are faster in a burst, so it writes the three copies first, as a scenario does.
    """
    with tempfile.TemporaryDirectory(prefix="exnode-bench-", dir=directory) as path:
        def time_fio(name: str, mode: str, factor: float) -> float:
            request_count = max(round(factor * total_bytes / 8 / (4 << 20)), 1)
            output = subprocess.check_output(
                ["fio", f"--name={name}", f"--directory={path}", f"--rw={mode}", "--bs=4M",
                 f"--size={4 * request_count}M", "--numjobs=8", "--direct=1", "--fallocate=none",
                 "--end_fsync=1", "--create_on_open=1", "--group_reporting",
                 "--output-format=json", "--iomem_align=2M"],
                env={**os.environ, "GLIBC_TUNABLES": "glibc.malloc.hugetlb=1"})  # As in a depot.
            return factor * total_bytes / float(json.loads(output)["jobs"][0][mode]["bw_bytes"])
        time_fio("source", "write", 3)
        time.sleep(3)  # As prepare_measurement and measure_idle_cores do.
        seconds = time_fio("target", "write", 1.5) + time_fio("source", "read", 1)
        return round(total_bytes / seconds / 1e6, 1)


def measure_on_disk(arguments: Arguments, file_count: int, total_bytes: int) -> Json:
    limit = measure_disk_limit(arguments.directory, total_bytes)
    result = measure_transitions(arguments, arguments.directory, file_count, total_bytes)
    return {**result, "disk_limit_mb_per_s": limit,
            "percent_of_disk": round(100 * result["mirror_to_capacity"]["mb_per_s"] / limit)}


def measure_large_files(arguments: Arguments) -> Json:
    return measure_on_disk(arguments, 8, arguments.mebibytes << 20)


def measure_tmpfs(arguments: Arguments) -> Json:
    return measure_transitions(arguments, arguments.tmpfs, 8, 2 * arguments.mebibytes << 20)


def measure_throttled_tiers(arguments: Arguments) -> Json:
    """Runs on tmpfs, because the simulated tiers together are faster than one disk."""
    result = measure_transitions(arguments, arguments.tmpfs, 8, 2 * arguments.mebibytes << 20, True)
    for source, target in TRANSITIONS[:min(arguments.transitions, 2)]:
        rates = result[f"{source}_to_{target}"]
        rates["percent_of_tier"] = round(100 * rates["mb_per_s"] / TIER_LIMITS[target])
    return result


def measure_small_files(arguments: Arguments) -> Json:
    return measure_on_disk(arguments, arguments.small_files, arguments.small_files << 14)


def measure_archive_writers(arguments: Arguments) -> Json:
    with start_cluster(arguments, arguments.tmpfs, True) as cluster:
        return {str(count): time_writers(cluster, "archive", count, arguments.mebibytes << 20)
                for count in [8, 512]}


def measure_bandwidth_limit(arguments: Arguments) -> Json:
    with (start_cluster(arguments, arguments.tmpfs) as cluster,
          write_data_set(cluster, 1, arguments.mebibytes << 17) as workload):
        prepare_measurement(cluster)
        return sample_limited_migration(cluster, workload.roots[0], "capacity", "60MB/s")


def record_idle_latencies(cluster: Cluster, workload: Workload, label: str, seconds: float) -> None:
    """Also leaves the cache cold for the next measurement."""
    workload.set_label("preparation")
    prepare_measurement(cluster)
    workload.set_label(label)
    time.sleep(seconds)
    workload.set_label("preparation")
    evict_depot_files(cluster)


def connect_to_tier(mount: Path, policy: str) -> None:
    """Use `policy` once, as a long-running mount has, so that its connections exist."""
    directory = mount / f"warm-up-{mount.name}"
    directory.mkdir()
    run_exnode("policy", "set", directory, policy)
    for index in range(16):
        (directory / str(index)).mkdir()
        (directory / str(index) / "file").write_bytes(os.urandom((2 << 20) + 1))
        (directory / str(index) / "file").read_bytes()


def measure_under_jobs(arguments: Arguments, migrate: Callable[[Cluster, Path], Json]) -> Json:
    """Time `migrate` from mirror to 6+3 on heavy-tailed files while jobs use them."""
    with start_cluster(arguments, arguments.directory, arguments.throttle) as cluster:
        with write_data_set(cluster, arguments.mebibytes * 2, arguments.mebibytes << 20,
                            is_heavy_tailed=True) as workload:
            for mount in cluster.mounts:
                connect_to_tier(mount, "capacity")
            workload.start_jobs({name: rate * arguments.load
                                 for name, rate in DEFAULT_RATES.items()})
            record_idle_latencies(cluster, workload, "source", arguments.idle_seconds)
            workload.set_label("migration")
            result = migrate(cluster, workload.roots[0])
            record_idle_latencies(cluster, workload, "target", arguments.idle_seconds)
            latencies = workload.stop_jobs()
    return {**result, **compare_latencies(latencies["migration"], latencies["source"],
                                          latencies["target"])}


def migrate_with_depot_failure(cluster: Cluster, root: Path) -> Json:
    """Kill a destination depot once it holds fragments; return when they have been rebuilt."""
    def is_at_peak() -> bool:
        time.sleep(0.5)
        swapped_bytes = cluster.sum_metric("exnode_migrator_swapped_bytes_total", role="migrator")
        return swapped_bytes > 5e8 or migration.done()

    def is_rebuilt() -> bool:
        time.sleep(1)
        return not cluster.run_fsck()["degraded_segments"]

    with ThreadPoolExecutor() as executor:
        start_time = time.monotonic()
        migration = executor.submit(migrate_paths, "capacity", root, timeout=3600)
        wait_until(is_at_peak, 600, "500 MB are swapped")
        cluster.kill_processes(cluster.list_processes(tier="capacity")[:1])
        result = migration.result()
    wait_until(is_rebuilt, 600, "the fragments are rebuilt")
    return {"mb_per_s": round(result["bytes"] / result["seconds"] / 1e6, 1),
            "seconds_until_rebuilt": round(time.monotonic() - start_time, 1),
            "rebuilt_bytes": cluster.sum_metric("exnode_migrator_rebuilt_bytes_total",
                                                role="migrator")}


def measure_depot_failure(arguments: Arguments) -> Json:
    return measure_under_jobs(arguments, migrate_with_depot_failure)


def measure_hot_file(arguments: Arguments) -> Json:
    """Time three equal files: with no jobs, beside jobs on another file, and under those jobs."""
    size = arguments.mebibytes << 18
    with (start_cluster(arguments, arguments.directory) as cluster,
          write_data_set(cluster, 1, size, name="alone") as alone,
          write_data_set(cluster, 1, size, name="idle") as idle,
          write_data_set(cluster, 1, size, name="hot") as hot):
        seconds = {}
        for workload in [alone, idle, hot]:
            if workload is idle:
                hot.start_jobs(HOT_FILE_RATES)
            prepare_measurement(cluster)
            root = workload.roots[0]
            seconds[root.name] = time_migration(cluster, root, "capacity")["seconds"]
        hot.stop_jobs()
    return {"seconds": seconds, "ratio_to_idle_file": round(seconds["hot"] / seconds["idle"], 2),
            "ratio_to_idle_cluster": round(seconds["hot"] / seconds["alone"], 2)}


SCENARIOS = {"large": measure_large_files, "tmpfs": measure_tmpfs,
             "throttled": measure_throttled_tiers,
             "hot": measure_hot_file, "small": measure_small_files,
             "failure": measure_depot_failure,
             "writers": measure_archive_writers, "limit": measure_bandwidth_limit}
