"""A majority of a shard's nodes runs on old state, without the node that has the newest."""

import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness.faults import (block_syncs, copy_witness_records, restore_witness_records,
                            suspend_processes, wait_for_witnesses)
from support import (KIB, check_precondition, create_directory_on_shard, format_result,
                     make_depot_option, run_command, wait_until)

CLUSTER_OPTIONS = ("--no-throttle", "--migrators", 0, "--meta-shards", 1, "--depot-capacity",
                   "200MiB", make_depot_option(ssd=3))
CLIENT_NAMES = ("ssd-0", "ssd-1", "ssd-2", "mount0")
MAJORITY_NAMES = ("meta0", "meta1")
# 4,600 values of 60 KiB exceed the 256 MiB of Raft log that a node retains.
LOG_ENTRY_COUNT = 4600


def start_processes(cluster, *names):
    """Starts `names`. A daemon may refuse to start, or wait for a leader."""
    for name in names:
        cluster.run_exnode("cluster", "start", cluster.directory, name, timeout=10, check=False)


def copy_nodes(cluster, *names):
    for directory in map(cluster.get_data_directory, names):
        run_command("cp", "-a", directory, directory.with_suffix(".backup"))


def back_up_nodes(cluster, *names):
    cluster.stop()
    copy_nodes(cluster, *names)


def back_up_running_node(cluster, name):
    pid = cluster.get_processes()[name]["pid"]
    suspend_processes([pid])
    copy_nodes(cluster, name)
    os.kill(pid, signal.SIGCONT)


def restore_nodes(cluster, *names):
    for directory in map(cluster.get_data_directory, names):
        shutil.rmtree(directory)
        directory.with_suffix(".backup").rename(directory)


def create_cluster(cluster, **options):
    cluster.create(*CLUSTER_OPTIONS, **options)
    wait_for_witnesses(cluster)


def recover_node(cluster, name, *options):
    cluster.run_exnode("meta", "recover", cluster.get_config_path(name), "--accept-data-loss",
                       *options)


def read_file(cluster):
    return run_command("cat", cluster.mounts[0] / "file", timeout=15, check=False)


def reformat_cluster(cluster):
    """Leaves the metadata nodes in term 1, from which every history continues with term 2."""
    cluster.stop()
    for name in (*MAJORITY_NAMES, "meta2", *CLIENT_NAMES[:3]):
        shutil.rmtree(cluster.get_data_directory(name))
        cluster.get_data_directory(name).mkdir(0o700)
    config_paths = [cluster.get_config_path(name) for name in (*MAJORITY_NAMES, "meta2")]
    output_directory = cluster.directory / "init"
    run_command(cluster.binary, "init", output_directory, *config_paths, "--meta-shards", 1)
    for config_path in config_paths:
        cluster.run_exnode("meta", "--config", config_path, "--format",
                           output_directory / "founding.map")


def run_restored_majority(cluster, entry_count, witness_records):
    """The restored nodes log `entry_count` entries, and then meet meta2 on its own disk."""
    cluster.stop()
    restore_nodes(cluster, *MAJORITY_NAMES)
    # The restored nodes elect a leader only if meta2 runs without its disk, and no witness knows
    # of a later entry.
    restore_witness_records(witness_records)
    survivor_directory = cluster.get_data_directory("meta2")
    survivor_directory.rename(survivor_directory.with_suffix(".backup"))
    cluster.start_all()
    for _ in range(entry_count):
        os.setxattr(cluster.mounts[0], "user.padding", os.urandom(60 * KIB))
    cluster.stop()
    restore_nodes(cluster, "meta2")
    start_processes(cluster, *MAJORITY_NAMES)
    time.sleep(4)
    # Their history has replaced the disk of meta2, so their election needs the witnesses.
    start_processes(cluster, "meta2", *CLIENT_NAMES[:3])
    time.sleep(8)


def recover_survivor(cluster, *options):
    cluster.stop()
    for directory in map(cluster.get_data_directory, MAJORITY_NAMES):
        shutil.rmtree(directory)
        directory.mkdir(0o700)
    recover_node(cluster, "meta2", *options)
    cluster.start_all(check=False)


