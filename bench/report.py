"""Formats the results of bench.live_tiering as Markdown tables."""

from collections.abc import Iterable, Sequence

from harness.cluster import Json

# The measure, its path in a result, and its target.
ROWS = [
    ("Large files, mirror to 6+3, disk, MB/s", "large.mirror_to_capacity.mb_per_s", "4x the peer"),
    ("  percent of the disk's limit", "large.percent_of_disk", "or 85"),
    ("  CPU seconds per GB", "large.mirror_to_capacity.cpu_s_per_gb", "2"),
    ("  6+3 to 10+4, MB/s", "large.capacity_to_archive.mb_per_s", ""),
    ("  10+4 to mirror, MB/s", "large.archive_to_mirror.mb_per_s", ""),
    ("Large files, tmpfs, MB/s", "tmpfs.mirror_to_capacity.mb_per_s", "6600"),
    ("  CPU seconds per GB", "tmpfs.mirror_to_capacity.cpu_s_per_gb", ""),
    ("Throttled, percent of the 6+3 tier", "throttled.mirror_to_capacity.percent_of_tier", "90"),
    ("Throttled, percent of the 10+4 tier", "throttled.capacity_to_archive.percent_of_tier", "90"),
    ("Hot file's time against an idle file's", "hot.ratio_to_idle_file", "1.5"),
    ("  against that on an idle cluster", "hot.ratio_to_idle_cluster", ""),
    ("Small files per second", "small.mirror_to_capacity.files_per_s", "50000"),
    ("  percent of the disk's limit", "small.percent_of_disk", ""),
    ("Depot killed, worst p99 against idle", "failure.worst_p99_ratio", "2"),
    ("  longest stall, ms", "failure.longest_stall_ms", ""),
    ("  MB/s", "failure.mb_per_s", ""),
    ("512 concurrent `archive` writers, MB/s", "writers.512.mb_per_s", ""),
    ("  percent of the bytes staged", "writers.512.staged_percent", ""),
    ("  8 writers, MB/s", "writers.8.mb_per_s", ""),
    ("One file under a limit of 60 MB/s, MB/s", "limit.mb_per_s", "60"),
    ("  standard deviation of the traffic in 50 ms, percent", "limit.deviation_percent", ""),
    ("  its peak against its mean", "limit.peak_ratio", ""),
]


def find_value(result: Json, path: str) -> object:
    """Return the value at a dotted path, which may also be one key of `result`, or None."""
    if path in result:
        return result[path]
    head, _, tail = path.partition(".")
    return find_value(result[head], tail) if tail and head in result else None


def format_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    lines: list[Sequence[object]] = [header, ["---"] * len(header), *rows]
    return "\n".join("| " + " | ".join("" if cell is None else str(cell) for cell in line) + " |"
                     for line in lines)


def format_main_table(results: dict[str, Json]) -> str:
    """`results` has one column for each system."""
    rows = [(title, target, [find_value(result, path) for result in results.values()])
            for title, path, target in ROWS]
    return format_table(["Measure", "Target", *results],
                        [[title, target, *values] for title, target, values in rows
                         if values[0] is not None])


def format_latency_tables(result: Json) -> list[str]:
    runs = {"failure": find_value(result, "failure")}
    rows = [[name, run["mb_per_s"], run["longest_stall_ms"], ", ".join(
                f"{job} {latency['idle_p99_ms']:.1f}/{latency['p99_ms']:.1f}"
                for job, latency in run["jobs"].items()), run["worst_p99_ratio"]]
            for name, run in runs.items() if isinstance(run, dict)]
    header = ["Run", "MB/s", "Stall, ms", "p99 idle/migrating, ms", "Worst ratio"]
    return [format_table(header, rows)] if rows else []
