"""A depot, without the fault library, on a file system that returns EIO."""

import os

from support import MIB, make_content, make_depot_option, start_workers, wait_until


def test_depot_does_not_abort_on_a_failed_disk(cluster):
    cluster.create("--no-throttle", make_depot_option(ssd=4))
    cluster.replace_disk("ssd-0", cluster.create_loop_device("disk", "ext4"))
    directory = cluster.mounts[0]

    def write_until_stopped(rank):
        names = []
        while not (cluster.directory / "stop").exists():
            names.append(f"{rank}-{len(names) % 8}")
            (directory / names[-1]).write_bytes(make_content(names[-1], MIB))
        return names

    collect_names = start_workers(write_until_stopped, 4)
    assert wait_until(lambda: len(os.listdir(directory)) == 32, 60)
    cluster.fail_disk("ssd-0")
    assert wait_until(lambda: cluster.get_health() != "ok", 60)
    (cluster.directory / "stop").touch()
    for name in set(sum(collect_names(), [])):
        assert (directory / name).read_bytes() == make_content(name, MIB)
    assert cluster.get_processes()["ssd-0"]["running"], cluster.read_logs("ssd-0")[-1000:]
