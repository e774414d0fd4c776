"""Replays a compressed week of skewed reads under three sets of rules, on throttled depots.

Prints the bytes that the rules moved and the latency of the reads, in one JSON line for each run.
Fails on any wrong byte.
"""

import argparse
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from bench.scale_support import create_parser, print_result, run_temporary_cluster
from harness.cluster import (Cluster, fetch_metrics, migrate_paths, run_exnode, sum_samples,
                             wait_until)

DAY_COUNT = 7
BLOCK_SIZE = 16 << 10
ZIPF_EXPONENT = 1.0
DAILY_DRIFT = 0.1  # The fraction of the files that exchange their popularity each day.
SESSIONS_PER_DAY = 60
SESSION_DAYS = 0.5
READS_PER_SESSION = 40
WRITE_PROBABILITY = 0.05  # That a session ends by overwriting one block.
COLD_RULE = '[[rule]]\nname = "cold"\nunaccessed_for = "{day}ms"\npolicy = "archive"\n'
RULES = {
    "none": COLD_RULE,
    "promotion": COLD_RULE + '[[rule]]\nname = "hot"\naccessed_within = "{day}ms"\n'
                             'policy = "mirror"\n',
    "copies": COLD_RULE + '[[rule]]\nname = "hot"\ncache_for = "{day}ms"\n'}


@dataclass(frozen=True, order=True)
class Access:
    day: float
    file_index: int
    block_index: int
    is_write: bool = False


def generate_trace(block_counts: list[int], generator: random.Random) -> list[Access]:
    """Each session reads random blocks of one file, which it picks by a drifting Zipf law."""
    ranking = list(range(len(block_counts)))
    weights = [(rank + 1) ** -ZIPF_EXPONENT for rank in ranking]
    trace = []
    for day in range(DAY_COUNT):
        for _ in range(int(DAILY_DRIFT * len(ranking) / 2)):
            first, second = generator.sample(range(len(ranking)), 2)
            ranking[first], ranking[second] = ranking[second], ranking[first]
        for index in generator.choices(ranking, weights, k=SESSIONS_PER_DAY):
            start_day = day + generator.random()
            trace += [Access(start_day + SESSION_DAYS * generator.random(), index,
                             generator.randrange(block_counts[index]))
                      for _ in range(READS_PER_SESSION)]
            if generator.random() < WRITE_PROBABILITY:
                trace.append(Access(start_day + SESSION_DAYS, index,
                                    generator.randrange(block_counts[index]), is_write=True))
    return sorted(access for access in trace if access.day < DAY_COUNT)


def make_block(file_index: int, block_index: int, version: int) -> bytes:
    return random.Random(f"{file_index}/{block_index}/{version}").randbytes(BLOCK_SIZE)


def create_archive(directory: Path, block_counts: list[int]) -> None:
    directory.mkdir()
    for index, block_count in enumerate(block_counts):
        (directory / str(index)).write_bytes(
            b"".join(make_block(index, block, 0) for block in range(block_count)))
    migrate_paths("archive", directory)
    run_exnode("policy", "unset", directory, "--recursive")


def replay_file(path: Path, accesses: list[Access], start_time: float,
                day_seconds: float) -> list[float]:
    """Return the duration of each read. O_DIRECT keeps the mount from caching the bytes."""
    versions: dict[int, int] = {}
    durations = []
    for access in accesses:
        time.sleep(max(0, start_time + access.day * day_seconds - time.monotonic()))
        offset = access.block_index * BLOCK_SIZE
        version = versions[access.block_index] = (versions.get(access.block_index, 0)
                                                  + access.is_write)
        block = make_block(access.file_index, access.block_index, version)
        descriptor = os.open(path, os.O_WRONLY if access.is_write else os.O_RDONLY | os.O_DIRECT)
        try:
            if access.is_write:
                os.pwrite(descriptor, block, offset)
                continue
            read_time = time.monotonic()
            data = os.pread(descriptor, BLOCK_SIZE, offset)
            durations.append(time.monotonic() - read_time)
        finally:
            os.close(descriptor)
        if data != block:
            raise RuntimeError(f"{path} has wrong bytes at offset={offset}")
    return durations


def sum_depot_bytes(cluster: Cluster, labels: str, **expected: object) -> float:
    samples = [line for depot in cluster.list_processes(role="depot", **expected)
               for line in fetch_metrics(depot["metrics_address"]).splitlines() if labels in line]
    return sum_samples("\n".join(samples), "exnode_depot_bytes_total")


def count_bytes(cluster: Cluster) -> list[float]:
    """Return the bytes that migrators copied, depots received, and users read from `archive`."""
    return [cluster.sum_metric("exnode_migrator_copied_bytes_total", role="migrator"),
            sum_depot_bytes(cluster, 'operation="append"'),
            sum_depot_bytes(cluster, 'operation="read",priority="foreground"', tier="archive")]


def run_week(name: str, seed: int, arguments: argparse.Namespace) -> None:
    generator = random.Random(seed)
    block_counts = [min(1024, 1 + int(generator.lognormvariate(4, 1)))
                    for _ in range(arguments.files)]
    trace = generate_trace(block_counts, generator)
    indexes = sorted({access.file_index for access in trace})
    with run_temporary_cluster(arguments.directory, "--lease-period", "5s") as cluster:
        directory = cluster.mounts[0] / "data"
        create_archive(directory, block_counts)
        time.sleep(arguments.day_seconds)  # The files were written over a day before the week.
        rules_path = cluster.directory / "rules.toml"
        rules_path.write_text('scan_interval = "200ms"\nmin_residence = 0\n'
                              + RULES[name].format(day=int(1000 * arguments.day_seconds)))
        run_exnode("rules", "apply", rules_path, "--mount", directory)
        wait_until(lambda: cluster.get_used_mib("ssd") == 0, 60, "`ssd` is empty")
        initial_bytes = count_bytes(cluster)
        start_time = time.monotonic()
        with ThreadPoolExecutor(len(indexes)) as executor:
            futures = [executor.submit(replay_file, directory / str(index),
                                       [access for access in trace if access.file_index == index],
                                       start_time, arguments.day_seconds) for index in indexes]
            durations = sorted(duration for future in futures for duration in future.result())
        ssd_mib = cluster.get_used_mib("ssd")
        copied_bytes, written_bytes, cold_bytes = (
            final - initial for final, initial in zip(count_bytes(cluster), initial_bytes))
    print_result(name, seed=seed, reads=len(durations), read_files=len(indexes),
                 copied_mb=round(copied_bytes / 1e6), written_mb=round(written_bytes / 1e6),
                 final_ssd_mib=ssd_mib,
                 archive_read_ratio=cold_bytes / BLOCK_SIZE / len(durations),
                 **{f"p{rank}_ms": round(1000 * durations[len(durations) * rank // 100], 2)
                    for rank in (50, 90, 99)})


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--files", type=int, default=400)
    parser.add_argument("--day-seconds", type=float, default=15)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--rules", nargs="+", choices=RULES, default=list(RULES))
    arguments = parser.parse_args()
    for seed in arguments.seeds:
        for name in arguments.rules:
            run_week(name, seed, arguments)


if __name__ == "__main__":
    main()
