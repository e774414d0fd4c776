"""Runs the steps on one host of a running harness.deployment, and records its counters.

Start it with the same options on every host; each needs a mount. A host without a depot or a
metadata node is a client, and runs jobs. The hosts' clocks must agree. A wrong byte fails its host.
bench.breakdown.report turns the records of all hosts into tables.
"""

import argparse
import gzip
import json
import shutil
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from bench import host_load
from bench.breakdown.counters import HostCounters, sum_metrics
from bench.breakdown.disk_limit import transfer_file
from bench.breakdown.windows import record_cycles
from bench.jobs import Workload, get_time
from bench.multi_host import MIB, Group, migrate_tree
from bench.site.agent import load_configs
from bench.site.coordinator import JOB_RATES, print_progress
from bench.site.host import list_hosts
from bench.site.options import parse_positive
from harness.cluster import BIN_DIRECTORY, Json, run_exnode_json, wait_until
from harness.deployment import ROLES

# From the last host's arrival to a phase's start. The exchange's own calls are older by then than
# the 2 s for which migrators regard a mount as active.
START_DELAY_SECONDS = 5
STEPS = ["hardware", "alone", "jobs", "windows"]
CODING_FACTOR = 4  # Times --mebibytes, since this phase is the fastest.
# A host has released its old copies when its `ssd` depots hold this share of their former bytes.
RELEASED_SHARE = 0.1
RELEASE_TIMEOUT_SECONDS = 180


def get_host_role(deployment: Path, host: str) -> str:
    if load_configs(deployment, host, "depot"):
        return "storage"
    return "meta" if load_configs(deployment, host, "meta") else "client"


