"""Project spaces, tier quotas, `usage DIR` and `rules explain`."""

import errno
import os
import random
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support import MIB, act_as, expect_errno, get_codings, repeat_calls

from harness.cluster import BIN_DIRECTORY, migrate_paths, wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="projects need an administrator")

MEMBER = 6101
SHARD_SHIFT = 48


def create_project(cluster, directory, *quota_options):
    """Return the name of a new project on `directory`, which every user may write."""
    name = "p" + directory.name
    directory.chmod(0o777)
    cluster.run_exnode("project", "create", name, directory)
    if quota_options:
        cluster.run_exnode("quota", "set", "--project", name, *quota_options)
    return name


def test_members_cannot_evade_the_quota(shared_cluster, directories):
    directory = directories[0]
    (directory / "old").write_bytes(bytes(2 * MIB))
    outside_path = directory.with_name(directory.name + "-outside")
    outside_path.write_bytes(bytes(4 * MIB))
    create_project(shared_cluster, directory, "--bytes", "4MiB", "--inodes", 5)
    with act_as(MEMBER):
        (directory / "new").write_bytes(bytes(MIB))
    os.chown(directory / "new", MEMBER + 1, MEMBER + 1)
    space = os.statvfs(directories[1])
    assert (space.f_blocks * space.f_frsize, space.f_bavail * space.f_frsize) == (4 * MIB, MIB)
    assert (space.f_files, space.f_ffree) == (5, 2)
    with act_as(MEMBER), expect_errno(errno.EDQUOT):
        (directory / "large").write_bytes(bytes(2 * MIB))
    for move in (os.rename, os.link):
        with expect_errno(errno.EXDEV):
            move(outside_path, directory / "moved")
        with expect_errno(errno.EXDEV):
            move(directory / "old", outside_path.with_suffix(".moved"))
    (directory / "last").touch()
    with expect_errno(errno.EDQUOT):
        (directory / "excess").touch()


def create_spread_directories(cluster, root):
    """Return one new subdirectory of `root` for each of at least three shards."""
    directories = {}
    for index in range(200):
        path = cluster.mounts[0] / f"{root.name}-{index}"
        path.mkdir()
        shard = path.stat().st_ino >> SHARD_SHIFT
        if shard in directories:
            path.rmdir()
        else:
            directories[shard] = path.rename(root / str(index))
        if len(directories) == 4:
            break
    assert len(directories) >= 3
    return list(directories.values())


def fill_quota(directory, content):
    """Write files with `content` until the quota refuses one, and return the number written."""
    for count in range(10_000):
        try:
            (directory / f"{len(content)}-{count}").write_bytes(content)
        except OSError as error:
            assert error.errno == errno.EDQUOT
            return count
    raise AssertionError(f"no quota applies in {directory}")


