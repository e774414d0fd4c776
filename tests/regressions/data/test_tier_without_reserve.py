"""The only tier of a cluster lacks the space that compaction needs for its copies."""

import os

import pytest

from support import KIB, MIB, capture_error, make_depot_option, wait_until, write_files

DEPOT_NAMES = ("ssd-0", "ssd-1", "ssd-2")


def test_only_tier_without_its_reserve_is_compacted(cluster):
    """Truncating every file to a quarter makes a tier writable whose capacity was lowered."""
    cluster.create("--no-throttle", make_depot_option(ssd=3))
    write_files(cluster.mounts[0] / "file", 500, 64 * KIB)
    contents = {path.name: path.read_bytes()[:16 * KIB] for path in cluster.mounts[0].iterdir()}
    cluster.stop()
    for name in DEPOT_NAMES:
        with cluster.get_config_path(name).open("a") as config_file:
            config_file.write("\ncapacity = '31MiB'\n")
    cluster.start_all()
    for path in cluster.mounts[0].iterdir():
        os.truncate(path, 16 * KIB)
    assert wait_until(lambda: not capture_error(write_files, cluster.mounts[0] / "new", 1, MIB), 90)
    assert {path.name: path.read_bytes() for path in cluster.mounts[0].glob("file*")} == contents


@pytest.mark.xfail(reason="K45: compaction must copy before it frees", strict=False)
def test_tier_that_another_program_has_filled_is_compacted(cluster):
    """Truncating every file to a quarter makes a tier writable whose file systems are full."""
    cluster.create("--no-throttle", make_depot_option(ssd=3))
    for name in DEPOT_NAMES:
        cluster.replace_disk(name, "-t", "tmpfs", "-o", "size=128M", "tmpfs")
    write_files(cluster.mounts[0] / "file", 500, 64 * KIB)
    for name in DEPOT_NAMES:
        capture_error((cluster.get_disk(name) / "other").write_bytes, bytes(128 * MIB))
    for path in cluster.mounts[0].iterdir():
        os.truncate(path, 16 * KIB)
    assert wait_until(lambda: not capture_error(write_files, cluster.mounts[0] / "new", 1, MIB), 20)
