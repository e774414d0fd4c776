"""Checks that the quota of QUOTA_USER is enforced, and that its usage is true.

One client logs each `quota` change. Its `is_exceeded` tells a limit below the size of a permanent
file from one that the workload cannot reach.
"""

import math
from collections.abc import Iterator

from harness.history.check_cluster import ClusterHistory
from harness.history.client import QUOTA_DELAY_SECONDS, is_quota_file
from harness.history.log import Operation, Violation


def compute_effective_time(cluster: ClusterHistory, change: Operation) -> float:
    """Return when `change` is certainly in force; refreshes pause while a shard is unreachable."""
    time = change.end
    while time < math.inf and (ends := [
            fault.end for fault in cluster.find_faults(time, time + QUOTA_DELAY_SECONDS)
            if fault.end > time and fault.values.get("delays_metadata", True)]):
        time = max(ends)
    return time + QUOTA_DELAY_SECONDS


def list_quota_states(cluster: ClusterHistory, start: float, end: float) -> set[bool]:
    """Return the values of `is_exceeded` that can be in force between `start` and `end`."""
    states = set()
    for change in reversed(cluster.by_kind["quota"]):
        if change.start < end:
            states.add(change.values["is_exceeded"])
            if change.has_succeeded() and compute_effective_time(cluster, change) < start:
                return states
    return states | {False}


def may_exceed_quota(cluster: ClusterHistory, path: str, start: float, end: float) -> bool:
    return is_quota_file(path) and True in list_quota_states(cluster, start, end)


def check_quota(cluster: ClusterHistory, has_unlogged_faults: bool) -> Iterator[Violation]:
    for growth in filter(Operation.has_succeeded, cluster.by_kind["grow"]):
        states = list_quota_states(cluster, growth.start, growth.end)
        if states == {True} and not has_unlogged_faults:
            yield Violation("quota", f"the owner was over its quota, but {growth}")
    for usage in filter(Operation.has_succeeded, cluster.by_kind["account"]):
        if usage.values["reported"] != usage.values["expected"]:
            yield Violation("quota", f"`exnode usage` differs from the owner's files: {usage}")
