"""NB2: no held byte is freed before a restore can learn that the backup is outdated."""

import pytest

from backups import ARCHIVER, destroy_metadata, wait_for_restore_point
from support import (MIB, check_precondition, find_read_error, make_content, make_depot_option,
                     run_command, wait_until)


@pytest.mark.parametrize("access_mode", [pytest.param("ro", id="read_only_credentials_dir"),
                                         pytest.param("rw", id="control_writable")])
def test_restore_refuses_backup_after_failed_marker_write(cluster, access_mode):
    cluster.create("--no-throttle", "--depot-capacity=128MiB", "--archiver", "--migrators=1",
                   "--meta-nodes=1", "--meta-shards=1", make_depot_option(3))
    path = cluster.mounts[0] / "file"
    path.write_bytes(content := make_content("file", MIB))
    wait_for_restore_point(cluster)
    check_precondition(wait_until(lambda: cluster.get_used_mib("ssd") >= 3, 20),
                       "the depots have not reported the 3 copies within 20 s")
    cluster.stop_processes(ARCHIVER)
    credentials_directory = cluster.get_config_path("meta0").parent
    run_command("mount", "--bind", "-o", access_mode, credentials_directory, credentials_directory)
    cluster.run_exnode("archiver", "detach", check=False, timeout=20)
    path.unlink()
    wait_until(lambda: cluster.get_used_mib("ssd") == 0, 15)
    destroy_metadata(cluster)
    run_command("umount", credentials_directory)

    result = cluster.run_exnode("cluster", "restore", cluster.directory, check=False)
    if result.returncode != 0:
        check_precondition("outdated" in result.stderr, f"stderr={result.stderr!r}")
        return
    cluster.start_all()
    read_error = find_read_error(path, content)
    assert read_error is None, f"{read_error=}, restore_stderr={result.stderr!r}"
