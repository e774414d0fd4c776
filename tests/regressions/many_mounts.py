"""Counters, CPU affinity and simultaneous calls for the tests with many mounts."""

import collections
import contextlib
import multiprocessing
import os
import re
import subprocess
import time
import urllib.request
from pathlib import Path

from support import check_precondition, make_depot_option, run_workers

REQUEST_PATTERN = re.compile(r'exnode_meta_request_seconds_count\{operation="(\w+)"\}')
COUNTER_NAMES = {"exnode_meta_revocations_total": "revocations",
                 "exnode_meta_relayed_requests_total": "relayed"}
LOG_PATTERNS = {"elections": "leads term", "quorum_losses": "no majority has responded",
                "depots_down": "becomes DEPOT_STATE_DOWN"}


def create_cluster(cluster, mount_count, *options, lease_seconds=30):
    cluster.create("--no-throttle", "--depot-capacity=512MiB", make_depot_option(6),
                   "--migrators=1", *options, mount_count=mount_count, lease_seconds=lease_seconds)


def list_role_processes(cluster, role):
    return [process for process in cluster.get_processes().values() if process["role"] == role]


def fetch_metrics(process):
    """Returns the samples of `process` by name and labels, without histogram buckets."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{process['metrics_address']}/metrics", timeout=60) as response:
        lines = response.read().decode().splitlines()
    rows = (line.rsplit(" ", 1) for line in lines if line[:1] != "#" and "_bucket" not in line)
    return {name: float(value) for name, value in rows}


def count_events(cluster, meta_processes):
    """Returns the requests by operation, and the events of COUNTER_NAMES and LOG_PATTERNS."""
    counts = collections.Counter()
    for process in meta_processes:
        for name, value in fetch_metrics(process).items():
            if match := REQUEST_PATTERN.fullmatch(name):
                counts[match[1]] += int(value)
            elif name in COUNTER_NAMES:
                counts[COUNTER_NAMES[name]] += int(value)
    logs = cluster.read_logs("meta*")
    counts.update({name: logs.count(pattern) for name, pattern in LOG_PATTERNS.items()})
    return counts


def list_threads(pid):
    return list(map(int, os.listdir(f"/proc/{pid}/task")))


def pin_process(pid, cores):
    """Sets the CPU affinity of each thread of `pid`."""
    for thread_id in list_threads(pid):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(thread_id, cores)


@contextlib.contextmanager
def limit_cpu_share(cluster, slow_processes, competitor_count):
    """Pins `slow_processes` to one core beside `competitor_count` busy loops; the rest avoid it."""
    slow_core, *other_cores = sorted(os.sched_getaffinity(0))
    check_precondition(len(other_cores) >= 3, f"{other_cores=}, expected at least 3")
    slow_pids = {process["pid"] for process in slow_processes}
    for process in cluster.get_processes().values():
        pin_process(process["pid"], {slow_core} if process["pid"] in slow_pids else other_cores)
    os.sched_setaffinity(0, other_cores)
    # With sched_autogroup_enabled, the CPU is shared among sessions. The loop ends with its parent.
    loop = f"while [ -d /proc/{os.getpid()} ]; do :; done"
    competitors = [subprocess.Popen(["taskset", "-c", str(slow_core), "sh", "-c", loop],
                                    start_new_session=True) for _ in range(competitor_count)]
    try:
        yield
    finally:
        for competitor in competitors:
            competitor.kill()
            competitor.wait()
        os.sched_setaffinity(0, [slow_core, *other_cores])


def read_cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_anonymous_mib(pid):
    return int(re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) / 1024


def run_simultaneously(function, worker_count, prepare=lambda index: None):
    """Runs `prepare(index)` in each worker, and then `function(index)` in all at one instant."""
    barrier = multiprocessing.Barrier(worker_count)
    start_time = multiprocessing.RawValue("d", 0)

    def run_worker(index):
        prepare(index)
        if barrier.wait(90) == 0:
            start_time.value = time.monotonic() + 1
        while start_time.value == 0:
            time.sleep(0.1)
        time.sleep(max(0, start_time.value - time.monotonic()))
        return function(index)

    check_precondition(worker_count > 0, f"{worker_count=}")
    return run_workers(run_worker, worker_count)
