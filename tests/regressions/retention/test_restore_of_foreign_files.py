"""QO11: only the files that a process has created itself count as its temporary files."""

import os

import pytest

from support import make_depot_option, run_command


@pytest.mark.parametrize("own_names", [["first", "last"], ["first"]], ids=["enclosed", "control"])
def test_files_of_another_process_are_one_removal(cluster, own_names):
    """This process creates `own_names` before and after the results, and removes the results."""
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(3))
    cluster.run_exnode("trash", "enable", ".")
    directory = cluster.mounts[0] / "job"
    result_names = [f"result{index}" for index in range(5)]
    directory.mkdir()
    (directory / own_names[0]).write_bytes(b"log")
    run_command("touch", *result_names, cwd=directory)
    for name in own_names[1:]:
        (directory / name).write_bytes(b"log")
    for name in result_names:
        (directory / name).unlink()
    result = cluster.run_exnode("trash", "restore", directory, check=False)
    assert sorted(os.listdir(directory)) == own_names + result_names, result.stderr
