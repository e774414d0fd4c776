"""A local cluster started by `exnode cluster up`."""

import json
import os
import re
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, TypeVar

Json = dict[str, Any]
Value = TypeVar("Value")

BIN_DIRECTORY = Path(
    os.environ.get("EXNODE_BIN_DIR", Path(__file__).resolve().parents[1] / "build/release/bin"))
RELEASES_DIRECTORY = Path(
    os.environ.get("EXNODE_RELEASES_DIR", Path(__file__).resolve().parents[1] / "build/releases"))
# The released commit of each earlier metadata format version.
RELEASED_COMMITS = {1: "6163211", 2: "17f7a9b"}


def get_released_program(format_version: int) -> Path:
    """Return the `exnode` of the release with `format_version`, which `make releases` builds."""
    return RELEASES_DIRECTORY / RELEASED_COMMITS[format_version] / "build/release/bin/exnode"


def wait_until(predicate: Callable[[], Value], timeout: float, description: str,
               interval: float = 0.05) -> Value:
    """Return the first true value of `predicate`, or raise after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not (value := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout={timeout}s passed while waiting until {description}")
        time.sleep(interval)
    return value


def run_exnode(*arguments: object, check: bool = True, timeout: float = 240,
               accepts_critical: bool = False,
               **options: Any) -> "subprocess.CompletedProcess[str]":
    """Run the exnode command; `options` go to subprocess.run.

    With `accepts_critical`, `check` accepts a `status --json` whose health is critical.
    """
    command = [str(BIN_DIRECTORY / "exnode"), *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=timeout, **options)
    is_critical_status = (
        accepts_critical and result.returncode == 1
        and result.stdout and json.loads(result.stdout).get("health") == "critical")
    if check and result.returncode != 0 and not is_critical_status:
        raise RuntimeError(f"{command[:8]} exited with {result.returncode}: {result.stderr}")
    return result


def run_exnode_json(*arguments: object, **options: Any) -> Json:
    result: Json = json.loads(run_exnode(*arguments, "--json", **options).stdout)
    return result


def poll_status(mount: Path) -> Json:
    """Return the report of `exnode status`, for a caller that expects that it may be critical."""
    return run_exnode_json("status", "--mount", mount, accepts_critical=True)


def get_exnode(path: Path) -> Json:
    return run_exnode_json("show", path)


def migrate_paths(policy: str, *paths: Path, timeout: float = 240) -> Json:
    """Migrate `paths` recursively and wait; return the counts of files, bytes and seconds."""
    return run_exnode_json("migrate", *paths, "--policy", policy, "--recursive", "--wait",
                           timeout=timeout)


def fetch_metrics(address: str, timeout: float = 10) -> str:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{address}/metrics", timeout=timeout) as reply:
        return str(reply.read().decode())


def sum_samples(metrics: str, name: str) -> float:
    """Sum the samples of one metric in a Prometheus text, over its labels."""
    return sum(map(float, re.findall(rf"^{name}(?:{{.*}})? (\S+)$", metrics, re.M)))


class Cluster:
    """Use as a context manager, or call start and stop. `options` go to `exnode cluster up`."""

    def __init__(self, directory: Path, *options: object) -> None:
        self.directory = directory
        self.options = options
        self.mounts: list[Path] = []
        self.environment: dict[str, str] | None = None  # Of the daemons; None inherits it.

    def __enter__(self) -> "Cluster":
        self.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self.stop()

    def start(self) -> None:
        """Start the cluster, or every dead process of an existing one."""
        run_exnode("cluster", "up", self.directory, *self.options, env=self.environment)
        self.mounts = [self.directory / f"mnt{index}"
                       for index, _ in enumerate(self.list_processes(role="mount"))]

    def stop(self) -> None:
        run_exnode("cluster", "down", self.directory)

    def list_processes(self, **expected: object) -> list[Json]:
        """Return the rows of `exnode cluster status` whose fields equal `expected`."""
        processes = run_exnode_json("cluster", "status", self.directory)["processes"]
        return [process for process in processes
                if all(process[field] == value for field, value in expected.items())]

    def find_leader(self, shard: int) -> Json:
        return wait_until(lambda: [process for process in self.list_processes(role="meta")
                                   if shard in process["leader_of"]],
                          30, f"shard {shard} has a leader")[0]

    def kill_processes(self, processes: Iterable[Json]) -> None:
        """Send SIGKILL to all at once, and wait until they are gone."""
        pids = {process["pid"] for process in processes}
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not pids & {row["pid"] for row in self.list_processes(running=True)},
                   30, f"processes {pids} have exited")

    def start_processes(self, processes: Iterable[Json]) -> None:
        for process in processes:
            run_exnode("cluster", "start", self.directory, process["name"], env=self.environment)

    def run_fsck(self) -> Json:
        result: Json = json.loads(run_exnode("fsck", self.mounts[0], "--json", check=False).stdout)
        return result

    def read_log(self, name: str) -> str:
        return (self.directory / "logs" / f"{name}.log").read_text()

    def sum_metric(self, metric: str, **expected: object) -> float:
        """Sum a Prometheus metric over its labels and the running processes that match."""
        return sum(sum_samples(fetch_metrics(process["metrics_address"]), metric)
                   for process in self.list_processes(running=True, **expected))
