"""QR1: a running depot whose disk has failed must not confirm the backup's fragments."""

import pytest

from backups import ARCHIVER, erase_data_directory, wait_for_restore_point
from support import KIB, make_content, make_depot_option

CONTENT = make_content("file", 100 * KIB)


@pytest.mark.parametrize("fault", ["io_errors", "erased"])
def test_restore_refuses_fragments_on_failed_disks(cluster, fault):
    """All three disks of a mirrored file fail, and `meta restore` follows the runbook."""
    cluster.create("--no-throttle", "--depot-capacity=128MiB", "--archiver", "--migrators=0",
                   "--meta-nodes=1", "--meta-shards=1", make_depot_option(3))
    (cluster.mounts[0] / "file").write_bytes(CONTENT)
    names = cluster.list_fragment_depots("file")
    if fault == "io_errors":
        for name in names:
            cluster.replace_disk(name, cluster.create_loop_device(name, "ext4"))
    wait_for_restore_point(cluster)
    cluster.stop_processes(ARCHIVER)
    cluster.kill_by_name("meta0", "mount0")
    erase_data_directory(cluster, "meta0")
    for name in names:
        if fault == "io_errors":
            cluster.fail_disk(name)
        else:
            erase_data_directory(cluster, name)
    result = cluster.run_exnode("meta", "restore", cluster.get_config_path("meta0"), "--from",
                                cluster.get_data_directory(ARCHIVER), check=False)
    assert result.returncode == 1 and "1 of its segments" in result.stderr, result.stderr
