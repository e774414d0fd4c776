"""A cluster has a backup of its metadata, or warns until an operator declines one (PB5, J16)."""

import pytest

from harness.backup import get_backup, wait_for_restore_point
from harness.cluster import get_released_program, wait_until
from support import make_depot_option

OPTIONS = ("--no-throttle", "--migrators=1", make_depot_option(ssd=3))


def test_new_cluster_has_an_archiver(cluster):
    cluster.set_mount_count(1)
    cluster.run_exnode("cluster", "up", cluster.directory, *OPTIONS)
    assert "archiver0" in cluster.get_processes()
    wait_for_restore_point(cluster)
    result = cluster.start_all("--no-archiver", check=False)
    assert result.returncode == 1 and "already has an archiver" in result.stderr


def test_declined_backup_stays_declined_after_a_restart(cluster):
    cluster.create(*OPTIONS, "--no-archiver")
    cluster.stop()
    cluster.start_all()
    assert "archiver0" not in cluster.get_processes()
    wait_until(lambda: cluster.get_health() == "ok", 30, "health is ok")
    assert get_backup(cluster)["state"] == "none"


@pytest.mark.upgrade
@pytest.mark.parametrize("remedy", ["detach", "--no-archiver", "--archiver"])
def test_cluster_without_an_archiver_warns(cluster, remedy):
    current_binary, cluster.binary = cluster.binary, get_released_program(4)
    cluster.create(*OPTIONS)
    cluster.stop()
    cluster.binary = current_binary
    cluster.start_all()
    wait_until(lambda: "has no backup" in str(cluster.query_json("status")["problems"]), 30,
               "status warns that the metadata has no backup")
    assert cluster.get_health() != "ok"

    cluster.run_exnode("archiver", remedy) if remedy == "detach" else cluster.start_all(remedy)
    wait_until(lambda: cluster.get_health() == "ok", 30, "health is ok")
