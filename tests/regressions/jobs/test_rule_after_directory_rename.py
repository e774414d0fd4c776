"""A directory is renamed into an excluded one during a rule pass."""

import os
import time

from support import check_precondition, create_directory, make_depot_option, wait_until

RULES = """scan_rate = 100
scan_interval = "1s"
[[rule]]
name = "keep"
directory = "/keep"
exclude = true
[[rule]]
name = "data"
pattern = "*.dat"
policy = "two"
"""


def get_policy(path):
    return os.getxattr(path, "user.exnode.policy").decode()


def test_excluded_directory_keeps_policy_of_new_file(cluster):
    """The file is created below /keep, and never has another path."""
    cluster.create("--no-throttle", "--migrators", 1, "--meta-shards", 1, make_depot_option(ssd=3))
    mount, rules_path = cluster.mounts[0], cluster.directory / "rules.toml"
    rules_path.write_text(RULES)
    cluster.run_exnode("policy", "create", "two", "--copies", 2, "--tier", "ssd")
    create_directory(mount / "keep")
    for index in range(1500):  # At scan_rate=100, a pass takes 15 s.
        (mount / f"other{index}").touch()
        if index == 0:
            (create_directory(mount / "project") / "notes.txt").touch()
    cluster.run_exnode("rules", "apply", rules_path)
    time.sleep(3)
    (mount / "project").rename(mount / "keep/project")
    (mount / "keep/project/new.dat").write_bytes(b"excluded")
    (mount / "last.dat").write_bytes(b"moved")
    check_precondition(wait_until(lambda: get_policy(mount / "last.dat") == "two", 60),
                       "the pass did not reach last.dat")
    time.sleep(1)
    assert get_policy(mount / "keep/project/new.dat") == "mirror"
