"""J10, J14 and SP1: unsaved bytes of a mount process that stops, or that has been unmounted."""

import contextlib
import multiprocessing
import os
import queue
import select
import signal
import socket
import threading
import time

import pytest

from partitions import enter_network_namespace, get_source_address
from small_cluster import (add_setting, create_small_cluster, enable_fault_shim, get_pids,
                           resume_processes, start_successor_mount, suspend_processes,
                           wait_for_exit)
from support import (MNT_DETACH, MNT_FORCE, call_with_timeout, capture_error, check_precondition,
                     libc, run_command, start_workers, wait_until, write_synced_file)


def wait_for_unmount(mount_point):
    with open("/proc/self/mounts") as table:
        while f" {mount_point} " in table.read():
            select.select([], [], [table], 1)
            table.seek(0)


def start_writer(path):
    """Returns a process that has written a line to `path`, and that keeps the file open."""
    has_written = multiprocessing.Event()

    def write_line():
        os.write(os.open(path, os.O_WRONLY), b"line\n")
        has_written.set()
        time.sleep(100)

    writer = multiprocessing.Process(target=write_line, daemon=True)
    writer.start()
    check_precondition(has_written.wait(30), "the write did not return within 30 s")
    return writer


@pytest.mark.parametrize("stop_method, waits_for_exit", [
    pytest.param("umount_force", False, id="umount_force"),
    pytest.param("umount_lazy", False, id="umount_lazy"),
    pytest.param("sigterm", False, id="sigterm_and_pause"),
    pytest.param("umount_force", True, id="control_umount_force"),
    pytest.param("sigterm", True, id="control_sigterm"),
])
def test_successor_reports_write_that_predecessor_lost(cluster, stop_method, waits_for_exit):
    """J10: `sync FILE` fails after a lost write, also if the mount point was mounted again."""
    mount, other_mount = create_small_cluster(cluster)
    # By default a mount has no metrics_address, whose port would delay the successor.
    run_command("sed", "-i", "/^metrics_address/d", cluster.get_config_path("mount0"))
    add_setting(cluster, "mount0", "write_timeout = '5s'")
    (mount / "file").touch()
    pids = get_pids(cluster)
    paused_pids = [pids["ssd-0"]]  # `mirror` needs all three depots.
    if stop_method == "sigterm":
        paused_pids += pids["meta0"], pids["meta1"]
    writer = start_writer(mount / "file")
    suspend_processes(*paused_pids)
    if stop_method == "sigterm":
        os.kill(pids["mount0"], signal.SIGTERM)
        wait_for_unmount(mount)
        if not waits_for_exit:
            os.kill(pids["mount0"], signal.SIGSTOP)
        else:
            wait_for_exit(pids["mount0"], 40)
        resume_processes(*paused_pids[1:])
    else:
        run_command("umount", "--lazy", *["--force"] * (stop_method == "umount_force"), mount)
    if waits_for_exit:
        wait_for_exit(pids["mount0"], 40)
    start_successor_mount(cluster, "mount0")
    with contextlib.suppress(ProcessLookupError):
        resume_processes(pids["mount0"])
    writer.kill()
    writer.join()
    wait_for_exit(pids["mount0"], 40)
    resume_processes(pids["ssd-0"])
    result = run_command("sync", mount / "file", check=False)
    content = (other_mount / "file").read_bytes()
    assert result.returncode != 0 or content == b"line\n", f"sync succeeded, but {content=}"


@pytest.mark.parametrize("stop_method", ["umount_force", "control_sigterm"])
def test_unmounted_process_does_not_replace_rerun(cluster, stop_method):
    """SP1: once a job has failed, its bytes never replace what its rerun has synced."""
    mount, other_mount = create_small_cluster(cluster)
    write_synced_file(mount / "file", b"first")
    pids = get_pids(cluster)
    has_written = multiprocessing.Event()

    def run_job():
        descriptor = os.open(mount / "file", os.O_WRONLY)
        os.write(descriptor, b"stale")
        has_written.set()
        os._exit(0 if capture_error(os.fsync, descriptor) is None else 1)

    suspend_processes(pids["ssd-0"])
    threading.Timer(3, resume_processes, [pids["ssd-0"]]).start()
    job = multiprocessing.Process(target=run_job)
    job.start()
    check_precondition(has_written.wait(10), "the write did not return within 10 s")
    if stop_method == "umount_force":
        run_command("umount", "--force", "--lazy", mount)
    else:
        os.kill(pids["mount0"], signal.SIGTERM)
    job.join()
    # A truncation needs no depot, so it precedes the old commit whenever the job has ended early.
    write_synced_file(other_mount / "file", b"new")
    wait_for_exit(pids["mount0"], 40)
    content = (other_mount / "file").read_bytes()
    assert content == b"new", f"{content=} after the job had ended with exit code {job.exitcode}"


