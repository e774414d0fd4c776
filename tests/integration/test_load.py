"""`exnode top`, connected mounts, lock holders, users' limits and the dashboard."""

import fcntl
import json
import math
import os
import shutil
import socket
import statistics
import subprocess
import time
import urllib.parse
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest
from support import MIB, generate_bytes, repeat_calls

from harness.cluster import migrate_paths, wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="acting as other users needs root")

DASHBOARD_PATH = Path(__file__).resolve().parents[2] / "packaging/grafana-dashboard.json"
LIMIT_DELAY_SECONDS = 3  # As documented, for a load that spreads to further mounts.
# Each line on standard input gets the number of finished calls.
LOAD_SCRIPT = """
import os, sys, threading
descriptor, size = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT), int(sys.argv[2])
os.write(descriptor, bytes(size))
call_count = 0
def repeat_call():
    global call_count
    while True:
        os.pread(descriptor, size, 0) if size else os.fchmod(descriptor, 0o600 | call_count % 2)
        call_count += 1
threading.Thread(target=repeat_call, daemon=True).start()
for line in sys.stdin:
    print(call_count, flush=True)
"""


@contextmanager
def run_load(path, user, read_size=0, job=None):
    """Change the mode of `path` in a loop, or read `read_size` bytes of it."""
    path.parent.chmod(0o777)
    with subprocess.Popen(["/usr/bin/python3", "-c", LOAD_SCRIPT, path, str(read_size)],
                          user=user, group=user, env={"SLURM_JOB_ID": job} if job else {},
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as process:
        yield process


def count_calls(processes):
    for process in processes:
        process.stdin.write(b"\n")
    return sum(int(process.stdout.readline()) for process in processes)


def measure_call_rate(processes, seconds=2):
    start_time = time.monotonic()
    start_count = count_calls(processes)
    time.sleep(seconds)
    return (count_calls(processes) - start_count) / (time.monotonic() - start_time)


def wait_for_load(cluster, predicate, *options):
    def check_load():
        load = cluster.query_json("top", "--once", *options)
        return predicate(load) and load
    return wait_until(check_load, 30, "top shows the expected load", 0.2)


def find_user(load, uid):
    return next((row for row in load["users"] if row["uid"] == uid), {})


def test_top_attributes_load_also_after_failover(cluster):
    with (run_load(cluster.mounts[0] / "a", 6001, job="4711"),
          run_load(cluster.mounts[1] / "b", 6002, read_size=MIB)):
        for has_failover in (False, True):
            if has_failover:
                cluster.kill_processes([cluster.find_leader(0)])
            load = wait_for_load(cluster, lambda load: load["jobs"] and find_user(load, 6002).get(
                "read_bytes_per_second", 0) > MIB, "--sort", "bytes")
            assert load["users"][0]["uid"] == 6002
            assert find_user(load, 6001)["read_bytes_per_second"] == 0
            assert find_user(load, 6001)["p99_seconds"] > 0
            assert [(row["job"], row["uid"]) for row in load["jobs"]] == [("4711", 6001)]
            assert [row["name"] for row in load["clients"]] == ["mount1", "mount0"]
        assert "4711 (6001)" in cluster.run_exnode("top", "--once").stdout
    wait_for_load(cluster, lambda load: not find_user(load, 6001))


def test_operation_limit_spans_mounts_and_survives_failover(cluster):
    """The calls are reads of one byte, whose rate does not depend on the syncs of the metadata."""
    cluster.run_exnode("limit", "set", "--user", 6001, "--operations", 40)
    cluster.kill_processes([cluster.find_leader(0)])
    with (run_load(cluster.mounts[0] / "a", 6001, read_size=1) as first,
          run_load(cluster.mounts[1] / "b", 6001, read_size=1) as second,
          run_load(cluster.mounts[0] / "c", 6002, read_size=1) as other):
        wait_until(lambda: all(count_calls([process]) for process in (first, second, other)), 30,
                   "every process makes calls")
        load = wait_for_load(cluster, lambda load: find_user(load, 6001).get("throttled")
                             and 30 < find_user(load, 6001)["operations_per_second"] < 45)
        assert not find_user(load, 6002)["throttled"]
        # The average above can be in range while each mount still has the whole limit.
        time.sleep(LIMIT_DELAY_SECONDS)
        assert 0 < measure_call_rate([first, second]) < 46 < measure_call_rate([other], 1)
        cluster.run_exnode("limit", "remove", "--user", 6001)
        wait_until(lambda: measure_call_rate([first, second], 0.5) > 60, 30, "the limit has ended")


def test_operation_limit_holds_metadata_changes(start_cluster):
    cluster = start_cluster("--no-throttle", "--depots", "ssd=3,capacity=0,archive=0")
    cluster.run_exnode("limit", "set", "--user", 6005, "--operations", 10)
    with run_load(cluster.mounts[0] / "file", 6005) as process:
        wait_for_load(cluster, lambda load: find_user(load, 6005).get("throttled"))
        assert measure_call_rate([process], 4) < 11.5


def test_bandwidth_limit_holds_reads(shared_cluster, directories):
    limits = shared_cluster.query_json("limit", "set", "--user", 6003, "--bandwidth", "4MiB/s")
    assert limits["limits"] == [{"uid": 6003, "name": "6003", "operations_per_second": None,
                                 "bytes_per_second": 4 * MIB}]
    with run_load(directories[0] / "file", 6003, read_size=MIB // 8) as reader:
        wait_for_load(shared_cluster, lambda load: find_user(load, 6003).get("throttled"))
        assert measure_call_rate([reader]) < 37
        # A limit returns no time that the reader has lost to the machine's load.
        assert statistics.median(measure_call_rate([reader], 0.25) for _ in range(11)) > 24


def test_copies_are_counted_and_limited(shared_cluster, directories):
    directory, content = directories[0], generate_bytes(3 * MIB + 1, 1)
    directory.chmod(0o777)
    (directory / "source").write_bytes(content)

    def copy_file():  # `cp` uses copy_file_range.
        subprocess.run(["cp", "source", "target"], cwd=directory, user=6004, check=True, timeout=60)

    def has_bytes(load):
        row = find_user(load, 6004)
        return row and row["read_bytes_per_second"] == row["written_bytes_per_second"] > 0

    with repeat_calls([copy_file]):
        wait_for_load(shared_cluster, has_bytes)
        shared_cluster.run_exnode("limit", "set", "--user", 6004, "--bandwidth", "4MiB/s")
        wait_for_load(shared_cluster, lambda load: find_user(load, 6004).get("throttled"))
    shared_cluster.run_exnode("limit", "remove", "--user", 6004)
    assert (directory / "target").read_bytes() == content


def test_connected_mounts_have_versions(shared_cluster):
    def list_mounts():
        mounts = shared_cluster.query_json("client", "connected")["mounts"]
        return all(mount["version"] for mount in mounts) and mounts
    mounts = wait_until(list_mounts, 30, "every mount has reported")
    version = shared_cluster.run_exnode("--version").stdout.split()[1]
    assert [(mount["name"], mount["version"], mount["mount_point"]) for mount in mounts] == [
        (f"mount{index}", version, str(path)) for index, path in enumerate(shared_cluster.mounts)]


def test_locks_names_the_holders(shared_cluster, directories):
    path = directories[0] / "file"
    with open(path, "w") as writer, open(directories[1] / "file") as reader:
        fcntl.lockf(writer, fcntl.LOCK_EX, 10, 5)
        with ThreadPoolExecutor(1) as executor:  # The thread has an ID of its own.
            executor.submit(fcntl.flock, reader, fcntl.LOCK_SH).result()
        assert sorted(shared_cluster.query_json("locks", path)["locks"], key=str) == [
            {"client": "mount0", "pid": os.getpid(), "kind": "fcntl", "mode": "write",
             "start": 5, "end": 14},
            {"client": "mount1", "pid": os.getpid(), "kind": "flock", "mode": "read",
             "start": 0, "end": None}]
        assert shared_cluster.run_exnode("locks", path, user=6004, check=False).returncode == 1
    wait_until(lambda: not shared_cluster.query_json("locks", path)["locks"], 10, "no lock is left")


@pytest.mark.parametrize("arguments, user, exit_code, message", [
    ("top --once", 6004, 1, "only root"),
    ("client connected", 6004, 1, "only root"),
    ("limit set --user 6004 --operations 0", 6004, 1, "only root"),
    ("limit set --user root --operations 5", 0, 2, "cannot be limited"),
    ("limit set --user no-such-user --operations 5", 0, 2, "no-such-user"),
    ("limit set --user 6004 --operations -5", 0, 2, "whole number"),
    ("limit set --user 6004 --bandwidth fast", 0, 2, "fast"),
    ("limit set --user 6004", 0, 2, "--operations"),
    ("top --once --rows 0", 0, 2, "--rows"),
])
def test_refusals_name_the_cause(shared_cluster, arguments, user, exit_code, message):
    result = shared_cluster.run_exnode(*arguments.split(), user=user, check=False)
    assert result.returncode == exit_code and message in result.stderr


@contextmanager
def run_prometheus(cluster, directory):
    """Scrape every daemon of `cluster`, and yield a function that evaluates a query."""
    jobs = [{"job_name": f"exnode-{role}", "static_configs": [{"targets": [
        process["metrics_address"] for process in cluster.list_processes(role=role)]}]}
        for role in ("meta", "depot", "migrator", "mount")]
    config_path = directory / "prometheus.yml"
    config_path.write_text(json.dumps({"global": {"scrape_interval": "1s"},
                                       "scrape_configs": jobs}))
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = f"127.0.0.1:{probe.getsockname()[1]}"

    def run_query(expression):
        assert process.poll() is None, "Prometheus has exited"
        url = f"http://{address}/api/v1/query?{urllib.parse.urlencode({'query': expression})}"
        try:
            with urllib.request.urlopen(url, timeout=10) as response:
                return json.load(response)["data"]["result"]
        except OSError as error:
            assert getattr(error, "code", 503) == 503, f"{expression}: {error}"
            return []

    with ExitStack() as stack:
        process = stack.enter_context(subprocess.Popen(
            ["prometheus", f"--config.file={config_path}", f"--storage.tsdb.path={directory}/data",
             f"--web.listen-address={address}", "--log.level=error"]))
        stack.callback(process.kill)
        yield run_query


@pytest.mark.skipif(not shutil.which("prometheus"), reason="`make check-alerts` installs it")
def test_every_dashboard_query_has_values_and_its_legend_labels(start_cluster, tmp_path):
    cluster = start_cluster("--no-throttle", "--depots", "ssd=3,capacity=9")
    targets = [target for panel in json.loads(DASHBOARD_PATH.read_text())["panels"]
               for target in panel["targets"]]

    def has_values(target):
        series = run_query(target["expr"].replace("$__rate_interval", "1m"))
        labels = [word[2:-2] for word in target["legendFormat"].split() if word.startswith("{{")]
        return any(math.isfinite(float(row["value"][1])) and set(labels) <= set(row["metric"])
                   for row in series)

    def check_remaining_targets():
        (cluster.mounts[0] / "file").unlink(missing_ok=True)
        (cluster.mounts[0] / "file").write_bytes(bytes(MIB))
        migrate_paths("capacity", cluster.mounts[0] / "file")
        targets[:] = [target for target in targets if not has_values(target)]
        print("without values:", targets)
        return not targets

    with run_prometheus(cluster, tmp_path) as run_query:
        wait_until(check_remaining_targets, 60, "every query has values", 0.5)
    assert cluster.sum_metric("exnode_mount_bytes_total", role="mount") % MIB == 0
    assert cluster.sum_metric("exnode_mount_bytes_total", role="mount") > 0
