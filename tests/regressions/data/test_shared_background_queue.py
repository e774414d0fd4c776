"""K40: one user's blocked read-ahead fills the kernel's queue of background requests."""

import mmap
import os
import signal
import threading

import pytest

from small_cluster import suspend_processes
from support import (USER_ID, create_directory, make_depot_option, run_command, switch_user,
                     write_files)

QUEUE_LENGTH = 32  # Replaces the mount's 4,608, each of which would take a thread.


@pytest.mark.parametrize("blocked_count", [QUEUE_LENGTH // 2, pytest.param(
    QUEUE_LENGTH, marks=pytest.mark.xfail(reason="K40: the kernel has one queue", strict=False))])
def test_page_fault_beside_blocked_reads_of_another_user(cluster, blocked_count):
    cluster.create("--no-throttle", make_depot_option(ssd=3, capacity=1), mount_count=2)
    writer, reader = cluster.mounts
    cluster.run_exnode("policy", "create", "single", "--copies=1", "--tier=capacity")
    cluster.run_exnode("policy", "set", create_directory(writer / "cold"), "single")
    write_files(writer / "cold/file", blocked_count, 4096)
    (writer / "healthy").write_bytes(b"x" * 4096)
    depot_pid = cluster.get_processes()["capacity-0"]["pid"]
    device, control = reader.stat().st_dev, create_directory(cluster.directory / "control")
    run_command("unshare", "--mount", "sh", "-c",
                f"mount -t fusectl none {control} && echo {QUEUE_LENGTH} > "
                f"{control}/{os.major(device) << 20 | os.minor(device)}/max_background")
    mapping = mmap.mmap(os.open(reader / "healthy", os.O_RDONLY), 4096, mmap.MAP_PRIVATE)
    descriptors = [os.open(path, os.O_RDONLY) for path in (reader / "cold").iterdir()]

    suspend_processes(depot_pid)
    if (pid := os.fork()) == 0:
        switch_user(USER_ID)
        for descriptor in descriptors:
            os.posix_fadvise(descriptor, 0, 4096, os.POSIX_FADV_WILLNEED)
        os._exit(0)
    os.waitpid(pid, 0)
    # A system call takes the page fault without the interpreter's lock.
    thread = threading.Thread(target=os.write, args=(os.memfd_create("copy"), mapping))
    thread.start()
    thread.join(10)
    is_blocked = thread.is_alive()
    os.kill(depot_pid, signal.SIGCONT)
    thread.join()
    assert not is_blocked, "a page fault on a healthy tier took over 10 s"
