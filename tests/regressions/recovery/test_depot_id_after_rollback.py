"""A new disk starts before the other depots, on metadata that has lost a depot."""

import shutil
import time

from support import check_precondition, make_depot_option, run_command, wait_until

META_NAMES = ("meta0", "meta1", "meta2")


def erase_disk(cluster, name):
    shutil.rmtree(cluster.get_data_directory(name))
    cluster.get_data_directory(name).mkdir(0o700)


def test_new_disk_does_not_take_the_id_of_a_lost_depot(cluster):
    """The depot that registered after the backup returns to service."""
    cluster.create("--no-throttle", "--migrators", 1, "--meta-shards", 1, make_depot_option(ssd=4),
                   lease_seconds=60)
    cluster.stop()
    for directory in map(cluster.get_data_directory, META_NAMES):
        run_command("cp", "-a", directory, directory.with_suffix(".backup"))
    erase_disk(cluster, "ssd-0")
    cluster.start_all()
    check_precondition(wait_until(lambda: cluster.get_health() == "ok", 30), "health is not ok")
    time.sleep(4)  # ssd-0 gets a new ID, and then the other depots renew their leases.
    cluster.stop()
    for directory in map(cluster.get_data_directory, META_NAMES):
        shutil.rmtree(directory)
        directory.with_suffix(".backup").rename(directory)

    erase_disk(cluster, "ssd-1")
    for name in (*META_NAMES, "ssd-1"):
        cluster.start_process(name)
    time.sleep(4)
    cluster.start_all()
    check_precondition(wait_until(lambda: cluster.query_json("status")["rolled_back_shards"], 20),
                       "the rollback was not detected")
    cluster.run_exnode("meta", "resume-reclamation", "--accept-data-loss", cwd=cluster.mounts[0])
    assert wait_until(lambda: cluster.get_health() == "ok", 20), cluster.query_json("status")
    assert "gives to another disk" not in cluster.read_logs("ssd-0")
