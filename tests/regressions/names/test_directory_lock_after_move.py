"""NM7: two processes of one mount hold a directory's lock after another mount has moved it."""

import fcntl
import os

import pytest

from support import capture_error, create_directory, known_bug, make_depot_option


@known_bug("NM7", is_race=True)
@pytest.mark.parametrize("moving_mount_index", [pytest.param(1, id="other_mount"),
                                                pytest.param(0, id="control")])
def test_directory_lock_excludes_own_mount_after_move(cluster, moving_mount_index):
    cluster.create("--no-throttle", "--migrators=1", make_depot_option(ssd=3), mount_count=2)
    mount, moving_mount = cluster.mounts[0], cluster.mounts[moving_mount_index]
    job = create_directory(create_directory(mount / "queued") / "job")
    create_directory(mount / "running")
    fcntl.flock(os.open(job, os.O_RDONLY), fcntl.LOCK_EX)
    os.rename(moving_mount / "queued/job", moving_mount / "running/job")
    (mount / "running/job").mkdir(exist_ok=True)
    descriptor = os.open(mount / "running/job", os.O_RDONLY)
    assert capture_error(fcntl.flock, descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB) == "EAGAIN"
