"""The effect of one user's bandwidth limit on other users of the same mount."""

import os
import time

import pytest

from credentials import SMALL_CLUSTER
from support import MIB, USER_ID, known_bug, measure_seconds, run_workers, switch_user


@known_bug("PM4", is_race=True)
@pytest.mark.parametrize("call_size", [pytest.param(16 * MIB, id="one_call"),
                                       pytest.param(MIB, id="control")])
def test_limit_blocks_no_other_user(cluster, call_size):
    """A limit delays no call for over 1 s, "because it may hold a kernel lock that others need"."""
    cluster.create(*SMALL_CLUSTER)
    directory = cluster.mounts[0] / "shared"
    directory.mkdir()
    directory.chmod(0o777)
    cluster.run_exnode("limit", "set", "--user", USER_ID, "--bandwidth", "1MB/s")

    def write_file():
        switch_user(USER_ID)
        for _ in range(30):  # The mount learns of the limit from the reply to a load report.
            os.statvfs(directory)
            time.sleep(0.1)
        descriptor = os.open(directory / "output", os.O_WRONLY | os.O_CREAT)
        return max(measure_seconds(os.write, descriptor, bytes(call_size))
                   for _ in range(16 * MIB // call_size))

    def wait_for_writer(delay):
        while not (directory / "output").exists():
            time.sleep(0.05)
        time.sleep(delay)

    def rename_file():
        wait_for_writer(2)
        return measure_seconds(os.rename, directory / "output", directory / "renamed")

    def create_other_file():
        wait_for_writer(2.5)
        return measure_seconds((directory / "other").write_bytes, b"")

    functions = (write_file, rename_file, create_other_file)
    durations = run_workers(lambda index: round(functions[index](), 1), len(functions))
    assert max(durations[1:]) < 4, f"seconds of write, root's rename, root's create: {durations}"
