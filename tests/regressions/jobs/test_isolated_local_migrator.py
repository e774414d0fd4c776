"""The only migrator on an order's source hosts reaches the metadata nodes, but no depot."""

from partitions import (enter_network_namespace, list_ports, restart_with_source_address,
                        start_partition)
from support import MIB, format_result, make_content, make_depot_option


def test_other_migrator_takes_over(cluster):
    """A job of one file ends, since migrator1 reaches all depots."""
    enter_network_namespace()
    cluster.create("--no-throttle", "--meta-shards=1", "--migrators=2", "--depot-capacity=256MiB",
                   make_depot_option(ssd=3, capacity=9), lease_seconds=20)
    cluster.add_setting(["migrator0"], "host = 'ssd-0'")
    cluster.add_setting(["migrator1"], "host = 'capacity-0'")
    restart_with_source_address(cluster, "migrator0")
    start_partition("migrator0", list_ports(cluster, "depot"))
    (cluster.mounts[0] / "file").write_bytes(make_content("file", MIB))
    result = cluster.run_exnode("migrate", "file", "--policy=capacity", "--wait", timeout=150,
                                check=False)
    failure_count = cluster.read_logs("migrator0").count("claim failed")
    assert result.returncode == 0, f"{failure_count=}; {format_result(result)}"