def start_delaying_proxy(addresses, is_open, delay_seconds):
    """Returns a listening port for each address. Requests are queued while `is_open` is clear."""
    def receive_bytes(source, chunks):
        with contextlib.suppress(OSError):
            while chunk := source.recv(1 << 20):
                chunks.put((time.monotonic() + delay_seconds, chunk))
        chunks.put(None)

    def send_bytes(target, chunks, is_request):
        with contextlib.suppress(OSError):
            for send_time, chunk in iter(chunks.get, None):
                if is_request:
                    time.sleep(max(send_time - time.monotonic(), 0))
                    is_open.wait()
                target.sendall(chunk)
            time.sleep(0.01)
            target.shutdown(socket.SHUT_RDWR)

    def accept_connections(listener, address):
        while True:
            client = listener.accept()[0]
            server = socket.create_connection(address)
            for source, target in (client, server), (server, client):
                target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                chunks = queue.SimpleQueue()
                threading.Thread(target=receive_bytes, args=(source, chunks)).start()
                threading.Thread(target=send_bytes, args=(target, chunks, source is client)).start()

    def run_proxy():
        for listener, address in zip(listeners, addresses):
            threading.Thread(target=accept_connections, args=(listener, address)).start()

    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in addresses]
    multiprocessing.Process(target=run_proxy, daemon=True).start()
    return [listener.getsockname()[1] for listener in listeners]


def create_proxied_cluster(cluster, delay_seconds=0):
    """Routes mount0's metadata requests through a proxy, and returns its `is_open` event."""
    enter_network_namespace()
    create_small_cluster(cluster)
    addresses = [tuple(process["address"].split(":"))
                 for process in cluster.get_processes().values() if process["role"] == "meta"]
    is_open = multiprocessing.Event()
    is_open.set()
    run_command("nft", "add table ip proxy; "
                "add chain ip proxy output { type nat hook output priority 0; }")
    proxy_ports = start_delaying_proxy(addresses, is_open, delay_seconds)
    for (_, port), proxy_port in zip(addresses, proxy_ports):
        run_command("nft", f"add rule ip proxy output ip saddr {get_source_address('mount0')} "
                    f"tcp dport {port} redirect to :{proxy_port}")
    enable_fault_shim(cluster)
    add_setting(cluster, "mount0", "write_timeout = '2s'")
    del os.environ["LD_PRELOAD"]
    return is_open


@pytest.mark.parametrize("signal_number, is_contended", [
    pytest.param(signal.SIGTERM, True, id="sigterm"),
    pytest.param(signal.SIGKILL, True, id="sigkill"),
    pytest.param(signal.SIGKILL, False, id="control"),
])
def test_delayed_commit_does_not_replace_rerun(cluster, signal_number, is_contended):
    """J14: a commit that the network delays past its mount's exit replaces no later write."""
    is_open = create_proxied_cluster(cluster)
    mount, other_mount = cluster.mounts
    write_synced_file(mount / "file", b"first")
    mount_pid = get_pids(cluster)["mount0"]
    has_written = multiprocessing.Event()

    def write_on_other_mount():
        with open(other_mount / "file", "r+b") as file:
            for _ in range(200):
                os.pwrite(file.fileno(), b"T", 4)
                os.fsync(file.fileno())

    def run_job():
        descriptor = os.open(mount / "file", os.O_WRONLY)
        other_writer = threading.Thread(target=write_on_other_mount)
        if is_contended:
            other_writer.start()
        for _ in range(200):
            os.pwrite(descriptor, b"one", 0)
            os.fsync(descriptor)
        if is_contended:
            other_writer.join()
        os.pwrite(descriptor, b"stale", 0)
        is_open.clear()
        has_written.set()
        os._exit(0 if capture_error(os.fsync, descriptor) is None else 1)

    job = multiprocessing.Process(target=run_job)
    job.start()
    check_precondition(has_written.wait(30), "the write did not return within 30 s")
    time.sleep(0.2)
    os.kill(mount_pid, signal_number)
    job.join()
    wait_for_exit(mount_pid, 40)
    write_synced_file(other_mount / "file", b"new")
    is_open.set()
    wait_until(lambda: (other_mount / "file").read_bytes() != b"new", 3)
    content = (other_mount / "file").read_bytes()
    assert content == b"new", f"{content=} after the job had ended with exit code {job.exitcode}"


