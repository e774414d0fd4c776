"""SC1: a late renewal does not make a mount fetch its cache again."""

import os
import signal
import time

from many_mounts import count_events, create_cluster, list_role_processes
from support import check_precondition, wait_until

FILE_COUNT = 100


def test_renewal_after_a_lapse_brings_only_the_changes(cluster):
    create_cluster(cluster, 2, "--meta-shards=1", "--meta-nodes=1")  # Elections end leases.
    writer, reader = cluster.mounts
    meta_processes = list_role_processes(cluster, "meta")
    names = [str(index) for index in range(FILE_COUNT)]
    for name in *names, "renamed", "removed", "appended":
        (writer / name).touch()

    def count_requests(file_names):
        initial_counts = count_events(cluster, meta_processes)
        for name in file_names:
            (reader / name).stat()
        counts = count_events(cluster, meta_processes) - initial_counts
        return counts["lookup"] + counts["get_inodes"]

    check_precondition(
        wait_until(lambda: count_requests([*names, "renamed", "removed", "appended"]) == 0, 30),
        "the reader does not cache the files")
    descriptor = os.open(reader / "appended", os.O_RDWR)
    pid = cluster.get_processes()["mount1"]["pid"]
    os.kill(pid, signal.SIGSTOP)
    try:
        (writer / "renamed").rename(writer / "target")
        (writer / "removed").unlink()
        (writer / "appended").write_bytes(b"bytes")
        time.sleep(2)
    finally:
        os.kill(pid, signal.SIGCONT)
    assert not (reader / "renamed").exists() and not (reader / "removed").exists()
    assert os.fstat(descriptor).st_size == 5
    os.close(descriptor)
    check_precondition(wait_until(lambda: count_requests(["target"]) == 0, 30),
                       "the leases are not renewed")
    assert count_requests(names) < FILE_COUNT / 2
