"""A writer is cut off between its upload and its commit, while its disks are replaced."""

import os
import re
import shutil
import time

import pytest

from partitions import (DEFAULT_LEASE_SECONDS, end_partitions, enter_network_namespace, list_ports,
                        restart_with_source_address, start_partition)
from support import (KIB, capture_error, check_precondition, find_read_error, make_content,
                     make_depot_option, run_command, start_workers, wait_until)

CONTENT = make_content("file", 64 * KIB)
SSD_NAMES = [f"ssd-{index}" for index in range(4)]


def create_cluster(cluster, writer_name):
    """Starts a cluster whose ssd depots reply after 200 ms, so that a fault precedes the commit."""
    enter_network_namespace()
    cluster.create("--meta-shards=1", "--migrators=1", make_depot_option(ssd=4, capacity=9),
                   mount_count=2, lease_seconds=DEFAULT_LEASE_SECONDS)
    restart_with_source_address(cluster, writer_name)
    cluster.stop_processes(*SSD_NAMES)
    for name in SSD_NAMES:
        path = cluster.get_config_path(name)
        path.write_text(re.sub(r"added_latency = .*", "added_latency = '200ms'", path.read_text()))
        run_command("cp", "-a", cluster.get_data_directory(name),
                    cluster.get_data_directory(f"{name}.backup"))
        cluster.start_process(name)
    check_precondition(wait_until(lambda: cluster.get_health() == "ok", 30), "health is not ok")


def list_used_ssd_depots(cluster):
    return [name for name in SSD_NAMES
            if os.listdir(cluster.get_data_directory(name) / "allocations")]


def replace_disks_during_partition(cluster, writer_name, ports, is_restored):
    """Cuts the writer off after its upload, and empties or restores its depots in turn."""
    check_precondition(wait_until(lambda: len(list_used_ssd_depots(cluster)) == 3, 10, 0.002),
                       "no upload reached 3 depots")
    start_partition(writer_name, ports)
    for name in list_used_ssd_depots(cluster):
        time.sleep(0.5)
        cluster.stop_processes(name)
        shutil.rmtree(cluster.get_data_directory(name))
        if is_restored:
            cluster.get_data_directory(f"{name}.backup").rename(cluster.get_data_directory(name))
        cluster.start_process(name)
        time.sleep(2)
        check_precondition(cluster.query_json("status")["degraded_segments"] == 0,
                           f"a segment is degraded after the restart of {name}")
    end_partitions()


@pytest.mark.parametrize("is_restored", [False, True], ids=["empty_disks", "restored_disks"])
def test_closed_file_is_readable(cluster, is_restored):
    """A file is readable if its close succeeds, and no fault follows."""
    create_cluster(cluster, "mount1")
    ports = list_ports(cluster, "meta")
    collect_results = start_workers(
        lambda _: capture_error((cluster.mounts[1] / "file").write_bytes, CONTENT), 1)
    replace_disks_during_partition(cluster, "mount1", ports, is_restored)
    check_precondition(collect_results() == [None], "close failed")
    error = find_read_error(cluster.mounts[0] / "file", CONTENT)
    assert error is None, f"{error=}; {cluster.run_exnode('show', 'file', check=False).stdout}"


@pytest.mark.parametrize("is_restored", [False, True], ids=["empty_disks", "restored_disks"])
def test_migrated_file_is_readable(cluster, is_restored):
    """A migration does not replace an intact source by fragments on replaced disks."""
    create_cluster(cluster, "migrator0")
    cluster.run_exnode("policy", "create", "source", "--copies=3", "--tier=capacity")
    cluster.run_exnode("policy", "set", ".", "source")
    (cluster.mounts[1] / "file").write_bytes(CONTENT)
    ports = list_ports(cluster, "meta")
    os.setxattr(cluster.mounts[1] / "file", "user.exnode.policy", b"mirror")
    replace_disks_during_partition(cluster, "migrator0", ports, is_restored)
    check_precondition(wait_until(lambda: set(cluster.list_fragment_depots("file"))
                                  <= set(SSD_NAMES), 10), "the file did not migrate")
    error = find_read_error(cluster.mounts[0] / "file", CONTENT)
    assert error is None, f"{error=}; {cluster.run_exnode('show', 'file', check=False).stdout}"
