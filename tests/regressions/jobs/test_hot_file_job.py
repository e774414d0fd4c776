"""One pass finishes a file whose sources are overwritten and freed before they are read."""

import multiprocessing
import os
import re
import time

from support import KIB, MIB, check_precondition, format_result, make_depot_option, wait_until

FILE_SIZE, WRITE_SIZE, WRITER_COUNT = 64 * MIB, 512 * KIB, 2


def overwrite_file(path, index, pass_count):
    descriptor = os.open(path, os.O_WRONLY)
    content = os.urandom(WRITE_SIZE)
    while True:
        for offset in range(index * WRITE_SIZE, FILE_SIZE, WRITER_COUNT * WRITE_SIZE):
            os.pwrite(descriptor, content, offset)
            os.fsync(descriptor)
        pass_count.value += index == 0


def test_job_ends_on_overwritten_file(cluster):
    cluster.create("--meta-shards=1", "--migrators=1", make_depot_option(ssd=4, capacity=9),
                   "--depot-capacity=512MiB", lease_seconds=20)
    names = [f"ssd-{index}" for index in range(4)]
    cluster.stop_processes(*names)
    for name in names:
        path = cluster.get_config_path(name)
        path.write_text(re.sub(r"bandwidth_limit = .*", "bandwidth_limit = '20MB/s'",
                               path.read_text()))
        cluster.start_process(name)
    check_precondition(wait_until(lambda: cluster.get_health() == "ok", 20), "health is not ok")
    path = cluster.mounts[0] / "file"
    path.write_bytes(os.urandom(FILE_SIZE))
    pass_count = multiprocessing.Value("i", 0)
    for index in range(WRITER_COUNT):
        multiprocessing.Process(target=overwrite_file, args=(path, index, pass_count),
                                daemon=True).start()
    time.sleep(3)
    result = cluster.run_exnode("migrate", "--wait", "--policy=capacity", path, timeout=120,
                                check=False)
    assert result.returncode == 0, f"{format_result(result)}, pass_count={pass_count.value}"
