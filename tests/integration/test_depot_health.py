"""A depot that cannot store or serve is reported with its cause, and rebuilt only if it must be."""

import ctypes
import os
import resource
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from fault_support import (LEASE_PERIOD, find_process, get_allocation_path, keep_killed,
                           list_fragments, restart_processes, save_file)
from health_support import (REBUILT_BYTES, fetch_status, list_used_depots, make_options, set_config,
                            wait_for_causes, wait_for_health)
from support import MIB, generate_bytes, start_python

from harness.cluster import get_exnode, run_exnode, wait_until

DATA = generate_bytes(MIB // 4, 1)
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207


def save_file_on(cluster, names):
    """Save "file" with one copy on each of the depots `names`."""
    mount = cluster.mounts[0]
    wait_until(lambda: len(fetch_status(cluster)["depots"]) == len(
        cluster.list_processes(role="depot")), 30, "all depots have registered")
    other_names = {depot["name"] for depot in cluster.list_processes(role="depot")} - set(names)
    run_exnode("policy", "create", "wide", "--copies", len(names), "--tier", "ssd", cwd=mount)
    run_exnode("policy", "set", mount, "wide")
    with ExitStack() as stack:
        for name in other_names:
            run_exnode("depot", "drain", name, cwd=mount)
            stack.callback(run_exnode, "depot", "drain", name, "--cancel", cwd=mount)
        save_file(mount / "file", DATA)
        wait_until(lambda: list_used_depots(mount / "file") == set(names), 30, "the drain ends")
    return mount / "file"


def save_single_copy(cluster, data=DATA):
    """Save "file" without redundancy, and return its fragment."""
    run_exnode("policy", "create", "single", "--copies", 1, "--tier", "ssd", cwd=cluster.mounts[0])
    run_exnode("policy", "set", cluster.mounts[0], "single")
    save_file(cluster.mounts[0] / "file", data)
    [fragment] = list_fragments(cluster.mounts[0] / "file")
    return fragment


@contextmanager
def remount_disk(process, options, original_options):
    subprocess.run(["mount", "-o", f"remount,{options}", process["data_dir"]], check=True)
    yield
    subprocess.run(["mount", "-o", f"remount,{original_options}", process["data_dir"]], check=True)


@contextmanager
def move_data_directory(process):
    moved_path = Path(process["data_dir"]).rename(process["data_dir"] + ".moved")
    yield
    moved_path.rename(process["data_dir"])


@contextmanager
def exhaust_descriptors(process):
    limits = resource.prlimit(process["pid"], resource.RLIMIT_NOFILE)
    resource.prlimit(process["pid"], resource.RLIMIT_NOFILE, (3, limits[1]))
    yield
    resource.prlimit(process["pid"], resource.RLIMIT_NOFILE, limits)


@contextmanager
def stop_thread(process, name):
    def trace_thread(request):
        assert ctypes.CDLL(None).ptrace(request, thread_id, None, None) == 0

    thread_id = next(int(path.parent.name)
                     for path in Path(f"/proc/{process['pid']}/task").glob("*/comm")
                     if path.read_text().startswith(name))
    trace_thread(PTRACE_SEIZE)
    trace_thread(PTRACE_INTERRUPT)
    try:
        yield
    finally:
        trace_thread(PTRACE_DETACH)


def test_depots_out_of_service_are_rebuilt_and_return(start_faulty_cluster):
    cluster = start_faulty_cluster(*make_options(9))
    faults = {"ssd-0": (move_data_directory, "No such file or directory"),
              "ssd-1": (exhaust_descriptors, "Too many open files"),
              "ssd-2": (lambda process: cluster.fail_syncs([process]), "Input/output error"),
              "ssd-3": (lambda process: stop_thread(process, "io"), "network thread has hung")}
    # The fault shim aborts without descriptors for its undo logs, so ssd-1 runs without it.
    cluster.kill_processes([find_process(cluster, "ssd-1")])
    run_exnode("cluster", "start", cluster.directory, "ssd-1")
    path = save_file_on(cluster, [*faults, "ssd-4"])
    with ExitStack() as stack:
        for name, (inject_fault, _) in faults.items():
            stack.enter_context(inject_fault(find_process(cluster, name)))
        wait_for_causes(cluster, {name: cause for name, (_, cause) in faults.items()})
        wait_until(lambda: list_used_depots(path).isdisjoint(faults), 60, "all is rebuilt", 0.2)
    wait_for_health(cluster, "ok")
    assert (cluster.mounts[1] / path.name).read_bytes() == DATA


def test_hung_disk_request_is_reported(start_cluster):
    cluster = start_cluster(*make_options(3))
    fragment = save_single_copy(cluster)
    for _ in range(2):  # The second start replays no journal, so it leaves the file closed.
        restart_processes(cluster, name=fragment["depot"])
    # While a lease on a file is held, other processes block in open().
    script = ("import fcntl, signal, sys; signal.signal(signal.SIGIO, signal.SIG_IGN); "
              "file = open(sys.argv[1]); fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK); "
              "print(); sys.stdin.read()")
    with ThreadPoolExecutor(1) as executor:
        with start_python(script, get_allocation_path(cluster, fragment)):
            reader = executor.submit((cluster.mounts[1] / "file").read_bytes)
            wait_for_causes(cluster, {fragment["depot"]: "a disk request has hung"})
        assert reader.result() == DATA
    wait_for_health(cluster, "ok")


def test_full_depots_are_reported_and_avoided_but_not_rebuilt(start_faulty_cluster):
    cluster = start_faulty_cluster(*make_options(5))
    names = ["ssd-0", "ssd-1"]
    for name in names:
        cluster.move_to_own_disk(find_process(cluster, name))
    path = save_file_on(cluster, names)
    without_space, without_inodes = (find_process(cluster, name) for name in names)
    usage = os.statvfs(without_inodes["data_dir"])
    with (cluster.fill_disk(without_space),
          remount_disk(without_inodes, f"nr_inodes={usage.f_files - usage.f_ffree}",
                       f"nr_inodes={usage.f_files}")):
        wait_for_causes(cluster, dict.fromkeys(names, "full"))
        time.sleep(2 * LEASE_PERIOD)
        save_file(cluster.mounts[1] / "new", DATA)
        assert list_used_depots(cluster.mounts[1] / "new").isdisjoint(names)
        assert {depot["state"] for depot in fetch_status(cluster)["depots"]} == {"up"}
        assert list_used_depots(path) == set(names)
    wait_for_health(cluster, "ok")


def test_overloaded_depot_is_reported_but_not_rebuilt(start_cluster):
    cluster = start_cluster(*make_options(3))
    name = save_single_copy(cluster, generate_bytes(3 * MIB, 3))["depot"]
    set_config(find_process(cluster, name), bandwidth_limit="200KB/s")
    restart_processes(cluster, name=name)

    def read_part(index):
        with open(cluster.mounts[1] / "file", "rb", buffering=0) as file:
            os.pread(file.fileno(), MIB // 4, index * MIB // 4)

    with ThreadPoolExecutor(12) as executor:
        executor.map(read_part, range(12))
        wait_for_causes(cluster, {name: "overloaded"})
    assert "condition=failed" not in cluster.read_logs(name)
    assert cluster.sum_metric(REBUILT_BYTES, role="migrator") == 0


def test_wrong_advertised_address_is_reported(start_cluster):
    cluster = start_cluster(*make_options(4))
    depot = find_process(cluster, "ssd-0")
    with keep_killed(cluster, [depot]):
        set_config(depot, advertised_address=find_process(cluster, "ssd-1")["address"])
    wait_for_causes(cluster, {"ssd-0": "advertised address"})


def test_depot_that_only_its_own_host_cannot_reach_stays_in_service(start_faulty_cluster):
    cluster = start_faulty_cluster(*make_options(3))
    depot = find_process(cluster, "ssd-0")
    cluster.blocked_links.append([(depot, depot)])
    with keep_killed(cluster, [depot]):
        cluster.update_packet_filter()
    wait_until(lambda: "it is not probed again" in cluster.read_logs("ssd-0"), 60,
               "the depot has noticed that clients reach it")
    wait_for_health(cluster, "ok")


def test_depot_that_a_client_cannot_reach_is_reported(start_faulty_cluster):
    cluster = start_faulty_cluster(*make_options(3))
    depot = find_process(cluster, save_single_copy(cluster)["depot"])
    with ThreadPoolExecutor(1) as executor:
        with cluster.partition_network([depot], [find_process(cluster, "mount1")]):
            executor.submit((cluster.mounts[1] / "file").read_bytes)  # It may time out.
            wait_for_causes(cluster, {depot["name"]: "does not answer client 'mount1'"})
            time.sleep(2 * LEASE_PERIOD)
    wait_for_health(cluster, "ok")
    assert "condition=unreachable" not in cluster.read_logs(depot["name"])


def test_idle_depot_that_no_client_reaches_is_rebuilt_and_returns(start_faulty_cluster):
    cluster = start_faulty_cluster(*make_options(4))
    path = save_file_on(cluster, ["ssd-0", "ssd-1"])
    clients = cluster.list_processes(role="mount") + cluster.list_processes(role="migrator")
    with cluster.partition_network([find_process(cluster, "ssd-0")], clients):
        wait_for_causes(cluster, {"ssd-0": "no client reaches"})
        wait_until(lambda: "ssd-0" not in list_used_depots(path), 60, "the copy is rebuilt", 0.2)
    wait_for_health(cluster, "ok")
    assert (cluster.mounts[1] / path.name).read_bytes() == DATA


def test_flapping_depot_is_rebuilt(start_cluster):
    cluster = start_cluster(*make_options(4))
    path = save_file_on(cluster, ["ssd-0", "ssd-1"])

    def is_rebuilt_after_outage():
        with keep_killed(cluster, [find_process(cluster, "ssd-0")]):
            time.sleep(LEASE_PERIOD)
        time.sleep(1)
        return "ssd-0" not in list_used_depots(path)

    wait_until(is_rebuilt_after_outage, 60, "the copy is rebuilt")
    assert (cluster.mounts[1] / path.name).read_bytes() == DATA


def test_hung_renewal_is_reported(start_cluster):
    cluster = start_cluster(*make_options(3))
    with stop_thread(find_process(cluster, "ssd-0"), "renewal"):
        wait_for_causes(cluster, {"ssd-0": "lease renewal has hung"})
    wait_for_health(cluster, "ok")


def test_all_reports_agree_on_deleted_fragments(start_cluster):
    cluster = start_cluster(*make_options(3))
    path = cluster.mounts[0] / "file"
    save_file(path, DATA)
    assert get_exnode(path)["survives"] == {"depots": 2, "hosts": 2, "rooms": 1}
    with keep_killed(cluster, cluster.list_processes(role="migrator")):
        for fragment in list_fragments(path):
            os.truncate(get_allocation_path(cluster, fragment), 0)

    assert wait_for_health(cluster, "critical")["unavailable_segments"] == 1
    assert run_exnode("status", "--mount", path, check=False).returncode == 1
    assert get_exnode(path)["health"] == "unreadable"
    assert {fragment["state"] for fragment in list_fragments(path)} == {"damaged"}
    assert cluster.run_fsck()["lost_segments"] == 1
    wait_until(lambda: cluster.sum_metric("exnode_meta_unavailable_segments", role="meta") == 1,
               30, "the metric of the alert counts the segment")
    path.unlink()
    wait_for_health(cluster, "ok")


def test_policy_that_exceeds_its_tier_is_critical_only_while_in_use(start_cluster):
    cluster = start_cluster(*make_options(3, capacity_count=4))
    directory = cluster.mounts[0] / "coded"
    directory.mkdir()
    wait_for_health(cluster, "ok")
    run_exnode("policy", "set", directory, "capacity")
    assert "writes fail" in wait_for_health(cluster, "critical")["problems"][0]["summary"]
    directory.rmdir()
    wait_for_health(cluster, "ok")


def test_depot_that_starts_without_inodes_frees_its_space(start_faulty_cluster):
    cluster = start_faulty_cluster(*make_options(3))
    cluster.move_to_own_disk(find_process(cluster, "ssd-0"))
    depot = find_process(cluster, "ssd-0")
    path = save_file_on(cluster, ["ssd-0"])
    [fragment] = list_fragments(path)
    cluster.kill_processes([depot])
    for name in "shard_positions", "probe":  # Format version 1 has neither.
        Path(depot["data_dir"], name).unlink(missing_ok=True)
    usage = os.statvfs(depot["data_dir"])
    with remount_disk(depot, f"nr_inodes={usage.f_files - usage.f_ffree}",
                      f"nr_inodes={usage.f_files}"):
        cluster.start_processes([depot])
        wait_for_causes(cluster, {"ssd-0": "full"})
        path.unlink()
        wait_until(lambda: not get_allocation_path(cluster, fragment).exists(), 60,
                   "the allocation is deleted")


def test_disk_that_returns_wrong_bytes_is_rebuilt_without_a_reader(start_cluster):
    cluster = start_cluster(*make_options(4))
    path = save_file_on(cluster, ["ssd-0", "ssd-1"])
    fragment = list_fragments(path)[0]
    allocation_path = get_allocation_path(cluster, fragment)
    with open(allocation_path, "r+b") as file:
        file.write(bytes(allocation_path.stat().st_size))
    wait_until(lambda: fragment["allocation"] not in {
        other["allocation"] for other in list_fragments(path)}, 40, "the copy is rebuilt", 0.2)
    assert cluster.sum_metric("exnode_depot_scrubbed_bytes_total", role="depot") == 0
    assert (cluster.mounts[1] / path.name).read_bytes() == DATA
