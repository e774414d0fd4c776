"""Arguments and output of the `exnode` command."""

import os

from support import USER_ID, make_depot_option, run_command


def test_integers_are_decimal(cluster):
    cluster.create(make_depot_option(ssd=3))
    cluster.run_exnode("quota", "set", "--user", USER_ID, "--inodes", "010000")
    assert "10000" in cluster.run_exnode("quota", "list", "--json").stdout
    result = cluster.run_exnode("quota", "set", "--user", USER_ID, "--inodes", "1M", check=False)
    assert result.returncode == 2 and "'1M' is not a whole number" in result.stderr
    result = cluster.run_exnode("policy", "create", "ten", "--copies", "010", "--tier", "ssd",
                                check=False)
    assert "10 copies" in result.stderr


def test_paths_are_literal(cluster):
    cluster.create("--no-throttle", make_depot_option(ssd=3))
    cluster.run_exnode("policy", "create", "two", "--copies=2", "--tier=ssd")
    mount = cluster.mounts[0]
    first_names, last_names = ["[2024]", "[a,b]", "[]", "++", "%%", "{}", "status"], ["-r", "--"]
    for name in (*first_names, *last_names, "2024", "a", "b"):
        (mount / name).write_bytes(b"content")
    cluster.run_exnode("migrate", "--policy=two", "--wait", *first_names, "--", *last_names)
    assert {path.name for path in mount.iterdir()
            if os.getxattr(path, "user.exnode.policy") == b"two"} == {*first_names, *last_names}
    inode = cluster.query_json("show", "++")["inode"]
    assert inode == (mount / "++").stat().st_ino


def test_unknown_staging_tier_is_refused(cluster):
    cluster.create(make_depot_option(ssd=3))
    result = cluster.run_exnode("policy", "create", "coded", "--coding", "2+1", "--tier", "ssd",
                                "--staging-tier", "sdd", check=False)
    assert result.returncode == 1 and "'sdd'" in result.stderr


def test_policy_attribute_ignores_letter_case(cluster):
    cluster.create(make_depot_option(ssd=3))
    os.setxattr(cluster.mounts[0], "user.exnode.policy", b"Archive")
    assert os.getxattr(cluster.mounts[0], "user.exnode.policy") == b"archive"


def test_unwritten_output_fails_command(cluster):
    cluster.create(make_depot_option(ssd=3))
    result = run_command("sh", "-c", '"$0" policy list > /dev/full', cluster.binary,
                         cwd=cluster.mounts[0], check=False)
    assert result.returncode == 1 and "standard output" in result.stderr