@pytest.mark.parametrize("entry_count, is_survivor_killed, repeats_term", [
    (LOG_ENTRY_COUNT, False, False), (100, True, False), (500, True, True)])
def test_restored_majority_does_not_overwrite_survivor(cluster, entry_count, is_survivor_killed,
                                                       repeats_term):
    """The node that kept its disk can be recovered after it met two restored nodes."""
    create_cluster(cluster)
    (cluster.mounts[0] / "file").write_text("old")
    if repeats_term:
        reformat_cluster(cluster)
    back_up_nodes(cluster, *MAJORITY_NAMES)
    witness_records = copy_witness_records(cluster)
    cluster.start_all()
    (cluster.mounts[0] / "file").write_text("new")
    time.sleep(1)
    if is_survivor_killed:
        cluster.kill_by_name("meta2")
    run_restored_majority(cluster, entry_count, witness_records)
    if entry_count < LOG_ENTRY_COUNT:
        assert wait_until(lambda: "lacks entries that are committed" in cluster.read_logs("meta*"),
                          20), "the nodes have merged two histories whose logs overlap"

    recover_survivor(cluster)
    result = read_file(cluster)
    assert result.stdout == "new", (
        f"after the recovery of meta2, a read gave {result.stdout!r}, {format_result(result)}")


def commit_directory_after_copy(cluster, directory_name):
    """Copies the majority's disks, and kills meta2 when it has logged a mkdir that then succeeds.

    No entry commits between the copy and the kill. So the copy has every commit that meta2 has
    recorded, and every sync count that a peer has seen. Returns the witness records of that time.
    """
    processes = cluster.get_processes()
    log_directory = cluster.get_data_directory("meta2") / "raft/log"

    def is_logged():
        return any(directory_name.encode() in path.read_bytes()
                   for path in log_directory.glob("*.log"))

    check_precondition(not is_logged(), f"the log already contains {directory_name=}")
    with ThreadPoolExecutor() as executor:
        with block_syncs(cluster, map(processes.get, MAJORITY_NAMES)):
            copy_nodes(cluster, *MAJORITY_NAMES)
            witness_records = copy_witness_records(cluster)
            creation = executor.submit((cluster.mounts[0] / directory_name).mkdir)
            check_precondition(wait_until(is_logged, 30, 0.02), "meta2 has not logged the mkdir")
            cluster.kill_processes([processes["meta2"]])
            assert not creation.done(), "the mkdir has returned before a majority had synced it"
        creation.result()
    cluster.kill_processes(map(processes.get, (*MAJORITY_NAMES, *CLIENT_NAMES)))
    return witness_records


def test_restored_majority_does_not_overwrite_last_commit(cluster, monkeypatch):
    """The survivor has not recorded a commit and drops its entry, but saves it for the runbook."""
    monkeypatch.setenv("LD_PRELOAD", str(cluster.binary.with_name("fault_shim.so")))
    create_cluster(cluster, lease_seconds=120)
    (cluster.mounts[0] / "file").touch()
    witness_records = commit_directory_after_copy(cluster, "last_commit")
    run_restored_majority(cluster, 100, witness_records)
    assert wait_until(lambda: "saved this replica" in cluster.read_logs("meta2"), 60), (
        "meta2 has saved no replica")
    cluster.start_all()
    assert os.listdir(cluster.mounts[0]) == ["file"]
    [saved_replica] = [entry.removeprefix("meta2:")
                       for entry in cluster.query_json("status")["saved_replicas"]
                       if entry.startswith("meta2:")]
    recover_survivor(cluster, f"--saved-replica={saved_replica}")
    assert set(os.listdir(cluster.mounts[0])) == {"file", "last_commit"}


