"""Faults that the policies tolerate fail no operation of a checked load, and are healed."""

import errno
import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

import pytest
from fault_support import (LEASE_PERIOD, SMALL_CLUSTER, corrupt_fragment, find_process,
                           keep_killed, list_fragments, restart_processes, run_load, save_file,
                           wait_for_migration, wait_until_healed)
from support import CODINGS, MIB, generate_bytes

from harness.cluster import migrate_paths, run_exnode, wait_until
from harness.faults import erase_disk, pause_processes

DAY = 86400


@contextmanager
def keep_powered_off(cluster, processes):
    cluster.cut_power(processes)
    try:
        yield
    finally:
        cluster.start_processes(processes)


FAULTS = {
    "kill": keep_killed,
    "power_loss": keep_powered_off,
    "pause": lambda cluster, targets: pause_processes(targets),
    "partition": lambda cluster, targets: cluster.partition_network(targets),
    "outgoing_partition": lambda cluster, targets: cluster.partition_network(
        targets, directions="outgoing"),
    "incoming_partition": lambda cluster, targets: cluster.partition_network(
        targets, directions="incoming"),
    "flapping_partition": lambda cluster, targets: cluster.flap_network(targets),
    "clock_ahead": lambda cluster, targets: cluster.shift_clocks(targets, 400 * DAY),
    "clock_behind": lambda cluster, targets: cluster.shift_clocks(targets, -400 * DAY),
}
ROLES = ["depot", "meta", "migrator", "mount"]


def select_targets(cluster, role):
    if role == "meta":
        return [cluster.find_leader(0)]
    names = {"depot": ["ssd-0", "capacity-0"], "migrator": ["migrator0"], "mount": ["mount1"]}
    return [find_process(cluster, name) for name in names[role]]


def list_exhaustive(*values):
    return [pytest.param(value, marks=pytest.mark.exhaustive) for value in values]


def list_cases():
    """Each fault hits all roles at once; the exhaustive cases hit one role each."""
    for fault in FAULTS:
        # The jobs of a killed mount fail, so that has its own test.
        roles = ROLES[:3] if fault in ("kill", "power_loss") else ROLES
        is_covered_by_another = fault in ("kill", "incoming_partition", "clock_ahead")
        yield pytest.param(fault, roles, id=f"{fault}-combined",
                           marks=[pytest.mark.exhaustive] * is_covered_by_another)
        for role in roles:
            yield pytest.param(fault, [role], id=f"{fault}-{role}", marks=pytest.mark.exhaustive)


@pytest.mark.parametrize("fault, roles", list_cases())
def test_fault_for_longer_than_a_lease_period(start_faulty_cluster, fault, roles):
    cluster = start_faulty_cluster(*SMALL_CLUSTER)
    with run_load(cluster) as load:
        targets = [target for role in roles for target in select_targets(cluster, role)]
        with ExitStack() as stack:
            for target in targets:
                stack.enter_context(FAULTS[fault](cluster, [target]))
            time.sleep(LEASE_PERIOD + 1)
            # The rest of the cluster works during the fault, not only after it.
            save_file(cluster.mounts[0] / "probe", b"saved during the fault")
        wait_for_migration(load)
    assert (cluster.mounts[1] / "probe").read_bytes() == b"saved during the fault"


@pytest.mark.parametrize("roles", [
    "meta", "mount+depot+migrator", *list_exhaustive("mount", "depot", "migrator")])
def test_leader_cut_off_from_some_roles(start_faulty_cluster, roles):
    cluster = start_faulty_cluster(*SMALL_CLUSTER)
    peers = [peer for role in roles.split("+") for peer in cluster.list_processes(role=role)]
    with run_load(cluster) as load:
        with cluster.partition_network([cluster.find_leader(0)], peers):
            time.sleep(LEASE_PERIOD + 1)
            save_file(cluster.mounts[0] / "probe", b"saved during the fault")
            assert (cluster.mounts[1] / "probe").read_bytes() == b"saved during the fault"
            wait_for_migration(load)
        wait_for_migration(load)


