"""TG1 and TG2: the result of `prefetch --wait` while one depot of `ssd` is down."""

import pytest

from support import (MIB, TIMEOUT_EXIT_CODE, check_precondition, format_result,
                     make_depot_option, write_files)
from tiers import create_policy_directory, get_cached_copy, stop_depots_for_maintenance


@pytest.mark.parametrize("is_depot_down", [
    pytest.param(True, id="depot_down"),
    pytest.param(False, id="control_all_up"),
])
def test_prefetch_larger_than_cache_fails(cluster, is_depot_down):
    """TG1: a prefetch that does not fit on `ssd` fails, as it does after about 25 s otherwise."""
    cluster.create("--no-throttle", "--depot-capacity=64MiB", "--meta-shards=1",
                   make_depot_option(4, 9))
    directory = create_policy_directory(cluster, "cold", "capacity")
    write_files(directory / "file", 4, 60 * MIB)
    if is_depot_down:
        stop_depots_for_maintenance(cluster, "--host", "ssd-3")
    result = cluster.run_exnode("prefetch", directory, "--recursive", "--wait", check=False,
                                timeout=90)
    assert result.returncode != TIMEOUT_EXIT_CODE, (
        f"{format_result(result)}, cached_copy={get_cached_copy(cluster, directory / 'file0')}")
    assert result.returncode == 1, format_result(result)


@pytest.mark.parametrize("is_depot_down", [
    pytest.param(True, id="depot_down"),
    pytest.param(False, id="control_all_up"),
])
def test_successful_prefetch_leaves_complete_copy(cluster, is_depot_down):
    """TG2: `prefetch --wait` exits with 0 only if the file has a complete, readable copy."""
    cluster.create("--no-throttle", "--depot-capacity=256MiB", "--meta-shards=1",
                   make_depot_option(4, 9))
    path = create_policy_directory(cluster, "cold", "capacity") / "file"
    path.write_bytes(bytes(range(256)) * (MIB // 256))
    cluster.run_exnode("migrate", path, "--policy", "capacity", "--wait")
    cluster.run_exnode("prefetch", path, "--wait")
    first_copy = get_cached_copy(cluster, path)
    check_precondition(first_copy["complete"], f"cached_copy={first_copy}")
    if is_depot_down:
        stop_depots_for_maintenance(cluster, "--host", first_copy["depots"][0])
    result = cluster.run_exnode("prefetch", path, "--wait", check=False)
    copy = get_cached_copy(cluster, path)
    assert result.returncode == 1 or copy["complete"], (
        f"exit_code={result.returncode}, stdout={result.stdout!r}, cached_copy={copy}")
