"""RC5: `prefetch --wait` while the `ssd` tier gets space shortly before the last attempt."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support import MIB, create_directory, known_bug, make_content, make_depot_option

FILE_COUNT, START_INTERVAL_SECONDS = 7, 2


@known_bug("RC5", is_race=True)
@pytest.mark.parametrize("frees_space", [pytest.param(True, id="space_is_freed"),
                                         pytest.param(False, id="control_tier_stays_full")])
def test_prefetch_fails_only_without_copy(cluster, frees_space):
    """A prefetch either succeeds, or leaves no complete copy and names the full tier."""
    def prefetch_file(index):
        time.sleep(index * START_INTERVAL_SECONDS)
        result = cluster.run_exnode("prefetch", paths[index], "--wait", check=False)
        cached_copy = cluster.query_json("show", paths[index])["cached_copy"]
        if result.returncode != 0 and (cached_copy["complete"] or "'ssd'" not in result.stderr):
            return f"stderr={result.stderr!r}, cached_copy={cached_copy}"
        return None

    cluster.create("--no-throttle", "--depot-capacity=64MiB", make_depot_option(3, capacity=9))
    directory = create_directory(cluster.mounts[0] / "cold")
    paths = [directory / str(index) for index in range(FILE_COUNT)]
    for path in paths:
        path.write_bytes(make_content(path.name, MIB))
    cluster.run_exnode("migrate", directory, "--policy", "capacity", "--recursive", "--wait")
    time.sleep(6)
    (filler := cluster.mounts[0] / "filler").write_bytes(make_content("filler", 55 * MIB))
    time.sleep(2)
    with ThreadPoolExecutor(FILE_COUNT) as executor:
        outcomes = executor.map(prefetch_file, range(FILE_COUNT))
        time.sleep(16)
        if frees_space:
            filler.unlink()
    false_failures = [outcome for outcome in outcomes if outcome]
    assert not false_failures, f"false_failures={false_failures}"