def test_mounts_that_reach_different_metadata_nodes(start_faulty_cluster):
    """No node is reachable from both mounts, so no choice of leader would serve them."""
    cluster = start_faulty_cluster(*SMALL_CLUSTER)
    nodes, mounts = cluster.list_processes(role="meta"), cluster.list_processes(role="mount")
    with (run_load(cluster) as load, cluster.partition_network(mounts[:1], nodes[1:]),
          cluster.partition_network(mounts[1:], nodes[:2])):
        save_file(cluster.mounts[0] / "probe", b"saved during the fault")
        assert (cluster.mounts[1] / "probe").read_bytes() == b"saved during the fault"
        wait_for_migration(load)


def test_mount_cut_off_from_some_depots(start_faulty_cluster):
    """The cluster regards the depots as up, so the mount must avoid them by itself."""
    cluster = start_faulty_cluster(*SMALL_CLUSTER)
    with run_load(cluster) as load:
        with cluster.partition_network(select_targets(cluster, "depot"),
                                       select_targets(cluster, "mount")
                                       + select_targets(cluster, "migrator")):
            save_file(cluster.mounts[1] / "probe", b"saved")
            wait_for_migration(load)


def set_write_timeout(cluster, mount_name, timeout):
    with open(find_process(cluster, mount_name)["config"], "a") as config:
        config.write(f'write_timeout = "{timeout}"\n')
    restart_processes(cluster, name=mount_name)


def append_until_failure(path, records, max_size=300000):
    """Append and sync numbered records until a call fails; list those that were saved."""
    try:
        with open(path, "ab", buffering=0) as file:
            while True:
                record = generate_bytes(1 + len(records) * 7919 % max_size, len(records))
                file.write(record)
                os.fsync(file.fileno())
                records.append(record)
    except OSError:
        pass


@pytest.mark.parametrize("targets", ["everything", *list_exhaustive("mount")])
def test_saved_bytes_survive_power_loss_during_writes(start_faulty_cluster, targets):
    cluster = start_faulty_cluster(*SMALL_CLUSTER)
    saved = {}
    for round_index in range(3):
        directories = [cluster.mounts[1] / f"{round_index}-{index}" for index in range(4)]
        for directory, policy in zip(directories, ["mirror", "capacity"] * 2):
            directory.mkdir()
            migrate_paths(policy, directory)
            saved[f"{directory.name}/log"] = []
        with ThreadPoolExecutor(len(directories)) as executor:
            logs = {path: saved[f"{path.name}/log"] for path in directories}
            for directory, records in logs.items():
                executor.submit(append_until_failure, directory / "log", records)
            try:
                wait_until(lambda: all(len(records) > 20 for records in logs.values()), 60,
                           "every writer has saved records")
            finally:
                cluster.cut_power(cluster.list_processes() if targets == "everything"
                                  else [find_process(cluster, "mount1")])
        cluster.start()
        for name, records in saved.items():
            assert (cluster.mounts[0] / name).read_bytes().startswith(b"".join(records)), name
    wait_until_healed(cluster)


def test_power_loss_of_all_servers_under_load(start_faulty_cluster):
    cluster = start_faulty_cluster(*SMALL_CLUSTER)
    with run_load(cluster) as load:
        for _ in range(2):
            cluster.cut_power(row for row in cluster.list_processes() if row["role"] != "mount")
            cluster.start()
            wait_for_migration(load)


