"""A mount is evicted while calls by path wait for the replies to their commands."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from partitions import end_partitions, enter_network_namespace, list_ports, start_partition
from small_cluster import enable_fault_shim, set_control_field
from support import capture_error, make_depot_option

EVICTION_SECONDS = 25
THREAD_COUNT = 16
NODE_NAMES = ("meta0", "meta1", "meta2")
CALLS = {
    "truncate": lambda path: os.truncate(path, 0),
    "open": lambda path: capture_error(os.close, os.open(path, os.O_WRONLY | os.O_TRUNC)),
    "policy": lambda path: os.setxattr(path, "user.exnode.policy", b"mirror"),
}


def test_pending_changes_fail_instead_of_being_repeated(cluster):
    """After ESTALE, the kernel would repeat a call that may have taken effect."""
    enter_network_namespace()
    enable_fault_shim(cluster)
    cluster.create("--no-throttle", make_depot_option(ssd=4))
    del os.environ["LD_PRELOAD"]
    ports = list_ports(cluster, "meta")
    files = [(name, cluster.mounts[0] / f"{name}{index}")
             for name in CALLS for index in range(THREAD_COUNT)]
    for _, path in files:
        path.touch()
    is_running = True

    def repeat_call(name, path):
        error = None
        while is_running and not error:
            error = capture_error(CALLS[name], path)
        return name, error

    with ThreadPoolExecutor(len(files)) as executor:
        results = [executor.submit(repeat_call, name, path) for name, path in files]
        time.sleep(2)
        # Otherwise every call of one kind can be in a query when the partition starts.
        set_control_field(cluster, NODE_NAMES, "is_sync_blocked", 1)
        time.sleep(0.3)
        start_partition("mount0", ports)
        set_control_field(cluster, NODE_NAMES, "is_sync_blocked", 0)
        time.sleep(EVICTION_SECONDS)
        is_running = False
        end_partitions()
    failures = {result.result() for result in results} - {(name, None) for name in CALLS}
    assert failures == {(name, "EIO") for name in CALLS}
