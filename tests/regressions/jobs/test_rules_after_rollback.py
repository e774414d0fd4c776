"""Rules after a forced recovery of shard 0 that lost a `rules apply`."""

import os
import shutil
import time

from support import check_precondition, create_directory, make_depot_option, wait_until

RULES = 'scan_interval = "200ms"\n[[rule]]\nname = "data"\npattern = "*.dat"\npolicy = "four"\n'
CLIENT_NAMES = ("mount0", "migrator0")


def get_policy(path):
    return os.getxattr(path, "user.exnode.policy").decode()


def test_rules_move_files_on_all_shards_after_recovery(cluster):
    cluster.create("--no-throttle", "--migrators", 1, "--meta-nodes", 4, "--meta-shards", 2,
                   make_depot_option(ssd=4))
    mount, rules_path = cluster.mounts[0], cluster.directory / "rules.toml"
    rules_path.write_text(RULES)
    cluster.run_exnode("policy", "create", "four", "--copies", 4, "--tier", "ssd")
    directories = {}
    for index in range(12):
        directory = create_directory(mount / f"directory{index}")
        directories[directory.stat().st_ino >> 48] = directory
    nodes = {node["name"]: node["shards"] for node in cluster.query_json("status")["meta_nodes"]}
    survivor, lost_names = "meta2", ("meta0", "meta1")  # Shard 1 keeps meta2 and meta3.
    check_precondition(nodes["meta3"] == [1] and len(directories) == 2, f"{nodes=} {directories=}")
    cluster.run_exnode("rules", "apply", rules_path)
    time.sleep(1)

    cluster.stop_processes(survivor)  # It lags from here on.
    for index in range(2000):
        (directories[0] / f"file{index}").touch()
    cluster.run_exnode("rules", "apply", rules_path)
    (directories[1] / "old.dat").write_bytes(b"old")
    check_precondition(wait_until(lambda: get_policy(directories[1] / "old.dat") == "four", 20),
                       "the rule did not move old.dat")

    # docs/operations.md: "A metadata majority is lost", then "Metadata was rolled back".
    cluster.stop_processes(*CLIENT_NAMES)
    cluster.kill_by_name(*lost_names)
    cluster.run_exnode("meta", "recover", cluster.get_config_path(survivor), "--shards", 0,
                       "--accept-data-loss")
    cluster.start_process(survivor)
    time.sleep(3)
    for name in lost_names:
        shutil.rmtree(cluster.get_data_directory(name))
    cluster.start_all()
    time.sleep(5)
    cluster.run_exnode("meta", "resume-reclamation", "--accept-data-loss", cwd=mount)
    check_precondition(wait_until(lambda: cluster.get_health() == "ok", 40), "health is not ok")

    paths = [directories[shard] / "new.dat" for shard in (0, 1)]
    for path in paths:
        path.write_bytes(b"new")
    assert wait_until(lambda: all(get_policy(path) == "four" for path in paths), 30), (
        f"policies on shards 0 and 1: {list(map(get_policy, paths))}; "
        f"health={cluster.get_health()}; {cluster.run_exnode('rules', 'status').stdout}")
