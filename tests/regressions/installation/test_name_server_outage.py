"""AS1: the first of two name servers is down, so that each lookup succeeds after 5 s."""

import socket

import pytest

from host_settings import DOMAIN, advertise_host_names, enter_private_namespaces, start_name_servers
from support import (MIB, check_precondition, format_result, make_content,
                     make_depot_option, run_command, wait_until)

DEPOT_NAMES = [f"ssd-{index}" for index in range(4)]
CONTENT = make_content("file", MIB)
CASES = [pytest.param(0, id="first_server_down"), pytest.param(1, id="control")]


def create_cluster(cluster):
    """Returns the name servers of a cluster whose depots have host names, as in installation.md."""
    enter_private_namespaces()
    name_servers = start_name_servers(cluster)
    cluster.create("--no-throttle", "--depot-capacity=128MiB", "--meta-nodes=1", "--meta-shards=1",
                   "--migrators=1", make_depot_option(len(DEPOT_NAMES)), mount_count=2)
    advertise_host_names(cluster, DEPOT_NAMES, name_servers)
    check_precondition(wait_until(lambda: cluster.get_health() == "ok", 30), "health is not ok")
    (cluster.mounts[0] / "file").write_bytes(CONTENT)
    return name_servers


def stop_name_server(name_server):
    name_server.is_down = True
    check_precondition(socket.getaddrinfo(f"ssd-0.{DOMAIN}", 1), "the name does not resolve")


@pytest.mark.parametrize("server_index", CASES)
def test_mount_connects_to_depots_without_one_name_server(cluster, server_index):
    """A mount that has no connection to the depots yet reads a file, since the names resolve."""
    stop_name_server(create_cluster(cluster)[server_index])
    result = run_command("cmp", cluster.mounts[1] / "file", cluster.mounts[0] / "file",
                         timeout=70, check=False)
    assert result.returncode == 0, format_result(result)
