"""Compares jobs' latencies in running and paused windows."""

import bisect
import itertools
import math
import random
import statistics
from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

from bench.jobs import Call
from harness.cluster import Json

STREAM_CLASSES = ("scan", "checkpoint")
PAUSED_PHASES = ("before", "after")
# The migration's start and the deletion of old copies count towards the longest call.
ACTIVE_PHASES = ("starting", "running", "draining")
RESAMPLE_COUNT = 200

# Sorted latencies in ms, by phase and class.
Cycle = dict[tuple[str, str], list[float]]


class Window(NamedTuple):
    cycle_index: int
    phase: str
    start_time: float
    end_time: float


def find_window(windows: list[Window], call: Call) -> Window | None:
    """Return the one of the sorted, disjoint `windows` in which `call` was scheduled."""
    index = bisect.bisect(windows, call.scheduled_time, key=lambda window: window.start_time) - 1
    return windows[index] if index >= 0 and call.scheduled_time < windows[index].end_time else None


def group_calls(calls: Iterable[Call], windows: list[Window]) -> list[Cycle]:
    cycles: dict[int, Cycle] = {window.cycle_index: defaultdict(list) for window in windows}
    for call in sorted(calls, key=lambda call: call.latency):
        if window := find_window(windows, call):
            cycles[window.cycle_index][window.phase, call.class_name].append(call.latency * 1e3)
    return list(cycles.values())


def pool_latencies(cycles: list[Cycle], phases: Iterable[str], class_name: str) -> list[float]:
    return sorted(itertools.chain.from_iterable(
        cycle.get((phase, class_name), []) for phase in phases for cycle in cycles))


def get_quantile(sorted_values: list[float], quantile: float) -> float:
    return sorted_values[math.ceil(quantile * len(sorted_values)) - 1]


def get_cost(class_name: str, latencies: list[float]) -> float:
    """Return the figure to compare: the p99, or for a stream the mean time of a transfer."""
    if not latencies:
        raise ValueError(f"class '{class_name}' has no sample in a phase; lengthen the run")
    if class_name in STREAM_CLASSES:
        return statistics.fmean(latencies)
    return get_quantile(latencies, 0.99)


def compute_control(cycles: list[Cycle], class_name: str) -> float:
    """Compare the even pauses with the odd ones; the result is at least 1.

    A pause consists of one cycle's `after` window and the next one's `before` window.
    """
    costs = [get_cost(class_name, sorted(pool_latencies(cycles[::2], [even_phase], class_name)
                                         + pool_latencies(cycles[1::2], [odd_phase], class_name)))
             for even_phase, odd_phase in itertools.permutations(PAUSED_PHASES)]
    return max(costs) / min(costs)


def resample_ratios(cycles: list[Cycle], class_name: str) -> list[float]:
    """Bootstrap whole cycles, because slow calls come in bursts. Every class gets the same draws.

    A draw that has no sample of a phase uses that phase's samples from all cycles.
    """
    generator = random.Random(0)
    ratios = []
    for _ in range(RESAMPLE_COUNT):
        draw = generator.choices(cycles, k=len(cycles))
        running, paused = (get_cost(class_name, pool_latencies(draw, phases, class_name)
                                    or pool_latencies(cycles, phases, class_name))
                           for phases in (("running",), PAUSED_PHASES))
        ratios.append(running / paused)
    return ratios


def get_interval(ratios: Iterable[float]) -> list[float]:
    """Return the central 90% interval."""
    sorted_ratios = sorted(ratios)
    return [get_quantile(sorted_ratios, 0.05), get_quantile(sorted_ratios, 0.95)]


def list_classes(cycles: list[Cycle], includes_streams: bool = False) -> list[str]:
    return sorted({name for cycle in cycles for _, name in cycle
                   if includes_streams or name not in STREAM_CLASSES})


def compare_longest_calls(cycles: list[Cycle]) -> Json:
    return {key: max(latency for name in list_classes(cycles)
                     for latency in pool_latencies(cycles, phases, name))
            for key, phases in [("longest_ms", ACTIVE_PHASES), ("idle_longest_ms", PAUSED_PHASES)]}


def compare_class(cycles: list[Cycle], class_name: str) -> Json:
    running = pool_latencies(cycles, ["running"], class_name)
    paused = pool_latencies(cycles, PAUSED_PHASES, class_name)
    running_ms, paused_ms = get_cost(class_name, running), get_cost(class_name, paused)
    return {"sample_count": min(len(running), len(paused)),
            "paused_p50_ms": get_quantile(paused, 0.5), "paused_ms": paused_ms,
            "running_p50_ms": get_quantile(running, 0.5), "running_ms": running_ms,
            "ratio": running_ms / paused_ms, "added_ms": running_ms - paused_ms,
            "control": compute_control(cycles, class_name)}


def compare_windows(cycles: list[Cycle]) -> Json:
    """Return each class's figures and the worst ones. Streams have too few calls for a control."""
    draws = {name: resample_ratios(cycles, name)
             for name in list_classes(cycles, includes_streams=True)}
    classes: Json = {name: {**compare_class(cycles, name), "interval": get_interval(ratios)}
                     for name, ratios in draws.items()}
    worst_class = max(classes, key=lambda name: float(classes[name]["ratio"]))
    return {"classes": classes, "worst_class": worst_class, "cycle_count": len(cycles),
            "ratio": classes[worst_class]["ratio"], "added_ms": classes[worst_class]["added_ms"],
            "interval": get_interval(max(draw) for draw in zip(*draws.values())),
            "control": max(classes[name]["control"] for name in list_classes(cycles)),
            **compare_longest_calls(cycles)}


def compute_committed_rate(windows: Iterable[Window], committed_bytes: float) -> float:
    """Return MB/s while the job was not paused. The copies that a pause discards do not count."""
    return committed_bytes / 1e6 / sum(window.end_time - window.start_time for window in windows
                                       if window.phase in ("starting", "running"))


def compare_uninterrupted(cycle: Cycle) -> Json:
    """Compare with the slower of the two idle windows, whose files are on different tiers."""
    def get_phase_cost(phase: str, name: str) -> float:
        return get_cost(name, pool_latencies([cycle], [phase], name))

    return {"ratio": max(get_phase_cost("running", name)
                         / max(get_phase_cost(phase, name) for phase in PAUSED_PHASES)
                         for name in list_classes([cycle])),
            **compare_longest_calls([cycle])}
