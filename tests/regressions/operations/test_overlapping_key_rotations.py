"""NO5: a second `key rotate` never lengthens the grace period of the rotation in progress."""

import time

import pytest

from support import format_result, make_depot_option, start_workers


@pytest.mark.parametrize("second_grace_period", [
    pytest.param("1h", id="longer"), pytest.param("0", id="control_shorter")])
def test_first_rotation_ends_within_its_grace_period(cluster, second_grace_period):
    def rotate_key(index):
        time.sleep(2 * index)
        return cluster.run_exnode("key", "rotate", "--grace-period",
                                  ["2s", second_grace_period][index], check=False, timeout=20)

    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(3))
    first_result, _ = start_workers(rotate_key, 2)()
    assert first_result.returncode == 0, format_result(first_result)
