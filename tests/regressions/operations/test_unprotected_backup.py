"""NB10: a backup that `status` calls valid is refused if a further disk fails with the metadata."""

import pytest

from backups import (ARCHIVER, destroy_metadata, erase_data_directory, get_status, list_problems,
                     wait_for_restore_point)
from support import (KIB, check_precondition, find_read_error, known_bug, make_content,
                     make_depot_option, wait_until)


@pytest.mark.parametrize("is_archiver_stopped, options", [
    pytest.param(True, [], id="stopped_archiver"),
    pytest.param(True, ["--use-outdated"], id="forced", marks=known_bug("NB10", is_race=True)),
    pytest.param(False, [], id="control_running")])
def test_restore_after_two_repairs_gives_no_unreadable_file(cluster, is_archiver_stopped, options):
    def is_repaired():
        fragments = cluster.query_json("show", path)["segments"][0]["fragments"]
        return (name not in [fragment["depot"] for fragment in fragments]
                and not any("segment" in summary for summary in list_problems(cluster)))

    cluster.create("--no-throttle", "--depot-capacity=128MiB", "--archiver", "--migrators=1",
                   "--meta-nodes=1", "--meta-shards=1", make_depot_option(6))
    path = cluster.mounts[0] / "file"
    path.write_bytes(content := make_content("file", 100 * KIB))
    wait_for_restore_point(cluster)
    if is_archiver_stopped:
        cluster.stop_processes(ARCHIVER)
    names = cluster.list_fragment_depots(path)
    for name in names[:2]:
        cluster.kill_by_name(name)
        erase_data_directory(cluster, name)
        check_precondition(wait_until(is_repaired, 40), f"{name} is not rebuilt within 40 s")
    if not is_archiver_stopped:
        wait_for_restore_point(cluster)
    backup_state = get_status(cluster)["backup"]["state"]
    destroy_metadata(cluster)
    erase_data_directory(cluster, names[2])

    result = cluster.run_exnode("cluster", "restore", cluster.directory, *options, check=False)
    if result.returncode != 0:
        assert is_archiver_stopped and "outdated" in result.stderr, result.stderr
        return
    for process_name in cluster.get_processes():
        if process_name not in names:
            cluster.start_process(process_name)
    read_error = find_read_error(path, content)
    assert read_error is None, f"{read_error=}, {backup_state=}, stderr={result.stderr!r}"
