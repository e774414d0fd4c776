"""NM10: a long append that returns a short count leaves the setuid bit of the file."""

import os
import resource
import stat

import pytest

from support import (MIB, USER_ID, check_precondition, create_file, make_depot_option, run_workers,
                     switch_user)


@pytest.mark.parametrize("write_length", [pytest.param(4 * MIB, id="short_count"),
                                          pytest.param(3 * MIB, id="control")])
def test_append_clears_setuid_bit(cluster, write_length):
    cluster.create("--no-throttle", "--migrators=1", make_depot_option(ssd=3), mount_count=2)
    path = create_file(cluster.mounts[0] / "program", b"", 0)
    path.chmod(0o4777)

    def append_as_user(_):
        switch_user(USER_ID)
        resource.setrlimit(resource.RLIMIT_FSIZE, (3 * MIB, 3 * MIB))
        descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
        os.write(descriptor, b"x" * write_length)
        os.close(descriptor)

    run_workers(append_as_user, 1)
    status = (cluster.mounts[1] / "program").stat()
    check_precondition(status.st_size == 3 * MIB, f"{status.st_size=}; expected 3 MiB")
    assert stat.filemode(status.st_mode) == "-rwxrwxrwx"
