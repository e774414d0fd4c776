"""A restore from an archive that an archiver with an empty data_dir has superseded."""

import pytest

from support import (MIB, check_precondition, find_read_error, make_content,
                     make_depot_option, wait_until)

ARCHIVER = "archiver0"


def wait_for_current_backup(cluster):
    is_current = wait_until(lambda: cluster.query_json("status")["backup"]["state"] == "current",
                            30)
    check_precondition(is_current, "the backup is not current within 30 s")


@pytest.mark.parametrize("is_detached", [pytest.param(False, id="superseded"),
                                         pytest.param(True, id="control_detached")])
def test_restore_refuses_archive_without_hold(cluster, is_detached):
    """A restore either refuses an archive as outdated, or all of its files are readable."""
    cluster.create("--no-throttle", "--depot-capacity=128MiB", "--migrators=1", "--meta-nodes=1",
                   "--archiver", make_depot_option(3, capacity=9))
    path = cluster.mounts[0] / "file"
    content = make_content("file", 8 * MIB)
    path.write_bytes(content)
    check_precondition(wait_until(lambda: cluster.get_used_mib("ssd") >= 24, 20),
                       "the depots have not reported the 3 copies within 20 s")
    wait_for_current_backup(cluster)
    cluster.stop_processes(ARCHIVER)
    data_directory = cluster.get_data_directory(ARCHIVER)
    # As if the archiver's disk were not mounted at its next start.
    first_archive = data_directory.rename(f"{data_directory}.first")
    if is_detached:
        cluster.run_exnode("archiver", "detach")
    cluster.start_process(ARCHIVER)
    wait_for_current_backup(cluster)
    cluster.run_exnode("migrate", path, "--policy=capacity", "--wait")
    check_precondition(wait_until(lambda: cluster.get_used_mib("ssd") < 8, 40),
                       "the depots have not deleted the old fragments within 40 s")
    cluster.stop()
    data_directory.rename(f"{data_directory}.second")
    first_archive.rename(data_directory)

    result = cluster.run_exnode("cluster", "restore", cluster.directory, check=False)
    if result.returncode != 0:
        check_precondition("outdated" in result.stderr, f"stderr={result.stderr!r}")
        return
    cluster.start_all(check=False)
    read_error = find_read_error(path, content)
    assert read_error is None, f"read_error={read_error}, restore_stderr={result.stderr!r}"
