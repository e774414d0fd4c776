"""One shard runs on a backup for a few seconds, and then returns to its newer metadata."""

import os
import time

from support import (LEASE_SECONDS, check_precondition, create_directory_on_shard, find_read_error,
                     make_depot_option, run_command, wait_until)

CONTENT = b"saved"


def list_voters(cluster, shard):
    return {name for name, process in cluster.get_processes().items()
            if shard in process["voter_of"]}


def exchange_metadata(cluster, names, saved_suffix, restored_suffix, write_count):
    cluster.stop()
    for directory in map(cluster.get_data_directory, names):
        directory.rename(directory.with_suffix(saved_suffix))
        directory.with_suffix(restored_suffix).rename(directory)
    # The nodes keep their votes only if their sync counts pass those that the others have seen.
    for name in (*names, "mount0"):
        cluster.start_process(name)
    for _ in range(write_count):
        os.setxattr(cluster.mounts[0], "user.padding", b"x")
    cluster.stop()
    cluster.start_all()


def test_return_to_newer_metadata_keeps_all_files(cluster):
    """A rollback that nobody accepted loses no file."""
    cluster.create("--no-throttle", "--meta-shards", 2, "--migrators", 0, make_depot_option(ssd=3))
    cluster.start_all("--meta-nodes", 6)
    for name in ("meta3", "meta4", "meta5"):
        cluster.run_exnode("meta", "add", cluster.get_config_path(name), cwd=cluster.mounts[0])
    check_precondition(
        wait_until(lambda: not list_voters(cluster, 0) & list_voters(cluster, 1)
                   and len(list_voters(cluster, 0) | list_voters(cluster, 1)) == 6, 40),
        "the shards share a node")
    names = list_voters(cluster, 0)
    restored = create_directory_on_shard(cluster.mounts[0], "restored", 0)
    intact = create_directory_on_shard(cluster.mounts[0], "intact", 1)
    (intact / "first_link").write_bytes(CONTENT)
    (restored / "original").write_bytes(CONTENT)
    cluster.stop()
    for directory in map(cluster.get_data_directory, names):
        run_command("cp", "-a", directory, directory.with_suffix(".backup"))
    cluster.start_all()
    (restored / "moved").write_bytes(CONTENT)
    (restored / "moved").rename(intact / "moved")
    os.link(intact / "first_link", restored / "second_link")
    os.link(restored / "original", intact / "added_link")
    time.sleep(3)

    exchange_metadata(cluster, names, ".newer", ".backup", 500)
    check_precondition(wait_until(lambda: cluster.get_health() == "critical", 20),
                       "the rollback was not reported")
    time.sleep(5)
    exchange_metadata(cluster, names, ".backup", ".newer", 1500)
    time.sleep(LEASE_SECONDS)
    (intact / "first_link").unlink()
    time.sleep(LEASE_SECONDS)

    errors = {path.name: find_read_error(path, CONTENT)
              for path in (intact / "moved", restored / "second_link", intact / "added_link")}
    assert not any(errors.values()), (
        f"{errors=}, health={cluster.get_health()}, "
        f"rolled_back_shards={cluster.query_json('status')['rolled_back_shards']}, "
        f"fsck problems={cluster.query_json('fsck')['problems']}")
