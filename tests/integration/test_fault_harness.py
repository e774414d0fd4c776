"""The injected faults take effect; otherwise the tests that use them would prove nothing."""

import subprocess
import sys
import time

from harness.cluster import wait_until
from harness.faults import get_source_address, set_control

SMALL_CLUSTER = ("--depots", "ssd=4,capacity=0,archive=0", "--migrators", 0, "--no-throttle")


def run_as_daemon(cluster, process, script):
    """Run Python code with the identity that the shim gives `process`, in its data_dir."""
    path = cluster.directory / "script.py"
    path.write_text("import os, socket, time\n" + script)
    return subprocess.run([sys.executable, path, "--config", process["config"]], text=True,
                          env=cluster.environment, cwd=process["data_dir"], capture_output=True,
                          timeout=30)


def test_faults_take_effect(start_faulty_cluster):
    cluster = start_faulty_cluster(*SMALL_CLUSTER)
    depot, peer = cluster.list_processes(role="depot")[:2]
    host, port = peer["address"].split(":")
    connect = f"print(socket.create_connection(('{host}', {port}), 1).getsockname()[0])"
    for directions in ["both", "outgoing", "incoming"]:
        with cluster.partition_network([depot], [peer], directions):
            assert "timed out" in run_as_daemon(cluster, depot, connect).stderr
    assert run_as_daemon(cluster, depot, connect).stdout.strip() == get_source_address("ssd-0")

    with cluster.shift_clocks([depot], -86400):
        shifted_time = float(run_as_daemon(cluster, depot, "print(time.time())").stdout)
    assert abs(time.time() - 86400 - shifted_time) < 60

    cluster.kill_processes([depot])
    assert run_as_daemon(cluster, depot, """
file = os.open(os.path.abspath("synced"), os.O_CREAT | os.O_RDWR)
os.write(file, b"durable")
os.fsync(file)
os.fsync(os.open(".", os.O_RDONLY))
os.pwrite(file, b"overwritten", 3)
os.fsync(os.open(os.path.abspath("unlisted"), os.O_CREAT | os.O_RDWR))
""").stderr == ""
    describe = "print(open('synced').read(), os.path.exists('unlisted'))"
    assert run_as_daemon(cluster, depot, describe).stdout == "duroverwritten True\n"
    set_control(cluster, depot, "is_power_lost", 1)
    assert run_as_daemon(cluster, depot, describe).stdout == "durable False\n"

    with cluster.fail_syncs([depot]):
        assert "Input/output error" in run_as_daemon(cluster, depot, """
file = os.open("synced", os.O_RDWR)
os.write(file, b"lost")
os.fdatasync(file)
""").stderr
    assert cluster.count_failed_syncs(depot) == 1
    assert run_as_daemon(cluster, depot, describe).stdout == "durable False\n"

    with cluster.fail_data_syncs([depot]):
        for name, expected_count in [("probe", 1), ("allocations/data", 2), ("probe", 3)]:
            run_as_daemon(cluster, depot, f"os.fsync(os.open('{name}', os.O_CREAT | os.O_RDWR))")
            assert cluster.count_failed_syncs(depot) == expected_count

    cluster.move_to_own_disk(peer)
    fill = "open('filler', 'wb').write(bytes(1 << 24))"
    with cluster.fill_disk(peer):
        assert "No space left" in run_as_daemon(cluster, peer, fill).stderr
    assert run_as_daemon(cluster, peer, fill).stderr == ""


def test_partitioned_leader_is_replaced(start_faulty_cluster):
    cluster = start_faulty_cluster(*SMALL_CLUSTER)
    leader = cluster.find_leader(0)
    with cluster.partition_network([leader]):
        wait_until(lambda: cluster.find_leader(0)["name"] != leader["name"], 30, "another leads")
        (cluster.mounts[0] / "file").write_bytes(b"saved")
    assert (cluster.mounts[0] / "file").read_bytes() == b"saved"
