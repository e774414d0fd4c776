"""RT1: the trash and the change feed while the wall clock of one metadata node is wrong."""

import struct
import time

import pytest

from support import check_precondition, make_content, make_depot_option, run_command, wait_until

DAY_SECONDS = 86400
DIRECTORY_COUNT = 8
NODE_NAMES = ("meta0", "meta1", "meta2")


def start_cluster(cluster):
    """Starts the cluster with fault_shim.so, which can shift the wall clock of one daemon."""
    cluster.mounts = [cluster.directory / "mnt0"]
    run_command("env", f"LD_PRELOAD={cluster.binary.parent / 'fault_shim.so'}", cluster.binary,
                "cluster", "up", cluster.directory, "--lease-period=5s", "--no-throttle",
                "--depot-capacity=64MiB", make_depot_option(3))


def set_clock_offset(cluster, name, offset_seconds):
    with open(cluster.directory / "faults" / name / "control", "r+b") as control_file:
        control_file.write(struct.pack("q", offset_seconds))


def count_shifted_directories(directories):
    """Returns the number of `directories` whose shard's leader has a shifted clock."""
    for directory in directories:
        directory.chmod(0o755)
    return sum(abs(directory.stat().st_ctime - time.time()) > 60 for directory in directories)


def select_node(cluster, directories):
    """Returns a node that leads the shards of some `directories`, but not of all."""
    for name in NODE_NAMES:
        set_clock_offset(cluster, name, -120)
        shifted_count = count_shifted_directories(directories)
        set_clock_offset(cluster, name, 0)
        if 0 < shifted_count < len(directories):
            return name
    return None


def create_directories(cluster):
    """Returns top-level directories, which are spread over the shards, and the node to shift."""
    start_cluster(cluster)
    directories = [cluster.mounts[0] / f"d{index}" for index in range(DIRECTORY_COUNT)]
    for directory in directories:
        directory.mkdir()
    check_precondition(wait_until(lambda: select_node(cluster, directories), 60, interval=1),
                       "one node leads all shards")
    return directories, select_node(cluster, directories)


def list_lost_paths(cluster, contents):
    """Restores each path of `contents`, and returns those that do not have their bytes."""
    for path in contents:
        cluster.run_exnode("trash", "restore", path, check=False)
    return [str(path.relative_to(cluster.mounts[0])) for path, content in contents.items()
            if not path.exists() or path.read_bytes() != content]


@pytest.mark.parametrize("offset_days", [pytest.param(-8, id="behind"),
                                         pytest.param(0, id="control")])
def test_moved_file_stays_in_trash(cluster, offset_days):
    """A file that was once moved between directories can be restored 3 s after its removal."""
    directories, name = create_directories(cluster)
    cluster.run_exnode("trash", "enable", ".", "--keep", "7d")
    contents = {}
    for source in directories:
        for target in directories:
            path = target / f"from-{source.name}"
            contents[path] = make_content(path, 1000)
            (source / "new").write_bytes(contents[path])
            (source / "new").rename(path)
    set_clock_offset(cluster, name, offset_days * DAY_SECONDS)
    for path in contents:
        path.unlink()
    set_clock_offset(cluster, name, 0)
    time.sleep(3)
    lost_paths = list_lost_paths(cluster, contents)
    assert not lost_paths, f"{len(lost_paths)} of {len(contents)} files are lost: {lost_paths[:4]}"


@pytest.mark.parametrize("offset_days", [pytest.param(-8, id="behind"),
                                         pytest.param(0, id="control")])
def test_file_stays_in_trash_through_failover(cluster, offset_days):
    """Stopping the node with the wrong clock deletes nothing that was removed under its lead."""
    directories, name = create_directories(cluster)
    cluster.run_exnode("trash", "enable", ".", "--keep", "7d")
    contents = {directory / "file": make_content(directory, 1000) for directory in directories}
    for path, content in contents.items():
        path.write_bytes(content)
    time.sleep(1)
    set_clock_offset(cluster, name, offset_days * DAY_SECONDS)
    for path in contents:
        path.unlink()
    cluster.stop_processes(name)
    time.sleep(5)
    lost_paths = list_lost_paths(cluster, contents)
    assert not lost_paths, f"{len(lost_paths)} of {len(contents)} files are lost: {lost_paths}"


@pytest.mark.parametrize("offset_days", [pytest.param(-365, id="behind"),
                                         pytest.param(0, id="control")])
def test_trash_expires_after_clock_is_corrected(cluster, offset_days):
    """A clock that was behind for 2 s does not suspend the expiry of later entries."""
    directories, name = create_directories(cluster)
    cluster.run_exnode("trash", "enable", ".", "--keep", "2s")
    set_clock_offset(cluster, name, offset_days * DAY_SECONDS)
    time.sleep(2)
    set_clock_offset(cluster, name, 0)
    for directory in directories:
        (directory / "file").write_bytes(b"content")
        (directory / "file").unlink()

    def count_entries():
        return len(cluster.query_json("trash", "list")["entries"])

    assert wait_until(lambda: count_entries() == 0, 20), f"entry_count={count_entries()} after 20 s"


@pytest.mark.parametrize("offset_days", [pytest.param(8, id="ahead"),
                                         pytest.param(0, id="control")])
def test_change_feed_outlasts_wrong_clock(cluster, offset_days):
    """A clock that is wrong for 7 s does not erase the changes that a cursor still needs."""
    directories, name = create_directories(cluster)
    cursor = cluster.query_json("changes")["cursor"]
    for directory in directories:
        (directory / "file").touch()
    set_clock_offset(cluster, name, offset_days * DAY_SECONDS)
    time.sleep(7)
    set_clock_offset(cluster, name, 0)
    result = cluster.run_exnode("changes", "--since", cursor, check=False)
    assert result.returncode == 0, result.stderr


def test_clock_that_is_ahead_ends_no_period(cluster):
    """J59: the entries outlast a jump that is longer than their period."""
    directories, name = create_directories(cluster)
    cluster.run_exnode("trash", "enable", ".", "--keep", "30m")
    contents = {directory / "file": make_content(directory, 1000) for directory in directories}
    for path, content in contents.items():
        path.write_bytes(content)
        path.unlink()
    set_clock_offset(cluster, name, DAY_SECONDS)
    time.sleep(2)
    assert not list_lost_paths(cluster, contents)


def test_clock_jumps_delete_no_scheduled_snapshot(cluster):
    start_cluster(cluster)
    cluster.run_exnode("snapshot", "schedule", "daily", "--every", "1d", "--keep", "2")

    def list_names():
        return [entry["name"] for entry in cluster.query_json("snapshot", "list")["snapshots"]]

    check_precondition(wait_until(list_names, 30), "the schedule has created no snapshot")
    names = list_names()
    for offset_days in (2, -2):
        for name in NODE_NAMES:
            set_clock_offset(cluster, name, offset_days * DAY_SECONDS)
        time.sleep(1)
    assert list_names() == names
