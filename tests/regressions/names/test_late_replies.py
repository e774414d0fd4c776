"""A caller that waits for a CPU applies its reply after another mount's change has returned."""

import contextlib
import multiprocessing
import os
import signal
import time
from pathlib import Path

import pytest

from mount.test_pid_namespace import create_cluster
from support import (capture_error, check_precondition, create_directory, get_worker_cpu,
                     start_workers, wait_until)

TIMEOUT_SECONDS = 0.3  # Exceeds the kernel's entry and attribute timeouts.
MAX_STARVATION_SECONDS = 0.9
CONTENTION_SECONDS = 1  # For this long after a change, a key gets no lease and so no timeout.


def read_state(path):
    """Returns the inode number and mode of `path`, or None if it is absent."""
    with contextlib.suppress(FileNotFoundError):
        status = path.stat()
        return status.st_ino, status.st_mode
    return None


def look_up_name(directory_descriptor):
    capture_error(lambda: os.open("name", os.O_PATH, dir_fd=directory_descriptor))


def list_names(directory_descriptor):
    next(os.scandir(directory_descriptor))


def find_mount_pid(cluster):
    """Returns the PID of mount 0, which may be the child of `unshare`."""
    arguments = f"{cluster.binary}\0mount\0--config\0{cluster.get_config_path('mount0')}"
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if ((process / "cmdline").read_bytes().startswith(arguments.encode())
                    and len(os.listdir(process / "task")) > 1):
                return int(process.name)
    raise ProcessLookupError(f"no process has {arguments=}")


def list_thread_states(pid):
    states = set()
    for path in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):  # The thread has exited.
            states.add((path / "stat").read_text().rpartition(")")[2].split()[0])
    return states


def wait_for_step(predicate, step_name):
    check_precondition(wait_until(predicate, 10, 0.001), f"timeout of 10 s before {step_name}")


@contextlib.contextmanager
def delay_reply(mount_pid, directory, call):
    """Makes the reply to `call(directory_descriptor)` wait for a CPU until the context ends."""
    cpu = get_worker_cpu()
    caller_pid, is_starving = multiprocessing.RawValue("i"), multiprocessing.RawValue("i")
    start_event = multiprocessing.Event()
    descriptor = os.open(directory, os.O_RDONLY)

    def run_call(_):
        os.sched_setaffinity(0, {cpu})
        caller_pid.value = os.getpid()
        start_event.wait()
        call(descriptor)

    def occupy_cpu(_):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        os.sched_setaffinity(0, {cpu})
        deadline = time.monotonic() + MAX_STARVATION_SECONDS
        is_starving.value = True
        while is_starving.value and time.monotonic() < deadline:
            pass

    wait_for_call = start_workers(run_call, 1)
    wait_for_step(lambda: caller_pid.value, "the start of the caller")
    os.fstat(descriptor)  # With this attribute timeout, the call starts with no GETATTR.
    os.kill(mount_pid, signal.SIGSTOP)
    wait_for_step(lambda: list_thread_states(mount_pid) == {"T"}, "the pause of the mount")
    start_event.set()
    wait_channel = Path(f"/proc/{caller_pid.value}/wchan")
    wait_for_step(lambda: "request" in wait_channel.read_text(), "the request")
    wait_for_cpu = start_workers(occupy_cpu, 1)
    wait_for_step(lambda: is_starving.value, "the start of the busy loop")
    os.kill(mount_pid, signal.SIGCONT)
    wait_for_step(lambda: list_thread_states(caller_pid.value) != {"S"}, "the reply")
    yield
    is_starving.value = False
    wait_for_cpu()
    wait_for_call()
    os.close(descriptor)


CHANGES = {
    "rename": lambda path: path.rename(path.with_name("new")),
    "replace": lambda path: path.with_name("other").rename(path),
    "unlink": Path.unlink,
    "create": Path.touch,
    "chmod": lambda path: path.chmod(0o600),
}
# The delayed request, the other mount's change, and the seconds between the reply and that change.
CASES = [
    ("revalidation", "rename", 0), ("revalidation", "replace", 0),
    ("revalidation", "unlink", TIMEOUT_SECONDS), ("lookup", "unlink", 0), ("lookup", "create", 0),
    ("lookup", "create", TIMEOUT_SECONDS), ("lookup", "chmod", TIMEOUT_SECONDS),
    ("listing", "rename", 0), ("listing", "chmod", TIMEOUT_SECONDS),
]


@pytest.mark.parametrize("has_pid_namespace", [False, True])
def test_late_reply_does_not_hide_change(cluster, has_pid_namespace):
    os.nice(-15)  # For the daemons too: a reply that the mount sends late has no timeout.
    observer, changer = create_cluster(cluster, has_pid_namespace)
    mount_pid = find_mount_pid(cluster)
    for index, (_, change, _) in enumerate(CASES):
        path = create_directory(changer / str(index)) / "name"
        path.with_name("other").touch()
        if change != "create":
            path.touch()
            # The stat of a deleted inode would get ESTALE, and repeat its lookup.
            (changer / f"link{index}").hardlink_to(path)
    time.sleep(CONTENTION_SECONDS)
    stale_cases = []
    for index, (request, change, delay) in enumerate(CASES):
        path, observed_path = (mount / str(index) / "name" for mount in (changer, observer))
        if request == "revalidation":
            observed_path.stat()
            time.sleep(TIMEOUT_SECONDS)
        with delay_reply(mount_pid, observed_path.parent,
                         list_names if request == "listing" else look_up_name):
            time.sleep(delay)
            CHANGES[change](path)
        if read_state(observed_path) != read_state(path):
            stale_cases.append(CASES[index])
    assert stale_cases == [], stale_cases


@pytest.mark.xfail(reason="PR7: the mount tracks a reply to such callers for 1.2 s", strict=False)
def test_late_reply_among_many_outside_pid_namespace(cluster):
    os.nice(-15)
    observer, changer = create_cluster(cluster, has_pid_namespace=True)
    create_directory(observer / "directory")
    with delay_reply(find_mount_pid(cluster), observer / "directory", look_up_name):
        for index in range(300):
            (observer / str(index)).exists()
        time.sleep(TIMEOUT_SECONDS)
        (changer / "directory/name").touch()
    assert (observer / "directory/name").exists()
