"""A migration whose shard takes long for each swap."""

import os

from harness.cluster import fetch_metrics, sum_samples
from small_cluster import add_setting, enable_fault_shim, set_control_field
from support import MIB, make_depot_option, wait_until

ORDER_BYTES = 16 * MIB
ORDER_COUNT = 5


def test_worker_copies_one_further_order_during_a_swap(cluster):
    enable_fault_shim(cluster)
    cluster.create("--no-throttle", "--meta-shards=1", "--meta-nodes=1", "--migrators=1",
                   "--depot-capacity=16GiB", make_depot_option(ssd=3, capacity=1))
    del os.environ["LD_PRELOAD"]
    add_setting(cluster, "migrator0", "worker_count = 1")
    cluster.run_exnode("policy", "create", "target", "--copies=1", "--tier=capacity")
    content = os.urandom(ORDER_COUNT * ORDER_BYTES)
    (cluster.mounts[0] / "file").write_bytes(content)
    address = cluster.get_processes()["migrator0"]["metrics_address"]
    unswapped_byte_counts = []

    def record_unswapped_bytes():
        metrics = fetch_metrics(address)
        copied_bytes, swapped_bytes = (sum_samples(metrics, f"exnode_migrator_{name}_bytes_total")
                                       for name in ("copied", "swapped"))
        unswapped_byte_counts.append(copied_bytes - swapped_bytes)
        return swapped_bytes >= len(content)

    set_control_field(cluster, ["meta0"], "sync_delay_ms", 500)
    cluster.run_exnode("migrate", "file", "--policy=target")
    assert wait_until(record_unswapped_bytes, 120, 0.02)
    set_control_field(cluster, ["meta0"], "sync_delay_ms", 0)

    # An order may exceed its size by 1 MiB.
    assert ORDER_BYTES + MIB < max(unswapped_byte_counts) <= 2 * (ORDER_BYTES + MIB)
    assert (cluster.mounts[0] / "file").read_bytes() == content
