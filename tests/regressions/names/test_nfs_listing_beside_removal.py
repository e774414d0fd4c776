"""NL5: an NFS listing must not fail because another mount removes one of the directory's files."""

import collections
import itertools
import time

import pytest

from names.nfs_export import capture_result, run_with_nfs_server
from support import create_directory, known_bug, make_depot_option, start_workers


@known_bug("NL5", is_race=True)
@pytest.mark.parametrize("changed_directory", [pytest.param("listed", id="same_directory"),
                                               pytest.param("other", id="control")])
def test_listing_succeeds(cluster, changed_directory):
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(ssd=3),
                   mount_count=2)
    for name in "listed", "other":
        create_directory(cluster.mounts[1] / name)
    for index in range(30):
        (cluster.mounts[1] / f"listed/{index}").touch()

    def remove_temporary_files(_):
        for index in itertools.count():
            path = cluster.mounts[1] / changed_directory / f"temporary{index}"
            path.touch()
            time.sleep(0.02)
            path.unlink()

    def count_errors(client):
        handle = client.look_up(None, "export/listed")
        errors = collections.Counter()
        for _ in range(200):
            if isinstance(result := capture_result(client.list_directory, handle), str):
                errors[result] += 1
            time.sleep(0.02)
        return errors

    start_workers(remove_temporary_files, 1)
    assert not run_with_nfs_server(cluster, count_errors)
