"""Measure what applications see: on a new local cluster, or with --mount on any file system."""

import argparse
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.posix_rows import GROUPS, Rows
from harness.cluster import Cluster, get_exnode, run_exnode, wait_until

Results = dict[str, float]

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
        rows = Rows(cluster.mounts[0] / "bench", lambda: drop_cluster_caches(cluster),
                    arguments.seconds)
        rows.root.mkdir()
        run_exnode("policy", "set", rows.root, policy)
        rows.run_groups(arguments.groups)
        if "streams" in arguments.groups:
            measure_degraded_reads(cluster, rows)
        return rows.results


def measure_mount(arguments: argparse.Namespace) -> Results:
    def drop_caches() -> None:
        subprocess.run(arguments.drop_caches_command, shell=True, check=True, stdout=sys.stderr)

    root = Path(tempfile.mkdtemp(prefix="posix-", dir=arguments.mount))
    rows = Rows(root, drop_caches, arguments.seconds)
    rows.run_groups(arguments.groups)
    return rows.results


def format_table(columns: dict[str, Results]) -> str:
    lines = [" " * 26 + "".join(f"{name:>9}" for name in columns)]
    for row in next(iter(columns.values())):
        values = (results[row] for results in columns.values())
        lines.append(f"{row:26}" + "".join(f"{value:9.{0 if value >= 100 else 2}f}"
                                           for value in values))
    return "\n".join(lines)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--groups", nargs="+", choices=GROUPS, default=list(GROUPS))
    parser.add_argument("--seconds", type=float, default=2, help="limit of each timed row")
    parser.add_argument("--json", action="store_true")
    cluster = parser.add_argument_group("local cluster")
    cluster.add_argument("--policies", nargs="+", default=["mirror", "capacity"])
    cluster.add_argument("--directory", default="/var/tmp", help="on the disk to measure")
    cluster.add_argument("--cluster-options", default="--depots archive=0",
                         help="for `exnode cluster up`")
    cluster.add_argument("--tls", action="store_true", help="encrypt file data; needs root")
    other = parser.add_argument_group("existing file system; the files stay in a new subdirectory")
    other.add_argument("--mount", type=Path)
    other.add_argument("--drop-caches-command", default="sync; echo 3 >/proc/sys/vm/drop_caches",
                       help="run before each cold row; should also restart a FUSE client")
    return parser.parse_args()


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
    if arguments.mount:
        columns = {"mount": measure_mount(arguments)}
    else:
        columns = {policy: measure_cluster(arguments, policy) for policy in arguments.policies}
    print(json.dumps(columns) if arguments.json else format_table(columns))


if __name__ == "__main__":
    main()
