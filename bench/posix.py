"""Measure what applications see: on a new local cluster, and with --peer on other file systems."""

import argparse
import json
import os
import re
import signal
import statistics
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.posix_rows import GROUPS, Rows
from harness.cluster import Cluster, get_exnode, run_exnode, wait_until

Results = dict[str, float]
Columns = dict[str, dict[str, list[float]]]  # By file system and row: the value of each run.

# Data is encrypted unless the peer is on 127.0.0.0/8. This address is reserved for benchmarks, and
# is assigned only in a private network namespace.
TLS_ADDRESS = "198.18.0.1"


def evict_file(path: Path) -> None:
    try:
        with path.open("rb") as file:
            os.fdatasync(file)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    except FileNotFoundError:
        pass  # The depot has released it.


def restart_processes(cluster: Cluster, role: str) -> None:
    cluster.kill_processes(cluster.list_processes(role=role))
    cluster.start()


def drop_cluster_caches(cluster: Cluster) -> None:
    """Restart the mount, and evict the depots' allocations from the page cache."""
    mounts = cluster.list_processes(role="mount")
    subprocess.run(["umount", cluster.mounts[0]], check=True, timeout=60)
    wait_until(lambda: not cluster.list_processes(role="mount", running=True), 60,
               "the mount has exited")
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(evict_file, cluster.directory.glob("data/*/allocations/*")))
    cluster.start_processes(mounts)


def enable_tls(cluster: Cluster) -> None:
    for depot in cluster.list_processes(role="depot"):
        path = Path(depot["config"])
        path.write_text(re.sub(r"(listen_address = .)127[.\d]+", rf"\g<1>{TLS_ADDRESS}",
                               path.read_text()))
    restart_processes(cluster, "depot")


def measure_degraded_reads(cluster: Cluster, rows: Rows) -> None:
    """Read the streams again without a depot that holds data of the single stream."""
    segment = get_exnode(rows.root / "streams1/stream0")["segments"][0]
    depots = cluster.list_processes(name=segment["fragments"][0]["depot"])
    rows.drop_caches()
    cluster.kill_processes(depots)
    rows.record_streams("degraded read", "read")
    cluster.start_processes(depots)


def measure_cluster(arguments: argparse.Namespace, policy: str) -> Results:
    with (tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
          Cluster(Path(directory), "--no-throttle", *arguments.cluster_options.split()) as cluster):
        if arguments.tls:
            enable_tls(cluster)
        for setting in arguments.mount_setting:
            cluster.add_setting(["mount0"], setting)
        rows = Rows(cluster.mounts[0] / "bench", lambda: drop_cluster_caches(cluster),
                    arguments.seconds)
        rows.root.mkdir()
        run_exnode("policy", "set", rows.root, policy)
        rows.run_groups(arguments.groups)
        if "streams" in arguments.groups:
            measure_degraded_reads(cluster, rows)
        return rows.results


def measure_peer(arguments: argparse.Namespace, mount: str, drop_caches_command: str) -> Results:
    def drop_caches() -> None:
        subprocess.run(drop_caches_command, shell=True, check=True, stdout=sys.stderr)

    root = Path(tempfile.mkdtemp(prefix="posix-", dir=mount))
    rows = Rows(root, drop_caches, arguments.seconds)
    rows.run_groups(arguments.groups)
    for stream in root.glob("*/stream*"):
        stream.unlink()
    return rows.results


def measure_columns(arguments: argparse.Namespace) -> Columns:
    """Run the policies and the peers in turn, so that a drift of the machine affects all alike."""
    columns: Columns = {}

    def add_run(name: str, results: Results) -> None:
        for row, value in results.items():
            columns.setdefault(name, {}).setdefault(row, []).append(value)

    for _ in range(arguments.repeats):
        for policy in arguments.policies:
            add_run(policy, measure_cluster(arguments, policy))
        for name, mount, drop_caches_command in arguments.peer:
            add_run(name, measure_peer(arguments, mount, drop_caches_command))
    return columns


def format_cell(values: list[float]) -> str:
    if not values:
        return ""
    median = statistics.median(values)
    digits = 0 if median >= 100 else 2
    spread = f" ({min(values):.{digits}f}-{max(values):.{digits}f})" if len(values) > 1 else ""
    return f"{median:.{digits}f}{spread}"


def format_table(columns: Columns) -> str:
    rows = dict.fromkeys(row for column in columns.values() for row in column)
    lines = [["", *columns]]
    lines += [[row, *(format_cell(column.get(row, [])) for column in columns.values())]
              for row in rows]
    width = 2 + max(len(cell) for line in lines for cell in line[1:])
    return "\n".join(f"{row:26}" + "".join(cell.rjust(width) for cell in cells)
                     for row, *cells in lines)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--groups", nargs="+", choices=GROUPS, default=list(GROUPS))
    parser.add_argument("--seconds", type=float, default=2, help="limit of each timed row")
    parser.add_argument("--repeats", type=int, default=1, help="runs; prints medians and ranges")
    parser.add_argument("--json", action="store_true")
    cluster = parser.add_argument_group("local cluster")
    cluster.add_argument("--policies", nargs="*", default=["mirror", "capacity"])
    cluster.add_argument("--directory", default="/var/tmp", help="on the disk to measure")
    cluster.add_argument("--cluster-options", default="--depots archive=0",
                         help="for `exnode cluster up`")
    cluster.add_argument("--mount-setting", action="append", default=[], metavar="LINE",
                         help="such as 'kernel_read_cache = true'; may be repeated")
    cluster.add_argument("--tls", action="store_true", help="encrypt file data; needs root")
    parser.add_argument("--peer", nargs=3, action="append", default=[],
                        metavar=("NAME", "MOUNT", "DROP_CACHES_COMMAND"),
                        help="also measure this file system, in a new subdirectory whose small "
                             "files stay; the shell command runs before each cold row, and should "
                             "restart a FUSE client; may be repeated")
    arguments = parser.parse_args()
    if arguments.repeats < 1 or not (arguments.policies or arguments.peer):
        parser.error("expected --repeats of at least 1, and a policy or a peer")
    return arguments


def enter_network_namespace() -> None:
    """Replace this process by one whose only network device is a loopback with TLS_ADDRESS."""
    if "POSIX_BENCH_IS_ISOLATED" in os.environ:
        return
    script = f'ip link set lo up && ip address add {TLS_ADDRESS}/32 dev lo && exec "$@"'
    os.execvpe("unshare", ["unshare", "--net", "sh", "-c", script, "sh", *sys.orig_argv],
               {**os.environ, "POSIX_BENCH_IS_ISOLATED": "1"})


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Stops the cluster.
    arguments = parse_arguments()
    if arguments.tls:
        enter_network_namespace()
    columns = measure_columns(arguments)
    print(json.dumps(columns) if arguments.json else format_table(columns))


if __name__ == "__main__":
    main()
