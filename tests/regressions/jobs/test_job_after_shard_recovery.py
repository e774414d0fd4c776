"""Jobs after a forced recovery of a shard other than shard 0."""

import shutil
import time

from support import (MIB, USER_ID, check_precondition, create_directory, create_file, format_result,
                     make_content, make_depot_option, wait_until)

SURVIVOR, LOST_NAMES = "meta3", ("meta4", "meta5")  # The nodes of shard 3; none has shard 0.


def create_files(cluster, node_count=6, shard_count=4):
    """Returns a directory on the last shard and its files."""
    cluster.create("--no-throttle", "--migrators", 1, "--meta-nodes", node_count,
                   "--meta-shards", shard_count, make_depot_option(ssd=4))
    cluster.run_exnode("policy", "create", "four", "--copies", 4, "--tier", "ssd")
    directories = [create_directory(cluster.mounts[0] / f"directory{index}", USER_ID)
                   for index in range(24)]
    directory = next(path for path in directories if path.stat().st_ino >> 48 == shard_count - 1)
    paths = [create_file(directory / f"file{index}", make_content(index, MIB), USER_ID)
             for index in range(8)]
    time.sleep(2)
    return directory, paths


def start_job(cluster, directory):
    return cluster.query_json("migrate", directory, "--policy", "four", "--recursive",
                              "--bandwidth-limit", "10kB/s", user=USER_ID)["jobs"][0]


def recover_shard(cluster, survivor=SURVIVOR, lost_names=LOST_NAMES, shard=3):
    """Follows docs/operations.md for a lost majority, then for a rollback."""
    cluster.stop_processes("mount0", "migrator0")
    cluster.kill_by_name(*lost_names)
    cluster.stop_processes(survivor)
    cluster.run_exnode("meta", "recover", cluster.get_config_path(survivor), "--shards", shard,
                       "--accept-data-loss")
    cluster.start_process(survivor)
    time.sleep(3)
    for name in lost_names:
        shutil.rmtree(cluster.get_data_directory(name))
    cluster.start_all()
    time.sleep(5)
    cluster.run_exnode("meta", "resume-reclamation", "--accept-data-loss", cwd=cluster.mounts[0])
    check_precondition(wait_until(lambda: cluster.get_health() in ("ok", "warning"), 40),
                       "health is critical")
    time.sleep(3)


def test_job_fails_if_its_tasks_are_lost(cluster):
    directory, paths = create_files(cluster)
    cluster.stop_processes(SURVIVOR)
    job = start_job(cluster, directory)
    time.sleep(3)
    recover_shard(cluster)
    cluster.run_exnode("job", "limit", job, 0, check=False)
    result = cluster.run_exnode("job", "watch", job, check=False)
    assert result.returncode == 1, f"{format_result(result)}; {result.stdout}"
    assert "shard 3 was recovered" in cluster.query_json("job", "list")["jobs"][0]["reason"]
    cluster.run_exnode("migrate", directory, "--policy=four", "--recursive", "--wait")
    assert {len(cluster.list_fragment_depots(path)) for path in paths} == {4}


def test_cancelled_job_holds_no_file(cluster):
    directory, paths = create_files(cluster)
    job = start_job(cluster, directory)
    time.sleep(2)
    cluster.run_exnode("job", "pause", job)
    time.sleep(2)
    cluster.stop_processes(SURVIVOR)
    cluster.run_exnode("job", "cancel", job)
    time.sleep(3)
    recover_shard(cluster)
    cluster.run_exnode("job", "cancel", job, check=False)
    result = cluster.run_exnode("policy", "set", paths[-1], "mirror", user=USER_ID, check=False)
    assert result.returncode == 0, (
        f"{format_result(result)}; {cluster.run_exnode('job', 'list').stdout}")


def test_job_fails_if_its_cancellation_is_lost(cluster):
    """Shard 0 is recovered, and the intact shard has dropped the tasks."""
    directory, _ = create_files(cluster, node_count=4, shard_count=2)
    job = start_job(cluster, directory)
    time.sleep(3)
    cluster.stop_processes("meta2")
    cluster.run_exnode("job", "cancel", job)
    time.sleep(3)
    recover_shard(cluster, "meta2", ("meta0", "meta1"), 0)
    result = cluster.run_exnode("job", "watch", job, check=False)
    assert result.returncode == 1, f"{format_result(result)}; {result.stdout}"
