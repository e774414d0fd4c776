"""NB12: a marker from an abandoned restore does not cover the original history's later backups."""

import shutil

import pytest

from backups import ARCHIVER, erase_data_directory, wait_for_restore_point, wait_until_healthy
from support import make_depot_option


@pytest.mark.parametrize("has_restore", [pytest.param(True, id="abandoned_restore"),
                                         pytest.param(False, id="control_no_restore")])
def test_current_backup_of_healthy_cluster_is_accepted(cluster, has_restore):
    def start_with_empty_archive():
        erase_data_directory(cluster, ARCHIVER)
        cluster.start_all()
        wait_for_restore_point(cluster)

    cluster.create("--no-throttle", "--depot-capacity=128MiB", "--archiver", "--migrators=1",
                   "--meta-nodes=1", "--meta-shards=1", make_depot_option(3))
    wait_for_restore_point(cluster)
    cluster.stop()
    if has_restore:
        data_directory = cluster.get_data_directory("meta0")
        shutil.copytree(data_directory, cluster.directory / "copy")
        cluster.run_exnode("cluster", "restore", cluster.directory)
        start_with_empty_archive()
        cluster.stop()
        shutil.rmtree(data_directory)
        (cluster.directory / "copy").rename(data_directory)
    start_with_empty_archive()
    wait_until_healthy(cluster)
    cluster.stop()
    result = cluster.run_exnode("cluster", "restore", cluster.directory, check=False)
    assert result.returncode == 0, result.stderr
