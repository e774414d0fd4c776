"""A cluster of three depots, and faults of its processes and disks."""

import contextlib
import os
import select
import signal
import struct
import subprocess
from pathlib import Path

from harness.faults import CONTROL_FIELDS
from support import check_precondition, make_depot_option, run_command, wait_until

DEFAULT_LEASE_SECONDS = 120
DEPOT_NAMES = ("ssd-0", "ssd-1", "ssd-2")


def create_small_cluster(cluster, *options, mount_count=2, shard_count=1,
                         lease_seconds=DEFAULT_LEASE_SECONDS):
    cluster.create("--no-throttle", "--depot-capacity=128MiB", "--migrators=0",
                   f"--meta-shards={shard_count}", make_depot_option(ssd=len(DEPOT_NAMES)),
                   *options, mount_count=mount_count, lease_seconds=lease_seconds)
    return cluster.mounts


def get_pids(cluster):
    return {name: process["pid"] for name, process in cluster.get_processes().items()
            if process["running"]}


def add_setting(cluster, name, setting):
    """Restarts process `name` with the TOML line `setting` in its configuration."""
    cluster.stop_processes(name)
    with open(cluster.get_config_path(name), "a") as config_file:
        config_file.write(f"\n{setting}\n")
    cluster.start_process(name)


def try_start_processes(cluster, *names):
    """Starts `names`, each of which may wait for a leader or refuse to start."""
    for name in names:
        cluster.run_exnode("cluster", "start", cluster.directory, name, timeout=10, check=False)


def wait_for_exit(pid, timeout):
    with contextlib.suppress(ProcessLookupError):
        descriptor = os.pidfd_open(pid)
        check_precondition(select.select([descriptor], [], [], timeout)[0],
                           f"process {pid} did not exit within {timeout} s")
        os.close(descriptor)


def list_thread_states(*pids):
    states = set()
    for pid in pids:
        for path in Path(f"/proc/{pid}/task").glob("*/stat"):
            with contextlib.suppress(OSError):
                states.add(path.read_text().rpartition(")")[2].split()[0])
    return states


def wait_until_idle(pid):
    """A call can return before the mount's thread that replied to it has left its handler."""
    check_precondition(wait_until(lambda: list_thread_states(pid) == {"S"}, 30, 0.001),
                       f"pid={pid} had a running thread for 30 s")


def suspend_processes(*pids):
    """Sends SIGSTOP, and waits until every thread of `pids` has stopped."""
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    check_precondition(wait_until(lambda: list_thread_states(*pids) == {"T"}, 30, 0.001),
                       f"pids={pids} did not stop within 30 s")


def suspend_mount(pid):
    """Sends SIGSTOP, and waits for the first thread to stop, after which none runs user code.

    A thread that waits for a request to its own mount never reaches state T.
    """
    os.kill(pid, signal.SIGSTOP)
    check_precondition(wait_until(lambda: "T" in list_thread_states(pid), 30, 0.001),
                       f"pid={pid} did not stop within 30 s")


def resume_processes(*pids):
    for pid in pids:
        os.kill(pid, signal.SIGCONT)


def start_successor_mount(cluster, name):
    """Runs a second `exnode mount` with the configuration of `name`, as mount.exnode does."""
    with open(cluster.directory / "logs" / f"{name}-successor.log", "a") as log_file:
        process = subprocess.Popen([cluster.binary, "mount", "--config",
                                    cluster.get_config_path(name), "--ready-fd", "1"],
                                   stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                                   stderr=log_file, cwd="/")
    check_precondition(process.stdout.read(1), cluster.read_logs(f"{name}*")[-500:])
    return process


def enable_fault_shim(cluster):
    """Preloads fault_shim.so into the daemons that this process starts from now on."""
    os.environ["LD_PRELOAD"] = str(cluster.binary.with_name("fault_shim.so"))


def set_control_field(cluster, names, field, value):
    for name in names:
        with open(cluster.directory / "faults" / name / "control", "r+b", buffering=0) as file:
            os.pwrite(file.fileno(), struct.pack("q", value), 8 * CONTROL_FIELDS.index(field))


def wait_for_witnesses(cluster):
    def has_full_sets():
        return all(len(names) == 3 for names in cluster.query_json("status")["witnesses"])

    check_precondition(wait_until(has_full_sets, 30), "a shard has fewer than 3 witnesses")


def has_stored_bytes(cluster, name, content):
    """Returns whether a file in the data_dir of process `name` contains `content`."""
    for path in cluster.get_data_directory(name).rglob("*"):
        with contextlib.suppress(IsADirectoryError, FileNotFoundError):
            if content in path.read_bytes():
                return True
    return False


def copy_data_directories(cluster, *names):
    for directory in map(cluster.get_data_directory, names):
        run_command("cp", "-a", directory, directory.with_suffix(".copy"))


def restore_data_directories(cluster, *names):
    for directory in map(cluster.get_data_directory, names):
        run_command("find", directory, "-mindepth", 1, "-delete")
        run_command("cp", "-a", f"{directory.with_suffix('.copy')}/.", directory)


def find_leader(cluster, shard):
    return next((name for name, process in cluster.get_processes().items()
                 if shard in process["leader_of"]), None)
