"""AS6 to AS8: the metrics server, and the series behind ExnodeSlowMetadataDisk."""

import contextlib
import socket
import time

import pytest

from host_settings import read_config, scrape_metrics, set_config_value, split_address
from support import format_result, make_depot_option, run_command

SYNC_METRIC = "exnode_raft_log_sync_seconds"


def create_cluster(cluster, meta_node_count=1):
    cluster.create("--no-throttle", "--depot-capacity=128MiB", f"--meta-nodes={meta_node_count}",
                   "--meta-shards=1", "--migrators=1", make_depot_option(3))


@pytest.mark.parametrize("is_idle", [pytest.param(True, id="idle_connection"),
                                     pytest.param(False, id="control")])
def test_scrape_succeeds_beside_another_connection(cluster, is_idle):
    """A scrape ends within Prometheus's default timeout of 10 s."""
    create_cluster(cluster)
    address = read_config(cluster, "migrator0")["metrics_address"]
    with socket.create_connection(split_address(address)) as other_connection:
        if not is_idle:
            other_connection.close()
        time.sleep(0.5)
        samples = {}
        with contextlib.suppress(TimeoutError):
            samples = scrape_metrics(address, timeout=10)
    assert samples, f"the scrape of {address} timed out after 10 s"


@pytest.mark.parametrize("key", ["metrics_address", pytest.param("listen_address", id="control")])
def test_depot_starts_with_ipv6_address(cluster, key):
    create_cluster(cluster)
    with socket.create_server(("::1", 0), family=socket.AF_INET6) as listener:
        port = listener.getsockname()[1]
    cluster.stop_processes("ssd-0")
    set_config_value(cluster, "ssd-0", key, f"[::1]:{port}")
    result = cluster.run_exnode("cluster", "start", cluster.directory, "ssd-0", check=False)
    assert result.returncode == 0, format_result(result)


def count_slow_syncs(address):
    """Returns the number of syncs above 102.4 ms. The alert cannot fire unless it increases."""
    samples = scrape_metrics(address)
    fast_count = next(value for series, value in samples.items()
                      if series.startswith(f'{SYNC_METRIC}_bucket{{le="0.102'))
    return samples[f"{SYNC_METRIC}_count"] - fast_count


@pytest.mark.parametrize("is_thawed", [pytest.param(False, id="hung_disk"),
                                       pytest.param(True, id="control")])
def test_hung_metadata_disk_reaches_an_alert(cluster, is_thawed):
    """A log sync that has taken 10 s is counted as slow, or the node fails its scrape."""
    create_cluster(cluster, meta_node_count=3)
    cluster.replace_disk("meta2", cluster.create_loop_device("meta2", "ext4"))
    address = read_config(cluster, "meta2")["metrics_address"]
    (cluster.mounts[0] / "first").touch()
    time.sleep(3)
    initial_count = count_slow_syncs(address)
    run_command("fsfreeze", "--freeze", cluster.get_disk("meta2"))
    (cluster.mounts[0] / "second").touch()
    time.sleep(10)
    if is_thawed:
        run_command("fsfreeze", "--unfreeze", cluster.get_disk("meta2"))
        time.sleep(2)
    with contextlib.suppress(OSError):  # ExnodeDaemonDown fires then.
        assert count_slow_syncs(address) > initial_count, \
            f"slow_sync_count stays {initial_count}, health={cluster.get_health()}"