def test_quotas_are_exact_across_shards_and_failover(cluster):
    root = cluster.mounts[0] / "lab"
    root.mkdir()
    directories = create_spread_directories(cluster, root)
    directories = [cluster.mounts[index % 2] / "lab" / directory.name
                   for index, directory in enumerate(directories)]
    name = create_project(cluster, root, "--inodes", 400)
    with ThreadPoolExecutor(len(directories)) as executor:
        counts = executor.map(fill_quota, directories, [b""] * len(directories))
        cluster.kill_processes([cluster.find_leader(0)])
        assert 1 + len(directories) + sum(counts) == 400
        cluster.run_exnode("quota", "set", "--project", name, "--inodes", 1000, "--bytes", "2MiB")
        counts = executor.map(fill_quota, directories, [bytes(MIB // 8)] * len(directories))
        assert sum(counts) == 16
    assert cluster.query_json("usage", root)["bytes"] == 2 * MIB


def test_recursive_job_stays_within_a_tier_quota_across_shards(shared_cluster, directories):
    root = directories[0]
    shared_cluster.run_exnode("policy", "set", root, "capacity")
    subdirectories = create_spread_directories(shared_cluster, root)[:3]
    for directory in subdirectories:
        shared_cluster.run_exnode("policy", "set", directory, "capacity")
        (directory / "file").write_bytes(bytes(MIB))
    for path in [root, *root.rglob("*")]:
        os.chown(path, MEMBER, MEMBER)
    name = create_project(shared_cluster, root, "--tier", "ssd", "--bytes", "2MiB")
    arguments = ["migrate", root, "--recursive", "--policy", "mirror", "--wait"]
    result = shared_cluster.run_exnode(*arguments, user=MEMBER, check=False)
    assert result.returncode == 1 and "quota on tier 'ssd'" in result.stderr
    assert shared_cluster.query_json("usage", root)["policies"]["mirror"]["bytes"] == 2 * MIB
    shared_cluster.run_exnode("quota", "set", "--project", name, "--tier", "ssd", "--bytes", "3MiB")
    shared_cluster.run_exnode(*arguments, user=MEMBER)
    assert [get_codings(directory / "file") for directory in subdirectories] == [{(1, 2)}] * 3


def test_tier_quota_stops_users_but_not_cooling(shared_cluster, directories):
    directory = directories[0]
    name = create_project(shared_cluster, directory, "--tier", "SSD", "--bytes", "3MiB")
    shared_cluster.run_exnode("quota", "set", "--project", name, "--tier", "archive", "--bytes", 0)

    def write_file(file_name):
        with act_as(MEMBER):
            (directory / file_name).write_bytes(bytes(2 * MIB))

    write_file("first")
    with expect_errno(errno.EDQUOT):
        write_file("second")
    (directory / "second").unlink()
    assert os.statvfs(directory).f_blocks * 4096 == 3 * MIB
    shared_cluster.run_exnode("migrate", directory / "first", "-p", "capacity", "-w", user=MEMBER)
    write_file("second")
    for arguments in (["migrate", directory / "first", "-p", "mirror", "-w"],
                      ["policy", "set", directory / "first", "mirror"]):
        result = shared_cluster.run_exnode(*arguments, user=MEMBER, check=False)
        assert result.returncode == 1 and "quota on tier 'ssd'" in result.stderr
    migrate_paths("archive", directory / "first")
    assert get_codings(directory / "first") == {(10, 4)}

    usage = shared_cluster.query_json("usage", directory, user=MEMBER)
    assert (usage["project"], usage["bytes"], usage["inodes"]) == (name, 4 * MIB, 3)
    assert usage["tiers"] == {"archive": {"bytes": 2 * MIB, "inodes": 1},
                              "ssd": {"bytes": 2 * MIB, "inodes": 2}}
    assert usage["policies"]["mirror"] == usage["tiers"]["ssd"]
    quota, = shared_cluster.query_json("quota", "remove", "--project", name, "--tier",
                                       "archive")["quotas"]
    assert quota["tiers"] == {"ssd": {"bytes": 2 * MIB, "byte_limit": 3 * MIB}}

    shared_cluster.run_exnode("project", "delete", name)
    assert shared_cluster.query_json("usage", directory) == {**usage, "project": None}
    write_file("third")
    (directory / "third").rename(directory.with_name(name))


@pytest.mark.parametrize("action", ["cancel", "pause"])
def test_tier_quota_counts_bytes_until_they_have_moved(start_cluster, action):
    """TQ1: no migrator runs until the last job, so the first file's bytes stay on `ssd`."""
    cluster = start_cluster("--no-throttle", "--depots", "ssd=4,capacity=9,archive=0")
    migrators = cluster.list_processes(role="migrator")
    cluster.kill_processes(migrators)
    directory = cluster.mounts[0] / "lab"
    directory.mkdir()
    first_path, content = directory / "first", bytes(2 * MIB)
    name = create_project(cluster, directory, "--tier", "ssd", "--bytes", "3MiB")

    def stop_migration(policy):
        [job], = cluster.query_json("migrate", first_path, "-p", policy, user=MEMBER).values()
        wait_until(lambda: cluster.query_json("show", first_path)["policy"] == policy, 30,
                   "the job has changed the policy")
        cluster.run_exnode("job", action, job, user=MEMBER)

    def get_charged_bytes():
        quota, = cluster.query_json("quota", "list", "--project", name)["quotas"]
        return quota["tiers"]["ssd"]["bytes"]

    with act_as(MEMBER):
        first_path.write_bytes(content)
    stop_migration("capacity")
    with act_as(MEMBER), expect_errno(errno.EDQUOT):
        (directory / "second").write_bytes(content)
    assert cluster.query_json("usage", directory)["tiers"]["ssd"]["bytes"] == 2 * MIB
    assert os.statvfs(directory).f_bavail * 4096 == MIB

    # The file may return to a tier on which it is still charged, and counts there once.
    cluster.run_exnode("migrate", first_path, "-p", "mirror", "-w", user=MEMBER)
    assert get_charged_bytes() == 2 * MIB
    stop_migration("capacity")
    assert get_charged_bytes() == 2 * MIB

    cluster.start_processes(migrators)
    cluster.run_exnode("migrate", first_path, "-p", "capacity", "-w", user=MEMBER)
    assert get_charged_bytes() == 0
    with act_as(MEMBER):
        (directory / "second").write_bytes(content)


def test_tree_from_the_trash_stays_in_its_project(shared_cluster, directories):
    root = directories[0] / "lab"
    (root / "data").mkdir(parents=True)
    (root / "data/file").write_bytes(bytes(1000))
    (root / "early").write_bytes(bytes(10))
    shared_cluster.run_exnode("trash", "enable", directories[0], "--keep", "1h")
    (root / "early").unlink()
    create_project(shared_cluster, root)
    cursor = shared_cluster.query_json("changes")["cursor"]
    shutil.rmtree(root)
    shared_cluster.run_exnode("trash", "restore", root)
    if not (root / "early").exists():
        shared_cluster.run_exnode("trash", "restore", root / "early")
    usage = shared_cluster.query_json("usage", root)
    assert (usage["project"], usage["bytes"], usage["inodes"]) == ("plab", 1010, 4)
    changes = shared_cluster.query_json("changes", "--since", cursor)["changes"]
    assert {os.path.basename(change["path"]) for change in changes if change["kind"] == "link"} == {
        "lab", "data", "file", "early"}


def test_tree_in_use_becomes_a_project_through_failover(cluster):
    roots = [mount / "lab" for mount in cluster.mounts]
    names = [f"{top}/{middle}" for top in range(6) for middle in range(6)]
    for name in names:
        (roots[0] / name).mkdir(parents=True)
        for index in range(8):
            (roots[0] / name / f"file{index}").write_bytes(b"x" * index)

    def make_mover(root, token):
        generator, locations = random.Random(token), [root / names[0] / token]
        locations[0].mkdir()
        (locations[0] / "file").write_bytes(b"token")

        def move_token():
            locations[0] = locations[0].rename(root / generator.choice(names) / token)
            link_path = root / generator.choice(names) / f"{token}-link"
            os.link(locations[0] / "file", link_path)
            link_path.unlink()
        return move_token

    def change_project(*arguments):
        return subprocess.Popen([BIN_DIRECTORY / "exnode", "project", *arguments])

    with repeat_calls([make_mover(root, f"token{index}") for index, root in enumerate(roots * 2)]):
        for _ in range(3):
            assert change_project("create", "lab", roots[0]).wait(60) == 0
            assert change_project("delete", "lab", "--mount", roots[0]).wait(60) == 0
        leader = cluster.find_leader(0)
        creation = change_project("create", "lab", roots[0])
        wait_until(lambda: cluster.query_json("project", "list")["projects"], 30, "it exists", 0)
        cluster.kill_processes([leader])
        assert creation.wait(60) == 0
    usage = cluster.query_json("usage", "lab")
    assert (usage["inodes"], usage["bytes"]) == (1 + 6 + 36 * 9 + 8, 36 * 28 + 20)
    assert cluster.query_json("project", "list")["projects"][0]["path"] == "/lab"
    shutil.rmtree(roots[0] / "0")
    wait_until(lambda: cluster.query_json("usage", "lab")["inodes"]
               == 1 + len(list(roots[1].rglob("*"))), 30, "the usage follows the removal")


@pytest.mark.parametrize("arguments, user, exit_code, message", [
    ("project create lab DIR", MEMBER, 1, "administrator"),
    ("project create a/b DIR", 0, 2, "not a valid project name"),
    ("project create lab DIR/file", 0, 2, "not a directory"),
    ("project create lab DIR/missing", 0, 1, "missing"),
    ("project create other DIR/..", 0, 1, "already the root of project 'Existing'"),
    ("project create existing DIR", 0, 1, "'Existing' already exists"),
    ("project delete missing", 0, 1, "no project is named 'missing'"),
    ("project delete existing", MEMBER, 1, "administrator"),
    ("quota set --project missing --bytes 1G", 0, 1, "no project is named 'missing'"),
    ("quota set --project existing --bytes 1G", MEMBER, 1, "only root"),
    ("quota set --project existing --tier nvme --bytes 1G", 0, 2, "archive, capacity, ssd"),
    ("quota set --project existing --tier ssd --inodes 5", 0, 2, "--tier"),
    ("usage DIR/file", 0, 2, "not a directory"),
    ("usage DIR --user 5", 0, 2, "excludes"),
    ("rules explain DIR", 0, 2, "not a regular file"),
    ("rules explain DIR/file", MEMBER, 1, "permission denied"),
])
def test_refusals_name_the_cause(shared_cluster, arguments, user, exit_code, message):
    directory = shared_cluster.mounts[0] / "existing/directory"
    if not directory.exists():
        directory.mkdir(parents=True)
        (directory / "file").touch()
        shared_cluster.run_exnode("project", "create", "Existing", directory.parent)
    result = shared_cluster.run_exnode(*arguments.replace("DIR", str(directory)).split(),
                                       user=user, check=False)
    assert result.returncode == exit_code and message in result.stderr, result.stderr


def test_rules_explain_predicts_a_move_and_status_shows_the_backlog(cluster):
    rules_path = cluster.directory / "rules.toml"

    def apply_rules(age):
        rules_path.write_text('scan_interval = "200ms"\n'
                              '[[rule]]\nname = "keep"\npattern = "*.keep"\nexclude = true\n'
                              '[[rule]]\nname = "cold"\ndirectory = "/lab"\n'
                              f'unmodified_for = "{age}"\npolicy = "capacity"\n')
        cluster.run_exnode("rules", "apply", rules_path)

    assert cluster.query_json("status")["rule_backlog"] is None
    apply_rules("1h")
    cluster.run_exnode("project", "create", "all", ".")
    cluster.run_exnode("quota", "set", "--project", "all", "--tier", "capacity", "--bytes", 0)
    (cluster.mounts[0] / "lab").mkdir()
    for name in ("lab/a.keep", "lab/pinned", "outside", "lab/cold"):
        (cluster.mounts[0] / name).write_bytes(b"x" * 1000)
    cluster.run_exnode("policy", "set", "lab/pinned", "mirror")

    def explain_file(name):
        return cluster.query_json("rules", "explain", name)

    move = wait_until(lambda: explain_file("lab/cold")["next_move"], 10, "the rules apply")
    assert (move["rule"], move["policy"]) == ("cold", "capacity")
    age_seconds = time.time() - (cluster.mounts[0] / "lab/cold").stat().st_mtime
    assert 3600 - age_seconds - 1 <= move["due_in_seconds"] <= 3600
    assert [(report["reason"], report["matching_rule"], report["next_move"])
            for report in map(explain_file, ("lab/a.keep", "lab/pinned", "outside"))] == [
        ("inherited", "keep", None), ("explicit", None, None), ("inherited", None, None)]
    apply_rules("3s")
    wait_until(lambda: explain_file("lab/cold")["reason"] == "rule", 30, "the file has cooled")
    assert "a rule moved the file" in cluster.run_exnode("rules", "explain", "lab/cold").stdout

    cluster.kill_processes(cluster.list_processes(role="migrator"))
    for index in range(5):
        (cluster.mounts[0] / f"lab/{index}").write_bytes(b"x" * 1000)
    wait_until(lambda: cluster.query_json("status")["rule_backlog"]["trend"] == "growing", 30,
               "the backlog is growing", 0.2)
