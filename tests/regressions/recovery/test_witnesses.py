"""What a shard does while its witnesses are down, and what the operator sees and can do."""

import shutil
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness.faults import wait_for_witnesses
from support import make_depot_option, run_command, wait_until


def create_cluster(cluster, depot_count=3):
    cluster.create("--no-throttle", "--migrators", 0, "--meta-shards", 1,
                   make_depot_option(ssd=depot_count), lease_seconds=120)
    wait_for_witnesses(cluster)


def wait_for_problem(cluster, text):
    def get_summaries():
        return " ".join(problem["summary"] for problem in cluster.query_json("status")["problems"])

    assert wait_until(lambda: text in get_summaries(), 30), get_summaries()


def create_directory(cluster, name):
    run_command("mkdir", cluster.mounts[0] / name, timeout=40)


def restart_node_without_third(cluster):
    cluster.stop_processes("meta2")
    cluster.stop_processes("meta0")
    cluster.start_process("meta0")


@pytest.mark.parametrize("remedy", ["ssd-1", "meta2", "recover"])
def test_restarted_node_waits_for_absent_node_or_witness(cluster, remedy):
    create_cluster(cluster)
    create_directory(cluster, "before")
    cluster.kill_by_name("ssd-1", "meta2", "meta0")
    cluster.start_process("meta0")
    wait_for_problem(cluster, "or for a majority and the witness depots ssd-1")
    assert wait_until(lambda: "the witness depots ssd-1" in cluster.read_logs("meta*"), 15)
    if remedy == "recover":
        # Only the node with the later log may be recovered.
        for name in ("meta0", "meta1"):
            cluster.stop_processes(name)
            result = cluster.run_exnode("meta", "recover", cluster.get_config_path(name),
                                        "--accept-data-loss", check=False)
            cluster.start_process(name)
            if result.returncode == 0:
                break
            assert "has a newer replica" in result.stderr
            assert wait_until(lambda: "witness depots" in cluster.read_logs(name).rpartition(
                "listens on")[2], 30)
    else:
        cluster.start_process(remedy)
    create_directory(cluster, "before/after")


@pytest.mark.parametrize("script", ['mkdir "$0/directory"', 'echo new >> "$0/file"'])
def test_change_waits_for_absent_replica_or_one_witness(cluster, script):
    """The other depots can store a write, but they cannot confirm it."""
    create_cluster(cluster, depot_count=8)
    (cluster.mounts[0] / "file").touch()
    witnesses = wait_for_witnesses(cluster)
    follower = "meta1" if cluster.find_leader(0)["name"] == "meta2" else "meta2"
    cluster.kill_by_name(follower, *witnesses)
    with ThreadPoolExecutor() as executor:
        change = executor.submit(run_command, "sh", "-c", script, cluster.mounts[0], timeout=60)
        wait_for_problem(cluster, "changes to metadata shard 0 wait")
        assert wait([change], 1).not_done
        cluster.start_process(witnesses[0])
        change.result()


@pytest.mark.parametrize("fault", ["stopped", "drained", "emptied"])
def test_shard_replaces_its_witnesses(cluster, fault):
    """After each witness has left in turn, a restart without the third node needs none of them."""
    create_cluster(cluster, depot_count=6)
    cluster.stop_processes("meta2")
    for name in wait_for_witnesses(cluster):
        change_count = cluster.read_logs("meta*").count("the witnesses are now")
        if fault == "drained":
            cluster.run_exnode("depot", "drain", name)
        else:
            cluster.stop_processes(name)
        if fault == "emptied":
            shutil.rmtree(cluster.get_data_directory(name))
            cluster.get_data_directory(name).mkdir(0o700)
            cluster.start_process(name)
        assert wait_until(
            lambda: cluster.read_logs("meta*").count("the witnesses are now") > change_count, 20)
        if fault == "drained":
            cluster.stop_processes(name)
    create_directory(cluster, "before")
    restart_node_without_third(cluster)
    create_directory(cluster, "before/after")