@pytest.mark.parametrize("truncates", [True, False], ids=["truncation", "overwrite"])
def test_delayed_commit_directly_after_contention_is_refused(cluster, truncates):
    """The previous commit has followed another mount's, so this one allows disjoint changes."""
    is_open = create_proxied_cluster(cluster)
    mount, other_mount = cluster.mounts
    write_synced_file(mount / "file", b"first")
    descriptor = os.open(mount / "file", os.O_WRONLY)
    other_descriptor = os.open(other_mount / "file", os.O_WRONLY)
    os.pwrite(descriptor, b"one", 0)
    os.pwrite(other_descriptor, b"T", 4)
    is_open.clear()
    threading.Timer(0.3, os.fsync, [other_descriptor]).start()
    threading.Timer(0.6, is_open.set).start()
    os.fsync(descriptor)
    os.fsync(other_descriptor)
    mount_pid = get_pids(cluster)["mount0"]
    os.pwrite(descriptor, b"stale", 8 if truncates else 0)
    is_open.clear()
    threading.Timer(0.3, os.kill, [mount_pid, signal.SIGKILL]).start()
    check_precondition(capture_error(os.fsync, descriptor), "fsync succeeded without the shard")
    if truncates:
        os.ftruncate(other_descriptor, 5)
    os.pwrite(other_descriptor, b"rerun", 0)
    os.fsync(other_descriptor)
    is_open.set()
    wait_until(lambda: (other_mount / "file").read_bytes() != b"rerun", 3)
    assert (other_mount / "file").read_bytes() == b"rerun"


def test_distant_mount_is_not_starved_by_overwrites(cluster):
    """Another mount changes the same bytes many times within each round trip of mount0."""
    create_proxied_cluster(cluster, delay_seconds=0.05)
    mount, other_mount = cluster.mounts
    write_synced_file(other_mount / "file", b"first")
    is_stopped = multiprocessing.Event()

    def overwrite_bytes(_):
        descriptor = os.open(other_mount / "file", os.O_WRONLY | os.O_DSYNC)
        while not is_stopped.is_set():
            os.pwrite(descriptor, b"other", 0)

    def write_records():
        descriptor = os.open(mount / "file", os.O_WRONLY | os.O_DSYNC)
        return [os.pwrite(descriptor, b"x" * length, 0) for length in range(6, 11)]

    wait_for_writer = start_workers(overwrite_bytes, 1)
    lengths = call_with_timeout(write_records, 40)
    is_stopped.set()
    wait_for_writer()
    assert lengths == [6, 7, 8, 9, 10]
    assert (other_mount / "file").read_bytes()[5:] == b"x" * 5


def test_aborted_mount_does_not_extend_file_after_job_has_failed(cluster):
    """A resumed transfer reads the size before it changes anything."""
    mount, other_mount = create_small_cluster(cluster)
    write_synced_file(mount / "file", b"first")
    pids = get_pids(cluster)
    descriptor = os.open(mount / "file", os.O_WRONLY | os.O_APPEND)
    suspend_processes(pids["ssd-0"])
    os.write(descriptor, b"stale")
    libc.umount2(bytes(mount), MNT_FORCE | MNT_DETACH)  # A child's close would save the bytes.
    check_precondition(capture_error(os.fsync, descriptor), "fsync succeeded after the abort")
    resume_processes(pids["ssd-0"])
    wait_for_exit(pids["mount0"], 40)
    assert (other_mount / "file").read_bytes() == b"first"
