"""Checks a file's policy and layout against the policy changes, which one client makes in turn."""

import math
from collections import Counter
from collections.abc import Iterator

from harness.history.check_cluster import ClusterHistory
from harness.history.log import Operation, Violation

# The policies of `exnode cluster up`: data count, parity count, tier.
LAYOUTS = {"mirror": (1, 2, "ssd"), "capacity": (6, 3, "capacity"), "archive": (10, 4, "archive")}
STAGING_TIER = "ssd"  # each staged copy is on this tier or on the policy's own
# After one of these has succeeded, the file has its policy, and no rule changes that. A `job` may
# be cancelled before it reaches the file, and a `policy unset` hands the file to the rules.
EXPLICIT_KINDS = ("migrate", "policy set", "policy attribute")


def check_policy(operations: list[Operation], cluster: ClusterHistory) -> Iterator[Violation]:
    """Check all operations on one path, for which assign_saved_times has run."""
    path = operations[0].subject
    changes = sorted((change for subject in {"", path.rsplit("/", 1)[0], path}
                      for change in cluster.policy_changes.get(subject, [])),
                     key=lambda change: change.start)
    unlink_time = min((unlink.start for unlink in operations if unlink.kind == "unlink"),
                      default=math.inf)
    for operation in filter(Operation.has_succeeded, operations):
        if operation.kind in ("show", "getpolicy") and operation.end < unlink_time:
            policy = operation.values.get("output", operation.values)["policy"]
            candidates = select_changes(changes, operation.start, operation.end)
            if policy not in list_policies(candidates):
                yield Violation("policy", f"{operation} has policy={policy} after {candidates[0]}")
        if operation.kind == "show":
            yield from check_layout(operation)
            yield from check_migration_result(operation, changes, operations)
        elif operation.kind == "append" and any(
                outage.start + cluster.clock_skew < operation.start
                and operation.saved < outage.start + outage.duration < math.inf
                for outage in cluster.by_kind["outage"]):
            policies = list_policies(select_changes(changes, operation.start, operation.saved))
            if "mirror" not in policies:
                yield Violation("P4", f"{policies} could not be met, but {operation}")


def select_changes(changes: list[Operation], start: float, end: float) -> list[Operation]:
    """Return the changes whose policy can be a file's between `start` and `end`: the last explicit
    one that succeeded before, and all later ones. Return none if none had succeeded."""
    for index in reversed(range(len(changes))):
        change = changes[index]
        if change.kind in EXPLICIT_KINDS and change.has_succeeded() and change.end < start:
            return [change for change in changes[index:] if change.start < end]
    return []


def list_policies(candidates: list[Operation]) -> set[str]:
    if not candidates:
        return {*LAYOUTS, "created"}
    policies = {change.values["policy"] for change in candidates if change.kind != "policy unset"}
    # The rules move files only among the default policies.
    if policies & LAYOUTS.keys() and any(change.kind == "policy unset" for change in candidates):
        policies.update(LAYOUTS)
    return policies


def get_layout_name(policy: str) -> str:
    return "capacity" if policy == "created" else policy


def classify_segment(data_count: int, parity_count: int,
                     fragments: list[list[str]]) -> tuple[str, bool] | None:
    """Return the policy that a segment conforms to and whether it is staged, or None."""
    depots, tiers, rooms = (Counter(column) for column in zip(*fragments))
    if not len(depots) == len(fragments) == data_count + parity_count:
        return None
    for policy, layout in LAYOUTS.items():
        is_staged = (data_count, parity_count, *tiers) != layout
        if is_staged and ((data_count, parity_count) != (1, layout[1])
                          or not tiers.keys() <= {STAGING_TIER, layout[2]}):
            continue
        if policy != "archive" or max(rooms.values()) <= (len(fragments) + 1) // 2:
            return policy, is_staged
    return None


def check_layout(show: Operation) -> Iterator[Violation]:
    exnode = show.values["output"]
    classes = {segment[0]: classify_segment(*segment[1:]) for segment in exnode["segments"]}
    previous_end = 0
    for offset, length, segment_id in exnode["extents"]:
        segment_class = classes.get(segment_id)
        if offset < previous_end or length <= 0:
            yield Violation("integrity", f"extents overlap at offset={offset} in {show}")
        elif not segment_class or (
                exnode["compliant"] and segment_class[0] != get_layout_name(exnode["policy"])):
            segments = [segment for segment in exnode["segments"] if segment[0] == segment_id]
            yield Violation("P4", f"{segments} does not match policy={exnode['policy']} with "
                            f"compliant={exnode['compliant']} in {show}")
            return
        previous_end = offset + length


def check_migration_result(show: Operation, changes: list[Operation],
                           operations: list[Operation]) -> Iterator[Violation]:
    """After `migrate --wait`, a file complies, and only bytes saved since the call are staged."""
    candidates = select_changes(changes, show.start, show.end)
    if len(candidates) != 1 or candidates[0].kind != "migrate":
        return
    migration, exnode = candidates[0], show.values["output"]
    if exnode["policy"] != migration.values["policy"] or not exnode["compliant"]:
        yield Violation("P4", f"{show} has policy={exnode['policy']} and "
                        f"compliant={exnode['compliant']} after {migration}")
    elif any(classify_segment(*segment[1:]) == (get_layout_name(exnode["policy"]), True)
             for segment in exnode["segments"]) and not any(
            write.kind in ("write", "append") and write.saved >= migration.start
            and write.start < show.end for write in operations):
        yield Violation("P4", f"{show} has staged bytes that were saved before {migration}")
