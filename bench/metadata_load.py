"""Drives the `metadata_load` program; see metadata_load.cpp."""

import json
import resource
import subprocess
from pathlib import Path
from typing import Any

from harness.cluster import BIN_DIRECTORY, Json

CLIENTS_PER_PROCESS = 400
SUMMED_FIELDS = {"count", "calls_per_s"}


def merge_results(results: list[Any], field: str = "") -> Any:
    """Add counts and rates; of every other number, percentiles included, keep the largest."""
    if not isinstance(results[0], dict):
        return sum(results) if field in SUMMED_FIELDS else max(results)
    return {name: merge_results([result[name] for result in results if name in result], name)
            for name in sorted(set().union(*results))}


class MetadataLoad:
    """`client_count` clients with the addresses and certificate of the mount file `config_path`."""

    def __init__(self, config_path: Path, client_count: int) -> None:
        _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
        process_count = -(-client_count // CLIENTS_PER_PROCESS)
        self.processes = [
            subprocess.Popen([BIN_DIRECTORY / "metadata_load", config_path, "--threads", "2"],
                             stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
                             start_new_session=True) for _ in range(process_count)]
        self.connect_seconds = self.run_command(
            "connect", client_count=client_count // process_count)["seconds"]
        self.file_count = self.run_command("list")["file_count"]

    def __enter__(self) -> "MetadataLoad":
        return self

    def __exit__(self, exception_type: object, *exception: object) -> None:
        for process in self.processes:
            if exception_type is not None:
                process.kill()
            process.communicate()

    def start_command(self, command: str, rate: float = 0, **arguments: object) -> None:
        """Start `command` in every process; they share `rate`."""
        line = json.dumps({"command": command, "rate": rate / len(self.processes), **arguments})
        for process in self.processes:
            print(line, file=process.stdin, flush=True)

    def read_result(self) -> Json:
        results = []
        for process in self.processes:
            assert process.stdout is not None
            if not (line := process.stdout.readline()):
                raise RuntimeError(f"metadata_load exited with {process.wait()}")
            results.append(json.loads(line))
        result: Json = merge_results(results)
        return result

    def run_command(self, command: str, rate: float = 0, **arguments: object) -> Json:
        self.start_command(command, rate, **arguments)
        return self.read_result()
