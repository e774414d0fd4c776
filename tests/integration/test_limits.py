"""The cases of `make limit-test`, with fewer entries and extents."""

import pytest

from bench.limits import CASES, run_case


@pytest.mark.parametrize("name", CASES)
def test_extreme_case_works_through_mounts_and_commands(directories, name):
    run_case(name, directories, count=20_000 if name == "extents" else 3000)
