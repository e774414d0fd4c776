"""VQ4: opens for writing on a healthy shard while shard 0 has no majority."""

import os
import time

from names.test_mkdir_during_outage import kill_voters_of_shard_0, open_directory_of_shard_1
from support import call_with_timeout


def test_later_open_for_writing_succeeds(cluster):
    def create_file():
        os.close(os.open(f"file{index}", os.O_CREAT | os.O_WRONLY, dir_fd=directory))
        return True

    directory, _ = open_directory_of_shard_1(cluster)
    kill_voters_of_shard_0(cluster)
    for index in range(3):
        assert call_with_timeout(create_file, 40), f"the open with {index=} waited for 40 s"
        time.sleep(1)
