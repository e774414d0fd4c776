"""NM4: with a read-only mount point, the mount does not wait for the kernel's lock of a file."""

import collections
import os
import time

import pytest

from support import (capture_error, create_directory, make_depot_option, run_command, run_workers,
                     start_workers)

LINK_SECONDS = 20


@pytest.mark.parametrize("option", [pytest.param("ro", id="read_only"),
                                    pytest.param("rw", id="control")])
def test_link_through_writable_bind_mount_succeeds(cluster, option):
    """The host sees the tree read-only, and its own project through a writable bind mount."""
    cluster.create("--no-throttle", make_depot_option(ssd=4))
    volume = cluster.directory / "volume"
    run_command("mount", "--bind", "--mkdir", create_directory(cluster.mounts[0] / "lab"), volume)
    run_command("mount", "--internal-only", "-o", f"remount,bind,{option}", cluster.mounts[0])
    descriptor = os.open(volume / "reference", os.O_WRONLY | os.O_CREAT)
    deadline = time.monotonic() + LINK_SECONDS

    def poll_attributes(_):
        while time.monotonic() < deadline:
            os.fstat(descriptor)

    def link_and_unlink(index):
        link_path = create_directory(volume / f"job{index}") / "input"
        outcomes = collections.Counter()
        while time.monotonic() < deadline:
            error = capture_error(os.link, volume / "reference", link_path)
            outcomes[error or link_path.unlink()] += 1
            time.sleep(0.001 * index)
        return outcomes

    wait_for_poller = start_workers(poll_attributes, 1)
    outcomes = sum(run_workers(link_and_unlink, 2), collections.Counter())
    wait_for_poller()
    assert set(outcomes) == {None}, f"errno counts of link: {dict(outcomes)}"