def test_room_lost_and_back(start_faulty_cluster):
    """Reads go on. Writes need both rooms (P4), so they wait. No repair moves all into one."""
    cluster = start_faulty_cluster(*SMALL_CLUSTER[:-1], "ssd=6,capacity=0,archive=0")
    run_exnode("policy", "create", "two-rooms", "--copies", 3, "--tier", "ssd", "--rooms", 2,
               "--survive-room-loss", "--mount", cluster.mounts[0])
    migrate_paths("two-rooms", cluster.mounts[0])
    contents = {f"file{index}": generate_bytes(5 * MIB + index, index) for index in range(6)}
    for name, data in contents.items():
        save_file(cluster.mounts[0] / name, data)
    with run_load(cluster, policies=[]):
        with keep_powered_off(cluster, cluster.list_processes(room="a")):
            for name, data in contents.items():
                assert (cluster.mounts[1] / name).read_bytes() == data
            time.sleep(2 * LEASE_PERIOD)
    with keep_powered_off(cluster, cluster.list_processes(room="b")):
        restart_processes(cluster, role="mount")
        for name, data in contents.items():
            assert (cluster.mounts[1] / name).read_bytes() == data


@pytest.mark.parametrize("loss", ["empty", "corrupt", *list_exhaustive("dead")])
def test_losses_beyond_the_policy_give_errors_and_never_wrong_bytes(start_cluster, loss):
    cluster = start_cluster(*SMALL_CLUSTER)
    set_write_timeout(cluster, "mount1", "1s")
    data = generate_bytes(7 * MIB, 1)
    fragments = []
    for policy in ["mirror", "capacity"]:
        save_file(cluster.mounts[0] / policy, data)
        migrate_paths(policy, cluster.mounts[0] / policy)
        fragments += list_fragments(cluster.mounts[0] / policy)[:CODINGS[policy][1] + 1]
    cluster.kill_processes(cluster.list_processes(role="migrator"))
    depots = [find_process(cluster, fragment["depot"]) for fragment in fragments]
    if loss == "corrupt":
        for fragment in fragments:
            corrupt_fragment(cluster, fragment)
    else:
        cluster.kill_processes(depots)
    if loss == "empty":
        for depot in depots:
            erase_disk(depot)
    cluster.start_processes(row for row in cluster.list_processes(running=False)
                            if loss != "dead" or row["role"] != "depot")

    for policy in ["mirror", "capacity"]:
        failed_count = 0
        with open(cluster.mounts[1] / policy, "rb", buffering=0) as file:
            for offset in [0, 4096, 8192, 5 * MIB]:
                try:
                    assert os.pread(file.fileno(), 4096, offset) == data[offset:offset + 4096]
                except OSError as error:
                    assert error.errno == errno.EIO
                    failed_count += 1
        assert failed_count > 0
    wait_until(lambda: {"/mirror", "/capacity"} == {
        file["path"] for file in cluster.run_fsck()["damaged_files"] if file["unreadable"]},
        30, "fsck names the unreadable files")
    if loss == "dead":
        cluster.start()
        wait_until(lambda: not cluster.run_fsck()["degraded_segments"], 60, "the depots are back")
        for policy in ["mirror", "capacity"]:
            assert (cluster.mounts[1] / policy).read_bytes() == data


@pytest.mark.parametrize("role", ["depot", "meta"])
def test_failed_syncs(start_faulty_cluster, role):
    cluster = start_faulty_cluster(*SMALL_CLUSTER)
    with run_load(cluster) as load:
        targets = select_targets(cluster, role)
        with cluster.fail_data_syncs(targets):
            wait_until(lambda: all(map(cluster.count_failed_syncs, targets)), 60, "syncs fail")
            wait_for_migration(load)
        cluster.start()
        if role == "depot":
            # Without these two, every write needs the targets.
            with keep_killed(cluster, [find_process(cluster, f"{tier}-1")
                                       for tier in ["ssd", "capacity"]]):
                wait_for_migration(load)
        wait_for_migration(load)
        # Whatever the targets have acknowledged since must be on their disks.
        cluster.cut_power(row for row in cluster.list_processes() if row["role"] == role)
        cluster.start()
        wait_for_migration(load)


