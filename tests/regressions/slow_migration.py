"""A cluster in which a migration to `archive` lasts as long as that of a large tree."""

import re

from support import check_precondition, create_directory, make_depot_option, run_workers, wait_until

FILE_COUNT = 40000
WORKER_COUNT = 40


def get_used_percent(cluster, tier_name):
    tier = next(tier for tier in cluster.query_json("status")["tiers"] if tier["name"] == tier_name)
    return round(100 * tier["used_bytes"] / (tier["used_bytes"] + tier["free_bytes"]))


def create_slow_cluster(cluster):
    """Starts `cluster` with FILE_COUNT files on `capacity` below /old, and a throttled archive."""
    cluster.create("--no-throttle", "--meta-shards=1", "--migrators=1", "--depot-capacity=256MiB",
                   make_depot_option(ssd=4, capacity=9, archive=14))
    root = create_directory(cluster.mounts[0] / "old")

    def create_files(worker):
        # The kernel serializes the creates in one directory.
        directory = create_directory(root / str(worker))
        for index in range(FILE_COUNT // WORKER_COUNT):
            (directory / str(index)).write_bytes(bytes(1000))

    run_workers(create_files, WORKER_COUNT)
    cluster.run_exnode("migrate", "old", "--recursive", "--policy", "capacity", "--wait")
    cluster.run_exnode("policy", "unset", "old", "--recursive")
    cluster.stop()
    settings = {f"archive-{index}": "background_bandwidth = '64kB/s'" for index in range(14)}
    for name, setting in {**settings, "migrator0": "worker_count = 1"}.items():
        path = cluster.get_config_path(name)
        path.write_text(re.sub(r"pacing_state_file.*", "", path.read_text()) + f"\n{setting}\n")
    cluster.start_all()
    check_precondition(wait_until(lambda: get_used_percent(cluster, "ssd") < 20, 30),
                       "ssd is not empty")
