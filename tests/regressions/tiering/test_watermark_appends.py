"""J35: writers whose uncommitted batches fill a small tier that has a watermark."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from small_cluster import DEPOT_NAMES, add_setting
from support import MIB, capture_error, find_read_error, make_content, make_depot_option

WRITER_COUNT = 8
FILE_SIZE = 20 * MIB
RULES = """
[[watermark]]
tier = "ssd"
high = "85%"
low = "70%"
policy = "capacity"
"""


@pytest.mark.parametrize("flags, stride", [pytest.param(os.O_APPEND, 1, id="append"),
                                           pytest.param(0, 1, id="ascending"),
                                           pytest.param(0, 7, id="scattered")])
def test_writers_wait_for_watermark(cluster, flags, stride):
    """Every file may be evicted, so no write to the tier of 3 x 56 MiB fails."""
    cluster.create("--no-throttle", "--depot-capacity=256MiB", make_depot_option(ssd=3, capacity=9))
    for name in DEPOT_NAMES:
        path = cluster.get_config_path(name)
        lines = [line for line in path.read_text().splitlines() if not line.startswith("capacity")]
        path.write_text("\n".join(lines))
        add_setting(cluster, name, "capacity = '56MiB'")
    (cluster.directory / "rules.toml").write_text(RULES)
    cluster.run_exnode("rules", "apply", cluster.directory / "rules.toml")

    def write_file(index):
        descriptor = os.open(cluster.mounts[0] / str(index), os.O_WRONLY | os.O_CREAT | flags)
        content = make_content(index, FILE_SIZE)
        for position in range(0, FILE_SIZE, MIB):
            offset = position * stride % FILE_SIZE
            os.pwrite(descriptor, content[offset:offset + MIB], offset)
        os.fsync(descriptor)

    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        errors = list(executor.map(lambda index: capture_error(write_file, index),
                                   range(WRITER_COUNT)))
    assert not any(errors), f"{errors=}"
    for index in range(WRITER_COUNT):
        path = cluster.mounts[0] / str(index)
        assert find_read_error(path, make_content(index, FILE_SIZE)) is None
