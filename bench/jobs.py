"""Drives the `workload` program: a checked data set and open-loop jobs on it."""

import json
import secrets
import subprocess
import time
from pathlib import Path
from typing import NamedTuple

from harness.cluster import BIN_DIRECTORY, Json

# Operations per second. Rewrites and appends are 4 KiB with fsync; reads bypass the page cache.
DEFAULT_RATES = {"read": 400.0, "rewrite": 100.0, "append": 100.0, "create": 100.0, "stat": 300.0}


class Call(NamedTuple):
    """One operation of a job. Times are in seconds, and `latency` counts from `scheduled_time`."""
    class_name: str
    scheduled_time: float
    latency: float
    thread_id: int


def get_time() -> float:
    """Read the clock of Call.scheduled_time."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


class Workload:
    """A context manager. `roots` is one directory as seen through each mount."""

    def __init__(self, roots: list[Path]) -> None:
        self.roots = roots
        self.process = subprocess.Popen([BIN_DIRECTORY / "workload"], stdin=subprocess.PIPE,
                                        stdout=subprocess.PIPE, text=True)

    def __enter__(self) -> "Workload":
        return self

    def __exit__(self, *exception: object) -> None:
        self.process.kill()
        self.process.communicate(timeout=60)

    def send_command(self, command: str, **arguments: object) -> Json:
        assert self.process.stdin and self.process.stdout
        print(json.dumps({"command": command, **arguments}), file=self.process.stdin, flush=True)
        reply: Json = json.loads(self.process.stdout.readline() or '{"error": "it exited"}')
        if "error" in reply:
            raise RuntimeError(f"workload command '{command}' failed: {reply['error']}")
        return reply

    def write_files(self, file_count: int, total_bytes: int, is_heavy_tailed: bool = False,
                    seed: int | None = None) -> None:
        """Write and sync the data set; without a seed its bytes are new on every run."""
        self.send_command("write", roots=[str(root) for root in self.roots], file_count=file_count,
                          total_bytes=total_bytes, is_heavy_tailed=is_heavy_tailed,
                          max_file_bytes=0,
                          seed=secrets.randbits(48) if seed is None else seed)

    def provide_small_files(self, file_count: int, max_file_bytes: int, directory: Path,
                            **options: object) -> None:
        """Write the data set through all roots, unless an earlier call has left it in place.

        `directory` keeps its seed and the files' attributes. `options` are further members of
        DataSetOptions in workload/data_set.h.
        """
        seed_path = directory / "seed"
        if not seed_path.exists():
            seed_path.write_text(str(secrets.randbits(48)))
        self.send_command("write", roots=[str(root) for root in self.roots], file_count=file_count,
                          total_bytes=0, is_heavy_tailed=False, max_file_bytes=max_file_bytes,
                          seed=int(seed_path.read_text()), status_path=str(directory / "statuses"),
                          **options)

    def start_jobs(self, rates: dict[str, float] = DEFAULT_RATES) -> None:
        self.send_command("start", rates=rates)

    def set_label(self, label: str) -> None:
        self.send_command("label", label=label)

    def stop_jobs(self) -> Json:
        """Return {label: {class: latency summary}}, or raise the first wrong answer or error."""
        return self.send_command("stop")

    def collect_calls(self) -> list[Call]:
        """Stop the jobs and return every call, or raise the first wrong answer or error."""
        return [Call(*fields) for fields in self.send_command("collect")["calls"]]

    def verify_files(self) -> int:
        """Check every byte and attribute through the last mount; return the byte count."""
        return int(self.send_command("verify")["verified_bytes"])
