"""Checks the permission decisions on one file or directory against its ACL, which names at most
one `reader`."""

from collections.abc import Iterator

from harness.history.check_files import check_attribute_values, list_current_values
from harness.history.log import Operation, Violation


def check_access(operations: list[Operation]) -> Iterator[Violation]:
    """Check all operations on one path, for which assign_saved_times has run."""
    yield from check_attribute_values(operations, "setacl")
    changes = [change for change in operations if change.kind == "setacl"]
    for access in operations:
        if access.kind == "access" and access.has_succeeded():
            readers = list_current_values(changes, "setacl", access)
            if access.values["is_granted"] not in {reader == access.values["user"]
                                                   for reader in readers}:
                yield Violation("access", f"the ACL names one of {readers}, but {access}")
