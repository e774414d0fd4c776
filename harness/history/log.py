"""The history format: one JSON line when an operation is invoked, one when it completes."""

import errno
import json
import math
import secrets
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

FORMAT_VERSION = 1
Json = dict[str, Any]


@dataclass(slots=True)
class Operation:
    """Times are in seconds. `end` includes the clock skew bound, so that `a.end < b.start`
    proves that a completed before b was invoked. It is infinite if no completion was logged."""

    id: int
    kind: str
    subject: str
    mount: str
    start: float
    end: float = math.inf
    error: str | None = None
    values: Json = field(default_factory=dict)
    duration: float = math.inf
    # When a mutation was certainly committed; infinite if it may apply at any time or never.
    saved: float = math.inf

    def has_succeeded(self) -> bool:
        return self.error is None and self.end < math.inf

    def overlaps_interval(self, start: float, end: float) -> bool:
        return self.start <= end and start <= self.end

    def __str__(self) -> str:
        values = {key: value for key, value in self.values.items() if len(str(value)) < 200}
        return (f"{self.kind}(id={self.id} {self.subject} mount={self.mount} "
                f"start={self.start:.6f} end={self.end:.6f} saved={self.saved:.6f} "
                f"error={self.error} {values})")


@dataclass(frozen=True)
class Violation:
    promise: str  # a key of PROMISES
    message: str


class Log:
    """The log of one thread. `directory` must be outside the file system under test."""

    def __init__(self, directory: Path, mount: str) -> None:
        self.client_id = secrets.randbits(31) + 1
        self.next_id = self.client_id << 32
        directory.mkdir(parents=True, exist_ok=True)
        self.file = open(directory / f"{self.client_id:08x}.jsonl", "xb", buffering=0)
        self.write_line({"version": FORMAT_VERSION, "mount": mount})

    def write_line(self, line: Json) -> None:
        self.file.write(json.dumps(line, separators=(",", ":")).encode() + b"\n")

    @contextmanager
    def record_operation(self, kind: str, subject: str = "", **arguments: object) -> Iterator[Json]:
        """Log the enclosed block under ID `next_id`, with the results that it puts in the dict."""
        result: Json = {"id": self.next_id}
        self.next_id += 1
        self.write_line({**result, "kind": kind, "subject": subject, "start": time.time(),
                         **arguments})
        try:
            yield result
        except OSError as error:
            result["error"] = errno.errorcode.get(error.errno or 0, str(error))
            self.write_line({**result, "end": time.time()})
            raise
        self.write_line({**result, "end": time.time()})

    def record_event(self, kind: str, subject: str = "", **values: object) -> None:
        with self.record_operation(kind, subject, **values):
            pass


def read_operations(path: Path, clock_skew: float) -> Iterator[Operation]:
    """Yield the operations of one log in order of completion, then those that never completed."""
    pending: dict[int, Operation] = {}
    with path.open("rb") as file:
        # A recorder that was killed can leave a partial last line.
        lines = (json.loads(line) for line in file if line.endswith(b"\n"))
        header: Json = next(lines, {"version": FORMAT_VERSION})
        if header.get("version") != FORMAT_VERSION:
            raise ValueError(f"{path} has version={header.get('version')}, not {FORMAT_VERSION}")
        for line in lines:
            operation_id = line.pop("id")
            if "start" in line:
                pending[operation_id] = Operation(
                    operation_id, line.pop("kind"), line.pop("subject"), header["mount"],
                    line.pop("start"), values=line)
                continue
            operation = pending.pop(operation_id)
            end = line.pop("end")
            operation.end, operation.duration = end + clock_skew, end - operation.start
            operation.error = line.pop("error", None)
            operation.values.update(line)
            yield operation
    yield from pending.values()
