"""Archive formats that identify hard links by the low 32 bits of the inode number."""

import pytest

from harness.cluster import get_released_program
from support import make_depot_option, run_command

DIRECTORY_COUNT, FILE_COUNT = 8, 50


@pytest.mark.parametrize("predates_upgrade", [
    pytest.param(False, id="new_files"),
    pytest.param(True, id="old_files", marks=[pytest.mark.upgrade, pytest.mark.xfail(
        reason="R54: existing files keep their inode numbers", strict=False)])])
def test_cpio_restores_hard_linked_tree(cluster, predates_upgrade):
    """`cpio -H newc` restores each file of a tree and of its `cp -al` snapshot with its bytes."""
    current_binary = cluster.binary
    if predates_upgrade:
        cluster.binary = get_released_program(2)
    cluster.create("--no-throttle", make_depot_option(ssd=4), "--meta-shards", 4)
    mount = cluster.mounts[0]
    names = [f"directory{directory_index}/file{file_index}"
             for directory_index in range(DIRECTORY_COUNT) for file_index in range(FILE_COUNT)]
    for name in names:
        (mount / "tree" / name).parent.mkdir(parents=True, exist_ok=True)
        (mount / "tree" / name).write_text(name)
    if predates_upgrade:
        cluster.stop()
        cluster.binary = current_binary
        cluster.start_all()
    run_command("cp", "-al", "tree", "snapshot", cwd=mount)
    archive_path, output_directory = cluster.directory / "archive", cluster.directory / "output"
    output_directory.mkdir()
    run_command("sh", "-c", 'find tree snapshot | cpio -o -H newc > "$0"', archive_path, cwd=mount)
    run_command("cpio", "-id", "-F", archive_path, cwd=output_directory)
    contents = {name: (output_directory / "tree" / name).read_text() for name in names}
    wrong_files = [(name, content) for name, content in contents.items() if content != name]
    assert not wrong_files, f"{len(wrong_files)} of {len(names)} files differ: {wrong_files[:2]}"
