"""A depot that starts on an old copy of its data_dir."""

import shutil
import time

from support import (MIB, check_precondition, find_read_error, make_content, make_depot_option,
                     run_command, wait_until)

DEPOT_NAMES = ("ssd-0", "ssd-1", "ssd-2")


def test_health_is_ok_only_after_restored_depot_is_repaired(cluster):
    """Once `status` reports ok after a depot's restore, a mirror survives two other depots."""
    cluster.create("--no-throttle", "--migrators", 1, "--depot-capacity", "200MiB",
                   make_depot_option(ssd=3), mount_count=4, lease_seconds=120)
    cluster.stop()
    for directory in map(cluster.get_data_directory, DEPOT_NAMES):
        run_command("cp", "-a", directory, directory.with_suffix(".backup"))
    cluster.start_all()
    content = make_content("file", 8 * MIB)
    (cluster.mounts[0] / "file").write_bytes(content)
    cluster.stop_processes("mount0")  # Closes the segment.
    cluster.start_process("mount0")

    # A depot's first renewal has a random delay, so each depot is tried, with an uncached mount.
    for name, mount in zip(DEPOT_NAMES, cluster.mounts[1:]):
        cluster.stop_processes(name)
        check_precondition(wait_until(lambda: cluster.get_health() != "ok", 30),
                           f"{name} is not down")
        directory = cluster.get_data_directory(name)
        shutil.rmtree(directory)
        directory.with_suffix(".backup").rename(directory)
        cluster.start_process(name)
        check_precondition(wait_until(lambda: cluster.get_health() == "ok", 40, interval=0.02),
                           f"health is not ok after the restore of {name}")

        other_names = [other_name for other_name in DEPOT_NAMES if other_name != name]
        cluster.kill_by_name(*other_names)
        error = find_read_error(mount / "file", content)
        assert error is None, f"health was ok, but a read without {other_names} gave {error}"
        cluster.start_all()
        time.sleep(1)