def test_restored_majority_is_recoverable_without_third_node(cluster):
    """The depots keep the restored nodes from voting, so `meta recover` must accept one of them."""
    create_cluster(cluster)
    (cluster.mounts[0] / "file").write_text("old")
    # Only the newest replica may be recovered, so that of meta1 must not be ahead of meta0's.
    cluster.stop_processes("meta1")
    (cluster.mounts[0] / "directory").mkdir()
    back_up_nodes(cluster, *MAJORITY_NAMES)
    cluster.start_all()
    (cluster.mounts[0] / "lost").write_text("new")
    cluster.stop()
    restore_nodes(cluster, *MAJORITY_NAMES)
    start_processes(cluster, *MAJORITY_NAMES, *CLIENT_NAMES[:3])
    check_precondition(wait_until(lambda: "a client has seen" in cluster.read_logs("meta1"), 60),
                       "meta1 has not refused its vote")
    cluster.stop_processes("meta0")
    recover_node(cluster, "meta0")
    for name in ("meta0", "mount0"):
        cluster.start_process(name)
    assert read_file(cluster).stdout == "old"


@pytest.mark.parametrize("contact", ["none", "clients"])
def test_old_majority_does_not_serve_after_recovery(cluster, contact):
    """After a restart of all daemons, nodes that a recovery left out serve no old content.

    The depots have seen the recovered shard. `contact` names what the old nodes met earlier.
    """
    create_cluster(cluster)
    path = cluster.mounts[0] / "file"
    path.write_text("old")
    time.sleep(1)
    cluster.stop()
    recover_node(cluster, "meta2")
    start_processes(cluster, "meta2", *CLIENT_NAMES)
    check_precondition(cluster.mounts[0].is_mount(), "mount0 did not start")
    with open(path, "a") as file:
        file.write(" new")
    time.sleep(3)  # Every depot renews its leases with the recovered shard.
    cluster.stop_processes("meta2")
    if contact != "none":
        start_processes(cluster, *MAJORITY_NAMES)
        check_precondition(
            wait_until(lambda: all(cluster.get_processes()[name]["fenced_shards"]
                                   for name in MAJORITY_NAMES), 20),
            f"{MAJORITY_NAMES} are not fenced")
        time.sleep(3)
    cluster.stop()

    start_processes(cluster, *MAJORITY_NAMES, *CLIENT_NAMES)
    time.sleep(3)
    early_read = read_file(cluster)
    script = 'test -f "$0" && printf " later" | dd of="$0" oflag=append conv=notrunc,fsync'
    is_saved = run_command("sh", "-c", script, path, timeout=5, check=False).returncode == 0
    start_processes(cluster, "meta2")
    time.sleep(3)
    cluster.stop()
    start_processes(cluster, "meta2", *CLIENT_NAMES)
    final_content = read_file(cluster).stdout
    summary = f"early_content={early_read.stdout!r}, {is_saved=}, {final_content=}"
    assert early_read.returncode != 0 or early_read.stdout == "old new", summary
    assert final_content.startswith("old new later" if is_saved else "old new"), summary


def test_one_restored_node_loses_no_saved_write(cluster):
    """A write that two nodes stored survives the restore of one, if the other starts late."""
    create_cluster(cluster)
    path = cluster.mounts[0] / "file"
    path.write_text("old")
    back_up_nodes(cluster, "meta0")
    start_processes(cluster, *MAJORITY_NAMES, *CLIENT_NAMES)
    check_precondition(cluster.mounts[0].is_mount(), "mount0 did not start")
    with open(path, "a") as file:
        file.write(" new")
    time.sleep(1)
    cluster.stop()
    restore_nodes(cluster, "meta0")
    start_processes(cluster, "meta0", "meta2", *CLIENT_NAMES)
    early_read = read_file(cluster)
    script = 'test -f "$0" && for index in $(seq 50); do touch "$0$index"; done'
    run_command("sh", "-c", script, path, timeout=10, check=False)
    start_processes(cluster, "meta1")
    time.sleep(5)

    cluster.stop()
    cluster.start_all(check=False)
    final_read = read_file(cluster)
    summary = (f"early_content={early_read.stdout!r}; with all nodes running, a read gave "
               f"{final_read.stdout!r}, {format_result(final_read)}")
    assert final_read.stdout == "old new", summary
    assert early_read.returncode != 0 or early_read.stdout == "old new", summary


