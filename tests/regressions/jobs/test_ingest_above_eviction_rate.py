"""Writers that outrun a watermark slow down, and get ENOSPC only if no file can be evicted."""

import errno
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from support import MIB, create_directory, make_content, make_depot_option, wait_until

FILE_SIZE = 2 * MIB
FILE_COUNT = 40  # The tier holds 26.
FULL_TIER_SECONDS = 7  # Without a watermark, a write fails after 5 s.
RULES = """
[[watermark]]
tier = "ssd"
high = "85%"
low = "70%"
policy = "capacity"
"""


@pytest.fixture
def directory(cluster):
    """A directory on a tier of 3 x 56 MiB with a watermark."""
    cluster.create("--no-throttle", make_depot_option(ssd=3, capacity=9))
    cluster.add_setting([f"ssd-{index}" for index in range(3)], "capacity = '56MiB'")
    path = cluster.directory / "rules.toml"
    path.write_text(RULES)
    cluster.run_exnode("rules", "apply", path)
    return create_directory(cluster.mounts[0] / "ingest")


def write_all_files(directory):
    for index in range(FILE_COUNT):
        (directory / str(index)).write_bytes(make_content(index, FILE_SIZE))


def test_writer_waits_for_the_eviction(cluster, directory):
    cluster.stop_processes("migrator0", "migrator1")
    with ThreadPoolExecutor(1) as executor:
        writer = executor.submit(write_all_files, directory)
        assert wait_until(lambda: cluster.get_used_mib("ssd") > 150, 60)
        assert not wait([writer], FULL_TIER_SECONDS).done, writer.exception()
        cluster.start_process("migrator0")
        writer.result(120)
    for index in range(FILE_COUNT):
        assert (directory / str(index)).read_bytes() == make_content(index, FILE_SIZE)


def test_writers_whose_unsaved_bytes_exceed_the_tier_succeed(cluster, directory):
    """The first batches of the writers fill the tier before any byte is committed."""
    contents = [make_content(index, 32 * MIB) for index in range(4)]

    def write_file(index):
        (directory / str(index)).write_bytes(contents[index])

    with ThreadPoolExecutor(len(contents)) as executor:
        list(executor.map(write_file, range(len(contents))))
    for index, content in enumerate(contents):
        assert (directory / str(index)).read_bytes() == content


def test_writer_gets_enospc_if_no_file_may_be_evicted(cluster, directory):
    cluster.run_exnode("policy", "set", directory, "mirror")
    with pytest.raises(OSError) as failure:
        write_all_files(directory)
    assert failure.value.errno == errno.ENOSPC
