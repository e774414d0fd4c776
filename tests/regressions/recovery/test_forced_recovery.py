"""J30, J31, J33 and J34: the state after `meta recover`."""

import os
import time

import pytest

from small_cluster import create_small_cluster, find_leader, try_start_processes, wait_for_witnesses
from support import (KIB, MIB, check_precondition, create_directory_on_shard, format_result,
                     known_bug, make_content, run_command, run_workers, wait_until,
                     write_synced_file)


def erase_nodes(cluster, *names):
    cluster.kill_by_name(*names)
    for name in names:
        run_command("find", cluster.get_data_directory(name), "-mindepth", 1, "-delete")


def recover_shard(cluster, name, shard):
    cluster.stop_processes(name)
    cluster.run_exnode("meta", "recover", cluster.get_config_path(name), "--shards", shard,
                       "--accept-data-loss")
    cluster.start_process(name)
    check_precondition(wait_until(lambda: find_leader(cluster, shard), 30),
                       f"shard {shard} has no leader after its recovery")


def accept_rollback(cluster):
    cluster.stop_processes("mount0")
    cluster.start_all()
    time.sleep(5)
    cluster.run_exnode("meta", "resume-reclamation", "--accept-data-loss", "--mount",
                       cluster.mounts[0], check=False)


@known_bug("J33", is_race=True)
@pytest.mark.parametrize("has_recovery, has_outage", [
    pytest.param(True, True, id="recovery_and_outage"),
    pytest.param(True, False, id="control_recovery"),
    pytest.param(False, True, id="control_outage"),
])
def test_unlink_does_not_wait_for_unrelated_shard(cluster, has_recovery, has_outage):
    """J33: a file whose name and inode are on a running shard can be removed."""
    # Shard N is on the nodes N, N + 1 and N + 2.
    [mount] = create_small_cluster(cluster, "--meta-nodes=6", mount_count=1, shard_count=4)
    wait_for_witnesses(cluster)
    write_synced_file(mount / "file", b"content")
    time.sleep(2)
    if has_outage:
        cluster.kill_by_name("meta4", "meta5")
    if has_recovery:
        erase_nodes(cluster, "meta0", "meta1")
        try_start_processes(cluster, "meta0", "meta1")
        recover_shard(cluster, "meta2", 0)
    check_precondition(run_command("cat", mount / "file").stdout == "content", "wrong content")
    result = run_command("rm", mount / "file", timeout=40, check=False)
    assert result.returncode == 0, format_result(result)


@pytest.mark.parametrize("is_survivor_behind", [pytest.param(True, id="lost_cut"),
                                                pytest.param(False, id="control")])
def test_listed_snapshot_is_readable_or_marked(cluster, is_survivor_behind):
    """J30: a snapshot that is listed without a warning has the bytes of its creation."""
    [mount] = create_small_cluster(cluster, "--meta-nodes=5", mount_count=1, shard_count=3)
    wait_for_witnesses(cluster)
    path = create_directory_on_shard(mount, "directory2", 2) / "file"
    write_synced_file(path, b"first")
    time.sleep(1)
    if is_survivor_behind:
        cluster.stop_processes("meta2")
    cluster.run_exnode("snapshot", "create", "early")
    time.sleep(1)
    erase_nodes(cluster, "meta3", "meta4")
    recover_shard(cluster, "meta2", 2)
    accept_rollback(cluster)
    outcomes = []
    for step_name in "before", "after":
        target = mount / step_name
        result = cluster.run_exnode("snapshot", "restore", "early", path, "--to", target,
                                    check=False)
        outcomes.append(result.stderr or target.read_text())
        if step_name == "before":
            write_synced_file(path, b"later")
            check_precondition(wait_until(lambda: cluster.run_exnode(
                "snapshot", "create", "late", check=False).returncode == 0, 30, 1), "no snapshot")
    status = cluster.query_json("status")
    is_reported = ("early" not in str(cluster.query_json("snapshot", "list"))
                   or "early" in str(status["problems"]))
    assert outcomes == ["first"] * 2 or (is_reported and "later" not in outcomes), (
        f"{outcomes=}, problems={status['problems']}")


