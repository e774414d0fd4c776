"""QO2: `exnode trash restore --to` does not move a hard link across a project's boundary."""

import pytest

from support import MIB, USER_ID, create_directory, make_depot_option, run_command


@pytest.mark.parametrize("command", ["ln", "mv"], ids=["hard_link", "control_single_link"])
def test_restored_file_obeys_the_project_quota(cluster, command):
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(3))
    mount = cluster.mounts[0]
    cluster.run_exnode("trash", "enable", ".")
    for name in "home", "lab":
        create_directory(mount / name, USER_ID)
    cluster.run_exnode("project", "create", "lab", "lab")
    cluster.run_exnode("quota", "set", "--project", "lab", "--bytes", "2MiB")
    run_command("sh", "-ec", f"mkdir home/tree; head -c 1M /dev/zero > home/data; "
                f"{command} home/data home/tree/data; rm -r home/tree", user=USER_ID, cwd=mount)
    cluster.run_exnode("trash", "restore", "home/tree", "--to", "lab/tree", user=USER_ID,
                       check=False)
    run_command("sh", "-c", "rm -f home/data; head -c 20M /dev/zero >> lab/tree/data",
                user=USER_ID, cwd=mount, check=False)
    size = sum(path.stat().st_size for path in (mount / "lab").rglob("data"))
    assert size <= 2 * MIB, f"{size=}, {cluster.query_json('project', 'list')}"
