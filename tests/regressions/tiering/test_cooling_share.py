"""TG6: a rule cools more bytes that are being read than one shard's share of the cache."""

import pytest

from support import MIB, check_precondition, make_depot_option, wait_until, write_files
from tiers import apply_rules

FILE_COUNT = 16
RULES = """
keep_copy_for = "1h"
scan_interval = "1s"

[[rule]]
name = "cold"
unmodified_for = "1s"
policy = "capacity"
"""


@pytest.mark.parametrize("shard_count", [
    pytest.param(8, id="eight_shards"),
    pytest.param(1, id="control_one_shard"),
])
def test_each_cooled_file_that_is_read_keeps_copy(cluster, shard_count):
    """N11: the files and all their copies fill `ssd` to 50%, so each file keeps a copy."""
    cluster.create("--no-throttle", "--depot-capacity=128MiB", f"--meta-shards={shard_count}",
                   make_depot_option(4, 9))
    write_files(cluster.mounts[0] / "file", FILE_COUNT, 4 * MIB)
    paths = [cluster.mounts[0] / f"file{index}" for index in range(FILE_COUNT)]

    def read_and_show_files():
        for path in paths:
            with path.open("rb") as file:
                file.read(4096)
        return [cluster.query_json("show", path) for path in paths]

    def count_copies():
        return sum(bool(description["cached_copy"]) and description["cached_copy"]["complete"]
                   for description in read_and_show_files())

    def are_all_cooled():
        return all(description["policy"] == "capacity" for description in read_and_show_files())

    # Lets the shards record the reads before the first pass.
    wait_until(lambda: not read_and_show_files(), 4)
    apply_rules(cluster, RULES)
    check_precondition(wait_until(are_all_cooled, 40), "the files were not cooled within 40 s")
    assert wait_until(lambda: count_copies() == FILE_COUNT, 15), (
        f"{count_copies()} of {FILE_COUNT} files have a copy")
