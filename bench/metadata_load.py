"""Drives the `metadata_load` program; see metadata_load.cpp."""

import json
import resource
import subprocess
from pathlib import Path

from harness.cluster import BIN_DIRECTORY, Json


class MetadataLoad:
    """`client_count` clients with the addresses and certificate of the mount file `config_path`."""

    def __init__(self, config_path: Path, client_count: int, thread_count: int = 4) -> None:
        _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
        self.process = subprocess.Popen(
            [BIN_DIRECTORY / "metadata_load", config_path, "--threads", str(thread_count)],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.connect_seconds = self.run_command("connect", client_count=client_count)["seconds"]
        self.file_count = self.run_command("list")["file_count"]

    def __enter__(self) -> "MetadataLoad":
        return self

    def __exit__(self, exception_type: object, *exception: object) -> None:
        if exception_type is not None:
            self.process.kill()
        self.process.communicate()

    def start_command(self, command: str, **arguments: object) -> None:
        print(json.dumps({"command": command, **arguments}), file=self.process.stdin, flush=True)

    def read_result(self) -> Json:
        assert self.process.stdout is not None
        if not (line := self.process.stdout.readline()):
            raise RuntimeError(f"metadata_load exited with {self.process.wait()}")
        result: Json = json.loads(line)
        return result

    def run_command(self, command: str, **arguments: object) -> Json:
        self.start_command(command, **arguments)
        return self.read_result()
