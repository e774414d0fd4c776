"""Checks creates, renames, links and unlinks against lookups and listings.

One client mutates a group of names, so the group passes through a known sequence of versions.
"""

import math
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from harness.history.client import DIRECTORY_GROUP_SUFFIX, NAME_DIRECTORY_COUNT, TREE_DIRECTORIES
from harness.history.log import Operation, Violation

MUTATION_KINDS = ("create", "rename", "exchange", "link", "unlink")


@dataclass
class Version:
    """The state of a group, which can be visible only between `start` and `end`."""

    files: dict[int, Operation]  # directory index -> the create of the file with that name
    start: float
    end: float = math.inf


def compute_versions(mutations: list[Operation]) -> list[Version]:
    versions = [Version({}, -math.inf)]
    for mutation in sorted(mutations, key=lambda mutation: mutation.id):
        files, index = dict(versions[-1].files), mutation.values["index"]
        if mutation.kind == "create":
            files[index] = mutation
        elif mutation.kind == "unlink":
            del files[index]
        elif mutation.kind == "exchange":
            source = mutation.values["source"]
            files[index], files[source] = files[source], files[index]
        else:
            files[index] = files[mutation.values["source"]]
            if mutation.kind == "rename":
                del files[mutation.values["source"]]
        if mutation.has_succeeded():
            versions[-1].end = mutation.end
        versions.append(Version(files, mutation.start))
    return versions


def select_versions(versions: list[Version], observation: Operation) -> list[Version]:
    return [version for version in versions
            if observation.overlaps_interval(version.start, version.end)]


def matches_lookup(version: Version, lookup: Operation) -> bool:
    create = version.files.get(lookup.values["index"])
    if lookup.error or not create:
        return bool(lookup.error) and not create and not lookup.values.get("opened")
    if lookup.values["inode"] != create.values.get("inode", lookup.values["inode"]):
        return False
    if lookup.values.get("final") and lookup.values["link_count"] != sum(
            file is create for file in version.files.values()):
        return False
    if "runs" not in lookup.values:
        return True
    runs = [tuple(run) for run in lookup.values["runs"]]
    if create.has_succeeded() and create.end < lookup.start:
        return runs == [(0, create.values["length"], create.id)]
    return all(write_id == create.id for _, _, write_id in runs)


def may_have_entered_removed_directory(versions: list[Version], lookup: Operation) -> bool:
    """A lookup in a directory group resolves two names. It finds no file if the directory that had
    the first name is removed before the second step, even if another has taken that name."""
    if (not lookup.error or lookup.values.get("opened")
            or not lookup.values["group"].endswith(DIRECTORY_GROUP_SUFFIX)):
        return False
    creates = [version.files.get(lookup.values["index"]) for version in versions]
    return any(create and create not in versions[-1].files.values() for create in creates)


def check_lookups(versions: list[Version], lookups: list[Operation]) -> Iterator[Violation]:
    for lookup in lookups:
        candidates = select_versions(versions, lookup)
        if not (any(matches_lookup(version, lookup) for version in candidates)
                or may_have_entered_removed_directory(candidates, lookup)):
            expected = [str(version.files.get(lookup.values["index"])) for version in candidates]
            yield Violation("namespace", f"{lookup}\n  expected one of {expected}")
            return
    # Nothing changes during the audit, so a mutation with an unknown outcome is whole or absent.
    finals = [lookup for lookup in lookups if lookup.values.get("final")]
    if finals and not any(all(matches_lookup(version, lookup) for lookup in finals)
                          for version in select_versions(versions, finals[0])):
        yield Violation("namespace", "the audit saw a partly applied mutation:\n  "
                        + "\n  ".join(map(str, finals)))


def check_listings(groups: dict[str, list[Version]], index: int,
                   listings: list[Operation]) -> Iterator[Violation]:
    """A listing has each name that exists throughout it once, and none that is absent."""
    listings.sort(key=lambda listing: listing.start)
    starts = [listing.start for listing in listings]
    name_counts: list[Counter[str]] = [Counter(listing.values["names"]) for listing in listings]
    for listing in listings:
        for group in listing.values["names"]:
            if not any(index in version.files
                       for version in select_versions(groups.get(group, []), listing)):
                yield Violation("namespace", f"group={group} does not exist, but is in {listing}")
    for group, versions in groups.items():
        last_end = max(version.end if index in version.files else 0 for version in versions)
        first, last = bisect_right(starts, versions[0].end), bisect_right(starts, last_end)
        for position in range(first, last):
            if name_counts[position][group] != 1 and all(
                    index in version.files
                    for version in select_versions(versions, listings[position])):
                yield Violation("namespace",
                                f"group={group} exists, but is not once in {listings[position]}")
                break


def check_names(operations: list[Operation]) -> Iterator[Violation]:
    mutations: dict[str, list[Operation]] = defaultdict(list)
    lookups: dict[str, list[Operation]] = defaultdict(list)
    for operation in operations:
        if operation.kind in MUTATION_KINDS:
            mutations[operation.values["group"]].append(operation)
            if operation.error in ("ENOENT", "EEXIST"):
                yield Violation("namespace", f"the precondition holds, but {operation}")
        elif operation.kind == "lookup" and (operation.has_succeeded()
                                             or operation.error == "ENOENT"):
            lookups[operation.values["group"]].append(operation)
    groups = {group: compute_versions(mutations[group]) for group in {*mutations, *lookups}}
    for group, versions in groups.items():
        yield from check_lookups(versions, lookups[group])
    for index in range(NAME_DIRECTORY_COUNT):
        yield from check_listings(groups, index, [
            listing for listing in operations if listing.kind == "list"
            and listing.has_succeeded()
            and listing.values["path"] == f"{listing.subject}/{index}"])


def check_tree(operations: list[Operation]) -> Iterator[Violation]:
    """Renames that formed a cycle would have disconnected their directories from the root."""
    for walk in operations:
        if walk.kind == "walk" and sorted(
                path.rsplit("/", 1)[1] for path in walk.values["paths"]) != list(TREE_DIRECTORIES):
            yield Violation("namespace", f"expected each of {TREE_DIRECTORIES} once in {walk}")


def check_working_directories(operations: list[Operation]) -> Iterator[Violation]:
    """A getcwd that fails is judged like any other failed call."""
    for call in operations:
        if call.kind == "open" and call.error == "ENOENT":
            yield Violation("namespace", f"the directory exists, but {call}")
        elif call.kind == "remove" and call.has_succeeded() and "is_refused" not in call.values:
            yield Violation("namespace", f"the directory is not empty, but {call}")
        elif call.kind == "getcwd" and call.has_succeeded() and not call.values[
                "absolute_path"].endswith(call.values["path"]):
            yield Violation("namespace", f"the directory never moves, but {call}")
