"""AS5: depots restart on their own disks with a new address, as after a change of the network."""

import pytest

from host_settings import read_config, set_config_value, split_address
from support import (MIB, format_result, make_content, make_depot_option, run_command,
                     wait_until)

DEPOT_NAMES = [f"ssd-{index}" for index in range(3)]
CONTENT = make_content("file", MIB)


def restart_depots(cluster, names, port_increment):
    cluster.stop_processes(*names)
    for name in names:
        host, port = split_address(read_config(cluster, name)["listen_address"])
        set_config_value(cluster, name, "listen_address", f"{host}:{port + port_increment}")
        cluster.start_process(name)


@pytest.mark.parametrize("port_increment", [pytest.param(500, id="new_address"),
                                            pytest.param(0, id="control")])
def test_restarted_depots_serve_their_files(cluster, port_increment):
    """With the default lease period, the files are readable once their depots run again."""
    cluster.create("--no-throttle", "--depot-capacity=128MiB", "--meta-nodes=1", "--migrators=1",
                   make_depot_option(len(DEPOT_NAMES)), mount_count=2, lease_seconds=120)
    (cluster.mounts[0] / "file").write_bytes(CONTENT)
    restart_depots(cluster, DEPOT_NAMES, port_increment)
    wait_until(lambda: all(cluster.read_logs(name).count("registered as depot") == 2
                           for name in DEPOT_NAMES), 20)
    result = run_command("cat", cluster.mounts[1] / "file", timeout=60, check=False)
    assert result.returncode == 0, \
        f"{format_result(result)}, log={cluster.read_logs('ssd-0').splitlines()[-1]}"


@pytest.mark.parametrize("port_increment", [pytest.param(500, id="new_address"),
                                            pytest.param(0, id="control")])
def test_depot_returns_during_its_maintenance_window(cluster, port_increment):
    """The depot is up again within 30 s, which is six lease periods."""
    cluster.create("--no-throttle", "--depot-capacity=128MiB", "--meta-nodes=1", "--migrators=1",
                   make_depot_option(4))
    cluster.run_exnode("maintenance", "start", "--host", "ssd-0", "--for", "1h")
    restart_depots(cluster, ["ssd-0"], port_increment)
    has_registered = wait_until(
        lambda: cluster.read_logs("ssd-0").count("registered as depot") == 2, 30)
    assert has_registered, (f"problems={cluster.query_json('status')['problems']}, "
                            f"log={cluster.read_logs('ssd-0').splitlines()[-1]}")