@pytest.mark.parametrize("role", ["depot", "meta"])
def test_full_disk(start_faulty_cluster, role):
    cluster = start_faulty_cluster(*SMALL_CLUSTER)
    name = {"depot": "ssd-0", "meta": "meta0"}[role]
    cluster.move_to_own_disk(find_process(cluster, name))
    with run_load(cluster) as load:
        with cluster.fill_disk(find_process(cluster, name)):
            # Enough to fill the files that the Raft log has allocated in advance.
            for index in range(400):
                os.setxattr(cluster.mounts[0], "user.filler", generate_bytes(60000, index))
            wait_for_migration(load)
            save_file(cluster.mounts[0] / "probe", generate_bytes(20 * MIB, 1))
        cluster.start()
        wait_for_migration(load)
        # Now the others cannot do without the target.
        with keep_killed(cluster, [find_process(cluster, name[:-1] + "1")]):
            wait_for_migration(load)
    assert (cluster.mounts[1] / "probe").read_bytes() == generate_bytes(20 * MIB, 1)


def test_depot_restarts_serves_and_frees_space_on_a_full_disk(start_faulty_cluster):
    cluster = start_faulty_cluster(*SMALL_CLUSTER[:-1], "ssd=3,capacity=0,archive=0")
    cluster.move_to_own_disk(find_process(cluster, "ssd-0"))
    contents = {f"file{index}": generate_bytes(size, index)
                for index, size in enumerate([20 * MIB, *range(1, 100000, 9001)])}
    for name, data in contents.items():
        save_file(cluster.mounts[0] / name, data)
    with cluster.fill_disk(find_process(cluster, "ssd-0")):
        with pytest.raises(OSError) as error:
            save_file(cluster.mounts[0] / "refused", bytes(8 * MIB))
        assert error.value.errno == errno.ENOSPC
        with keep_killed(cluster, cluster.list_processes(role="depot")[1:]):
            restart_processes(cluster, name="ssd-0")
            for name, data in contents.items():
                assert (cluster.mounts[1] / name).read_bytes() == data
        (cluster.mounts[0] / "file0").unlink()
        wait_until(lambda: shutil.disk_usage(cluster.directory / "data/ssd-0").free >= 19 * MIB, 30,
                   "the deleted file's space is free")


@pytest.mark.parametrize("fault", ["failed_sync", "full_disk"])
def test_failed_write_to_every_copy_keeps_the_saved_bytes(start_faulty_cluster, fault):
    cluster = start_faulty_cluster(*SMALL_CLUSTER[:-1], "ssd=3,capacity=0,archive=0")
    set_write_timeout(cluster, "mount0", "2s")
    if fault == "full_disk":
        for depot in cluster.list_processes(role="depot"):
            cluster.move_to_own_disk(depot)
    depots = cluster.list_processes(role="depot")
    path = cluster.mounts[0] / "log"
    records = []
    with ThreadPoolExecutor(1) as executor, ExitStack() as stack:
        writer = executor.submit(append_until_failure, path, records, max_size=10)
        wait_until(lambda: len(records) > 20, 30, "records are saved")
        for depot in depots:
            stack.enter_context(cluster.fill_disk(depot) if fault == "full_disk"
                                else cluster.fail_syncs([depot]))
        writer.result(timeout=60)
    wait_until_healed(cluster)
    assert (cluster.mounts[1] / "log").read_bytes().startswith(b"".join(records))


@pytest.mark.exhaustive
@pytest.mark.parametrize("fault", ["kill", "pause", "partition"])
def test_metadata_outage_longer_than_every_timeout_fails_no_operation(start_faulty_cluster, fault):
    cluster = start_faulty_cluster(*SMALL_CLUSTER)
    with run_load(cluster) as load:
        with ExitStack() as stack:
            for node in cluster.list_processes(role="meta"):
                stack.enter_context(FAULTS[fault](cluster, [node]))
            time.sleep(70)
        wait_for_migration(load)
