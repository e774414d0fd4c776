"""Depots on disks that seek merge background appends and sync them together."""

from fault_support import SMALL_CLUSTER, save_file, wait_until_healed
from support import MIB, generate_bytes

from harness.cluster import migrate_paths, run_exnode_json, wait_until


def test_migrated_bytes_survive_power_losses_of_disks(start_faulty_cluster):
    cluster = start_faulty_cluster(*SMALL_CLUSTER)
    names = [f"capacity-{index}" for index in range(10)]
    cluster.add_setting(names, 'device = "disk"')
    directory = cluster.mounts[0] / "files"
    directory.mkdir()
    contents = {f"file{index}": generate_bytes(index * 7 * MIB + 4321, index) for index in range(6)}
    for name, data in contents.items():
        save_file(directory / name, data)

    def cut_power():
        depots = [cluster.get_processes()[name] for name in names]
        cluster.cut_power(depots)
        cluster.start_processes(depots)

    run_exnode_json("migrate", directory, "--policy", "capacity", "--recursive")
    wait_until(lambda: cluster.sum_metric("exnode_migrator_copied_bytes_total", role="migrator"),
               60, "the migration has started", interval=0.01)
    cut_power()
    migrate_paths("capacity", directory)
    cut_power()
    for name, data in contents.items():
        assert (cluster.mounts[1] / "files" / name).read_bytes() == data, name
    migrate_paths("mirror", directory)
    for name, data in contents.items():
        assert (cluster.mounts[0] / "files" / name).read_bytes() == data, name
    wait_until_healed(cluster)
