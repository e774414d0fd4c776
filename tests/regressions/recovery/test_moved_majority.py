"""Two of three metadata nodes restart at new addresses, with their disks."""

import socket
import time

import pytest

from support import format_result, make_depot_option, run_command

MOVED_NAMES = ("meta1", "meta2")


def find_free_address(host):
    with socket.socket() as listener:
        listener.bind((host, 0))
        return f"{host}:{listener.getsockname()[1]}"


@pytest.mark.xfail(reason="R30: `meta add` needs a leader of shard 0", strict=True)
def test_moved_nodes_rejoin_after_meta_add(cluster):
    """`meta add`, which the log of a moved node recommends, brings the service back."""
    cluster.create("--no-throttle", "--migrators", 0, make_depot_option(ssd=3))
    path = cluster.mounts[0] / "file"
    path.write_text("saved")
    processes = cluster.list_processes()
    for name in MOVED_NAMES:
        cluster.stop_processes(name)
        old_address = processes[name]["address"]
        config_path = cluster.get_config_path(name)
        config_path.write_text(config_path.read_text().replace(
            old_address, find_free_address(old_address.split(":")[0])))
    for name in MOVED_NAMES:
        cluster.run_exnode("cluster", "start", cluster.directory, name, timeout=10, check=False)
    time.sleep(3)
    results = [cluster.run_exnode("meta", "add", cluster.get_config_path(name), "--mount",
                                  cluster.mounts[0], timeout=5, check=False)
               for name in MOVED_NAMES]
    result = run_command("cat", path, timeout=5, check=False)
    assert result.stdout == "saved", (
        f"a read gave {format_result(result)}; meta add gave {list(map(format_result, results))}")
