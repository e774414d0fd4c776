"""A copy of running metadata nodes, as a volume snapshot makes it, is restored."""

import errno
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.faults import suspend_processes
from support import (LEASE_SECONDS, MIB, find_read_error, make_content, make_depot_option,
                     run_command, wait_until)

META_NAMES = ("meta0", "meta1", "meta2")
STRIPE_SIZE = 6 * MIB


def exchange_metadata(cluster, saved_suffix, restored_suffix):
    for directory in map(cluster.get_data_directory, META_NAMES):
        directory.rename(directory.with_suffix(saved_suffix))
        directory.with_suffix(restored_suffix).rename(directory)


def signal_processes(pids, signal_number):
    for pid in pids:
        os.kill(pid, signal_number)


@pytest.mark.parametrize("depot_fault", ["none", "late_start", "crash_before_commit"])
def test_run_on_live_copy_deletes_no_saved_bytes(cluster, depot_fault):
    """Bytes that were synced after the copy are readable once the current metadata returns."""
    cluster.create("--no-throttle", "--migrators", 1, "--meta-shards", 1, "--depot-capacity",
                   "200MiB", make_depot_option(ssd=4, capacity=9))
    cluster.run_exnode("policy", "set", ".", "capacity")
    cluster.add_setting(["mount0"], 'write_timeout = "2m"')
    path = cluster.mounts[0] / "file"
    content = make_content("file", STRIPE_SIZE)
    pids = {name: process["pid"] for name, process in cluster.get_processes().items()}
    depot_names = [name for name in pids if name.startswith(("ssd", "capacity"))]
    depot_pids = [pids[name] for name in depot_names]
    meta_pids = [pids[name] for name in META_NAMES]
    # The mount now holds open reservations without a committed byte.
    (cluster.mounts[0] / "earlier").write_bytes(content)
    with path.open("wb") as file:
        writer = subprocess.Popen(["dd", f"bs={STRIPE_SIZE}", "iflag=fullblock", "conv=fsync"],
                                  stdin=subprocess.PIPE, stdout=file)
    time.sleep(2)

    suspend_processes(meta_pids)
    for directory in map(cluster.get_data_directory, META_NAMES):
        run_command("cp", "-a", directory, directory.with_suffix(".copy"))
    writer.stdin.write(content)
    writer.stdin.close()
    if depot_fault == "crash_before_commit":
        time.sleep(0.4)
        signal_processes(depot_pids, signal.SIGKILL)
    signal_processes(meta_pids, signal.SIGCONT)
    if depot_fault == "crash_before_commit" and not wait_until(lambda: writer.poll() == 0, 2, 0.01):
        cluster.start_all()
    assert writer.wait() == 0
    if depot_fault == "crash_before_commit":
        cluster.kill_by_name(*depot_names)
    else:
        signal_processes(depot_pids, signal.SIGKILL)
    late_names = cluster.list_fragment_depots(path)[:3] if depot_fault == "late_start" else []
    signal_processes([pid for pid in pids.values() if pid not in depot_pids][::-1], signal.SIGKILL)
    cluster.stop()

    exchange_metadata(cluster, ".current", ".copy")
    for name in pids:
        if name not in late_names:  # A daemon may refuse to start, or wait for a leader.
            cluster.run_exnode("cluster", "start", cluster.directory, name, timeout=10, check=False)
    time.sleep(2 * LEASE_SECONDS)
    health = cluster.get_health()
    cluster.stop()
    exchange_metadata(cluster, ".copy", ".current")
    cluster.start_all()
    error = find_read_error(path, content)
    assert error is None, f"a read gave {error}; health on the copy was {health!r}"


def test_commit_without_witness_fails_after_write_timeout(cluster):
    """If the depots stay down after the upload, fsync neither succeeds nor waits for good."""
    cluster.create("--no-throttle", "--meta-shards", 1, make_depot_option(ssd=3))
    cluster.add_setting(["mount0"], 'write_timeout = "2s"')
    (cluster.mounts[0] / "earlier").write_bytes(b"earlier")
    processes = cluster.get_processes()
    meta_pids = [processes[name]["pid"] for name in META_NAMES]
    descriptor = os.open(cluster.mounts[0] / "file", os.O_WRONLY | os.O_CREAT)
    os.pwrite(descriptor, b"content", 0)
    suspend_processes(meta_pids)
    with ThreadPoolExecutor() as executor:
        saving = executor.submit(os.fsync, descriptor)
        time.sleep(0.4)
        signal_processes([processes[f"ssd-{index}"]["pid"] for index in range(3)], signal.SIGKILL)
        signal_processes(meta_pids, signal.SIGCONT)
        with pytest.raises(OSError) as raised:
            saving.result()
    assert raised.value.errno == errno.EIO
