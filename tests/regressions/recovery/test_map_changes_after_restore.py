"""Changes of the cluster map that a backup of the metadata lacks."""

import shutil
import time

from support import (check_precondition, create_directory_on_shard, make_depot_option, run_command,
                     wait_until)

META_NAMES = ("meta0", "meta1", "meta2")


def create_cluster_with_backup(cluster):
    cluster.create("--no-throttle", "--meta-shards", 1, "--migrators", 1, make_depot_option(ssd=5))
    cluster.stop()
    for directory in map(cluster.get_data_directory, META_NAMES):
        run_command("cp", "-a", directory, directory.with_suffix(".backup"))
    cluster.start_all()


def list_rolled_back_shards(cluster):
    return cluster.query_json("status")["rolled_back_shards"]


def accept_rollback(cluster, *options):
    cluster.run_exnode("meta", "resume-reclamation", "--accept-data-loss", *options,
                       cwd=cluster.mounts[0])


def restore_backup(cluster):
    cluster.stop()
    for directory in map(cluster.get_data_directory, META_NAMES):
        shutil.rmtree(directory)
        directory.with_suffix(".backup").rename(directory)
    cluster.start_all()
    check_precondition(wait_until(lambda: list_rolled_back_shards(cluster), 30),
                       "the rollback was not detected")
    accept_rollback(cluster)


def test_drain_survives_restore(cluster):
    """ssd-5 joins after the backup, and the drain of ssd-1 is cancelled."""
    create_cluster_with_backup(cluster)
    cluster.start_all(make_depot_option(ssd=6))
    check_precondition(wait_until(lambda: len(cluster.query_json("status")["depots"]) == 6, 30),
                       "ssd-5 did not register within 30 s")
    for arguments in (["ssd-1"], ["ssd-0"], ["ssd-5"], ["ssd-1", "--cancel"]):
        cluster.run_exnode("depot", "drain", *arguments)
    time.sleep(3)
    restore_backup(cluster)

    def get_abnormal_states():
        return {depot["name"]: depot["state"] for depot in cluster.query_json("status")["depots"]
                if depot["state"] != "up"}

    expected_states = {"ssd-0": "draining", "ssd-5": "draining"}
    assert wait_until(lambda: get_abnormal_states() == expected_states, 20), get_abnormal_states()


def add_shards(cluster, count):
    cluster.run_exnode("meta", "shards", count, cwd=cluster.mounts[0])
    check_precondition(wait_until(lambda: cluster.query_json("status")["shards"] == count, 30),
                       f"the shard count is not {count}")


def lose_added_shard(cluster):
    """Restores a backup that lacks shard 1, and returns the paths of that shard's fragments."""
    create_cluster_with_backup(cluster)
    add_shards(cluster, 2)
    (create_directory_on_shard(cluster.mounts[0], "lost", 1) / "file").write_text("lost")
    fragments = list(cluster.directory.glob("data/ssd-*/allocations/*"))
    check_precondition(fragments, "the file has no fragment")
    time.sleep(3)
    restore_backup(cluster)
    return fragments


def test_abandoned_shard_frees_its_space(cluster):
    fragments = lose_added_shard(cluster)
    assert wait_until(
        lambda: "--abandon-missing-shards" in str(cluster.query_json("status")["problems"]), 20)
    accept_rollback(cluster, "--abandon-missing-shards")
    assert wait_until(lambda: not any(fragment.exists() for fragment in fragments), 30)
    assert wait_until(lambda: cluster.get_health() == "ok", 30), cluster.query_json("status")


def test_shard_founded_again_needs_its_own_acceptance(cluster):
    """Only a shard that the depots knew is marked, and its old fragments stay until accepted."""
    fragments = lose_added_shard(cluster)
    add_shards(cluster, 3)
    path = create_directory_on_shard(cluster.mounts[0], "new", 1) / "file"
    path.write_text("new")
    assert wait_until(lambda: list_rolled_back_shards(cluster), 30)
    time.sleep(3)
    assert list_rolled_back_shards(cluster) == [1]
    assert all(fragment.exists() for fragment in fragments)
    accept_rollback(cluster)
    assert wait_until(lambda: not any(fragment.exists() for fragment in fragments), 30)
    assert not list_rolled_back_shards(cluster)
    cluster.stop_processes("mount0")
    cluster.start_process("mount0")
    assert path.read_text() == "new"


def test_abandonment_names_a_shard_that_cannot_be_founded(cluster):
    lose_added_shard(cluster)
    assert wait_until(
        lambda: "--abandon-missing-shards" in str(cluster.query_json("status")["problems"]), 20)
    cluster.stop_processes("meta2")
    result = cluster.run_exnode("meta", "resume-reclamation", "--accept-data-loss",
                                "--abandon-missing-shards", cwd=cluster.mounts[0], check=False)
    assert result.returncode == 1 and "meta recover --shards 1" in result.stderr
    cluster.start_process("meta2")
    accept_rollback(cluster, "--abandon-missing-shards")
