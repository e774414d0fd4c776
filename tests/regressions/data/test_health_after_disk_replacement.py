"""UO1: a depot restarts on an empty data_dir before it counts as down."""

import shutil

from support import MIB, make_depot_option, wait_until, write_files


def test_health_is_not_ok_before_the_rebuild(cluster):
    cluster.create("--no-throttle", "--meta-shards=1", make_depot_option(ssd=3))
    write_files(cluster.mounts[0] / "file", 1, MIB)
    data_directory = cluster.get_data_directory("ssd-0")
    for _ in range(8):
        cluster.stop_processes("ssd-0")
        shutil.rmtree(data_directory)
        data_directory.mkdir()
        cluster.start_process("ssd-0")
        assert wait_until(lambda: cluster.get_health() == "ok", 60, 0.01)
        assert any(path.is_file() for path in (data_directory / "allocations").rglob("*"))
