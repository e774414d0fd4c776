"""RT7: the ACLs of the special files that `snapshot restore` creates."""

import pytest

from support import USER_ID, create_directory, make_depot_option, run_command

OTHER_USER_ID = 1002


def create_home(cluster):
    cluster.create("--no-throttle", "--depot-capacity=64MiB", make_depot_option(3))
    return create_directory(cluster.mounts[0] / "home", USER_ID)


def run_shell(directory, script):
    return run_command("sh", "-ec", script, user=USER_ID, cwd=directory)


@pytest.mark.parametrize("program", [pytest.param("mkfifo", id="fifo"),
                                     pytest.param("touch", id="control")])
def test_restore_keeps_acl(cluster, program):
    """RT7: as with `cp -a`, the copy has the ACL, and the ACL's mask gives the group no access."""
    home = create_home(cluster)
    run_shell(home, f"mkdir tree; {program} tree/node; chmod 600 tree/node; "
                    f"setfacl -m u:{OTHER_USER_ID}:rw tree/node")
    cluster.run_exnode("snapshot", "create", "daily")
    cluster.run_exnode("snapshot", "restore", "daily", home / "tree", "--to", home / "copy")
    expected, actual = (run_command("getfacl", "-cn", home / name / "node").stdout.split()
                        for name in ("tree", "copy"))
    assert actual == expected, f"acl={actual}, expected={expected}"
