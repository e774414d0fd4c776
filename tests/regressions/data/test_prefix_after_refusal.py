"""The contents of a file whose sequential write exceeded a quota."""

import os

from support import MIB, USER_ID, create_directory, make_content, make_depot_option, run_command

COMMANDS = ("cp --sparse=never {source} {target}", "cp --sparse=always {source} {target}",
            "dd if={source} of={target} bs=1M", "dd if={source} of={target} bs=41M")


def test_copy_over_quota_leaves_prefix(cluster):
    """A copy that fails with EDQUOT leaves a prefix, so `rsync --append` can complete it."""
    cluster.create("--no-throttle", make_depot_option(3), mount_count=2)
    source = cluster.directory / "source"
    source.write_bytes(make_content("source", 38 * MIB))
    os.truncate(source, 39 * MIB)  # A sparse copy ends with ftruncate.
    expected = source.read_bytes()
    for user_id, command in enumerate(COMMANDS, USER_ID):
        target = create_directory(cluster.mounts[0] / str(user_id), user_id) / "copy"
        cluster.run_exnode("quota", "set", "--user", user_id, "--bytes", "24MiB")
        result = run_command(*command.format(source=source, target=target).split(), user=user_id,
                             check=False)
        assert "quota" in result.stderr, command
        saved = (cluster.mounts[1] / str(user_id) / "copy").read_bytes()
        is_prefix = expected.startswith(saved)
        assert is_prefix, f"{command}: size={len(saved)}, zero_offset={saved.find(bytes(4096))}"
