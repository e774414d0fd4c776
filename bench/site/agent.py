"""One host's part of a measurement: its daemons' counters and, on a client, the jobs."""

import contextlib
import re
import shutil
import tomllib
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.jobs import Call, Workload, get_time
from bench.measurement import get_cpu_seconds
from harness.cluster import Json, fetch_metrics

DEPOT_SAMPLES = {
    "appended_bytes": 'exnode_depot_bytes_total{operation="append",priority="migration"}',
    "read_count": 'exnode_depot_request_seconds_count{operation="read",priority="foreground"}',
    "used_bytes": "exnode_depot_used_bytes"}
# These may appear only with their first increment.
MIGRATOR_SAMPLES = {"abandoned_count": "exnode_client_append_stalls_total",
                    "copied_bytes": "exnode_migrator_copied_bytes_total",
                    "swapped_bytes": "exnode_migrator_swapped_bytes_total"}


def load_configs(deployment: Path, host: str, role: str) -> list[Json]:
    return [tomllib.loads(path.read_text())
            for path in sorted(deployment.glob(f"{host}/{role}/*/config.toml"))]


def find_sample(metrics: str, sample: str) -> float | None:
    match = re.search(rf"^{re.escape(sample)} (\S+)$", metrics, re.M)
    return float(match[1]) if match else None


class Agent:
    METHODS = ("get_time", "read_counters", "write_files", "start_jobs", "collect_calls",
               "verify_files", "remove_files")

    def __init__(self, deployment: Path, host: str, log_directory: Path) -> None:
        self.host = host
        self.depots = load_configs(deployment, host, "depot")
        self.migrators = load_configs(deployment, host, "migrator")
        self.mounts = load_configs(deployment, host, "mount")
        self.processes = [{"pid": int((log_directory / f"{config['name']}.pid").read_text())}
                          for config in load_configs(deployment, host, "*")]
        self.cleanup = contextlib.ExitStack()

    def get_time(self) -> float:
        return get_time()

    def read_counters(self) -> dict[str, float]:
        counters = defaultdict(float, cpu_seconds=get_cpu_seconds(self.processes))
        for depot in self.depots:
            metrics = fetch_metrics(depot["metrics_address"])
            for key, sample in DEPOT_SAMPLES.items():
                if (value := find_sample(metrics, sample)) is None:
                    raise RuntimeError(f"depot {depot['name']} does not export {sample}")
                counters[key] += value
                counters[f"{depot['tier']}_{key}"] += value
        for migrator in self.migrators:
            metrics = fetch_metrics(migrator["metrics_address"])
            for key, sample in MIGRATOR_SAMPLES.items():
                counters[key] += find_sample(metrics, sample) or 0
        return counters

    def write_files(self, directory: str, mebibytes: int) -> None:
        root = Path(self.mounts[0]["mount_point"], directory, self.host)
        self.workload = self.cleanup.enter_context(Workload([root]))
        self.workload.write_files(mebibytes, mebibytes << 20, is_heavy_tailed=True)

    def start_jobs(self, rates: dict[str, float]) -> None:
        self.workload.start_jobs(rates)

    def collect_calls(self) -> list[Call]:
        return self.workload.collect_calls()

    def verify_files(self) -> int:
        return self.workload.verify_files()

    def remove_files(self) -> None:
        self.cleanup.close()
        with ThreadPoolExecutor(16) as executor:
            list(executor.map(shutil.rmtree, self.workload.roots[0].iterdir()))
        self.workload.roots[0].rmdir()
