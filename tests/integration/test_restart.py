"""Saved data outlives processes: P1."""

import pytest
from support import CODINGS, MIB, generate_bytes, get_identity

from harness.cluster import get_exnode, migrate_paths, run_exnode


def write_tree(root):
    """Write small and large files under each policy; return {relative path: contents}."""
    contents = {}
    for policy in CODINGS:
        (root / policy).mkdir()
        run_exnode("policy", "set", root / policy, policy)
        for index, size in enumerate([7 * MIB + 3, *range(1, 60000, 3001)]):
            name = f"{policy}/file{index}"
            contents[name] = generate_bytes(size, name)
            (root / name).write_bytes(contents[name])
    return contents


@pytest.mark.sanitizer
@pytest.mark.parametrize("is_graceful", [False, True])
def test_saved_data_survives_restart_of_every_process(cluster, is_graceful):
    contents = write_tree(cluster.mounts[0])
    migrate_paths("archive", cluster.mounts[0] / "capacity")
    identities = {name: get_identity(cluster.mounts[1] / name) for name in contents}

    if is_graceful:
        cluster.stop()
    else:
        cluster.kill_processes(cluster.list_processes())
    cluster.start()

    for name, data in contents.items():
        assert get_identity(cluster.mounts[1] / name) == identities[name]
        assert (cluster.mounts[1] / name).read_bytes() == data
    report = cluster.run_fsck()
    assert (report["missing_allocations"], report["namespace_errors"]) == (0, 0)
    (cluster.mounts[0] / "new").write_bytes(b"written after the restart")
    assert (cluster.mounts[1] / "new").read_bytes() == b"written after the restart"


@pytest.mark.sanitizer
def test_reads_reconstruct_around_the_tolerated_losses(cluster):
    contents = write_tree(cluster.mounts[0])
    target_names = {cluster.find_leader(0)["name"]}
    for policy, (_, parity_count) in CODINGS.items():
        migrate_paths(policy, cluster.mounts[0] / policy)
        segment = get_exnode(cluster.mounts[0] / policy / "file0")["segments"][0]
        target_names |= {fragment["depot"] for fragment in segment["fragments"][:parity_count]}
    assert len(target_names) == 1 + 2 + 3 + 4

    cluster.kill_processes(row for row in cluster.list_processes() if row["name"] in target_names)

    for name, data in contents.items():
        assert (cluster.mounts[1] / name).read_bytes() == data
