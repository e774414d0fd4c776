"""Deletion needs a depot as a witness, while another program has filled every depot's disk."""

from support import format_result, make_depot_option, run_command

DEPOT_NAMES = ("ssd-0", "ssd-1", "ssd-2")


def test_unlink_works_while_a_metadata_node_is_down(cluster):
    cluster.create("--no-throttle", "--meta-shards", 1, make_depot_option(ssd=3))
    for name in DEPOT_NAMES:
        cluster.replace_disk(name, "-t", "tmpfs", "-o", "size=100M", "tmpfs")
    paths = [cluster.mounts[0] / str(index) for index in range(1000)]
    for path in paths:
        path.touch()
    for name in DEPOT_NAMES:
        run_command("dd", "if=/dev/zero", f"of={cluster.get_disk(name)}/filler", "bs=4k",
                    check=False)
    cluster.stop_processes("meta2")
    result = run_command("rm", *paths, timeout=60, check=False)
    assert result.returncode == 0, format_result(result)
    assert not any(cluster.mounts[0].iterdir())
