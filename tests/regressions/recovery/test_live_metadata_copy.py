"""A copy of running metadata nodes, as a volume snapshot makes it, is restored."""

import os
import signal
import time

from support import (LEASE_SECONDS, MIB, find_read_error, make_content, make_depot_option,
                     run_command)

META_NAMES = ("meta0", "meta1", "meta2")
STRIPE_SIZE = 6 * MIB


def exchange_metadata(cluster, saved_suffix, restored_suffix):
    for directory in map(cluster.get_data_directory, META_NAMES):
        directory.rename(directory.with_suffix(saved_suffix))
        directory.with_suffix(restored_suffix).rename(directory)


def signal_processes(pids, signal_number):
    for pid in pids:
        os.kill(pid, signal_number)


def test_run_on_live_copy_deletes_no_saved_bytes(cluster):
    """Bytes that were synced after the copy are readable once the current metadata returns."""
    cluster.create("--no-throttle", "--migrators", 1, "--meta-shards", 1, "--depot-capacity",
                   "200MiB", make_depot_option(ssd=4, capacity=9))
    cluster.run_exnode("policy", "set", ".", "capacity")
    path = cluster.mounts[0] / "file"
    content = make_content("file", STRIPE_SIZE)
    pids = {name: process["pid"] for name, process in cluster.list_processes().items()}
    meta_pids = [pids[name] for name in META_NAMES]
    # The mount now holds open reservations without a committed byte.
    (cluster.mounts[0] / "earlier").write_bytes(content)
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    time.sleep(2)

    signal_processes(meta_pids, signal.SIGSTOP)
    for directory in map(cluster.get_data_directory, META_NAMES):
        run_command("cp", "-a", directory, directory.with_suffix(".copy"))
    signal_processes(meta_pids, signal.SIGCONT)
    os.write(descriptor, content)
    os.fsync(descriptor)
    os.close(descriptor)
    signal_processes(reversed(pids.values()), signal.SIGKILL)
    cluster.stop_all()

    exchange_metadata(cluster, ".current", ".copy")
    cluster.start_all(check=False)  # The cluster may refuse to start or to serve.
    time.sleep(2 * LEASE_SECONDS)
    health = cluster.get_health()
    cluster.stop_all()
    exchange_metadata(cluster, ".copy", ".current")
    cluster.start_all()
    error = find_read_error(path, content)
    assert error is None, f"a read gave {error}; health on the copy was {health!r}"
