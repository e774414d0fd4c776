"""Pools the clients' latencies, and compares a migration with its two idle references."""

import itertools
from collections import Counter

from harness.cluster import Json

STREAM_CLASSES = ("scan", "checkpoint")
STREAM_BYTES = 8 << 20
PHASES = ("source", "migration", "target")
QUANTILES = {"p50_ms": 0.5, "p99_ms": 0.99, "p99.9_ms": 0.999, "max_ms": 1.0}


def summarize_samples(ranks: list[Json], labels: list[str], name: str) -> Json:
    """`cost` is the figure to compare: the p99, or for a stream the mean time of a transfer."""
    counts: Counter[int] = Counter()
    for rank, label in itertools.product(ranks, labels):
        counts.update(dict(rank.get(label, {}).get(name, {}).get("histogram_us", [])))
    samples = sorted(counts.elements())
    if not samples:
        raise RuntimeError(f"class '{name}' has no sample in {labels}; lengthen the run")
    summary: Json = {key: samples[min(int(quantile * len(samples)), len(samples) - 1)] / 1e3
                     for key, quantile in QUANTILES.items()}
    mean_ms = sum(samples) / len(samples) / 1e3
    return {**summary, "count": len(samples),
            "cost": mean_ms if name in STREAM_CLASSES else summary["p99_ms"]}


def summarize_class(ranks: list[Json], index: int, name: str) -> Json:
    labels = {"source": [f"idle{index}a", f"idle{index}b"], "migration": [f"migration{index}"],
              "target": [f"idle{index + 1}a", f"idle{index + 1}b"]}
    phases = {phase: summarize_samples(ranks, labels[phase], name) for phase in PHASES}
    ratios = {phase: phases["migration"]["cost"] / phases[phase]["cost"]
              for phase in ("source", "target")}
    halves = [summarize_samples(ranks, [label], name)["cost"]
              for label in labels[min(ratios, key=ratios.__getitem__)]]
    tail_times = [time for rank in ranks
                  for time in rank[f"migration{index}"].get(name, {}).get("tail_times_ms", [])]
    return {**phases, "ratios": ratios, "noise": max(halves) / min(halves),
            "tail_times_ms": sorted(tail_times)}


def summarize_run(migration: Json, ranks: list[Json], index: int) -> Json:
    """Describe the migration with that `index`, from each rank's result of Workload.stop_jobs."""
    classes = {name: summarize_class(ranks, index, name)
               for name in sorted({name for rank in ranks
                                   for name in rank.get(f"migration{index}", {})})}

    def get_longest_call(*phases: str) -> float:
        return max((float(summary[phase]["max_ms"]) for name, summary in classes.items()
                    for phase in phases if name not in STREAM_CLASSES), default=0)

    return {"mb_per_s": migration["bytes"] / migration["seconds"] / 1e6,
            "seconds": migration["seconds"], "classes": classes,
            "ratio": max((min(row["ratios"].values()) for row in classes.values()), default=1),
            "stall_ms": get_longest_call("migration"),
            "idle_stall_ms": get_longest_call("source", "target")}


def format_phase(name: str, summary: Json) -> str:
    if name in STREAM_CLASSES:
        return f"{STREAM_BYTES / summary['cost'] / 1e3:.1f} MB/s"
    return "/".join(f"{summary[key]:.3g}" for key in ("p50_ms", "p99_ms", "p99.9_ms"))


def format_result(result: Json) -> str:
    row_format = "{:10} {:>17} {:>17} {:>17} {:>9} {:>5} {:>7}"
    lines = ["p50/p99/p99.9 in ms; ratios to source/target; noise between an idle phase's halves",
             row_format.format("class", *PHASES, "ratios", "noise", "samples")]
    for name, row in result["classes"].items():
        lines.append(row_format.format(
            name, *(format_phase(name, row[phase]) for phase in PHASES),
            "{source:.2f}/{target:.2f}".format(**row["ratios"]), f"{row['noise']:.2f}",
            min(row[phase]["count"] for phase in PHASES)))
    return "\n".join([*(lines if result["classes"] else []), (
        "to {policy}: {mb_per_s:.0f} MB/s for {seconds:.0f} s at {ratio:.2f}x; longest call "
        "{stall_ms:.0f} ms, idle {idle_stall_ms:.0f} ms; {verified_bytes} bytes verified"
    ).format(**result)])
