"""An evicted handle of a file that has been deleted since."""

import os
import time

from partitions import (end_partitions, enter_network_namespace, list_ports,
                        restart_with_source_address, start_partition)
from support import MIB, capture_error, check_precondition, make_depot_option, wait_until


def test_evicted_handle_reports_no_size(cluster):
    enter_network_namespace()
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    restart_with_source_address(cluster, "mount0")
    (cluster.mounts[1] / "file").write_bytes(bytes(MIB))
    descriptor = os.open(cluster.mounts[0] / "file", os.O_RDONLY)
    os.read(descriptor, 1)
    start_partition("mount0", list_ports(cluster, "meta"))
    (cluster.mounts[1] / "file").unlink()
    cluster.mounts.reverse()  # Commands run on the first mount.
    check_precondition(
        wait_until(lambda: cluster.query_json("usage")["usage"][0]["bytes"] == 0, 90),
        "the file was not deleted within 90 s")
    end_partitions()
    time.sleep(2)
    assert capture_error(os.lseek, descriptor, 0, os.SEEK_END) == "ESTALE"
    assert capture_error(os.fstat, descriptor) == "ESTALE"
