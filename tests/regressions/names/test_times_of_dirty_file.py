"""`utimensat` before `close`, as `cp -p` and `tar` call it."""

import os
from concurrent.futures import ThreadPoolExecutor

from support import make_depot_option, wait_until

FILE_COUNT = 100


def test_mtime_is_applied_once(cluster):
    cluster.create("--no-throttle", make_depot_option(ssd=3), mount_count=2)

    def set_later_mtime(path):
        assert wait_until(lambda: path.stat().st_mtime == 1000, 30, 0)
        os.utime(path, (2000, 2000))

    with ThreadPoolExecutor() as executor:
        for index in range(FILE_COUNT):
            path, other_path = (mount / str(index) for mount in cluster.mounts)
            with open(path, "wb", buffering=0) as file:
                file.write(b"content")
                later_change = executor.submit(set_later_mtime, other_path)
                os.utime(path, (1000, 1000))
            later_change.result()
            assert other_path.stat().st_mtime == 2000