class Host:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.configs = {role: load_configs(options.deployment, options.host, role)
                        for role in ROLES}
        roles = {host: get_host_role(options.deployment, host)
                 for host in list_hosts(options.deployment)}
        self.role = roles[options.host]
        self.client_count = list(roles.values()).count("client")
        self.storage_count = list(roles.values()).count("storage")
        if not self.client_count or list_hosts(options.deployment, "mount") != list(roles):
            raise SystemExit(f"{options.deployment} needs a client, and a mount on every host")
        hosts = sorted(roles, key=roles.__getitem__)  # Rank 0 is a client.
        self.group = Group(Path(self.configs["mount"][0]["mount_point"], options.run_name),
                           hosts.index(options.host), len(hosts), options.interface)
        self.counters = HostCounters(self.configs, options.interface, options.device)

    def write_record(self, record: Json) -> None:
        with gzip.open(self.options.output, "at") as output:
            print(json.dumps({"host": self.options.host, "role": self.role, **record}), file=output)

    def record_phase(self, name: str, run_part: Callable[[], Json] | None,
                     delay: float = START_DELAY_SECONDS) -> None:
        """Start `run_part` on all hosts at once, and sample the counters until the last is done."""
        start_time = max(self.group.exchange_values(time.time())) + delay
        initial_metrics = self.counters.read_metrics()
        print_progress(name)
        with host_load.record_samples(self.counters.read_sample) as samples:
            part = {}
            if run_part:
                time.sleep(max(start_time - time.time(), 0))
                part = {**run_part(), "end_time": time.time()}
            self.group.exchange_values()
        samples.append(self.counters.read_sample())
        self.write_record({
            "phase": name, "start_time": start_time, **part,
            "depot_count": len(self.configs["depot"]),
            "metrics": {key: increase for key, value in self.counters.read_metrics().items()
                        if (increase := value - initial_metrics.get(key, 0))},
            "samples": {key: [round(sample.get(key, 0), 3) for sample in samples]
                        for key in samples[-1]}})

    def record_storage_phase(self, name: str, transfer_bytes: Callable[[], int],
                             delay: float = START_DELAY_SECONDS) -> None:
        self.record_phase(name, (lambda: {"bytes": transfer_bytes()})
                          if self.role == "storage" else None, delay)

    def measure_hardware(self) -> None:
        mebibytes: int = self.options.mebibytes
        coded_mebibytes = CODING_FACTOR * mebibytes

        def encode_bytes() -> int:
            subprocess.run([BIN_DIRECTORY / "coding_limit", f"--mebibytes={coded_mebibytes}"],
                           check=True)
            return coded_mebibytes * MIB

        address = (host_load.start_sink(self.options.host, self.options.port)
                   if self.role == "storage" else None)
        entries = self.group.exchange_values(address)
        addresses = [entry for entry in entries if entry]
        self.record_storage_phase("hardware/network", lambda: host_load.send_to_sinks(
            addresses, addresses.index(entries[self.group.rank]), mebibytes))
        self.record_storage_phase("hardware/coding", encode_bytes)
        path = self.options.scratch_directory / f"{self.options.host}.disk-limit"
        self.record_storage_phase("hardware/disk write",
                                  lambda: transfer_file(path, mebibytes, is_write=True))
        self.record_storage_phase("hardware/disk read",
                                  lambda: transfer_file(path, mebibytes, is_write=False))
        path.unlink(missing_ok=True)

    def sum_used_bytes(self, tier: str) -> float:
        depots = [config for config in self.configs["depot"] if config["tier"] == tier]
        return sum(sum_metrics(depots, "exnode_depot_used_bytes").values())

    def wait_for_release(self, tier: str, initial_bytes: float) -> int:
        wait_until(lambda: self.sum_used_bytes(tier) <= RELEASED_SHARE * initial_bytes,
                   RELEASE_TIMEOUT_SECONDS, f"tier '{tier}' has released its bytes", 1)
        return round(initial_bytes)

    def migrate_files(self, directory: Path) -> Json:
        """Return the job's totals, and its state in each second."""
        states = []
        with ThreadPoolExecutor() as executor:
            future = executor.submit(migrate_tree, "capacity", directory)
            while not wait([future], 1).done:
                jobs = run_exnode_json("job", "list", "--mount", directory)["jobs"]
                states += [{"time": time.time(), **job} for job in jobs
                           if job["state"] == "running"]
        print(json.dumps(future.result()), flush=True)
        return {**future.result(), "job_states": states}

    def record_idle_phase(self, name: str) -> None:
        def wait_idly() -> Json:
            time.sleep(self.options.idle_seconds)
            return {}

        self.record_phase(name, wait_idly)

    def measure_migration(self, step: str) -> None:
        """Write a new data set, migrate it, verify it and delete it."""
        has_files, has_jobs = self.role != "meta", step != "alone"
        runs_jobs = has_jobs and self.role == "client"
        root = self.group.root / step / self.options.host
        with Workload([root]) as workload:
            def write_files() -> Json:
                workload.write_files(self.options.files, self.options.mebibytes * MIB,
                                     is_heavy_tailed=True)
                return {"bytes": self.options.mebibytes * MIB}

            self.record_phase(f"{step}/write", write_files if has_files else None)
            mirror_bytes = self.sum_used_bytes("ssd")
            if runs_jobs:
                workload.start_jobs({name: rate * self.options.load / self.client_count
                                     for name, rate in JOB_RATES.items()})
            # Jobs warm up. Without jobs, links stay paced for about 20 s after the last write.
            time.sleep(self.options.idle_seconds)
            if step == "jobs":
                self.record_idle_phase(f"{step}/before")
            if step == "windows":
                self.record_phase(f"{step}/cycles", None if self.group.rank else lambda: (
                    record_cycles(root.parent, self.options, self.storage_count)))
            else:
                self.record_phase(f"{step}/migrate", None if self.group.rank else lambda: (
                    self.migrate_files(root.parent)))
            self.record_storage_phase(f"{step}/release",
                                      lambda: self.wait_for_release("ssd", mirror_bytes), delay=0)
            if step == "jobs":
                self.record_idle_phase(f"{step}/after")
            if runs_jobs:
                offset = time.time() - get_time()
                self.write_record({"calls": [
                    [call.class_name, round(call.scheduled_time + offset, 2),
                     round(call.latency, 5)] for call in workload.collect_calls()]})
            self.record_phase(f"{step}/verify", (lambda: {"bytes": workload.verify_files()})
                              if has_files else None)
        coded_bytes = self.sum_used_bytes("capacity")
        self.group.exchange_values()
        if has_files:
            shutil.rmtree(root)
        self.wait_for_release("capacity", coded_bytes)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("deployment", type=Path, help="the directory of harness.deployment")
    parser.add_argument("host", help="this host's name in it")
    parser.add_argument("--run-name", required=True, help="of a new directory on the mount")
    parser.add_argument("--output", type=Path, required=True, help="appends to this *.jsonl.gz")
    parser.add_argument("--steps", nargs="+", choices=STEPS, default=STEPS,
                        help="`alone` has no jobs; `windows` pauses the migration repeatedly")
    parser.add_argument("--window-seconds", type=parse_positive, default=4,
                        help="of a running window, and of a pause")
    parser.add_argument("--window-rates", nargs="+", type=float, default=[0],
                        help="MB/s for each storage host, in random order; 0 is no limit")
    parser.add_argument("--interface", required=True, help="the network interface to observe")
    parser.add_argument("--device", required=True, help="the depots' disk, in /sys/class/block")
    parser.add_argument("--scratch-directory", type=Path, required=True, help="on that disk")
    parser.add_argument("--port", type=int, default=7100, help="for the plain TCP transfer")
    parser.add_argument("--mebibytes", type=int, default=3072, help="of each host's files")
    parser.add_argument("--files", type=int, default=768, help="of each host")
    parser.add_argument("--load", type=parse_positive, default=1,
                        help="the default of 1 is 1,000 calls a second in all")
    parser.add_argument("--idle-seconds", type=parse_positive, default=25,
                        help="after the write, and of the jobs' references before and after")
    options = parser.parse_args()
    if options.host not in list_hosts(options.deployment):
        parser.error(f"{options.deployment} has no host '{options.host}'")
    if len(set(options.steps)) < len(options.steps):
        parser.error(f"--steps={options.steps} repeats a step; start another run instead")
    host = Host(options)
    for step in options.steps:
        if step == "hardware":
            host.measure_hardware()
        else:
            host.measure_migration(step)
    print_progress("done")


if __name__ == "__main__":
    main()
