"""Bytes that a killed mount had appended to its segments, but not committed."""

import os
import signal
import time

from support import MIB, USER_ID, check_precondition, create_file, make_depot_option, wait_until


def get_stored_mib(cluster):
    """Returns the size of one depot's allocations, which is that of one copy."""
    paths = (cluster.get_data_directory("ssd-0") / "allocations").iterdir()
    try:
        return sum(path.stat().st_blocks * 512 for path in paths) // MIB
    except FileNotFoundError:
        return get_stored_mib(cluster)


def test_uncommitted_bytes_are_reclaimed(cluster):
    """A segment with 1 MiB of committed and 3 MiB of uncommitted bytes is compacted."""
    cluster.create("--no-throttle", make_depot_option(3), mount_count=2, lease_seconds=20)
    mount_pid = cluster.get_processes()["mount1"]["pid"]
    # The quota ensures that the second write is appended, but not committed.
    cluster.run_exnode("quota", "set", "--user", USER_ID, "--bytes", MIB)
    time.sleep(2)
    content = os.urandom(MIB)
    descriptor = os.open(create_file(cluster.mounts[1] / "file", content, USER_ID), os.O_WRONLY)
    os.pwrite(descriptor, bytes(3 * MIB), MIB)
    check_precondition(wait_until(lambda: get_stored_mib(cluster) >= 4, 30, 0.02),
                       "the depot did not receive the second write")
    os.kill(mount_pid, signal.SIGKILL)

    assert wait_until(lambda: get_stored_mib(cluster) == 1, 60), (
        f"each depot stores {get_stored_mib(cluster)} MiB for a file of 1 MiB")
    assert (cluster.mounts[0] / "file").read_bytes() == content


def test_unsynced_bytes_of_crashed_depot_are_reclaimed(cluster):
    """The tail that a crash leaves in an allocation's file goes within two lease periods."""
    cluster.create("--no-throttle", make_depot_option(3))
    content = os.urandom(MIB)
    (cluster.mounts[0] / "file").write_bytes(content)
    cluster.kill_by_name("ssd-0")
    paths = (cluster.get_data_directory("ssd-0") / "allocations").iterdir()
    with max(paths, key=os.path.getsize).open("ab") as file:
        file.write(os.urandom(3 * MIB))
    cluster.start_process("ssd-0")
    assert wait_until(lambda: get_stored_mib(cluster) == 1, 10)
    cluster.stop_processes("ssd-1", "ssd-2", "mount0")
    cluster.start_process("mount0")
    assert (cluster.mounts[0] / "file").read_bytes() == content
