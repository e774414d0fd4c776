"""`--host` and `--room` accept a label as the depots' configuration files spell it."""

import re

import pytest

from backups import wait_until_healthy
from support import format_result, make_depot_option


@pytest.mark.parametrize("host, room", [
    pytest.param("Storage7", "B12", id="upper_case"),
    pytest.param("storage7", "b12", id="control_lower_case"),
])
def test_commands_find_configured_labels(cluster, host, room):
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(4))
    cluster.stop_processes("ssd-0")
    config_path = cluster.get_config_path("ssd-0")
    other_lines = re.sub(r"(?m)^(host|room) *=.*\n", "", config_path.read_text())
    config_path.write_text(f'{other_lines}host = "{host}"\nroom = "{room}"\n')
    cluster.start_process("ssd-0")
    wait_until_healthy(cluster)
    commands = [("maintenance", "start", "--room", room, "--for", "1h"),
                ("depot", "drain", "--host", host)]
    results = [cluster.run_exnode(*command, check=False) for command in commands]
    assert [format_result(result) for result in results if result.returncode != 0] == []
