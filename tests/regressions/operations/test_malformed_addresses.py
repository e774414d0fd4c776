"""NO7: a configuration file is rejected if an address has a host that can never be resolved."""

import pytest

from support import run_command


@pytest.mark.parametrize("value, expected_exit_code", [
    pytest.param('"meta1:7000,meta2:7000,meta3:7000"', 2, id="list_in_one_string"),
    pytest.param('["meta1:7000, meta2:7000"]', 2, id="list_in_one_element"),
    pytest.param('["tcp://meta1:7000"]', 2, id="scheme"),
    pytest.param('[" meta1:7000"]', 2, id="leading_space"),
    pytest.param('["meta1"]', 2, id="control_no_port"),
    pytest.param('["meta1:7000", "[::1]:7000"]', 0, id="control_valid")])
def test_meta_addresses_are_checked(cluster, value, expected_exit_code):
    paths = [cluster.directory / f"meta{node_id}.toml" for node_id in (1, 2, 3)]
    for node_id, path in enumerate(paths, 1):
        path.write_text(f'name = "meta{node_id}"\nnode_id = {node_id}\nroom = "a"\n'
                        f'listen_address = "meta{node_id}:7000"\ndata_dir = "data"\n'
                        f'credentials_dir = "keys"\nmeta_addresses = {value}\n')
    # `init` reads the files as the daemons do, and opens no connection.
    result = run_command(cluster.binary, "init", cluster.directory / "ca", *paths, check=False)
    assert result.returncode == expected_exit_code
