"""QO1: the namespace repair charges a file to the project of its remaining name."""

import os

import pytest

from backups import (accept_rollback, destroy_metadata, restore_cluster,
                     wait_for_restore_point, wait_until_healthy)
from support import MIB, capture_error, make_depot_option, write_synced_file


@pytest.mark.parametrize("has_removed_link", [True, False], ids=["removed_link", "control"])
def test_restore_charges_no_file_outside_the_project(cluster, has_removed_link):
    """The link in `lab` is removed before that directory becomes a project."""
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(3), "--archiver")
    home, lab = cluster.mounts[0] / "home", cluster.mounts[0] / "lab"
    home.mkdir()
    lab.mkdir()
    write_synced_file(home / "data", bytes(4 * MIB))
    if has_removed_link:
        os.link(home / "data", lab / "data")
        os.unlink(lab / "data")
    cluster.run_exnode("project", "create", "lab", lab)
    cluster.run_exnode("quota", "set", "--project", "lab", "--bytes", "2MiB")
    expected_projects = cluster.query_json("project", "list")
    wait_for_restore_point(cluster)
    destroy_metadata(cluster)
    restore_cluster(cluster)
    accept_rollback(cluster)
    wait_until_healthy(cluster)
    projects = cluster.query_json("project", "list")
    errors = (capture_error(write_synced_file, lab / "new", bytes(MIB)),
              capture_error(os.link, home / "data", home / "link"),
              capture_error(write_synced_file, home / "data", bytes(5 * MIB)))
    assert (projects, errors) == (expected_projects, (None, None, None)), f"{projects=}, {errors=}"