@pytest.mark.parametrize("is_survivor_behind", [pytest.param(True, id="lost_scan"),
                                                pytest.param(False, id="control")])
def test_project_charges_files_after_recovery(cluster, is_survivor_behind):
    """J31: a project's quota covers its whole tree, or `status` names the project."""
    [mount] = create_small_cluster(cluster, "--meta-nodes=5", mount_count=1, shard_count=3)
    wait_for_witnesses(cluster)
    root = create_directory_on_shard(mount, "directory0", 0)
    directory = create_directory_on_shard(root, "directory2", 2)
    write_synced_file(directory / "old", bytes(MIB))
    time.sleep(1)
    if is_survivor_behind:
        cluster.stop_processes("meta2")
    cluster.run_exnode("project", "create", "survey", root)
    cluster.run_exnode("quota", "set", "--project", "survey", "--bytes", "2MiB")
    time.sleep(1)
    erase_nodes(cluster, "meta3", "meta4")
    recover_shard(cluster, "meta2", 2)
    accept_rollback(cluster)
    time.sleep(10)
    result = run_command("dd", "if=/dev/zero", f"of={directory}/new", "bs=1M", "count=8",
                         "conv=fsync", check=False)
    problems = cluster.query_json("status")["problems"]
    assert "quota exceeded" in result.stderr or "survey" in str(problems), (
        f"8 MiB under a quota of 2 MiB: {format_result(result)}; {problems=}, "
        f"projects={cluster.query_json('project', 'list')}")


def flip_table_bit(cluster, name):
    """Flips one bit in the middle of the largest table file of shard 0 on node `name`."""
    paths = (cluster.get_data_directory(name) / "shards" / "0").glob("*/*.sst")
    path = max(paths, key=lambda path: path.stat().st_size)
    offset = path.stat().st_size // 2
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


@pytest.mark.parametrize("is_corrupt", [pytest.param(True, id="corrupt_block"),
                                        pytest.param(False, id="control")])
def test_sole_survivor_serves_while_emptied_nodes_run(cluster, is_corrupt):
    """J34: the only replica keeps serving its intact records when the other nodes rejoin."""
    [mount] = create_small_cluster(cluster, mount_count=1, shard_count=2)
    idle_directory = create_directory_on_shard(mount, "idle", 0)
    busy_directory = create_directory_on_shard(mount, "busy", 1)
    run_workers(lambda worker: [(idle_directory / make_content((worker, index), 100).hex()).touch()
                                for index in range(50)], 8)
    cluster.stop()  # Writes the table files.
    cluster.start_all()
    for _ in range(5200):  # Exceeds the 256 MiB of log that a node retains.
        os.setxattr(busy_directory, "user.value", bytes(60 * KIB))
    erase_nodes(cluster, "meta0", "meta1")
    cluster.stop_processes("meta2")
    cluster.run_exnode("meta", "recover", cluster.get_config_path("meta2"), "--accept-data-loss")
    cluster.start_process("meta2")
    run_command("touch", busy_directory / "before")
    time.sleep(5)
    if is_corrupt:
        flip_table_bit(cluster, "meta2")
    try_start_processes(cluster, "meta0", "meta1")
    exit_count = 0
    for _ in range(3):
        if wait_until(lambda: not cluster.get_processes()["meta2"]["running"], 8):
            exit_count += 1
            try_start_processes(cluster, "meta2")
    assert exit_count == 0, (
        f"the survivor exited {exit_count} times: {cluster.read_logs('meta2')[-400:]}")
    actions = [problem["action"] for problem in cluster.query_json("status")["problems"]
               if "meta2 has a corrupt store of shards 0" in problem["summary"]]
    assert [action.startswith("Keep its data_dir") for action in actions] == [True] * is_corrupt
