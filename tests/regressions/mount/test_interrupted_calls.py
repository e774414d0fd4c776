"""Signals during calls that are slow or blocked."""

import ctypes
import errno
import mmap
import multiprocessing
import os
import signal
import threading
import time

import pytest

from small_cluster import suspend_processes
from support import MIB, capture_error, check_precondition, libc, make_depot_option

DEPOT_COUNT = 4
SLOW_WRITE_SIZE = 40 * MIB
RECORD = b"record\n"


def create_cluster_with_slow_tier(cluster):
    """Starts a healthy cluster that takes about 20 s to save SLOW_WRITE_SIZE bytes."""
    cluster.create("--no-throttle", make_depot_option(ssd=DEPOT_COUNT), mount_count=2,
                   lease_seconds=120)
    cluster.stop()
    for index in range(DEPOT_COUNT):
        with open(cluster.get_config_path(f"ssd-{index}"), "a") as config_file:
            config_file.write("\nbandwidth_limit = '4MB/s'\n")
    cluster.start_all()


def install_restarting_handler(signal_number):
    signal.signal(signal_number, lambda *_: None)
    signal.siginterrupt(signal_number, False)


def schedule_handled_signal(signal_number):
    install_restarting_handler(signal_number)
    threading.Timer(0.05, signal.pthread_kill, (threading.get_ident(), signal_number)).start()


def get_root_leader_pid(cluster):
    return next(process["pid"] for process in cluster.get_processes().values()
                if 0 in process["leader_of"])


@pytest.mark.parametrize("call, signal_number", [("fdatasync", signal.SIGHUP),
                                                 ("close", signal.SIGALRM)])
def test_handled_signal_does_not_fail_slow_call(cluster, call, signal_number):
    """With no outage, a signal handler with SA_RESTART does not make a long save fail."""
    create_cluster_with_slow_tier(cluster)
    descriptor = os.open(cluster.mounts[0] / "file", os.O_WRONLY | os.O_CREAT)
    check_precondition(os.write(descriptor, bytes(SLOW_WRITE_SIZE)) == SLOW_WRITE_SIZE,
                       "the write was short")
    schedule_handled_signal(signal_number)
    start_time = time.monotonic()
    # The os module would repeat the call after EINTR, or ignore that error.
    result = getattr(libc, call)(descriptor)
    error_number, seconds = ctypes.get_errno(), time.monotonic() - start_time
    saved_size = (cluster.mounts[1] / "file").stat().st_size
    assert result == 0, (f"{call} failed with {errno.errorcode[error_number]} after "
                         f"{seconds:.1f} s; saved_size={saved_size}")


def test_interrupted_synchronous_append_is_stored_once(cluster):
    """A write that fails with EINTR has written nothing, so its retry adds no second record."""
    cluster.create("--no-throttle", make_depot_option(ssd=DEPOT_COUNT), mount_count=2)
    path = cluster.mounts[0] / "log"
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DSYNC)
    os.write(descriptor, b"header\n")
    os.kill(get_root_leader_pid(cluster), signal.SIGKILL)
    schedule_handled_signal(signal.SIGHUP)
    os.write(descriptor, RECORD)  # Repeats the system call after EINTR (PEP 475).
    record_count = (cluster.mounts[1] / "log").read_bytes().count(RECORD)
    assert record_count == 1


def test_write_from_valid_mapping_gives_no_efault(cluster):
    """A handled signal during a page fault inside `write` does not make the address invalid."""
    cluster.create("--no-throttle", make_depot_option(ssd=DEPOT_COUNT), mount_count=2)
    (cluster.mounts[1] / "file").write_bytes(b"A" * MIB)
    mapping = mmap.mmap(os.open(cluster.mounts[0] / "file", os.O_RDONLY), MIB, prot=mmap.PROT_READ)
    mapping.madvise(mmap.MADV_RANDOM)
    leader_pid = get_root_leader_pid(cluster)
    suspend_processes(leader_pid)
    schedule_handled_signal(signal.SIGHUP)
    error = capture_error(os.write, os.memfd_create("output"), mapping)
    os.kill(leader_pid, signal.SIGCONT)
    assert error is None


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGQUIT, signal.SIGKILL])
def test_fatal_signal_ends_blocked_call_after_handled_signal(cluster, signal_number):
    """During an outage, a handled signal leaves the call waiting, and a fatal one ends it."""
    cluster.create("--no-throttle", make_depot_option(ssd=DEPOT_COUNT))
    cluster.kill_by_name("meta0", "meta1")

    def create_blocked_directory():
        signal.signal(signal.SIGQUIT, signal.SIG_DFL)  # A shell's background jobs ignore it.
        schedule_handled_signal(signal.SIGHUP)
        libc.mkdir(bytes(cluster.mounts[0] / "directory"), 0o755)

    process = multiprocessing.Process(target=create_blocked_directory, daemon=True)
    process.start()
    process.join(2)
    assert process.exitcode is None
    os.kill(process.pid, signal_number)
    process.join(30)
    assert process.exitcode == -signal_number
