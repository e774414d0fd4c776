"""NO6: `fsck` and a job report a file as unreadable only if a read of it fails."""

import pytest

from support import (KIB, check_precondition, find_read_error, make_content, make_depot_option,
                     run_workers)

FILE_COUNT, FILE_SIZE = 24, 100 * KIB
CASES = [pytest.param([0, 6, 7, 8], id="five_data_fragments_remain"),
         pytest.param(range(9), id="control_no_fragment_remains")]


def lose_fragments(cluster, lost_indexes):
    """Packs small files into a 6+3 segment, and kills and drains the depots of `lost_indexes`."""
    cluster.create("--no-throttle", "--depot-capacity=512MiB", make_depot_option(3, 9))
    mount = cluster.mounts[0]
    for index in range(FILE_COUNT):
        (mount / str(index)).write_bytes(make_content(index, FILE_SIZE))
    cluster.run_exnode("migrate", mount, "--recursive", "--policy", "capacity", "--wait")
    depots = cluster.list_fragment_depots(mount / "0")
    cluster.stop_processes("mount0")  # Empties its cache.
    cluster.kill_by_name(*(depots[index] for index in lost_indexes))
    cluster.start_process("mount0")
    for index in lost_indexes:
        cluster.run_exnode("depot", "drain", depots[index])


def list_unreadable_paths(mount):
    errors = run_workers(
        lambda index: find_read_error(mount / str(index), make_content(index, FILE_SIZE)),
        FILE_COUNT)
    check_precondition("EIO" in errors, f"no read fails: {errors=}")
    return {f"/{index}" for index, error in enumerate(errors) if error}


@pytest.mark.parametrize("lost_indexes", CASES)
def test_fsck_lists_only_unreadable_files(cluster, lost_indexes):
    lose_fragments(cluster, lost_indexes)
    listed_paths = {file["path"] for file in cluster.run_fsck()["damaged_files"]
                    if file["unreadable"]}
    assert listed_paths == list_unreadable_paths(cluster.mounts[0])


@pytest.mark.parametrize("lost_indexes", CASES)
def test_job_migrates_every_readable_file(cluster, lost_indexes):
    lose_fragments(cluster, lost_indexes)
    cluster.run_exnode("migrate", ".", "--recursive", "--policy", "mirror", "--wait", check=False)
    job = cluster.query_json("job", "list")["jobs"][-1]
    check_precondition(job["state"] == "failed", f"{job=}")
    assert job["unreadable_files"] == len(list_unreadable_paths(cluster.mounts[0]))
