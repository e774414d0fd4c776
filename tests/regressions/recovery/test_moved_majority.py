"""Most or all metadata nodes restart at new addresses, with their disks."""

import socket

import pytest

from support import format_result, make_depot_option, run_command, wait_until

META_NAMES = ("meta0", "meta1", "meta2")


def find_free_address(host):
    with socket.socket() as listener:
        listener.bind((host, 0))
        return f"{host}:{listener.getsockname()[1]}"


@pytest.mark.parametrize("moved_count, reuses_addresses", [(2, False), (3, False), (3, True)])
def test_moved_nodes_rejoin_after_meta_move(cluster, moved_count, reuses_addresses):
    """`meta move`, which the log of a moved node recommends, brings the service back."""
    cluster.create("--no-throttle", "--migrators", 0, make_depot_option(ssd=3))
    path = cluster.mounts[0] / "file"
    path.write_text("saved")
    processes = cluster.get_processes()
    # Clients that still reach one node need no restart.
    if moved_count < len(META_NAMES):
        cluster.stop_processes(*META_NAMES)
    else:
        cluster.stop()
    config_paths = [cluster.directory / "cluster.json", *map(cluster.get_config_path, processes)]
    addresses = {processes[name]["address"] for name in META_NAMES}
    vacated_address = None
    for moved_name in META_NAMES[-moved_count:]:
        address = old_address = processes[moved_name]["address"]
        while address in addresses:
            address = find_free_address(old_address.split(":")[0])
        addresses.add(address)
        if reuses_addresses:
            address, vacated_address = vacated_address or address, old_address
        for config_path in config_paths:
            config_path.write_text(config_path.read_text().replace(old_address, address))
        for name in META_NAMES:
            cluster.run_exnode("meta", "move", cluster.get_config_path(name), moved_name, address)
    cluster.start_all()
    path.with_name("new_file").write_text("new")
    result = run_command("cat", path, timeout=30, check=False)
    assert result.stdout == "saved", f"a read gave {format_result(result)}"

    change_paths = [cluster.get_data_directory(name) / "address_changes" for name in META_NAMES]
    assert wait_until(lambda: not any(path.read_text() for path in change_paths), 30)
    cluster.stop()
    cluster.start_all()
    assert path.with_name("new_file").read_text() == "new"


def test_meta_move_refuses_invalid_input(cluster):
    cluster.create("--no-throttle", "--migrators", 0, make_depot_option(ssd=3))
    used_address = cluster.get_processes()["meta2"]["address"]
    free_address = find_free_address(used_address.split(":")[0])
    cluster.stop_processes("meta0")
    for node_name, moved_name, address, expected_text in [
            ("meta0", "absent", free_address, "absent"),
            ("meta0", "meta1", "no_port", "no_port"),
            ("meta0", "meta1", used_address, "meta2"),
            ("meta1", "meta1", free_address, str(cluster.get_data_directory("meta1")))]:
        result = cluster.run_exnode("meta", "move", cluster.get_config_path(node_name), moved_name,
                                    address, check=False)
        assert result.returncode != 0 and expected_text in result.stderr, format_result(result)
        assert not (cluster.get_data_directory(node_name) / "address_changes").exists()


def test_meta_move_refuses_exchange_through_unused_address(cluster):
    cluster.create("--no-throttle", "--migrators", 0, make_depot_option(ssd=3))
    addresses = [cluster.get_processes()[name]["address"] for name in META_NAMES]
    cluster.stop_processes("meta0")
    command = ("meta", "move", cluster.get_config_path("meta0"))
    cluster.run_exnode(*command, "meta1", find_free_address(addresses[0].split(":")[0]))
    cluster.run_exnode(*command, "meta2", addresses[1])
    result = cluster.run_exnode(*command, "meta1", addresses[2], check=False)
    assert result.returncode == 1 and "exchange" in result.stderr, format_result(result)
