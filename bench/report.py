"""Formats the results of bench.live_tiering as Markdown tables and an SVG plot."""

import math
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
    ("Live tiering, MB/s", "live.mb_per_s", "2x the peer"),
    ("  percent of the rate without jobs", "live.percent_of_idle_rate", "70"),
    ("  worst p99 against idle", "live.worst_p99_ratio", "1.25"),
    ("  longest stall, ms", "live.longest_stall_ms", "100"),
    ("Hot file's time against an idle file's", "hot.ratio_to_idle_file", "1.5"),
    ("  against that on an idle cluster", "hot.ratio_to_idle_cluster", ""),
    ("Small files per second", "small.mirror_to_capacity.files_per_s", "50000"),
    ("  percent of the disk's limit", "small.percent_of_disk", ""),
    ("Swaps per second", "swaps.unlimited.files_per_s", "100000"),
    ("  under jobs, with a limit", "swaps.limited.files_per_s", "50000"),
    ("  worst p99 against idle", "swaps.limited.worst_p99_ratio", "1.25"),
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
SERIES = [("foreground_slowdown_percent", "adaptive", "#1565c0"),
          ("background_bandwidth", "fixed bandwidth", "#c62828"),
          ("background_window", "fixed window", "#616161")]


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
    runs = {name: find_value(result, name) for name in ["live", "failure", "swaps.limited"]}
    runs.update(result.get("curve", {}))
    rows = [[name, run["mb_per_s"], run["longest_stall_ms"], ", ".join(
                f"{job} {latency['idle_p99_ms']:.1f}/{latency['p99_ms']:.1f}"
                for job, latency in run["jobs"].items()), run["worst_p99_ratio"]]
            for name, run in runs.items() if isinstance(run, dict)]
    header = ["Run", "MB/s", "Stall, ms", "p99 idle/migrating, ms", "Worst ratio"]
    return [format_table(header, rows)] if rows else []


def format_curve_plot(curve: Json) -> str:
    """Plot the worst p99 ratio, on a logarithmic axis, against the migration rate."""
    max_rate: int = math.ceil(max(run["mb_per_s"] for run in curve.values()) / 200) * 200
    max_exponent = math.ceil(math.log2(max(2, *(run["worst_p99_ratio"] for run in curve.values()))))

    def get_x(rate: float) -> int:
        return round(60 + 520 * rate / max_rate)

    def get_y(ratio: float) -> int:
        return 300 - int(280 * math.log2(max(ratio, 0.9)) / max_exponent)

    parts = ['<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 620 360" '
             'font-family="sans-serif" font-size="12">',
             '<rect width="620" height="360" fill="white"/>',
             '<text x="320" y="348" text-anchor="middle">Migration rate, MB/s</text>',
             '<text transform="translate(14 160) rotate(-90)" text-anchor="middle">'
             "Worst p99 of the jobs against idle</text>"]
    for ratio in [1.25, *(2 ** exponent for exponent in range(max_exponent + 1))]:
        style = 'stroke="green" stroke-dasharray="4"' if ratio == 1.25 else 'stroke="#ddd"'
        parts.append(f'<path d="M60 {get_y(ratio)}H580" {style}/>'
                     f'<text x="54" y="{get_y(ratio) + 4}" text-anchor="end">{ratio}x</text>')
    for rate in range(0, max_rate + 1, 200):
        parts.append(f'<text x="{get_x(rate)}" y="326" text-anchor="middle">{rate}</text>')
    for index, (key, title, color) in enumerate(SERIES):
        points = sorted((get_x(run["mb_per_s"]), get_y(run["worst_p99_ratio"]), option)
                        for option, run in curve.items() if option.startswith(key))
        coordinates = " ".join(f"{x},{y}" for x, y, _ in points)
        parts.append(f'<g fill="{color}"><text x="72" y="{36 + 16 * index}">{title} ({key})</text>'
                     f'<polyline points="{coordinates}" fill="none" stroke="{color}"/>')
        parts += [f'<circle cx="{x}" cy="{y}" r="4"/><text x="{x - 6}" y="{y - 6}" '
                  f'text-anchor="end">{option.partition("=")[2]}</text>' for x, y, option in points]
        parts.append("</g>")
    return "\n".join([*parts, "</svg>\n"])