@pytest.mark.parametrize("target_shard", [0, 1])
def test_one_restored_node_loses_no_recent_rename(cluster, target_shard):
    """A depot knows of a rename on return, so nodes that lack either half elect no leader."""
    cluster.create("--no-throttle", "--migrators", 0, "--meta-shards", 2, make_depot_option(ssd=3),
                   lease_seconds=120)
    old_path = cluster.mounts[0] / "old"
    new_path = create_directory_on_shard(cluster.mounts[0], "target", target_shard) / "new"
    old_path.write_text("saved")
    pids = {name: process["pid"] for name, process in cluster.get_processes().items()}
    cluster.stop_processes("meta2")
    time.sleep(3)
    back_up_running_node(cluster, "meta0")
    old_path.rename(new_path)
    for name in (*CLIENT_NAMES, *MAJORITY_NAMES):
        os.kill(pids[name], signal.SIGKILL)
    cluster.stop()
    restore_nodes(cluster, "meta0")
    start_processes(cluster, "meta0", "meta2", *CLIENT_NAMES[:3])
    time.sleep(6)
    cluster.start_all()
    assert new_path.read_text() == "saved" and not old_path.exists()


def create_directory_until_confirmed(cluster):
    """Runs mkdir while the depots are down, and starts one only if the call waits for it."""
    with ThreadPoolExecutor() as executor:
        creation = executor.submit((cluster.mounts[0] / "directory").mkdir)
        if wait([creation], 3).not_done:
            cluster.start_process(CLIENT_NAMES[0])
        creation.result()


def test_one_restored_node_loses_no_change_of_depot_outage(cluster):
    """A mkdir while no depot runs survives the restore of one of the two nodes that have it.

    The other two nodes do not serve without it, whether its only witness is down or up.
    """
    create_cluster(cluster, lease_seconds=120)
    cluster.stop_processes(*CLIENT_NAMES[:3])
    run_command("mkdir", cluster.mounts[0] / "on_all_replicas", timeout=30)
    cluster.stop_processes("meta2")
    back_up_running_node(cluster, "meta0")
    create_directory_until_confirmed(cluster)
    cluster.stop()
    restore_nodes(cluster, "meta0")
    for names in (("meta0", "meta2", *CLIENT_NAMES[1:]), (CLIENT_NAMES[0], "mount0")):
        start_processes(cluster, *names)
        assert not cluster.mounts[0].is_mount() or (cluster.mounts[0] / "directory").exists()
    assert wait_until(lambda: "a witness knows of that entry" in cluster.read_logs("meta2"), 30)
    assert not any(process["leader_of"] for process in cluster.list_processes(role="meta"))
    cluster.stop()
    cluster.start_all()
    assert sorted(os.listdir(cluster.mounts[0])) == ["directory", "on_all_replicas"]


def test_old_majority_does_not_serve_after_recovery_during_depot_outage(cluster):
    """Nodes that a recovery left out serve no old names, although no depot ran at the recovery."""
    create_cluster(cluster, lease_seconds=120)
    cluster.stop()
    recover_node(cluster, "meta2")
    for name in ("meta2", "mount0"):
        cluster.start_process(name)
    create_directory_until_confirmed(cluster)
    cluster.stop()
    start_processes(cluster, *MAJORITY_NAMES, *CLIENT_NAMES)
    assert not cluster.mounts[0].is_mount() or (cluster.mounts[0] / "directory").exists()


def test_old_majority_does_not_serve_without_its_witnesses(cluster):
    """Nodes that a recovery left out serve no old names, although the only witness stays down."""
    create_cluster(cluster, lease_seconds=120)
    cluster.stop()
    recover_node(cluster, "meta2")
    for name in ("meta2", CLIENT_NAMES[0], "mount0"):
        cluster.start_process(name)
    (cluster.mounts[0] / "directory").mkdir()
    cluster.stop()
    start_processes(cluster, *MAJORITY_NAMES, *CLIENT_NAMES[1:])
    assert not cluster.mounts[0].is_mount() or (cluster.mounts[0] / "directory").exists()
